//! Capping a culprit, and telling the servers.

use std::time::Duration;

use tailbound_model::{JobId, Quantile, Resource, TaskId};
use tailbound_wire::{Harm, NoticeKind};

use super::{
    Host, Phase, Search,
    suspects::{Clue, Suspect},
    trial::{Purpose, Trial},
};
use crate::{
    cap::{Basis, Cap, Hurt, LONG_MEMORY},
    notices::{Topic, allowance, describe},
    service::View,
};

/// How long a level is avoided when it only strained a service, or when the evidence was thin. It
/// doubles with each strike.
const SHORT_MEMORY: Duration = Duration::from_secs(15);
/// Verdicts on thin evidence that are needed before the servers are told.
const THIN_STRIKES: u32 = 3;

/// The harm that a job is held responsible for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Finding {
    pub victim: TaskId,
    pub view: View,
    /// Whether typical requests were slower too. A high tail alone is thin evidence.
    pub slowed: bool,
}

impl Finding {
    /// Whether more than a high tail points at the suspect.
    pub fn corroborates(&self, host: &Host, suspect: Suspect) -> bool {
        let could = !suspect.is_by_cpu() || host.services[&self.victim].is_cpu_bound(&self.view);
        suspect.stands_out() || (self.slowed && could)
    }
}

/// How a trial showed harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sign {
    Alarm,
    /// A tail passed what its service tolerates.
    Strain,
    /// It rose so fast that the next step would.
    Trend,
}

struct Sentence {
    /// What happened, as the start of a clause about the victim.
    because: String,
    /// The level that did harm.
    hurt: f64,
    /// The level that the job is held to.
    level: f64,
    /// Whether more than a high tail points at the job.
    corroborated: bool,
    /// Whether trying that level again could break a window.
    grave: bool,
    /// Whether it rests on two coincidences and no trial.
    circumstantial: bool,
}

impl Search {
    /// The job on trial has shown that it does harm.
    pub(super) fn convict(
        &mut self,
        host: &mut Host,
        trial: &Trial,
        finding: Finding,
        sign: Sign,
    ) -> Phase {
        let alarmed = sign == Sign::Alarm;
        self.disregard_until(host.now);
        let corroborated = finding.corroborates(host, trial.suspect);
        if !corroborated && host.now < self.lessons[&finding.victim].noisy_until {
            trial.undo(host);
            host.hold(trial.suspect.job, false);
            return self.next(host);
        }
        let probing = trial.purpose == Purpose::Probe;

        // Writes that harm at the very first step, or that get past the knob, come in bursts. A lower
        // cap would only make those rarer.
        let leaks = host.cap(trial.suspect).is_some_and(|cap| cap.overdrawn);
        let at_first_step = trial.safe == 0.0 && trial.level <= Cap::first_level(Resource::Disk);
        let bursts = trial.suspect.resource == Resource::Disk && (leaks || at_first_step);
        let breached = alarmed || finding.view.tail > 1.0;
        let level = match (trial.safe > 0.0 || probing, breached) {
            _ if alarmed && bursts => 0.0,
            // Its steps were let come closer to the target than a culprit may stay.
            _ if trial.purpose == Purpose::Meet => trial.level / 8.0,
            (false, _) if corroborated => trial.level / 4.0,
            (false, _) => trial.level,
            (true, true) if !probing => {
                trial.safe.min(trial.level / if trial.is_delicate() { 4.0 } else { 3.0 })
            }
            (true, true) => trial.safe.min(trial.level / 1.5),
            (true, false) => trial.safe,
        };
        // One alarm may be chance. Harm through the CPU grows smoothly, so it is safe to look again.
        // A step can also end in misses that would have raised one.
        let alarming = finding.view.missed >= Quantile::P99.convincing(finding.view.requests);
        let first_breach =
            |cap: &mut Cap| (alarmed || alarming) && cap.strikes == 0 && !cap.is_on_bytes();
        let may_be_chance = host.cap(trial.suspect).is_some_and(first_breach);
        let tried = host.cap(trial.suspect).map(|cap| allowance(cap)).unwrap_or_default();
        let sentence = Sentence {
            because: match sign {
                Sign::Alarm => format!("when it was let have {tried},"),
                Sign::Strain => format!("at {tried} it took the slack, and"),
                Sign::Trend => {
                    format!("each step raised the tail too steeply to risk another, and at {tried}")
                }
            },
            hurt: trial.level,
            level,
            corroborated,
            grave: (alarmed || !probing) && !may_be_chance,
            circumstantial: false,
        };
        self.sentence(host, trial.suspect, finding, sentence);
        self.next(host)
    }

    /// The job stood out in a second incident, so its harm is of a kind that trials do not catch.
    pub(super) fn convict_repeater(&mut self, host: &mut Host, suspect: Suspect, finding: Finding) {
        let first = Cap::first_level(suspect.resource);
        // A rare spike gives no chance to search, and must not come a third time.
        let level = match suspect.clue {
            Clue::Burst => 0.0,
            Clue::Surge => first / 4.0,
            _ => first * 2.0,
        };
        let level = level.min(suspect.goal / 4.0);
        let sentence = Sentence {
            because: "for the second time it was busy just as".into(),
            hurt: level * 2.0,
            level,
            corroborated: true,
            grave: true,
            circumstantial: suspect.clue == Clue::Shared,
        };
        self.sentence(host, suspect, finding, sentence);
    }

    fn sentence(
        &mut self,
        host: &mut Host,
        suspect: Suspect,
        finding: Finding,
        sentence: Sentence,
    ) {
        let (now, service) = (host.now, &host.services[&finding.victim]);
        let too_low = sentence.level < Cap::least_level(suspect.resource)
            || host.is_all_or_nothing(suspect.resource);
        let Some(cap) = host.cap(suspect) else { return };
        let teaches = !service.is_warming(now);
        cap.set_level(if too_low { 0.0 } else { sentence.level });
        (cap.strikes, cap.settled, cap.untested) = (cap.strikes + u32::from(teaches), now, false);
        let confirmed = teaches && (sentence.corroborated || cap.strikes >= THIN_STRIKES);
        let memory = if confirmed && sentence.grave {
            self.next_retry = now + LONG_MEMORY;
            LONG_MEMORY
        } else {
            LONG_MEMORY.min(SHORT_MEMORY * (1 << cap.strikes.saturating_sub(1).min(8)))
        };
        let (victim, rate, expires) = (service.spec.job, service.rate(), now + memory);
        cap.hurt = Some(Hurt {
            level: sentence.hurt,
            victim,
            rate,
            at: now,
            expires,
            confirmed,
            circumstantial: sentence.circumstantial,
            alibis: 0,
        });
        if cap.basis == Basis::Assumed {
            cap.basis = Basis::Borrowed;
        }
        let held = allowance(cap);
        let harm = describe(service, &finding.view);
        let text = format!("held to {held}: {} {harm}", sentence.because);
        if confirmed {
            if suspect.is_by_cpu() {
                self.precautions.note_cpu_culprit(now, suspect.job, cap);
            }
            self.grow_wary(host, suspect);
            report_harm(host, suspect.job, suspect.resource, text);
        } else {
            host.post(Topic::Capped, NoticeKind::Throttled(Some(victim)), suspect.job, text);
        }
        // It stays frozen until the other suspects are back, so that none is blamed for its harm.
        host.hold(suspect.job, true);
    }

    /// Has every job's use of the suspect's resource start low from now on.
    pub(super) fn grow_wary(&mut self, host: &mut Host, suspect: Suspect) {
        let (now, gradual) = (host.now, !host.is_all_or_nothing(suspect.resource));
        if let Some(cap) = host.cap(suspect).filter(|cap| cap.is_on_bytes() && gradual) {
            self.precautions.grow_wary(now, cap.resource, cap.full);
        }
    }
}

pub(super) fn report_harm(host: &mut Host, culprit: JobId, resource: Resource, text: String) {
    let cap = &host.jobs[&culprit].caps[&resource];
    let Some(Hurt { victim, .. }) = cap.hurt else { return };
    let harm = Harm { culprit, victim, resource, kept: cap.level() as f32 };
    host.post(Topic::Harm, NoticeKind::Harm(harm), culprit, text);
}
