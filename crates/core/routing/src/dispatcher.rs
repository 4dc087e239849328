//! A caller's side of the [`Coordinator`](crate::Coordinator): when to ask it, and what to do without it.
//!
//! A question costs a round trip, so a caller asks only while the service's requests take long enough to
//! queue behind each other. One that has most of the traffic, or very much, sees the load by itself. It
//! only reports its rate, to learn what part of the promised rate is its own.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Target, TaskId};
use tailbound_wire::Callee;

use crate::{
    Balancer,
    balancer::Loads,
    coordinator::{Advice, Ask, GROUP, GroupKey, Notice, booked},
    limiter::{Limiter, NEARLY_ALL, Outcome, Part, Surplus, tightest},
    recent::FadingRate,
};

/// Requests that take under this part of the target are on time even behind several others.
const QUICK_PART: u32 = 8;
/// A caller asks while over this share of its requests are not quick.
const SLOW_SHARE: f64 = 0.1;
/// The averages are of about so many answers.
const REMEMBERED: f64 = 32.0;
/// A sign of trouble holds for so many requests. A quiet caller may send none for minutes.
const ALERT_FOR: u32 = 16;
/// The most requests a second for which one caller asks, and all of a group's callers.
const MAX_ASKED: (f64, f64) = (2000.0, 20_000.0);
/// A caller with this share of the traffic has enough requests open to limit them by itself.
const LARGE_PART: f64 = 0.2;
/// How often a caller that does not ask reports its traffic, and for how long the answer holds.
const REPORTS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));
/// Timers are no finer.
const LEAST_WAIT: Duration = Duration::from_millis(1);

/// Who a proxy's callers are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Callers {
    /// They are refused first.
    pub are_best_effort: bool,
    /// Their own throttle may slow them, so their waits are not held against other callers.
    pub are_shaped: bool,
}

/// A [`Notice`], and the replica whose host's router is to get it.
pub type Letter = (TaskId, GroupKey, Notice);

/// One request. Each is given to [`Dispatcher::end`] once.
#[derive(Debug)]
pub struct Turn {
    /// Tells it from this caller's others, and names its [`Advice`].
    pub at: Mono,
    /// How long to wait for that advice, if it was asked for.
    pub wait: Option<Duration>,
    /// Whom it has asked, for as long as it may be booked there.
    coordinator: Option<(TaskId, GroupKey)>,
    tasks: Vec<TaskId>,
    booked: Option<TaskId>,
    own_verdict: Result<(), Surplus>,
    /// Whether that verdict holds even if advice comes.
    is_own: bool,
    sent: Option<Mono>,
}

/// What a caller knows of one group's coordinator.
#[derive(Debug, Default)]
struct Group {
    /// The first is the oldest, and its host's router is the coordinator.
    tasks: Vec<TaskId>,
    untold: u32,
    /// This caller's part of the coordinator's count.
    told: FadingRate,
    told_at: Mono,
    /// When the oldest question was asked that no answer has followed.
    silent_since: Option<Mono>,
    round_trip: Duration,
    /// The other committed and best-effort callers' requests a second, and when that was heard.
    others: Option<([f64; 2], Mono)>,
}

/// Admits one proxy's requests to one service.
#[derive(Debug, Default)]
pub struct Dispatcher {
    callers: Callers,
    job: Option<JobId>,
    targets: Vec<Target>,
    promised: Option<u64>,
    /// The same, but absent if nothing may be refused.
    rate: Option<f64>,
    /// Stretches of the endpoints, which every caller has in the same order.
    groups: Vec<Group>,
    replicas: usize,
    limiter: Limiter,
    own: FadingRate,
    last: Mono,
    /// The mean wait in seconds, and the share of the waits that were not quick.
    usual: (f64, f64),
    seen: f64,
    /// For how many more requests it asks after a stall, and even at some cost after lateness.
    alert: (u32, u32),
}

impl Dispatcher {
    /// It knows of no service yet.
    pub fn new(callers: Callers) -> Self {
        Self { callers, ..Self::default() }
    }

    /// Takes a new description of the service.
    pub fn update(&mut self, callee: &Callee) {
        (self.job, self.replicas) = (callee.job, callee.endpoints.len());
        self.targets.clone_from(&callee.targets);
        self.promised = callee.rate;
        self.rate = callee.rate.filter(|_| callee.sheds).map(|rate| rate as f64);
        let (all, count) = (self.replicas, self.replicas.div_ceil(GROUP));
        self.groups.resize_with(count, Group::default);
        for (number, group) in self.groups.iter_mut().enumerate() {
            let members = &callee.endpoints[number * all / count..(number + 1) * all / count];
            if group.tasks.first() != Some(&members[0].task) {
                *group = Group::default();
            }
            group.tasks = members.iter().map(|it| it.task).collect();
        }
    }

    /// A request is overdue, this caller's or another's.
    pub fn handle_stall(&mut self) {
        self.alert.0 = ALERT_FOR;
    }

    /// A request that has waited longer than this for its proxy is late already. At most so many of those
    /// may be open: at the promised rate, the replicas answer them all in half a target.
    pub fn backlog(&self) -> Option<(Duration, usize)> {
        let (rate, target) = (self.promised? as f64, tightest(&self.targets));
        let window = ((rate * target.as_secs_f64() / 2.0) as usize).max(self.replicas).max(1);
        Some((self.targets.iter().map(|it| it.latency).max()?, window))
    }

    /// Takes a request that the promise covers. There is no turn if the service has no promise, or no replica.
    pub fn begin<T: Clone>(
        &mut self,
        now: Mono,
        balancer: &mut Balancer<T>,
    ) -> Option<(Turn, Option<Letter>)> {
        let job = self.job.filter(|_| !self.targets.is_empty() && !self.groups.is_empty())?;
        let drawn = (self.groups.len() > 1).then(|| balancer.draw()).flatten();
        let number = self.groups.partition_point(|it| Some(it.tasks[0]) <= drawn).max(1) - 1;
        let (at, key) = (now.max(Mono(self.last.0 + 1)), (job, number as u32));
        let Callers { are_best_effort: is_best_effort, .. } = self.callers;
        self.last = at;
        self.own.add(now, 1.0);
        if self.limiter.is_limiting(now, &self.targets) {
            self.alert.1 = ALERT_FOR;
        }
        let part = self.part(now, number);
        let own_verdict = self.limiter.admit(now, &self.targets, part, is_best_effort);
        let (wait, coordinator, tasks, booked, is_own, sent) = Default::default();
        let mut turn = Turn { at, wait, coordinator, tasks, booked, own_verdict, is_own, sent };
        let is_late = self.alert.1 > 0;
        let has_stalled = self.alert.0 > 0;
        let may_queue = has_stalled || self.usual.1 > SLOW_SHARE;
        self.alert = (self.alert.0.saturating_sub(1), self.alert.1.saturating_sub(1));
        // With one replica there is nothing to choose.
        if !(is_late || may_queue && (self.replicas > 1 || self.rate.is_some())) {
            return Some((turn, None));
        }
        let (own, others) = (self.own.per_second(now), self.others(now, &self.groups[number]));
        turn.is_own = others.is_some_and(|[a, b]| own >= LARGE_PART * (own + a + b));
        if !turn.is_own || own_verdict.is_ok() {
            turn.wait = self.patience(now, number, is_late, has_stalled);
        }
        let group = &mut self.groups[number];
        group.untold = group.untold.saturating_add(1);
        if turn.wait.is_some() {
            turn.coordinator = Some((group.tasks[0], key));
            turn.tasks = balancer.shortlist(&group.tasks);
        } else if now.since(group.told_at) < REPORTS.0 {
            return Some((turn, None));
        }
        let requests = std::mem::take(&mut group.untold);
        group.told.add(now, requests.into());
        (group.told_at, group.silent_since) = (now, group.silent_since.or(Some(now)));
        let share = group.tasks.len() as f64 / self.replicas as f64;
        let rate = self.rate.filter(|_| !turn.is_own).map(|it| (it * share) as f32);
        let (tasks, targets) = (turn.tasks.clone(), self.targets.clone());
        let ask = Ask { at, tasks, rate, targets, is_best_effort, requests };
        Some((turn, Some((group.tasks[0], key, Notice::Ask(ask)))))
    }

    /// Takes any advice, in time or not.
    pub fn handle_advice(&mut self, now: Mono, (_, number): GroupKey, advice: &Advice) {
        let Some(group) = self.groups.get_mut(number as usize) else { return };
        let mut others = advice.rates.map(f64::from);
        others[usize::from(self.callers.are_best_effort)] -= group.told.per_second(now);
        (group.others, group.silent_since) = (Some((others.map(|it| it.max(0.0)), now)), None);
        // One slow answer is no slow network.
        group.round_trip = match now.since(advice.at) {
            first if group.round_trip.is_zero() => first,
            took => took.min(group.round_trip + group.round_trip / 4),
        };
        if advice.is_limiting {
            self.alert.1 = ALERT_FOR;
        }
    }

    /// Says whether the request may go, by the `advice` that came in time or else by this caller's own
    /// view. The loads are for [`Balancer::pick_by`].
    pub fn decide(
        &mut self,
        now: Mono,
        turn: &mut Turn,
        advice: Option<Advice>,
    ) -> Result<Loads, Surplus> {
        let open = match advice {
            Some(advice) => advice.open.inspect_err(|_| turn.coordinator = None)?,
            None => turn.own_verdict.map(|()| Vec::new())?,
        };
        turn.booked = booked(&open).and_then(|position| turn.tasks.get(position).copied());
        turn.sent = Some(now);
        self.limiter.handle_sent(now, &self.targets);
        Ok(std::mem::take(&mut turn.tasks).into_iter().zip(open).collect())
    }

    /// The request's wait is over, or it was refused.
    pub fn end(&mut self, now: Mono, turn: &Turn, outcome: Outcome) -> Option<Letter> {
        self.limiter.handle_end(now, &self.targets, turn.sent, outcome);
        if let Outcome::Answered(took) | Outcome::GivenUp(took) = outcome {
            let (target, (mean, slow)) = (tightest(&self.targets), &mut self.usual);
            self.seen = REMEMBERED.min(self.seen + 1.0);
            *mean += (took.min(target).as_secs_f64() - *mean) / self.seen;
            *slow += (f64::from(u8::from(took > target / QUICK_PART)) - *slow) / self.seen;
            if self.targets.iter().all(|it| took > it.latency) {
                self.alert.1 = ALERT_FOR;
            }
        }
        let (to, key) = turn.coordinator?;
        let outcome = if self.callers.are_shaped { Outcome::Void } else { outcome };
        Some((to, key, Notice::Ended(turn.at, outcome)))
    }

    /// The other callers' requests a second to the whole service, as far as one group shows them.
    fn others(&self, now: Mono, group: &Group) -> Option<[f64; 2]> {
        let (rates, _) = group.others.filter(|(_, at)| now.since(*at) < REPORTS.1)?;
        Some(rates.map(|it| it * self.replicas as f64 / group.tasks.len() as f64))
    }

    /// This caller's part of the promised rate. With no word of other callers, that is all of it.
    fn part(&self, now: Mono, number: usize) -> Option<Part> {
        let [committed, best_effort] = self.others(now, &self.groups[number]).unwrap_or_default();
        let (rate, own) = (self.rate?, self.own.per_second(now));
        let all = own + committed + best_effort;
        Some(match self.callers.are_best_effort {
            true => Part::of((rate - committed).max(0.0), own, best_effort, all),
            false => Part::of(rate, own, committed, all),
        })
    }

    /// How long to wait for a coordinator's advice, if that is worth asking for.
    fn patience(
        &self,
        now: Mono,
        number: usize,
        is_late: bool,
        has_stalled: bool,
    ) -> Option<Duration> {
        let (group, own) = (&self.groups[number], self.own.per_second(now));
        let others = self.others(now, group).map(|[a, b]| a + b);
        let sees_enough = others.is_some_and(|others| {
            own >= NEARLY_ALL * (own + others)
                || own + others > MAX_ASKED.1 * self.groups.len() as f64
        });
        let target = tightest(&self.targets);
        // A coordinator shares its CPUs with a replica, which a surge keeps busy.
        let (worth, wait, silence) = match is_late {
            true => (target / 4, target / 4, target),
            false => {
                let usual =
                    if has_stalled { target } else { Duration::from_secs_f64(self.usual.0) };
                let worth = (usual / 4).min(target / 16);
                (worth, worth * 2, worth * 2)
            }
        };
        let is_prompt = group.round_trip <= worth
            && group.silent_since.is_none_or(|it| now.since(it) <= silence.max(LEAST_WAIT));
        (is_prompt && !sees_enough && own < MAX_ASKED.0).then_some(wait.max(LEAST_WAIT))
    }
}

impl Turn {
    /// The request's first attempt goes to `task`.
    pub fn handle_pick(&self, task: TaskId) -> Option<Letter> {
        let (to, key) = self.coordinator.filter(|_| self.booked != Some(task))?;
        Some((to, key, Notice::Moved(self.at, task)))
    }
}
