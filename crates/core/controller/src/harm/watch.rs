//! Watching one task: its samples, and the freeze that follows an alarm.

use tailbound_model::Mono;
use tailbound_wire::NoticeKind;

use super::{
    Host, Policy,
    model::LEVELS,
    sample::{self, Sample},
};
use crate::{TICK, Use, evidence::missed, notices::Topic, service::Service};

#[derive(Debug, Default)]
pub(super) enum Phase {
    #[default]
    Running,
    /// Every job is frozen, to see whether the task recovers. The alarm is learned from only then.
    /// Holds it, and whether the floor was on.
    Frozen(Sample, bool),
    /// It did not, so batch work is not the cause. Holds whether it has been well since.
    NotBatch(bool),
    /// It fell ill under the floor, whose pacing may stop a job that holds its lock. Jobs stay
    /// frozen, from a moment when the task is well, until the floor lifts.
    Parked,
}

/// How the task fared.
#[derive(Debug)]
pub(super) struct Observation {
    /// When, unless batch work is known not to be to blame.
    pub span: Option<(Mono, Mono)>,
    pub level: usize,
    /// The share of its slack that the samples before it used.
    pub lately: f64,
    pub used: f64,
    pub alarm: bool,
    /// The traffic, as a share of its recent peak.
    pub traffic: f64,
    /// The share of a window's requests that it holds, and of the misses that a window allows.
    pub windows: f64,
    pub spent: f64,
}

#[derive(Debug, Default)]
pub(super) struct Watch {
    pub phase: Phase,
    /// When the phase began.
    pub since: Mono,
    /// Since when the task has been ill and no better, and its least tail meanwhile.
    unwell: Option<(Mono, f64)>,
    /// Whether frozen jobs run for a moment now, so that one can let go of a lock; and when they last did.
    pub nudges: bool,
    nudged: Mono,
    /// Whether an alarm is taken for a pause of its own, and freezes nobody unless another follows.
    pub lenient: bool,
    sample: Sample,
    /// The misses since the last observation.
    missed: u64,
    /// Its tail when batch work does no harm, as a share of the target.
    usual: Option<f64>,
    lately: f64,
    /// Its highest recent requests a second.
    peak: f64,
}

impl Watch {
    pub fn is_freezing(&self) -> bool {
        matches!((&self.phase, self.lenient), (Phase::Frozen(..), false) | (Phase::Parked, _))
    }

    fn enter(&mut self, now: Mono, phase: Phase) {
        (self.phase, self.since, self.nudged, self.unwell) =
            (phase, now, now, Some((now, f64::MAX)));
    }

    /// Takes this tick's requests, and returns what there is to learn from. If another task is
    /// `excused` as ill by itself, the floor will not lift soon.
    pub fn step(
        &mut self,
        policy: &Policy,
        host: &mut Host,
        service: &Service,
        excused: bool,
    ) -> Option<Observation> {
        let now = host.now;
        service.fresh.iter().filter(|it| it.at > self.since).for_each(|it| self.sample.add(it));
        self.missed += service.fresh.iter().map(|it| missed(&it.spans)).sum::<u64>();
        service.sampled_wait.into_iter().for_each(|wait| self.sample.add_wait(now, wait));
        let alarm = self.sample.is_alarm(policy, service);
        let running = matches!(self.phase, Phase::Running);
        let well = !alarm
            && (self.sample.is_complete(policy) || (!running && self.sample.is_clean(policy, now)));
        let sample = (alarm || well).then(|| std::mem::take(&mut self.sample));
        if running {
            if !alarm || host.jobs.is_empty() {
                return Some(self.observe(policy, host, service, &sample?));
            }
            self.enter(now, Phase::Frozen(sample?, host.floor_on));
            return None;
        }
        if let Some(tail) = sample.map(|it| it.tail(policy, service)) {
            self.usual = self.usual.map(|usual| {
                if well && self.is_freezing() { usual.max(usual.midpoint(tail)) } else { usual }
            });
            // A backlog that is draining is given time.
            let no_better =
                self.unwell.filter(|(_, least)| tail > least * (1.0 - policy.baseline_gain));
            self.unwell = no_better.or(Some((now, tail))).filter(|_| alarm);
        }
        self.lenient &= !alarm;
        let is_stuck = self.unwell.is_some() && self.sample.span.is_none();
        self.nudges = is_stuck && now.since(self.nudged).as_secs_f64() > policy.patience / 3.0;
        self.nudged = if self.nudges { now } else { self.nudged };
        self.advance(policy, host, service, (well, alarm), excused)
    }

    fn advance(
        &mut self,
        policy: &Policy,
        host: &mut Host,
        service: &Service,
        (well, alarm): (bool, bool),
        excused: bool,
    ) -> Option<Observation> {
        let (now, id, name) = (host.now, service.spec.job, &service.spec.name);
        let writes = host.jobs.values().any(|job| job.wants.disk >= Use::NOTABLE.disk);
        let patience = policy.patience + if writes { policy.disk_lag } else { 0.0 };
        let failed =
            self.unwell.is_some_and(|(since, _)| now.since(since).as_secs_f64() > patience);
        let over = (well && !host.floor_on) || now.since(self.since).as_secs_f64() > policy.retry;
        let (next, seen) = match std::mem::take(&mut self.phase) {
            Phase::Frozen(_, true) if well && host.floor_on && !excused => (Phase::Parked, None),
            Phase::Frozen(sample, _) if well => {
                let text = || {
                    format!(
                        "{}; best-effort work was frozen until it recovered",
                        service.describe(&sample.requests)
                    )
                };
                if !self.lenient {
                    host.notices.post(
                        now,
                        (Topic::Frozen, Some(id)),
                        NoticeKind::Throttled(Some(id)),
                        text,
                    );
                }
                (Phase::Running, Some(self.observe(policy, host, service, &sample)))
            }
            Phase::Frozen(sample, _) if failed => {
                let text = || {
                    format!(
                        "{}; freezing all best-effort work did not help, so that is not the cause",
                        service.describe(&sample.requests)
                    )
                };
                host.notices.post(now, (Topic::NotBatch, Some(id)), NoticeKind::NotBatch, text);
                (
                    Phase::NotBatch(false),
                    Some(Observation {
                        span: None,
                        ..self.observe(policy, host, service, &sample)
                    }),
                )
            }
            Phase::Parked if failed => (Phase::NotBatch(false), None),
            Phase::NotBatch(true) if alarm && host.floor_on => (Phase::Parked, None),
            Phase::Parked if over => {
                let text = || {
                    format!(
                        "{name} stalled while the floor paced best-effort work, and not while that stayed frozen: a job probably holds a lock that it needs"
                    )
                };
                let named = host.jobs.keys().copied().filter(|_| host.jobs.len() <= 3);
                for job in
                    named.chain([id]).take(if host.jobs.len() <= 3 { host.jobs.len() } else { 1 })
                {
                    host.notices.post(
                        now,
                        (Topic::Lock, Some(job)),
                        NoticeKind::Throttled(Some(id)),
                        text,
                    );
                }
                (Phase::Running, None)
            }
            Phase::NotBatch(_) if over => (Phase::Running, None),
            same => {
                self.phase = if let Phase::NotBatch(was) = same {
                    Phase::NotBatch(was || well)
                } else {
                    same
                };
                return None;
            }
        };
        self.enter(now, next);
        seen
    }

    fn observe(
        &mut self,
        policy: &Policy,
        host: &Host,
        service: &Service,
        sample: &Sample,
    ) -> Observation {
        let tail = sample.tail(policy, service);
        let usual = self.usual.unwrap_or(tail).min(1.0 - policy.baseline_gain);
        // Beside batch work it rises only slowly, or harm would come to look usual.
        let alone =
            host.jobs.values().all(|job| job.wants.cpu < Use::NOTABLE.cpu || job.level() == 0.0);
        let gain = if alone || tail < usual {
            policy.baseline_gain
        } else {
            sample.seconds() / policy.memory
        };
        self.usual = Some(usual + gain * (tail.min(1.0) - usual));
        let (used, lately) = ((tail - usual) / (1.0 - usual), self.lately);
        self.lately = if tail > 1.0 { lately } else { lately.midpoint(used.max(0.0)) };
        let level = LEVELS.partition_point(|&level| level < used);
        let (window, allowed) = sample::window(service);
        let (windows, spent) = (
            sample.requests.count() as f64 / window,
            std::mem::take(&mut self.missed) as f64 / allowed,
        );
        self.peak = service.rate().max(self.peak * (1.0 - sample.seconds() / policy.memory));
        let rate = sample.requests.count() as f64 / (sample.seconds() + TICK.as_secs_f64() / 2.0);
        let traffic = 1.2 * rate.max(service.rate()) / self.peak;
        Observation {
            traffic,
            span: sample.span,
            level,
            lately,
            used,
            alarm: tail > 1.0,
            windows,
            spent,
        }
    }
}
