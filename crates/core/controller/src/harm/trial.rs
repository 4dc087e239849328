//! One experiment: jobs run and stop in random order, until a sequential test says whether they harm.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tailbound_model::{JobId, Mono, Resource, TaskId};

use super::{
    Host, Policy, after,
    caps::Caps,
    seconds,
    watch::{Pair, Watch},
};
use crate::{TICK, sample::Sample};

/// The share of its wealth that a survey bets on each pair.
const STAKE: f64 = 0.85;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Question {
    /// Do these jobs take more than their room, at these rates or any higher?
    #[default]
    Room,
    /// Are more requests late, or nearly, while batch work runs?
    Survey,
    /// Does this share of bad windows go on while these jobs run?
    Stalls(f64),
}

/// How a trial ended.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Verdict {
    pub is_harm: bool,
    /// Whether it took late requests to show that.
    pub by_misses: bool,
    pub evidence: f64,
    /// The mean of its pairs.
    pub pair: Pair,
}

#[derive(Debug)]
pub(super) struct Trial {
    pub task: TaskId,
    pub jobs: Vec<JobId>,
    pub question: Question,
    pub is_on: bool,
    /// When the jobs last ran.
    pub ran: Mono,
    /// When the slice began, if it has.
    pub since: Option<Mono>,
    pub run: Run,
}

/// The slices at one set of rates.
#[derive(Debug, Default)]
pub(super) struct Run {
    slice: Sample,
    /// The pair's slices so far: off, and on.
    pub slices: [Option<Sample>; 2],
    /// Over the pairs at these rates: their number, and the sums of their rises and evidence.
    pairs: f64,
    rises: f64,
    evidence: f64,
    /// The logarithm of what a survey has won.
    winnings: f64,
}

impl Trial {
    pub fn new(task: TaskId, jobs: Vec<JobId>, question: Question) -> Self {
        let (is_on, run) = (matches!(question, Question::Stalls(_)), Run::default());
        Self { task, jobs, question, is_on, ran: Mono(0), since: None, run }
    }

    /// The seconds by which the effect of a change may trail it.
    pub fn lag(&self, policy: &Policy, caps: &Caps) -> f64 {
        let writes = self.jobs.iter().any(|it| caps.all[it].resource == Resource::Disk);
        if writes { policy.disk_lag } else { TICK.as_secs_f64() / 2.0 }
    }

    /// Takes a tick, and returns the verdict once there is one.
    pub fn step(
        &mut self,
        policy: &Policy,
        host: &Host,
        watch: &Watch,
        caps: &mut Caps,
    ) -> Option<Verdict> {
        let (now, service, lag) = (host.now, &host.services[&self.task], self.lag(policy, caps));
        let run = &mut self.run;
        run.slice =
            if self.since.is_some() { std::mem::take(&mut run.slice) } else { Sample::default() };
        let (since, mut is_last) = (*self.since.get_or_insert(now), true);
        self.ran = if self.is_on { now } else { self.ran };
        for (id, cap) in caps.all.iter_mut().filter(|(id, _)| self.jobs.contains(id)) {
            let used = host.jobs[id].history.mean(since, now).of(cap.resource);
            cap.used = if self.is_on && now > since { used } else { cap.used };
            is_last &= !cap.holds_back(host, *id);
        }
        if let Question::Stalls(before) = self.question {
            let after = (before / 8.0).max(watch.spending.own.share()).min(before / 2.0);
            run.evidence += watch.spending.latest.evidence(before, after);
            let is_harm = run.evidence > policy.proof() / 3.0;
            let is_over = is_harm
                || seconds(since, now) > policy.longest_wait
                || run.evidence < -0.7 * policy.proof();
            return is_over.then(|| self.verdict(is_harm, Pair::default()));
        }
        // A writer's last step is long, since it may do no harm until it syncs.
        let (share, least) = match self.question {
            Question::Survey => (1.0, 3.0 * policy.shortest_sample),
            _ => (0.5, if self.is_on && is_last && run.pairs == 0.0 { 5.0 * lag } else { 0.0 }),
        };
        run.slice.add(now, (after(since, lag), now + TICK), service);
        let is_complete = run.slice.is_complete(policy, share) && seconds(since, now) >= least;
        if !is_complete && seconds(since, now) < 2.0 * policy.longest_sample {
            return None;
        }
        (self.since, run.slices[usize::from(self.is_on)]) =
            (Some(now), Some(std::mem::take(&mut run.slice)));
        self.weigh(policy, host, watch, caps, is_last)
    }

    /// Takes a slice that has ended, and chooses the next. No job was held back if it `is_last`.
    fn weigh(
        &mut self,
        policy: &Policy,
        host: &Host,
        watch: &Watch,
        caps: &mut Caps,
        is_last: bool,
    ) -> Option<Verdict> {
        let (now, service, run) = (host.now, &host.services[&self.task], &mut self.run);
        let [Some(off), Some(on)] = &run.slices else {
            self.is_on = !self.is_on;
            return None;
        };
        let Some(mut pair) = watch.pair(policy, service, on, off) else {
            return Some(Verdict::default());
        };
        // A task that is swamped either way shows nothing, and its device must not get more for that.
        if off.level(service) > Some(0.0)
            && self.jobs.iter().any(|it| service.waits_for(caps.all[it].resource))
        {
            caps.all
                .iter_mut()
                .filter(|(id, _)| self.jobs.contains(id))
                .for_each(|(_, cap)| cap.used = 0.0);
            return Some(Verdict::default());
        }
        (run.pairs, run.rises) = (run.pairs + 1.0, run.rises + pair.rise);
        let is_survey = self.question == Question::Survey;
        pair.room = if is_survey { policy.least_effect } else { pair.room };
        // No one pair decides, since the task may have had trouble of its own.
        run.evidence += pair.evidence(policy).min(0.7 * policy.proof());
        pair.rise = run.rises / run.pairs;
        let (doubt, line) = (
            f64::from(is_last) * pair.noise / run.pairs.sqrt(),
            (pair.room * if is_last { 1.0 } else { 0.9 }).ln_1p(),
        );
        let is_harm = run.evidence >= policy.proof() && pair.rise >= line;
        let mut goes_on =
            pair.rise + doubt > line.max(pair.noise / 2.0) && run.pairs < policy.most_pairs;
        if is_survey && !is_harm {
            // The order is random, so with no effect this bet is fair whatever the noise.
            let (on, off) = (on.strain(service), off.strain(service));
            run.winnings += (STAKE * (on - off) / (on + off + policy.least_strain)).ln_1p();
            if run.winnings >= 0.75 * policy.proof() {
                return Some(Verdict {
                    is_harm: true,
                    by_misses: true,
                    evidence: run.winnings,
                    pair,
                });
            }
            let is_dense = watch.spending.gap(service) < policy.longest_wait / 3.0;
            goes_on |= is_dense
                && (run.pairs < 3.0 || run.winnings > 0.06 * (run.pairs - policy.most_pairs));
        }
        if is_harm || (is_last && !goes_on) {
            return Some(self.verdict(is_harm, pair));
        } else if goes_on {
            let coin = BuildHasherDefault::<DefaultHasher>::new().hash_one(now.0);
            (run.slices, self.is_on) = (Default::default(), coin.is_multiple_of(2));
        } else {
            let growth = (pair.room / pair.rise.exp_m1().max(0.0)).min(policy.growth).max(1.25);
            self.jobs.iter().for_each(|&id| caps.raise(host, id, growth));
            (self.is_on, run.pairs, run.rises, run.evidence) = (true, 0.0, 0.0, 0.0);
        }
        None
    }

    fn verdict(&self, is_harm: bool, pair: Pair) -> Verdict {
        Verdict {
            is_harm,
            by_misses: matches!(self.question, Question::Stalls(_)),
            evidence: self.run.evidence,
            pair,
        }
    }
}
