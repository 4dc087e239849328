//! Freezing the suspects, and checking whether that helped.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::NoticeKind;

use super::{
    Host, Phase, Search,
    lessons::SAME,
    suspects::{Clue, Suspect},
    trial::{Doubt, Purpose, Trial},
    verdict::Finding,
};
use crate::{
    job::Job,
    notices::{Topic, describe, notice},
    service::{Service, View},
};

/// The shortest and longest look at a service after a cut.
const LOOK: (Duration, Duration) = (Duration::from_millis(150), Duration::from_secs(2));
/// The requests that show a hiccup to be over.
const GLANCE: u64 = 8;
/// How long the first suspects get to prove guilty before the rest are frozen too.
const WIDEN_AFTER: Duration = Duration::from_millis(300);
/// How long everything stays frozen without relief before batch work is cleared.
const PATIENCE: Duration = Duration::from_millis(1500);
/// The same after heavy writing, which the kernel goes on flushing for a while.
const WRITEBACK_PATIENCE: Duration = Duration::from_secs(6);
/// The same while the service is catching up on a backlog.
const DRAIN_PATIENCE: Duration = Duration::from_secs(20);

/// A task that started this long before a step may reach its speed during it.
const START_UP: Duration = Duration::from_secs(1);

/// What a culprit's cap is multiplied by when alarms repeat under it.
pub(super) const BACK_OFF: f64 = 0.7;

/// A job that stands out twice within this is guilty, even if no trial reproduces the harm.
const SHARED_MEMORY: Duration = Duration::from_secs(120);
const SURGE_MEMORY: Duration = Duration::from_secs(2 * 3600);

#[derive(Debug)]
pub(super) struct Check {
    victim: TaskId,
    alarm: View,
    /// The victim's usual tail and mean before the alarm.
    usual: (f64, f64),
    cut_at: Mono,
    /// When the last job was frozen.
    widened_at: Mono,
    /// The trial that the alarm interrupted.
    trial: Option<Trial>,
    /// Whether a job that came during that trial's step was frozen as well.
    joined: bool,
}

impl Search {
    /// Freezes the job on trial, else those with the weightiest clue against them.
    pub(super) fn cut(
        &mut self,
        host: &mut Host,
        victim: TaskId,
        alarm: View,
        mut trial: Option<Trial>,
    ) -> Phase {
        let (now, service) = (host.now, &host.services[&victim]);
        let upstaged = |trial: &mut Trial| {
            let mut others = host.jobs.iter().filter(|(id, _)| **id != trial.suspect.job);
            trial.purpose != Purpose::Return && others.any(|(_, job)| !job.held && job.has_burst())
        };
        if let Some(trial) = trial.take_if(upstaged) {
            trial.undo(host);
        }
        let mut joined = false;
        if let Some(trial) = &trial {
            host.hold(trial.suspect.job, true);
            joined = self.freeze_newcomers(host, victim, &alarm, trial);
        } else {
            self.accept_alibis(host, victim);
            let clues = [Clue::Burst, Clue::Surge, Clue::Shared, Clue::Present];
            let frozen = host.jobs.values().any(|job| job.is_present() && job.level() == 0.0);
            let freeze = |least| self.freeze(host, victim, &alarm, |_, s| s.clue >= least);
            if !clues.into_iter().any(freeze) && !frozen {
                self.lessons(victim).note_hiccup(now);
                self.since = now;
                return Phase::Calm;
            }
        }
        let usual = (service.usual_tail(), service.usual_mean());
        Phase::Checking(Box::new(Check {
            victim,
            alarm,
            usual,
            cut_at: now,
            widened_at: now,
            trial,
            joined,
        }))
    }

    /// Freezes the jobs that have come or surged during the trial's step and could do the same harm.
    fn freeze_newcomers(
        &mut self,
        host: &mut Host,
        victim: TaskId,
        view: &View,
        trial: &Trial,
    ) -> bool {
        self.freeze(host, victim, view, |job, other| {
            let came = job.changed + START_UP >= trial.since || other.clue >= Clue::Surge;
            let free = job.cpu_cap().is_none();
            came && ((trial.suspect.is_by_cpu() && free) || other.stands_out())
        })
    }

    /// Freezes the running jobs that `picks` chooses, and says if there were any.
    fn freeze(
        &mut self,
        host: &mut Host,
        victim: TaskId,
        view: &View,
        picks: impl Fn(&Job, &Suspect) -> bool,
    ) -> bool {
        let (before, excused) =
            (self.waiting.len(), self.lessons[&victim].has_own_trouble(host.now));
        for (&id, job) in host.jobs.iter_mut() {
            if job.is_present() && job.is_active() && !job.held && job.level() > 0.0 {
                let mut suspect = Suspect::new(host.now, id, job, &host.services[&victim], view);
                let steady = matches!(suspect.clue, Clue::Shared | Clue::Record);
                if excused && steady && suspect.resource == Resource::Disk {
                    suspect.clue = Clue::Present;
                }
                if picks(job, &suspect) {
                    job.held = true;
                    self.waiting.push_back(suspect);
                }
            }
        }
        self.waiting.make_contiguous().sort_by_key(|suspect| suspect.clue);
        self.waiting.len() > before
    }

    pub(super) fn check(&mut self, host: &mut Host, mut check: Box<Check>) -> Phase {
        let Some(service) = host.services.get(&check.victim) else {
            return self.abandon(host, check.trial);
        };
        let hiccup = check.trial.is_none()
            && check.alarm.tail > 1.0
            && self.waiting.iter().all(|suspect| suspect.clue == Clue::Present)
            && self.lessons[&check.victim].expects_hiccup(host.now, service);
        let full_look = look(service, needed_requests(&check.alarm));
        let look = if hiccup { look(service, GLANCE) } else { full_look };
        let seen = service.seen_until(host.now);
        let frozen_for = seen.since(check.widened_at);
        if frozen_for < look {
            return Phase::Checking(check);
        }
        let view = service.view(seen - look, seen);
        if view.tail <= 1.0 && view.tail * SAME < check.alarm.tail {
            self.since = seen;
            let unexplained = self.waiting.iter().all(|suspect| suspect.clue == Clue::Present);
            if check.trial.is_none() && unexplained {
                self.lessons(check.victim).note_hiccup(host.now);
            }
            if look < full_look {
                // Too few requests to learn from. If it was no hiccup, the next alarm comes at once.
                self.lessons(check.victim).note_alarm(host.now, service.rate(), &check.alarm);
                tell_of_hiccup(host, &check);
                return self.release(host);
            }
            let quiet_before = self.lessons[&check.victim].quiet(host.now);
            for (&task, service) in host.services {
                self.lessons(task).set_quiet(host.now, service.view(seen - look, seen));
            }
            // Slower than both before and after, so that a drifting machine convicts nobody.
            let slowed =
                quiet_before.iter().chain([&view]).all(|quiet| check.alarm.is_slower(quiet, SAME));
            let finding = Finding { victim: check.victim, view: check.alarm, slowed };
            return self.relieved(host, *check, finding, view);
        }
        if frozen_for >= WIDEN_AFTER && self.widen(host, &mut check, &view) {
            return Phase::Checking(check);
        }
        let mut suspects = self.waiting.iter().chain(check.trial.as_ref().map(|t| &t.suspect));
        let earlier = service.view(seen - look - PATIENCE / 2, seen - PATIENCE / 2);
        let patience = if view.tail > 1.0 && view.tail * 1.05 < earlier.tail {
            DRAIN_PATIENCE
        } else if suspects.any(|s| s.resource == Resource::Disk && s.stands_out()) {
            WRITEBACK_PATIENCE
        } else if self.lessons[&check.victim].is_familiar(&view) {
            WIDEN_AFTER
        } else {
            PATIENCE
        };
        if frozen_for < patience {
            Phase::Checking(check)
        } else {
            self.clear_batch(host, *check, view)
        }
    }

    /// Freezes every job that still runs, and says if there were any.
    fn widen(&mut self, host: &mut Host, check: &mut Check, view: &View) -> bool {
        let trial = check.trial.as_ref();
        let joined = trial.is_some_and(|t| self.freeze_newcomers(host, check.victim, view, t));
        let widened = self.freeze(host, check.victim, view, |_, _| true) || joined;
        check.joined |= joined;
        if widened {
            check.widened_at = host.now;
        }
        widened
    }

    /// The victim is well again. Decides whether the freeze did that, and so how to thaw.
    fn relieved(&mut self, host: &mut Host, check: Check, finding: Finding, quiet: View) -> Phase {
        let (now, service) = (host.now, &host.services[&check.victim]);
        let just_before = service.view(check.cut_at - LOOK.0, check.cut_at);
        let was_over = check.alarm.tail > 1.0;
        let passed_by_itself = was_over && just_before.requests > 0 && just_before.tail <= 1.0;
        if let Some(trial) = check.trial {
            for suspect in &self.waiting {
                tell_of_freeze(host, suspect.job, finding);
            }
            let doubt = if check.joined {
                Doubt::Newcomer
            } else if check.widened_at != check.cut_at {
                Doubt::Neighbour
            } else if passed_by_itself || self.lessons[&check.victim].has_hiccups(now) {
                Doubt::Chance
            } else {
                Doubt::None
            };
            return self.interrupted(host, trial, finding, doubt);
        }
        let mut thawed = false;
        let repeated = self.lessons(check.victim).note_incident(
            now,
            service,
            &check.alarm,
            check.usual,
            &quiet,
        );
        for suspect in std::mem::take(&mut self.waiting) {
            let Some(job) = host.jobs.get_mut(&suspect.job) else { continue };
            let memory = if suspect.clue >= Clue::Surge { SURGE_MEMORY } else { SHARED_MEMORY };
            let noted = suspect.stands_out() && !service.is_warming(now);
            let earlier = noted.then(|| job.implicated.insert(suspect.resource, now)).flatten();
            let likely =
                suspect.stands_out() || (suspect.clue > Clue::Present && !passed_by_itself);
            if earlier.is_some_and(|at| now.since(at) < memory) {
                self.convict_repeater(host, suspect, finding);
            } else if likely || repeated || !was_over {
                tell_of_freeze(host, suspect.job, finding);
                // A cap under which the alarms keep coming is too high, even if a trial passes it.
                // A queue's bursts are too rare for a trial to meet, so there one alarm is enough.
                let recurs = repeated || check.alarm.queued;
                let too_high = recurs && suspect.clue == Clue::Record && suspect.goal < 1.0;
                let goal = if too_high { suspect.goal * BACK_OFF } else { suspect.goal };
                self.waiting.push_back(Suspect { goal, ..suspect });
            } else {
                // Probably a hiccup. If it was not, the next alarm comes at once.
                (job.held, thawed) = (false, true);
            }
        }
        if thawed {
            tell_of_hiccup(host, &check);
        }
        self.next(host)
    }

    /// Freezing did not help. The floor still applies while the breach lasts.
    fn clear_batch(&mut self, host: &mut Host, check: Check, view: View) -> Phase {
        let (now, service) = (host.now, &host.services[&check.victim]);
        if view.tail <= 1.0 {
            self.lessons(check.victim).set_quiet(now, view);
            return self.abandon(host, check.trial);
        }
        self.lessons(check.victim).excuse(now, &view);
        let text = format!(
            "best-effort work is not the cause: after {:.1} s with all of it frozen, {}",
            now.since(check.widened_at).as_secs_f64(),
            describe(service, &view)
        );
        host.post(Topic::NotBatch, NoticeKind::NotBatch, service.spec.job, text);
        let calm = self.abandon(host, check.trial);
        self.pardon(host, check.victim);
        calm
    }

    fn abandon(&mut self, host: &mut Host, trial: Option<Trial>) -> Phase {
        if let Some(trial) = trial {
            trial.undo(host);
        }
        self.since = host.now;
        self.release(host)
    }
}

fn tell_of_freeze(host: &mut Host, job: JobId, finding: Finding) {
    let service = &host.services[&finding.victim];
    let harm = describe(service, &finding.view);
    let text = format!("frozen, to be let back step by step, because {harm}");
    host.post(Topic::Frozen, NoticeKind::Throttled(Some(service.spec.job)), job, text);
}

/// Accounts for a freeze that ends with no trial.
fn tell_of_hiccup(host: &mut Host, check: &Check) {
    let service = &host.services[&check.victim];
    let text = format!(
        "best-effort work was frozen for {:.1} s, until this had passed: {}",
        host.now.since(check.cut_at).as_secs_f64(),
        describe(service, &check.alarm)
    );
    let notice = notice(NoticeKind::Throttled(Some(service.spec.job)), None, text);
    host.notices.post(host.now, Topic::Hiccup, notice);
}

/// Enough for six more misses if the harm went on as it was, so luck rarely passes for help.
fn needed_requests(harm: &View) -> u64 {
    (6 * harm.requests).checked_div(harm.missed).unwrap_or(100).max(50)
}

fn look(service: &Service, requests: u64) -> Duration {
    Duration::from_secs_f64(requests as f64 / service.rate().max(1.0)).clamp(LOOK.0, LOOK.1)
}
