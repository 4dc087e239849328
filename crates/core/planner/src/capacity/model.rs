//! What a profile says of one replica: the CPU that a rate takes, and the rate that can be promised.
//!
//! Every answer is a range. Its safe end is what the slowest program that fits the measurements
//! would do, and is what gets promised. Its other end is the fastest, and is what gets refused.

use tailbound_model::{Origin, Point, Profile, Promise, Target};

use super::queue::{EVEN_REQUESTS, Queue, largest};

/// Measurements say nothing of a rate this many times their own.
const REACH: f32 = 50.0;
/// Nor of one this many times their own, until they rest on the next number of requests.
const SHORT_REACH: f32 = 4.0;
const ENOUGH_REQUESTS: f32 = 50.0;
/// Traffic proves its rate once it has lasted this many seconds.
pub(super) const PROOF_SECONDS: f32 = 5.0;
/// A formula is not exact, so this share of what it gives is promised.
const MARGIN: f32 = 0.9;
/// Requests get cheaper as a core gets busier: at most by its idleness to this power, or else by the
/// next factor. Node.js's get three times as cheap from a twentieth of a core, and nginx's ten times.
const SAVING_POWER: f32 = 0.45;
const LEAST_SAVING: f32 = 1.15;
/// The cores that a worker's one thread can keep busy, with its collector and compiler.
const WORKER_CORES: f32 = 1.3;
/// A request keeps at most this many cores busy while it lasts, unless measurements show otherwise.
const REQUEST_CORES: f32 = 3.0;
/// Until a program has been measured with and without batch work, its requests are taken to cost this
/// share more on a full host. Python's and Node.js's did.
const USUAL_SLOWDOWN: f32 = 0.4;
/// Stands for a rate with no known limit, in a search.
const UTMOST: f32 = 1e8;

/// The least and the most that something may be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Range {
    /// The least.
    pub low: f32,
    /// The most, which may be infinite.
    pub high: f32,
}

/// What sets the upper end of a replica's rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    /// It missed its target at this rate.
    Missed(f32),
    /// It has this many worker processes, of one thread each.
    Workers(u16),
    /// The CPU that it can have.
    Cpu,
}

#[derive(Clone, Copy)]
pub(crate) struct Model<'a> {
    profile: &'a Profile,
    targets: &'a [Target],
}

/// The share of requests that may miss `target`, and its seconds.
fn terms(target: &Target) -> (f32, f32) {
    (1.0 - target.quantile.share() as f32, target.latency.as_secs_f32())
}

fn tells_tail(point: &&Point) -> bool {
    point.origin.tells_tail()
}

impl<'a> Model<'a> {
    pub(crate) fn new(profile: &'a Profile, promise: &'a Promise) -> Self {
        Self { profile, targets: &promise.targets }
    }

    /// The `seconds` that each target's share of requests exceed, as a share of the nearest target.
    fn of_targets(self, seconds: impl Fn(f32) -> f32) -> f32 {
        let shares = self.targets.iter().map(terms).map(|(rarity, limit)| seconds(rarity) / limit);
        shares.fold(0.0, f32::max)
    }

    /// The wait in `queue` at `rate`, as a share of the nearest target.
    pub(super) fn wait(self, queue: Queue, rate: f32) -> f32 {
        self.of_targets(|rarity| queue.wait(rate, rarity))
    }

    /// How many times dearer its requests are under this [`Point::pressure`].
    pub(super) fn slowed(self, pressure: f32) -> f32 {
        1.0 + pressure * self.profile.slowdown.unwrap_or(USUAL_SLOWDOWN)
    }

    /// How many times cheaper its requests may be than at `point`, once warm and with no batch work.
    fn dearness(self, point: &Point) -> f32 {
        point.cold * self.slowed(point.pressure)
    }

    pub(crate) fn points(self) -> &'a [Point] {
        &self.profile.points
    }

    /// The measurement that says the most about the CPU that `rate` takes.
    pub(crate) fn basis(self, rate: f32) -> Option<&'a Point> {
        let distance = |point: &&Point| (point.rate / rate).ln().abs();
        self.costed().min_by(|a, b| distance(a).total_cmp(&distance(b)))
    }

    fn costed(self) -> impl DoubleEndedIterator<Item = &'a Point> {
        self.points().iter().filter(|point| point.cores > 0.0)
    }

    /// The cores that `rate` takes, if the measurements reach that far.
    pub(crate) fn cores(self, rate: f32) -> Option<Range> {
        let top = self.costed().next_back()?;
        let reach = if top.rate * top.seconds < ENOUGH_REQUESTS { SHORT_REACH } else { REACH };
        // CPU that its workers cannot use is of no help.
        let most = self.usable(f32::INFINITY).high.max(top.cores);
        let Range { low, high } =
            self.cores_however_far(rate).filter(|_| rate <= reach * top.rate)?;
        Some(Range { low: low.min(most), high: high.min(most) })
    }

    pub(super) fn cores_however_far(self, rate: f32) -> Option<Range> {
        let below = self.costed().rfind(|point| point.rate <= rate);
        let (low, high, dearness) = match (below, self.costed().find(|point| point.rate > rate)) {
            (Some(below), Some(above)) => {
                let along = (rate / below.rate).log(above.rate / below.rate);
                let cores = below.cores * (above.cores / below.cores).powf(along);
                (cores, cores, self.dearness(below).max(self.dearness(above)))
            }
            (None, Some(above)) => {
                let share = rate / above.rate;
                let high = above.cores * share.powf(1.0 - SAVING_POWER);
                (above.cores * share, high, self.dearness(above))
            }
            (Some(below), None) => {
                let stretch = rate / below.rate;
                let cost = (below.cores - self.profile.idle.unwrap_or(0.0)).max(0.0) / below.rate;
                let at = |cost: f32| below.cores + (rate - below.rate) * cost;
                // CPU far beyond the time that its requests take may be a fixed cost.
                let least = at(cost.min(REQUEST_CORES * below.mean));
                let is_likely = self.profile.idle.is_none() && stretch > SHORT_REACH;
                let high = if is_likely { least } else { at(cost) };
                let busy = below.cores / self.slowed(below.pressure);
                let saving = busy.powf(-SAVING_POWER).max(LEAST_SAVING).min(stretch.sqrt());
                (least / saving, high, self.dearness(below))
            }
            (None, None) => return None,
        };
        Some(Range { low: low / dearness, high })
    }

    /// The part of `cores` that is background work, such as compaction, when requests come at `rate`
    /// and take `mean` seconds. Requests that had become so much dearer would also take longer.
    pub(crate) fn background(self, rate: f32, mean: f32, cores: f32) -> f32 {
        let is_own = |basis: &&Point| basis.origin != Origin::Guess;
        let Some((basis, usual)) = self.basis(rate).filter(is_own).zip(self.cores(rate)) else {
            return 0.0;
        };
        let explained = usual.high + rate * REQUEST_CORES * (mean - basis.mean).max(0.0);
        if MARGIN * cores > explained { cores - explained } else { 0.0 }
    }

    /// The lowest rate at which it missed a target for want of capacity.
    pub(crate) fn knee(self) -> Option<&'a Point> {
        self.points().iter().filter(tells_tail).find(|point| !point.held)
    }

    /// Of `cores`, the least and the most that it can use.
    fn usable(self, cores: f32) -> Range {
        let workers = self.profile.workers.map_or(f32::INFINITY, f32::from);
        Range { low: cores.min(workers), high: cores.min(WORKER_CORES * workers) }
    }

    /// The measurement that proves the highest rate on `cores`.
    pub(crate) fn proof(self, cores: f32) -> Option<&'a Point> {
        self.proofs(cores).next_back()
    }

    /// The highest rate that the whole service has served in time, counting no more than `serving` replicas.
    pub(crate) fn served(self, cores: f32, serving: u32) -> Option<f32> {
        self.proofs(cores).map(|point| point.served(serving)).reduce(f32::max)
    }

    /// How many times one replica's rate `count` of them can be relied on for. Replicas that share a limit
    /// add nothing to each other until they have been seen to. They may share one if they `have_dependencies`.
    pub(crate) fn together(self, count: u32, cores: f32, have_dependencies: bool) -> f32 {
        let may_share = |proof: &&Point| {
            // Earlier releases kept no total, but their traffic reached every replica.
            let has_total = proof.origin != Origin::Traffic || proof.total > 0.0;
            has_total && (have_dependencies || proof.mostly_waits())
        };
        let seen = self.proof(cores).filter(may_share).zip(self.served(cores, count));
        seen.map_or(count as f32, |(proof, served)| served / proof.rate)
    }

    fn proofs(self, cores: f32) -> impl DoubleEndedIterator<Item = &'a Point> {
        let knee = self.knee().map_or(f32::INFINITY, |knee| knee.rate);
        let usable = self.usable(cores).high;
        self.points().iter().filter(tells_tail).filter(move |point| {
            let lasted = point.origin == Origin::LoadTest || point.seconds >= PROOF_SECONDS;
            point.held && lasted && point.rate < knee && point.cores <= usable
        })
    }

    /// The rate at which it meets its targets on `cores`. The low end is 0 if nothing is proven.
    pub(crate) fn rate(self, cores: f32) -> Range {
        let low = self.proof(cores).map_or(0.0, |point| {
            let proven = point.rate;
            let knee = self.knee().map_or(f32::INFINITY, |knee| MARGIN * MARGIN * knee.rate);
            let reach = if point.rate * point.seconds < ENOUGH_REQUESTS { 1.0 } else { REACH };
            let queues = self.slowest(point, cores);
            let fits = |rate| self.tail_by(queues, point, rate / MARGIN) <= 1.0;
            // A test that has found the knee knows better than the formula.
            let searched = point.origin == Origin::LoadTest && knee < 2.0 * point.rate;
            if searched { proven } else { largest(knee.min(reach * point.rate), fits).max(proven) }
        });
        Range { low, high: self.ceiling(cores).map_or(f32::INFINITY, |(rate, _)| rate.max(low)) }
    }

    /// Whether the evidence supports `rate` on `cores`. Traffic is never quite at its promised rate.
    pub(crate) fn supports(self, rate: f32, cores: f32) -> bool {
        self.nearly_seen(cores) >= rate || self.rate(cores).low >= rate
    }

    /// The highest promised rate that its traffic has come near enough to.
    pub(crate) fn nearly_seen(self, cores: f32) -> f32 {
        let seen = self.proof(cores).filter(|point| point.origin == Origin::Traffic);
        seen.map_or(0.0, |point| point.rate / MARGIN)
    }

    /// The rate beyond which its own measurements rule its targets out, and why.
    pub(crate) fn ceiling(self, cores: f32) -> Option<(f32, Limit)> {
        let missed = self.knee().map(|knee| {
            // Traffic that broke a promise may have been a little over it, and still rules it out.
            let proven = self.proof(cores).map_or(0.0, |point| point.rate);
            let least = (MARGIN * knee.rate).max(proven.midpoint(knee.rate));
            (
                if knee.origin == Origin::Traffic { least } else { knee.rate },
                Limit::Missed(knee.rate),
            )
        });
        let limits = [missed, self.cpu_ceiling(cores)].into_iter().flatten();
        limits.min_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// As [`Self::ceiling`], by the cost of its requests alone.
    pub(crate) fn cpu_ceiling(self, cores: f32) -> Option<(f32, Limit)> {
        let top = self.costed().rfind(|point| point.origin != Origin::Guess)?;
        let usable = self.usable(cores).high;
        if usable.is_infinite() || top.rate * top.seconds < ENOUGH_REQUESTS {
            return None;
        }
        let rate = largest(UTMOST, |rate| self.least_tail(rate, usable) <= 1.0);
        let proven = self.proof(cores).map_or(0.0, |point| point.rate);
        let limit =
            self.profile.workers.filter(|_| usable < cores).map_or(Limit::Cpu, Limit::Workers);
        (rate < UTMOST).then_some((rate.max(proven), limit))
    }

    /// The wait for `usable` cores, if its requests were even and as cheap as they may be.
    fn least_tail(self, rate: f32, usable: f32) -> f32 {
        let service = self.cores_however_far(rate).map_or(0.0, |cores| cores.low / rate);
        self.wait(Queue { servers: usable, service, variety: EVEN_REQUESTS }, rate)
    }

    /// Its tail at `rate` on `cores`, as a share of its target.
    pub(crate) fn tail(self, rate: f32, cores: f32) -> Option<Range> {
        let top = self.proof(cores)?;
        let held = self.points().iter().filter(tells_tail).filter(|point| point.held);
        let below = held.clone().rfind(|point| point.rate <= rate).map(|point| point.tail);
        let mut above = held.clone().filter(|point| (rate..=top.rate).contains(&point.rate));
        let (low, high) = match above.next() {
            Some(above) => (below.unwrap_or(above.tail), above.tail),
            None => (top.tail, self.tail_by(self.slowest(top, cores), top, rate)),
        };
        let (low, high) = (low.min(high), low.max(high));
        let missed = self.knee().filter(|knee| knee.rate <= rate).map_or(0.0, |knee| knee.tail);
        let low = low.max(missed).max(self.least_tail(rate, self.usable(cores).high));
        Some(Range { low, high: high.max(low) })
    }

    /// The tail that was measured at `point`, and what the longer of two queues adds to it at `rate`.
    fn tail_by(self, queues: [Queue; 2], point: &Point, rate: f32) -> f32 {
        let wait = |rate, rarity| queues[0].wait(rate, rarity).max(queues[1].wait(rate, rarity));
        point.tail
            + self.of_targets(|rarity| match wait(rate, rarity) {
                f32::INFINITY => f32::INFINITY,
                at_rate => at_rate - wait(point.rate, rarity),
            })
    }

    /// The queues for its workers and for its CPU, if it is as slow as `point` allows.
    ///
    /// Nothing says how many requests it can serve at once, but too few workers would have shown as
    /// a longer tail. So it is taken to have the fewest that explain the tail that it has.
    fn slowest(self, point: &Point, cores: f32) -> [Queue; 2] {
        let Point { rate, mean, p90, .. } = *point;
        let (rarity, target) = terms(self.targets.last().expect("a promise has a target"));
        let (tail, cost) = (point.tail * target, point.cores / rate);
        let usable = self.usable(cores).low;
        let too_few = |servers: f32| {
            let queue = Queue::fitted(servers, rate, mean);
            queue.service + queue.wait(rate, 0.1) > p90
                || queue.service + queue.wait(rate, rarity) > tail
        };
        let busy = (rate * mean).max(1.0);
        let pool = if self.profile.random_arrivals {
            // Beyond this many, hardly a request waits, so the tail cannot tell.
            Queue::fitted(largest(busy + 3.0 * busy.sqrt(), too_few).max(1.0), rate, mean)
        } else {
            Queue { servers: busy, service: mean, variety: EVEN_REQUESTS }
        };
        let computes = self.profile.workers.is_some() && mean <= 1.5 * cost;
        let pool = if computes && usable > pool.servers {
            Queue::fitted(usable, rate, mean)
        } else {
            pool
        };
        // Exponential times have a tail of this many means. And no wait is longer than the tail.
        let waited = Queue { variety: 1.0, ..pool }.wait(rate, rarity);
        let variety = (tail / mean / -rarity.ln()).min((tail - pool.service) / waited);
        let variety = if variety.is_nan() { 1.0 } else { variety.clamp(EVEN_REQUESTS, 2.0) };
        [Queue { variety, ..pool }, Queue { servers: usable, service: cost, variety }]
    }

    /// The idle cores that requests of this cost need in a pool that they share, to drain its queue
    /// in time. It does not grow with the pool.
    pub(crate) fn idle_cores(promise: &Promise, cost: f32) -> f32 {
        let idle = promise.targets.iter().map(terms).map(|(rarity, target)| {
            // A request that computes for more of its target than this can hardly queue at all.
            let cost = cost.min(target / 4.0);
            -rarity.ln() * cost / (target - cost)
        });
        idle.fold(0.0, f32::max)
    }
}
