//! Brings a service's scores and its program's trial up to date with the latest digests.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{
    Bar, Change, Job, Lives, Proof, Release, Rollout, RolloutChange, Score, Scores, Watch,
};
use tailbound_model::{Quantile, WINDOW};
use tailbound_wire::Totals;

use super::{
    HEDGED_TAIL,
    compare::{Case, LEAST_REQUESTS, baseline, judge, requests_needed},
    control::{self, Contest},
    describe,
    excuse::{Reading, has_batch_work},
    quantile_of,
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
    /// What the program before is known to have done, where its own counts are lost.
    presumed: Option<Totals>,
    /// Whether it has something that could not be read from the hosts later.
    is_fleeting: bool,
}

impl Evidence {
    /// `new` are the replicas that fill the job's places, and `old` those that they are to replace.
    pub(crate) fn gather(
        survey: &Survey,
        job: &Job,
        ([new, old], control): ([&[&Replica]; 2], Option<&Replica>),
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
        evidence.count(survey, job, ([new, old], control), quantile);
        let scores = evidence.scores.as_ref();
        if let Some(it) = scores
            .filter(|_| replaces_a_program && old.iter().any(|it| runs_another_program(job, it)))
        {
            evidence.watch.baseline = next_baseline(job, it, old, quantile);
        }
        evidence.presumed = presumed_baseline(job, &evidence.watch, quantile);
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
        ([new, old], control): ([&[&Replica]; 2], Option<&Replica>),
        quantile: Quantile,
    ) {
        let logged = survey.ledger.scores(job).filter(|it| it.revision == job.current.revision);
        let begun = Scores { revision: job.current.revision, ..Scores::default() };
        let mut scores = logged.cloned().unwrap_or(begun);
        control::follow(&mut scores, control);
        let mut before = std::mem::take(&mut scores.replicas);
        before.extend(scores.control);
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
        let (mut is_urgent, mut readings) = (false, Vec::new());
        for replica in new {
            let (mut score, more) = read(replica, false);
            let reading = Reading { replica, more, own: score.own, is_logged: logged.is_some() };
            let is_excused = is_alone
                && more.missed > 0
                && (self.watch.is_excused || survey.has_another_cause(job, &reading));
            // What it missed beside an old version that was failing too is forgotten with that version.
            if is_alone && self.watch.is_excused && score.beside != Totals::default() {
                (score.own, score.beside) = Default::default();
            }
            score.own = if is_excused { score.own } else { score.own.then(more) };
            if replica.is_ready() {
                score.beside = score.beside.then(beside);
            }
            // An excuse passes, and bad seconds that pile up unlogged look like a gap in the view.
            is_urgent |= is_excused || more.bad_seconds > 0;
            scores.replicas.insert(replica.task.id, Score { is_old: false, ..score });
            readings.push(reading);
        }
        let rival = control.map(|replica| {
            let (score, more) = read(replica, true);
            (score, Reading { replica, more, own: score.own, is_logged: true })
        });
        if self.watch.since.is_some() {
            control::count(survey, (job, &mut scores), &readings, rival);
        }
        self.is_fleeting |= is_urgent || !old.is_empty() || control.is_some();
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
        if job.canary.is_none() && self.of_program() == Case::Proved && self.needs_no_excuse(new) {
            let is_read = |it: &&Replica| {
                survey
                    .digest(it.host)
                    .is_some_and(|digest| !digest.unverified.contains(&it.task.id))
            };
            self.watch.proof =
                if new.iter().any(is_read) { Proof::Proved } else { Proof::Unjudged };
        }
    }

    /// Whether a proof holds without the excuses. They drop only readings with misses, so what is left of
    /// a bad version's can look clean.
    fn needs_no_excuse(&self, new: &[&Replica]) -> bool {
        let Some(quantile) = self.quantile else { return false };
        let all = new.iter().map(|it| it.totals()).fold(Totals::default(), Totals::beside);
        all.missed <= self.all().missed
            || all.clean >= requests_needed(quantile)
            || judge(&all, &self.watch.baseline, quantile) == Case::Proved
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
        let case = judge(&self.all(), &self.presumed.unwrap_or(self.watch.baseline), quantile);
        if is_common { case } else { case.min(Case::Likely) }
    }

    /// Whether the program misses enough to call for a control, with no regard to excuses.
    pub(crate) fn is_suspected(&self) -> bool {
        let counts = self.scores.as_ref().zip(self.quantile);
        self.watch.proof == Proof::Unproved
            && counts.is_some_and(|(it, at)| control::is_suspected(it, self.watch.baseline, at))
    }

    pub(crate) fn contest(&self) -> Contest {
        self.scores.as_ref().map(Contest::of).unwrap_or_default()
    }

    pub(crate) fn loses_to_control(&self) -> bool {
        let counts = self.scores.as_ref().zip(self.quantile);
        counts.is_some_and(|(scores, quantile)| control::loses_to_control(scores, quantile))
    }

    pub(crate) fn scores(&self) -> Option<Arc<Scores>> {
        self.scores.clone().map(Arc::new)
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
        describe(&self.all(), &self.watch.baseline, "the old replicas")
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
                    || now.control.map(|it| it.0) != logged.control.map(|it| it.0)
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

/// What the job's program will be compared with, once the `old` replicas have gone. Its good run is that
/// of the busiest of them, and its bad seconds include those of a cold start.
fn next_baseline(job: &Job, scores: &Scores, old: &[&Replica], quantile: Quantile) -> Totals {
    let (seen, kept) =
        (baseline(scores.past, scores.beside, quantile), job.current.watch().baseline);
    let before = job.stable().map(Release::watch).unwrap_or_default();
    // A few requests of a program that is itself on trial do not lower the bar.
    let is_slight = before.proof == Proof::Unproved
        && seen.requests < LEAST_REQUESTS.min(before.baseline.requests)
        && scores.beside.bad_seconds == 0;
    if is_slight {
        return before.baseline;
    }
    let runs = old.iter().map(|it| it.totals()).chain([kept]);
    let busiest = runs.max_by_key(|it| it.clean.checked_div(it.clean_seconds.into()));
    let Totals { clean, clean_seconds, .. } = busiest.unwrap_or_default();
    let bad_seconds = scores.past.bad_seconds;
    if seen.requests > 0 { Totals { clean, clean_seconds, bad_seconds, ..seen } } else { kept }
}

/// An agent's totals go with it. A program that was proved has kept its promise, or matched its own baseline.
fn presumed_baseline(job: &Job, watch: &Watch, quantile: Quantile) -> Option<Totals> {
    let before = job.previous_template()?;
    let is_lost = watch.baseline.requests < LEAST_REQUESTS && watch.baseline.missed == 0;
    let is_comparable = before.spec.template.promise == job.spec().template.promise;
    let Watch { proof, baseline, .. } = before.watch();
    let requests = baseline.requests.max(requests_needed(quantile));
    (is_lost && is_comparable && proof == Proof::Proved).then_some(if baseline.missed > 0 {
        baseline
    } else {
        Totals { requests, ..baseline }
    })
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

impl Survey<'_> {
    /// The replica's crashes after a spell of work, and its age.
    pub(crate) fn lives_of(&self, Replica { task, host, .. }: &Replica) -> Lives {
        let crashes = self.digest(host).and_then(|it| it.supervised.crashes.get(&task.id));
        let crashes = crashes.copied().unwrap_or(0).into();
        Lives { crashes, seconds: self.since(task.assigned).as_secs().max(1) }
    }
}
