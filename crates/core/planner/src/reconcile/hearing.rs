//! Judges a new program by the promises of its callers.
//!
//! A caller that does worse than before opens an inquiry. The old replicas stay, or a control is started,
//! and routers use the new program and do without it in turn. It fails only if the trouble follows.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{RngExt, rngs::SmallRng};
use tailbound_ledger::{
    Change, Hearing, Inquiry, Job, Proof, Rollout, RolloutChange, Spell, Steady, Transaction,
    Witness,
};
use tailbound_model::JobId;
use tailbound_wire::Totals;

use super::{roster::Roster, sides::Sides, step};
use crate::{
    Planner, Survey,
    measured::Replica,
    trial::{
        Mark, Showing, Spells,
        compare::{Case, judge},
        describe, quantile_of,
    },
};

/// Routers have new endpoints this soon after the log.
const SHIFT: Duration = Duration::from_millis(500);
/// A slice has a window of each of the caller's replicas, and is given up if its requests do not come.
/// Each further attempt waits this much longer.
const SHORTEST_SLICE: Duration = Duration::from_secs(1);
const LONGEST_SLICE: Duration = Duration::from_secs(30);
/// Spells begin no later than this in an attempt, which allows for another job's to end first.
const PATIENCE: Duration = Duration::from_secs(60);
/// A caller whose trouble is its own is heard again after this, and then after four times as long.
const FIRST_REST: Duration = Duration::from_secs(60);
/// A caller is heard no more after so many inquiries, so chance gets few tries. As many attempts may
/// end with no verdict.
const MAX_INQUIRIES: u8 = 5;

/// What this leader has counted for each hearing. The next one begins the counts and the spells again.
pub(crate) type Hearings = BTreeMap<JobId, Tally>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tally {
    first: u32,
    /// Each witness's requests are counted from here. The flag says that no old replica has served since.
    marks: BTreeMap<JobId, (Mark, bool)>,
    run: Option<Run>,
    /// The attempts of the present inquiry that have ended with no verdict.
    attempts: u8,
}

/// The counts of an inquiry's spells.
#[derive(Clone, Debug)]
struct Run {
    spells: Spells,
    /// The spell that is being counted, and its number of slices.
    spell: Spell,
    length: usize,
    /// The start of the present slice, once the traffic has shifted.
    slice: Option<(Mark, Steady)>,
}

/// Whether the job's new program can be told from its old one by moving traffic between them.
fn can_be_heard(survey: &Survey, job: &Job) -> bool {
    let is_movable = |it: &tailbound_ledger::Release| {
        it.spec.template.class.is_committed() && !it.spec.stops_first()
    };
    survey.ledger.cluster_version() >= 3
        && job.rollout == Rollout::Rolling
        && job.current.watch().since.is_none()
        && is_movable(&job.current)
        && job.previous_template().is_some_and(is_movable)
}

impl Planner {
    /// Takes the next step in the job's hearing, if it has one or should. The error is the evidence
    /// against the program.
    pub(super) fn hear_callers(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let (job, first) = (roster.job, roster.job.current.watch().first);
        let begun = || {
            let witnesses = can_be_heard(survey, job).then(|| survey.witnesses(job))?;
            Some(Hearing { first, witnesses, inquiry: None })
        };
        let hearing = job.hearing().cloned().or_else(begun);
        let Some(mut hearing) = hearing.filter(|it| !it.witnesses.is_empty()) else {
            return Ok(());
        };
        if self.hearings.get(&job.id).is_none_or(|it| it.first != first) {
            self.hearings.retain(|id, _| survey.ledger.job(*id).and_then(Job::hearing).is_some());
            self.hearings.insert(job.id, Tally { first, ..Tally::default() });
        }
        let tally = self.hearings.get_mut(&job.id).expect("just made");
        hearing.witnesses.retain(|it| survey.job_of(it).is_some());
        let (id, version, sides) = (job.id, job.current.version, Sides::of(survey, roster));
        let finding = if hearing.inquiry.is_some() {
            tally.inquire(survey, &mut self.rng, (job, &sides), &mut hearing)
        } else {
            tally.listen(survey, (job, &sides), &mut hearing);
            None
        };
        let hearing = Some(hearing).filter(|it| !it.witnesses.is_empty());
        let acquittal = finding.transpose()?;
        if hearing.as_ref() != job.hearing() {
            let hearing = hearing.map(Arc::new);
            let change = RolloutChange::Hear { job: id, version, hearing, acquittal };
            step(transaction, Change::Rollout(change));
        }
        Ok(())
    }
}

impl Tally {
    /// Dismisses the witnesses that do well with the program alone, and opens an inquiry for one that does worse.
    fn listen(&mut self, survey: &Survey, (job, sides): (&Job, &Sides), hearing: &mut Hearing) {
        self.attempts = 0;
        if sides.new.is_empty() {
            return self.marks.clear();
        }
        let (now, first) = (survey.ledger.stamp().steady, hearing.first);
        let is_alone = sides.old.is_empty() && job.rollout == Rollout::Complete;
        let mut troubled = None;
        hearing.witnesses.retain(|witness| {
            let Some((caller, quantile)) =
                survey.job_of(witness).and_then(|it| Some((it, quantile_of(it)?)))
            else {
                return false;
            };
            let begin = || (Mark::default(), is_alone);
            let (mark, was_alone) = self.marks.entry(witness.job).or_insert_with(begin);
            let seen = mark.read(&survey.replicas(caller));
            let is_spent = witness.inquiries >= MAX_INQUIRIES;
            match judge(&seen, &witness.baseline, quantile) {
                _ if is_spent => return !is_alone,
                Case::Proved if *was_alone && job.current.watch().proof != Proof::Unproved => {
                    return false;
                }
                Case::Open | Case::Suspected => {}
                Case::Likely | Case::Worse
                    if now >= witness.rests_until
                        && !survey.has_changed_between(caller, job, first) =>
                {
                    troubled = troubled.or(Some(witness.job));
                }
                _ => (*mark, *was_alone) = begin(),
            }
            true
        });
        hearing.inquiry = troubled.map(|witness| Inquiry { witness, opened: now, spell: None });
    }

    /// Moves the inquiry on. Returns the evidence once that acquits the program, or as an error convicts it.
    fn inquire(
        &mut self,
        survey: &Survey,
        random: &mut SmallRng,
        (job, sides): (&Job, &Sides),
        hearing: &mut Hearing,
    ) -> Option<Result<String, String>> {
        let now = survey.ledger.stamp().steady;
        let mut inquiry = hearing.inquiry.take()?;
        let witness = hearing.witnesses.iter_mut().find(|it| it.job == inquiry.witness)?;
        let caller = survey.job_of(witness)?;
        let showing = match &inquiry.spell {
            _ if survey.has_changed_between(caller, job, hearing.first) => Showing::Untested,
            Some(spell) if sides.can_move_traffic(survey, job) && sides.have(&spell.serving) => {
                self.count(survey, random, (caller, witness), (sides, spell))
            }
            _ if survey.since(inquiry.opened) > PATIENCE => {
                let is_passing = inquiry.spell.is_some() || sides.could_move_traffic(survey, job);
                if is_passing { Showing::Interrupted } else { Showing::Untested }
            }
            None if sides.can_move_traffic(survey, job) && !is_contested(survey, job, caller) => {
                Showing::SpellOver
            }
            _ => {
                inquiry.spell = None;
                Showing::Counting
            }
        };
        match showing {
            Showing::Counting => {}
            Showing::SpellOver => {
                let number = inquiry.spell.as_ref().map_or(0, |it| it.number + 1);
                let number = if self.run.is_some() { number } else { 0 };
                inquiry.spell = Some(Spell { number, since: now, serving: sides.serving(number) });
            }
            Showing::Follows([with, without]) => {
                let name = survey.job_name(caller.id);
                let figures = describe(&with, &without, "times when only the old version served");
                return Some(Err(format!(
                    "it breaks the promise of {name}, which calls it. That came and went with its \
                     traffic four times: while it had a share, {figures}"
                )));
            }
            Showing::Interrupted if self.attempts + 1 < MAX_INQUIRIES => {
                (self.attempts, self.run) = (self.attempts + 1, None);
                inquiry = Inquiry { opened: now, spell: None, ..inquiry };
            }
            // The old replicas still serve, so that keeping them is the safe answer.
            Showing::Interrupted if job.current.watch().since.is_none() => {
                return Some(Err(format!(
                    "{}, which calls it, has done worse since its deploy, and {MAX_INQUIRIES} tests \
                     for the cause were cut short or had too few requests",
                    survey.job_name(caller.id)
                )));
            }
            // Chance can blur a true pattern once, but hardly each time.
            Showing::Unclear if witness.inquiries + 1 < MAX_INQUIRIES => {
                (witness.inquiries, self.run) = (witness.inquiries + 1, None);
                inquiry = Inquiry { opened: now, spell: None, ..inquiry };
            }
            Showing::Gone
            | Showing::Unclear
            | Showing::Interrupted
            | Showing::Independent
            | Showing::Untested => {
                let rest = FIRST_REST * 4u32.pow(witness.inquiries.into());
                let rest = if showing == Showing::Gone { 0 } else { rest.as_millis() as u64 };
                (witness.inquiries, witness.rests_until) =
                    (witness.inquiries + 1, Steady(now.0 + rest));
                self.marks.remove(&witness.job);
                let (name, version) = (survey.job_name(caller.id), hearing.first);
                let text = || {
                    format!("the trouble of {name} went on while version {version} had no traffic")
                };
                return (showing == Showing::Independent).then(text).map(Ok);
            }
        }
        hearing.inquiry = Some(inquiry);
        None
    }

    /// Counts the caller's latest requests into `spell`.
    fn count(
        &mut self,
        survey: &Survey,
        random: &mut SmallRng,
        (caller, witness): (&Job, &Witness),
        (sides, spell): (&Sides, &Spell),
    ) -> Showing {
        let Some(quantile) = quantile_of(caller) else { return Showing::Untested };
        if self.run.as_ref().is_none_or(|it| it.spell != *spell) {
            let before = self.run.take().filter(|it| it.spell.number + 1 == spell.number);
            let spells = match before {
                Some(before) => before.spells,
                None if spell.number == 0 => {
                    Spells::new(quantile, witness.baseline, sides.spans_hosts())
                }
                // Another leader counted the earlier ones.
                None => return Showing::SpellOver,
            };
            let length = random.random_range(2..=3);
            self.run = Some(Run { spells, spell: spell.clone(), length, slice: None });
        }
        let run = self.run.as_mut().expect("just made");
        run.spells.counts_lateness &= sides.spans_hosts();
        let (replicas, now) = (survey.replicas(caller), survey.ledger.stamp().steady);
        let begin = || {
            let mut mark = Mark::default();
            mark.read(&replicas);
            Some((mark, now))
        };
        let Some((mark, began)) = &mut run.slice else {
            let ages = replicas.iter().filter(|it| it.measured.is_some());
            let age = ages.filter_map(|it: &Replica| survey.age(it.host)).max().unwrap_or_default();
            run.slice = (survey.since(spell.since) >= SHIFT + age).then(begin).flatten();
            return Showing::Counting;
        };
        let (lasted, seen): (_, Totals) = (survey.since(*began), mark.read(&replicas));
        let offer = || run.spells.offer((spell.number, run.length), seen);
        match (lasted >= SHORTEST_SLICE).then(offer).flatten() {
            None if lasted > LONGEST_SLICE * (1 + u32::from(self.attempts)) => {
                run.spells.give_up(spell.number, seen)
            }
            None => Showing::Counting,
            Some(showing) => {
                run.slice = begin();
                showing
            }
        }
    }
}

/// Whether another job's traffic is being moved, and either caller could feel both. Two sets of spells
/// that began together would be in step.
fn is_contested(survey: &Survey, job: &Job, caller: &Job) -> bool {
    let ledger = survey.ledger;
    let waits = |from, to: &Job| ledger.dependencies(from).iter().any(|it| it.id == to.id);
    ledger.tended_from(JobId(0)).filter(|it| it.id != job.id).any(|other| {
        let theirs = other.inquiry().filter(|it| it.spell.is_some());
        let theirs = theirs.and_then(|it| ledger.job(it.witness));
        theirs.is_some_and(|theirs| {
            other.id == caller.id
                || theirs.id == job.id
                || waits(caller, other)
                || waits(theirs, job)
        })
    })
}

impl Survey<'_> {
    /// What the job's inquiry is about, as a clause, if it has one.
    pub fn inquiry_of(&self, job: &Job) -> Option<String> {
        let caller = self.job_name(job.inquiry()?.witness);
        Some(format!(
            "{caller}, which calls it, has done worse since its deploy; traffic is being moved \
             between the old and new versions to see whether that follows"
        ))
    }
}
