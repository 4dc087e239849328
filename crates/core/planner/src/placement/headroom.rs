//! The idle CPU that a host's services need between them, to work off their queues in time.
//!
//! A reservation that was sized by measurement holds a part of that. A declared one may be the bare
//! use, so what the reservations are not known to hold is kept free in the host's budget.

use tailbound_ledger::{Host, Job, Task};
use tailbound_model::{Millicores, Template};

use crate::{
    Survey,
    capacity::{Losses, Model, even_rate},
};

/// The idle CPU that even the cheapest requests need, as a share of the services' use.
const BASE_SHARE: f32 = 0.08;
/// Requests cost about this share more on a full host than in a load test, which has idle CPUs beside it.
const CROWDING: f32 = 0.08;
/// A declaration that has requests compute for more of their target than this is not the bare use.
const PLAUSIBLE: f32 = 0.5;
/// A declaration can make requests look far heavier than they are. On its word alone, a host keeps
/// no more than this times the square root of the declared cores.
const MAX_GUESS_FACTOR: f32 = 0.45;
/// The `cpu` of a job that names none. Two unmeasured services no larger need no headroom, or a
/// host of two cores would take only a single service with default settings.
const DEFAULT_CPU: f32 = 1.0;

/// Services that share a host's CPUs.
#[derive(Clone, Copy, Debug, Default)]
struct Pool {
    /// Cores used at the promised rates.
    sum: f32,
    count: u32,
    largest: f32,
    /// The most idle cores that the queue of any of them needs.
    idle: f32,
}

/// What a host's services need for their bursts, and what they have reserved for them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bursts {
    /// Those whose use was measured, here or elsewhere.
    known: Pool,
    /// Those that may use all that they declared.
    guessed: Pool,
    /// Cores that are reserved beyond the expected use.
    slack: f32,
    /// The cores of work with no promise, which may use them all, and leave none for a burst.
    reserved: f32,
    /// What load-tested services may use beyond that.
    crowding: f32,
}

impl Bursts {
    /// Adds `count` tasks of `job` that reserve `cpu`, and use `measured` at the promised rate.
    pub(super) fn with(
        mut self,
        job: &Job,
        template: &Template,
        cpu: Millicores,
        measured: Option<f32>,
        count: u32,
    ) -> Self {
        let Some(promise) = &template.promise else {
            return Self { reserved: self.reserved + cpu.cores() as f32 * count as f32, ..self };
        };
        // What it has reserved for a lost host's traffic is not to spare.
        let replicas = job.current.replicas;
        let serving = Losses::spread(replicas, replicas).survivors(replicas);
        let measured = measured.map(|cores| cores * replicas as f32 / serving as f32);
        let sharing = if measured.is_some() { serving } else { replicas };
        let (held, rate) = (cpu.cores() as f32, even_rate(promise, sharing));
        let target = promise.targets.iter().map(|target| target.latency).min().unwrap_or_default();
        let cores = measured.unwrap_or(PLAUSIBLE * rate * target.as_secs_f32()).min(held);
        let pool = if measured.is_some() { &mut self.known } else { &mut self.guessed };
        pool.sum += cores * count as f32;
        pool.count += count;
        pool.largest = pool.largest.max(cores);
        pool.idle = pool.idle.max(Model::idle_cores(promise, cores / rate));
        let is_tested = measured.is_some() && job.spec().load_test.is_some();
        self.crowding += if is_tested { CROWDING * cores * count as f32 } else { 0.0 };
        self.slack += (held - cores) * count as f32;
        self
    }

    /// What must stay free in the budget. The largest service is left out of its limits, so that one
    /// may take a whole host.
    pub(super) fn headroom(self) -> Millicores {
        let Self { known, guessed, slack, reserved, crowding } = self;
        if known.count == 0 && guessed.count <= 2 && guessed.largest <= DEFAULT_CPU {
            return Millicores(0);
        }
        let wanted = |pool: Pool| BASE_SHARE * (known.sum + guessed.sum) + pool.idle;
        let others = known.sum - known.largest + if known.count > 0 { reserved } else { 0.0 };
        let for_known = (wanted(known) + crowding).min(others / 2.0);
        let for_guessed =
            wanted(guessed).min(MAX_GUESS_FACTOR * (guessed.sum - guessed.largest).sqrt());
        Millicores::from_cores((for_known.max(for_guessed) - slack).max(0.0).into())
    }
}

impl Survey<'_> {
    /// What must stay free in the host's budget for the services that it has.
    pub(crate) fn headroom(&self, host: &Host) -> Millicores {
        self.bursts(host).headroom()
    }

    pub(super) fn bursts(&self, host: &Host) -> Bursts {
        let kept = self.fleet.supposed.get(host.id.0 as usize);
        kept.copied().unwrap_or_else(|| self.count_bursts(host))
    }

    pub(crate) fn count_bursts(&self, host: &Host) -> Bursts {
        let staying =
            host.tasks.values().filter(|task| task.class.is_committed() && !task.is_stopping());
        staying.fold(Bursts::default(), |bursts, task| self.bursts_with(bursts, task))
    }

    pub(crate) fn bursts_with(&self, bursts: Bursts, task: &Task) -> Bursts {
        let Some(job) = self.ledger.job(task.job) else { return bursts };
        bursts.with(job, job.template_of(task), task.charge.cpu, self.promised_use(task), 1)
    }
}
