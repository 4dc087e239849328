//! What routers have lately seen of the services that they call.
//!
//! These reports are for decisions, so they are fresh and may be lost. The exact counts travel as sketches.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tailbound_model::{HostName, JobId, TaskId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many callers are named for each [`Reach`]. So a count of this many callers means "at least".
pub const MAX_NAMED_CALLERS: usize = 8;

/// Stands for a calling host or gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallerId(pub u32);

impl From<&HostName> for CallerId {
    fn from(name: &HostName) -> Self {
        let hash = Sha256::digest(name.as_str());
        Self(u32::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes")))
    }
}

/// How things stood between a caller and a replica, or a service, when the caller last reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// It answers.
    Reached,
    /// It answers, but too many answers are late for its promise.
    Late,
    /// Attempts are refused, reset or long unanswered, and no later one has been answered.
    Failing,
}

/// Requests to a service, or attempts at a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallCounts {
    /// All of them.
    pub requests: u64,
    /// Those that got no answer, or an error that blames the service.
    pub failed: u64,
    /// For each of the promise's targets, how many of the others were late. Zeros at the end are left out.
    pub late: Vec<u64>,
    /// Attempts that a hedge cut short before any target had passed. They are in no other count.
    #[serde(default)]
    pub overtaken: u64,
    /// Requests above the promised rate that a proxy refused. They are in no other count.
    #[serde(default)]
    pub refused: u64,
    /// Requests whose callers left before some target, and that no host counts as unknown.
    #[serde(default)]
    pub unknown: u64,
}

impl CallCounts {
    /// Adds `other`.
    pub fn merge(&mut self, other: &Self) {
        self.requests = self.requests.saturating_add(other.requests);
        self.failed = self.failed.saturating_add(other.failed);
        self.overtaken = self.overtaken.saturating_add(other.overtaken);
        self.refused = self.refused.saturating_add(other.refused);
        self.unknown = self.unknown.saturating_add(other.unknown);
        self.late.resize(self.late.len().max(other.late.len()), 0);
        for (ours, theirs) in self.late.iter_mut().zip(&other.late) {
            *ours = ours.saturating_add(*theirs);
        }
    }

    /// Those that failed, or were late for the promise's target with this index.
    pub fn missed(&self, target: usize) -> u64 {
        self.failed.saturating_add(self.late.get(target).copied().unwrap_or(0))
    }

    fn most_missed(&self) -> u64 {
        self.failed.saturating_add(self.late.iter().copied().max().unwrap_or(0))
    }
}

/// One caller's part of some [`CallStats`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// Who it is.
    pub id: CallerId,
    /// Its latest word.
    pub reach: Reach,
    /// Its own requests.
    pub counts: CallCounts,
}

/// What any number of callers say of one replica or one service, in a bounded size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallStats {
    /// For each [`Reach`], the callers with the most misses.
    pub named: Vec<Caller>,
    /// The requests of all other callers.
    pub others: CallCounts,
    /// Nothing in it calls for a decision, so it may be left out where there are many.
    pub is_sample: bool,
}

impl From<Caller> for CallStats {
    fn from(caller: Caller) -> Self {
        Self { named: vec![caller], ..Self::default() }
    }
}

impl CallStats {
    /// Adds what was said `later`. A caller that is in both is named once, with its later word.
    pub fn merge(&mut self, later: &Self) {
        self.is_sample &= later.is_sample;
        self.others.merge(&later.others);
        for theirs in &later.named {
            match self.named.iter_mut().find(|ours| ours.id == theirs.id) {
                Some(ours) => {
                    ours.reach = theirs.reach;
                    ours.counts.merge(&theirs.counts);
                }
                None => self.named.push(theirs.clone()),
            }
            let alike = || self.named.iter().enumerate().filter(|(_, it)| it.reach == theirs.reach);
            if alike().count() > MAX_NAMED_CALLERS
                && let Some((least, _)) =
                    alike().min_by_key(|(_, it)| (it.counts.most_missed(), Reverse(it.id)))
            {
                self.others.merge(&self.named.swap_remove(least).counts);
            }
        }
    }

    /// The requests of all callers.
    pub fn total(&self) -> CallCounts {
        let mut total = self.others.clone();
        self.named.iter().for_each(|caller| total.merge(&caller.counts));
        total
    }
}

/// What one router, or many merged, saw since each last reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallReport {
    /// Each request once, however often it was sent.
    pub services: BTreeMap<JobId, CallStats>,
    /// Each attempt. A router lists the replicas that are in trouble or watched, and a few others in turn.
    pub replicas: BTreeMap<TaskId, CallStats>,
    /// The routers and gateways that are at work, with the jobs that each serves, busy or not.
    #[serde(default)]
    pub proxies: BTreeMap<HostName, Vec<JobId>>,
    /// Those of them that are gateways, and have stopped in good order after their clients had left them.
    #[serde(default)]
    pub leaving: std::collections::BTreeSet<HostName>,
}

impl CallReport {
    /// Adds what was said `later`.
    pub fn merge(&mut self, later: &Self) {
        self.proxies.extend(later.proxies.clone());
        self.leaving.retain(|name| !later.proxies.contains_key(name));
        self.leaving.extend(later.leaving.iter().cloned());
        for (job, stats) in &later.services {
            self.services.entry(*job).or_default().merge(stats);
        }
        for (task, stats) in &later.replicas {
            let ours = self.replicas.entry(*task);
            ours.and_modify(|ours| ours.merge(stats)).or_insert_with(|| stats.clone());
        }
    }

    /// Leaves out all but `most` of the replicas that are only samples. Each `turn` keeps others.
    pub fn thin(&mut self, most: usize, turn: u64) {
        let samples = self.replicas.iter().filter(|(_, stats)| stats.is_sample);
        let mut samples = Vec::from_iter(samples.map(|(task, _)| *task));
        if samples.len() > most {
            let rank = |task: &TaskId| xxh3_64_with_seed(&task.0.to_le_bytes(), turn);
            samples.select_nth_unstable_by_key(most, rank);
            samples[most..].iter().for_each(|task| drop(self.replicas.remove(task)));
        }
    }

    /// Says that all of it is the word of `caller`.
    pub fn sign(&mut self, caller: CallerId) {
        let all = self.services.values_mut().chain(self.replicas.values_mut());
        all.flat_map(|stats| &mut stats.named).for_each(|named| named.id = caller);
    }

    /// Whether it has no word but that of `caller`.
    pub fn is_only_from(&self, caller: CallerId) -> bool {
        self.services.values().chain(self.replicas.values()).all(|stats| {
            matches!(&stats.named[..], [only] if only.id == caller)
                && stats.others == CallCounts::default()
        }) && self.proxies.keys().chain(&self.leaving).all(|name| CallerId::from(name) == caller)
    }

    /// How many services, replicas and proxies it lists.
    pub fn len(&self) -> usize {
        self.services.len() + self.replicas.len() + self.proxies.len()
    }

    /// Whether it lists none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}
