//! Finding harm that reaches a service through a disk which its hosts share with others.
//!
//! No host can see that by itself. So when a service that waits for the disk is late while batch work
//! writes elsewhere, every host paces its writers for a short term. The shield comes back for a long
//! one only if the service recovered under it, and was late again as soon as it was lifted.

use std::collections::BTreeSet;

use tailbound_ledger::Job;
use tailbound_model::JobId;
use tailbound_wire::Shield;

use crate::{Survey, overruns::LAG_SECONDS};

/// The seconds for which a shield stands: at first, and each time that the harm has come back.
const TERMS: [u32; 3] = [15, 300, 1200];
/// So many seconds are entered after an order before the first that it can have changed.
const DELAY: u32 = LAG_SECONDS as u32 + 1;
/// Harm has come back if it does so within this many seconds.
const RETURN: u32 = 15;
/// After a case that found nothing, none is opened for this many times as long as its shield stood.
const REST: u32 = 9;
/// A shield helps if it makes bad seconds this many times rarer.
const GAIN: u32 = 3;
/// Bytes a second. A job that writes less fills no disk's queue.
const HEAVY: u64 = 4_000_000;

/// A cell has one shield, which covers every service, so it follows one case at a time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shielding {
    case: Option<Case>,
    rest: u32,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    shield: Shield,
    /// Its place in [`TERMS`], and the seconds since that term was ordered.
    term: usize,
    age: u32,
    /// Of the seconds that no order was prompted by, since those were picked for being bad.
    bare: Count,
    shielded: Count,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    seconds: u32,
    bad: u32,
}

impl Shielding {
    /// Takes one second, in which these services were surely over a target.
    pub fn enter(&mut self, survey: &Survey, bad: &BTreeSet<JobId>) {
        self.rest = self.rest.saturating_sub(1);
        if let Some(case) = &mut self.case {
            if !case.goes_on(bad.contains(&case.shield.victim)) {
                self.rest = if case.term == 0 { REST * case.age.min(TERMS[0]) } else { 0 };
                self.case = None;
            }
        } else if self.rest == 0 {
            let mut late = bad.iter().filter_map(|id| survey.ledger.job(*id));
            self.case =
                late.find(|job| waits_for_disk(survey, job)).and_then(|job| open(survey, job));
        }
    }

    pub fn shield(&self) -> Option<Shield> {
        self.case.filter(|it| it.age < TERMS[it.term]).map(|it| it.shield)
    }
}

impl Case {
    fn goes_on(&mut self, is_bad: bool) -> bool {
        self.age += 1;
        let lifted = TERMS[self.term] + DELAY;
        if self.age > lifted && is_bad {
            let term = (self.term + 1).min(TERMS.len() - 1);
            *self = Self { term, age: 0, shielded: Count::default(), ..*self };
            return true;
        }
        let is_shielded = (DELAY + 1..=lifted).contains(&self.age);
        let count = if is_shielded { &mut self.shielded } else { &mut self.bare };
        *count = Count { seconds: count.seconds + 1, bad: count.bad + u32::from(is_bad) };
        // The seconds just after a term say whether the harm comes back, and not whether the shield helped.
        if is_shielded { self.may_help() } else { self.age < lifted + RETURN }
    }

    /// Whether bad seconds are much rarer under the shield, or may yet prove so within a first term.
    fn may_help(&self) -> bool {
        let Self { bare, shielded, .. } = self;
        GAIN * shielded.bad * bare.seconds < bare.bad * shielded.seconds.max(TERMS[0])
    }
}

fn waits_for_disk(survey: &Survey, service: &Job) -> bool {
    survey.ledger.tasks_of(service).any(|(task, host)| {
        let measured = survey.view(host).and_then(|view| view.resident(task.id));
        measured.is_some_and(|(resident, _)| resident.waits_for_disk)
    })
}

/// A case, if batch work writes on some host that does not pace it for this service already.
fn open(survey: &Survey, service: &Job) -> Option<Case> {
    let hosts = survey.ledger.hosts_after("").filter_map(|host| survey.fresh(host));
    hosts.map(|(view, _)| &view.digest).find(|digest| {
        digest.batch.iter().any(|it| it.disk_bytes >= HEAVY)
            && digest.residents.iter().all(|it| it.job != service.id)
    })?;
    let targets = &service.spec().template.promise.as_ref()?.targets;
    let shield = Shield { victim: service.id, target: targets.iter().map(|it| it.latency).min()? };
    Some(Case { shield, term: 0, age: 0, bare: Count::default(), shielded: Count::default() })
}
