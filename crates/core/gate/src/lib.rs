//! The restart gate: when a replica that has just started may take part in Raft again.
//!
//! Raft assumes that a replica remembers every vote and acknowledgement it gave. An emptied or
//! rolled-back disk breaks that, and a rolled-back one looks valid, so every start passes this
//! gate. Until it does, the replica neither votes nor acknowledges. There are two ways through:
//!
//! - **A roll call** that every member answers, whether it is running or starting itself.
//! - **A rejoin:** the others commit a new entry without this replica.
//!
//! Either yields a [`Pass`]: a ballot that the replica must persist, and a floor below which it
//! supports no candidate, itself included. The gate is safe while the replicas that have lost data
//! and not yet caught up are a minority. Beyond that, an [`Inquiry`] asks the relays and hosts.

mod inquiry;
mod timeline;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

pub use inquiry::{Doubts, Inquiry, Recall, Standing};
use serde::{Deserialize, Serialize};
pub use timeline::{Mark, Timeline};

/// A replica's number in Raft.
pub type ServerId = u64;

/// One candidacy, and the leadership that may follow. Later ones compare greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// The Raft term.
    pub term: u64,
    /// Who stood in it.
    pub candidate: ServerId,
}

/// A log entry's identity. Logs are compared by their last position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The leadership that wrote the entry.
    pub ballot: Ballot,
    /// Its place in the log.
    pub index: u64,
}

impl Position {
    /// A text that sorts as positions do. An index alone does not, nor does a term with it, since two
    /// leaders can share a term.
    pub fn sortable(self) -> String {
        let Self { ballot: Ballot { term, candidate }, index } = self;
        format!("{term:010}-{candidate:020}-{index:015}")
    }
}

/// The latest membership in a replica's log, committed or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// One set of voters, or two during a change. A quorum is a majority of each.
    pub voters: Vec<BTreeSet<ServerId>>,
    /// Everyone who might hold a forgotten vote or acknowledgement: voters; learners, who may have
    /// been promoted by an entry that only they have seen; and, until the membership is known to be
    /// committed, those whom it drops. A voter must be a learner before it is dropped, and must not
    /// drop itself.
    pub members: BTreeSet<ServerId>,
}

/// What a replica says of itself in a roll call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// Differs after each restart.
    pub incarnation: u64,
    /// The highest ballot that it has supported.
    pub vote: Ballot,
    /// The end of its log; `None` for an empty disk.
    pub last: Option<Position>,
    /// The membership that it knows.
    pub roster: Roster,
}

/// The terms on which a replica takes part again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pass {
    /// Must be on disk, unless a higher one is, before the replica answers any Raft message.
    pub vote: Ballot,
    /// A log that ends here or later holds every committed entry that the replica may have lost.
    pub floor: Position,
}

/// The outcome of one round of a roll call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The gate is open.
    Passed(Pass),
    /// Everyone answered; one more round must show that nobody restarted meanwhile.
    AskAgain,
    /// These members did not answer.
    Missing(BTreeSet<ServerId>),
    /// Nobody who answered has any data.
    NoCluster,
    /// These voters, a majority, have empty disks. Committed entries may be gone with them.
    QuorumLost(BTreeSet<ServerId>),
}

/// One start of one replica. It begins closed and never closes again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gate {
    /// Who answered the previous round.
    present: BTreeMap<ServerId, u64>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Closed,
    Below(Position),
    CaughtUp,
}

impl Gate {
    /// Judges one round of answers, the replica's own among them, all given since the previous
    /// round ended.
    ///
    /// Rounds should continue until [`Gate::is_caught_up`]: the floor may
    /// be an uncommitted entry whose only holder has since lost it, and a later pass replaces it.
    pub fn handle_roll_call(&mut self, answers: &BTreeMap<ServerId, Answer>) -> Verdict {
        let present = answers.iter().map(|(&id, answer)| (id, answer.incarnation)).collect();
        let before = std::mem::replace(&mut self.present, present);

        let logs = answers.values().filter_map(|answer| Some((answer.last?, &answer.roster)));
        let latest = logs.max_by_key(|(last, roster)| (*last, Reverse(roster.members.len())));
        let Some((floor, roster)) = latest else {
            return Verdict::NoCluster;
        };
        let missing: BTreeSet<_> =
            roster.members.iter().copied().filter(|id| !answers.contains_key(id)).collect();
        if !missing.is_empty() {
            return Verdict::Missing(missing);
        }
        for voters in &roster.voters {
            let empty: BTreeSet<_> =
                voters.iter().copied().filter(|id| answers[id].last.is_none()).collect();
            if empty.len() * 2 > voters.len() {
                return Verdict::QuorumLost(empty);
            }
        }
        // Answers are not simultaneous. In one slow round, each holder of an entry could in turn
        // lose its disk, answer, and recover. Incarnations that span two rounds were all alive at
        // one moment, at which only a minority can have been missing data.
        if roster.members.iter().any(|id| before.get(id) != self.present.get(id)) {
            return Verdict::AskAgain;
        }
        let vote = answers.values().map(|answer| answer.vote).fold(floor.ballot, Ballot::max);
        Verdict::Passed(self.open(Pass { vote, floor }))
    }

    /// Opens the gate on `entry`, which a leader appended at this start's request and committed
    /// while the gate was closed.
    ///
    /// A mere heartbeat from a quorum would not do: a forgotten vote could still complete some
    /// candidate's majority afterwards. The entry makes that candidate's log too old to win.
    pub fn handle_rejoin(&mut self, entry: Position) -> Pass {
        self.open(Pass { vote: entry.ballot, floor: entry })
    }

    fn open(&mut self, pass: Pass) -> Pass {
        self.present.clear();
        if !self.is_caught_up() {
            self.stage = Stage::Below(pass.floor);
        }
        pass
    }

    /// Notes where the replica's own log ends. Once that reaches the floor, the replica holds all
    /// that it ever promised to, and plain Raft is enough.
    pub fn handle_log(&mut self, last: Option<Position>) {
        if self.supports(last) {
            self.stage = Stage::CaughtUp;
        }
    }

    /// Whether the replica may accept and acknowledge entries.
    pub fn is_open(&self) -> bool {
        self.stage != Stage::Closed
    }

    /// Whether the replica may vote for a candidate whose log ends at `last`. Raft's own checks
    /// apply as well.
    pub fn supports(&self, last: Option<Position>) -> bool {
        match self.stage {
            Stage::Closed => false,
            Stage::Below(floor) => last >= Some(floor),
            Stage::CaughtUp => true,
        }
    }

    /// Whether the replica may stand for election.
    pub fn is_caught_up(&self) -> bool {
        self.stage == Stage::CaughtUp
    }
}
