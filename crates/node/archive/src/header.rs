//! Everything of a stored history but its slices. The import reads only some of these fields.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tailbound_feed::{Names, Vouch};
use tailbound_history::Counted;
use tailbound_model::{HostName, Incarnation, JobId};

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub books: Books,
    /// A rollup that ends by this second has everything. Its finer slices may lack what came very late.
    pub live_from: u64,
    /// The slices that were in memory are minutes before this second, and seconds from it on.
    pub rolled_until: u64,
    /// Seconds before this one lack an unknown share of their requests.
    pub blind_until: u64,
    /// The first second of each slice that was in memory.
    pub starts: Vec<u64>,
    #[serde(default)]
    retraced: Retraced,
}

#[derive(Default, Serialize, Deserialize)]
struct Retraced {
    until: u64,
    adds_from: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Books {
    pub dedup: Dedup,
    rosters: Rosters,
    debts: BTreeMap<HostName, Vec<Record>>,
    pub gaps: Vec<Gap>,
    pub names: Names,
    /// The last second whose expected tasks have been worked out.
    pub settled: u64,
    before_gaps: Vec<BeforeGap>,
    is_newcomer: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Dedup {
    seen: BTreeMap<(Incarnation, HostName), Seen>,
    pub admitted: u64,
    skipped: u64,
    young: BTreeMap<u64, u64>,
    young_from: u64,
    marks: Marks,
}

#[derive(Serialize, Deserialize)]
struct Marks {
    all: u64,
    young: BTreeMap<u64, u64>,
}

/// The deltas of one start of one host that are counted, or never will be.
#[derive(Serialize, Deserialize)]
struct Seen {
    through: u64,
    /// Those that came out of order.
    beyond: BTreeMap<u64, Vec<(u64, Vouch)>>,
    /// The last delta that never came.
    lost: u64,
    last_made: u64,
    last_attempts: u64,
}

#[derive(Serialize, Deserialize)]
struct Rosters {
    hosts: BTreeMap<HostName, Roster>,
    tasks: BTreeMap<JobId, u64>,
    dropped: Vec<(HostName, u64, JobId)>,
}

#[derive(Serialize, Deserialize)]
struct Roster {
    /// The start of its agent that closed `latest`.
    incarnation: Option<Incarnation>,
    written_off: bool,
    latest: u64,
    /// Bit `n` is set if it closed the second `n` before the latest.
    closed: u64,
    jobs: Vec<JobId>,
    busy_from: u64,
    #[serde(default)]
    former: BTreeMap<JobId, u64>,
    #[serde(default)]
    inherited: Vec<Incarnation>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    seconds: Range<u64>,
    jobs: Vec<JobId>,
    #[serde(default)]
    has_jobs_of_last: bool,
}

/// Seconds that the server never settled, since it was stopped or paused, or that its disk lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct Gap {
    pub seconds: Range<u64>,
    /// Each job's tasks when it began.
    pub tasks: BTreeMap<JobId, u64>,
}

#[derive(Serialize, Deserialize)]
struct BeforeGap {
    start: u64,
    listed: BTreeMap<HostName, Vec<JobId>>,
}

impl Books {
    /// Every start that it has heard.
    pub fn counted(&self) -> impl Iterator<Item = Counted> {
        self.dedup.seen.iter().map(|(sender, seen)| {
            let floor = seen.through.saturating_add(1);
            let beyond = seen.beyond.keys().map(|it| *it..it.saturating_add(1));
            let sequences =
                beyond.chain(std::iter::once(seen.lost.saturating_add(1)..floor)).collect();
            let roster =
                self.rosters.hosts.get(&sender.1).filter(|it| it.incarnation == Some(sender.0));
            let closed = roster.into_iter().flat_map(|roster| {
                let backs = (0..u64::BITS.into()).filter(|back| roster.closed >> back & 1 == 1);
                backs.filter_map(|back| roster.latest.checked_sub(back))
            });
            let jobs = roster.map(|it| it.jobs.clone()).unwrap_or_default();
            Counted { sender: sender.clone(), floor, sequences, closed: closed.collect(), jobs }
        })
    }
}
