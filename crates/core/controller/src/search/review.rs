//! Looking after the caps that stand.

use std::time::Duration;

use tailbound_model::{Mono, Resource, TaskId};
use tailbound_wire::NoticeKind;

use super::{Host, Search, check::BACK_OFF, verdict::report_harm};
use crate::{
    cap::{Cap, Hurt},
    notices::{Topic, allowance},
    service::Service,
};

/// The servers are reminded this often of a cap that still binds, in case a move has become possible.
const REMINDER: Duration = Duration::from_secs(60);
/// A job that has been frozen this long gives its memory back and queues for another host. Moves that
/// have somewhere to go are the planner's, and come much sooner.
const EVICT_AFTER: Duration = Duration::from_secs(300);

/// A window whose tail is this close to the target may have looked bad to a client.
const CLOSE_CALL: f64 = 0.8;
/// Two close calls within this many windows halve a cap on bytes.
const CLOSE_CALL_WINDOWS: u64 = 30;
/// Within this many windows, one near miss keeps a cap from rising, and two lower one on the CPU.
pub(super) const NEAR_MISS_WINDOWS: u64 = 60;
/// Near misses alone lower it no further than this share of its first level. It stays above where
/// the service's alarms would clear the job.
const LEAST_AFTER_NEAR_MISSES: f64 = 1.0 / 3.0;
/// A job that is held to this share of its disk use has too little to lose to risk a window for.
const NEGLIGIBLE: f64 = 0.02;

impl Search {
    /// Once a window: lifts caps whose victim has left, repeats reports, and evicts the long frozen.
    pub(super) fn review_caps(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let now = host.now;
        let remind = now.since(self.reminded) >= REMINDER;
        if remind {
            self.reminded = now;
        }
        let (mut evictions, mut reminders, mut freed) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, job) in host.jobs.iter_mut().filter(|(_, job)| job.is_present() && !job.held) {
            for (&resource, cap) in job.caps.iter_mut().filter(|(_, cap)| !cap.is_free()) {
                let Some(hurt) = cap.hurt else { continue };
                let victim = host.services.values().find(|service| service.spec.job == hurt.victim);
                let Some(victim) = victim else {
                    // The victim may be back in a moment, as its replacement, so the cap rises by trial.
                    (cap.hurt, cap.untested) = (None, true);
                    freed.push(id);
                    continue;
                };
                let stood = now.since(cap.settled);
                let tightened = tighten(cap, victim, now);
                let (name, lasted) = (&victim.spec.name, now.since(cap.settled));
                if tightened && hurt.confirmed {
                    let (allowed, seconds) =
                        (allowance(cap), NEAR_MISS_WINDOWS.min(stood.as_secs()));
                    let text = format!(
                        "held to {allowed}: under its former cap, {name} came close to its target or missed it again within {seconds} s"
                    );
                    reminders.push((id, resource, text));
                } else if cap.level() == 0.0
                    && now.since(cap.settled.max(job.changed)) >= EVICT_AFTER
                {
                    let reason = format!("it harms {name} through the {resource} at any speed");
                    evictions.extend(job.tasks.keys().map(|&task| (task, reason.clone())));
                    job.changed = now;
                } else if remind && hurt.confirmed && cap.binds() && lasted >= REMINDER / 2 {
                    let (allowed, seconds) = (allowance(cap), lasted.as_secs());
                    let text = format!("held to {allowed} for {seconds} s, to protect {name}");
                    reminders.push((id, resource, text));
                }
            }
        }
        for (id, resource, text) in reminders {
            report_harm(host, id, resource, text);
        }
        for id in freed {
            let text = "the service that it harmed has left the host".to_owned();
            host.post(Topic::Restored, NoticeKind::Restored, id, text);
        }
        evictions
    }
}

/// Harm that is too slight for an alarm can still break a window now and then. Returns whether the
/// cap was lowered.
fn tighten(cap: &mut Cap, victim: &Service, now: Mono) -> bool {
    let windows = now.since(cap.settled).as_secs().saturating_sub(1);
    let lower = if cap.is_on_bytes() { after_close_calls } else { after_near_misses };
    let lowered = cap.is_pressed().then(|| lower(cap, victim, windows)).flatten();
    let Some(lowered) = lowered.filter(|&lowered| lowered < cap.level()) else { return false };
    if !cap.is_on_bytes() {
        cap.hurt = cap.hurt.map(|hurt| Hurt { level: cap.level(), ..hurt });
    }
    cap.set_level(lowered);
    cap.settled = now;
    true
}

/// The level for a cap on bytes that has stood for so many `windows`.
fn after_close_calls(cap: &Cap, victim: &Service, windows: u64) -> Option<f64> {
    let (first, level) = (Cap::first_level(cap.resource), cap.level());
    let tails = || victim.tails(windows.min(CLOSE_CALL_WINDOWS) as i64);
    let over = |limit: f64| tails().filter(|&tail| tail > limit).count();
    // The kernel lets each large write through whole, so a lower cap only makes the harm rarer.
    let fatal = if level < first { 1 } else { 2 };
    if cap.resource == Resource::Disk && level <= NEGLIGIBLE && over(1.0) >= fatal {
        return Some(0.0);
    }
    (over(CLOSE_CALL) >= 2).then(|| first.max(level / 2.0))
}

/// Likewise for one on the CPU.
fn after_near_misses(cap: &Cap, victim: &Service, windows: u64) -> Option<f64> {
    let least = Cap::first_level(cap.resource) * LEAST_AFTER_NEAR_MISSES;
    (cap.hurt?.confirmed && victim.near_misses(windows.min(NEAR_MISS_WINDOWS)) >= 2)
        .then(|| least.max(cap.level() * BACK_OFF))
}
