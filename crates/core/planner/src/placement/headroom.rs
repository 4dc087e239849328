//! The idle CPU that a host's services need between them, to work off their queues in time.
//!
//! A reservation that was sized by measurement holds a part of that. A declared one may be the bare
//! use, so what the reservations are not known to hold is kept free in the host's budget.

use tailbound_ledger::{Host, Job};
use tailbound_model::{Millicores, Template};

use crate::measured::{HostView, Survey, even_rate};

/// A reservation is sized to be this full at the promised rate.
pub(crate) const TARGET_USE: f32 = 0.85;
/// The idle CPU that even the cheapest requests need, as a share of the services' use.
const BASE_SHARE: f32 = 0.08;
/// The idle cores to add for requests that compute for their whole latency target. A shared queue
/// drains at the speed of its idle cores, so this does not grow with the host.
const QUEUE_CORES: f32 = 6.0;
/// Requests that compute for more of their target than this can hardly queue at all.
const HEAVIEST: f32 = 0.25;
/// A declaration that has requests compute for more of their target than this is not the bare use.
const PLAUSIBLE: f32 = 0.5;
/// A host keeps no more than this share of its services' use. The largest is left out, so that one
/// service may take a whole host.
const MAX_SHARE: f32 = 0.6;
/// A declaration can make requests look far heavier than they are. On its word alone, a host keeps
/// no more than this times the square root of the declared cores, again without the largest.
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
    /// The most CPU time that a request takes, as a share of its target.
    heaviest: f32,
}

impl Pool {
    fn add(&mut self, cores: f32, count: u32, heaviness: f32) {
        self.sum += cores * count as f32;
        self.count += count;
        self.largest = self.largest.max(cores);
        self.heaviest = self.heaviest.max(heaviness.min(HEAVIEST));
    }
}

/// What a host's services need for their bursts, and what they have reserved for them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bursts {
    /// Those whose use was measured, here or elsewhere.
    known: Pool,
    /// Those that may use all that they declared.
    guessed: Pool,
    /// Cores that are reserved beyond the expected use.
    slack: f32,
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
        let Some(promise) = &template.promise else { return self };
        let held = cpu.cores() as f32;
        let known =
            measured.or(job.is_resized().then(|| job.current.cpu.cores() as f32 * TARGET_USE));
        let target = promise.targets.iter().map(|target| target.latency).min().unwrap_or_default();
        // The cores that it would use if each request computed for its whole target.
        let utmost = even_rate(promise, job.current.replicas) * target.as_secs_f32();
        let cores = known.unwrap_or(PLAUSIBLE * utmost).min(held);
        let pool = if known.is_some() { &mut self.known } else { &mut self.guessed };
        pool.add(cores, count, cores / utmost);
        self.slack += (held - cores) * count as f32;
        self
    }

    /// What must stay free in the budget.
    pub(super) fn headroom(self) -> Millicores {
        let Self { known, guessed, slack } = self;
        let used = known.sum + guessed.sum;
        if known.count == 0 && guessed.count <= 2 && guessed.largest <= DEFAULT_CPU {
            return Millicores(0);
        }
        let wanted = |pool: Pool| BASE_SHARE * used + QUEUE_CORES * pool.heaviest;
        let for_known = wanted(known).min(MAX_SHARE * (known.sum - known.largest));
        let for_guessed =
            wanted(guessed).min(MAX_GUESS_FACTOR * (guessed.sum - guessed.largest).sqrt());
        Millicores::from_cores((for_known.max(for_guessed) - slack).max(0.0).into())
    }
}

impl Survey<'_> {
    /// What must stay free in the host's budget for the services that it has.
    pub(crate) fn headroom(&self, host: &Host, view: &HostView) -> Millicores {
        self.bursts(host, view).headroom()
    }

    pub(super) fn bursts(&self, host: &Host, view: &HostView) -> Bursts {
        let staying =
            host.tasks.values().filter(|task| task.class.is_committed() && !task.is_stopping());
        staying.fold(Bursts::default(), |bursts, task| {
            let Some(job) = self.ledger.job(task.job) else { return bursts };
            let usage = view.resident(task.id).map(|(_, usage)| usage);
            let measured = usage.and_then(|usage| self.use_at_promised_rate(task, usage));
            bursts.with(job, job.template_of(task), task.charge.cpu, measured, 1)
        })
    }
}
