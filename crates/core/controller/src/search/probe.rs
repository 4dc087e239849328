//! Raising a standing cap when there is reason to think that it is too low.

use std::time::Duration;

use tailbound_model::{JobId, Resource};
use tailbound_wire::NoticeKind;

use super::{
    Host, Search, UNDISTURBED,
    review::NEAR_MISS_WINDOWS,
    suspects::{Clue, Suspect},
    trial::{Purpose, Trial},
};
use crate::{
    cap::{Basis, Cap, Hurt, LONG_MEMORY, MEAGRE},
    notices::{Topic, amount},
};

/// The time for which a cap stands, and every window is good, before it is raised.
const SETTLE: Duration = Duration::from_secs(8);
/// The same for a cap that has never been tested: long enough to see that the job still wants more.
const UNTESTED_SETTLE: Duration = Duration::from_millis(600);
/// The stretch with which the steps of such a cap are compared.
const JUST_BEFORE: Duration = Duration::from_secs(2);
const STRIDE: f64 = 1.5;
/// A cap rises only while each service's usual tail is under this share of what it tolerates.
const ROOM: f64 = 0.8;
/// A level that hurt is tried again early once the victim's traffic has fallen to this share.
const LIGHTER: f64 = 0.7;

impl Search {
    /// Starts a trial of the cap that has waited longest, if any may rise. A cap that the job is not
    /// pressing on cannot be tested, and may be guarding against a spike.
    pub(super) fn probe(&mut self, host: &mut Host) -> Option<Trial> {
        let has_room = host.new_window && self.has_room(host);
        let jobs = host.jobs.iter().filter(|(_, job)| job.is_present());
        let caps = jobs.flat_map(|(&id, job)| job.caps.values().map(move |cap| (id, cap)));
        let trials = caps.filter(|(_, cap)| cap.is_pressed()).filter_map(|(id, cap)| {
            let trial = if cap.untested {
                explore(host, id, cap)
            } else {
                self.step_up(host, id, cap).filter(|_| has_room)
            };
            Some((cap.settled, trial?))
        });
        let (_, trial) = trials.min_by_key(|(settled, _)| *settled)?;
        let mut trial = trial.apply(host)?;
        if trial.purpose == Purpose::Explore {
            trial.before = host.views_since(host.now - JUST_BEFORE);
        }
        if trial.purpose == Purpose::Meet {
            self.note_undisturbed(host);
        }
        if trial.purpose != Purpose::Probe && !host.services.is_empty() {
            let rate = amount(trial.suspect.resource, host.cap(trial.suspect)?.allowed()?);
            let cause = match trial.purpose {
                Purpose::Meet => "a service here waits for the disk",
                _ => "more has harmed a service here",
            };
            let text = format!("rises step by step from {rate}, since {cause}");
            host.post(Topic::Frozen, NoticeKind::Throttled(None), trial.suspect.job, text);
        }
        Some(trial)
    }

    /// No freeze has shown how the services do by themselves, so the time before the job stands in.
    fn note_undisturbed(&mut self, host: &Host) {
        for (&task, service) in host.services {
            if self.lessons[&task].quiet(host.now).is_none() {
                let before = service.view(host.now - UNDISTURBED, host.now);
                self.lessons(task).set_quiet(host.now, before);
            }
        }
    }

    fn has_room(&self, host: &Host) -> bool {
        let now = host.now;
        !host.floor_on
            && host.services.iter().all(|(task, service)| {
                let lessons = &self.lessons[task];
                let quiet = lessons.quiet(now).map_or(0.0, |quiet| quiet.tail);
                service.windows.bad().trailing_zeros() >= SETTLE.as_secs() as u32
                    && !service.is_unmeasured(now)
                    && service.usual_tail() <= quiet.max(lessons.tolerable(now, false) * ROOM)
            })
    }

    fn step_up(&self, host: &Host, job: JobId, cap: &Cap) -> Option<Trial> {
        let level = (cap.level() * STRIDE).clamp(Cap::least_level(cap.resource), 1.0);
        let may_retry = host.now >= self.next_retry;
        let allowed = |hurt: Hurt| {
            // One verdict may be chance, so its second look does not wait for other jobs' turns.
            let unsure = !hurt.confirmed || (cap.strikes <= 1 && !cap.is_on_bytes());
            let expired = host.now >= hurt.expires && (may_retry || unsure);
            let lighter = victim_rate(host, hurt) < hurt.rate * LIGHTER;
            let well_below =
                cap.resource != Resource::Disk && level >= MEAGRE && level * STRIDE <= hurt.level;
            // A second strike shows that the job's phases, or the traffic, come back.
            expired || ((lighter || well_below) && (cap.strikes <= 1 || may_retry))
        };
        let due = host.now.since(cap.settled) >= SETTLE && cap.hurt.is_none_or(allowed);
        let calm = || host.services.values().all(|it| it.near_misses(NEAR_MISS_WINDOWS) == 0);
        // Near misses that go on for long may be a service's own, which only a trial can show.
        let fresh = cap.hurt.is_some_and(|hurt| host.now.since(hurt.at) < LONG_MEMORY);
        (due && (cap.strikes <= 1 || !fresh || calm()))
            .then(|| Trial::new(suspect(job, cap, level), Purpose::Probe, level, cap.level()))
    }
}

fn explore(host: &Host, job: JobId, cap: &Cap) -> Option<Trial> {
    let measured = host.services.values().all(|service| !service.is_unmeasured(host.now));
    let level = cap.level().max(Cap::least_level(cap.resource));
    let purpose = if cap.basis == Basis::Assumed { Purpose::Meet } else { Purpose::Explore };
    // With nothing held against the job, a service that sends no spans is no reason to keep it slow.
    let watched = measured || purpose == Purpose::Meet;
    (watched && host.now.since(cap.settled) >= UNTESTED_SETTLE)
        .then(|| Trial::new(suspect(job, cap, 1.0), purpose, level, 0.0))
}

fn suspect(job: JobId, cap: &Cap, goal: f64) -> Suspect {
    let clue = if cap.is_on_bytes() { Clue::Shared } else { Clue::Record };
    Suspect { job, resource: cap.resource, clue, goal }
}

fn victim_rate(host: &Host, hurt: Hurt) -> f64 {
    let victims = host.services.values().filter(|service| service.spec.job == hurt.victim);
    victims.map(|service| service.rate()).fold(0.0, f64::max)
}
