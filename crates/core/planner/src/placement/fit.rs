//! Measured admission for one host. Fitting the budget is necessary, but not sufficient.

use std::time::Duration;

use tailbound_ledger::{Host, HostId, Job, Obstacle, Rollout, Standing, Task};
use tailbound_model::{Class, JobId, JobSpec, Memory, Millicores, Resources};
use tailbound_wire::Phase;

use super::{
    excess::is_excess,
    link::LINK_USE,
    neighbours::{Consent, MAX_RESIDENT_TAIL, consent, uncrowded_room},
};
use crate::capacity::even_rate;
use crate::measured::{HostView, Survey};

/// Stands for the port that keeps two replicas of a job with `every_host` apart. No fixed port is 0.
pub(super) const ONE_TO_A_HOST: u16 = 0;

/// Use up to this multiple of a reservation is noise, and is not held against the host.
pub(crate) const USE_TOLERANCE: f32 = 1.1;
/// So is this much more, since a host's counters are not all read at the same instant.
const USE_NOISE_CORES: f32 = 0.03;

/// How much a placement is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// A new promise: every resident must have had slack, also in its worst recent window.
    New,
    /// An accepted promise is at stake, which outweighs a spike that has passed.
    Owed,
}

impl Urgency {
    /// For a version that takes over from `tasks`. A job's first promise is new, whatever it ran before.
    pub(crate) fn taking_over<'t>(
        self,
        job: &Job,
        tasks: impl IntoIterator<Item = &'t Task>,
    ) -> Self {
        let has_promise = job.spec().template.promise.is_some();
        let is_owed = |task| !has_promise || job.template_of(task).promise.is_some();
        if tasks.into_iter().any(is_owed) { Self::Owed } else { self }
    }
}

/// A host that can take replicas.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fit {
    /// How many.
    pub(crate) replicas: u32,
    /// The share of its CPU that is spoken for, with penalties. Lower is better.
    pub(crate) pressure: f32,
    pub(crate) measurement_age_ms: u32,
}

/// Why a host can take none, with the numbers.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Miss<'a> {
    /// With whether the host claims to have it.
    Label(&'a str, &'a str, bool),
    Draining,
    Leaving,
    Stale(Option<Duration>),
    Blocked,
    /// It has ended a task of this best-effort job for want of disk space.
    Disk,
    Sick(HostId),
    Cpu {
        free: Millicores,
    },
    Memory {
        free: Memory,
    },
    /// What it lacks is held for the rollback of this job.
    Held {
        job: JobId,
        room: Resources,
        lacks: Obstacle,
    },
    /// It has less than is committed.
    Overbooked,
    Port(u16),
    Unmeasured(JobId),
    Tail(JobId, f32),
    Spike(JobId, f32),
    Load {
        free: Millicores,
    },
    Headroom {
        free: Millicores,
        kept: Millicores,
    },
    /// In bytes a second.
    Link {
        link: f32,
        taken: f32,
        need: f32,
    },
}

impl Miss<'_> {
    pub(crate) fn obstacle(&self) -> Obstacle {
        match self {
            Self::Label(..) => Obstacle::Labels,
            Self::Draining => Obstacle::Draining,
            Self::Leaving => Obstacle::Leaving,
            Self::Sick(_) => Obstacle::Sick,
            Self::Stale(_) | Self::Blocked | Self::Disk => Obstacle::Stale,
            Self::Cpu { .. } | Self::Overbooked => Obstacle::Cpu,
            Self::Memory { .. } => Obstacle::Memory,
            Self::Held { lacks, .. } => *lacks,
            Self::Port(_) => Obstacle::Port,
            Self::Unmeasured(_) => Obstacle::Unmeasured,
            Self::Tail(..) => Obstacle::Tail,
            Self::Spike(..) => Obstacle::Spike,
            Self::Load { .. } | Self::Headroom { .. } | Self::Link { .. } => Obstacle::Load,
        }
    }

    /// Orders misses of one obstacle: lower is closer to fitting.
    pub(crate) fn distance(&self) -> f64 {
        match *self {
            Self::Stale(age) => age.map_or(f64::MAX, |age| age.as_secs_f64()),
            Self::Cpu { free } | Self::Load { free } | Self::Headroom { free, .. } => -free.cores(),
            Self::Memory { free } => -(free.0 as f64),
            Self::Link { link, taken, need } => ((taken + need) / link).into(),
            Self::Tail(_, share) | Self::Spike(_, share) => share.into(),
            Self::Held { .. } => f64::MIN,
            Self::Label(..)
            | Self::Draining
            | Self::Leaving
            | Self::Blocked
            | Self::Disk
            | Self::Sick(_)
            | Self::Overbooked
            | Self::Port(_)
            | Self::Unmeasured(_) => 0.0,
        }
    }

    pub(crate) fn describe(&self, survey: &Survey, need: Resources) -> String {
        let name = |job| survey.job_name(job);
        match *self {
            Self::Label(key, value, _) if (key, value) == tailbound_wire::SECRETS_WITHOUT_ROOT => {
                format!(
                    "its agent has run without root, so its tasks could read each other's secrets; enrol \
                 it again as root, or with `join-token --label {key}={value}`"
                )
            }
            Self::Label(tailbound_ledger::NEWER_AGENT, field, _) => {
                format!("its agent is too old for `{field}`; upgrade it")
            }
            Self::Label(key, value, false) => format!("no label {key}={value}"),
            Self::Label(key, value, true) => format!(
                "it only claims {key}={value}, and a job with secrets needs a label from the host's \
                 `join-token --label`"
            ),
            Self::Draining | Self::Leaving => "takes no new replica of this job".into(),
            Self::Stale(None) => "no measurement yet, and the limit is 3 s".into(),
            Self::Stale(Some(age)) => {
                format!("measured {:.1} s ago, and the limit is 3 s", age.as_secs_f64())
            }
            Self::Sick(host) => {
                survey.ledger.host(host).sickness().map(|it| it.reason.clone()).unwrap_or_default()
            }
            Self::Blocked => "its agent is blocked, and starts nothing; check its disk".into(),
            Self::Disk => "its disk is too full for this job's tasks; free some space".into(),
            Self::Cpu { free } => format!("{free} free, {} short", need.cpu - free),
            Self::Memory { free } => format!("{free} free, {} short", need.memory - free),
            Self::Held { job, room, .. } => {
                format!("{room} are held for a rollback of {}, until its trial ends", name(job))
            }
            Self::Overbooked => "it has less than is committed on it".into(),
            Self::Port(ONE_TO_A_HOST) => "it has its replica of this job".into(),
            Self::Port(port) => format!("another task holds port {port}"),
            Self::Unmeasured(job) => {
                format!("{} is busy, and its requests cannot be timed", name(job))
            }
            Self::Tail(job, share) => format!(
                "the tail of {} is at {:.0}% of its target, and the limit is {:.0}%",
                name(job),
                share * 100.0,
                MAX_RESIDENT_TAIL * 100.0
            ),
            Self::Spike(job, share) => format!(
                "the tail of {} reached {:.0}% of its target or more in the last 15 minutes",
                name(job),
                share * 100.0
            ),
            Self::Headroom { free, kept } => {
                format!("{free} left after {kept} for the bursts of its services")
            }
            Self::Load { free } => {
                format!("{free} left once its tasks run at their promised rates, with bursts")
            }
            Self::Link { link, taken, need } => {
                let [link, taken, need] = [link, taken, need].map(|bytes| bytes * 8.0 / 1e6);
                format!(
                    "at the promised rates its services send {taken:.0} Mbit/s and a replica {need:.0}, \
                     and the limit is {:.0}% of its {link:.0} Mbit/s link",
                    LINK_USE * 100.0
                )
            }
        }
    }
}

pub(crate) fn fixed_ports(
    ports: &std::collections::BTreeMap<String, u16>,
) -> impl Iterator<Item = u16> {
    ports.values().copied().filter(|port| *port != 0)
}

/// Whether `task` is a best-effort replica of `job` that is to go in its turn, and not by an eviction.
fn must_serve_on(job: &Job, task: &Task) -> bool {
    task.job == job.id
        && !task.class.is_committed()
        && !task.batch
        && task.was_ready()
        && !job.is_undoing_a_failure()
}

/// Whether a host has sent back, for room on its disk, a task of a revision that `job` still starts.
fn is_barred(job: &Job, told: &tailbound_wire::Supervised) -> bool {
    let is_named = |revision| told.too_large.contains(&(job.id, revision));
    !told.too_large.is_empty()
        && !job.class().is_committed()
        && (is_named(job.current.revision)
            || job.runs().iter().any(|run| run.is_open() && is_named(run.revision)))
}

impl<'a> Survey<'a> {
    /// The best-effort memory that `job` could get only by evicting such a replica.
    fn kept_memory(&self, host: &Host, job: &Job) -> Memory {
        if job.live.is_empty()
            || host.best_effort.memory.0 == 0
            || !host.tasks.values().any(|task| must_serve_on(job, task))
        {
            return Memory(0);
        }
        let order = self.ledger.eviction_order(host);
        let kept = order.iter().skip_while(|task| !must_serve_on(job, task));
        kept.map(|task| task.size.memory).sum()
    }

    /// Checks what any task of `job` needs of a host, whatever its class.
    pub(crate) fn suits(&self, host: &Host, job: &'a Job) -> Result<(), Miss<'a>> {
        self.suits_spec(host, job, job.spec())
    }

    /// The same and the fixed ports, for the job's version with `spec`.
    pub(crate) fn suits_version(
        &self,
        host: &Host,
        job: &Job,
        spec: &'a JobSpec,
    ) -> Result<u32, Miss<'a>> {
        self.suits_spec(host, job, spec)?;
        self.port_room_of(host, job, spec, None)
    }

    fn suits_spec(&self, host: &Host, job: &Job, spec: &'a JobSpec) -> Result<(), Miss<'a>> {
        if let Some((key, value)) = self.ledger.missing_label(host, spec) {
            return Err(Miss::Label(
                key,
                value,
                host.hello.labels.get(key).is_some_and(|it| it == value),
            ));
        }
        match host.standing {
            Standing::Present if host.draining => Err(Miss::Draining),
            Standing::Present if self.digest(host).is_some_and(|it| it.blocked) => {
                Err(Miss::Blocked)
            }
            Standing::Present
                if self.digest(host).is_some_and(|it| is_barred(job, &it.supervised)) =>
            {
                Err(Miss::Disk)
            }
            Standing::Present => Ok(()),
            Standing::Lost | Standing::Forgotten => Err(Miss::Stale(self.age(host))),
        }
    }

    /// How many tasks of `job` the host has ports for, not counting the ports of task `except`.
    /// Committed work takes those of other best-effort work.
    pub(crate) fn port_room(
        &self,
        host: &Host,
        job: &Job,
        except: Option<tailbound_model::TaskId>,
    ) -> Result<u32, Miss<'a>> {
        self.port_room_of(host, job, job.spec(), except)
    }

    /// The same for the job's version with `spec`.
    pub(crate) fn port_room_of(
        &self,
        host: &Host,
        job: &Job,
        spec: &JobSpec,
        except: Option<tailbound_model::TaskId>,
    ) -> Result<u32, Miss<'a>> {
        let stays = |task: &Task| {
            task.class.is_committed() || !job.class().is_committed() || must_serve_on(job, task)
        };
        let mut room = u32::MAX;
        if spec.template.every_host {
            if host.tasks.values().any(|task| task.job == job.id && Some(task.id) != except) {
                return Err(Miss::Port(ONE_TO_A_HOST));
            }
            room = 1;
        }
        for port in fixed_ports(&spec.template.ports) {
            if self.port_holders(host, port).any(|task| Some(task.id) != except && stays(task)) {
                return Err(Miss::Port(port));
            }
            room = 1;
        }
        Ok(room)
    }

    /// The host's tasks that have `port`, as a fixed one or by the host's choice.
    pub(super) fn port_holders<'h>(
        &self,
        host: &'h Host,
        port: u16,
    ) -> impl Iterator<Item = &'h Task> {
        host.tasks.values().map(|task| &**task).filter(move |task| {
            let was_given = matches!(&task.phase, Some(Phase::Running { port: main, ports, .. })
                if *main == port || ports.values().any(|it| *it == port));
            let owner = self.ledger.job(task.job);
            was_given
                || owner
                    .is_some_and(|job| fixed_ports(&job.template_of(task).ports).any(|p| p == port))
        })
    }

    /// The age of the measurements on which a replica of `job` may have the room of `donor`, with
    /// whatever more it needs. The host must suit the job.
    pub(crate) fn fit_heir(
        &self,
        host: &Host,
        (job, urgency): (&'a Job, Urgency),
        donor: &Task,
    ) -> Result<u32, Miss<'a>> {
        let extra = job.size() - donor.charge;
        // One that is smaller brings the host nearer to what it has, and one with volumes has no other.
        let may_pass = !donor.charge.fits(job.size()) || donor.volume.is_some();
        // Nor must a bad version stay for want of room that the good one ran in.
        let mends = job.rollout == Rollout::RollingBack || !donor.is_ready(host);
        if !may_pass && !mends && is_excess(host, donor) {
            return Err(Miss::Overbooked);
        }
        if extra != Resources::default() || urgency.taking_over(job, [donor]) == Urgency::New {
            return Ok(self.fit(host, job, extra, urgency)?.measurement_age_ms);
        }
        Ok(self.fresh(host).ok_or(Miss::Stale(self.age(host)))?.1)
    }

    /// Whether the host can give `need` more to `job`, and how many times over.
    pub(crate) fn fit(
        &self,
        host: &Host,
        job: &'a Job,
        need: Resources,
        urgency: Urgency,
    ) -> Result<Fit, Miss<'a>> {
        self.suits(host, job)?;
        let (view, measurement_age_ms) =
            self.fresh(host).ok_or_else(|| Miss::Stale(self.age(host)))?;
        let free = host.free();
        if need.cpu > free.cpu {
            return Err(Miss::Cpu { free: free.cpu });
        }
        let free = Resources { memory: free.memory - self.kept_memory(host, job), ..free };
        if need.memory > free.memory {
            return Err(Miss::Memory { free: free.memory });
        }
        let free = self.without_held_room(host, (job, urgency), need, free)?;
        let Consent { worst_tail, despite } =
            consent(self, (host, view), (job, need.cpu), urgency)?;
        // The router has no reservation. An accepted promise is better off beside it than nowhere.
        let routing = if urgency == Urgency::New { view.digest.router_cpu } else { Millicores(0) };
        let measured_free = free.cpu - self.overuse(host, view, job.id) - routing;
        if need.cpu > measured_free {
            return Err(Miss::Load { free: measured_free });
        }
        let usable = match despite.is_empty() {
            true => measured_free,
            false => measured_free.min(uncrowded_room(self, host, view)),
        };
        let mut by_cpu = usable.0.checked_div(need.cpu.0).unwrap_or(u32::MAX);
        if urgency == Urgency::New && need.cpu.0 > 0 {
            let (residents, template) = (self.bursts(host), &job.spec().template);
            let rate = template.promise.as_ref().map(|it| even_rate(it, job.current.replicas));
            let cores = self.model(job).zip(rate).and_then(|(model, rate)| model.cores(rate));
            let measured = cores.map(|cores| cores.high / Self::worth(host));
            let headroom =
                |count| residents.with(job, template, need.cpu, measured, count).headroom();
            let fits =
                |count: &u32| Millicores(need.cpu.0 * count) + headroom(*count) <= measured_free;
            let free = measured_free - headroom(1);
            by_cpu = (1..=by_cpu).rfind(fits).ok_or(Miss::Headroom { free, kept: headroom(1) })?;
        }
        let by_memory = free.memory.0.checked_div(need.memory.0).unwrap_or(u64::MAX);
        // An accepted promise is better off on a full link than nowhere.
        let (by_link, link_is_full) = match (self.link_room(host, view, job), urgency) {
            (room, Urgency::New) => (room?, false),
            (room, Urgency::Owed) => (u32::MAX, room.is_err()),
        };
        let taken =
            host.budget.cpu - measured_free + Millicores::from_cores(view.foreign_cores.into());
        let harmful = view.digest.batch.iter().any(|batch| {
            self.ledger.job(batch.job).is_some_and(|batch| batch.harms.contains_key(&job.id))
        });
        Ok(Fit {
            replicas: u64::from(by_cpu.min(by_link)).min(by_memory) as u32,
            pressure: (taken.cores() / host.budget.cpu.cores().max(0.001)) as f32
                + 0.25 * worst_tail.min(2.0)
                + self.lag(host)
                + if link_is_full { 1.0 } else { 0.0 }
                + if harmful { 0.25 } else { 0.0 },
            measurement_age_ms,
        })
    }

    /// What is left of `free` beside the room that is held for other jobs' rollbacks. A replica that is owed,
    /// and has found no other room, matters more than a rollback that may never come.
    fn without_held_room(
        &self,
        host: &Host,
        (job, urgency): (&Job, Urgency),
        need: Resources,
        mut free: Resources,
    ) -> Result<Resources, Miss<'a>> {
        let held = self.ledger.held_room(host, job.id);
        let is_short = || job.blocked.is_some() && !self.only_leaves_drains(job);
        if !held.is_empty()
            && urgency == Urgency::Owed
            && (job.rollout == Rollout::RollingBack || is_short())
        {
            return Ok(free);
        }
        for (job, room) in held {
            free -= room;
            if !need.fits(free) {
                let lacks = if need.cpu > free.cpu { Obstacle::Cpu } else { Obstacle::Memory };
                return Err(Miss::Held { job, room, lacks });
            }
        }
        Ok(free)
    }

    /// Whether it has a replica on a draining host, and none on a lost one. That replica serves on, so it can wait.
    fn only_leaves_drains(&self, job: &Job) -> bool {
        let hosts = || self.ledger.tasks_of(job).map(|(_, host)| host);
        hosts().any(|it| it.draining) && hosts().all(|it| it.standing == Standing::Present)
    }

    /// The CPU that other jobs' tasks use beyond their reservations, now or at their promised
    /// rates. A task that no digest covers yet counts at its whole reservation, which stops herding.
    fn overuse(&self, host: &Host, view: &HostView, except: JobId) -> Millicores {
        let beyond = |used: f32, held: Millicores| {
            let held = held.cores() as f32;
            if used > held * USE_TOLERANCE + USE_NOISE_CORES { used - held } else { 0.0 }
        };
        if view.digest.residents.is_empty() && view.digest.reserved.is_empty() {
            return Millicores(0);
        }
        let reserved = host.tasks.values().filter(|task| task.class == Class::Reserved);
        let mut cores: f32 = reserved.map(|task| beyond(view.load(task.id), task.charge.cpu)).sum();
        for (resident, usage) in view.residents().filter(|(resident, _)| resident.job != except) {
            let Some(task) = host.tasks.get(&resident.task) else { continue };
            let predicted = self.promised_use(task).unwrap_or(0.0);
            cores +=
                beyond(usage.recent.cores.max(view.load(task.id)).max(predicted), task.size.cpu);
        }
        Millicores::from_cores(cores.into())
    }
}
