//! Letting one job run faster, step by step, while watching every service.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{Mono, Resource, TaskId};
use tailbound_wire::NoticeKind;

use super::{
    Host, Phase, Search,
    suspects::{Clue, Suspect},
    verdict::{Finding, Sign},
};
use crate::{
    cap::{Cap, MEAGRE},
    notices::{Topic, allowance},
    service::{Service, View},
};

/// What a level is multiplied by: near the limit, usually, and when no service has noticed.
const GENTLE: f64 = 1.4;
const STRIDE: f64 = 2.0;
const LEAP: f64 = 4.0;
/// A service whose tail is under this share of what it tolerates has not noticed.
const UNNOTICED: f64 = 0.35;
/// One whose tail is over this share has too little slack left for another step.
const NEARLY_SPENT: f64 = 0.8;
/// Below this level, a job that is let rise for the first time probably has far to go.
const EARLY: f64 = 0.2;
/// From this level on, four times as much of the disk could break a window at once.
const LAST_DISK_LEAP: f64 = 1.0 / 16.0;
/// How long a step waits for a job that got past its knob to have made up for it.
const DEBT_PATIENCE: Duration = Duration::from_secs(10);
/// How many of a trial's alarms may be put down to newcomers, which on some hosts never stop coming.
const MAX_UPSTAGED: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Back to where it was before an alarm.
    Return,
    /// Up from a cap that has never been tested.
    Explore,
    /// The same, on a host where the resource has done no harm so far.
    Meet,
    /// One step above a cap that has been.
    Probe,
}

/// What else could have raised an alarm that came during a trial, in rising order of likelihood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    None,
    /// The service has had trouble that passed by itself.
    Chance,
    /// It got better only once the other jobs were frozen too.
    Neighbour,
    /// Another job had just come or surged.
    Newcomer,
}

#[derive(Debug)]
pub(super) struct Trial {
    pub suspect: Suspect,
    pub purpose: Purpose,
    /// The level that is being tried, since when.
    pub level: f64,
    pub since: Mono,
    /// The highest level that has passed; 0 if none has.
    pub safe: f64,
    /// How the services did just before, if other jobs go on running meanwhile.
    pub before: BTreeMap<TaskId, View>,
    /// The strain at that level.
    strain: Option<f64>,
    /// Whether an alarm has already been put down to chance.
    forgiven: bool,
    /// The alarms that have been put down to newcomers.
    upstaged: u32,
}

impl Trial {
    pub fn new(suspect: Suspect, purpose: Purpose, level: f64, safe: f64) -> Self {
        let (since, before, strain) = (Mono(0), BTreeMap::new(), None);
        Self { suspect, purpose, level, since, safe, before, strain, forgiven: false, upstaged: 0 }
    }

    pub fn returning(suspect: Suspect) -> Self {
        Self::new(
            suspect,
            Purpose::Return,
            Cap::first_level(suspect.resource).min(suspect.goal),
            0.0,
        )
    }

    /// Lets the job run at the trial's level from now; `None` if it has left.
    pub fn apply(mut self, host: &mut Host) -> Option<Self> {
        host.jobs.get(&self.suspect.job).filter(|job| job.is_present())?;
        if host.is_all_or_nothing(self.suspect.resource) && self.level > 0.0 {
            self.level = 1.0;
        }
        host.cap(self.suspect)?.set_level(self.level);
        host.hold(self.suspect.job, false);
        self.since = host.now;
        Some(self)
    }

    /// Ends the trial with nothing learned from its present step.
    pub fn undo(&self, host: &mut Host) {
        let level = match self.purpose {
            Purpose::Return => self.suspect.goal,
            Purpose::Explore | Purpose::Meet | Purpose::Probe => self.last_good(),
        };
        host.cap(self.suspect).into_iter().for_each(|cap| cap.set_level(level));
    }

    /// Whether to stop well short of harm: the job gains too little, or harms without warning.
    pub fn is_delicate(&self) -> bool {
        self.suspect.stands_out()
            && self.purpose != Purpose::Meet
            && (self.level < MEAGRE || self.suspect.resource == Resource::Disk)
    }

    /// Whether to do without a next step that might go too far, at this share of what is tolerated.
    fn stops_short(&self, share: f64) -> bool {
        let spent = self.purpose == Purpose::Meet && self.level < EARLY && share > NEARLY_SPENT;
        (self.is_delicate() || spent) && self.level < self.suspect.goal
    }

    fn last_good(&self) -> f64 {
        if self.safe > 0.0 || self.purpose == Purpose::Probe { self.safe } else { self.level }
    }
}

impl Search {
    /// Takes a trial that has raised no alarm one tick further.
    pub(super) fn try_further(&mut self, host: &mut Host, mut trial: Trial) -> Phase {
        let job = host.jobs.get(&trial.suspect.job).filter(|job| job.is_present());
        let Some(cap) = job.and_then(|job| job.caps.get(&trial.suspect.resource)) else {
            trial.undo(host);
            return self.next(host);
        };

        // A job that is frozen most of the time proves nothing by doing no harm.
        let waits = cap.is_in_debt() && host.now.since(trial.since) < DEBT_PATIENCE;
        let Some(strain) = self.judge_step(host, &trial).filter(|_| !waits) else {
            return Phase::Trying(trial);
        };
        // The next step doubles the level, and so perhaps the harm that this one added.
        let added = trial.strain.map_or(0.0, |before| (strain.share - before).max(0.0));
        let risky = strain.finding.is_some() && strain.share + STRIDE * added > 1.0;
        match strain.finding {
            Some(_) if strain.share > 1.0 && !strain.lasting => return Phase::Trying(trial),
            Some(finding) if strain.share > 1.0 => {
                return self.convict(host, &trial, finding, Sign::Strain);
            }
            Some(finding) if risky && trial.stops_short(strain.share) => {
                (trial.safe, trial.level) = (trial.level, trial.level * STRIDE);
                return self.convict(host, &trial, finding, Sign::Trend);
            }
            _ => {}
        }
        let may_come_back = cap.is_on_bytes() || trial.suspect.clue == Clue::Surge;
        let untried = !cap.is_free() && !cap.has_used(trial.level);
        if untried && (may_come_back || trial.purpose == Purpose::Probe) {
            let steady = trial.purpose != Purpose::Probe && cap.has_used(trial.last_good());
            let level = if steady { trial.level } else { trial.last_good() };
            return self.adjourn(host, &trial, level);
        }
        let witnessed = host.services.values().any(Service::waits_for_disk);
        if trial.purpose == Purpose::Meet && witnessed {
            self.precautions.note_harmless(trial.level);
        }
        if trial.level >= trial.suspect.goal {
            return self.acquit(host, &trial);
        }
        let by_disk = trial.suspect.resource == Resource::Disk;
        let unnoticed = if by_disk {
            !strain.moved && trial.level < LAST_DISK_LEAP
        } else {
            !strain.moved || strain.share < UNNOTICED
        };
        // A queue's tail gives little warning before it soars.
        let unnoticed = unnoticed && !host.services.values().any(Service::has_queue);
        let stride = if risky {
            GENTLE
        } else if unnoticed {
            LEAP
        } else {
            STRIDE
        };
        (trial.safe, trial.level) = (trial.level, trial.suspect.goal.min(trial.level * stride));
        trial.strain = Some(strain.share);
        // Harm through the disk comes in bursts, so a step may well pass between two of them.
        trial.forgiven &= by_disk;
        trial.apply(host).map_or_else(|| self.next(host), Phase::Trying)
    }

    /// An alarm came during a trial, and has passed since the job was frozen again.
    pub(super) fn interrupted(
        &mut self,
        host: &mut Host,
        mut trial: Trial,
        finding: Finding,
        doubt: Doubt,
    ) -> Phase {
        // Writes go on harming after their job is frozen, so a late cure does not speak for it.
        let late_cure = doubt == Doubt::Neighbour && trial.suspect.is_by_cpu();
        let suspected = trial.suspect.stands_out()
            && trial.purpose != Purpose::Meet
            && !self.lessons[&finding.victim].has_own_trouble(host.now);
        let plain = ((suspected || trial.purpose == Purpose::Probe) && !late_cure)
            || (finding.corroborates(host, trial.suspect) && doubt == Doubt::None);
        if doubt == Doubt::Newcomer && trial.upstaged < MAX_UPSTAGED {
            trial.upstaged += 1;
        } else if plain || std::mem::replace(&mut trial.forgiven, true) {
            return self.convict(host, &trial, finding, Sign::Alarm);
        }
        // The step is taken again, with the other jobs that were frozen out of the way.
        trial.apply(host).map_or_else(|| self.next(host), Phase::Trying)
    }

    /// The job does not use what it is allowed, so the step proved nothing. The cap stays, costs it
    /// nothing, and is there before its next spike.
    fn adjourn(&mut self, host: &mut Host, trial: &Trial, level: f64) -> Phase {
        let now = host.now;
        if let Some(cap) = host.cap(trial.suspect) {
            cap.set_level(level);
            cap.settled = now;
            cap.untested |= trial.purpose == Purpose::Return && trial.suspect.goal >= 1.0;
        }
        if trial.purpose == Purpose::Return && trial.suspect.clue == Clue::Surge {
            self.grow_wary(host, trial.suspect);
        }
        self.next(host)
    }

    fn acquit(&mut self, host: &mut Host, trial: &Trial) -> Phase {
        let (now, Suspect { job, .. }) = (host.now, trial.suspect);
        if let Some(cap) = host.cap(trial.suspect) {
            cap.settled = now;
            cap.untested &= !cap.is_free();
            // With its only verdict disproved, nothing says that it needs a cap at all.
            let disproved = cap.hurt.take_if(|hurt| hurt.level <= trial.level).is_some();
            cap.untested |= disproved && cap.strikes <= 1 && !cap.is_on_bytes() && !cap.is_free();
            let speed = if cap.is_free() { "full speed".into() } else { allowance(cap) };
            let text = format!("raised to {speed}, and every service kept its slack");
            host.post(Topic::Restored, NoticeKind::Restored, job, text);
        }
        let mut phase = self.next(host);
        // This job goes on running, and the next is not to blame for the slack that it has taken.
        if let Phase::Trying(next) = &mut phase
            && next.suspect.is_by_cpu()
        {
            next.before = host.views_since(trial.since);
        }
        phase
    }
}
