//! What follows from an alarm, a check and a trial.

use tailbound_model::{Resource, TaskId};
use tailbound_wire::Ground;

use super::{
    Host, Search,
    check::Check,
    seconds,
    trial::{Question, Trial, Verdict},
    watch::{Capped, Pair},
};
use crate::{TICK, notices::Topic, sample::Sample};

impl Search {
    /// How far experiments that found nothing have overdrawn their share.
    fn debt(&self) -> f64 {
        (self.cost / self.policy.savings - 0.5).max(0.0)
    }

    /// Starts a check. The more that experiments have cost, the longer a task must have been ill.
    pub(super) fn on_alarm(&mut self, host: &Host, task: TaskId, alarm: Sample) -> Option<Check> {
        let (now, policy, watch, service) =
            (host.now, &self.policy, &self.watches[&task], &host.services[&task]);
        let just_ran =
            |it: &Trial| seconds(it.ran, now) < policy.shortest_sample + it.lag(policy, &self.caps);
        let is_narrow =
            self.trial.as_ref().is_some_and(|it| it.question == Question::Room && just_ran(it));
        // A survey is waiting for just such slices.
        let is_survey = self.trial.as_ref().is_some_and(|it| it.question == Question::Survey);
        let wait = if is_survey { policy.patience / 4.0 } else { self.debt().min(policy.patience) };
        let is_due = match watch.not_batch {
            Some(at) => seconds(at, now) > policy.retry && self.cost < policy.savings,
            None => is_narrow || watch.ill.is_some_and(|since| seconds(since, now) >= wait),
        };
        if watch.not_batch.is_none() {
            self.caps.cut(policy, host, service.spec.job, [1.0, policy.cut.powi(2)]);
        }
        is_due.then(|| Check::new(now, task, service, alarm, is_narrow))
    }

    pub(super) fn on_check(
        &mut self,
        host: &mut Host,
        check: &Check,
        recovered: bool,
    ) -> Option<()> {
        let (now, policy, task, service) =
            (host.now, self.policy, check.task, &host.services[&check.task]);
        self.disregard_until(now - TICK);
        self.trial.iter_mut().for_each(|trial| trial.since = None);
        host.tell(
            if recovered { Topic::Frozen } else { Topic::NotBatch },
            service,
            &check.alarm.requests,
        );
        let watch = self.watches.get_mut(&task)?;
        watch.not_batch = (!recovered).then_some(now);
        if !recovered {
            self.trial = None;
            self.caps.all.retain(|_, cap| cap.proof.is_some() || cap.resource != Resource::Cache);
            return None;
        }
        let before = if check.before.requests.is_empty() { &check.alarm } else { &check.before };
        let pair = watch.pair(&policy, service, before, &check.after)?;
        let evidence = pair.evidence(&policy).clamp(0.0, policy.proof());
        if check.is_narrow {
            // Harm through a device often comes as single stalls, and long ones.
            let (trial, stall) = (self.trial.as_ref()?, check.alarm.tail(&policy, service).ln());
            let is_device =
                trial.jobs.iter().all(|it| service.waits_for(self.caps.all[it].resource));
            watch.suspicion +=
                if is_device { evidence.max(policy.proof() / 2.0) + stall } else { evidence };
            let trial = self
                .trial
                .take_if(|_| watch.suspicion >= watch.needed(&policy, watch.fruitless - 1.0))?;
            let pair = Pair { rise: pair.rise.max(stall + pair.slack.ln_1p()), ..pair };
            let found = Verdict {
                is_harm: true,
                by_misses: true,
                evidence: std::mem::take(&mut watch.suspicion),
                pair,
            };
            return self.on_harm(host, task, &trial.jobs, found);
        }
        let needed = watch.needed(&policy, watch.fruitless);
        let had_cause = evidence > policy.proof() / 2.0
            && self.caps.cut(&policy, host, service.spec.job, [policy.cut; 2]);
        watch.suspicion += evidence;
        if watch.suspicion >= needed {
            let is_again = watch.fruitless > 0.5;
            watch.most = Some(pair.room * if is_again { 0.5 } else { 1.0 });
            (watch.suspicion, watch.fruitless, self.trial) =
                (0.0, watch.fruitless + f64::from(!had_cause), None);
            let share = pair.room / pair.rise.exp_m1().max(pair.room) / 2.0;
            let mut jobs = self.caps.suspect(&policy, host, service, share);
            // The users of a device that it waits for are tried by themselves, unless that has failed.
            let is_user = |id: &_| service.waits_for(self.caps.all[id].resource);
            if !is_again && jobs.iter().any(is_user) {
                let others: Vec<_> = jobs.extract_if(.., |id| !is_user(id)).collect();
                self.caps.all.retain(|id, _| !others.contains(id));
            }
            // A cliff costs a window for each group that is tried, so a clear freeze stands for that of all.
            let is_clear = !had_cause && needed <= evidence && evidence >= policy.proof();
            self.caps.queue(now, &jobs, is_clear);
        }
        None
    }

    pub(super) fn on_verdict(
        &mut self,
        host: &Host,
        trial: &Trial,
        verdict: Verdict,
    ) -> Option<()> {
        let (now, policy, service) = (host.now, &self.policy, &host.services[&trial.task]);
        if !verdict.is_harm {
            trial.jobs.iter().for_each(|&id| self.caps.pass(now, id));
            return None;
        } else if trial.question != Question::Survey {
            return self.on_harm(host, trial.task, &trial.jobs, verdict);
        }
        // A slowdown can be measured job by job, but stalls must be waited for.
        let (watch, jobs) =
            (self.watches.get_mut(&trial.task)?, self.caps.suspect(policy, host, service, 1.0));
        if verdict.by_misses {
            let question = Question::Stalls((2.0 * watch.spending.recent.share()).clamp(0.1, 0.8));
            for (_, cap) in self.caps.all.iter_mut().filter(|(id, _)| jobs.contains(id)) {
                (cap.question, cap.next) = (question, f64::INFINITY);
            }
        } else {
            watch.most = Some(verdict.pair.rise.exp_m1() / policy.growth);
        }
        self.caps.queue(now, &jobs, true);
        None
    }

    /// Caps the jobs that were found harmful, or has their halves tried.
    fn on_harm(
        &mut self,
        host: &Host,
        task: TaskId,
        jobs: &[tailbound_model::JobId],
        found: Verdict,
    ) -> Option<()> {
        let (policy, service, watch) =
            (&self.policy, &host.services[&task], self.watches.get_mut(&task)?);
        let (luck, pair) = (watch.spending.recent.share(), found.pair);
        let mut before = luck.max(0.1);
        // Neither half of a large group would show a small effect that is spread evenly.
        let is_whole = jobs.iter().all(|it| self.caps.all[it].next.is_infinite());
        let is_spread =
            jobs.len() > 3 && is_whole && !found.by_misses && pair.rise.exp_m1() < 2.0 * pair.room;
        if jobs.len() > 1 && !is_spread {
            for (_, cap) in self.caps.all.iter_mut().filter(|(id, _)| jobs.contains(id)) {
                (cap.victim, cap.rate) =
                    (service.spec.job, if found.by_misses { 0.0 } else { cap.rate });
                cap.step_back(policy);
            }
            self.caps.queue(host.now, jobs, true);
            return None;
        }
        // One cause explains the stalls, so the other jobs need not wait.
        self.caps.all.retain(|id, it| {
            jobs.contains(id) || it.proof.is_some() || it.question == Question::Room
        });
        for &id in jobs {
            let ground = if is_spread { Ground::TotalUse } else { Ground::OwnUse };
            let effect = self.caps.hold(policy, host, (id, ground), (service, luck), found);
            self.cost = self.cost.min(policy.savings);
            if effect >= 1.0 {
                (self.cost, before) = (0.0, 0.8);
            }
            watch.most = if found.by_misses {
                watch.most
            } else {
                Some(watch.most.unwrap_or(effect).min(effect / 2.0))
            };
        }
        let before = watch.capped.map_or(before, |it| it.before.max(before));
        watch.capped =
            Some(Capped { tail: (1.0 + pair.room) / (1.0 + pair.slack), before, no_help: 0.0 });
        (watch.spending.spent, watch.fruitless) = (watch.spending.spent.min(1.0), 0.0);
        None
    }

    /// Keeps the caps to each task's budget, and starts the trial that is due.
    pub(super) fn review(&mut self, host: &Host) {
        let (policy, limit, due) =
            (&self.policy, self.policy.overspent * self.debt().exp2(), self.caps.due(host));
        for (&task, watch) in &mut self.watches {
            let (victim, spending) = (host.services[&task].spec.job, &mut watch.spending);
            let held =
                self.caps.all.iter().filter(|(_, it)| it.victim == victim && it.proof.is_some());
            let runs = held
                .map(|(id, it)| {
                    host.jobs.get(id).is_some_and(|job| {
                        it.rate > policy.first_step * job.unthrottled(it.resource)
                    })
                })
                .max();
            watch.capped = watch.capped.filter(|it| runs.is_some() && it.no_help <= policy.proof());
            if let Some(Capped { tail, before, no_help }) = &mut watch.capped {
                if watch.tail > tail.midpoint(1.0) {
                    *tail = watch.tail;
                    self.caps.cut(policy, host, victim, [policy.cut.sqrt(); 2]);
                }
                let evidence = spending.latest.evidence(*before, *before / 5.0);
                let is_fair = runs == Some(false) && self.trial.is_none();
                *no_help = (*no_help + if is_fair { evidence } else { 0.0 }).max(0.0);
                if *no_help > policy.proof() {
                    self.caps.lift(policy, host.now, victim);
                    self.cost += policy.savings;
                    return (spending.spent, watch.most) = (0.0, None);
                }
            }
            spending.spent = if watch.not_batch.is_some() { 0.0 } else { spending.spent };
            if spending.spent > limit && self.trial.is_none() && due.is_empty() {
                self.caps.cut(policy, host, victim, [policy.cut; 2]);
                (spending.spent, self.trial) =
                    (0.0, Some(Trial::new(task, Vec::new(), Question::Survey)));
            }
        }
        let Some(cap) =
            due.first().filter(|_| self.trial.is_none()).and_then(|it| self.caps.all.get(it))
        else {
            return;
        };
        let Some((&task, watch)) = self.nearest(host, cap.victim) else { return };
        let mut trial = Trial::new(task, due.clone(), cap.question);
        // A newcomer is compared with the time just before, and is stopped only if that raises a doubt.
        if cap.resource != Resource::Cache
            && !self.caps.is_wary(cap.resource)
            && cap.proof.is_none()
            && cap.rate > 0.0
            && !watch.calm.requests.is_empty()
        {
            (trial.is_on, trial.run.slices[0]) = (true, Some(watch.calm.clone()));
        }
        self.trial = Some(trial);
    }
}
