//! The ledger and the measurements, read together.

use std::time::Duration;

use tailbound_ledger::{Host, Job, Ledger, Steady, Task};
use tailbound_model::{Class, JobId, MAX_MEASUREMENT_AGE, Millicores, Mono, Version};
use tailbound_wire::{BudgetState, Digest, Doubt, Resident, Tail, Totals};

use super::{Fleet, HostView, breach::RECOVERED_WINDOWS, usage::Usage};

/// The age that a punctual host's measurements reach just before its next digest.
const USUAL_AGE: Duration = Duration::from_millis(1700);
/// A host whose committed tasks use this share of its CPU is crowded.
pub(crate) const CROWDED: f64 = 0.7;

/// The share of a core at which a worker is saturated.
const SATURATED: f32 = 0.7;
/// Neighbours that use less than this are not to blame.
const BUSY: Millicores = Millicores(100);

/// What is known at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Survey<'a> {
    /// The committed state, or a draft that follows it.
    pub ledger: &'a Ledger,
    /// The measurements.
    pub fleet: &'a Fleet,
    /// For a decision, read this after the quorum was confirmed.
    pub now: Mono,
}

/// A live task with its fresh measurements, if it has any.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Replica<'a> {
    pub(crate) task: &'a Task,
    pub(crate) host: &'a Host,
    pub(crate) measured: Option<(&'a Resident, &'a Usage)>,
}

impl Replica<'_> {
    pub(crate) fn is_ready(&self) -> bool {
        self.task.is_ready(self.host)
    }

    /// Its recent tail as a share of its target, once it is warm.
    pub(crate) fn tail(&self) -> Option<f32> {
        match self.measured? {
            (Resident { warming: false, tail: Tail::Measured { recent, .. }, .. }, _) => {
                Some(*recent)
            }
            _ => None,
        }
    }

    pub(crate) fn doubt(&self) -> Option<Doubt> {
        self.measured?.0.doubt
    }

    /// Whether another job has committed work on its host.
    pub(crate) fn has_neighbours(&self) -> bool {
        self.host.tasks.values().any(|task| task.class.is_committed() && task.job != self.task.job)
    }

    /// Whether committed tasks use so much of its host that they must wait for each other.
    pub(crate) fn is_crowded(&self, digest: &Digest) -> bool {
        digest.committed_cpu.cores() >= CROWDED * self.host.hello.capacity.cpu.cores()
    }

    /// Its host's judgement, once it is warm.
    pub(crate) fn budget(&self) -> BudgetState {
        let warm = self.measured.filter(|(resident, _)| !resident.warming);
        warm.map_or(BudgetState::Within, |(resident, _)| resident.budget.state)
    }

    /// Whether it stays over a target.
    pub(crate) fn is_breaching(&self) -> bool {
        self.budget() == BudgetState::Breached
    }

    /// Its requests since its warm-up, as far as its host's agent has seen them.
    pub(crate) fn totals(&self) -> Totals {
        self.measured.map(|(_, usage)| usage.totals).unwrap_or_default()
    }

    /// Whether it uses enough CPU to be limited by its own threads.
    pub(crate) fn is_saturated(&self) -> bool {
        self.measured.is_some_and(|(_, usage)| {
            usage.recent.cores >= SATURATED * usage.workers.map_or(1.0, f32::from)
        })
    }

    /// Whether its misses keep coming, and have not just ended.
    pub(crate) fn is_suffering(&self) -> bool {
        let lately = |(resident, _): (&Resident, _)| resident.budget.good_for < RECOVERED_WINDOWS;
        self.budget() != BudgetState::Within && self.measured.is_some_and(lately)
    }
}

impl<'a> Survey<'a> {
    /// An upper bound on the age of the host's measurements. There is none until its present agent
    /// has measured a window under an assignment of its own.
    pub fn age(&self, host: &Host) -> Option<Duration> {
        self.view(host).map(|view| self.now.since(view.not_before))
    }

    /// That age, if it is one. A digest that echoes none of this server's beacons is dated at boot.
    pub fn known_age(&self, host: &Host) -> Option<Duration> {
        self.age(host).filter(|age| *age < self.now.since(Mono(0)))
    }

    /// For how long the host has been silent, as a predicate, if its measurements are not fresh.
    pub fn silence(&self, host: &Host) -> Option<String> {
        let ahead = self.fleet.view(host.name()).and_then(|it| it.digest.supervised.ahead);
        self.fresh(host).is_none().then(|| match (ahead, self.known_age(host)) {
            (Some(Version { epoch, index }), _) => format!(
                "ignores this cluster, since it has taken later orders (entry {index} of epoch \
                 {epoch}). If those came from a copy of the cluster, stop its agent and run \
                 `tailbound agent-teardown` there; otherwise the servers' disks are old"
            ),
            (_, Some(age)) => format!("has not been heard for {:.0} s", age.as_secs_f32()),
            (_, None) => "has not been heard by this server since one of them started".into(),
        })
    }

    /// Whose fault it is, if this server does not hear the host.
    pub(crate) fn absence(&self, host: &Host) -> Option<tailbound_wire::Absence> {
        self.fleet.silences.absences.get(host.name()).copied()
    }

    /// The host's latest digest, however old.
    pub fn digest(&self, host: &Host) -> Option<&'a Digest> {
        self.view(host).map(|view| &*view.digest)
    }

    pub(crate) fn view(&self, host: &Host) -> Option<&'a HostView> {
        let registered = Version { index: host.registered_index, ..self.ledger.version() };
        self.fleet.view(host.name()).filter(|view| {
            let Digest { incarnation, reflects, .. } = *view.digest;
            // A host of a later epoch ignores this cluster.
            let obeys = reflects.epoch == registered.epoch && reflects >= registered;
            incarnation == host.hello.incarnation && obeys
        })
    }

    /// The host's measurements and their age in milliseconds, if guaranteed work may rest on them.
    pub(crate) fn fresh(&self, host: &Host) -> Option<(&'a HostView, u32)> {
        let view = self.view(host)?;
        let age = self.now.since(view.not_before);
        (age <= MAX_MEASUREMENT_AGE).then_some((view, age.as_nanos().div_ceil(1_000_000) as u32))
    }

    /// From 0 to 1 as the host's measurements go from their usual age to the limit. A host whose
    /// reports lag looks as idle as it was, and would otherwise win against those that tell the truth.
    pub(crate) fn lag(&self, host: &Host) -> f32 {
        let late = self.age(host).unwrap_or(MAX_MEASUREMENT_AGE).saturating_sub(USUAL_AGE);
        late.div_duration_f32(MAX_MEASUREMENT_AGE - USUAL_AGE).min(1.0)
    }

    /// The job's tasks that have not been asked to end.
    pub(crate) fn replicas(&self, job: &'a Job) -> Vec<Replica<'a>> {
        let tasks = self.ledger.tasks_of(job).filter(|(task, _)| !task.is_stopping());
        let replicas = tasks.map(|(task, host)| {
            let measured = self.fresh(host).and_then(|(view, _)| view.resident(task.id));
            Replica { task, host, measured }
        });
        replicas.collect()
    }

    /// Whether `replica` misses its target on a host that other jobs' committed work helps to crowd.
    pub(crate) fn is_pressed(&self, replica: &Replica) -> bool {
        let digest = replica.is_suffering().then(|| self.digest(replica.host)).flatten();
        digest.is_some_and(|digest| {
            let others = digest.residents.iter().filter(|it| it.job != replica.task.job);
            let mut others: Millicores = others.map(|it| it.cpu).sum();
            if replica.host.tasks.values().any(|task| task.class == Class::Reserved) {
                others += digest.committed_cpu - digest.residents.iter().map(|it| it.cpu).sum();
            }
            replica.is_crowded(digest) && others >= BUSY
        })
    }

    /// The time since `moment` on the cluster's clock.
    pub(crate) fn since(&self, moment: Steady) -> Duration {
        self.ledger.stamp().steady.since(moment)
    }

    /// The name of the job `id`, for a text about another.
    pub fn job_name(&self, id: JobId) -> std::borrow::Cow<'a, str> {
        self.ledger.job(id).map_or("a stopped job".into(), |job| self.ledger.mention(job.name()))
    }

    /// The same measurements beside a later state of the ledger.
    pub(crate) fn of<'b>(&self, ledger: &'b Ledger) -> Survey<'b>
    where
        'a: 'b,
    {
        Survey { ledger, ..*self }
    }
}
