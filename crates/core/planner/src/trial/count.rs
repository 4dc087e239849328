//! Brings a service's scores and its program's trial up to date with the latest digests.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{
    Bar, Change, Job, Lives, Proof, Release, Rollout, RolloutChange, Score, Scores, Watch,
};
use tailbound_model::{Quantile, WINDOW};
use tailbound_wire::Totals;

use super::{
    HEDGED_TAIL, MORE_BATCH_CORES,
    compare::{Case, baseline, judge},
    describe, quantile_of,
};
use crate::{Survey, measured::Replica};

/// Once the old replicas have gone, the hosts' totals lose nothing by being logged this seldom.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// So many good seconds with requests end an outage.
const SOUND_SECONDS: u32 = 4;
/// A program that is younger than this, or than twice the time between the crashes of the one before,
/// has yet to show whether it crashes too.
const YOUNG_SECONDS: u64 = 60;

/// What is known now of a service's new replicas. It may be ahead of the log.
#[derive(Debug, Default)]
pub(crate) struct Evidence {
    pub(crate) watch: Watch,
    scores: Option<Scores>,
    quantile: Option<Quantile>,
    /// Whether it has something that could not be read from the hosts later.
    is_fleeting: bool,
}

impl Evidence {
    /// `new` are the replicas that fill the job's places, and `old` those that they are to replace.
    pub(crate) fn gather(
        survey: &Survey,
        job: &Job,
        [new, old]: [&[&Replica]; 2],
        bar: Option<Bar>,
    ) -> Self {
        let (watch, quantile) = (job.current.watch(), quantile_of(job));
        let mut evidence = Self { watch, quantile, ..Self::default() };
        let replaces_a_program = job.rollout == Rollout::Rolling && watch.since.is_none();
        if replaces_a_program && watch.counts_crashes {
            evidence.note_old_lives(survey, job, old);
        }
        let is_replacing = !old.is_empty()
            || job.rollout == Rollout::Rolling && job.stable().is_some()
            || survey.ledger.replacements(job).next().is_some();
        // With nothing in the log, an outage of the old replicas cannot be told from their past.
        let is_fair = survey.ledger.cluster_version() >= 3 || bar != Some(Bar::Breached);
        let is_judged = is_fair && (is_replacing || watch.proof == Proof::Unproved);
        let Some(quantile) = quantile.filter(|_| is_judged && job.rollout != Rollout::RollingBack)
        else {
            return evidence;
        };
        if replaces_a_program && job.stable().is_some() {
            evidence.watch.is_excused = bar == Some(Bar::Breached);
        }
        evidence.count(survey, job, [new, old], quantile);
        let scores = evidence.scores.as_ref();
        if let Some(it) = scores
            .filter(|_| replaces_a_program && old.iter().any(|it| runs_another_program(job, it)))
        {
            let seen = baseline(it.past, it.beside, quantile);
            evidence.watch.baseline = if seen.requests > 0 { seen } else { watch.baseline };
        }
        evidence.conclude(survey, job, new, old.is_empty());
        evidence
    }

    fn note_old_lives(&mut self, survey: &Survey, job: &Job, old: &[&Replica]) {
        let of_old = old.iter().filter(|it| job.is_stable(it.task));
        let seen = of_old.map(|it| survey.lives_of(it)).fold(Lives::default(), sum);
        let before = job.stable().map(Release::watch).unwrap_or_default().old_lives;
        let usual = before.seconds.checked_div(before.crashes);
        let is_young = usual.is_some_and(|it| seen.seconds < YOUNG_SECONDS.max(2 * it));
        let is_first = self.watch.old_lives.seconds == 0 && seen.seconds > 0;
        // Later looks see fewer replicas, as the old ones go.
        if is_first || seen.crashes > self.watch.old_lives.crashes {
            self.watch.old_lives = if seen.crashes == 0 && is_young { before } else { seen };
        }
    }

    fn count(
        &mut self,
        survey: &Survey,
        job: &Job,
        [new, old]: [&[&Replica]; 2],
        quantile: Quantile,
    ) {
        let logged = survey.ledger.scores(job).filter(|it| it.revision == job.current.revision);
        let begun = Scores { revision: job.current.revision, ..Scores::default() };
        let mut scores = logged.cloned().unwrap_or(begun);
        let before = std::mem::take(&mut scores.replicas);
        let counts_hedges = survey.since(scores.at) >= WINDOW;
        let mut read = |replica: &Replica, is_old: bool| {
            let mut score = before.get(&replica.task.id).copied().unwrap_or_default();
            let Some((_, usage)) = replica.measured else { return (score, Totals::default()) };
            let agent = replica.host.registered_index;
            let earlier = if score.agent == agent { score.read } else { Totals::default() };
            (score.read, score.agent) = (usage.totals, agent);
            let is_telling = replica.tail().is_some_and(|tail| {
                f64::from(tail) < HEDGED_TAIL || !old.is_empty() && !has_batch_work(survey, replica)
            });
            let lost = if counts_hedges && (is_old || is_telling) {
                survey.overtaken(replica.task)
            } else {
                0
            };
            self.is_fleeting |= lost > 0;
            (score, with_lost_hedges(usage.totals.since(earlier), lost, quantile))
        };
        let mut beside = Totals::default();
        for replica in old {
            let (mut score, more) = read(replica, true);
            if score.is_old {
                beside = beside.beside(more);
            } else if replica.measured.is_some() {
                (scores.past, score.is_old) = (scores.past.beside(score.read), true);
            }
            scores.replicas.insert(replica.task.id, score);
        }
        scores.beside = scores.beside.then(beside);
        // A replica of the same program cannot speak for it in its trial.
        let is_alone = !old.iter().any(|it| {
            it.measured.is_some()
                && (self.watch.proof != Proof::Unproved || runs_another_program(job, it))
        });
        let mut was_excused = false;
        for replica in new {
            let (mut score, more) = read(replica, false);
            let is_excused = is_alone
                && more.missed > 0
                && (self.watch.is_excused || survey.has_another_cause(job, replica, &more));
            // What it missed beside an old version that was failing too is forgotten with that version.
            if is_alone && self.watch.is_excused && score.beside != Totals::default() {
                (score.own, score.beside) = Default::default();
            }
            score.own = if is_excused { score.own } else { score.own.then(more) };
            if replica.is_ready() {
                score.beside = score.beside.then(beside);
            }
            was_excused |= is_excused;
            scores.replicas.insert(replica.task.id, Score { is_old: false, ..score });
        }
        self.is_fleeting |= was_excused || !old.is_empty();
        self.scores = Some(scores);
    }

    /// Notes what the requests have shown of the program.
    fn conclude(&mut self, survey: &Survey, job: &Job, new: &[&Replica], is_alone: bool) {
        let sound = |it: &&Replica| it.totals().clean_seconds >= SOUND_SECONDS;
        if self.watch.is_excused && is_alone && job.rollout == Rollout::Complete {
            self.watch.is_excused =
                !new.iter().any(sound) || new.iter().any(|it| it.is_suffering());
        }
        if self.watch.proof != Proof::Unproved {
            return;
        }
        let all = self.all();
        self.watch.has_served |= all.requests > all.missed;
        if job.canary.is_none() && self.of_program() == Case::Proved {
            let is_read = |it: &&Replica| {
                survey
                    .digest(it.host)
                    .is_some_and(|digest| !digest.unverified.contains(&it.task.id))
            };
            self.watch.proof =
                if new.iter().any(is_read) { Proof::Proved } else { Proof::Unjudged };
        }
    }

    fn new_scores(&self) -> impl Iterator<Item = &Score> {
        self.scores.iter().flat_map(|it| it.replicas.values()).filter(|it| !it.is_old)
    }

    /// The requests of all new replicas.
    pub(crate) fn all(&self) -> Totals {
        self.new_scores().map(|it| it.own).fold(Totals::default(), Totals::beside)
    }

    /// The case against the program. Misses at a minority of its replicas may be their hosts' fault.
    pub(crate) fn of_program(&self) -> Case {
        let Some(quantile) = self.quantile else { return Case::Open };
        let asked = self.new_scores().filter(|it| it.own.requests > 0);
        let is_common = crate::health::most(asked.map(|it| it.own.bad_seconds > 1));
        let case = judge(&self.all(), &self.watch.baseline, quantile);
        if is_common { case } else { case.min(Case::Likely) }
    }

    /// One new replica's requests, and those with which they are compared.
    pub(crate) fn sides(&self, replica: &Replica) -> Option<(Totals, Totals)> {
        let scores = self.scores.as_ref()?;
        let score = scores.replicas.get(&replica.task.id).filter(|it| !it.is_old)?;
        let old = baseline(scores.past, score.beside, self.quantile?);
        Some((score.own, if old.requests > 0 { old } else { self.watch.baseline }))
    }

    /// The case against one new replica.
    pub(crate) fn of(&self, replica: &Replica) -> Case {
        let sides = self.sides(replica).zip(self.quantile);
        sides.map_or(Case::Open, |((new, old), quantile)| judge(&new, &old, quantile))
    }

    /// The figures of the program, as a clause.
    pub(crate) fn describe(&self) -> String {
        describe(&self.all(), &self.watch.baseline)
    }

    /// The change that logs it, if that is due.
    pub(crate) fn change(&self, survey: &Survey, job: &Job) -> Option<Change> {
        let (ledger, watch) = (survey.ledger, job.current.watch());
        let logged = ledger.scores(job);
        // The hosts' totals are all that there is to a first version.
        let is_needed = |it: &&Scores| {
            it.replicas.values().any(|it| it.is_old)
                || logged.is_some()
                || job.previous_template().is_some()
        };
        let scores = self.scores.as_ref().filter(is_needed);
        let interval = if self.is_fleeting { WINDOW } else { LOG_INTERVAL };
        let is_due = match (scores, logged) {
            (Some(now), Some(logged)) => {
                now.replicas.keys().ne(logged.replicas.keys())
                    || now.past != logged.past
                    || now != logged && survey.since(logged.at) >= interval
            }
            (now, logged) => now.is_some() != logged.is_some(),
        };
        let is_news = Watch { baseline: watch.baseline, ..self.watch } != watch;
        (ledger.cluster_version() >= 3 && (is_due || is_news)).then(|| {
            let at = ledger.stamp().steady;
            Change::Rollout(RolloutChange::Score {
                job: job.id,
                version: job.current.version,
                scores: scores.map(|it| Arc::new(Scores { at, ..it.clone() })),
                watch: (self.watch != watch).then(|| Arc::new(self.watch)),
            })
        })
    }
}

fn runs_another_program(job: &Job, replica: &Replica) -> bool {
    *job.template_of(replica.task) != job.spec().template
}

fn sum(a: Lives, b: Lives) -> Lives {
    Lives { crashes: a.crashes + b.crashes, seconds: a.seconds + b.seconds }
}

/// Adds the attempts that lost to hedges, as misses. No host counts them, though they may never have been answered.
fn with_lost_hedges(seen: Totals, lost: u64, quantile: Quantile) -> Totals {
    let all = Totals::of_second(seen.requests + lost, 0, seen.missed + lost, quantile);
    match lost > 0 && all.bad_seconds > 0 {
        true => Totals { failed: seen.failed, bad_seconds: seen.bad_seconds.max(1), ..all },
        false => Totals { requests: all.requests, missed: all.missed, ..seen },
    }
}

fn has_batch_work(survey: &Survey, replica: &Replica) -> bool {
    survey.digest(replica.host).is_some_and(|it| it.best_effort_cpu.cores() >= MORE_BATCH_CORES)
}

impl Survey<'_> {
    /// The replica's crashes after a spell of work, and its age.
    pub(crate) fn lives_of(&self, Replica { task, host, .. }: &Replica) -> Lives {
        let crashes = self.digest(host).and_then(|it| it.supervised.crashes.get(&task.id));
        let crashes = crashes.copied().unwrap_or(0).into();
        Lives { crashes, seconds: self.since(task.assigned).as_secs().max(1) }
    }

    /// Whether a job that this one waits for is down, or misses its own promise.
    pub(crate) fn has_a_dependency_in_trouble(&self, job: &Job) -> bool {
        self.ledger.dependencies(job).into_iter().any(|it| {
            let replicas = self.replicas(it);
            let is_up = |it: &&Replica| it.is_ready() && self.fresh(it.host).is_some();
            replicas.iter().filter(is_up).count() < it.current.replicas as usize
                || replicas.iter().any(|it| it.is_suffering() || it.totals().failing_seconds > 0)
        })
    }

    /// Whether something other than its program explains the misses among `more`. With no old replica
    /// to share such a cause, they would count against the program.
    fn has_another_cause(&self, job: &Job, replica: &Replica, more: &Totals) -> bool {
        let promised = job.spec().template.promise.as_ref().map_or(f64::MAX, |it| it.rate as f64);
        let rate = replica.measured.map_or(0.0, |(_, usage)| usage.breach.rate_over(3));
        let is_crowded = has_batch_work(self, replica) && more.missed_share() < 0.5
            || self.is_pressed(replica)
            || f64::from(rate) * f64::from(job.current.replicas) > promised;
        2 * more.failed < more.missed && is_crowded
            || replica.host.sickness().is_some()
            || self.has_a_dependency_in_trouble(job)
    }
}
