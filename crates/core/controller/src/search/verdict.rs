//! Capping a culprit, telling the servers, and taking it back when that was wrong.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::{Harm, NoticeKind};

use super::{
    Host, Phase, SAME, Search,
    suspects::{Clue, Suspect},
    trial::Trial,
};
use crate::{
    cap::{Cap, Hurt, LONG_MEMORY},
    notices::{Topic, amount, describe, notice, percent},
    service::View,
};

/// How long a level is avoided when it only strained a service, or when the evidence was thin. It
/// doubles with each strike.
const SHORT_MEMORY: Duration = Duration::from_secs(15);
/// Verdicts this recent fall when the same service turns out to suffer with everything frozen.
const PARDON: Duration = Duration::from_secs(15);
/// The servers are reminded this often of a cap that still stands, in case a move has become possible.
const REMINDER: Duration = Duration::from_secs(60);
/// A job that has been frozen this long gives its memory back and queues for another host. Moves that
/// have somewhere to go are the planner's, and come much sooner.
const EVICT_AFTER: Duration = Duration::from_secs(300);

/// How long the rate that one culprit was held to is also applied to jobs that arrive.
const PRECAUTION: Duration = Duration::from_secs(6 * 3600);

/// The harm that a job is held responsible for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Finding {
    pub victim: TaskId,
    pub view: View,
    /// Whether a target was missed, as opposed to slack being lost.
    pub broke: bool,
}

impl Search {
    /// The job on trial brought the harm back.
    pub(super) fn convict(&mut self, host: &mut Host, trial: &Trial, finding: Finding) -> Phase {
        let quiet = self.lessons[&finding.victim].quiet(host.now);
        let slowed = quiet.is_some_and(|quiet| finding.view.median > quiet.median * SAME);
        let level = match (trial.safe > 0.0, finding.broke && !trial.probing) {
            (false, _) => trial.level / 4.0,
            (true, true) => trial.safe.min(trial.level / 3.0),
            (true, false) => trial.safe,
        };
        let corroborated = slowed || trial.suspect.stands_out();
        // Any trial but a probe follows an alarm, which the job is now known to have caused.
        let finding = Finding { broke: finding.broke || !trial.probing, ..finding };
        self.sentence(host, trial.suspect, finding, (trial.level, level), corroborated);
        self.next(host)
    }

    /// The job stood out in a second incident, so its harm is of a kind that trials do not catch.
    pub(super) fn convict_repeater(&mut self, host: &mut Host, suspect: Suspect, finding: Finding) {
        let first = Cap::first_level(suspect.resource);
        // A rare spike gives no chance to search, and must not come a third time.
        let level = if suspect.clue == Clue::Surge { first / 4.0 } else { first * 2.0 };
        let level = level.min(suspect.goal / 4.0);
        self.sentence(host, suspect, finding, (suspect.goal.min(level * 2.0), level), true);
    }

    fn sentence(
        &mut self,
        host: &mut Host,
        suspect: Suspect,
        finding: Finding,
        (hurt, level): (f64, f64),
        corroborated: bool,
    ) {
        let (now, service) = (host.now, &host.services[&finding.victim]);
        let Suspect { job: id, resource, .. } = suspect;
        let Some(job) = host.jobs.get_mut(&id) else { return };
        let Some(cap) = job.caps.get_mut(&resource) else { return };
        let teaches = !service.is_warming(now);
        cap.strikes += u32::from(teaches);
        cap.set_level(if level < Cap::least_level(resource) { 0.0 } else { level });
        cap.unreported = false;
        cap.settled = now;
        let confirmed = teaches && (corroborated || cap.strikes > 1);
        let memory = if confirmed && finding.broke {
            self.next_retry = now + LONG_MEMORY;
            LONG_MEMORY
        } else {
            LONG_MEMORY.min(SHORT_MEMORY * (1 << cap.strikes.saturating_sub(1).min(8)))
        };
        let (victim, rate) = (service.spec.job, service.rate());
        cap.hurt =
            Some(Hurt { level: hurt, victim, rate, at: now, expires: now + memory, confirmed });
        let text = format!(
            "{} is held to {} ({} of its unthrottled use): when it ran faster, {}",
            job.name,
            amount(resource, cap.level * cap.full),
            percent(cap.level),
            describe(service, &finding.view),
        );
        if confirmed {
            // Bytes are bytes, whoever moves them. What one core does to a cache depends on the job.
            if matches!(resource, Resource::Disk | Resource::Network) {
                let lessons = self.lessons.entry(finding.victim).or_default();
                lessons.precautions.insert(resource, cap.as_precaution(resource));
            }
            report_harm(host, id, resource, text);
        } else {
            let kind = NoticeKind::Throttled(Some(victim));
            host.notices.post(now, Topic::Capped, notice(kind, Some(id), text));
        }
        host.jobs.entry(id).and_modify(|job| job.held = true);
    }

    /// Lifts the caps that were set lately for the sake of `victim`, which suffers without batch work.
    pub(super) fn pardon(&mut self, host: &mut Host, victim: JobId) {
        let recent = |cap: &Cap| {
            cap.hurt.is_some_and(|hurt| hurt.victim == victim && host.now.since(hurt.at) < PARDON)
        };
        self.lessons
            .values_mut()
            .for_each(|lessons| lessons.precautions.retain(|_, cap| !recent(cap)));
        for cap in host.jobs.values_mut().flat_map(|job| job.caps.values_mut()) {
            if cap.strikes <= 1 && recent(cap) {
                *cap = Cap::free(cap.full);
            }
        }
    }

    /// Caps every job at the rates that services have shown they need, before it has done harm.
    /// That costs a job nothing until it turns to the resource.
    pub(super) fn take_precautions(&mut self, host: &mut Host) {
        for lessons in self.lessons.values_mut() {
            lessons
                .precautions
                .retain(|_, cap| cap.hurt.is_some_and(|h| host.now.since(h.at) < PRECAUTION));
            for (&resource, precaution) in &lessons.precautions {
                for job in host.jobs.values_mut().filter(|job| !job.held) {
                    // A free cap that has settled has earned its freedom in trials.
                    let learned = precaution.hurt.map_or(Mono(0), |hurt| hurt.at);
                    let own = job.caps.get(&resource);
                    if own.is_none_or(|cap| cap.is_free() && cap.settled < learned) {
                        job.caps.insert(resource, precaution.clone());
                    }
                }
            }
        }
    }

    /// Once a window: lifts caps whose victim has left, repeats reports, and evicts the long frozen.
    pub(super) fn review_caps(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let now = host.now;
        let remind = now.since(self.reminded) >= REMINDER;
        if remind {
            self.reminded = now;
        }
        let (mut evictions, mut reminders) = (Vec::new(), Vec::new());
        for (&id, job) in host.jobs.iter_mut().filter(|(_, job)| job.is_present() && !job.held) {
            for (&resource, cap) in job.caps.iter_mut().filter(|(_, cap)| !cap.is_free()) {
                let Some(hurt) = cap.hurt else { continue };
                let victim = host.services.values().find(|service| service.spec.job == hurt.victim);
                let Some(victim) = victim else {
                    if !std::mem::replace(cap, Cap::free(cap.full)).unreported {
                        let text = "the service that it harmed has left the host".to_owned();
                        host.notices.post(
                            now,
                            Topic::Restored,
                            notice(NoticeKind::Restored, Some(id), text),
                        );
                    }
                    continue;
                };
                let (name, lasted) = (&victim.spec.name, now.since(cap.settled));
                if cap.level == 0.0 && now.since(cap.settled.max(job.changed)) >= EVICT_AFTER {
                    let reason = format!("it harms {name} through the {resource} at any speed");
                    evictions.extend(job.tasks.keys().map(|&task| (task, reason.clone())));
                    job.changed = now;
                } else if cap.unreported && cap.binds() {
                    (cap.unreported, cap.settled) = (false, now);
                    let rate = amount(resource, cap.level * cap.full);
                    let text = format!(
                        "{} is held to {rate}, because more than that from another job harmed {name}",
                        job.name
                    );
                    reminders.push((id, resource, text));
                } else if remind && hurt.confirmed && cap.binds() && lasted >= REMINDER / 2 {
                    let (kept, seconds) = (percent(cap.level), lasted.as_secs());
                    let text = format!(
                        "held to {kept} of its {resource} use for {seconds} s, to protect {name}"
                    );
                    reminders.push((id, resource, text));
                }
            }
        }
        for (id, resource, text) in reminders {
            report_harm(host, id, resource, text);
        }
        evictions
    }
}

pub(super) fn report_harm(host: &mut Host, culprit: JobId, resource: Resource, text: String) {
    let cap = &host.jobs[&culprit].caps[&resource];
    let Some(Hurt { victim, .. }) = cap.hurt else { return };
    let harm = Harm { culprit, victim, resource, kept: cap.level as f32 };
    host.notices.post(host.now, Topic::Harm, notice(NoticeKind::Harm(harm), Some(culprit), text));
}
