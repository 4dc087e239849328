//! Teams' quotas of committed CPU and memory.
//!
//! A job's *claim* counts each of its replicas once, whether no task, one or several hold its place.
//! So no grant can raise a claim, and neither a replacement nor a rollout's extra replica is ever
//! checked. Only a new version, a new size and a replica's growth are.

use std::collections::BTreeMap;

use imbl::OrdMap;
use tailbound_model::{JobId, JobKey, JobSpec, Memory, Millicores, Resources, TaskId};

use crate::{Cause, Job, Ledger, Release, Rollout, Task};

const NOTHING: Resources = Resources { cpu: Millicores(0), memory: Memory(0) };

impl Release {
    fn nominal_claim(&self) -> Resources {
        if self.spec.template.class.is_committed() { self.size() * self.replicas } else { NOTHING }
    }
}

impl Job {
    /// Whether this new version undoes an unfinished rollout, which no quota may prevent.
    pub fn is_rescued_by(&self, spec: &JobSpec, cause: Cause) -> bool {
        // A change of size alone keeps no room to go back, so another job may have taken it.
        let way_back = self.way_back().filter(|stable| self.current.runs_otherwise_than(stable));
        cause == Cause::Rollback && way_back.is_some_and(|stable| *stable.spec == *spec)
    }

    fn way_back(&self) -> Option<&Release> {
        self.stable().filter(|_| matches!(self.rollout, Rollout::Rolling | Rollout::Failed))
    }
}

impl Ledger {
    /// What `job` counts against its team's quota.
    pub fn claim(&self, job: &Job) -> Resources {
        self.claim_with(job, &job.current, None)
    }

    /// The largest of what `release` needs, what earlier versions still run, and what a rollback of
    /// an unfinished rollout would need. One task may be taken as `resized`.
    fn claim_with(
        &self,
        job: &Job,
        release: &Release,
        resized: Option<(TaskId, Millicores)>,
    ) -> Resources {
        if job.stopped {
            return NOTHING;
        }
        let (mut grown, mut outgoing) = (BTreeMap::new(), BTreeMap::new());
        let tasks = self.tasks_of(job).map(|(task, _)| task);
        for task in tasks.filter(|task| task.class.is_committed() && !task.is_stopping()) {
            let cpu = resized.filter(|it| it.0 == task.id).map_or(task.size.cpu, |it| it.1);
            let (places, amount) = if task.revision != release.revision {
                (&mut outgoing, Resources { cpu, ..task.size })
            } else if cpu > release.cpu && task.index < release.replicas {
                (&mut grown, Resources { cpu: cpu - release.cpu, ..NOTHING })
            } else {
                continue;
            };
            let place = places.entry(task.index).or_insert(NOTHING);
            *place = amount.at_least(*place);
        }
        let way_back = job.way_back().filter(|stable| release.runs_otherwise_than(stable));
        (release.nominal_claim() + grown.into_values().sum())
            .at_least(outgoing.into_values().sum())
            .at_least(way_back.map_or(NOTHING, Release::nominal_claim))
    }

    fn has_quota(&self, team: &str) -> bool {
        self.team(team).is_ok_and(|team| team.limits.has_quota())
    }

    pub(crate) fn count_claims(&self, team: &str) -> OrdMap<JobId, Resources> {
        if !self.has_quota(team) {
            return OrdMap::new();
        }
        let services = self.tended_from(JobId(0)).filter(|job| !job.spec().shape.is_batch());
        let jobs = services.filter(|job| job.name().team() == team);
        jobs.map(|job| (job.id, self.claim(job))).filter(|(_, claim)| *claim != NOTHING).collect()
    }

    /// Brings the team's record of the job's claim up to date.
    pub(crate) fn recount_claim(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let team = self.team_of(job);
        if !team.limits.has_quota() {
            return;
        }
        let claim = (!job.spec().shape.is_batch()).then(|| self.claim(job));
        let claim = claim.filter(|claim| *claim != NOTHING);
        if team.claims.get(&id) != claim.as_ref() {
            let claims = &mut self.owner_mut(id).claims;
            *claims = claims.alter(|_| claim, id);
        }
    }

    /// Whether the quota lets `job` have `replicas` of `cpu` each. If not, gives the numbers.
    pub fn check_size(&self, job: &Job, cpu: Millicores, replicas: u32) -> Result<(), String> {
        let release = || Release { cpu, replicas, ..job.current.clone() };
        self.check_claim(job.name(), || self.claim_with(job, &release(), None))
    }

    /// As [`Self::check_size`], for one replica.
    pub fn check_resize(&self, task: &Task, cpu: Millicores) -> Result<(), String> {
        let job = &self.jobs[&task.job];
        self.check_claim(job.name(), || self.claim_with(job, &job.current, Some((task.id, cpu))))
    }

    /// Whether the job `name` may come to have this `claim`. A team that is over its quota, because
    /// that was lowered, may still make any change that needs no more.
    pub fn check_claim(
        &self,
        name: &JobKey,
        claim: impl FnOnce() -> Resources,
    ) -> Result<(), String> {
        let Some(team) = self.team(name.team()).ok().filter(|team| team.limits.has_quota()) else {
            return Ok(());
        };
        let held = self.job_named(name.as_str()).and_then(|job| team.claims.get(&job.id));
        let (held, claim) = (held.copied().unwrap_or(NOTHING), claim());
        let others = team.claims.values().copied().sum::<Resources>() - held;
        let cpu = excess("cpu", team.limits.cpu, [others.cpu, held.cpu, claim.cpu]);
        let memory =
            excess("memory", team.limits.memory, [others.memory, held.memory, claim.memory]);
        let (flags, numbers): (Vec<_>, Vec<_>) = cpu.into_iter().chain(memory).unzip();
        if flags.is_empty() {
            return Ok(());
        }
        Err(format!(
            "{name} needs {}. Shrink or stop a job, or ask an admin to run `tailbound team set {} {}`",
            numbers.join("; and it needs "),
            name.team(),
            flags.join(" ")
        ))
    }
}

/// The flag that raises one quota, and the numbers by which a claim passes it.
fn excess<T>(
    flag: &str,
    quota: Option<T>,
    [others, held, claim]: [T; 3],
) -> Option<(String, String)>
where
    T: Copy + Ord + std::fmt::Display + std::ops::Sub<Output = T>,
{
    let quota = quota.filter(|quota| claim > held && claim > *quota - others)?;
    let left = quota - others;
    let numbers = format!(
        "{claim}, but its team's quota is {quota}, and the team's other jobs hold {others}, which leaves {left}"
    );
    Some((format!("--{flag} N"), numbers))
}
