//! Keeps the true load of a group of replicas, for all their callers.
//!
//! A quiet caller sees few of the requests that are open. So it asks one router, the group's
//! coordinator, before it sends a request, and tells it when the answer has begun. The coordinator says
//! how many each replica has open, and whether this one is part of a surge that must be refused. It keeps
//! nothing that its callers cannot do without.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Mono, Target, TaskId};

use crate::{
    limiter::{Limiter, Outcome, Part, Surplus, horizon},
    recent::FadingRate,
};

/// The most replicas in a group.
pub(crate) const GROUP: usize = 16;
const MAX_GROUPS: usize = 256;
/// Requests beyond so many count only toward the limit.
const MAX_OPEN: usize = 4096;
/// A group that has fewer requests a second is forgotten.
const LEAST_RATE: f64 = 0.01;

/// A job, and which of its groups of replicas.
pub type GroupKey = (JobId, u32);

/// A caller's question. With no `tasks` it stands for no request, and only reports the caller's traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// When the caller asked, by its own clock. It also tells the request from that caller's others.
    pub at: Mono,
    /// The replicas that the caller would use. Of those that tie, the first is booked.
    pub tasks: Vec<TaskId>,
    /// The group's part of the promised rate, if the coordinator may refuse the request.
    pub rate: Option<f32>,
    /// The promise's.
    pub targets: Vec<Target>,
    /// Whether the caller is.
    pub is_best_effort: bool,
    /// The caller's requests since its last question, with this one.
    pub requests: u32,
}

/// What a caller tells a coordinator. A request is named by its [`Ask::at`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// It is answered with [`Advice`].
    Ask(Ask),
    /// The request has gone to another replica than the one that was booked.
    Moved(Mono, TaskId),
    /// The request waits no more.
    Ended(Mono, Outcome),
}

/// A coordinator's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// As in the question.
    pub at: Mono,
    /// For each of its `tasks`, the open requests of all callers. The first of the lowest is booked.
    pub open: Result<Vec<u16>, Surplus>,
    /// The group's requests a second, from committed and from best-effort callers.
    pub rates: [f32; 2],
    /// Whether the group has been late, so that a surge is being limited.
    pub is_limiting: bool,
}

/// The position of the first of the lowest.
pub(crate) fn booked(open: &[u16]) -> Option<usize> {
    (0..open.len()).min_by_key(|position| open[*position])
}

#[derive(Debug)]
struct Group<C> {
    targets: Vec<Target>,
    limiter: Limiter,
    /// Where each open request is, and since when.
    requests: BTreeMap<(C, Mono), (TaskId, Mono)>,
    open: BTreeMap<TaskId, u16>,
    expired: Mono,
    /// Of committed and of best-effort callers.
    rates: [FadingRate; 2],
    /// The parts of those that are decided here.
    asked: [FadingRate; 2],
}

/// The groups that one router coordinates. A `C` tells a caller from the others.
#[derive(Debug)]
pub struct Coordinator<C>(BTreeMap<GroupKey, Group<C>>);

impl<C> Default for Coordinator<C> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<C: Copy + Ord> Coordinator<C> {
    /// Returns what to tell the `caller`, if anything.
    pub fn hear(&mut self, now: Mono, caller: C, key: GroupKey, notice: Notice) -> Option<Advice> {
        match notice {
            Notice::Ask(ask) if self.0.len() < MAX_GROUPS || self.0.contains_key(&key) => {
                let group = self.0.entry(key).or_insert_with(Group::new);
                return (ask.tasks.len() <= GROUP).then(|| group.advise(now, caller, ask));
            }
            Notice::Ask(_) => {}
            Notice::Moved(at, task) => {
                let group = self.0.get_mut(&key)?;
                let since = group.release((caller, at))?;
                group.book((caller, at), task, since);
            }
            Notice::Ended(at, outcome) => {
                let group = self.0.get_mut(&key)?;
                let since = group.release((caller, at));
                group.limiter.handle_end(now, &group.targets, since, outcome);
            }
        }
        None
    }

    /// Forgets the groups that nobody asks about.
    pub fn sweep(&mut self, now: Mono) {
        self.0.retain(|_, group| group.rates.iter().any(|it| it.per_second(now) > LEAST_RATE));
    }
}

impl<C: Copy + Ord> Group<C> {
    fn new() -> Self {
        let (targets, limiter, requests, open, expired, rates, asked) = Default::default();
        Self { targets, limiter, requests, open, expired, rates, asked }
    }

    fn advise(&mut self, now: Mono, caller: C, ask: Ask) -> Advice {
        let Ask { at, tasks, rate, targets, is_best_effort, requests } = ask;
        self.targets = targets;
        self.expire(now);
        let (class, judged) = (usize::from(is_best_effort), rate.filter(|_| !tasks.is_empty()));
        self.rates[class].add(now, requests.into());
        self.asked[class].add(now, judged.map_or(0.0, |_| 1.0));
        let rates = self.rates.map(|it| it.per_second(now));
        let own = self.asked.map(|it| it.per_second(now));
        let (rivals, all) = ((rates[0] - own[0]).max(0.0), rates[0] + rates[1] - own[1]);
        let part = judged.map(|rate| Part::of(rate.into(), own[0], rivals, all));
        let verdict = self.limiter.admit(now, &self.targets, part, is_best_effort);
        let open = Vec::from_iter(tasks.iter().map(|it| self.open.get(it).map_or(0, |it| *it)));
        if let Some(position) = booked(&open).filter(|_| verdict.is_ok())
            && !self.requests.contains_key(&(caller, at))
        {
            self.limiter.handle_sent(now, &self.targets);
            self.book((caller, at), tasks[position], now);
        }
        let is_limiting = rate.is_some() && self.limiter.is_limiting(now, &self.targets);
        Advice { at, open: verdict.map(|()| open), rates: rates.map(|it| it as f32), is_limiting }
    }

    fn book(&mut self, request: (C, Mono), task: TaskId, since: Mono) {
        if self.requests.len() < MAX_OPEN {
            self.requests.insert(request, (task, since));
            *self.open.entry(task).or_default() += 1;
        }
    }

    /// Returns when it was booked.
    fn release(&mut self, request: (C, Mono)) -> Option<Mono> {
        let (task, since) = self.requests.remove(&request)?;
        let left = self.open.remove(&task).map(|count| count - 1).filter(|left| *left > 0);
        self.open.extend(left.map(|left| (task, left)));
        Some(since)
    }

    /// Datagrams get lost and callers die, so no request stays for long.
    fn expire(&mut self, now: Mono) {
        let horizon = horizon(&self.targets);
        if now.since(self.expired) > horizon / 4 {
            self.expired = now;
            let old = self.requests.iter().filter(|(_, (_, since))| now.since(*since) > horizon);
            for request in Vec::from_iter(old.map(|(request, _)| *request)) {
                self.release(request);
            }
        }
    }
}
