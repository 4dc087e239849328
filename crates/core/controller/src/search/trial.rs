//! Letting one job back, step by step, while watching every service.

use std::time::Duration;

use tailbound_model::{Mono, Resource};
use tailbound_wire::NoticeKind;

use super::{Host, Phase, Search, suspects::Suspect, verdict::Finding};
use crate::{
    cap::{Cap, MEAGRE},
    notices::{Topic, notice, percent},
    service::Service,
};

/// A step lasts until each service has served this many requests, within the bounds below.
const STEP_REQUESTS: f64 = 200.0;
const STEP: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// Harm through the disk comes in bursts, so its steps last at least this long.
const DISK_STEP: Duration = Duration::from_secs(1);
/// A step that strains a service is watched this many times as long before it counts as failed.
const STRAINED_STEPS: u32 = 4;
/// A probe above a standing cap is in no hurry.
const PROBE_STEPS: u32 = 4;

#[derive(Debug)]
pub(super) struct Trial {
    pub suspect: Suspect,
    /// The level that is being tried.
    pub level: f64,
    /// The highest level that has passed.
    pub safe: f64,
    /// Whether it rises above a standing cap, rather than back to where it was.
    pub probing: bool,
    /// Whether an alarm has already been put down to chance.
    pub forgiven: bool,
    /// The worst tail in the step before, as a share of what that service tolerates.
    pub tail_before: f64,
    pub since: Mono,
}

/// How one step of a trial went for the service that fared worst.
#[derive(Default)]
struct Strain {
    /// Its tail, as a share of what it tolerates.
    share: f64,
    /// Present if it was measurably slower than with the suspects frozen.
    finding: Option<Finding>,
    /// Whether there is no point in watching the step any longer.
    lasting: bool,
}

impl Trial {
    pub fn start(host: &mut Host, suspect: Suspect) -> Option<Self> {
        let level = Cap::first_level(suspect.resource).min(suspect.goal);
        Self {
            suspect,
            level,
            safe: 0.0,
            probing: false,
            forgiven: false,
            tail_before: 0.0,
            since: host.now,
        }
        .apply(host)
    }

    /// Lets the job run at the trial's level from now; `None` if it has left.
    pub fn apply(mut self, host: &mut Host) -> Option<Self> {
        let job = host.jobs.get_mut(&self.suspect.job).filter(|job| job.is_present())?;
        job.caps.get_mut(&self.suspect.resource)?.set_level(self.level);
        job.held = false;
        self.since = host.now;
        Some(self)
    }

    /// Puts the job back to its level before the trial.
    pub fn undo(&self, host: &mut Host) {
        let job = host.jobs.get_mut(&self.suspect.job);
        if let Some(cap) = job.and_then(|job| job.caps.get_mut(&self.suspect.resource)) {
            cap.level = if self.probing { self.safe } else { self.suspect.goal };
        }
    }

    fn step_length(&self, service: &Service) -> Duration {
        let rate = service.rate();
        let by_rate =
            if rate == 0.0 { STEP.0 } else { Duration::from_secs_f64(STEP_REQUESTS / rate) };
        let least = if self.suspect.resource == Resource::Disk { DISK_STEP } else { STEP.0 };
        by_rate.clamp(least, STEP.1) * if self.probing { PROBE_STEPS } else { 1 }
    }
}

impl Search {
    /// Takes a trial that has raised no alarm one tick further.
    pub(super) fn try_further(&mut self, host: &mut Host, mut trial: Trial) -> Phase {
        let Some(job) = host.jobs.get(&trial.suspect.job).filter(|job| job.is_present()) else {
            trial.undo(host);
            return self.next(host);
        };
        // A job that is frozen most of the time proves nothing by doing no harm.
        if job.is_in_debt() {
            trial.since = trial.since.max(host.now - DISK_STEP / 2);
            return Phase::Trying(trial);
        }
        let Some(strain) = self.observe_step(host, &trial) else { return Phase::Trying(trial) };
        let unpressed = !job.presses_on(trial.suspect.resource, trial.safe);
        // The next step doubles the level, and so perhaps the harm that this one added.
        let before = if trial.safe > 0.0 { trial.tail_before } else { strain.share };
        let risky = strain.share + 2.0 * (strain.share - before).max(0.0) > 1.0;
        if let Some(finding) = strain.finding {
            if strain.share > 1.0 && !strain.lasting {
                return Phase::Trying(trial);
            } else if strain.share > 1.0 || (risky && trial.level < MEAGRE.min(trial.suspect.goal))
            {
                if strain.share <= 1.0 {
                    (trial.safe, trial.level) = (trial.level, trial.level * 2.0);
                }
                self.since = host.now;
                return self.convict(host, &trial, finding);
            }
        }
        if trial.probing && unpressed {
            trial.undo(host);
            return self.next(host);
        } else if trial.level >= trial.suspect.goal {
            return self.acquit(host, &trial);
        }
        let untouched = strain.share < 0.35 && trial.suspect.resource != Resource::Disk;
        let stride = if risky && strain.finding.is_some() {
            1.4
        } else if untouched {
            4.0
        } else {
            2.0
        };
        (trial.safe, trial.level) = (trial.level, trial.suspect.goal.min(trial.level * stride));
        trial.tail_before = strain.share;
        trial.apply(host).map_or_else(|| self.next(host), Phase::Trying)
    }

    /// How the step has gone, once every service has been watched for long enough.
    fn observe_step(&self, host: &Host, trial: &Trial) -> Option<Strain> {
        let mut worst = Strain::default();
        for (&victim, service) in host.services {
            let lessons = &self.lessons[&victim];
            let seen = service.seen_until(host.now);
            let step = trial.step_length(service) * if host.floor_on { 2 } else { 1 };
            let watched = seen.since(trial.since);
            if watched < step {
                return None;
            }
            let view = service.view(trial.since, seen);
            let tail = view.tail.min(service.view(seen - step, seen).tail);
            let cautious = trial.level < MEAGRE && trial.suspect.stands_out();
            let share = tail / lessons.tolerable(host.now, cautious);
            // A tail from a few hundred requests is noisy, so something steadier must agree.
            let slowed = lessons.quiet(host.now).is_none_or(|quiet| view.mean > quiet.mean * 1.1);
            let queued = view.waits.total().as_secs_f64() > view.mean;
            let finding = (slowed || queued).then_some(Finding { victim, view, broke: false });
            if lessons.excuse.is_none()
                && (finding.is_some(), share) > (worst.finding.is_some(), worst.share)
            {
                let lasting = watched >= step * STRAINED_STEPS || tail > 1.0 || cautious;
                worst = Strain { share, finding, lasting };
            }
        }
        Some(worst)
    }

    /// An alarm came during a trial, and has passed since the job was frozen again.
    pub(super) fn interrupted(
        &mut self,
        host: &mut Host,
        mut trial: Trial,
        finding: Finding,
        doubtful: bool,
    ) -> Phase {
        if !doubtful || trial.forgiven || trial.probing || trial.suspect.stands_out() {
            return self.convict(host, &trial, finding);
        }
        trial.forgiven = true;
        trial.apply(host).map_or_else(|| self.next(host), Phase::Trying)
    }

    fn acquit(&mut self, host: &mut Host, trial: &Trial) -> Phase {
        let Suspect { job: id, resource, .. } = trial.suspect;
        if let Some(cap) = host.jobs.get_mut(&id).and_then(|job| job.caps.get_mut(&resource)) {
            cap.settled = host.now;
            cap.hurt.take_if(|hurt| hurt.level <= trial.level);
            let level = percent(trial.level);
            let text =
                format!("runs at {level} of its {resource} use, and every service kept its slack");
            host.notices.post(
                host.now,
                Topic::Restored,
                notice(NoticeKind::Restored, Some(id), text),
            );
        }
        self.next(host)
    }
}
