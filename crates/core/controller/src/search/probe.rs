//! Raising a standing cap when there is reason to think that it is too low.

use std::time::Duration;

use tailbound_model::{Mono, Resource};

use super::{
    Host, Phase, Search,
    suspects::{Clue, Suspect},
    trial::Trial,
};
use crate::cap::{Cap, Hurt, MEAGRE};

/// The time for which a cap stands, and every window is good, before it is raised.
const SETTLE: Duration = Duration::from_secs(8);
const STRIDE: f64 = 1.5;
/// A cap rises only while each service's usual tail is under this share of what it tolerates.
const ROOM: f64 = 0.8;
/// A level that hurt is tried again early once the victim's traffic has fallen to this share.
const LIGHTER: f64 = 0.7;

impl Search {
    /// Starts a trial of the cap that has waited longest, if any may rise.
    pub(super) fn probe(&mut self, host: &mut Host) -> Phase {
        let now = host.now;
        let has_room = host.services.iter().all(|(task, service)| {
            let lessons = &self.lessons[task];
            let quiet = lessons.quiet(now).map_or(0.0, |quiet| quiet.tail);
            service.windows.bad().trailing_zeros() >= SETTLE.as_secs() as u32
                && !service.is_unmeasured(now)
                && service.usual_tail() <= quiet.max(lessons.tolerable(now, false) * ROOM)
        });
        if !has_room || host.floor_on {
            return Phase::Calm;
        }
        let jobs = host.jobs.iter().filter(|(_, job)| job.is_present());
        let caps =
            jobs.flat_map(|(&id, job)| job.caps.iter().map(move |(&r, cap)| (id, job, r, cap)));
        let candidates = caps.filter_map(|(id, job, resource, cap)| {
            // A cap that the job is not pressing on cannot be tested, and may guard against a spike.
            let binds = !cap.is_free() && job.presses_on(resource, cap.level);
            let level = self.next_level(host, resource, cap).filter(|_| binds)?;
            Some((
                cap.settled,
                Suspect { job: id, resource, clue: Clue::Record, goal: level },
                cap.level,
            ))
        });
        let Some((_, suspect, safe)) = candidates.min_by_key(|(settled, ..)| *settled) else {
            return Phase::Calm;
        };
        let trial = Trial {
            suspect,
            level: suspect.goal,
            safe,
            probing: true,
            forgiven: false,
            tail_before: 0.0,
            since: now,
        };
        trial.apply(host).map_or(Phase::Calm, Phase::Trying)
    }

    fn next_level(&self, host: &Host, resource: Resource, cap: &Cap) -> Option<f64> {
        let level = (cap.level * STRIDE).clamp(Cap::least_level(resource), 1.0);
        let allowed = |hurt: Hurt| {
            let lighter = victim_rate(host, hurt) < hurt.rate * LIGHTER;
            let expired = host.now >= hurt.expires && (!hurt.confirmed || self.may_retry(host.now));
            let well_below = level >= MEAGRE
                && level * STRIDE <= hurt.level
                && (cap.strikes <= 1 || self.may_retry(host.now));
            lighter || expired || well_below
        };
        (host.now.since(cap.settled) >= SETTLE && cap.hurt.is_none_or(allowed)).then_some(level)
    }

    fn may_retry(&self, now: Mono) -> bool {
        now >= self.next_retry
    }
}

fn victim_rate(host: &Host, hurt: Hurt) -> f64 {
    let victims = host.services.values().filter(|service| service.spec.job == hurt.victim);
    victims.map(|service| service.rate()).fold(0.0, f64::max)
}
