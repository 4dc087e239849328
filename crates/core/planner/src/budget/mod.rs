//! Each service's budget of bad windows, and what follows from it.
//!
//! A host sees only its own replicas, and only after batch work has landed on it. A server sees whole
//! services. So it counts their bad windows, and gives each service a *ration*: the
//! most *pressure* that batch tasks may be placed for on its hosts. A host's pressure is the share
//! of its CPUs that each batch program uses, times that program's weight.
//!
//! None of this is logged. Every server keeps it, so that a new leader starts warm.

mod evidence;
mod slack;
mod weights;

use std::collections::{BTreeMap, BTreeSet};

use evidence::Evidence;
use slack::Slack;
use tailbound_ledger::{Host, HostId, Job};
use tailbound_model::{JobId, Mono, Promise};
use tailbound_sketch::{Series, Tally};
use tailbound_wire::Budget;
use weights::{Learner, Weights};

use crate::Survey;

/// A second is entered once it began this many seconds ago. By then nearly all hosts have reported it.
const LAG_SECONDS: u64 = 3;
/// A server that has fallen further behind than this skips seconds.
const MAX_BACKLOG_SECONDS: u64 = 5;
/// The most hosts that are read in one second.
const HOSTS: u32 = 5000;
/// The time between looks at all hosts' labels, and at which jobs have ended.
const RENEWAL_SECONDS: u32 = 10;
/// A service that bears this much pressure needs no ration.
const UNLIMITED: f32 = 3.0;

/// How much batch work may be placed beside each service.
#[derive(Clone, Debug, Default)]
pub struct Rations {
    services: BTreeMap<JobId, f32>,
    pub(crate) weights: Weights,
    /// The services whose latest two seconds were surely bad. A host judges a late request in the second
    /// in which it became overdue, so only this shows a backlog that is still draining.
    pub(crate) in_breach: BTreeSet<JobId>,
}

impl Rations {
    /// The pressure that a service bears, unless it bears any.
    pub fn of(&self, service: JobId) -> Option<f32> {
        self.services.get(&service).copied()
    }
}

/// The budgets of all services that have a promise.
#[derive(Clone, Debug, Default)]
pub struct Budgets {
    accounts: BTreeMap<JobId, Account>,
    learner: Learner,
    /// The first fleet second that has not been entered.
    next_second: u64,
    next_read: u32,
    entered: u32,
}

#[derive(Clone, Debug, Default)]
struct Account {
    /// As its hosts count its requests, and as its callers do.
    served: Budget,
    called: Budget,
    /// The callers' reports up to this time have been entered.
    calls_entered: Mono,
    evidence: Evidence,
    slack: Slack,
    /// How many of the latest seconds in a row were surely over a target.
    bad_for: u32,
}

impl Account {
    fn enter(&mut self, survey: &Survey, job: &Job, promise: &Promise, second: &Series) {
        let pressure = self.evidence.close_second();
        let has_batch = |job| survey.ledger.tasks_of(job).any(|(_, host)| has_batch_work(host));
        let may_be_harm =
            || pressure.is_some() || survey.ledger.dependencies(job).into_iter().any(has_batch);
        let is_charged = |(_, missed): &(_, u64)| *missed > 0 && may_be_harm();

        let requests = second.requests();
        let is_bad = |it: &Tally| {
            it.missed >= it.target.quantile.convincing(requests.promised(it, second.unread()))
        };
        self.bad_for = if requests.tallies().iter().any(is_bad) { self.bad_for + 1 } else { 0 };
        self.slack.add(requests, promise, pressure.unwrap_or(0.0));
        let misses = requests.tallies().iter().map(|it| (it.target.quantile, it.missed));
        let count = requests.count().saturating_add(second.unread());
        let (calls, missed_calls) = survey.calls_after(job, &mut self.calls_entered);
        self.served.add_second(count, misses.filter(is_charged));
        self.called.add_second(calls, missed_calls.into_iter().filter(is_charged));
    }

    fn left(&self) -> f32 {
        let left = |it: Budget| it.left(it.bad_share() * f64::from(self.evidence.own_part()));
        left(self.served).min(left(self.called)) as f32
    }
}

pub(crate) fn has_batch_work(host: &Host) -> bool {
    host.best_effort.cpu.0 > 0
}

pub(crate) fn cores_of(host: &Host) -> f32 {
    (host.hello.capacity.cpu.cores() as f32).max(0.001)
}

impl Budgets {
    /// The next fleet second to [`Budgets::enter`], if one is due.
    pub fn next_due(&mut self, now_second: u64) -> Option<u64> {
        let last = now_second.saturating_sub(LAG_SECONDS);
        if self.next_second.abs_diff(last) > MAX_BACKLOG_SECONDS {
            self.next_second = last;
        }
        let second = self.next_second;
        self.next_second += u64::from(second <= last);
        (second <= last).then_some(second)
    }

    /// Enters one second of each service's merged `requests`.
    pub fn enter(&mut self, survey: &Survey, requests: impl Fn(JobId) -> Series) {
        let (ledger, slots) = (survey.ledger, survey.ledger.host_slots());
        if self.entered == 0 {
            self.learner.weights.follow(ledger);
        }
        self.learner.learn(survey);
        for _ in 0..slots.min(HOSTS) {
            self.next_read = (self.next_read + 1) % slots;
            self.read(survey, ledger.host(HostId(self.next_read)));
        }

        let mut before = std::mem::take(&mut self.accounts);
        for job in ledger.tended_from(JobId(0)) {
            let Some(promise) = &job.spec().template.promise else { continue };
            let mut account = before.remove(&job.id).unwrap_or_default();
            account.enter(survey, job, promise, &requests(job.id));
            self.accounts.insert(job.id, account);
        }

        self.entered = (self.entered + 1) % RENEWAL_SECONDS;
    }

    /// The share of a service's budget that is left: 1 if none is spent, and negative if it is overdrawn.
    pub fn left(&self, service: JobId) -> Option<f32> {
        self.accounts.get(&service).map(Account::left)
    }

    /// What the [`Dispatcher`](crate::Dispatcher) goes by, once it is in the [`Fleet`](crate::Fleet).
    pub fn rations(&self) -> Rations {
        let ration = |it: &Account| it.slack.ration(it.evidence.slowdown(), it.left());
        let all = self.accounts.iter().map(|(id, account)| (*id, ration(account)));
        Rations {
            services: all.filter(|(_, ration)| *ration < UNLIMITED).collect(),
            weights: self.learner.weights.clone(),
            in_breach: self.accounts.iter().filter(|it| it.1.bad_for > 1).map(|it| *it.0).collect(),
        }
    }

    fn read<'a>(&mut self, survey: &Survey<'a>, host: &'a Host) {
        let digest = survey.fresh(host).map(|(view, _)| &view.digest);
        let Some(digest) = digest.filter(|it| !it.residents.is_empty()) else { return };
        self.learner.offer(host.id);
        let weights = &mut self.learner.weights;
        let pressures = digest.batch.iter().map(|used| {
            weights.remember(survey.ledger, used.job);
            weights.of(survey.ledger, used.job) * used.cpu.cores() as f32
        });
        let pressure = pressures.sum::<f32>() / cores_of(host);
        let pressure = has_batch_work(host).then_some(pressure);
        for resident in &digest.residents {
            if let Some(account) = self.accounts.get_mut(&resident.job) {
                account.evidence.add(digest, resident, pressure);
            }
        }
    }
}
