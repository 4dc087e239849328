//! Best-effort work is at half its speed or less within 5 s of a second bad window.
//!
//! The hog only computes, so the CPU time that the kernel gives it is its progress. Its full speed
//! is the best that it reached in the run.

use std::{collections::BTreeMap, ops::Range};

use super::{Finding, facts::Facts, spread};
use crate::history::{Condition, Process, Time};

/// The first bad window needs two slow requests, and the load sends 20 in this time.
const ONSET_SECONDS: f64 = 0.1;
const WINDOWS_SECONDS: f64 = 2.0;
pub const REACTION_SECONDS: f64 = 5.0;
/// A keeper acts after 2 s of silence from a paused agent. The documents give it no deadline.
const KEEPER_SECONDS: f64 = 3.0;
/// It acts at once if the agent is dead, and after 0.2 s if the throttle stands.
const ALERT_KEEPER_SECONDS: f64 = 0.2;
/// Speed is judged over stretches this long, so that a CPU quota's period does not matter.
const STRETCH_SECONDS: f64 = 2.0;
/// The same where only a figure is at stake.
const GLIMPSE_SECONDS: f64 = 0.4;
/// A hog at this share of its full speed was not throttled, so a breach then puts the promise to the test.
const UNTHROTTLED: f64 = 0.7;

/// The CPU time that a host's hog had used, at each sample.
struct Progress(Vec<(Time, f64)>);

impl Progress {
    fn of(samples: &[(Time, &[Process])], prefix: &str) -> Self {
        let mut used = BTreeMap::new();
        let total = |(at, tasks): &(Time, &[Process])| {
            let hogs = tasks.iter().filter(|process| process.job.starts_with(prefix));
            used.extend(hogs.map(|process| (process.task, process.used)));
            (*at, used.values().sum())
        };
        Self(samples.iter().map(total).collect())
    }

    /// In cores. `None` if the samples cover under half of the time.
    fn speed(&self, during: Range<Time>) -> Option<f64> {
        let position = |time| self.0.partition_point(|(at, _)| *at < time);
        let inside = &self.0[position(during.start)..position(during.end)];
        let (first, last) = (inside.first()?, inside.last()?);
        let seconds = last.0 - first.0;
        (seconds >= (during.end - during.start) / 2.0).then(|| (last.1 - first.1) / seconds)
    }

    fn full_speed(&self) -> f64 {
        let speeds = self.0.iter().filter_map(|(at, _)| self.speed(*at..at + STRETCH_SECONDS));
        speeds.fold(0.0, f64::max)
    }

    /// When it first ran at `limit` or slower.
    fn slowed(&self, since: Time, limit: f64) -> Option<Time> {
        let is_slow =
            |at: &Time| self.speed(*at..at + GLIMPSE_SECONDS).is_some_and(|it| it <= limit);
        let mut later = self.0.iter().map(|(at, _)| *at).filter(|at| *at >= since);
        later.find(is_slow).map(|at| at + GLIMPSE_SECONDS / 2.0)
    }
}

/// The latest at which a breach's second bad window ends.
pub fn second_window_end(facts: &Facts, breach: &Range<Time>) -> Time {
    breach.start + facts.stage.breach_delay + ONSET_SECONDS + WINDOWS_SECONDS
}

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut reactions, mut silences) = (Vec::new(), 0);
    for host in &facts.stage.hosts {
        let breaches: Vec<_> = facts.breaches.iter().filter(|(on, _)| on == host).collect();
        if breaches.is_empty() {
            continue;
        }
        let samples = facts.samples.get(host.as_str()).map_or(&[][..], Vec::as_slice);
        let progress = Progress::of(samples, &facts.stage.hog_prefix);
        let full = progress.full_speed();
        let mut demand = |held: Range<Time>, why: &str| {
            let stretches = ((held.end - held.start) / STRETCH_SECONDS) as u32;
            for stretch in 0..stretches {
                let start = held.start + f64::from(stretch) * STRETCH_SECONDS;
                let speed = progress.speed(start..start + STRETCH_SECONDS);
                if !speed.is_some_and(|speed| full > 0.0 && speed <= full / 2.0) {
                    let said = format!("used {speed:.2?} of its {full:.2} cores {why}");
                    finding.fail(start, format!("the hog on {host} {said}"));
                }
            }
            stretches > 0
        };
        for (_, breach) in &breaches {
            let harm = breach.start + facts.stage.breach_delay;
            let deadline = second_window_end(facts, breach) + REACTION_SECONDS;
            demand(deadline..breach.end, "5 s after the second bad window");
            let before = progress.speed(breach.start - 1.0..breach.start);
            if before.is_some_and(|speed| speed >= full * UNTHROTTLED) {
                reactions.extend(progress.slowed(harm, full / 2.0).map(|at| at - harm));
            }
        }
        for spell in facts.spells_of(host).filter(|spell| spell.condition != Condition::CutOff) {
            let start = spell.during.start;
            let was_throttled =
                breaches.iter().any(|(_, breach)| {
                    (second_window_end(facts, breach) + 1.0..breach.end).contains(&start)
                }) && progress.speed(start - 1.0..start).is_some_and(|it| it <= full / 2.0);
            let is_alert = spell.condition != Condition::Paused || was_throttled;
            let delay = if is_alert { ALERT_KEEPER_SECONDS } else { KEEPER_SECONDS };
            let held = start + delay..spell.during.end.min(facts.settled);
            silences += usize::from(held.end.is_finite() && demand(held, "with its agent silent"));
        }
    }
    finding.evidence = format!(
        "{} breaches and {silences} silent agents; {} met a hog at full speed; \
         from the first slow answer to the throttle: {}",
        facts.breaches.len(),
        reactions.len(),
        spread(reactions.clone())
    );
}
