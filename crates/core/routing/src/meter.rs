//! Counts what one router sees of one service, for its host to pass up the hierarchy.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Mono, Target, TaskId, WINDOW};
use tailbound_sketch::{Recorder, Summary};
use tailbound_wire::{CallCounts, CallReport, CallStats, Callee, Caller, CallerId, Reach};

use crate::{
    Ending, Ticket,
    contact::{Contact, NoAnswer},
};

/// No shorter silence counts as a failure, whatever the target. A pause for garbage is shorter.
const LEAST_SILENCE: Duration = Duration::from_millis(500);

/// What a router's worker tells its host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouterReport {
    /// When it was made.
    pub at: Mono,
    /// Every request that ended before this is in its windows, or in an earlier report's.
    pub through: Mono,
    /// The jobs whose requests it counts.
    pub jobs: Vec<JobId>,
    /// The requests that ended in each second, by the middle of that second.
    pub windows: Vec<(Mono, JobId, Summary)>,
    /// What it has seen since it last said. The host fills in who the caller is.
    pub calls: CallReport,
    /// What its process has used so far.
    pub cpu_time: Duration,
    /// The requests that it refused as a surge, dated as its `windows` are.
    #[serde(default)]
    pub refused: Vec<(Mono, JobId, u64)>,
    /// The failed requests of its `windows` that a replica answered, and so that their hosts count too.
    #[serde(default)]
    pub failed_answers: Vec<(Mono, JobId, u64)>,
    /// The requests whose callers left before some target, and that no host counts as unknown.
    #[serde(default)]
    pub unknown: Vec<(Mono, JobId, u64)>,
}

/// What a request counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counting {
    /// It is held to the promise's targets.
    Request,
    /// A TCP connection carries any number of requests, so it is counted but held to no target.
    Connection,
    /// The job's `spans` filter leaves it out, as it does a long poll.
    Excluded,
    /// The filter may leave it out by its span's name, which no router sees. So only its host can call
    /// its answer a miss.
    Unnamed,
}

/// How long a request, or one attempt, waited for its answer to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// What it counts for.
    pub counting: Counting,
    /// Without the time for which the caller held back its body.
    pub took: Duration,
    /// The network's usual round trip to the replica, which is not held against the promise.
    pub round_trip: Duration,
}

impl Wait {
    fn at_service(self) -> Duration {
        self.took.saturating_sub(self.round_trip)
    }

    /// With no answer there may be no span whose name leaves it out.
    fn unanswered(self) -> Self {
        match self.counting {
            Counting::Unnamed => Self { counting: Counting::Request, ..self },
            _ => self,
        }
    }

    /// Those of `all` that it is held to.
    fn targets(self, all: &[Target]) -> &[Target] {
        if self.counting == Counting::Request { all } else { &[] }
    }
}

/// One service's counts.
#[derive(Debug, Default)]
pub struct Meter {
    job: Option<JobId>,
    targets: Vec<Target>,
    watched: Vec<TaskId>,
    on_trial: Vec<TaskId>,
    has_canaries: bool,
    /// Its promise has not begun, so failures must not tell against that.
    is_starting: bool,
    is_shaped: bool,
    window: Recorder,
    window_end: Mono,
    closed: Vec<(Mono, JobId, Summary)>,
    /// In the open window, and in those that are closed.
    refused: (u64, Vec<(Mono, JobId, u64)>),
    failed_answers: (u64, Vec<(Mono, JobId, u64)>),
    unknown: (u64, Vec<(Mono, JobId, u64)>),
    /// Whether the job has targets, even if these callers are not held to them.
    is_promised: bool,
    /// The start of the second in which it last gave a whole report.
    reported: Mono,
    service: Contact,
    replicas: BTreeMap<TaskId, Contact>,
}

impl Meter {
    /// `second` is when the present second began. Callers whose traffic `is_shaped` may be slow by
    /// their own throttle, so their requests are counted, but tell nothing against the service.
    pub fn new(second: Mono, is_shaped: bool) -> Self {
        Self { window_end: second + WINDOW, reported: second, is_shaped, ..Self::default() }
    }

    /// Takes a new description of the service.
    pub fn update(&mut self, callee: &Callee) {
        let targets = if self.is_shaped { Vec::new() } else { callee.targets.clone() };
        if (self.job, &self.targets) != (callee.job, &targets) {
            self.close_window();
            (self.job, self.targets) = (callee.job, targets);
            (self.window, self.service) = (Recorder::new(&self.targets), Contact::default());
        }
        self.is_starting = callee.target.is_some() && callee.targets.is_empty();
        self.is_promised = !callee.targets.is_empty();
        self.has_canaries = !callee.canaries.is_empty();
        self.watched.clone_from(&callee.watched);
        self.on_trial.clone_from(&callee.on_trial);
        let is_listed = |task| callee.endpoints.binary_search_by_key(&task, |it| it.task).is_ok();
        self.replicas.retain(|task, _| is_listed(*task));
    }

    /// A request that takes longer has missed every target.
    pub fn loosest_target(&self) -> Duration {
        self.targets.iter().map(|target| target.latency).max().unwrap_or_default()
    }

    /// For how long a request may go unanswered before that tells against its replica.
    pub fn silence_limit(&self) -> Duration {
        LEAST_SILENCE.max(self.loosest_target() * 2)
    }

    /// Until when an attempt that has lost to another runs on, if its replica is on trial. Cut short, it
    /// could not tell a version that hangs from one that answers in time.
    pub fn awaited_until(&self, ticket: Ticket) -> Option<Mono> {
        (!self.targets.is_empty() && self.on_trial.contains(&ticket.task))
            .then(|| ticket.sent + self.silence_limit())
    }

    /// The start of an answer has come, or a TCP connection is open.
    pub fn handle_answer(&mut self, now: Mono, ticket: Ticket) {
        self.service.handle_answer(now);
        self.replicas.entry(ticket.task).or_default().handle_answer(now);
    }

    /// A request still waits, with these attempts. Once it `is_sent`, only a target makes it overdue.
    pub fn handle_waiting(&mut self, now: Mono, wait: Wait, is_sent: bool, open: &[Ticket]) {
        let limit = self.silence_limit();
        if wait.took < limit || is_sent && wait.targets(&self.targets).is_empty() {
            return;
        }
        self.service.handle_no_answer(now, now - wait.took, NoAnswer::Certain, limit);
        for ticket in open.iter().filter(|ticket| now.since(ticket.sent) >= limit) {
            let contact = self.replicas.entry(ticket.task).or_default();
            contact.handle_no_answer(now, ticket.sent, NoAnswer::Certain, limit);
        }
    }

    /// An attempt that was answered is over, with its answer's body.
    pub fn handle_answered_end(&mut self, ticket: Ticket, wait: Wait, failed: bool) {
        if wait.counting != Counting::Excluded {
            let contact = self.replicas.entry(ticket.task).or_default();
            contact.count(wait.at_service(), failed, wait.targets(&self.targets));
        }
    }

    /// An attempt was given up before it had a connection.
    pub fn handle_unconnected(&mut self, now: Mono, ticket: Ticket) {
        let limit = self.silence_limit();
        let contact = self.replicas.entry(ticket.task).or_default();
        contact.handle_no_answer(now, ticket.sent, NoAnswer::Cancelled, limit);
    }

    /// An attempt is over, and had no answer.
    pub fn handle_unanswered_end(&mut self, now: Mono, ticket: Ticket, wait: Wait, ending: Ending) {
        let wait = wait.unanswered();
        let (limit, targets) = (self.silence_limit(), wait.targets(&self.targets));
        let how = match ending {
            Ending::Unreachable => NoAnswer::Certain,
            Ending::Failed => NoAnswer::Reset,
            // That is when a hedge goes out.
            _ if targets.iter().any(|it| wait.at_service() >= it.latency / 2) => {
                NoAnswer::Cancelled
            }
            Ending::Cancelled | Ending::Succeeded => return,
        };
        let has_hung = self.awaited_until(ticket).is_some_and(|end| now >= end);
        let contact = self.replicas.entry(ticket.task).or_default();
        contact.handle_no_answer(now, ticket.sent, how, limit);
        let failed = how != NoAnswer::Cancelled || has_hung;
        let has_missed = failed || targets.iter().any(|it| wait.at_service() > it.latency);
        if has_missed && wait.counting != Counting::Excluded {
            contact.count(wait.at_service(), failed, targets);
        } else if !has_missed {
            contact.count_overtaken();
        }
    }

    /// A request has ended with a replica's answer.
    pub fn handle_request(&mut self, now: Mono, wait: Wait, failed: bool) {
        self.count(now, wait, failed);
        self.failed_answers.0 += u64::from(failed && !wait.targets(&self.targets).is_empty());
    }

    /// The router has cut a request off, whatever its replica makes of it.
    pub fn handle_cut(&mut self, now: Mono, wait: Wait) {
        self.count(now, wait, true);
    }

    fn count(&mut self, now: Mono, wait: Wait, failed: bool) {
        if wait.counting == Counting::Excluded {
            return;
        }
        self.advance(now);
        let is_over = |target| match (wait.counting, wait.at_service() > target) {
            (Counting::Request, is_over) => Some(is_over),
            (Counting::Unnamed, false) if !failed => Some(false),
            _ => None,
        };
        self.window.record_by(wait.took, failed, is_over);
        let failed = failed && wait.counting != Counting::Unnamed;
        self.service.count(wait.at_service(), failed, wait.targets(&self.targets));
    }

    /// The router has given a request up.
    pub fn handle_failure(&mut self, now: Mono, wait: Wait, was_sent: bool) {
        let how = if was_sent { NoAnswer::Reset } else { NoAnswer::Certain };
        self.service.handle_no_answer(now, now - wait.took, how, self.silence_limit());
        self.count(now, wait.unanswered(), true);
    }

    /// A request above the promised rate was refused. It is demand, and tells against nobody.
    pub fn handle_surplus(&mut self, now: Mono) {
        self.advance(now);
        self.refused.0 += 1;
        self.service.count_refused();
    }

    /// The caller has left. As at a replica's host, the request has missed the targets that had passed,
    /// and has failed if all had. For the others it is unknown, which is counted here unless it
    /// `is_at_host`, unmarked.
    pub fn handle_abandoned(&mut self, now: Mono, wait: Wait, is_at_host: bool) {
        let wait = wait.unanswered();
        if wait.counting != Counting::Request || !self.is_promised {
            return;
        }
        self.advance(now);
        let has_passed = |latency| wait.at_service() > latency;
        let passed = self.targets.iter().filter(|it| has_passed(it.latency)).count();
        let failed = passed > 0 && passed == self.targets.len();
        let is_unknown = !failed && !is_at_host;
        if passed > 0 || is_unknown {
            let limit = self.silence_limit();
            self.service.handle_no_answer(now, now - wait.took, NoAnswer::Cancelled, limit);
        }
        if passed > 0 {
            self.window.record_by(wait.took, failed, |it| has_passed(it).then_some(true));
            self.service.count(wait.at_service(), failed, &self.targets);
        }
        if is_unknown {
            self.unknown.0 += 1;
            self.service.count_unknown();
        }
    }

    /// Adds what is due to `report`, whose `through` is when the present second began. Within a second
    /// that is only what has begun to fail, so call it a few times in each.
    pub fn poll(&mut self, report: &mut RouterReport) {
        // The two clocks behind `through` are read a little apart.
        let is_new_second = report.through.since(self.reported) > WINDOW / 2;
        if is_new_second {
            self.advance(report.through + WINDOW / 2);
            (self.reported, self.window_end) = (report.through, report.through + WINDOW);
        }
        report.windows.append(&mut self.closed);
        report.refused.append(&mut self.refused.1);
        report.failed_answers.append(&mut self.failed_answers.1);
        report.unknown.append(&mut self.unknown.1);
        let Some(job) = self.job else { return };
        report.jobs.push(job);
        if self.is_shaped {
            return;
        }
        let targets = &self.targets;
        let word = |contact: &mut Contact| {
            let (reach, counts) =
                (is_new_second || contact.is_urgent()).then(|| contact.take(targets))??;
            Some(Caller { id: CallerId(0), reach, counts })
        };
        let of_service = word(&mut self.service).filter(|_| !self.is_starting);
        // Committed and best-effort callers of one job have a meter each.
        if let Some(caller) = of_service {
            report.calls.services.entry(job).or_default().merge(&caller.into());
        }
        for (task, contact) in &mut self.replicas {
            let Some(caller) = word(contact) else { continue };
            let is_sample = caller.reach != Reach::Failing
                && !is_in_trouble(&caller.counts, targets)
                && (caller.counts.overtaken == 0 || !self.has_canaries)
                && !self.watched.contains(task);
            report.calls.replicas.insert(*task, CallStats { is_sample, ..caller.into() });
        }
    }

    /// Has the next report carry the requests of the present second too.
    pub fn close_window(&mut self) {
        let middle = self.window_end - WINDOW / 2;
        if self.window.count() > 0 {
            let requests = self.window.take();
            self.closed.extend(self.job.map(|job| (middle, job, requests)));
        }
        for (open, closed) in [&mut self.refused, &mut self.failed_answers, &mut self.unknown] {
            if let count @ 1.. = std::mem::take(open) {
                closed.extend(self.job.map(|job| (middle, job, count)));
            }
        }
    }

    fn advance(&mut self, now: Mono) {
        if now >= self.window_end {
            self.close_window();
            let skipped = Duration::from_secs(now.since(self.window_end).as_secs());
            self.window_end = self.window_end + skipped + WINDOW;
        }
    }
}

/// To pick out every stray miss would make the replicas that are only sampled look worse than they are.
fn is_in_trouble(counts: &CallCounts, targets: &[Target]) -> bool {
    let mut targets = targets.iter().enumerate();
    targets.any(|(index, it)| counts.missed(index) >= it.quantile.convincing(counts.requests))
}
