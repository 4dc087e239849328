//! Learns how much each batch program slows the services on its host.
//!
//! Tails are too noisy for that, but the CPU time of a request is steady, and rises with the pressure
//! on caches and memory. So its changes are regressed on the changes in each program's cores, over a
//! sample of hosts. A program's *weight* is its effect beside that of a usual mix of batch work.

use std::collections::{BTreeMap, VecDeque};

use tailbound_ledger::{HostId, Ledger, Words};
use tailbound_model::{JobId, TaskId};
use tailbound_wire::Digest;

use super::cores_of;
use crate::Survey;

/// The logarithm of the factor by which usual batch work on every CPU multiplies a request's CPU time.
const USUAL_COST: f32 = 0.55;
/// On real programs, compressors came out at the first, and a sweep through memory at about 3.
const BOUNDS: (f32, f32) = (0.3, 5.0);
/// The assumption of a usual program weighs as much as one replica-second in which its share of the
/// host had changed by the root of this.
const ASSUMED_WEIGHT: f32 = 0.1;
/// Changes are measured from running means over this many seconds, which follow the traffic's own trend.
const MEAN_SECONDS: f32 = 20.0;
/// The most hosts that are followed, and the seconds after which each makes way for another.
const HOSTS: usize = 32;
const FOLLOWED_SECONDS: u32 = 300;
/// The most host-seconds that are kept, the most programs, and the most waiting jobs that are looked up.
const MAX_KEPT: usize = 4096;
/// A change in a program's share of a host that is smaller than this is left out.
const LEAST_CHANGE: f32 = 1e-3;
/// Rounds of coordinate descent in each second. Each fit starts from the last.
const SWEEPS: usize = 8;

/// Commands that differ only in their numbers are one program.
type Program = u32;

/// Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub(crate) struct Weights {
    programs: imbl::OrdMap<Program, f32>,
    /// Saves working out the programs of the jobs that are likely to be asked for.
    jobs: imbl::OrdMap<JobId, Program>,
}

impl Weights {
    pub(crate) fn of(&self, ledger: &Ledger, job: JobId) -> f32 {
        self.program(ledger, job).and_then(|it| self.programs.get(&it).copied()).unwrap_or(1.0)
    }

    fn program(&self, ledger: &Ledger, job: JobId) -> Option<Program> {
        self.jobs.get(&job).copied().or_else(|| Some(Words::of(ledger.job(job)?).outline()))
    }

    pub(super) fn remember(&mut self, ledger: &Ledger, job: JobId) {
        if !self.jobs.contains_key(&job) {
            self.jobs.extend(self.program(ledger, job).map(|program| (job, program)));
        }
    }

    /// Forgets the jobs that have ended, and remembers some that wait.
    pub(super) fn follow(&mut self, ledger: &Ledger) {
        for id in self.jobs.clone().keys() {
            if ledger.job(*id).is_none_or(|job| job.is_idle()) {
                self.jobs.remove(id);
            }
        }
        ledger.waiting().iter().take(MAX_KEPT).for_each(|job| self.remember(ledger, *job));
    }
}

/// One host's running means.
#[derive(Clone, Debug, Default)]
struct Means {
    seconds: u32,
    /// Of the logarithm of each replica's CPU time for a request.
    costs: BTreeMap<TaskId, f32>,
    shares: BTreeMap<Program, f32>,
}

/// How one second of one host differed from its means.
#[derive(Clone, Debug)]
struct Change {
    replicas: f32,
    /// The change in pressure that the replicas' costs imply.
    pressure: f32,
    shares: Vec<(Program, f32)>,
}

impl Means {
    fn change(&mut self, digest: &Digest, shares: BTreeMap<Program, f32>) -> Option<Change> {
        let follow = |mean: &mut f32, latest: f32| {
            let change = latest - *mean;
            *mean += change / MEAN_SECONDS;
            change
        };
        let (before, mut costs) = (std::mem::take(&mut self.costs), Vec::new());
        for replica in digest.residents.iter().filter(|it| !it.warming) {
            let work = replica.work.filter(|it| it.cpu.0 > 0 && it.requests > 0);
            let cost = work.map(|it| (it.cpu.0 as f32 / it.requests as f32).ln());
            let mut mean = before.get(&replica.task).copied();
            costs.extend(mean.as_mut().zip(cost).map(|(mean, cost)| follow(mean, cost)));
            self.costs.extend(mean.or(cost).map(|mean| (replica.task, mean)));
        }
        for (program, share) in &shares {
            self.shares.entry(*program).or_insert(if self.seconds == 0 { *share } else { 0.0 });
        }
        let mut changes = Vec::new();
        self.shares.retain(|program, mean| {
            let change = follow(mean, shares.get(program).copied().unwrap_or(0.0));
            changes.extend((change.abs() >= LEAST_CHANGE).then_some((*program, change)));
            shares.contains_key(program) || *mean >= LEAST_CHANGE
        });
        self.seconds += 1;
        // The median ignores a replica whose own traffic or garbage collection has changed.
        costs.sort_by(f32::total_cmp);
        let pressure = costs.get(costs.len() / 2)? / USUAL_COST;
        let change = Change { replicas: costs.len() as f32, pressure, shares: changes };
        (!change.shares.is_empty()).then_some(change)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Learner {
    pub(super) weights: Weights,
    followed: BTreeMap<HostId, Means>,
    changes: VecDeque<Change>,
}

impl Learner {
    /// Follows a host that has services, unless enough are followed.
    pub(super) fn offer(&mut self, host: HostId) {
        if self.followed.len() < HOSTS {
            self.followed.entry(host).or_default();
        }
    }

    /// Takes in one second.
    pub(super) fn learn(&mut self, survey: &Survey) {
        let ledger = survey.ledger;
        self.followed.retain(|id, means| {
            if means.seconds >= FOLLOWED_SECONDS || id.0 >= ledger.host_slots() {
                return false;
            }
            let host = ledger.host(*id);
            let Some((view, _)) = survey.fresh(host) else { return false };
            let (cores, mut shares) = (cores_of(host), BTreeMap::new());
            for used in &view.digest.batch {
                if let Some(program) = self.weights.program(ledger, used.job) {
                    *shares.entry(program).or_default() += used.cpu.cores() as f32 / cores;
                }
            }
            self.changes.extend(means.change(&view.digest, shares));
            true
        });
        self.changes.drain(..self.changes.len().saturating_sub(MAX_KEPT));
        self.fit();
    }

    /// Ridge regression within [`BOUNDS`].
    fn fit(&mut self) {
        let weights = &mut self.weights.programs;
        let (mut columns, mut unexplained) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (row, Change { replicas, pressure, shares }) in self.changes.iter().enumerate() {
            unexplained.push(*pressure);
            for (program, share) in shares {
                columns.entry(*program).or_default().push((row, *replicas, *share));
                unexplained[row] -= share * weights.get(program).unwrap_or(&1.0);
            }
        }
        if weights.len() > MAX_KEPT {
            *weights =
                weights.clone().into_iter().filter(|it| columns.contains_key(&it.0)).collect();
        }
        for (program, column) in (0..SWEEPS).flat_map(|_| &columns) {
            let weight = weights.entry(*program).or_insert(1.0);
            let (mut product, mut square) = (ASSUMED_WEIGHT, ASSUMED_WEIGHT);
            for (row, replicas, share) in column {
                product += replicas * share * (unexplained[*row] + share * *weight);
                square += replicas * share * share;
            }
            let step = (product / square).clamp(BOUNDS.0, BOUNDS.1) - *weight;
            column.iter().for_each(|(row, _, share)| unexplained[*row] -= share * step);
            *weight += step;
        }
    }
}
