//! Judges how a promise is doing.

use std::time::Duration;

use tailbound_ledger::{Host, Job, Release, Rollout, Standing};
use tailbound_model::{Promise, PromiseState};
use tailbound_wire::{BudgetState, Doubt, ErrorBudget, Resident, Tail};

use crate::{
    Survey,
    capacity::{Model, even_rate},
    measured::{Outcomes, Replica},
    placement::USE_TOLERANCE,
};

/// How the reason begins, of a promise that is unmeasured only because it is idle.
pub const NO_REQUESTS: &str = "no requests arrive";
/// A promise is on probation until a replica has served this many windows after its warm-up.
const PROBATION_WINDOWS: u32 = 5;
/// A service with no ready replica is broken, unless its version is younger than this and has yet to roll out.
const START_GRACE: Duration = Duration::from_secs(60);
/// Traffic this many times the promised rate, and three standard deviations more, is over it.
const RATE_TOLERANCE: f64 = 1.05;
/// A tail above this share of its target is at risk.
const RISKY_TAIL: f32 = 0.9;
/// Below this share of replicas measured, the service as a whole is unmeasured.
const MIN_COVERAGE: f64 = 0.9;
/// A smaller share of failed requests is not worth a mention.
const NOTABLE_FAILURES: f32 = 0.0005;
/// Breaching replicas that carry this share of the traffic break the promise as a whole.
const BROKEN_SHARE: f64 = 0.05;

/// How a job's promise is doing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Assessment {
    /// Absent for a job with no promise, or a stopped one.
    pub state: Option<PromiseState>,
    /// The evidence, as a sentence.
    pub reason: String,
    /// Whether its replicas stay over target, at whatever rate.
    pub over_target: bool,
    /// The worst replica's recent tail, as a share of its target.
    pub tail: Option<f32>,
    /// Requests in the latest window, over all measured replicas.
    pub rate: f64,
    /// Replicas that may get traffic.
    pub ready: u32,
}

fn requests(replica: &Replica) -> f64 {
    replica.measured.map_or(0.0, |(resident, _)| resident.requests.into())
}

fn outcomes(replica: &Replica) -> Outcomes {
    replica.measured.map(|(_, usage)| usage.breach.outcomes).unwrap_or_default()
}

fn is_blind(resident: &Resident) -> bool {
    resident.tail == Tail::Unmeasured || resident.doubt.is_some_and(Doubt::is_blind)
}

/// The least traffic to the whole service with which its breaching replicas have been over target.
fn rate_of_breach(replicas: &[Replica]) -> f64 {
    let least = |replica: &Replica| replica.measured?.1.breach.least_rate.map(f64::from);
    let breaching: Vec<f64> = replicas.iter().filter_map(least).collect();
    let as_it_is: f64 = replicas.iter().map(|it| least(it).unwrap_or(requests(it))).sum();
    // The others' traffic may have risen since.
    let if_even = breaching.iter().sum::<f64>() / breaching.len() as f64 * replicas.len() as f64;
    if breaching.is_empty() { as_it_is } else { as_it_is.min(if_even) }
}

/// Whether `rate` is above the `promised` one, beyond chance.
pub(crate) fn is_over_rate(rate: f64, promised: f64) -> bool {
    rate > promised * RATE_TOLERANCE + 3.0 * promised.sqrt()
}

/// Traffic above the promised rate excuses a breach only while the promised rate is still served in
/// time, and not if the breach began without it, or if that cannot be seen. Both are told.
fn allow_for_rate(
    (state, reason): (PromiseState, String),
    promise: &Promise,
    replicas: &[Replica],
    served: f64,
    refused: f64,
) -> (PromiseState, String) {
    let (promised, rate) = (promise.rate as f64, served + refused);
    let is_over = |rate| is_over_rate(rate, promised);
    if !is_over(rate) {
        return (state, reason);
    }
    let shed = if refused >= 0.5 {
        format!(", of which proxies refuse {refused:.0}")
    } else {
        String::new()
    };
    let traffic = format!("{rate:.0} requests a second arrive{shed}, and {promised} were promised");
    let good: f64 = replicas.iter().map(|replica| f64::from(outcomes(replica).good)).sum();
    let may_fail_unseen = replicas.iter().any(|it| it.doubt().is_some_and(Doubt::hides_errors));
    match state {
        _ if may_fail_unseen || state == PromiseState::Unmeasured => {
            (state, format!("{reason}; {traffic}"))
        }
        PromiseState::Broken if good * RATE_TOLERANCE < promised => {
            (state, format!("{reason}; {traffic}, but only {good:.0} are answered in time"))
        }
        PromiseState::Broken if !is_over(rate_of_breach(replicas)) => {
            (state, format!("{reason}; {traffic}, but it was over target within that rate too"))
        }
        PromiseState::Broken | PromiseState::AtRisk => {
            (PromiseState::OverRate, format!("{traffic}; {reason}"))
        }
        _ => (PromiseState::OverRate, traffic),
    }
}

impl<'a> Survey<'a> {
    /// Judges the job's promise on the hosts' digests, and on what its callers report.
    pub fn assess(&self, job: &'a Job) -> Assessment {
        self.assess_replicas(job, || self.replicas(job))
    }

    /// Each measured replica's recent requests a second, and how many of them were late or failed.
    pub fn misses_by_replica(&self, job: &'a Job) -> Vec<(&'a tailbound_ledger::Task, [f64; 2])> {
        let measured = self.replicas(job).into_iter().filter(|it| it.measured.is_some());
        let each = measured.map(|replica| {
            let Outcomes { good, late, failed, .. } = outcomes(&replica);
            (replica.task, [good + late + failed, late + failed].map(f64::from))
        });
        each.collect()
    }

    pub(crate) fn assess_replicas(
        &self,
        job: &'a Job,
        replicas: impl FnOnce() -> Vec<Replica<'a>>,
    ) -> Assessment {
        let Some(promise) = job.spec().template.promise.as_ref().filter(|_| !job.stopped) else {
            return Assessment::default();
        };
        let mut replicas = replicas();
        replicas.retain(|replica| replica.is_ready() || replica.is_breaching());
        let tail = replicas.iter().filter_map(Replica::tail).reduce(f32::max);
        let rate = replicas.iter().map(requests).sum();
        let verdict = self.hear_callers(job, self.judge(job, &replicas, rate));
        let over_target = verdict.0 == PromiseState::Broken && !replicas.is_empty();
        let verdict = self.weigh_evidence(job, promise, &replicas, verdict);
        let refused = self.callers_of_job(job).map_or(0.0, |it| it.refused_rate);
        let verdict = allow_for_rate(verdict, promise, &replicas, rate, refused);
        let (state, mut reason) = match (verdict, self.proxy_silence(job)) {
            (verdict, None) => verdict,
            ((state, reason), Some((silence, true))) if state != PromiseState::Broken => {
                (PromiseState::AtRisk, format!("{silence}; {reason}"))
            }
            ((state, reason), Some((silence, _))) => (state, format!("{reason}; {silence}")),
        };
        if let Some((task, doubt)) = replicas.iter().find_map(|it| Some((it.task, it.doubt()?))) {
            reason += &format!("; task {} is in doubt, since {doubt}", task.id);
        }
        if let Some(gain) = self.gain_of_more_replicas(job, &replicas) {
            reason += &format!("; {gain}");
        }
        let ready = replicas.iter().filter(|replica| replica.is_ready()).count() as u32;
        Assessment { state: Some(state), reason, over_target, tail, rate, ready }
    }

    /// Callers can only make a state worse, since other clients may reach the replicas without a router.
    fn hear_callers(
        &self,
        job: &Job,
        (state, reason): (PromiseState, String),
    ) -> (PromiseState, String) {
        match self.callers_verdict(job) {
            None => (state, reason),
            Some((_, theirs)) if state == PromiseState::Broken => {
                (state, format!("{reason}; {theirs}"))
            }
            Some((PromiseState::Unmeasured, theirs)) if state != PromiseState::Holding => {
                (state, format!("{reason}; {theirs}"))
            }
            Some((state, theirs)) => (state, format!("{theirs}; at its hosts, {reason}")),
        }
    }

    /// Meeting a target at today's rate is not yet holding it at the promised one.
    fn weigh_evidence(
        &self,
        job: &'a Job,
        promise: &Promise,
        replicas: &[Replica],
        (state, reason): (PromiseState, String),
    ) -> (PromiseState, String) {
        if state == PromiseState::Broken || replicas.is_empty() {
            return (state, reason);
        }
        if let Some((_, lack)) = self.chain_shortfall(job) {
            let state =
                if state == PromiseState::Holding { PromiseState::Probation } else { state };
            return (state, format!("{reason}; {lack}"));
        }
        // Until a canary serves, the promise rests on the old version alone.
        let serves_alone = |old: &&Release| {
            old.spec.template.promise.as_ref() == Some(promise)
                && replicas.iter().all(|it| it.task.revision == old.revision)
        };
        let release = job.baseline().filter(serves_alone).unwrap_or(&job.current);
        let (count, model) = (job.current.replicas.max(release.replicas), Model::of(release));
        let (rate, cores) = (even_rate(promise, count), Self::least_host(replicas.iter()));
        let is_supported = model.is_some_and(|model| {
            model.supports(promise.rate as f32 / self.together(job, model, count, cores), cores)
        });
        let is_vouched = is_supported && job.vouched >= Some(release.version);
        if is_vouched && state != PromiseState::Probation {
            let needed = model.and_then(|model| model.cores(rate)).map_or(0.0, |cores| cores.low);
            let needed = |replica: &Replica| needed / Self::worth(replica.host);
            let is_short = |it: &&Replica| {
                needed(it) > USE_TOLERANCE * it.task.size.cpu.cores() as f32 && it.has_neighbours()
            };
            return match replicas.iter().find(is_short).filter(|_| state == PromiseState::Holding) {
                Some(short @ Replica { task, .. }) => {
                    let (id, cores, held) = (task.id, needed(short), task.size.cpu);
                    let lack = format!(
                        "the promised rate takes {cores:.2} cores, and task {id} has {held}"
                    );
                    (PromiseState::AtRisk, format!("{reason}; {lack}"))
                }
                None => (state, reason),
            };
        }
        let is_ruled_out =
            |model: &Model| model.cpu_ceiling(cores).is_some_and(|(most, _)| rate > most);
        if let Some(model) = model.filter(|model| !is_supported && is_ruled_out(model)) {
            return (PromiseState::Broken, self.out_of_reach([job.spec(); 2], model, count, cores));
        }
        let mut reason = format!("{reason}; {}", self.proven_so_far(job, model, cores));
        match job.blocked.as_ref() {
            _ if !is_supported || is_vouched => {}
            Some(blocked) => reason += &format!("; it lacks the room for that: {blocked}"),
            None if state != PromiseState::Holding => {}
            None => reason += "; the CPU for that is reserved once it has warmed up",
        }
        (if state == PromiseState::Holding { PromiseState::Probation } else { state }, reason)
    }

    /// The state that its latency alone would give it.
    fn judge(&self, job: &'a Job, replicas: &[Replica], rate: f64) -> (PromiseState, String) {
        let count = replicas.len();
        if count == 0 {
            let young = self.since(job.declared) < START_GRACE + job.spec().template.warmup
                || job.current.untested;
            let state = if young && job.rollout != Rollout::Complete && job.failed_version.is_none()
            {
                PromiseState::Probation
            } else {
                PromiseState::Broken
            };
            let cause = self.hindrance(job).map(|cause| format!(": {cause}"));
            return (state, format!("no replica is ready{}", cause.unwrap_or_default()));
        }
        let breaching: Vec<_> = replicas.iter().filter(|replica| replica.is_breaching()).collect();
        if let Some(example) = breaching.first() {
            let traffic: f64 = breaching.iter().map(|replica| requests(replica)).sum();
            let share = (traffic / rate.max(1.0)).max(breaching.len() as f64 / count as f64);
            let state =
                if share >= BROKEN_SHARE { PromiseState::Broken } else { PromiseState::AtRisk };
            let Outcomes { late, failed, .. } = outcomes(example);
            let fault = if failed > late { "keep failing requests" } else { "stay over target" };
            let reason =
                format!("{} of {count} replicas {fault}; {}", breaching.len(), describe(example));
            return (state, reason);
        }
        let measured = replicas.iter().filter_map(|replica| replica.measured);
        let measured: Vec<_> = measured.filter(|(resident, _)| !is_blind(resident)).collect();
        let settled = measured.iter().any(|(_, usage)| usage.windows >= PROBATION_WINDOWS)
            || replicas.iter().any(|replica| self.is_veteran(job, replica));
        // A replica that has only just become ready is in no digest yet.
        let due =
            replicas.iter().filter(|replica| self.since(replica.task.since).as_secs() >= 3).count();
        let silent = replicas.iter().find(|replica| self.has_fallen_silent(replica.host));
        if silent.is_none() && (measured.len() as f64) < MIN_COVERAGE * due as f64 {
            let reason =
                format!("only {} of {count} replicas have fresh measurements", measured.len());
            return (PromiseState::Unmeasured, reason);
        }
        if let Some(reason) = silent.into_iter().chain(replicas).find_map(|it| self.unheard(it)) {
            return (PromiseState::AtRisk, reason);
        }
        if let Some(reason) = self.unreplaced(job, count) {
            return (PromiseState::AtRisk, reason);
        }
        if !settled {
            let reason = format!(
                "it has not yet served {PROBATION_WINDOWS} seconds of traffic after its warm-up"
            );
            return (PromiseState::Probation, reason);
        }
        match (self.judge_slack(job, replicas), self.piled_up(job, replicas)) {
            ((PromiseState::Holding, _), Some(reason)) => (PromiseState::AtRisk, reason),
            (verdict, _) => verdict,
        }
    }

    /// Whether it may have served its probation before this server began to count its windows.
    fn is_veteran(&self, job: &Job, replica: &Replica) -> bool {
        let probation = job.spec().template.warmup + Duration::from_secs(PROBATION_WINDOWS.into());
        job.vouched == Some(job.current.version) && self.since(replica.task.since) > probation
    }

    /// A server that has only just started has heard no host, and that says nothing of them.
    fn has_fallen_silent(&self, host: &Host) -> bool {
        self.known_age(host).is_some() && self.fresh(host).is_none()
    }

    /// Says so if nothing is known of the requests that `replica` may be getting.
    fn unheard(&self, replica: &Replica) -> Option<String> {
        let Replica { task, host, measured } = replica;
        let cause = match measured {
            Some((resident, _)) if is_blind(resident) => "its requests cannot be timed".into(),
            None => format!("its host {}", self.silence(host)?),
            _ => return None,
        };
        Some(format!("task {} on {} may be getting traffic, and {cause}", task.id, host.name()))
    }

    /// A lost host's replica keeps its endpoint for as long as the `ready` ones may be too few.
    fn unreplaced(&self, job: &'a Job, ready: usize) -> Option<String> {
        let wanted = job.current.replicas as usize;
        let mut tasks = (ready < wanted).then(|| self.ledger.tasks_of(job))?;
        let (task, host) =
            tasks.find(|(task, host)| task.was_ready() && host.standing == Standing::Lost)?;
        let cause = self.hindrance(job).map(|cause| format!(": {cause}")).unwrap_or_default();
        Some(format!(
            "{ready} of {wanted} replicas are ready, and task {} on {}, which is lost, may still be \
             getting traffic{cause}",
            task.id,
            host.name()
        ))
    }

    /// What keeps a replica from starting, or from having room.
    fn hindrance(&self, job: &'a Job) -> Option<&'a str> {
        let trouble = self.ledger.tasks_of(job).find_map(|(task, _)| task.trouble());
        trouble.or(job.blocked.as_deref())
    }

    fn judge_slack(&self, job: &'a Job, replicas: &[Replica]) -> (PromiseState, String) {
        let tails = replicas.iter().filter_map(|replica| Some((replica, replica.tail()?)));
        let Some((worst, tail)) = tails.max_by(|a, b| a.1.total_cmp(&b.1)) else {
            let is_doubted = replicas.iter().any(|it| it.doubt().is_some());
            let reason = if is_doubted { "no request has been timed" } else { NO_REQUESTS };
            return (PromiseState::Unmeasured, reason.into());
        };
        let now = self.ledger.stamp().steady;
        let may_relapse = |it: &Replica| self.ledger.track(it.task).bouts.may_return(now);
        let is_suspect = |it: &Replica| it.doubt().is_some_and(|doubt| !doubt.is_unexplained());
        let shaky = replicas.iter().find(|it| it.budget() != BudgetState::Within || is_suspect(it));
        let (ready, wanted) = (replicas.len(), job.current.replicas as usize);
        match (shaky, (ready < wanted).then(|| self.hindrance(job)).flatten()) {
            (Some(replica), _) => (PromiseState::AtRisk, describe(replica)),
            _ if tail > RISKY_TAIL => (PromiseState::AtRisk, describe(worst)),
            _ if let Some(replica) = replicas.iter().find(|it| may_relapse(it)) => {
                let reason = format!("{}, but has lately been in breach", describe(replica));
                (PromiseState::AtRisk, reason)
            }
            (_, Some(cause)) => {
                (PromiseState::AtRisk, format!("{ready} of {wanted} replicas are ready: {cause}"))
            }
            _ if self.fleet.in_breach.contains(&job.id) => {
                let reason =
                    format!("late or failed requests are still ending; {}", describe(worst));
                (PromiseState::AtRisk, reason)
            }
            _ if replicas.iter().filter_map(Replica::doubt).any(|it| it != Doubt::Unread) => (
                PromiseState::Unmeasured,
                format!("by the requests that were seen, {}", describe(worst)),
            ),
            _ if replicas.iter().any(|it| it.doubt().is_some()) => {
                let reason = format!("it answers in time, but may be failing; {}", describe(worst));
                (PromiseState::Unmeasured, reason)
            }
            _ => (PromiseState::Holding, describe(worst)),
        }
    }
}

/// One replica's measurements, as a clause.
pub(crate) fn describe(replica: &Replica) -> String {
    let place = format!("task {} on {}", replica.task.id, replica.host.name());
    let Some((resident, _)) = replica.measured else { return format!("{place} is not measured") };
    let outcomes = outcomes(replica);
    let failures = outcomes.failed_share();
    let load = format!("at {} requests a second on {}", resident.requests, resident.cpu);
    if outcomes.failed > outcomes.late && failures >= NOTABLE_FAILURES {
        return format!("{place} failed {:.2}% of its latest requests, {load}", failures * 100.0);
    }
    let load = match failures {
        NOTABLE_FAILURES.. => {
            format!("and {:.2}% of its requests failed, {load}", failures * 100.0)
        }
        _ => load,
    };
    let ErrorBudget { state, bad_share, late_share, seconds, .. } = resident.budget;
    let tail = replica.tail().map_or("no measured tail".into(), |tail| {
        format!("its latest tail at {:.0}% of its target", tail * 100.0)
    });
    if state == BudgetState::Within {
        return format!("{place} has {tail}, {load}");
    }
    let or_worse = if resident.doubt == Some(Doubt::Unanswered) { "failed or " } else { "" };
    format!(
        "{place} has {tail}, {or_worse}was late with {:.2}% of its requests in the last {seconds} s and over \
         target in {:.0}% of its last minute, {load}",
        (late_share - failures).max(0.0) * 100.0,
        bad_share * 100.0,
    )
}
