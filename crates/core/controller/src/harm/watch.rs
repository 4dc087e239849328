//! Watching one task: its samples, and the freeze that follows an alarm.

use std::time::Duration;

use tailbound_model::Mono;

use super::{Host, Policy, victim::Victim};
use crate::{
    Use,
    evidence::missed,
    notices::Topic,
    sample::{self, Sample},
    service::Service,
};

#[derive(Debug, Default)]
pub(super) enum Phase {
    #[default]
    Running,
    /// It has had an alarm, which is learned from once it is known whether the task recovers. Every
    /// job is frozen, unless the task is given to pauses and there is no second alarm.
    Alarmed { sample: Sample, frozen: bool, under_floor: bool },
    /// It did not recover, so batch work is not the cause.
    NotBatch { was_well: bool },
    /// It fell ill under the floor, whose pacing may stop a job that holds its lock. Jobs stay frozen,
    /// from a moment when the task is well, until the floor lifts.
    Parked,
}

/// How the task fared.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Observation {
    /// When, unless batch work is known not to be to blame.
    pub span: Option<(Mono, Mono)>,
    pub seconds: f64,
    /// As a share of its target. Above 1 is an alarm.
    pub tail: f64,
    pub froze: bool,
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
    /// When frozen jobs last ran for a moment, so that one could let go of a lock.
    pub nudged: Mono,
    /// Until when it is not parked again, since it last fell ill with every job parked.
    unparked_until: Mono,
    sample: Sample,
    /// The misses since the last observation.
    missed: u64,
}

impl Watch {
    pub fn is_freezing(&self) -> bool {
        matches!(self.phase, Phase::Alarmed { frozen: true, .. } | Phase::Parked)
    }

    fn enter(&mut self, now: Mono, phase: Phase) {
        (self.phase, self.since, self.unwell) = (phase, now, Some((now, f64::MAX)));
    }

    /// Takes this tick's requests, and returns what there is to learn from.
    pub fn step(
        &mut self,
        policy: &Policy,
        host: &mut Host,
        service: &Service,
        victim: &Victim,
    ) -> Vec<Observation> {
        let (now, running) = (host.now, matches!(self.phase, Phase::Running));
        self.sample.add(now, self.since, service);
        self.missed += service.fresh.iter().map(|it| missed(&it.spans)).sum::<u64>();
        let (alarm, complete) =
            (self.sample.is_alarm(policy, service), self.sample.is_complete(policy));
        // Where the tail is high anyway, a freeze lasts for a whole sample, to show what it is alone.
        let hurried = !running && f64::from(victim.level.0) < policy.comfort;
        let well = !alarm && (complete || (hurried && self.sample.is_clean(policy, now)));
        let sample = (alarm || well).then(|| std::mem::take(&mut self.sample));
        let calm = sample
            .as_ref()
            .filter(|_| well && complete && !matches!(self.phase, Phase::NotBatch { .. }));
        let calm =
            calm.map(|sample| (sample.span, sample.tail(policy, service), sample.requests.count()));
        let mut seen = Vec::new();
        // Jobs are parked while the task is well, so an alarm after that is its own.
        if let Some(own) = sample.as_ref().filter(|_| alarm && matches!(self.phase, Phase::Parked))
        {
            let own = (None, own.tail(policy, service), own.requests.count());
            seen.push(self.observe(service, own, true));
        }
        match sample {
            Some(sample) if running && alarm => {
                let (frozen, under_floor) = (now >= victim.pauses_until, host.floor_on);
                self.enter(now, Phase::Alarmed { sample, frozen, under_floor });
            }
            _ if running => {}
            sample => {
                // A backlog that is draining is given time.
                if let Some(tail) = sample.map(|it| it.tail(policy, service)) {
                    let no_better = self.unwell.filter(|(_, least)| tail > 0.9 * least);
                    self.unwell = no_better.or(Some((now, tail))).filter(|_| alarm);
                }
                seen.extend(self.advance(policy, host, service, (well, alarm)));
            }
        }
        let is_stuck = self.is_freezing() && self.unwell.is_some() && self.sample.span.is_none();
        if is_stuck && now.since(self.nudged.max(self.since)).as_secs_f64() > policy.patience / 3.0
        {
            self.nudged = now;
        }
        seen.extend(calm.map(|calm| self.observe(service, calm, false)));
        seen
    }

    fn advance(
        &mut self,
        policy: &Policy,
        host: &mut Host,
        service: &Service,
        (well, alarm): (bool, bool),
    ) -> Option<Observation> {
        let (now, floor_on) = (host.now, host.floor_on);
        let writes = host.jobs.values().any(|job| job.wants.disk >= Use::NOTABLE.disk);
        let patience = policy.patience + if writes { policy.disk_lag } else { 0.0 };
        let failed =
            self.unwell.is_some_and(|(since, _)| now.since(since).as_secs_f64() > patience);
        let over = (well && !floor_on) || now.since(self.since).as_secs_f64() > policy.retry;
        let may_park = floor_on && now >= self.unparked_until;
        let (next, topic) = match &mut self.phase {
            Phase::Alarmed { under_floor: true, .. } if well && may_park && !host.excused => {
                (Phase::Parked, None)
            }
            Phase::Alarmed { frozen, .. } if well => {
                (Phase::Running, frozen.then_some(Topic::Frozen))
            }
            Phase::Alarmed { .. } if failed => {
                (Phase::NotBatch { was_well: false }, Some(Topic::NotBatch))
            }
            Phase::Parked if failed => {
                self.unparked_until = now + Duration::from_secs_f64(policy.retry);
                (Phase::NotBatch { was_well: false }, None)
            }
            Phase::NotBatch { was_well: true } if alarm && may_park => (Phase::Parked, None),
            Phase::NotBatch { .. } | Phase::Parked if over => (Phase::Running, None),
            Phase::Alarmed { frozen: flag, .. } if alarm => return (*flag = true, None).1,
            Phase::NotBatch { was_well: flag } if well => return (*flag = true, None).1,
            _ => return None,
        };
        let (before, recovered) = (std::mem::take(&mut self.phase), matches!(next, Phase::Running));
        self.enter(now, next);
        let Phase::Alarmed { sample, frozen, .. } = before else { return None };
        topic.into_iter().for_each(|topic| host.tell(topic, service, &sample.requests));
        let alarm = (
            sample.span.filter(|&it| recovered && !service.steal.explains(it)),
            sample.tail(policy, service),
            sample.requests.count(),
        );
        (recovered || failed).then(|| self.observe(service, alarm, frozen))
    }

    fn observe(
        &mut self,
        service: &Service,
        (span, tail, requests): (Option<(Mono, Mono)>, f64, u64),
        froze: bool,
    ) -> Observation {
        let (window, allowed) = sample::window(service);
        let seconds = span.map_or(0.0, |(first, last)| last.since(first).as_secs_f64());
        let spent = std::mem::take(&mut self.missed) as f64 / allowed;
        Observation { span, seconds, tail, froze, windows: requests as f64 / window, spent }
    }
}
