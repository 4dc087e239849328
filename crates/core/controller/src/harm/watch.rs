//! Watching one task: its samples, and the freeze that follows an alarm.

use std::time::Duration;

use tailbound_model::{Mono, Quantile, Resource};

use super::{BOTTOM, Host, Loads, Policy, curb::Curb};
use crate::{TICK, Use, job::Job, sample::Sample, service::Service};

/// How the task fared in one sample.
#[derive(Debug, Default)]
pub(super) struct Observation {
    /// Unless no job can be to blame: what ran, what could have shown, and what is shown to be borne.
    pub ran: Loads,
    pub loads: Loads,
    pub borne: Loads,
    pub seconds: f64,
    /// As a share of its target. Above 1 is an alarm.
    pub tail: f64,
    /// Its p90 in seconds, which even a few requests show.
    pub latency: Option<f64>,
    /// Whether it was complete with no alarm, and whether it ended a freeze that did not help.
    pub is_whole: bool,
    pub is_excuse: bool,
}

#[derive(Debug, Default)]
pub(super) struct Watch {
    /// Earlier requests are left out.
    pub since: Mono,
    sample: Sample,
    /// The latest sample if it was an alarm, and whether the one before was too.
    pub alarm: Option<(Sample, bool)>,
    /// While every job is frozen for it: when the task last got better, and its tail then.
    pub frozen: Option<(Mono, f64)>,
    /// When frozen jobs last ran for a moment, so that one could let go of a lock.
    pub nudged: Mono,
    /// When it last had a sample with no alarm, unless a freeze has failed to help since.
    calm: Option<Mono>,
    pub curb: Curb,
}

impl Watch {
    pub fn freeze(&mut self, now: Mono) {
        (self.frozen, self.since, self.nudged) = (Some((now, f64::MAX)), now, now - TICK);
    }

    /// Whether its alarms have gone on for longer than a freeze takes to show if they are its own.
    pub fn is_stuck(&self, policy: &Policy, now: Mono) -> bool {
        let verdict = policy.patience + policy.lag + policy.longest_sample;
        self.calm.is_some_and(|it| now.since(it).as_secs_f64() > verdict)
    }

    /// Takes this tick's requests, and returns what there is to learn from.
    pub fn step(&mut self, policy: &Policy, host: &mut Host, of: &Service) -> Option<Observation> {
        let (now, began, sample) = (host.now, self.since, &mut self.sample);
        sample.add(now, began, of);
        let (alarm, complete) = (sample.is_alarm(policy, of), sample.is_complete(policy));
        let well = !alarm && (complete || (self.frozen.is_some() && sample.is_clean(policy, now)));
        let (is_silent, is_excuse) = (sample.span.is_none(), self.frozen.is_some() && !well);
        let sample = if alarm || well { std::mem::take(sample) } else { Sample::default() };
        let tail = sample.tail(policy, of);
        if let Some(((better, least), (first, _))) = self.frozen.as_mut().zip(self.alarm.as_ref()) {
            // A backlog that is draining is given time, and so are writes and queries under way.
            if alarm && tail < 0.9 * *least {
                (*better, *least) = (now, tail);
            }
            let lags = |it: &Job| it.free(Resource::Disk) > 0.0 || it.latest.cpu > Use::NOTABLE.cpu;
            let patience = policy.patience + policy.lag * f64::from(host.jobs.values().any(lags));
            if is_silent && now.since(self.nudged).as_secs_f64() > policy.patience / 3.0 {
                self.nudged = now;
            }
            // A few requests, of which some were late, get the time to become a sample and no more.
            let patience =
                if alarm || is_silent { patience } else { patience + policy.longest_sample };
            if !well && now.since(*better).as_secs_f64() <= patience {
                return None;
            }
            host.tell(well, of, first);
            (self.frozen, self.since) = (None, now);
        } else if !alarm && !well {
            return None;
        }
        let tail = if is_excuse { tail.max(1.01) } else { tail };
        let mut seen =
            Observation { tail, is_whole: well && complete, is_excuse, ..<_>::default() };
        seen.seconds = sample.span.map_or(0.0, |(first, last)| last.since(first).as_secs_f64());
        if let Some((first, last)) = sample.span.filter(|&it| !(alarm && of.steal.explains(it))) {
            seen.measure(policy, host, (first - TICK / 2).max(began), last);
            // Alarms in a row would say the same again.
            let is_new = sample.requests.count() >= 10 && !(alarm && self.alarm.is_some());
            let latency = sample.requests.quantile(Quantile(900_000)).filter(|_| is_new);
            seen.latency = latency.map(|it| it.as_secs_f64().max(1e-6));
        }
        self.calm = if well { Some(now) } else { self.calm.filter(|_| !is_excuse) };
        self.alarm = alarm.then(|| (sample, self.alarm.is_some()));
        Some(seen)
    }
}

impl Observation {
    /// A writer that runs at all may sync what it wrote long before.
    fn measure(&mut self, policy: &Policy, host: &Host, first: Mono, last: Mono) {
        let early = first - Duration::from_secs_f64(policy.lag);
        let rate = |could, job: &Job, it| match (it, job.history.mean(early, last)) {
            (Resource::Disk, Use { cpu, disk, .. }) if could && cpu > 0.0 => {
                disk.max(job.wants.disk.min(job.caps.disk)).max(job.history.whole().disk)
            }
            (Resource::Disk, used) => used.disk.min(job.caps.disk.max(BOTTOM.disk)),
            _ => job.history.mean(first, last).of(it),
        };
        self.loads = host.loads(false, |job, it| rate(true, job, it));
        self.ran = host.loads(false, |job, it| job.history.mean(first, last).of(it));
        self.borne = host.loads(true, |job, it| rate(false, job, it));
    }
}
