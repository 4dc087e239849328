//! Keeps a job's profile up to date with what its replicas' traffic shows.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{Change, Host, Job, JobChange, Steady};
use tailbound_model::{Origin, Point, Profile, Promise};
use tailbound_wire::BudgetState;

use super::{Model, even_rate, model::PROOF_SECONDS, scaling::NEW_RATE};
use crate::{
    Survey,
    health::is_batch_cleared,
    measured::{Replica, Usage},
};

/// A replica's traffic is looked at once it has been at one level for this many windows.
const LEAST_WINDOWS: u32 = 2;
/// A profile has this many levels of traffic to each doubling, and this many points in all.
const LEVELS_PER_OCTAVE: f32 = 3.0;
const MAX_POINTS: usize = 24;
/// A cost that changes by this factor at one rate is taken to have changed at higher ones. Beyond the
/// next it is another program, or other requests, and what they proved no longer counts.
const SHIFT: f32 = 1.3;
const UPHEAVAL: f32 = 2.0;
/// That is so down to this many levels below the lowest known rate, where fixed costs take over.
const NEAR_LEVELS: i32 = 6;
/// A breach tells of capacity if it comes with this many times the traffic that has held, or with
/// its workers saturated. Any other may be a slow dependency's.
const NEW_HEIGHT: f32 = 1.2;
/// Batch work counts from this [`Point::pressure`]: a breach beside it says nothing of the program's limit.
const LEAST_PRESSURE: f32 = 0.25;
/// A cost that rises by more than this share on a full host has risen for another reason too.
const MAX_SLOWDOWN: f32 = 1.0;
/// How long a breach is held against a rate that has not come again.
const KNEE_MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A host calls it a breach this long after the first bad window.
const BREACH_DELAY: Duration = Duration::from_secs(5);
/// A profile goes through the log, so it follows only changes of this share, and this far apart.
const NOTABLE: f32 = 0.05;
const INTERVAL: Duration = Duration::from_secs(5);

fn is_warm(point: &Point) -> bool {
    point.held && point.cores > 0.0 && point.cold <= 1.0
}

fn level(point: &Point) -> i32 {
    (point.rate.log2() * LEVELS_PER_OCTAVE).round() as i32
}

impl<'a> Survey<'a> {
    /// The change that records what the job's `replicas` show, if that is news.
    pub(crate) fn learn(&self, job: &'a Job, replicas: &[&Replica]) -> Option<Change> {
        let promise = job.spec().template.promise.as_ref()?;
        let known = job.current.profile.clone().unwrap_or_default();
        let seen = self.observe(job, &known, promise, replicas);
        let duty = even_rate(promise, job.current.replicas);
        let seen = seen.map(|seen| no_cheaper(seen, Model::new(&known, promise), duty));
        let mut profile =
            seen.map_or_else(|| (*known).clone(), |seen| merged(&known, seen, promise));
        let excused = self.breach_of_another_cause(Model::new(&known, promise), replicas);
        let stale = |point: &Point| {
            let age = self.since(Steady(point.at));
            let is_void = age > KNEE_MEMORY || excused.is_some_and(|lasted| age <= lasted);
            !point.held && point.origin == Origin::Traffic && is_void
        };
        profile.points.retain(|point| !stale(point));
        let vouch = job.vouched != Some(job.current.version)
            && self.has_room_to_hold(job, Model::new(&profile, promise), replicas);
        let learned = known.points.iter().map(|point| point.at).max().unwrap_or(0);
        let is_due = self.since(Steady(learned)) >= INTERVAL
            || replicas.iter().any(|it| self.is_pressed(it));
        let is_news = shape(&profile).ne(shape(&known))
            || profile.workers != known.workers
            || profile.slowdown.is_some() != known.slowdown.is_some()
            || is_due && profile.points.iter().zip(&known.points).any(|(a, b)| differ(a, b));
        let (version, profile) = (job.current.version, Arc::new(profile));
        (vouch || is_news).then_some(Change::Job(JobChange::Learn {
            job: job.id,
            version,
            profile,
            vouch,
        }))
    }

    /// For how long the present breach has lasted, if replicas that were added during it are as late at a rate
    /// that has held. They had no backlog, so the cause is not the rate, but something like a slow dependency.
    fn breach_of_another_cause(&self, model: Model, replicas: &[&Replica]) -> Option<Duration> {
        let measured = replicas.iter().filter_map(|it| Some((it, it.measured?.1)));
        let lasted =
            measured.clone().map(|(_, usage)| usage.breach.lasted).max().filter(|it| *it > 0)?;
        let (lasted, held) = (Duration::from_secs(lasted.into()), model.proof(f32::INFINITY)?.rate);
        let added = measured.filter(|(it, _)| self.since(it.task.since) <= lasted + BREACH_DELAY);
        let votes = added.map(|(it, usage)| {
            let rate = usage.breach.rate_over(usage.windows as usize);
            it.is_breaching() && rate <= NEW_RATE * held
        });
        crate::health::most(votes).then_some(lasted + BREACH_DELAY)
    }

    /// Whether the evidence supports the promised rate, on CPU that is its own. Free CPU will not do,
    /// since a neighbour that declared too little would share it.
    fn has_room_to_hold(&self, job: &Job, model: Model, replicas: &[&Replica]) -> bool {
        let Some(promise) = &job.spec().template.promise else { return false };
        let rate = even_rate(promise, job.current.replicas);
        let cores = model.cores(rate).map_or(0.0, |cores| cores.high);
        let has_room = |replica: &&Replica| {
            let short = cores / Self::worth(replica.host) - replica.task.size.cpu.cores() as f32;
            short <= 0.0 || !replica.has_neighbours()
        };
        !replicas.is_empty()
            && model.supports(rate, Self::least_host(replicas.iter().copied()))
            && replicas.iter().all(has_room)
    }

    /// The cores of the smallest of the replicas' hosts.
    pub(crate) fn least_host<'r>(replicas: impl Iterator<Item = &'r Replica<'r>>) -> f32 {
        let cores =
            replicas.map(|it| it.host.hello.capacity.cpu.cores() as f32 * Self::worth(it.host));
        cores.fold(f32::INFINITY, f32::min)
    }

    /// The mean of the replicas that have traffic, as a profile of one point.
    fn observe(
        &self,
        job: &'a Job,
        known: &Profile,
        promise: &Promise,
        replicas: &[&Replica],
    ) -> Option<Profile> {
        let busy = replicas.iter().filter_map(|replica| Some((replica, replica.measured?)));
        let busy: Vec<_> = busy.filter(|(_, (_, usage))| usage.samples >= LEAST_WINDOWS).collect();
        let (_, (_, first)) = busy.first()?;
        let mean = |of: &dyn Fn(&Replica, &Usage) -> f32| {
            busy.iter().map(|(replica, (_, usage))| of(replica, usage)).sum::<f32>()
                / busy.len() as f32
        };
        let most = |of: &dyn Fn(&Replica) -> bool| mean(&|it, _| u8::from(of(it)).into()) > 0.5;
        let cores = mean(&|it, usage| usage.recent.cores * self.present_worth(it.host));
        let (rate, tail) = (mean(&|_, it| it.recent.rate), mean(&|_, it| it.recent.tail));
        let in_time = busy.iter().filter(|(it, (_, usage))| {
            usage.recent.tail <= 1.0 && it.budget() == BudgetState::Within
        });
        let total: f32 = in_time.map(|(_, (_, usage))| usage.common_rate()).sum();
        let held = tail <= 1.0 && most(&|it| it.budget() == BudgetState::Within);
        let pressed = most(&|it| self.is_pressed(it));
        let [failed, missed] =
            [mean(&|_, it| it.recent.failed), mean(&|_, it| it.recent.missed)].map(|it| it / rate);

        let proven = known.points.iter().rfind(|point| point.held && point.origin.tells_tail());
        // In a collapse it works on requests whose clients have gone, and few are counted.
        let is_collapse = |proven: &Point| rate * NEW_HEIGHT < proven.rate && cores > proven.cores;
        if most(&|it| it.is_breaching()) && !pressed && proven.is_some_and(is_collapse) {
            return None;
        }
        // Background work says nothing of what more requests would take, or of who serves them.
        let duration = mean(&|_, usage| usage.recent.mean);
        let background = Model::new(known, promise).background(rate, duration, cores);
        let workers = first.workers.filter(|_| background == 0.0).or(known.workers);
        let at_limit = proven.is_some_and(|proven| rate > NEW_HEIGHT * proven.rate)
            || most(&|it| it.is_saturated());
        let seconds = mean(&|_, usage| usage.samples as f32);
        let pressure = mean(&|it, _| self.pressure(it));
        // A budget stays spent after the failures have ended, and the present rate did not cause those.
        let has_recovered = mean(&|it, usage| {
            let outcomes = usage.breach.outcomes;
            u8::from(outcomes.failed > outcomes.late && it.totals().clean_seconds > 0).into()
        }) >= 0.5;
        let is_knee = at_limit
            && !has_recovered
            && !pressed
            && (pressure < LEAST_PRESSURE || most(&|it| is_batch_cleared(self, it.host)))
            && seconds >= PROOF_SECONDS
            && most(&|it| it.is_breaching())
            && !self.fails_at_any_size(job, replicas);
        let allowed =
            promise.targets.iter().map(|it| 1.0 - it.quantile.share()).fold(0.0, f64::max);
        let is_troubled = !held
            || missed > allowed as f32 + NOTABLE
            || mean(&|_, it| it.recent.unknown) > NOTABLE;
        let is_cheaper = Model::new(known, promise).cores(rate).is_some_and(|it| cores < it.low);
        // A request that fails may cost anything. One that hangs does its work in another window, or never.
        let tells_cost = failed <= NOTABLE && !(is_troubled && is_cheaper);
        let is_recorded = self.ledger.cluster_version() >= 3;
        let point = Point {
            rate,
            cores: if tells_cost { cores - background } else { 0.0 },
            mean: duration,
            p50: mean(&|_, usage| usage.recent.p50),
            p90: mean(&|_, usage| usage.recent.p90),
            tail,
            held,
            seconds,
            // On a host that cannot serve all its promises, there is no time to wait for a first figure.
            cold: if pressed && !known.points.iter().any(is_warm) {
                1.0
            } else {
                mean(&|_, usage| usage.cold())
            },
            origin: if held || is_knee { Origin::Traffic } else { Origin::CpuOnly },
            at: self.ledger.stamp().steady.0,
            total: if is_recorded { total.max(rate) } else { 0.0 },
            pressure: if is_recorded { pressure } else { 0.0 },
        };
        let random_arrivals = mean(&|_, usage| u8::from(usage.arrives_at_random()).into()) > 0.5;
        let slowdown = slowdown(known, promise, &point);
        Some(Profile { points: vec![point], idle: first.idle, workers, random_arrivals, slowdown })
    }

    pub(crate) fn present_worth(&self, host: &Host) -> f32 {
        let busy = self.digest(host).map(|it| it.committed_cpu + it.best_effort_cpu + it.other_cpu);
        Self::worth_at(host, busy.unwrap_or_default().cores() as f32)
    }
}

/// The [`Profile::slowdown`] that `new` shows, if what is `known` says what its rate takes with no batch work.
fn slowdown(known: &Profile, promise: &Promise, new: &Point) -> Option<f32> {
    let model = Model::new(known, promise);
    let basis = model.basis(new.rate).filter(|it| it.origin != Origin::Guess && it.cold <= 1.0)?;
    let is_telling = new.pressure >= LEAST_PRESSURE
        && is_warm(new)
        && (level(basis) - level(new)).abs() <= 1
        && (known.slowdown.is_some() || basis.pressure < LEAST_PRESSURE);
    let alone = basis.cores * new.rate / basis.rate / model.slowed(basis.pressure);
    is_telling.then(|| ((new.cores / alone - 1.0) / new.pressure).clamp(0.0, MAX_SLOWDOWN))
}

/// Light traffic may be other requests, such as health checks. So it makes nothing cheaper, unless it
/// is near the highest rate that is `known`, or near the promised one.
fn no_cheaper(mut seen: Profile, known: Model, duty: f32) -> Profile {
    for new in seen.points.iter_mut().filter(|new| new.cores > 0.0) {
        let is_light = |rate: f32| rate > NEW_HEIGHT * new.rate;
        // The lower figure allows for what a program that was nearly warm may have saved since.
        let tells_more = |old: &Point| {
            is_light(old.rate) && old.cores > 0.0 && old.cold <= new.cold.max(UPHEAVAL)
        };
        let is_cheaper = known.cores(new.rate).is_some_and(|cores| new.cores < cores.low);
        if is_light(duty) && is_cheaper && known.points().iter().any(tells_more) {
            new.cores = 0.0;
        }
    }
    seen
}

/// What about a profile's points is news at once.
fn shape(profile: &Profile) -> impl Iterator<Item = impl PartialEq> {
    let shape = |it: &Point| {
        (level(it), it.held, it.origin, it.seconds >= PROOF_SECONDS, it.cold > 1.0, it.cores > 0.0)
    };
    profile.points.iter().map(shape)
}

fn differ(ours: &Point, theirs: &Point) -> bool {
    let apart = |a: f32, b: f32, share: f32| (a - b).abs() > share * a.max(b);
    apart(ours.rate, theirs.rate, NOTABLE / 2.0)
        || apart(ours.total, theirs.total, NOTABLE / 2.0)
        || apart(ours.cores, theirs.cores, NOTABLE)
        || apart(ours.pressure + 1.0, theirs.pressure + 1.0, 2.0 * NOTABLE)
        || apart(ours.cold, theirs.cold, NOTABLE)
        || apart(ours.tail + 1.0, theirs.tail + 1.0, 2.0 * NOTABLE)
        || apart(ours.seconds.min(60.0), theirs.seconds.min(60.0), 0.4)
}

/// What is `known`, with what has now been `seen`.
pub(crate) fn merged(known: &Profile, seen: Profile, promise: &Promise) -> Profile {
    let mut profile = Profile {
        points: known.points.clone(),
        idle: seen.idle.or(known.idle),
        workers: seen.workers.or(known.workers),
        slowdown: seen.slowdown.or(known.slowdown),
        ..seen
    };
    for point in seen.points {
        // It is compared with the point that takes its cost, or the same surprise would come again and again.
        let alike = profile.points.iter().find(|it| level(it) == level(&point) && it.cores > 0.0);
        let expected = match alike.map(|it| it.cores * point.rate / it.rate) {
            Some(cores) => Some(super::Range { low: cores, high: cores }),
            None => Model::new(&profile, promise).cores(point.rate),
        };
        add(&mut profile.points, point, expected);
    }
    profile
}

fn add(points: &mut Vec<Point>, mut new: Point, expected: Option<super::Range>) {
    let is_warm = points.iter().any(is_warm);
    let is_likely = expected.is_some_and(|it| new.cores / new.cold <= UPHEAVAL * it.high);
    if new.cold > 1.0 && is_warm && is_likely {
        // A cold start says little against what the program needs once warm.
        (new.cores, new.cold) = (0.0, 1.0);
    }
    if new.cores > 0.0 {
        for colder in points.iter_mut().filter(|point| point.cold > new.cold) {
            (colder.cores, colder.cold) = (0.0, 1.0);
        }
        let lowest = points.iter().find(|point| point.cores > 0.0).map_or(i32::MAX, level);
        let change = expected.map_or(1.0, |it| match lowest.saturating_sub(level(&new)) {
            ..=0 if new.cores < it.low => new.cores / it.high,
            // Below the known rates it may well be cheaper than expected, and far below, dearer.
            ..=NEAR_LEVELS => (new.cores / it.high).max(1.0),
            _ => 1.0,
        });
        for point in points.iter_mut().filter(|point| level(point) > level(&new)) {
            if change.max(change.recip()) > SHIFT || point.origin == Origin::Guess {
                point.cores *= change;
            }
            point.origin = if change > UPHEAVAL { Origin::Guess } else { point.origin };
        }
    }
    if new.held {
        let refuted = |knee: &Point| match knee.origin {
            Origin::LoadTest => knee.rate <= new.rate,
            Origin::Traffic => level(knee) <= level(&new),
            Origin::CpuOnly | Origin::Guess => false,
        };
        points.retain(|point| point.held || !refuted(point));
    }
    // A level has one point that held, and one that did not. Both take the latest cost.
    let mut is_covered = false;
    points.retain_mut(|old| {
        if level(old) != level(&new) {
            return true;
        }
        if new.cores > 0.0 {
            old.cores = new.cores * old.rate / new.rate;
            (old.cold, old.pressure) = (new.cold, new.pressure);
        }
        if !old.origin.tells_tail() {
            if new.cores == 0.0 {
                new.cores = old.cores * new.rate / old.rate;
                (new.cold, new.pressure) = (old.cold, old.pressure);
            }
            return false;
        }
        if old.held == new.held && old.origin == new.origin {
            if new.seconds >= PROOF_SECONDS || old.seconds < PROOF_SECONDS {
                // What was proven stays so while traffic ebbs within the level.
                let rate = if new.held { old.rate.max(new.rate) } else { old.rate.min(new.rate) };
                let cores = old.cores * rate / old.rate;
                *old = Point {
                    rate,
                    cores,
                    cold: old.cold,
                    pressure: old.pressure,
                    seconds: old.seconds.max(new.seconds),
                    total: old.total.max(new.total),
                    ..new
                };
            }
            is_covered = true;
        }
        is_covered |= !new.origin.tells_tail();
        true
    });
    points.extend((!is_covered).then_some(new));
    points.retain(|point| point.origin.tells_tail() || point.cores > 0.0);
    points.sort_by(|a, b| a.rate.total_cmp(&b.rate));
    points.drain(..points.len().saturating_sub(MAX_POINTS));
}

#[test]
fn the_same_measurement_rescales_higher_rates_only_once() {
    let promise = Promise { targets: Vec::new(), rate: 50 };
    let point = |(rate, cores)| Point {
        rate,
        cores,
        mean: 0.01,
        p50: 0.01,
        p90: 0.01,
        tail: 0.2,
        held: true,
        seconds: 30.0,
        cold: 1.0,
        origin: Origin::Traffic,
        at: 0,
        total: 0.0,
        pressure: 0.0,
    };
    let profile = |points: &[(f32, f32)]| Profile {
        points: points.iter().copied().map(point).collect(),
        ..Profile::default()
    };
    let learn = |known: &Profile| merged(known, profile(&[(15.0, 0.1)]), &promise);
    let once = learn(&profile(&[(12.0, 0.02), (17.5, 0.12), (30.0, 0.2)]));
    assert!(learn(&once).points[2].cores <= 1.01 * once.points[2].cores);
}
