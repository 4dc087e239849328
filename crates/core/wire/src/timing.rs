//! Where a host's record of a task's requests falls short, with the cause and the cure.

use std::{fmt, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};

/// Why more of a task's requests may be late or failed than its host has counted. A promise with a
/// doubt is never shown as holding. A doubt throttles nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Data arrives at its port, and neither replies nor spans have followed for seconds.
    Unanswered,
    /// It is timed by its spans, and a wait for a worker before them is likely.
    Saturated,
    /// Connections keep waiting past the target for a reply, and may or may not carry requests.
    Overdue,
    /// Its port cannot be timed, and its tail is nearer the target than samples can resolve.
    TooClose,
    /// Its requests share connections that cannot be read, and it sends no spans.
    Shared,
    /// Packets at its ports were lost, or there are too many connections to follow.
    LostPackets,
    /// It serves requests and sends no spans, and its agent may not read packets.
    NoPackets,
    /// It is busy and sends no spans, and nothing arrives at its ports.
    Unseen,
    /// Many of its encrypted replies have no span to say whether they were errors.
    Untraced,
    /// Its replies are encrypted, and many now have one small size that they did not have before.
    RepliesChanged,
    /// Its replies cannot be read and it sends no spans, so its times are known and its errors are not.
    Unread,
    /// It could not be seen what became of more of its requests than its promise allows to miss.
    Unknown,
    /// As [`Self::Unseen`], but it listens on them, so it may only have no clients yet.
    Unasked,
}

const UNREAD: &str = "its replies are encrypted or of an unknown protocol, so Tailbound cannot tell \
                      which are errors, and counts only refusals, resets and silence as failures";
const READ_THEM: &str =
    "have it send OpenTelemetry spans, end TLS in front of it, or put the promise on its callers";

impl Doubt {
    /// Whether nothing trustworthy is measured, and not just a breach suspected.
    pub fn is_blind(self) -> bool {
        matches!(
            self,
            Self::Shared | Self::LostPackets | Self::NoPackets | Self::Unseen | Self::Unasked
        )
    }

    /// Whether requests that count as good may have been errors.
    pub fn hides_errors(self) -> bool {
        self.is_unexplained()
            || matches!(self, Self::Shared | Self::Untraced | Self::RepliesChanged)
    }

    /// Whether something cannot be seen, and nothing suggests that it is bad.
    pub fn is_unexplained(self) -> bool {
        matches!(self, Self::Unread | Self::Unknown)
    }

    /// What was seen, as a clause about the task.
    pub fn cause(self) -> &'static str {
        match self {
            Self::Unanswered => "requests wait at its port, and it has stopped answering",
            Self::Saturated => {
                "all its workers are often busy, and its spans leave out the wait for one"
            }
            Self::Overdue => {
                "connections keep waiting past the target, and may be long polls or late requests"
            }
            Self::TooClose => "its tail is within 2 ms of the target, and only its spans are timed",
            Self::Shared => {
                "its requests share connections that cannot be read, as with HTTP/2 or pipelining \
                 over TLS, and it sends no spans, so they may be later than shown"
            }
            Self::LostPackets => {
                "its agent has lost packets or connections at its ports, so requests go uncounted"
            }
            Self::NoPackets => {
                "it serves requests and sends no spans, and its agent may not read packets"
            }
            Self::Unseen | Self::Unasked => {
                "it is busy, but sends no spans and gets no TCP requests at its ports"
            }
            Self::Untraced => {
                "many of its encrypted replies have no span, so they may be errors that go uncounted"
            }
            Self::RepliesChanged => {
                "many of its encrypted replies now have one new, small size, as error pages do"
            }
            Self::Unread => UNREAD,
            Self::Unknown => {
                "Tailbound could not see what became of more of its requests than the promise \
                 allows to miss"
            }
        }
    }

    /// What its owner can do.
    pub fn cure(self) -> &'static str {
        match self {
            Self::Unanswered => "look for a hang in its logs, or give it a `live` check",
            Self::Saturated => "give it more workers or replicas",
            Self::Overdue | Self::TooClose => "run the agent as root or with CAP_NET_RAW",
            Self::Shared | Self::RepliesChanged | Self::Unread => READ_THEM,
            Self::Unknown => {
                "have its clients reconnect, give every request an OpenTelemetry span, refused ones too, \
                 or look for a thread that keeps its host from receiving packets"
            }
            Self::LostPackets => "give the agent more CPU, or spread the traffic over more hosts",
            Self::NoPackets => {
                "run the agent as root or with CAP_NET_RAW, or have it send OpenTelemetry spans"
            }
            Self::Unseen => {
                "have it listen on PORT, name its port in `ports`, or have it send OpenTelemetry spans"
            }
            Self::Unasked => "if it serves in another way, have it send OpenTelemetry spans",
            Self::Untraced => {
                "give every request a span, refused ones too, or end TLS in front of it"
            }
        }
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.cure())
    }
}

/// What a reader of a task's figures should know. It does not change a promise's state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Caveat {
    /// As [`Doubt::Unread`], for a task that has no promise or a graver doubt.
    Encrypted,
    /// Its requests share connections that cannot be read, so its spans time them.
    SharedConnections,
    /// Its agent may not read packets, so its spans time its requests.
    NoPackets,
    /// Most of its late replies began on time, and then waited for an acknowledgement.
    Nagle,
    /// Long waits that have no span are taken for long polls.
    LongPolls,
    /// This pattern of its `spans` filter has matched nothing.
    Unmatched(String),
    /// It exports logs or metrics, and its agent has nowhere to send them.
    TelemetryDropped,
    /// It listens on this port, and on none that its job declares.
    Undeclared(u16),
    /// Some of its telemetry has lately not reached its agent's collector.
    Unforwarded,
    /// Its agent may not read packets, and it listens on a port and has sent no span.
    Uncounted,
}

impl Caveat {
    /// What was seen, as a clause about the task.
    pub fn cause(&self) -> String {
        match self {
            Self::Encrypted => UNREAD,
            Self::SharedConnections => {
                "its requests share encrypted connections, so they are timed by their spans, and \
                 Tailbound cannot see every wait before the handler"
            }
            Self::NoPackets => {
                "its agent may not read packets, so requests are timed by their spans, and \
                 Tailbound cannot see refusals or every wait before the handler"
            }
            Self::Uncounted => {
                "its agent may not read packets and it has sent no span, so any requests go uncounted"
            }
            Self::Nagle => {
                "its late replies start on time, and the rest waits for the client's \
                 acknowledgement (Nagle's algorithm), which no throttle can cure"
            }
            Self::LongPolls => "long waits that have no span are left out, as long polls",
            Self::Undeclared(port) => {
                return format!(
                    "it listens on port {port}, which is not declared, so it is timed there but \
                     its endpoints lead nowhere"
                );
            }
            Self::Unmatched(pattern) => {
                return format!("the pattern {pattern:?} in `spans` matches no span or request");
            }
            Self::TelemetryDropped => {
                "its OTLP logs and metrics are rejected, for want of a collector"
            }
            Self::Unforwarded => {
                "some of its OTLP exports were not forwarded, because the collector refused them or \
                 was not keeping up"
            }
        }
        .into()
    }

    /// What its owner can do.
    pub fn cure(&self) -> &'static str {
        match self {
            Self::Encrypted => READ_THEM,
            Self::SharedConnections => "end TLS in front of it",
            Self::NoPackets => "run the agent as root or with CAP_NET_RAW",
            Self::Uncounted => Doubt::NoPackets.cure(),
            Self::Nagle => "set TCP_NODELAY on its sockets, or send headers and body in one write",
            Self::LongPolls => {
                "name them in `spans.exclude`, or give them spans if they should count"
            }
            Self::Undeclared(_) => "have it listen on PORT, or name that port in `ports`",
            Self::Unmatched(_) => {
                "include or exclude a span's name, a path such as \"/events\" or \"GET /events\""
            }
            Self::TelemetryDropped => {
                "start the agent with --otlp-forward, or set OTEL_EXPORTER_OTLP_ENDPOINT in its `env`"
            }
            Self::Unforwarded => "see the agent's log, and the collector behind --otlp-forward",
        }
    }
}

impl fmt::Display for Caveat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.cure())
    }
}

/// A caveat about one job's tasks on a host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Remark {
    /// The job, of any class.
    pub job: JobId,
    /// What to know.
    pub caveat: Caveat,
}

/// Whom one committed task calls, by its connections and its spans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calls {
    /// The caller.
    pub task: TaskId,
    /// Its job.
    pub job: JobId,
    /// The far ends of the connections that it opened, those with the most first. A loopback
    /// address is on the caller's host.
    pub to: Vec<SocketAddr>,
    /// The names and ports of those that its spans give no address for.
    pub named: Vec<(String, u16)>,
}

impl Calls {
    /// The most addresses, and the most names, that are listed for one task.
    pub const MAX: usize = 16;
}
