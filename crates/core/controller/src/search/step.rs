//! Judging one step of a trial.

use std::time::Duration;

use tailbound_model::{Resource, WINDOW};

use super::{
    Host, Search,
    lessons::SAME,
    suspects::Clue,
    trial::{Purpose, Trial},
    verdict::Finding,
};
use crate::service::{Service, View};

/// A step lasts until each service has served this many requests, within the bounds below.
const REQUESTS: f64 = 200.0;
const SHORTEST: Duration = Duration::from_millis(250);
const LONGEST: Duration = Duration::from_secs(2);
/// Harm through the disk comes in bursts, and a surge may be over, so their steps last this long.
const SHORTEST_FOR_BURSTS: Duration = Duration::from_secs(1);
/// A step that strains a service is watched this many times as long before it counts as failed.
const STRAINED_STEPS: u32 = 4;
/// A probe above a standing cap is in no hurry.
const PROBE_STEPS: u32 = 4;
/// A mean that has risen by this factor bears out a high tail, which by itself is noisy.
const HIGHER_MEAN: f64 = 1.1;

/// How one step of a trial went for the service that fared worst.
#[derive(Default)]
pub(super) struct Strain {
    /// Its tail, as a share of what it tolerates.
    pub share: f64,
    /// Present if it did measurably worse than before the trial.
    pub finding: Option<Finding>,
    /// Whether there is no point in watching the step any longer.
    pub lasting: bool,
    /// Whether any service's tail or mean has risen.
    pub moved: bool,
}

impl Search {
    /// How the step has gone, once every service has been watched for long enough.
    pub(super) fn judge_step(&self, host: &Host, trial: &Trial) -> Option<Strain> {
        let mut worst = Strain::default();
        for (&victim, service) in host.services {
            let (lessons, seen) = (&self.lessons[&victim], service.seen_until(host.now));
            let step = length(trial, service) * if host.floor_on { 2 } else { 1 };
            let watched = seen.since(trial.since);
            let exposed = trial.suspect.resource != Resource::Disk || service.is_disk_bound();
            // The floor would hide the harm of this step, and let it pass.
            let breached = service.windows.bad() & 0b11 == 0b11 && watched >= 2 * WINDOW;
            if breached && exposed && trial.suspect.stands_out() && !lessons.is_excused() {
                let view = service.view(trial.since, seen);
                let finding = Some(Finding { victim, view, slowed: false });
                let share = view.tail.max(1.01);
                return Some(Strain { share, finding, lasting: true, moved: true });
            } else if watched < step {
                return None;
            } else if lessons.is_excused() {
                continue;
            }
            let view = service.view(trial.since, seen);
            // A hiccup is waited out, but a lull in a queue proves nothing.
            let latest = if view.queued { view } else { service.view(seen - step, seen) };
            let tail = view.tail.min(latest.tail);
            let cautious = trial.is_delicate() && exposed;
            let tolerable = match trial.purpose {
                Purpose::Meet if exposed => lessons.tolerable_at_first(host.now),
                _ => lessons.tolerable(host.now, cautious || view.queued),
            };
            let share = tail / tolerable;
            let quiet = lessons.quiet(host.now);
            let before = trial.before.get(&victim).copied().or(quiet);
            let slowed = before.is_some_and(|before| view.is_slower(&before, SAME));
            let worse = is_worse(&view, before);
            // A disk that is already felt leaves no room for a leap, whoever uses it.
            let calm = if trial.suspect.is_by_cpu() { before } else { quiet };
            worst.moved |= is_worse(&view, calm) || calm.is_none_or(|calm| tail > calm.tail * SAME);
            if (exposed || share > 1.0) && (worse, share) > (worst.finding.is_some(), worst.share) {
                let finding = worse.then_some(Finding { victim, view, slowed });
                let patience = if trial.purpose == Purpose::Meet { 2 } else { STRAINED_STEPS };
                let lasting = watched >= step * patience
                    || cautious
                    || (tail > 1.0 && !lessons.has_hiccups(host.now));
                worst = Strain { share, finding, lasting, ..worst };
            }
        }
        Some(worst)
    }
}

fn is_worse(view: &View, other: Option<View>) -> bool {
    other.is_none_or(|other| view.is_slower(&other, SAME) || view.mean > other.mean * HIGHER_MEAN)
}

fn length(trial: &Trial, service: &Service) -> Duration {
    let bursty = trial.suspect.resource == Resource::Disk || trial.suspect.clue == Clue::Surge;
    let least = if bursty { SHORTEST_FOR_BURSTS } else { SHORTEST };
    let seconds = if service.rate() == 0.0 { 0.0 } else { REQUESTS / service.rate() };
    let length = Duration::from_secs_f64(seconds).clamp(least, LONGEST);
    if trial.purpose == Purpose::Probe { length * PROBE_STEPS } else { length }
}
