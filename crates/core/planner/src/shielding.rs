//! Finding harm that reaches a service through a disk which its hosts share with others.
//!
//! No host can see that by itself. So when a service that waits for the disk stays late while batch work
//! writes elsewhere, every host holds its batch work to a trickle of the disk. If the service recovers,
//! that cap doubles until it is lifted. If the trouble comes back on the way, the cap falls and stays.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::Job;
use tailbound_model::JobId;
use tailbound_wire::{Digest, Shield};

use crate::{Survey, overruns::LAG_SECONDS};

/// The bytes a second that a host's writers get at level 0. Each level doubles them.
const TRICKLE: u64 = 4_000_000;
/// At this level there is no cap, and above it no case.
const LIFTED: u8 = 7;
/// Trouble takes the cap down by this many levels, which leaves a margin under the last that was borne.
const FALL: u8 = 2;
/// So many seconds are entered after an order before the first that it can have changed.
const DELAY: u32 = LAG_SECONDS as u32 + 1;
/// The seconds for which a level is tried: long enough to see [`TROUBLE`].
const STEP: u32 = DELAY + TROUBLE.0 + 1;
/// A second in which nobody writes shows nothing, and counts for one part in this many.
const PARTS: u32 = 16;
/// The seconds for which a cap stays: at first, and each time that the trouble has come back.
const TERMS: [u32; 4] = [DELAY + 2 * TROUBLE.0, 120, 480, 1920];
/// So many bad seconds among so many of the latest are trouble. A writer may sync only every few seconds.
const TROUBLE: (u32, u32) = (2, 10);
/// So many among those are severe.
const SEVERE: u32 = 6;
/// The trickle helps if it makes bad seconds this many times rarer, over at least so many seconds.
const GAIN: (u32, u32) = (3, 15);
/// Trouble under the trickle lifts it after a [`STEP`], or so many times later for each such lift that failed.
const PATIENCE: u32 = 8;
/// After a case, only severe trouble opens another for this many times its length, or times so many seconds.
const REST: (u32, u32) = (9, 60);

/// A cell has one shield, which covers every service, so it follows one case at a time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shielding {
    case: Option<Case>,
    /// For each service that was lately late, a bit for each bad second.
    late: BTreeMap<JobId, u16>,
    rest: u32,
    /// The services that stayed late under the trickle, until the rest is over.
    unhelped: BTreeSet<JobId>,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    shield: Shield,
    level: u8,
    /// The level that trouble takes it to.
    refuge: u8,
    /// Its place in [`TERMS`].
    term: usize,
    /// How often the trouble has come back as soon as the cap was lifted.
    returns: u32,
    /// The seconds since it was opened, and since the cap last fell.
    age: u32,
    held: u32,
    /// The [`PARTS`] of seconds until the cap rises.
    left: u32,
    /// A bit for each bad second since the last fall took effect.
    late: u16,
    /// The seconds before each fall took effect. Those that prompted it were picked for being bad.
    bare: Count,
    /// The seconds under the trickle.
    trickling: Count,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    seconds: u32,
    bad: u32,
}

impl Count {
    fn add(&mut self, is_bad: bool) {
        (self.seconds, self.bad) = (self.seconds + 1, self.bad + u32::from(is_bad));
    }
}

/// Whether the latest second was bad, and at `least` so many of those that count.
fn has(late: u16, least: u32) -> bool {
    late & 1 == 1 && (late & !(u16::MAX << TROUBLE.1)).count_ones() >= least
}

impl Shielding {
    /// Takes one second, in which the `bad` ones of so many `promised` services were surely over a target.
    pub fn enter(&mut self, survey: &Survey, bad: &BTreeSet<JobId>, promised: usize) {
        let jobs = bad.iter().filter_map(|id| survey.ledger.job(*id));
        let waiting = Vec::from_iter(jobs.filter(|job| waits_for_disk(survey, job)));
        // What makes most services late at once, whether or not they use the disk, is not the disk.
        let is_general = 2 * (bad.len() - waiting.len()) > promised - waiting.len() + 1;
        self.late.retain(|_, late| std::mem::replace(late, *late << 1) != 0);
        for job in waiting.iter().filter(|_| !is_general) {
            *self.late.entry(job.id).or_default() |= 1;
        }
        self.rest = self.rest.saturating_sub(1);
        self.unhelped.retain(|_| self.rest > 0);

        let Some(case) = &mut self.case else {
            let is_due = |job: &&&Job| match self.late.get(&job.id) {
                Some(&late) if self.rest == 0 => has(late, TROUBLE.0),
                Some(&late) => has(late, SEVERE) && !self.unhelped.contains(&job.id),
                None => false,
            };
            self.case = waiting.iter().filter(is_due).find_map(|job| Case::open(survey, job));
            return;
        };
        let victim = case.shield.victim;
        let is_bad = self.late.get(&victim).is_some_and(|late| late & 1 == 1);
        case.enter(is_bad, digests(survey).any(writes));
        if case.level > LIFTED || case.is_in_vain() || survey.ledger.job(victim).is_none() {
            self.unhelped.extend((case.level == 0 && case.bare.bad > 0).then_some(victim));
            (self.rest, self.case) = (self.rest.max(REST.0 * case.age.min(REST.1)), None);
        }
    }

    pub fn shield(&self) -> Option<Shield> {
        let Case { shield, level, .. } = self.case.filter(|it| it.level < LIFTED)?;
        Some(Shield { disk_rate: TRICKLE << level, ..shield })
    }
}

impl Case {
    /// A case, if batch work writes on some host that does not pace it for this service already.
    fn open(survey: &Survey, service: &Job) -> Option<Self> {
        digests(survey)
            .find(|it| writes(it) && it.residents.iter().all(|it| it.job != service.id))?;
        let targets = &service.spec().template.promise.as_ref()?.targets;
        let target = targets.iter().map(|it| it.latency).min()?;
        let shield = Shield { victim: service.id, target, disk_rate: TRICKLE };
        let (level, refuge, term, returns, age, held, late, bare, trickling) = Default::default();
        let left = TERMS[0] * PARTS;
        Some(Self { shield, level, refuge, term, returns, age, held, left, late, bare, trickling })
    }

    fn enter(&mut self, is_bad: bool, is_written: bool) {
        (self.age, self.held) = (self.age + 1, self.held + 1);
        self.left = self.left.saturating_sub(if is_written { PARTS } else { 1 });
        if self.held <= DELAY {
            return self.bare.add(is_bad);
        }
        self.late = self.late << 1 | u16::from(is_bad);
        if self.level == 0 {
            self.trickling.add(is_bad);
            // The trickle may not be what ended the trouble. If it was, that returns as soon as it is lifted.
            if has(self.late, TROUBLE.0) {
                let patience = (STEP * PARTS).saturating_mul(PATIENCE.saturating_pow(self.returns));
                (self.refuge, self.left) = (LIFTED, self.left.min(patience));
            }
        } else if has(self.late, TROUBLE.0) {
            self.returns += u32::from(self.level == LIFTED);
            self.term = (self.term + 1).min(TERMS.len() - 1);
            (self.level, self.refuge) = (self.refuge, self.refuge.saturating_sub(FALL));
            (self.held, self.late, self.left) = (0, 0, TERMS[self.term] * PARTS);
        } else if is_bad {
            self.left = self.left.max(TROUBLE.1 * PARTS);
        }
        if self.left == 0 {
            let next = self.level + 1;
            (self.level, self.refuge) =
                if self.refuge == LIFTED { (LIFTED, 0) } else { (next, next.saturating_sub(FALL)) };
            self.left = STEP * PARTS;
        }
    }

    /// Whether the trouble ended before the trickle could act, or is not much rarer under it.
    fn is_in_vain(&self) -> bool {
        let Self { bare, trickling, .. } = self;
        self.level == 0
            && self.held >= DELAY
            && GAIN.0 * trickling.bad * bare.seconds >= bare.bad * trickling.seconds.max(GAIN.1)
    }
}

fn digests<'a>(survey: &Survey<'a>) -> impl Iterator<Item = &'a Digest> {
    survey.ledger.hosts_after("").filter_map(|host| Some(&*survey.fresh(host)?.0.digest))
}

/// Whether a batch job uses enough of the disk to notice the trickle.
fn writes(digest: &Digest) -> bool {
    digest.batch.iter().any(|it| it.disk_bytes >= TRICKLE / 2)
}

fn waits_for_disk(survey: &Survey, service: &Job) -> bool {
    survey.ledger.tasks_of(service).any(|(task, host)| {
        let measured = survey.view(host).and_then(|view| view.resident(task.id));
        measured.is_some_and(|(resident, _)| resident.waits_for_disk)
    })
}
