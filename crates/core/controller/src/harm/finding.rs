//! When a suspicion becomes a finding, and how hard and how long that holds its cause.

use std::time::Duration;

use tailbound_model::{Mono, Resource};

use super::{ALL_CPU, Cause, Loads, Observation, Policy, Victim, of};

/// Jobs take turns for this many samples before a first finding, or one on their total CPU. An
/// inquiry that lasts for the second number has had too many chances to be trusted short of certainty.
const TURNS: (u64, u64) = (7, 60);

/// That a cause was shown to do harm at some load.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Finding {
    pub harmful: f64,
    pub confidence: f64,
    /// It is held to this load until then, and is then tried again from below.
    pub ceiling: f64,
    pub until: Mono,
    /// When that came into force, and when it was last found.
    pub since: Mono,
    pub made: Mono,
    /// How often it has been found, up to three times. Strain counts for half of an alarm.
    pub strikes: f64,
}

/// The latest trouble, while its cause is sought.
#[derive(Debug, Default)]
pub(super) struct Trouble {
    pub loads: Loads,
    pub tail: f64,
    pub at: Mono,
    /// The samples, and the alarms that were blamed on batch work, since the inquiry began.
    pub samples: u64,
    pub alarms: f64,
}

impl Trouble {
    /// An alarm is not forgotten for the strain that follows it.
    pub fn note(&mut self, now: Mono, seen: &Observation) {
        if seen.tail > 1.0 || self.tail <= 1.0 {
            (self.loads, self.tail, self.at) = (seen.loads.clone(), seen.tail, now);
        }
    }
}

impl Victim {
    /// Makes a finding, if the cause of the latest trouble is as good as certain. `free` has what
    /// each would use with no cap.
    pub fn conclude(&mut self, policy: &Policy, now: Mono, free: &Loads) -> Option<()> {
        let &Trouble { ref loads, tail, samples, alarms, .. } = self.trouble.as_ref()?;
        let blames = self.blames(policy, loads);
        // A job answers for a total that is nearly all its own, and for its use of any resource.
        let answers = blames.iter().map(|(&cause @ (job, it), blame)| {
            let share = job.map_or(0.0, |_| of(loads, cause) / of(loads, (None, it)).max(1.0));
            (cause, blame + of(&blames, (None, it)) * f64::from(share < 1.01) * share.powi(4))
        });
        let rank = |&((_, it), odds): &(Cause, f64)| {
            odds * if self.exposed.contains(&it) { 4.0 } else { 1.0 }
        };
        let (cause @ (job, it), _) = answers.clone().max_by(|a, b| rank(a).total_cmp(&rank(b)))?;
        let confidence = answers.filter(|it| it.0.0 == job).map(|it| it.1).sum::<f64>().min(1.0);
        // Each alarm makes it dearer to wait for certainty, and so does a service that waits for the
        // resource. Not so if all work would pay for an error, or it would bring a longer term.
        let (is_known, waits) = (self.findings.contains_key(&cause), self.is_at_risk(it));
        let times = match waits {
            true => f64::MAX,
            false if cause == ALL_CPU || is_known || samples > TURNS.1 => 1.0,
            false => alarms.max(1.0),
        };
        let is_early =
            samples < TURNS.0 && (cause == ALL_CPU || !(is_known || waits && tail > 1.0));
        if is_early || confidence < policy.certain.powf(times).max(policy.likely) {
            return None;
        }
        // A device through which another job has done harm is held for all of them.
        let is_second = self.findings.keys().any(|key| key.1 == it && key.0 != job);
        let is_device = it != Resource::Cache && of(loads, (None, it)) >= of(loads, cause);
        let cause = if is_second && is_device { (None, it) } else { cause };
        let earlier = self.findings.get(&cause).copied().unwrap_or_default();
        let is_graded =
            self.belief.blame(cause, of(loads, cause), f64::MAX) < of(&blames, cause) / 2.0;
        // Several alarms may come of one bad spell. What got past a cap is no reason to raise it.
        let (stands, weight) = (now < earlier.until, if tail > 1.0 { 1.0 } else { 0.5 });
        let strikes =
            (earlier.strikes + weight * f64::from(!stands || waits || tail <= 1.0)).min(3.0);
        let harmful = of(loads, cause).min(if stands { earlier.ceiling } else { f64::MAX });
        let cut = policy.trim / tail;
        let cut = if tail <= 1.0 || cause == ALL_CPU {
            policy.trim
        } else if is_graded {
            cut.powf(strikes.clamp(1.0, 2.0))
        } else {
            // Such harm does not show itself from below. The slower it was, the less a deep cut loses.
            (cut * policy.trim * harmful / of(free, cause).max(harmful).max(1.0))
                .powf(strikes.max(1.0))
        };
        let term = Duration::from_secs_f64(policy.term * policy.backoff.powf(strikes - 1.0));
        let (ceiling, until) = (harmful * cut, now + term);
        let since = if stands { earlier.since } else { now };
        self.findings.insert(
            cause,
            Finding { harmful, confidence, ceiling, until, since, made: now, strikes },
        );
        // This cause may also have brought the trouble that other jobs were blamed for.
        for (_, other) in self.findings.iter_mut().filter(|it| it.0.0.is_some() && it.0.0 != job) {
            other.strikes /= 2.0;
        }
        // The trouble so far is accounted for, so the search for another cause starts afresh.
        self.trouble = None;
        self.belief.forget(|_| true);
        Some(())
    }
}
