//! What an owner is told of a service's capacity.

use std::{collections::BTreeMap, fmt};

use tailbound_ledger::{HostId, Job};
use tailbound_model::{JobSpec, Point, Quantile, Target, counted, grouped};
use tailbound_wire::Doubt;

use super::{FULLNESS, Limit, Losses, Model, Range, even_rate, inherit::at_least, queue::largest};
use crate::Survey;

/// The points at which a curve is given.
const CURVE_POINTS: u32 = 48;
/// With a high end of over this many times the low end, something unseen may well give out first.
const TOO_WIDE: f32 = 10.0;

pub(crate) const NO_ROOM: &str =
    "To fit it, add hosts, stop other committed work, or promise a lower rate.";

/// The rate that a service can be promised at its targets.
#[derive(Clone, Debug, PartialEq)]
pub struct Capacity {
    /// For one replica. The low end is 0 if nothing is proven.
    pub each: Range,
    /// The highest rate at which the whole service was seen to hold, with no more than `serving` replicas.
    pub proven: Option<f32>,
    /// The replicas that serve at the worst: all, or with three or more, those left by a lost host.
    pub serving: u32,
    /// The low end for the whole service. Replicas that may share a limit do not add up.
    pub low: f32,
    /// What sets the high end, once a miss has shown it or the range is narrow.
    pub limit: Option<Limit>,
    /// See [`Profile::slowdown`](tailbound_model::Profile::slowdown).
    pub slowdown: Option<f32>,
    /// What a higher `max_replicas` would gain beside batch work, as a clause.
    pub widening: Option<String>,
    /// What was measured of one replica.
    pub points: Vec<Point>,
    /// One replica's rates, each with its tail as a share of the target.
    pub curve: Vec<(f32, Range)>,
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Missed(rate) => {
                write!(f, "a replica missed its target at {} requests a second", whole(rate))
            }
            Self::Workers(1) => {
                write!(f, "it does its work on one thread, which more cores do not help")
            }
            Self::Workers(count) => {
                write!(f, "it has {count} workers of one thread, which more cores do not help")
            }
            Self::Cpu => write!(f, "a replica would need more CPU than its host has"),
        }
    }
}

fn whole(rate: f32) -> String {
    grouped(rate as u64)
}

impl<'a> Survey<'a> {
    /// The cores that each of the job's replicas could have where it is: now, and with the host to itself.
    pub(crate) fn room(&self, job: &Job) -> Range {
        let mut hosts = BTreeMap::<HostId, (f32, f32)>::new();
        for (task, host) in self.ledger.tasks_of(job).filter(|(task, _)| job.is_current(task)) {
            let (count, cores) =
                hosts.entry(host.id).or_insert((0.0, host.free().cpu.cores() as f32));
            (*count, *cores) = (*count + 1.0, *cores + task.size.cpu.cores() as f32);
        }
        let unknown = Range { low: f32::INFINITY, high: f32::INFINITY };
        hosts.into_iter().fold(unknown, |least, (host, (count, cores))| {
            let host = self.ledger.host(host);
            let share = Self::worth(host) / count;
            let high = least.high.min(host.hello.capacity.cpu.cores() as f32 * share);
            Range { low: least.low.min(cores * share), high }
        })
    }

    /// What is known of the job's capacity, if it has a promise and anything is.
    pub fn capacity(&self, job: &'a Job) -> Option<Capacity> {
        let (model, room) = (self.model(job)?, self.room(job));
        let each = Range { low: model.rate(room.low).low, high: model.rate(room.high).high };
        let top = model.points().last()?.rate.max(each.low * 1.5);
        let top = if each.high.is_finite() { (each.high * 1.05).min(2.0 * top) } else { top };
        let rates = (1..=CURVE_POINTS).map(|at| top * at as f32 / CURVE_POINTS as f32);
        let is_known =
            |limit: &Limit| matches!(limit, Limit::Missed(_)) || each.high <= TOO_WIDE * each.low;
        let serving = Losses::of(self.ledger, job).survivors(job.current.replicas);
        Some(Capacity {
            each,
            proven: model.served(room.low, serving).filter(|_| !self.may_fail_unseen(job)),
            serving,
            low: each.low * self.together(job, model, serving, room.low),
            limit: model.ceiling(room.high).map(|(_, limit)| limit).filter(is_known),
            slowdown: job.current.profile.as_ref()?.slowdown,
            widening: self.gain_of_more_replicas(job, &self.replicas(job)),
            points: model.points().to_vec(),
            curve: rates.filter_map(|rate| Some((rate, model.tail(rate, room.low)?))).collect(),
        })
    }

    /// See [`Model::together`].
    pub(crate) fn together(&self, job: &Job, model: Model, count: u32, cores: f32) -> f32 {
        model.together(count.max(1), cores, !self.ledger.dependencies(job).is_empty())
    }

    /// How many replicas `rate` needs, at the least and to be safe. Either may be unknown.
    pub fn replicas_needed(&self, job: &Job, capacity: &Capacity, rate: f32) -> [Option<u32>; 2] {
        let (model, room) = (self.model(job), self.room(job));
        // The promise that it has needs no more replicas than it is holding with.
        let is_promised =
            job.spec().template.promise.as_ref().is_some_and(|it| it.rate as f32 == rate);
        let seen = model.filter(|_| is_promised).map_or(0.0, |model| model.nearly_seen(room.low));
        let Range { low, high } = capacity.each;
        [high, low.max(seen).min(high)].map(|each| self.replicas_for(job.spec(), rate, each))
    }

    /// Whether the requests that it was seen to serve in time may have been errors.
    pub(crate) fn may_fail_unseen(&self, job: &'a Job) -> bool {
        self.replicas(job).iter().any(|it| it.doubt().is_some_and(Doubt::hides_errors))
    }

    /// Says up to what rate the job's promise is proven, as a clause.
    pub(crate) fn proven_so_far(&self, job: &'a Job, model: Option<Model>, cores: f32) -> String {
        let replicas = job.current.replicas;
        let promised = grouped(job.spec().template.promise.as_ref().map_or(0, |it| it.rate));
        let model = model.filter(|_| !self.may_fail_unseen(job));
        let Some((model, proven)) = model.and_then(|it| Some((it, it.served(cores, replicas)?)))
        else {
            return format!(
                "none of the {promised} requests a second that it promises is proven yet"
            );
        };
        let likely = model.rate(cores).low * self.together(job, model, replicas, cores);
        let beyond = match likely > 1.05 * proven {
            true => format!(", with an estimate of {}", whole(likely)),
            false => String::new(),
        };
        format!(
            "it is proven up to {} requests a second{beyond}, and promises {promised}",
            whole(proven)
        )
    }

    /// Why `serving` replicas of `spec` cannot keep its promise on `cores` each, and what would hold.
    /// The model's tails were measured under the promise of `measured`.
    pub(crate) fn out_of_reach(
        &self,
        [spec, measured]: [&JobSpec; 2],
        model: Model,
        serving: u32,
        cores: f32,
    ) -> String {
        let Some(promise) = &spec.template.promise else { return String::new() };
        let (each, replicas) = (model.rate(cores), spec.shape.count());
        let millis = |seconds: f32| format!("{:.*} ms", usize::from(seconds < 0.1), seconds * 1e3);
        let last = promise.targets.last().expect("a promise has a target");
        let own = model.points().iter().filter(|point| point.origin.tells_tail());
        if let Some(best) = own.min_by(|a, b| a.tail.total_cmp(&b.tail)).filter(|it| it.tail > 1.0)
        {
            let is_missed = |it: &&Target| at_least(best, it.quantile) > it.latency.as_secs_f32();
            let Target { quantile, latency } =
                promise.targets.iter().find(is_missed).unwrap_or(last);
            // Advice is given for a quantile that was measured, which may be a lower one.
            let targets = measured.template.promise.iter().flat_map(|it| &it.targets);
            let known = targets.map(|it| it.quantile).chain([Quantile::P50, Quantile(900_000)]);
            let quantile = known.filter(|known| known <= quantile).max().unwrap_or(*quantile);
            let measured = best.tail * latency.as_secs_f32();
            return format!(
                "{promise} is out of reach: at best this program measures {quantile} at \
                 {}, with {} requests a second on a replica. Try {quantile} under {} \
                 at {} requests per second, or make the service faster.",
                millis(measured),
                whole(best.rate),
                millis(1.25 * measured),
                whole(best.rate * serving as f32),
            );
        }
        // With nothing proven, half of the most that it might serve is the best advice.
        let each = Range { low: if each.low > 0.0 { each.low } else { each.high / 2.0 }, ..each };
        let mut options = Vec::new();
        if each.low * serving as f32 >= 1.0 {
            options.push(format!(
                "a rate of {} requests per second",
                whole(each.low * serving as f32)
            ));
        }
        let enough = self.replicas_for(spec, promise.rate as f32, each.low);
        options.extend(enough.map(|count| format!("replicas = {count}")));
        let slower = model.tail(even_rate(promise, serving), cores).map(|it| 1.25 * it.high);
        let slower = slower.filter(|share| (1.0..100.0).contains(share) && model.knee().is_none());
        options.extend(slower.filter(|_| promise.targets.len() == 1).map(|share| {
            format!("{} under {}", last.quantile, millis(share * last.latency.as_secs_f32()))
        }));
        options.extend(options.is_empty().then(|| "a lower rate".into()));
        let lost = if serving < replicas { ", with one host lost," } else { "" };
        let cause = model.ceiling(cores).map(|(_, limit)| format!(", since {limit}"));
        format!(
            "{promise} is out of reach: {}{lost} can serve at most {} requests a second{}. Try {}.",
            counted(replicas, "replica"),
            whole(each.high * serving as f32),
            cause.unwrap_or_default(),
            options.join(", or "),
        )
    }

    /// What to do if there is no room for a size that came from the model. Nothing if a lower rate
    /// would not help, as when it is the number of replicas that does not fit.
    pub(crate) fn size_advice(
        &self,
        spec: &JobSpec,
        model: Model,
        duty: f32,
        running: Option<&Job>,
    ) -> Option<String> {
        let Some(job) = running else { return Some(NO_ROOM.into()) };
        let (cores, rate) = (self.room(job).low, spec.template.promise.as_ref()?.rate as f32);
        // The new version starts beside the old one, so only the free room counts.
        let cores = (cores - job.current.cpu.cores() as f32).max(job.current.cpu.cores() as f32);
        let fits = |rate| model.cores(rate).is_some_and(|it| it.high <= FULLNESS * cores);
        let Range { low, high } = model.rate(cores);
        let each = largest(if low > 0.0 { low } else { high.min(duty) }, fits);
        let replicas = self.replicas_for(spec, rate, each).filter(|_| each < duty)?;
        let most = whole(each * rate / duty);
        Some(format!(
            "Try a rate of {most} requests per second, or replicas = {replicas} on more hosts."
        ))
    }
}

impl Model<'_> {
    /// The measurement behind the size for `duty`, as a sentence.
    pub(crate) fn evidence(self, duty: f32) -> String {
        let (cores, rate) = self.basis(duty).map_or((0.0, 0.0), |point| (point.cores, point.rate));
        format!(
            "A replica was measured to use {cores:.2} cores for {} requests a second, and may have to serve {}.",
            whole(rate),
            whole(duty)
        )
    }
}
