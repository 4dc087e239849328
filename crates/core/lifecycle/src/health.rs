//! When to probe a running task, and what the answers mean.

use std::time::Duration;

use tailbound_model::{Check, Class, Mono, Probe, Template};

/// A liveness check that has never passed counts for nothing this long, or for the job's warm-up.
const START_UP_GRACE: Duration = Duration::from_secs(30);
/// A guaranteed task with no `ready` check that neither listens nor sends spans is ready after this.
const SILENT_GRACE: Duration = Duration::from_secs(5);
/// A starting task is asked this often if it is ready, so that a deploy does not wait on `interval`.
const EAGER_INTERVAL: Duration = Duration::from_millis(200);
/// One that has just turned ready is asked again within this, before a deploy comes to trust it.
const SECOND_OPINION: Duration = Duration::from_secs(1);
/// A `ready` check that fails this soon after the start is no news.
const USUAL_START: Duration = Duration::from_secs(5);
/// The reason why it fails is replaced no more often, since each change is an entry in the log.
const REASON_INTERVAL: Duration = Duration::from_secs(20);

/// Why a task is probed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To decide whether it gets traffic.
    Ready,
    /// To decide whether it is restarted.
    Live,
    /// A task that is being stopped needs no drain if it does not listen.
    Listening,
    /// To decide which port is its address.
    Address,
}

/// The result of one probe.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// The task answered well.
    Passed,
    /// Nothing listens on the port.
    Refused,
    /// No answer came in time.
    TimedOut,
    /// Anything else, in words for users.
    Failed(String),
    /// The host lacked the means to ask, which says nothing of the task.
    Unasked(String),
}

/// A finished probe.
#[derive(Clone, Debug, PartialEq)]
pub struct Answer {
    /// Why it was sent.
    pub purpose: Purpose,
    /// What came back.
    pub reply: Reply,
}

/// Asks whether `PORT` accepts a connection.
pub fn port_check() -> Check {
    let timeout = Duration::from_secs(1);
    Check {
        probe: Probe::Tcp,
        port: None,
        interval: EAGER_INTERVAL,
        timeout,
        failures: 1,
        external: false,
    }
}

/// One repeating check.
struct Schedule {
    check: Check,
    /// Absent while a probe is out.
    due: Option<Mono>,
    failures: u32,
    has_passed: bool,
}

impl Schedule {
    fn new(check: Check) -> Self {
        Self { check, due: Some(Mono(0)), failures: 0, has_passed: false }
    }

    fn take_due(&mut self, now: Mono) -> Option<Check> {
        self.due.take_if(|due| *due <= now).map(|_| self.check.clone())
    }

    fn describe(&self, reply: Reply) -> String {
        match reply {
            Reply::Failed(reason) | Reply::Unasked(reason) => reason,
            Reply::Refused => "connection refused".into(),
            _ => format!("no answer within {:?}", self.check.timeout),
        }
    }

    /// Counts a reply, and returns whether the check has now failed.
    fn count(&mut self, now: Mono, reply: &Reply, counts: bool) -> bool {
        self.due = Some(now + self.check.interval);
        if *reply == Reply::Passed {
            (self.failures, self.has_passed) = (0, true);
        } else if counts && !matches!(reply, Reply::Unasked(_)) {
            self.failures = self.failures.saturating_add(1);
        }
        self.failures >= self.check.failures.max(1)
    }
}

/// The readiness and liveness of one launch.
pub struct Health {
    readiness: Option<Schedule>,
    liveness: Option<Schedule>,
    /// Set while readiness rests on the first sign of life, for want of a `ready` check.
    presumed_ready_at: Option<Mono>,
    grace_ends: Mono,
    /// Whether the host itself has been slowing the task since the last liveness probe went out.
    excused: bool,
    ready: bool,
    ever_ready: bool,
    /// When the first `ready` probe went out that no good answer has followed.
    asked: Option<Mono>,
    /// The same for the `live` check, once that has passed.
    silent_since: Option<Mono>,
    death: Option<String>,
    /// Why it is not ready, and when that may next be replaced.
    unready: Option<String>,
    reason_due: Mono,
}

impl Health {
    /// `ready` carries an adopted task's readiness over, so that an agent restart withdraws nothing.
    pub fn new(template: &Template, started: Mono, ready: bool) -> Self {
        let presumed = template.ready.is_none() && template.class == Class::Guaranteed && !ready;
        let readiness = template.ready.as_deref().cloned().or(presumed.then(port_check));
        let ready = ready || readiness.is_none();
        Self {
            readiness: readiness.map(Schedule::new),
            liveness: template.live.as_deref().cloned().map(Schedule::new),
            presumed_ready_at: presumed.then_some(started + SILENT_GRACE),
            grace_ends: started + START_UP_GRACE.max(template.warmup),
            excused: false,
            ready,
            ever_ready: ready,
            asked: None,
            silent_since: None,
            death: None,
            unready: None,
            reason_due: started + USUAL_START,
        }
    }

    /// An earlier agent saw the `live` check pass. The task may have hung at any time since it `started`.
    pub fn resume_liveness(&mut self, started: Mono) {
        if let Some(schedule) = &mut self.liveness {
            (schedule.has_passed, self.silent_since) = (true, Some(started));
        }
    }

    pub fn was_live(&self) -> bool {
        self.liveness.as_ref().is_some_and(|it| it.has_passed)
    }

    pub fn silent_since(&self) -> Option<Mono> {
        self.silent_since
    }

    pub fn is_ready(&self) -> bool {
        self.ready
    }

    /// If it counts as ready though a check may be failing, since when.
    pub fn unconfirmed_since(&self) -> Option<Mono> {
        let asked = self.asked.filter(|_| self.readiness.is_some());
        asked.into_iter().chain(self.silent_since).min().filter(|_| self.ready)
    }

    pub fn has_checks(&self) -> bool {
        self.readiness.is_some() || self.liveness.is_some()
    }

    pub fn was_ever_ready(&self) -> bool {
        self.ever_ready
    }

    /// What its `ready` check gets, if it keeps failing.
    pub fn trouble(&self) -> Option<String> {
        let cause = self.unready.as_ref().filter(|_| !self.ready)?;
        Some(format!("its `ready` check fails: {cause}"))
    }

    /// Why the task must be restarted, if it must.
    pub fn death(&self) -> Option<String> {
        self.death.clone()
    }

    /// Returns the probes that are due. `throttled` says that the host is slowing the task.
    pub fn advance(
        &mut self,
        now: Mono,
        has_spans: impl FnOnce() -> bool,
        throttled: bool,
    ) -> Vec<(Purpose, Check)> {
        if self.presumed_ready_at.is_some_and(|due| self.ready || due <= now || has_spans()) {
            (self.presumed_ready_at, self.readiness) = (None, None);
            (self.ready, self.ever_ready) = (true, true);
        }
        let ready = self.readiness.as_mut().and_then(|schedule| schedule.take_due(now));
        let live = self.liveness.as_mut().and_then(|schedule| schedule.take_due(now));
        self.asked = self.asked.or(ready.as_ref().map(|_| now));
        if live.is_some() && self.was_live() {
            self.silent_since.get_or_insert(now);
        }
        self.excused = throttled || (self.excused && live.is_none());
        let ready = ready.map(|check| (Purpose::Ready, check));
        ready.into_iter().chain(live.map(|check| (Purpose::Live, check))).collect()
    }

    pub fn handle_answer(&mut self, now: Mono, Answer { purpose, reply }: Answer) {
        let starting = now < self.grace_ends;
        match (purpose, &mut self.readiness, &mut self.liveness) {
            (Purpose::Ready, Some(schedule), _) => {
                let failed = schedule.count(now, &reply, true);
                if reply == Reply::Passed && !self.ready {
                    schedule.due = schedule.due.min(Some(now + SECOND_OPINION));
                }
                self.ready = reply == Reply::Passed || (self.ready && !failed);
                self.ever_ready |= self.ready;
                self.asked.take_if(|_| schedule.failures == 0);
                if self.ready {
                    self.unready = None;
                } else if now >= self.reason_due && self.presumed_ready_at.is_none() {
                    self.unready = Some(schedule.describe(reply));
                    self.reason_due = now + REASON_INTERVAL;
                }
                if starting && !self.ever_ready {
                    schedule.due = schedule.due.min(Some(now + EAGER_INTERVAL));
                }
            }
            (Purpose::Live, _, Some(schedule)) => {
                let counts = (schedule.has_passed || !starting) && !self.excused;
                if schedule.count(now, &reply, counts) {
                    let (last, failures) = (schedule.describe(reply), schedule.failures);
                    self.death = Some(format!("failed its `live` check {failures} times: {last}"));
                }
                self.silent_since.take_if(|_| schedule.failures == 0);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ready_task_is_unconfirmed_from_its_first_unanswered_probe_until_one_passes() {
        let check = Check { interval: Duration::from_secs(30), failures: 3, ..port_check() };
        let template = Template { ready: Some(check.into()), ..Template::new(Vec::new()) };
        let mut health = Health::new(&template, Mono(0), false);
        let at = |second| Mono(0) + Duration::from_secs(second);
        let mut probe = |second, reply| {
            assert_eq!(health.advance(at(second), || false, false).len(), 1);
            let while_out = health.unconfirmed_since();
            health.handle_answer(at(second), Answer { purpose: Purpose::Ready, reply });
            (while_out, health.unconfirmed_since())
        };
        assert_eq!(probe(0, Reply::Passed), (None, None));
        assert_eq!(probe(1, Reply::TimedOut), (Some(at(1)), Some(at(1))));
        assert_eq!(probe(31, Reply::TimedOut), (Some(at(1)), Some(at(1))));
        assert_eq!(probe(61, Reply::Passed), (Some(at(1)), None));
    }
}
