//! What hosts that are full of batch work do to a service's tail, and how many replicas make up for it.
//!
//! Beside batch work each request takes longer, and so queues for longer. More replicas shorten only the queue.

use tailbound_ledger::Job;
use tailbound_model::counted;

use super::{
    Model,
    queue::{EVEN_REQUESTS, Queue},
};
use crate::{
    Survey,
    measured::{Replica, Usage},
};

/// A replica's traffic tells its cost once it has been at one level for this many windows.
const LEAST_WINDOWS: u32 = 3;
/// Windows scatter about the tail, and callers see more than hosts do, so one above this share of its target has bad windows.
const ROOMY_TAIL: f32 = 0.5;
/// Workers that are busy for no more than this share of the time hardly queue, and more replicas gain nothing.
const RELAXED: f32 = 0.15;
/// Replicas come once both limits are passed by this factor, and go once one is undercut by it.
const TOLERANCE: f32 = 1.2;
/// A service is sized for its promised rate, unless that is over this many times its traffic.
const HIGHEST_PEAK: f32 = 2.0;

/// A service at the peak of its traffic, if batch work took all the idle CPU of its hosts.
#[derive(Clone, Copy)]
pub(crate) struct OnFullHosts<'a> {
    model: Model<'a>,
    /// Requests a second to the whole service.
    rate: f32,
    /// At one replica.
    queue: Queue,
    /// The part of its tail that is no wait in that queue, as a share of its target.
    unqueued: f32,
}

impl OnFullHosts<'_> {
    /// With `factor` times the traffic.
    pub(crate) fn times(self, factor: f32) -> Self {
        Self { rate: self.rate * factor, ..self }
    }

    /// As a share of its target.
    fn tail(self, replicas: u32) -> f32 {
        self.unqueued + self.model.wait(self.queue, self.rate / replicas as f32)
    }

    fn is_enough(self, replicas: u32, tolerance: f32) -> bool {
        self.rate / replicas as f32 <= tolerance * RELAXED * self.queue.limit()
            || self.tail(replicas) <= tolerance * ROOMY_TAIL
    }

    /// The replicas that it should have, if it has so many `now`.
    pub(crate) fn replicas(self, now: u32) -> u32 {
        let fewest = |tolerance: f32| {
            let relaxed = (self.rate / (tolerance * RELAXED * self.queue.limit())).ceil() as u32;
            (1..relaxed).find(|count| self.is_enough(*count, tolerance)).unwrap_or(relaxed)
        };
        if self.is_enough(now, TOLERANCE) {
            fewest(TOLERANCE.recip()).min(now)
        } else {
            fewest(1.0)
        }
    }

    /// What `wanted` replicas gain over those that it has `now`, as a clause.
    pub(crate) fn gain(self, now: u32, wanted: u32) -> String {
        let [before, after] = [now, wanted].map(|count| match self.tail(count) {
            f32::INFINITY => "far over".into(),
            share => format!("at about {:.0}% of", share * 100.0),
        });
        format!(
            "on hosts full of batch work, its tail is {before} its target with {}, and {after} it with {wanted}",
            counted(now, "replica")
        )
    }
}

impl<'a> Survey<'a> {
    /// Nothing until most of the `serving` replicas have shown what their requests cost.
    pub(crate) fn on_full_hosts(
        &self,
        job: &'a Job,
        serving: &[&Replica],
    ) -> Option<OnFullHosts<'a>> {
        let model = self.model(job)?;
        let known = serving.iter().filter_map(|it| Some((*it, it.measured?.1)));
        let known = Vec::from_iter(known.filter(|(_, usage)| usage.samples >= LEAST_WINDOWS));
        if 2 * known.len() <= serving.len() {
            return None;
        }
        let mean = |of: &dyn Fn(&Replica, &Usage) -> f32| {
            known.iter().map(|(it, usage)| of(it, usage)).sum::<f32>() / known.len() as f32
        };
        let (each, cores) = (mean(&|_, it| it.recent.rate), mean(&|_, it| it.recent.cores));
        let servers = match known[0].1.workers {
            Some(workers) => workers.into(),
            None if cores > 1.0 => Self::least_host(serving.iter().copied()),
            None => 1.0,
        };
        let present = Queue { servers, service: cores / each, variety: EVEN_REQUESTS };
        let slowed = model.slowed(1.0) / model.slowed(mean(&|it, _| self.pressure(it)));
        let unqueued = (mean(&|_, it| it.recent.tail) - model.wait(present, each)).max(0.0);
        let (traffic, promised) =
            (each * serving.len() as f32, job.spec().template.promise.as_ref()?.rate);
        Some(OnFullHosts {
            model,
            rate: (promised as f32).min(HIGHEST_PEAK * traffic).max(traffic),
            queue: Queue { service: slowed * present.service, ..present },
            // Its neighbours, for whose CPU it waits, slow down too. Real tails rose by about the square.
            unqueued: slowed * slowed * unqueued,
        })
    }

    /// Whether batch work is waiting, or runs beside any of the `serving` replicas.
    pub(crate) fn meets_batch_work(&self, serving: &[&Replica]) -> bool {
        self.ledger.counts().queued > 0 || serving.iter().any(|it| it.host.best_effort.cpu.0 > 0)
    }

    /// What a higher `max_replicas` would gain beside the batch work that there is, if anything.
    pub(crate) fn gain_of_more_replicas(
        &self,
        job: &'a Job,
        replicas: &[Replica],
    ) -> Option<String> {
        let now = job.current.replicas;
        let serving = &Vec::from_iter(replicas.iter().filter(|it| it.is_ready()));
        let is_capped = now >= job.spec().shape.most() && !job.has_volumes();
        let full = (is_capped && self.meets_batch_work(serving))
            .then(|| self.on_full_hosts(job, serving))??;
        let wanted = Some(full.replicas(now)).filter(|wanted| *wanted > now)?;
        Some(format!("{}; `max_replicas = {wanted}` allows that", full.gain(now, wanted)))
    }
}
