//! Teams' quotas of committed CPU and memory.
//!
//! A job's *claim* counts each of its replicas once, whether no task, one or several hold its place.
//! So no grant can raise a claim, and neither a replacement nor a rollout's extra replica is ever
//! checked. Only a new version, a new size and a replica's growth are. A replica that is no longer wanted
//! counts until it has ended, or its host is lost. Those that pile up through successive versions count on top.

use std::collections::BTreeMap;

use imbl::OrdMap;
use tailbound_model::{
    JobId, JobKey, JobSpec, Memory, Millicores, Resources, Shape, TaskId, Template,
};

use crate::{Cause, Job, Ledger, Release, Rollout, Standing, Task};

const NOTHING: Resources = Resources { cpu: Millicores(0), memory: Memory(0) };

/// The most that any one task holds in each place.
#[derive(Default)]
struct Places(BTreeMap<u32, Resources>);

impl Places {
    fn hold(&mut self, index: u32, amount: Resources) {
        let place = self.0.entry(index).or_insert(NOTHING);
        *place = amount.at_least(*place);
    }

    fn sum(&self) -> Resources {
        self.0.values().copied().sum()
    }
}

impl Release {
    /// Its replicas, with those that wait for its promotion. See [`Ledger::count_until_promotion`].
    pub fn full_count(&self) -> u32 {
        self.replicas.max(self.spec.shape.count())
    }

    fn nominal_claim(&self) -> Resources {
        if self.spec.template.class.is_committed() {
            self.size() * self.full_count()
        } else {
            NOTHING
        }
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

    /// Each job of the `chosen` teams that counts for something, with its claim.
    pub fn claims(&self, chosen: impl Fn(&str) -> bool) -> impl Iterator<Item = (&Job, Resources)> {
        let jobs = self.jobs.values().filter(|job| job.ended.is_none());
        let jobs = jobs.filter(move |job| chosen(job.name().team()));
        jobs.map(|job| (&**job, self.claim(job))).filter(|(_, claim)| *claim != NOTHING)
    }

    /// The largest of what `release` needs, what earlier versions still run, and what a rollback of
    /// an unfinished rollout would need. One task may be taken as `resized`.
    fn claim_with(
        &self,
        job: &Job,
        release: &Release,
        resized: Option<(TaskId, Millicores)>,
    ) -> Resources {
        let size_of = |task: &Task| {
            let cpu = resized.filter(|it| it.0 == task.id).map_or(task.size.cpu, |it| it.1);
            Resources { cpu, ..task.size }
        };
        if job.stopped || job.spec().shape.is_batch() {
            return self.left_over(job, (release, 0, NOTHING), size_of) + self.piled_up(job);
        }
        let (mut grown, mut outgoing) = (Places::default(), Places::default());
        let tasks = self.tasks_of(job).map(|(task, _)| task);
        for task in tasks.filter(|task| task.class.is_committed() && !task.is_stopping()) {
            let size = size_of(task);
            if task.revision != release.revision {
                outgoing.hold(task.index, size);
            } else if size.cpu > release.cpu && task.index < release.replicas {
                grown.hold(task.index, Resources { cpu: size.cpu - release.cpu, ..NOTHING });
            }
        }
        // Until a canary is promoted, any place may be granted a replica of the old version.
        let baseline = job.baseline().filter(|it| it.spec.template.class.is_committed());
        if let Some(old) = baseline.filter(|_| self.counts_teams_tasks()) {
            (0..release.replicas).for_each(|index| outgoing.hold(index, old.size()));
        }
        let way_back = job.way_back().filter(|stable| release.runs_otherwise_than(stable));
        // The places that a canary's file gives up never get a replica of its size.
        let replicas = match release.spec.shape {
            Shape::Service { max_replicas, .. }
                if baseline.is_some() && self.cluster_version() >= 3 =>
            {
                release.replicas.min(max_replicas)
            }
            _ => release.replicas,
        };
        (Release { replicas, ..release.clone() }.nominal_claim() + grown.sum())
            .at_least(outgoing.sum())
            .at_least(way_back.map_or(NOTHING, Release::nominal_claim))
            .at_least(self.left_over(job, (release, release.replicas, grown.sum()), size_of))
            + self.piled_up(job)
    }

    /// The job's committed tasks on hosts that are not lost.
    fn counted_tasks<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Task> {
        let present = self.tasks_of(job).filter(|(_, host)| host.standing == Standing::Present);
        present.map(|it| it.0).filter(|it| it.class.is_committed() && self.counts_teams_tasks())
    }

    /// What the stopping replicas of earlier versions hold, beyond one in each place.
    fn piled_up(&self, job: &Job) -> Resources {
        let (mut first, mut all) = (Places::default(), NOTHING);
        for task in self.counted_tasks(job) {
            if task.is_stopping() && task.assigned_index < job.declared_index {
                first.hold(task.index, task.size);
                all += task.size;
            }
        }
        all - first.sum()
    }

    /// Whether the quota has room for the job's claim, and on top for each replica in a `crowded` place
    /// that may take longer than usual to stop. What the job holds already is no excuse here.
    fn check_stopping(&self, job: &Job, crowded: impl Fn(u32) -> bool) -> Result<(), String> {
        let mut slow = Places::default();
        for task in self.counted_tasks(job).filter(|it| it.is_stopping() && crowded(it.index)) {
            if job.template_of(task).stop_timeout > Template::STOP_TIMEOUT
                && job.failure_of(task.revision).is_none()
            {
                slow.hold(task.index, task.size);
            }
        }
        let (claim, piled) = (self.claim(job), self.piled_up(job));
        self.check_growth(job.name(), Some(claim - piled), || claim + slow.sum())
    }

    /// Refuses a version that adds tasks to those that the job had `before`, if its stopping replicas
    /// leave the quota no room for them. A rollout may double a place, and no more.
    pub(crate) fn check_pile(&self, before: &Self, job: &Job, cause: Cause) -> Result<(), String> {
        if !self.has_quota(job.name().team())
            || self.counted_tasks(job).all(|it| before.task(it.reference()).is_some())
        {
            return Ok(());
        }
        let mut wanted = BTreeMap::<u32, u32>::new();
        for task in self.counted_tasks(job).filter(|it| !it.is_stopping()) {
            *wanted.entry(task.index).or_default() += 1;
        }
        // A rollback must not wait for the end of the very version that it puts back.
        let crowded = |index| cause != Cause::Rollback && wanted.get(&index) > Some(&1);
        self.check_stopping(job, crowded)
            .map_err(|numbers| format!("until its stopping replicas have ended, {numbers}"))
    }

    /// Whether the job's stopping replicas keep quota from other jobs, or from its own next rollout.
    pub fn has_quota_to_free(&self, job: &Job) -> bool {
        if !self.has_quota(job.name().team()) {
            return false;
        }
        let mut settled = job.clone();
        for task in self.counted_tasks(job) {
            if task.is_stopping() || task.index >= job.current.replicas {
                settled.live.remove(&task.id);
            }
        }
        let (held, kept) = (self.claim(job), self.claim(&settled));
        let limits = &self.team_of(job).limits;
        limits.cpu.is_some() && held.cpu != kept.cpu
            || limits.memory.is_some() && held.memory != kept.memory
            || self.check_stopping(job, |_| !job.spec().stops_first()).is_err()
    }

    /// The most that one earlier version still holds, with its replicas that are stopping. `release` has
    /// `kept` places, whose replicas have `grown` by so much.
    fn left_over(
        &self,
        job: &Job,
        (release, kept, grown): (&Release, u32, Resources),
        size_of: impl Fn(&Task) -> Resources,
    ) -> Resources {
        let mut revisions = BTreeMap::<u32, Places>::new();
        for task in self.counted_tasks(job) {
            let is_kept = task.revision == release.revision && task.index < kept;
            if !is_kept {
                revisions.entry(task.revision).or_default().hold(task.index, size_of(task));
            }
        }
        // The version before a scale-down had the kept places too, though perhaps with less CPU.
        let before_scale_down = revisions.remove(&release.revision).map(|surplus| {
            let cpu = surplus.0.values().map(|it| it.cpu).fold(release.cpu, Ord::min);
            surplus.sum() + Resources { cpu, ..release.size() } * kept + grown
        });
        let earlier = revisions.values().map(Places::sum).chain(before_scale_down);
        earlier.fold(NOTHING, Resources::at_least)
    }

    /// Whether the claim of its job may change with what is wanted of `task`.
    pub(crate) fn is_freed_by_a_stop(&self, task: &Task) -> bool {
        let job = &self.jobs[&task.job];
        !self.counts_teams_tasks()
            || task.class.is_committed() && !job.stopped && !job.spec().shape.is_batch()
    }

    /// The count that the job keeps until its canary is promoted, if the quota has no room to add replicas
    /// of the old version. `job` is as it would be `after` a version that added them at once.
    /// That is its count so far, or one place for each canary as far as the quota allows.
    pub fn count_until_promotion(&self, after: &Self, job: &Job, cause: Cause) -> Option<u32> {
        let (before, canaries) = (&self.job(job.id)?.current, job.canary.as_ref()?.replicas);
        let count = before.replicas;
        // A canary with a promise is sized for its part of the traffic among all the replicas.
        let may_wait = job.spec().template.promise.is_none()
            && !job.has_volumes()
            && (cause == Cause::Submit || job.current.replicas <= before.full_count());
        let fits = |replicas: &u32| {
            let release = Release { replicas: *replicas, ..job.current.clone() };
            self.check_claim(job.name(), || after.claim_with(job, &release, None)).is_ok()
        };
        (self.counts_teams_tasks()
            && may_wait
            && count < job.current.replicas
            && !fits(&job.current.replicas))
        .then(|| (count..=canaries).rfind(fits).unwrap_or(count))
    }

    fn has_quota(&self, team: &str) -> bool {
        self.team(team).is_ok_and(|team| team.limits.has_quota())
    }

    pub(crate) fn count_claims(&self, team: &str) -> OrdMap<JobId, Resources> {
        if !self.has_quota(team) {
            return OrdMap::new();
        }
        self.claims(|it| it == team).map(|(job, claim)| (job.id, claim)).collect()
    }

    /// Brings the team's record of the job's claim up to date.
    pub(crate) fn recount_claim(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let team = self.team_of(job);
        if !team.limits.has_quota() {
            return;
        }
        let claim = Some(self.claim(job)).filter(|claim| *claim != NOTHING);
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
        self.check_growth(name, None, claim)
    }

    /// As that, where the job may keep `excused`, or else its present claim, whatever the quota.
    fn check_growth(
        &self,
        name: &JobKey,
        excused: Option<Resources>,
        claim: impl FnOnce() -> Resources,
    ) -> Result<(), String> {
        let Some(team) = self.team(name.team()).ok().filter(|team| team.limits.has_quota()) else {
            return Ok(());
        };
        let held = self.job_named(name.as_str()).and_then(|job| team.claims.get(&job.id));
        let (held, claim) = (held.copied().unwrap_or(NOTHING), claim());
        let others = team.claims.values().copied().sum::<Resources>() - held;
        let held = excused.unwrap_or(held);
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
