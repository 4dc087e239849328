//! How many replicas a service needs: more at once when its traffic outgrows them, and fewer once it is calm.
//!
//! Growth needs late requests at a rate that has never held. Removal leaves no replica more than has held,
//! so that the same traffic never leads to both.

use std::{collections::BTreeSet, time::Duration};

use tailbound_ledger::{Job, Release};
use tailbound_model::{Origin, Promise};

use super::{FULLNESS, Losses, Model, even_rate};
use crate::{
    Survey,
    assess::describe,
    measured::{KEPT_WINDOWS, Replica},
};

/// So many bad windows in a row are a breach, as they are for the floor.
const SURGE_WINDOWS: usize = 2;
/// Where no rate has ever held, a breach must have outlasted its host's controller to count as overload.
const BACKLOG_WINDOWS: u8 = 16;
/// And the replica must have served for so many, since it may only be cold.
const FIRST_WINDOWS: u32 = 20;
/// A window that is reported this long after a replica became ready shows traffic shared with it.
const SHIFTED_AFTER: Duration = Duration::from_secs(2);
/// Traffic this many times a rate that has held is more than that.
pub(super) const NEW_RATE: f32 = 1.05;
/// After growth a replica gets at most this share of what overwhelmed it. Traffic beyond the promise
/// keeps the same slack when replicas go.
pub(super) const RELIEF: f32 = 0.8;
/// One step multiplies the serving replicas by at most this, since light traffic proves little.
const LARGEST_STEP: f32 = 4.0;
/// A service is calm while no more than one replica in this many is over target.
const CALM_DIVISOR: usize = 10;

/// Traffic that a service's replicas cannot serve.
pub(crate) struct Overload {
    /// Requests a second to the whole service.
    pub(crate) offered: f32,
    /// What one replica should get of it.
    pub(crate) each: f32,
    pub(crate) reason: String,
}

fn bad_windows(replica: &Replica) -> usize {
    let warm = replica.measured.filter(|(resident, _)| !resident.warming);
    warm.map_or(0, |(resident, usage)| usage.windows.min(resident.budget.bad_for.into()) as usize)
}

impl<'a> Survey<'a> {
    /// Whether most of the `serving` replicas are late with more traffic than `release` has ever held. Workers that
    /// wait use no CPU, so only more replicas can tell that from a slow dependency.
    pub(crate) fn overload(
        &self,
        job: &'a Job,
        release: &Release,
        serving: &[&Replica],
    ) -> Option<Overload> {
        let mut runs = Vec::from_iter(serving.iter().map(|it| bad_windows(it)));
        runs.sort_unstable();
        let newest = serving.iter().map(|it| self.since(it.task.since)).min()?;
        let shared_for = newest.saturating_sub(SHIFTED_AFTER).as_secs() as usize;
        // Proxies refuse what would have been late, and the rest is then in time.
        let refused = self.refused_rate(job);
        let late_for =
            runs[(runs.len() - 1) / 2].max(if refused > 0.0 { SURGE_WINDOWS } else { 0 });
        let windows = late_for.min(shared_for).min(KEPT_WINDOWS);
        if windows < SURGE_WINDOWS {
            return None;
        }
        let total = |windows: usize| -> f32 {
            let each = serving.iter().filter_map(|it| it.measured).map(|(resident, usage)| {
                if resident.warming {
                    resident.requests as f32
                } else {
                    usage.breach.rate_over(windows)
                }
            });
            each.sum()
        };
        // Spans count only what was served, and routers all that was asked.
        let called = self.callers_of_job(job).map_or(0.0, |callers| callers.rate as f32);
        let (count, lasting) = (serving.len() as f32, total(windows).max(called) + refused);
        let offered = lasting.max(total(1) + refused);
        let example = describe(serving.iter().max_by_key(|it| bad_windows(it))?);
        let proof = Model::of(release).and_then(|model| Some((model, model.proof(f32::INFINITY)?)));
        let Some((model, proof)) = proof else {
            let swamped = serving.iter().filter(|it| self.is_swamped(it)).count();
            let reason = format!("requests pile up, and no rate has ever held: {example}");
            let overload = Overload { offered, each: offered / count / 2.0, reason };
            return (refused > 0.0 || 2 * swamped > serving.len()).then_some(overload);
        };
        let held = proof.rate * count;
        if lasting <= NEW_RATE * held + (held / windows as f32).sqrt() {
            return None;
        }
        let safe = model.rate(self.room(job).low).low.max(proof.rate);
        let reason = format!(
            "{offered:.0} requests a second arrive, and a replica has held at most {:.0}: {example}",
            proof.rate
        );
        let each = safe.clamp(offered / count / LARGEST_STEP, RELIEF * offered / count);
        Some(Overload { offered, each, reason })
    }

    /// The requests a second that proxies refuse as a surge, and that no host sees.
    pub(super) fn refused_rate(&self, job: &Job) -> f32 {
        self.callers_of_job(job).map_or(0.0, |callers| callers.refused_rate as f32)
    }

    /// Whether it has had its share of the traffic for long enough to show a surge.
    pub(crate) fn could_show_a_surge(&self, replica: &Replica) -> bool {
        let served = self.since(replica.task.since).saturating_sub(SHIFTED_AFTER);
        replica.is_ready() && replica.measured.is_some() && served.as_secs() >= SURGE_WINDOWS as u64
    }

    fn is_swamped(&self, replica: &Replica) -> bool {
        replica.measured.is_some_and(|(_, usage)| {
            usage.windows >= FIRST_WINDOWS
                && usage.breach.lasted >= BACKLOG_WINDOWS
                && usage.recent.rate * usage.recent.mean >= 1.0
        }) && !self.is_pressed(replica)
    }

    /// Whether most of the `serving` replicas are in a run of bad windows.
    pub(crate) fn is_late(serving: &[&Replica]) -> bool {
        2 * serving.iter().filter(|it| bad_windows(it) >= SURGE_WINDOWS).count() > serving.len()
    }

    /// The fewest replicas that would do for the job's promise and its present traffic, and no fewer than its
    /// file names. While any replica is unmeasured, several are late or requests are refused, it needs all that it has.
    pub(crate) fn replicas_enough(&self, job: &'a Job, serving: &[&Replica]) -> u32 {
        let (least, now) = (job.spec().shape.count(), job.current.replicas);
        if now <= least {
            return now;
        }
        let late = serving.iter().filter(|it| bad_windows(it) >= SURGE_WINDOWS).count();
        let rates = serving.iter().map(|it| {
            let (resident, usage) = it.measured?;
            let is_known = !resident.warming && resident.tail != tailbound_wire::Tail::Unmeasured;
            is_known.then(|| usage.breach.rate_over(usage.windows as usize))
        });
        let known = job.spec().template.promise.as_ref().zip(self.model(job));
        let (Some((promise, model)), Some(traffic)) = (known, rates.sum::<Option<f32>>()) else {
            return now;
        };
        if serving.len() < now as usize
            || CALM_DIVISOR * late > serving.len()
            || self.refused_rate(job) > 0.0
        {
            return now;
        }
        let hosts = BTreeSet::from_iter(serving.iter().map(|it| it.host.id)).len() as u32;
        let cores = self.room(job).low;
        let safe = model.rate(cores).low;
        let (even, duty) = promise_limits(model, promise, now, cores);
        let is_promised = traffic <= NEW_RATE * promise.rate as f32 + (promise.rate as f32).sqrt();
        let is_enough = |count: u32| {
            let survivors = Losses::spread(count, hosts).survivors(count);
            let rate = even_rate(promise, survivors);
            let bears_traffic = match is_promised {
                true => traffic <= NEW_RATE * safe * count as f32,
                false => traffic <= RELIEF * safe * survivors as f32,
            };
            bears_traffic
                && even_rate(promise, count) <= even
                && rate <= duty
                && model.cores(rate).is_none_or(|needed| needed.high <= FULLNESS * cores)
        };
        (least.max(1)..now).find(|count| is_enough(*count)).unwrap_or(now)
    }
}

/// The most of the promised rate that one replica may be left with: with all present, and with a host lost.
/// A promise that is proven with the replicas that there are `now` stays proven.
fn promise_limits(model: Model, promise: &Promise, now: u32, cores: f32) -> (f32, f32) {
    let safe = model.rate(cores).low;
    let proven = safe.max(model.nearly_seen(cores));
    let ceiling = model.ceiling(f32::INFINITY).map_or(f32::INFINITY, |(most, _)| most);
    let is_tested = model.proof(cores).is_some_and(|point| point.origin == Origin::LoadTest);
    let is_bound = model.knee().is_some() || even_rate(promise, now) <= proven;
    (if is_bound { proven } else { f32::INFINITY }, if is_tested { safe } else { ceiling })
}
