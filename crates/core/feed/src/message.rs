//! What travels up and down the hierarchy.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId, JobKey, Mono, TaskId, UnixMillis, Version};
use tailbound_sketch::Which;
use tailbound_wire::{Assignment, CallReport, Digest, Hello, Report};

use crate::{AssignmentDiff, Bundle, Load, Probe, Ranges};

/// How often replicas send beacons and relays pass them on. It adds to every measurement's age.
pub const BEACON_INTERVAL: Duration = Duration::from_millis(50);

/// One connection from below, numbered by the node that accepted it; or a lower relay, by a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u64);

/// Above the hosts each channel has its own connection, so urgent messages never wait for bulk ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Hellos, reports and digests up; beacons, assignments and orders down.
    Urgent,
    /// Sketches and logs up, and receipts down from a server.
    Bulk,
}

/// The first message on a connection, from the node that opened it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Opening {
    /// One of a relay's channels. A host opens only the urgent one, and sends everything on it.
    Channel(Channel),
    /// Only a server of release 0.5 answers this.
    History,
    /// Only a server of release 0.5 answers this.
    Windows(WindowQuery),
    /// Only a server of release 0.5 answers this.
    Archive,
    /// Only a server of release 0.5 answers this.
    Progress,
    /// A replica has not heard these hosts lately, and asks how long ago a peer did.
    Silent(Vec<HostName>),
    /// Only a server of release 0.5 answers this.
    Account(AccountQuery),
    /// A replica that no relay tells the time asks for a peer's [`Beacon`].
    Clock,
    /// A replica stores or fetches files of the latency history.
    Files,
}

/// A request for every promise and all batch work over one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccountQuery {
    /// The period, in fleet seconds.
    pub seconds: Range<u64>,
    /// Only the promises of this name.
    pub only: Option<JobKey>,
    /// Each job's [`WindowQuery::started`].
    pub started: BTreeMap<JobId, Vec<u64>>,
}

/// A request for a job's windows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WindowQuery {
    /// The job.
    pub job: JobId,
    /// The first fleet second.
    pub from: u64,
    /// The fleet second after the last.
    pub to: u64,
    /// The length of a window in seconds.
    pub step: u64,
    /// The requests or the spans.
    pub which: Which,
    /// By the ledger, a second from which each of the job's present tasks has run. A replica that was
    /// cut off has not heard of those that started meanwhile.
    pub started: Vec<u64>,
}

impl WindowQuery {
    /// For the job's requests, with no word from the ledger.
    pub fn requests(job: JobId, Range { start: from, end: to }: Range<u64>, step: u64) -> Self {
        Self { job, from, to, step, which: Which::Requests, started: Vec::new() }
    }
}

/// A message towards the servers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Up {
    /// From one start of one host, for every replica.
    Host(HostName, Incarnation, FromHost),
    /// Sketches for every replica, which relays may merge.
    Bundle(Bundle),
    /// What is resent to one replica, unmerged, if that or the host is of release 0.5.
    Resent(Incarnation, Bundle),
    /// The answer to [`ToHost::Question`].
    Answer {
        /// Who answers.
        host: HostName,
        /// The replica that asked.
        replica: Incarnation,
        /// The number that it gave the query.
        query: u64,
        /// An [`Answer`](crate::Answer), or why there is none, encrypted for the query's key.
        answer: Bytes,
    },
    /// The latest beacons at a top relay, by which replicas learn of each other.
    Beacons(Vec<Beacon>),
    /// A lower relay's sign of life, so that its death is not blamed on its hosts.
    Alive(LinkId),
    /// A [`Down::Register`] that a relay has kept.
    Register(Vec<u8>),
    /// A relay's signed word on which of those it has.
    Summary(Vec<u8>),
    /// The jobs whose endpoints the sender wants. It goes no further than its parent.
    Wants(tailbound_directory::Wants),
    /// What routers reported in one fleet second, for every replica. Relays merge it, and nobody resends it.
    Calls(u64, CallReport),
    /// It goes no further than the sender's parent.
    Probe(Probe),
    /// What a relay adds to its last [`Up::Wants`].
    MoreWants(tailbound_directory::Wants),
    /// The latest [`Down::Mark`] that a top relay has.
    Mark(Option<tailbound_gate::Mark>),
    /// Sketches that a receipt showed to be lost. Relays merge them only with their like.
    Again(Bundle),
    /// The same after several tries. They stay unmerged, so that no other host's repeat can spoil them.
    Alone(Bundle),
}

impl Up {
    /// Its sketches, whichever way they travel.
    pub fn into_bundle(self) -> Option<Bundle> {
        match self {
            Up::Bundle(it) | Up::Resent(_, it) | Up::Again(it) | Up::Alone(it) => Some(it),
            _ => None,
        }
    }

    /// The channel that it takes.
    pub fn channel(&self) -> Channel {
        match self {
            Up::Host(..) | Up::Beacons(_) | Up::Alive(_) | Up::Register(_) | Up::Summary(_) => {
                Channel::Urgent
            }
            Up::Wants(_) | Up::MoreWants(_) | Up::Calls(..) | Up::Mark(_) => Channel::Urgent,
            Up::Bundle(_) | Up::Resent(..) | Up::Again(_) | Up::Alone(_) | Up::Answer { .. } => {
                Channel::Bulk
            }
            Up::Probe(probe) => probe.channel,
        }
    }

    /// Its rough size, in units of one sketch: about 400 bytes.
    pub fn weight(&self) -> usize {
        1 + match self {
            Up::Bundle(bundle) | Up::Resent(_, bundle) | Up::Again(bundle) | Up::Alone(bundle) => {
                bundle.cells.len()
            }
            Up::Wants(wants) | Up::MoreWants(wants) => wants.len() / 8,
            Up::Calls(_, calls) => calls.len() / 16,
            Up::Probe(_) | Up::Mark(_) => 0,
            Up::Answer { answer, .. } => answer.len() / 400,
            Up::Host(_, _, FromHost::Report(report, _)) => {
                report.tasks.len() / 16 + report.notices.len() / 2
            }
            Up::Host(_, _, FromHost::Digest { digest, .. }) => digest.residents.len() / 16,
            Up::Host(..) | Up::Beacons(_) | Up::Alive(_) | Up::Register(_) | Up::Summary(_) => 0,
        }
    }

    /// The one replica that it is for, if it is not for all.
    pub fn addressee(&self) -> Option<Incarnation> {
        match self {
            Up::Resent(replica, _) | Up::Answer { replica, .. } => Some(*replica),
            Up::Wants(_) | Up::MoreWants(_) | Up::Calls(..) | Up::Mark(_) => None,
            Up::Host(..)
            | Up::Bundle(_)
            | Up::Again(_)
            | Up::Alone(_)
            | Up::Probe(_)
            | Up::Beacons(_)
            | Up::Alive(_)
            | Up::Register(_)
            | Up::Summary(_) => None,
        }
    }

    /// Whether it names no sender but `name`.
    pub fn speaks_only_for(&self, name: &HostName) -> bool {
        match self {
            Up::Host(host, _, message) => {
                let inner = match message {
                    FromHost::Hello(hello) => &hello.host,
                    FromHost::Report(report, _) => &report.host,
                    FromHost::Digest { digest, .. } => &digest.host,
                    FromHost::Holding { .. }
                    | FromHost::AskTime(_)
                    | FromHost::Challenge(_)
                    | FromHost::Received(_)
                    | FromHost::Key(_) => host,
                };
                host == name && inner == name
            }
            Up::Bundle(bundle) | Up::Resent(_, bundle) | Up::Again(bundle) | Up::Alone(bundle) => {
                matches!(&bundle.contributors[..], [only] if only.host == *name)
            }
            Up::Answer { host, .. } => host == name,
            Up::Probe(_) | Up::MoreWants(_) | Up::Mark(_) => false,
            Up::Wants(_) => true,
            Up::Calls(_, calls) => calls.is_only_from(name.into()),
            Up::Beacons(_) | Up::Alive(_) | Up::Register(_) | Up::Summary(_) => false,
        }
    }
}

/// A host's urgent messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromHost {
    /// Repeated until an assignment names the sender's incarnation.
    Hello(Hello),
    /// Repeated until [`ToHost::Confirmed`], with the version of the assignment that the host holds.
    Report(Report, Version),
    /// The latest measurements.
    Digest {
        /// Rises with each digest of this incarnation.
        sequence: u64,
        /// For each replica, the last beacon that arrived before any of it was measured.
        echoes: Vec<Echo>,
        /// The measurements.
        digest: Arc<Digest>,
    },
    /// Sent about once a second, so that the leader notices a lost assignment.
    Holding {
        /// The version of the assignment that the host holds.
        version: Version,
        /// Whether nothing newer can be on its way: the host has just changed relays, or got a
        /// diff that it could not apply.
        interrupted: bool,
        /// Whether it has another relay to turn to.
        can_move: bool,
        /// Its relay, which fills this in if it is a lower one.
        via: Option<LinkId>,
        /// The leader's latest beacon. Whatever the leader sent before that has come, or is lost.
        heard: Option<Echo>,
    },
    /// Sent, with the host's own clock, while beacons are either late or say that time has stepped back.
    /// A gateway sends it every second, so that relays and servers know the way to it.
    AskTime(Mono),
    /// A random number for a server to sign, by which the host renews its [`crate::Lease`].
    Challenge(u128),
    /// It has every [`Piece`] before this.
    Received(Position),
    /// The signed key for which servers encrypt, which is for the transport.
    Key(Bytes),
}

/// A message towards the hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Down {
    /// The latest beacon of each replica that the sender hears.
    Pulse(Vec<Beacon>),
    /// The servers, as one of them knows them. It goes no further than the top relays.
    Members(Vec<Member>),
    /// For one start of one host.
    Host(HostName, Incarnation, ToHost),
    /// When each revoked node was revoked. It is for the transport, and a host hears only of relays.
    Revoked(Vec<(String, Version)>),
    /// A server's signed list of revocations. It is for the transport, and goes to no host.
    Register(Vec<u8>),
    /// A job's endpoints, for a node that wants them.
    Listing(Arc<tailbound_directory::Update>),
    /// How busy the sender is. It goes no further.
    Load(Load),
    /// An [`Up::Probe`], sent back.
    Probe(Probe),
    /// The end of the log, for a top relay to remember.
    Mark(tailbound_gate::Mark),
}

/// What replicas tell a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToHost {
    /// Everything that it should hold.
    Assignment(Arc<Assignment>),
    /// The change from the assignment that it was sent before.
    Diff(AssignmentDiff),
    /// Part of one of those two, which is for the transport.
    Piece(Piece),
    /// One of those three, or a log query, as it passes through relays, which is for the transport.
    Sealed {
        /// The message, encoded and encrypted.
        body: Bytes,
        /// A server's.
        signature: Bytes,
    },
    /// The leader does not know this start of the host, and wants its Hello.
    Introduce,
    /// Its Hello was refused, for this reason.
    Refused(String),
    /// The report with this sequence is committed.
    Confirmed(u64),
    /// See [`crate::Receipt`].
    Receipt {
        /// [`crate::Receipt::MAJORITY`], or the one server that it speaks for to a host of release 0.5.
        replica: Incarnation,
        /// The deltas up to this sequence are counted.
        through: u64,
        /// And those up to this one are on the disk.
        stored: u64,
        /// As in [`crate::Receipt`]. A relay of release 0.5 drops this and the next.
        #[serde(default)]
        heard: u64,
        /// As in [`crate::Receipt`].
        #[serde(default)]
        done: Vec<(Incarnation, Ranges)>,
    },
    /// The answer to [`FromHost::AskTime`].
    Time(TimeAnswer),
    /// A [`FromHost::Challenge`] and its answer, which is for the transport.
    Attestation(u128, Vec<u8>),
    /// Hold all best-effort work to the floor.
    Floor(FloorOrder),
    /// Asks on behalf of a client.
    Question {
        /// Who asks.
        replica: Incarnation,
        /// To be repeated in the answer.
        number: u64,
        /// What is wanted.
        question: crate::Question,
        /// What to encrypt the answer for.
        reply_key: [u8; 32],
    },
    /// Asks for [`FromHost::Key`], which is for the transport.
    KeyWanted,
    /// Another machine is running under its name and key, so it must end its tasks and take no part.
    Namesake,
}

/// A place in the bytes that one transfer brings to a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Chosen at random for each transfer.
    pub transfer: u64,
    /// The number of bytes before it.
    pub offset: u64,
}

/// Part of an encoded message that is too large to be sent at once, or that follows such a one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Where it begins.
    pub at: Position,
    /// The part.
    pub bytes: Bytes,
    /// Whether the message is whole with it.
    pub ends_message: bool,
}

/// A replica's sign of life.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beacon {
    /// The server's name.
    pub name: HostName,
    /// This start of it.
    pub replica: Incarnation,
    /// Its own clock when it sent the beacon, which also numbers the beacon.
    pub sent: Mono,
    /// Its wall clock at that moment.
    pub wall: UnixMillis,
    /// What bounds the beacon's delay.
    pub timing: Timing,
    /// Whether it believes that it leads.
    pub leading: bool,
    /// How many servers it knows the cluster to have.
    pub servers: usize,
    /// The state of its latency history.
    pub progress: Progress,
    /// What it would have all hosts pace their batch writers for.
    #[serde(default)]
    pub shield: Option<tailbound_wire::Shield>,
}

/// The part of a [`Beacon`] by which others tell its delay from a difference between clocks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// For how many milliseconds relays have held it.
    pub held_ms: u64,
    /// Whether its server wants it echoed, since its peers' beacons are either late or say that time has stepped back.
    pub asks: bool,
    /// The beacons that asked for that, and had arrived before this one was sent.
    pub echoes: Vec<Echo>,
    /// In a top relay's [`Up::Beacons`], that relay's wall clock; or 0.
    pub relay_wall: UnixMillis,
}

/// How complete a replica's latency history is, for servers and hosts of release 0.5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Deltas counted.
    pub admitted: u64,
    /// Deltas that their hosts let go of before they were counted here.
    pub skipped: u64,
    /// A second that lies a while back, the deltas counted that were made before it, and their checksum.
    pub aged: (u64, u64, u64),
    /// It is copying a peer's history, and sends no receipts meanwhile.
    pub filling: bool,
    /// Its disk began empty, and has not yet been seen to hold what its peers do.
    pub is_newcomer: bool,
}

/// A beacon, named to the replica that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// As in the beacon.
    pub replica: Incarnation,
    /// As in the beacon.
    pub sent: Mono,
}

/// Two clock readings, of which the host's was surely taken first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeAnswer {
    /// Who answers.
    pub replica: Incarnation,
    /// The host's clock, as it gave it.
    pub asked: Mono,
    /// The replica's clock, as in its beacons.
    pub answered: Mono,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The name in its certificate.
    pub name: HostName,
    /// The `host:port` at which its hub accepts relays.
    pub address: String,
}

/// A service as a whole was over target for two windows, and this host was in at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FloorOrder {
    /// The later of the two windows, as a fleet second.
    pub second: u64,
    /// The service.
    pub job: JobId,
}

/// A request for part of a task's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogQuery {
    /// The task.
    pub task: TaskId,
    /// The offset of the first byte wanted; the last `limit` bytes if absent.
    pub from: Option<u64>,
    /// The [`LogChunk::log`] that `from` belongs to. Any other log is read from its start.
    pub log: Option<u16>,
    /// The most bytes wanted.
    pub limit: u32,
}

/// Part of a task's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogChunk {
    /// The offset of the first byte, counted from the task's start and across rotations.
    pub from: u64,
    /// The output.
    #[serde(with = "tailbound_codec::bytes")]
    pub bytes: Vec<u8>,
    /// The offset that the task's next byte will have.
    pub end: u64,
    /// Tells this log from one that the task begins after its host has lost it.
    pub log: Option<u16>,
    /// Whether the host has no log of the task, not even an empty one.
    pub is_missing: bool,
}
