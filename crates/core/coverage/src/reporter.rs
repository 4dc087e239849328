//! Closing a host's windows, and deciding which of them it can vouch for.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tailbound_feed::{FleetTime, JobWindow};
use tailbound_model::{JobId, Mono, TaskId, Version, WINDOW};
use tailbound_requests::Records;

use crate::{Basis, Flow, Open, Sender, arrivals::Arrivals, breaches::Breaches, deltas::Deltas};

/// A longer gap between ticks means that the agent was paused, and that spans may still be waiting.
const PAUSE: Duration = Duration::from_secs(1);
/// An exporter outwaits a pause of the agent this long, which is half its usual timeout.
const BRIEF_PAUSE: Duration = Duration::from_secs(5);
/// After a pause, at most this many missed windows are closed.
const MAX_CATCH_UP: u64 = 60;
/// Fleet time that moves by more than this has stepped. The fastest slew moves it by 21 ms between two pulses.
const SLEW_MS: u64 = 50;

/// What one host has yet to report, and what it knows of its tasks' exporters.
#[derive(Debug)]
pub struct Reporter {
    deltas: Deltas,
    breaches: Breaches,
    tasks: BTreeMap<TaskId, Arrivals>,
    /// The first fleet second that has not been closed.
    open: u64,
    /// Fleet time as it was at the last close.
    fleet: FleetTime,
    /// Seconds before this one had requests under other numbers, since fleet time stepped in them, or under no agent.
    whole_from: u64,
    /// Whether the receiver has closed, so that no further window can be complete.
    finished: bool,
    last_tick: Mono,
    /// Since when ticks have come without a pause, and how long the gap before that was, unless it was brief.
    watching_since: Mono,
    absence: Option<Duration>,
    /// The assignment that the last digest reflected, and those applied since, with their times.
    reflects: Version,
    applied: VecDeque<(Mono, Version)>,
}

impl Reporter {
    /// One whose first window is the present second of `fleet` time.
    pub fn new(now: Mono, fleet: FleetTime) -> Self {
        Self {
            deltas: Deltas::default(),
            breaches: Breaches::default(),
            tasks: BTreeMap::new(),
            open: fleet.second(now),
            fleet,
            whole_from: 0,
            finished: false,
            last_tick: now,
            watching_since: now,
            absence: Some(Duration::ZERO),
            reflects: Version::default(),
            applied: VecDeque::new(),
        }
    }

    /// Another agent has left tasks, at most this `absence` ago. One that ended since may have served in
    /// this one's first second, unseen.
    pub fn follow_another(&mut self, absence: Duration) {
        (self.whole_from, self.absence) = (self.open + 1, Some(absence));
    }

    /// The records that no close has taken.
    pub fn open(&self) -> Vec<Open> {
        self.deltas.open()
    }

    /// Takes what was [`Reporter::open`] when the last agent ended. It goes up with the next close, and
    /// vouches for nothing.
    pub fn reopen(&mut self, open: &[Open]) {
        self.deltas.reopen(open);
    }

    /// A committed task has a new process, or has been adopted with one that `started` earlier.
    pub fn watch(&mut self, task: TaskId, started: Mono) {
        self.tasks.entry(task).or_default().started = started;
        self.deltas.started(task);
    }

    /// The task has left. Its last records may still be added.
    pub fn forget(&mut self, task: TaskId) {
        self.tasks.remove(&task);
    }

    /// A task that has left counted all of its requests only from `whole_since` on. Unless it was timed
    /// `at_port`, spans that waited out a pause of the agent have ended with it.
    pub fn ended(&mut self, (task, job): (TaskId, JobId), whole_since: Mono, at_port: bool) {
        let since = if at_port { whole_since } else { whole_since.max(self.watching_since) };
        self.deltas.ended(task, job, self.fleet.second(since) + 1);
    }

    /// Begins a tick.
    pub fn tick(&mut self, now: Mono) {
        let elapsed = now.since(std::mem::replace(&mut self.last_tick, now));
        if elapsed > PAUSE {
            self.watching_since = now;
            self.absence = (elapsed > BRIEF_PAUSE).then_some(elapsed);
            self.tasks.values_mut().for_each(|arrivals| arrivals.heard_again = None);
        }
    }

    /// Takes a task's records of this tick. It is `busy` if it seems to be serving someone.
    pub fn add(&mut self, (task, job): (TaskId, JobId), records: &Records, busy: bool) {
        self.deltas.add(self.last_tick, task, job, records);
        self.breaches.add(task, job, records);
        if let Some(arrivals) = self.tasks.get_mut(&task) {
            arrivals.busy = busy;
            arrivals.has_succeeded = arrivals.has_succeeded || records.show_a_success;
            let spans = records.by_span.iter().chain(&records.other_spans);
            spans.for_each(|piece| arrivals.hear(self.last_tick, piece.at));
        }
    }

    /// How the task's spans are arriving, whether or not they are needed.
    pub fn flow(&self, task: TaskId) -> Flow {
        self.tasks.get(&task).map_or(Flow::Broken, |arrivals| arrivals.flow(self.last_tick))
    }

    /// Whether any span of the task has arrived.
    pub fn has_spans(&self, task: TaskId) -> bool {
        self.tasks.get(&task).is_some_and(Arrivals::has_spans)
    }

    /// Whether any answer of the task has been seen to succeed.
    pub fn has_succeeded(&self, task: TaskId) -> bool {
        self.tasks.get(&task).is_some_and(|arrivals| arrivals.has_succeeded)
    }

    /// Closes the seconds that ended by `due`, and returns each with what is to be sent. If there are any,
    /// it asks for the `senders`, whose flow need only say whether exports were rejected.
    pub fn close(
        &mut self,
        fleet: FleetTime,
        due: Mono,
        senders: impl FnOnce() -> Vec<Sender>,
    ) -> Vec<(u64, Vec<JobWindow>)> {
        let (open, before) = (fleet.second(due), std::mem::replace(&mut self.fleet, fleet));
        // The seconds that a step skips were never lived, and those that it repeats are new ones.
        if fleet.millis(due).0.abs_diff(before.millis(due).0) > SLEW_MS {
            (self.open, self.whole_from) = (open, open + 2);
            self.deltas.forget_seconds();
            self.breaches = Breaches::default();
        }
        if self.open >= open || self.finished {
            return Vec::new();
        }
        let senders: Vec<_> = senders().into_iter().map(|sender| self.weigh(sender)).collect();
        let seconds = std::mem::replace(&mut self.open, open).max(open - MAX_CATCH_UP)..open;
        let close = |second| {
            let missed = |&sender: &Sender| {
                // Windows that were missed may have gaps, unless a brief pause explains them.
                let pause = if sender.flow == Flow::Timely { 1 } else { BRIEF_PAUSE.as_secs() };
                let flow = if second + pause + 1 < open { Flow::Broken } else { sender.flow };
                match second < self.whole_from {
                    true => Sender { flow: Flow::Broken, basis: Basis::Neither, ..sender },
                    false => Sender { flow, ..sender },
                }
            };
            (second, self.deltas.close(second, senders.iter().map(missed)))
        };
        seconds.map(close).collect()
    }

    /// The jobs with a task that has had two bad windows in a row, each pair once.
    pub fn take_breaches(&mut self) -> BTreeSet<JobId> {
        self.breaches.take(self.open)
    }

    /// The sender with its true flow.
    fn weigh(&self, sender: Sender) -> Sender {
        let arrivals = self.tasks.get(&sender.task);
        let caught_up = arrivals
            .is_some_and(|it| it.has_caught_up(self.last_tick, self.watching_since, self.absence));
        let interruption = if self.absence.is_some() { Flow::Broken } else { Flow::Late };
        let flow = self.flow(sender.task).max(if caught_up { Flow::Timely } else { interruption });
        // An exporter that is behind, and is turned away too, may give up.
        let flow = if flow == Flow::Timely { flow } else { flow.max(sender.flow) };
        Sender { flow, ..sender }
    }

    /// Takes the records of the windows that are still open, and leaves those windows uncovered.
    pub fn finish(&mut self) -> Vec<JobWindow> {
        self.finished = true;
        self.deltas.take_all()
    }

    /// Notes that the host now runs this version of its assignment.
    pub fn applied(&mut self, now: Mono, version: Version) {
        self.applied.push_back((now, version));
    }

    /// The assignment that the host held throughout the window that ended at `measured`.
    pub fn reflects(&mut self, measured: Mono) -> Version {
        while let Some((_, version)) = self.applied.pop_front_if(|(at, _)| *at <= measured - WINDOW)
        {
            self.reflects = version;
        }
        self.reflects
    }
}

#[cfg(test)]
mod tests;
