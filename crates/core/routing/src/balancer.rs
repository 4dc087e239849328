//! The choice of replica for one service.

use std::{collections::HashMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tailbound_model::{HostName, Mono, TaskId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    budget::Budget,
    recent::{RecentLatency, RecentRate},
    replica::Record,
    witness::{WARNING_LASTS, Warning},
};

/// Hedges stay under 5% of the requests.
const HEDGES: Budget = Budget::new(45, SAVED_HEDGES.0);
/// A router saves up hedges for half a second's requests, within these bounds. If each of many quiet
/// callers could save the most, together they could double the traffic for seconds.
const SAVED_HEDGES: (u32, u32) = (5, 100);
/// A retry replaces an attempt that is already dead. The burst covers what a dying host had open.
const RETRIES: Budget = Budget::new(200, 1000);
/// How many replicas one choice compares, and the smallest subset.
const COMPARED: usize = 16;
/// A router gives a replica at most this share of the rate that the replica is promised, so that
/// the subsets of several routers can overlap.
const SHARE_OF_REPLICA: f64 = 0.25;
/// Stands for the ninth decile until something has answered.
const FIRST_GUESS: Duration = Duration::from_millis(25);
/// Shorter waits are the noise of timers and schedulers.
const RESOLUTION: Duration = Duration::from_millis(1);
/// A request that cannot be repeated is lost to a stall, so it tries one only after this long.
const CAUTIOUS_TRIAL: Duration = Duration::from_millis(250);
/// A replica that its witness has warned of looks this many times as busy.
const WARNED_COST: f64 = 16.0;
/// A new replica starts with this share of its traffic.
const FIRST_WEIGHT: f64 = 0.1;
/// Canaries may be so many requests ahead of their share, since choices are random.
const CANARY_BURST: usize = 16;
/// A coordinator is asked about at least so many replicas, even if the subset has fewer of its group.
const LEAST_SHORTLIST: usize = 3;

/// Some replicas, each with the open requests of all its callers.
pub type Loads = Vec<(TaskId, u16)>;

/// What a service's job says about calling it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Policy {
    /// The tightest latency target.
    pub target: Option<Duration>,
    /// The promised requests a second. Without it, a router uses every replica.
    pub rate: Option<u64>,
    /// How long a new replica takes to get its whole share.
    pub slow_start: Duration,
}

/// A replica that may be chosen, with whatever the caller reaches it by.
#[derive(Clone, Debug)]
pub struct Candidate<T> {
    /// Which it is.
    pub task: TaskId,
    /// Where it runs.
    pub host: HostName,
    /// Given back with each [`Pick`] of it.
    pub handle: T,
}

/// Why a replica is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// For a new request.
    First,
    /// No replica can have received the request, so it may always go to another.
    Unsent,
    /// An attempt failed after it was sent.
    Retry,
    /// An attempt is taking too long.
    Hedge,
}

/// One attempt. Each is given to [`Balancer::handle_end`] once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// Its replica.
    pub task: TaskId,
    host: u64,
    /// Tells it from this router's other attempts at that replica.
    pub number: u64,
    /// When its replica was chosen.
    pub sent: Mono,
}

/// A chosen replica.
#[derive(Clone, Debug)]
pub struct Pick<T> {
    /// The attempt.
    pub ticket: Ticket,
    /// As in its [`Candidate`].
    pub handle: T,
    /// The replica has stalled or failed. Its host should give a sign of life before the request
    /// is written to an old connection.
    pub is_suspect: bool,
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was answered.
    Succeeded,
    /// It broke off, or was answered with an error that blames the service.
    Failed,
    /// No connection could be made.
    Unreachable,
    /// The router gave it up, which is no failure of the replica.
    Cancelled,
}

/// Totals since the balancer was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Requests, each counted once.
    pub requests: u64,
    /// Extra attempts beside a slow one.
    pub hedges: u64,
    /// Extra attempts after a failed one.
    pub retries: u64,
}

#[derive(Debug)]
struct Replica<T> {
    rank: u64,
    host: u64,
    /// Absent for those that were serving before this router knew of any.
    joined: Option<Mono>,
    record: Record,
    candidate: Candidate<T>,
}

/// Chooses among one service's replicas, for one router.
#[derive(Debug)]
pub struct Balancer<T> {
    policy: Policy,
    /// By rendezvous hash, so that each router has its own subset and a change disturbs few.
    replicas: Vec<Replica<T>>,
    seed: u64,
    random: SmallRng,
    latency: RecentLatency,
    rate: RecentRate,
    hedges: Budget,
    retries: Budget,
    counts: Counts,
    /// The replicas that witnesses say have stalled, and until when that holds.
    warnings: Vec<(TaskId, Mono)>,
    canaries: Vec<TaskId>,
    /// The requests that they have had beyond their share, times the number of replicas.
    canary_lead: usize,
}

impl<T: Clone> Balancer<T> {
    /// A balancer with no replicas. Each router needs a `seed` of its own.
    pub fn new(seed: u64) -> Self {
        Self {
            policy: Policy::default(),
            replicas: Vec::new(),
            seed,
            random: SmallRng::seed_from_u64(seed),
            latency: RecentLatency::default(),
            rate: RecentRate::default(),
            hedges: HEDGES,
            retries: RETRIES,
            counts: Counts::default(),
            warnings: Vec::new(),
            canaries: Vec::new(),
            canary_lead: 0,
        }
    }

    /// Replaces the replicas, and keeps what was seen of those that stay.
    pub fn update(&mut self, now: Mono, policy: Policy, candidates: Vec<Candidate<T>>) {
        let joined = (!self.replicas.is_empty()).then_some(now);
        let mut known: HashMap<_, _> = self.replicas.drain(..).map(|it| (it.rank, it)).collect();
        for candidate in candidates {
            let rank = self.rank(candidate.task);
            let (joined, record) = known
                .remove(&rank)
                .map_or((joined, Record::default()), |it| (it.joined, it.record));
            let host = xxh3_64_with_seed(candidate.host.as_str().as_bytes(), self.seed);
            self.replicas.push(Replica { rank, host, joined, record, candidate });
        }
        self.replicas.sort_unstable_by_key(|replica| replica.rank);
        self.policy = policy;
    }

    /// Gives these replicas their share even if they are outside this router's subset, and no more.
    pub fn set_canaries(&mut self, canaries: &[TaskId]) {
        canaries.clone_into(&mut self.canaries);
    }

    /// Every replica.
    pub fn candidates(&self) -> impl Iterator<Item = &Candidate<T>> {
        self.replicas.iter().map(|replica| &replica.candidate)
    }

    /// The totals so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// How long an attempt may take before another is started: early enough to meet the target,
    /// and late enough that few need it. Where no time is both, as in overload, only an attempt that is
    /// stuck is worth another.
    pub fn patience(&self) -> Duration {
        let wait = match self.policy.target {
            Some(target) if self.latency.p90() <= Some(target / 2) => target / 2,
            _ => self.usual() * 2,
        };
        wait.max(RESOLUTION)
    }

    /// When a request that cannot be hedged is reported to its replica's witness. Every request that
    /// goes there before the warning is lost to the stall, so it is as soon as the wait is unusual.
    pub fn overdue_after(&self) -> Duration {
        let patience = self.patience();
        self.usual().clamp(patience / 4, patience)
    }

    /// Any replica of this router's subset.
    pub(crate) fn draw(&mut self) -> Option<TaskId> {
        let position = self.random.random_range(0..self.subset().max(1));
        self.replicas.get(position).map(|replica| replica.candidate.task)
    }

    /// Those of a `group` that this router uses, in a random order.
    pub(crate) fn shortlist(&mut self, group: &[TaskId]) -> Vec<TaskId> {
        let (mut tasks, subset) = (group.to_vec(), self.subset());
        if let Some(first_beyond) = self.replicas.get(subset) {
            tasks.sort_unstable_by_key(|task| self.rank(*task));
            let used = tasks.partition_point(|task| self.rank(*task) < first_beyond.rank);
            tasks.truncate(used.max(LEAST_SHORTLIST));
        }
        tasks.shuffle(&mut self.random);
        tasks
    }

    /// Chooses a replica that none of the request's `open` attempts is at, if one will do and the
    /// budget allows. `repeatable` says whether the request may be sent twice.
    pub fn pick(
        &mut self,
        now: Mono,
        attempt: Attempt,
        repeatable: bool,
        open: &[Ticket],
    ) -> Option<Pick<T>> {
        self.pick_by(now, attempt, repeatable, open, &[])
    }

    /// The same, among the replicas whose true `loads` are known, if one of those will do.
    pub fn pick_by(
        &mut self,
        now: Mono,
        attempt: Attempt,
        repeatable: bool,
        open: &[Ticket],
        loads: &[(TaskId, u16)],
    ) -> Option<Pick<T>> {
        match attempt {
            Attempt::First => {
                self.counts.requests += 1;
                self.rate.record(now);
                let saved = (self.rate.per_second() / 2).min(SAVED_HEDGES.1.into()) as u32;
                self.hedges.set_burst(saved.max(SAVED_HEDGES.0));
                self.hedges.earn();
                self.retries.earn();
            }
            Attempt::Hedge if !(repeatable && self.hedges.allows()) => return None,
            Attempt::Retry if !(repeatable && self.retries.allows()) => return None,
            Attempt::Unsent | Attempt::Hedge | Attempt::Retry => {}
        }
        let (position, is_suspect) = match attempt {
            Attempt::First => self.choose_first(now, repeatable, open, loads)?,
            _ => self.choose(now, attempt, repeatable, open, &[], loads)?,
        };
        match attempt {
            Attempt::Hedge => {
                self.hedges.spend();
                self.counts.hedges += 1;
            }
            Attempt::Retry => {
                self.retries.spend();
                self.counts.retries += 1;
            }
            Attempt::First | Attempt::Unsent => {}
        }
        let Replica { host, record, candidate, .. } = &mut self.replicas[position];
        let number = record.handle_sent(now);
        let ticket = Ticket { task: candidate.task, host: *host, number, sent: now };
        let is_suspect = is_suspect || record.is_doubted;
        Some(Pick { ticket, handle: candidate.handle.clone(), is_suspect })
    }

    /// The start of an answer has come, or a TCP connection is open.
    pub fn handle_answer(&mut self, now: Mono, ticket: Ticket) {
        let latency = now.since(ticket.sent);
        self.latency.record(latency);
        if let Some(record) = self.record(ticket.task) {
            record.handle_answer(now, ticket.number, latency);
        }
    }

    /// An attempt is over, with its answer's body.
    pub fn handle_end(&mut self, now: Mono, ticket: Ticket, ending: Ending) {
        let Some(record) = self.record(ticket.task) else { return };
        record.handle_closed();
        match ending {
            Ending::Succeeded | Ending::Failed => {
                record.handle_status(now, ending == Ending::Failed)
            }
            Ending::Unreachable => record.handle_unreachable(now, ticket.number, ticket.sent),
            Ending::Cancelled => {}
        }
    }

    /// Takes the word of a replica's [`Witness`](crate::Witness).
    pub fn handle_warning(&mut self, now: Mono, task: TaskId, warning: Warning) {
        let Some(record) = self.record(task) else { return };
        record.is_doubted = warning == Warning::Stalled;
        self.warnings.retain(|(warned, _)| *warned != task);
        self.warnings.extend((warning == Warning::Stalled).then_some((task, now + WARNING_LASTS)));
    }

    fn rank(&self, task: TaskId) -> u64 {
        xxh3_64_with_seed(&task.0.to_le_bytes(), self.seed)
    }

    fn position(&self, task: TaskId) -> Option<usize> {
        self.replicas.binary_search_by_key(&self.rank(task), |replica| replica.rank).ok()
    }

    fn record(&mut self, task: TaskId) -> Option<&mut Record> {
        let position = self.position(task)?;
        Some(&mut self.replicas[position].record)
    }

    /// The longest wait that says nothing against a replica.
    fn usual(&self) -> Duration {
        (self.latency.p90().unwrap_or(FIRST_GUESS) * 2).max(RESOLUTION)
    }

    /// How many replicas this router's traffic needs.
    fn subset(&self) -> usize {
        let all = self.replicas.len();
        let Some(promised) = self.policy.rate else { return all };
        let share = self.rate.per_second() as f64 / (promised as f64 * SHARE_OF_REPLICA);
        ((share * all as f64).ceil() as usize).max(COMPARED).min(all)
    }

    /// Canaries may be the cheapest for as long as the others hold streams open. Once they have had
    /// their share, they get a new request only if no other replica is sound.
    fn choose_first(
        &mut self,
        now: Mono,
        repeatable: bool,
        open: &[Ticket],
        loads: &[(TaskId, u16)],
    ) -> Option<(usize, bool)> {
        let mut choice = self.choose(now, Attempt::First, repeatable, open, &[], loads)?;
        self.canary_lead = self.canary_lead.saturating_sub(self.canaries.len().max(1));
        if self.canaries.contains(&self.replicas[choice.0].candidate.task) {
            if self.canary_lead < CANARY_BURST * self.replicas.len() {
                self.canary_lead += self.replicas.len();
            } else {
                let barred = self.canaries.clone();
                let other = self.choose(now, Attempt::First, repeatable, open, &barred, loads);
                choice = other.filter(|(_, is_suspect)| !is_suspect).unwrap_or(choice);
            }
        }
        Some(choice)
    }

    /// The cheapest of those with `loads` or else of a stretch of the subset, or of all replicas if none of those will do.
    fn choose(
        &mut self,
        now: Mono,
        attempt: Attempt,
        repeatable: bool,
        open: &[Ticket],
        barred: &[TaskId],
        loads: &[(TaskId, u16)],
    ) -> Option<(usize, bool)> {
        let (subset, all) = (self.subset(), self.replicas.len());
        let is_drawn = attempt == Attempt::First && subset < all && !self.canaries.is_empty();
        let canary = is_drawn.then(|| self.random.random_range(0..all)).filter(|position| {
            *position >= subset && self.canaries.contains(&self.replicas[*position].candidate.task)
        });
        let start = self.random.random_range(0..subset.max(1));
        let known = Vec::from_iter(loads.iter().filter_map(|(task, _)| self.position(*task)));
        let length = if known.is_empty() { subset.min(COMPARED) } else { 0 };
        let stretch = (start..start + length).map(|position| position % subset).chain(known);
        let (usual, patience) = (self.usual(), self.patience());
        let trial_after = if repeatable { patience } else { CAUTIOUS_TRIAL };
        let waited = open.iter().map(|ticket| now.since(ticket.sent)).min().unwrap_or_default();
        // Such a request is in a queue and not in a stall, and its hedge would lengthen another queue.
        if attempt == Attempt::Hedge && self.latency.is_queueing(waited / 4) {
            return None;
        }
        let worth_a_hedge = self.policy.target.unwrap_or(patience).max(waited / 4);
        let Self { replicas, random, policy, warnings, .. } = self;
        warnings.retain(|(_, until)| now < *until);
        // When most seem stalled, the rest could not take their traffic.
        let believed = if warnings.len() * 2 <= subset { &warnings[..] } else { &[] };
        let mut weigh = |position: usize| {
            let Replica { host, joined, record, candidate, .. } = &replicas[position];
            let stall = record.stall(now);
            let is_warned = believed.iter().any(|(task, _)| *task == candidate.task);
            let is_suspect = is_warned || stall > usual.max(patience) || record.back_at().is_some();
            let will_do = match attempt {
                // A hedge that would be late too only adds load.
                Attempt::Hedge => {
                    open.iter().all(|ticket| ticket.host != *host)
                        && !is_suspect
                        && record.latency(now) < worth_a_hedge
                }
                _ => open.iter().all(|ticket| ticket.task != candidate.task),
            };
            if !will_do
                || barred.contains(&candidate.task)
                || record.back_at().is_some_and(|back| now < back)
            {
                return None;
            }
            let is_trial = attempt == Attempt::First && record.is_due_a_trial(now, trial_after);
            let listed = loads.iter().position(|(task, _)| *task == candidate.task);
            let load = listed.map_or(0, |it| loads[it].1);
            let cost = record.cost(now, usual, if is_trial { Duration::ZERO } else { stall }, load);
            // A replica in slow start sits out most choices, unless the others are far worse.
            let age = joined.map_or(policy.slow_start, |joined| now.since(joined));
            let sits_out = age < policy.slow_start
                && !random.random_bool(age.div_duration_f64(policy.slow_start).max(FIRST_WEIGHT));
            let cost = if sits_out { cost / FIRST_WEIGHT } else { cost };
            let cost = if is_warned { cost * WARNED_COST } else { cost };
            // Ties go as the coordinator has booked them.
            let tie = listed.map_or_else(|| random.random::<u32>(), |it| it as u32);
            Some(((cost, tie), (position, is_suspect)))
        };
        let by_cost = |a: &((f64, u32), _), b: &((f64, u32), _)| {
            (a.0.0.total_cmp(&b.0.0)).then(a.0.1.cmp(&b.0.1))
        };
        if let Some((_, choice @ (_, false))) = canary.and_then(&mut weigh) {
            return Some(choice);
        }
        let near = stretch.filter_map(&mut weigh).min_by(by_cost);
        let best = match near {
            Some((_, (_, false))) => near,
            _ if all <= COMPARED => near,
            _ => (0..all).filter_map(weigh).min_by(by_cost),
        };
        best.map(|(_, choice)| choice)
    }
}
