//! The latency history on a server's disk, and the measurements that an agent had yet to send.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::model::{HostName, Incarnation, JobId, JobName, Promise, Target};

macro_rules! stored {
    ($($item:item)*) => { $(#[derive(Serialize, Deserialize)] $item)* };
}

stored! {
    struct Tally { target: Target, judged: u64, over: u64, missed: u64 }
    struct Summary {
        count: u64,
        errors: u64,
        sum_nanos: u64,
        max_nanos: u64,
        tallies: Vec<Tally>,
        histogram: Bytes,
    }
    struct Series { requests: Summary, at_port: u64, unread: u64, spans: Option<Summary> }
    struct Attempts { finished: u64, finished_cpu_us: u64, lost: u64, lost_cpu_us: u64 }
    struct Cell {
        series: Series,
        tasks: u64,
        measured: u64,
        spans_measured: u64,
        attempts: Attempts,
    }

    struct Vouch { second: u64, job: JobId, measured: u64, spans_measured: u64 }
    struct Contributor {
        host: HostName,
        incarnation: Incarnation,
        sequence: u64,
        kept_from: u64,
        made: u64,
        closes: Option<(u64, Vec<JobId>)>,
        bad: Vec<(u64, JobId)>,
        vouches: Vec<Vouch>,
    }
    pub struct Bundle {
        contributors: Vec<Contributor>,
        cells: BTreeMap<(u64, JobId), Cell>,
        dated: u64,
        resending: Vec<(Incarnation, Range<u64>)>,
    }

    struct Worst { second: u64, p99: Duration }
    struct Spell { start: u64, end: u64, bad_seconds: u64, requests: u64, missed: u64, failed: u64 }
    struct Verdicts { busy_seconds: u64, worst: Option<Worst>, spells: Vec<Spell> }
    pub struct Stored { cell: Cell, presumed: u64, excused: u64, doubted: u64, verdicts: Verdicts }

    struct Seen {
        through: u64,
        beyond: BTreeMap<u64, Vec<(u64, Vouch)>>,
        lost: u64,
        last_made: u64,
    }
    struct Dedup {
        seen: BTreeMap<(Incarnation, HostName), Seen>,
        admitted: u64,
        skipped: u64,
        young: BTreeMap<u64, u64>,
        young_from: u64,
    }
    struct Roster {
        incarnation: Option<Incarnation>,
        written_off: bool,
        latest: u64,
        closed: u64,
        jobs: Vec<JobId>,
        busy_from: u64,
    }
    struct Rosters {
        hosts: BTreeMap<HostName, Roster>,
        tasks: BTreeMap<JobId, u64>,
        dropped: Vec<(HostName, u64, JobId)>,
    }
    struct Debt { seconds: Range<u64>, jobs: Vec<JobId> }
    struct Gap { seconds: Range<u64>, tasks: BTreeMap<JobId, u64> }
    struct Named { name: JobName, promise: Promise, from: u64, seen: u64 }
    struct Books {
        dedup: Dedup,
        rosters: Rosters,
        debts: BTreeMap<HostName, Vec<Debt>>,
        gaps: Vec<Gap>,
        names: BTreeMap<JobId, Named>,
        settled: u64,
    }
    struct BeforeGap { start: u64, listed: BTreeMap<HostName, Vec<JobId>> }
    struct Marks { all: u64, young: BTreeMap<u64, u64> }
    struct Added { last_attempts: Vec<u64>, before_gap: BeforeGap, is_newcomer: bool, marks: Marks }
    pub struct Header {
        books: Books,
        live_from: u64,
        rolled_until: u64,
        blind_until: u64,
        starts: Vec<u64>,
        added: Added,
    }
}
