//! What a job's tasks will do, going by its own footprint and by those of commands like it.

use std::time::Duration;

use tailbound_ledger::{
    Footprint, Forecast, Job, Ledger, Lesson, PerResource, Programs, RESOURCES, Relative, Tally,
    Words,
};
use tailbound_model::Resource;

use super::{dispatch::AS_SAFE, harm::chance};

/// The length that is assumed of a task, if none like it has been seen to end.
pub(super) const USUAL_SECONDS: f32 = 20.0;
/// The chance that a program of which nothing is known presses on a device. It is enough to wait for
/// a tolerant host, where the counters tell within seconds.
const UNKNOWN_ON_DEVICE: f32 = 0.35;
/// The same for the cache. It is too little to wait for, since only a meeting with a victim can tell.
const UNKNOWN_ON_CACHE: f32 = 0.2;
const _: () = assert!(UNKNOWN_ON_CACHE < AS_SAFE && AS_SAFE < UNKNOWN_ON_DEVICE);
/// Bytes a second: a task starts to press on a device at the first, and surely does at the second.
const PRESSING_RATES: (f32, f32) = (4e6, 20e6);
/// A task that moves this many bytes a second is taken to wait for the device when it is not computing.
const BUSY_RATE: f32 = 40e6;
/// A task that occupies this share of a device, on average over its life, is a heavy user of it.
pub(super) const LEAST_OCCUPIED: f32 = 0.1;
/// What one relative weighs, if only numbers differ and if words do. The assumption weighs 1.
const SAME_WORDS: f32 = 4.0;
const OTHER_WORDS: f32 = 0.3;
/// Relatives that agree outweigh up to this many seconds of the job's own measurements, since they
/// have seen its later phases.
const KIN_SECONDS: f32 = 30.0;
/// The most seconds of harm, or of none, that one relative brings.
const TALLY_SECONDS: f32 = 30.0;
/// A task that has run this many times as long as its relatives did is not like them in length.
const OUTLIVED: f32 = 3.0;
/// Fewer relatives than this often have lengths in proportion to their numbers by chance.
const LEAST_SCALED: usize = 3;
/// No length is foreseen beyond this many seconds, whatever number a command has.
const LONGEST: f32 = 86_400.0;
/// A task shorter than this many seconds is mostly starting and ending, and shows less CPU than it wants.
const ALL_OVERHEAD: f32 = 1.0;
/// A forecast is logged again once a chance has moved this far, or an amount by this share.
const NOTABLE: f32 = 0.1;

/// The job's forecast, or its declaration while it has none.
pub(crate) fn expected(job: &Job) -> Forecast {
    job.forecast.as_deref().copied().unwrap_or_else(|| declared(job))
}

/// How long a task is taken to last. A replica that is restarted loses nothing, so it counts as brief.
pub(super) fn length(job: &Job) -> Duration {
    let usual = if job.spec().shape.is_batch() { USUAL_SECONDS } else { 1.0 };
    Duration::from_secs_f32(expected(job).seconds.unwrap_or(usual))
}

/// The seconds that a batch task of this `age` is expected to go on. One that has outlived its forecast,
/// or has none, is taken to last as long again.
pub(super) fn remaining(job: &Job, age: Duration) -> f32 {
    let age = age.as_secs_f32();
    let left = expected(job).seconds.map_or(age.max(USUAL_SECONDS), |usual| (usual - age).abs());
    job.spec().timeout.map_or(left, |timeout| left.min(timeout.as_secs_f32() - age).max(0.0))
}

/// The share of a device that a task keeps busy, if it moves `rate` bytes a second on `cores`.
pub(super) fn occupied(rate: f32, cores: f32) -> f32 {
    if rate >= BUSY_RATE { (1.0 - cores).max(2.0 * LEAST_OCCUPIED) } else { 0.0 }
}

/// The chance that a task which moves `rate` bytes a second presses on the device.
pub(super) fn pressing(rate: f32) -> f32 {
    let (some, sure) = PRESSING_RATES;
    ((rate - some) / (sure - some)).clamp(0.0, 1.0)
}

/// The lesson that brings the job's forecast up to date, if it has changed notably.
pub(super) fn revise(ledger: &Ledger, job: &Job) -> Option<Lesson> {
    let (old, new) = (expected(job), foresee(ledger, job));
    let near = |a: f32, b: f32| (a - b).abs() <= NOTABLE * a.max(b);
    let near_chance =
        |a: f32, b: f32| (a - b).abs() <= NOTABLE * a.min(b).min(1.0 - a.max(b)).max(0.2);
    let same = near(old.cores, new.cores)
        && near(old.seconds.unwrap_or(0.0), new.seconds.unwrap_or(0.0))
        && RESOURCES.into_iter().all(|it| {
            near_chance(old.presses[it], new.presses[it])
                && near_chance(old.occupies[it], new.occupies[it])
        });
    (!same).then_some(Lesson::Forecast(job.id, new))
}

fn declared(job: &Job) -> Forecast {
    let cores = job.size().cpu.cores() as f32;
    let presses = PerResource::new(|it| match it {
        Resource::Cpu => cores.min(1.0),
        Resource::Cache => UNKNOWN_ON_CACHE,
        Resource::Disk | Resource::Network => UNKNOWN_ON_DEVICE,
    });
    Forecast { cores, seconds: None, presses, occupies: PerResource::default() }
}

/// What the counters alone say. They cannot see the cache, but a task that sleeps does not fill it.
fn measured(footprint: &Footprint) -> Forecast {
    let rate = |it| match it {
        Resource::Disk => footprint.disk,
        Resource::Network => footprint.network,
        Resource::Cpu | Resource::Cache => 0.0,
    };
    let presses = PerResource::new(|it| match it {
        Resource::Cpu => footprint.cores.min(1.0),
        Resource::Cache => UNKNOWN_ON_CACHE * footprint.cores.min(1.0),
        Resource::Disk | Resource::Network => pressing(rate(it)),
    });
    let occupies = PerResource::new(|it| occupied(rate(it), footprint.cores));
    Forecast { cores: footprint.cores, seconds: None, presses, occupies }
}

/// The weighted mean of some forecasts, of which there is at least one.
fn mean(parts: &[(f32, Forecast)]) -> Forecast {
    let total: f32 = parts.iter().map(|(weight, _)| weight).sum();
    let mean = |of: &dyn Fn(&Forecast) -> f32| {
        parts.iter().map(|(weight, part)| weight * of(part)).sum::<f32>() / total
    };
    Forecast {
        cores: mean(&|it| it.cores),
        seconds: None,
        presses: PerResource::new(|resource| mean(&|it| it.presses[resource])),
        occupies: PerResource::new(|resource| mean(&|it| it.occupies[resource])),
    }
}

/// The geometric mean, and the variance of the logarithms.
fn geometric(values: &[f64]) -> (f64, f64) {
    let logarithms = || values.iter().map(|it| it.ln());
    let mean = logarithms().sum::<f64>() / values.len() as f64;
    (mean.exp(), logarithms().map(|it| (it - mean).powi(2)).sum::<f64>() / values.len() as f64)
}

/// From 1 if the forecasts are the same, to 0 if one presses on something and another does not.
fn agreement<'a>(forecasts: impl Iterator<Item = &'a Forecast> + Clone) -> f32 {
    let spread = |resource| {
        let chances = forecasts.clone().map(|it| it.presses[resource]);
        chances.clone().fold(0.0, f32::max) - chances.fold(1.0, f32::min)
    };
    1.0 - RESOURCES.into_iter().map(spread).fold(0.0, f32::max)
}

/// The commands that are most like a job's, each with its weight.
struct Kin<'a> {
    relatives: Vec<Weighed<'a>>,
    /// What the counters say of those that were measured.
    forecasts: Vec<(f32, Forecast)>,
    /// Relatives that disagree are several programs, and say little about this one.
    agreement: f32,
}

struct Weighed<'a> {
    footprint: &'a Footprint,
    /// What its use weighs, and the part of its harm that counts.
    weight: f32,
    part: f32,
    /// Its [`Relative::scale`], if only numbers differ.
    scale: Option<f64>,
}

impl<'a> Kin<'a> {
    fn of(ledger: &'a Ledger, words: &Words) -> Self {
        let relatives = ledger.programs().relatives(words);
        let fewest = relatives.iter().map(|it| it.other_numbers).min().unwrap_or(0);
        let runs = |of: &Relative| relatives.iter().filter(|it| it.outline == of.outline).count();
        let weighed = relatives.iter().map(|it| {
            // Many runs of one other program say no more about this one than a single run does.
            let part = if it.same_words { 1.0 } else { 1.0 / runs(it) as f32 };
            let by_words = if it.same_words { SAME_WORDS } else { OTHER_WORDS };
            let weight = part * by_words / (1 + it.other_numbers - fewest).pow(2) as f32;
            Weighed {
                weight,
                part,
                footprint: it.footprint,
                scale: it.same_words.then_some(it.scale),
            }
        });
        let relatives: Vec<_> = weighed.collect();
        let watched = relatives.iter().filter(|it| it.footprint.watched > 0.0);
        let forecasts: Vec<_> = watched
            .map(|Weighed { weight, footprint, .. }| {
                let least =
                    if footprint.seconds.is_some_and(|it| it < ALL_OVERHEAD) { 1.0 } else { 0.0 };
                (*weight, Forecast { cores: footprint.cores.max(least), ..measured(footprint) })
            })
            .collect();
        Self { agreement: agreement(forecasts.iter().map(|it| &it.1)), relatives, forecasts }
    }

    /// Whether a command that differs only in its numbers was measured, or the job's `own`.
    fn knows_the_program(&self, own: &Footprint) -> bool {
        own.watched > 0.0
            || self.relatives.iter().any(|it| it.scale.is_some() && it.footprint.watched > 0.0)
    }

    /// `own` harm through `resource`, with `share` of what each relative has shown.
    fn harm(&self, resource: Resource, own: Tally, share: f32) -> Tally {
        self.relatives.iter().fold(own, |sum, Weighed { footprint, part, .. }| {
            let Tally { met, harmed } = footprint.harm[resource];
            let share = share * part * self.agreement * (TALLY_SECONDS / met).min(1.0);
            Tally { met: sum.met + share * met, harmed: sum.harmed + share * harmed }
        })
    }

    /// Their length in proportion to the numbers in their commands, if that explains most of how they differ.
    fn seconds_by_numbers(&self) -> Option<f32> {
        let runs = self.relatives.iter().filter_map(|it| Some((it.footprint.seconds?, it.scale?)));
        let (plain, scaled): (Vec<f64>, Vec<f64>) =
            runs.map(|(seconds, scale)| (f64::from(seconds), f64::from(seconds) * scale)).unzip();
        let ((_, spread), (typical, left)) = (geometric(&plain), geometric(&scaled));
        let is_explained = plain.len() >= LEAST_SCALED && left < spread / 2.0;
        is_explained.then_some((typical as f32).min(LONGEST))
    }

    fn seconds(&self) -> Option<f32> {
        let lengths =
            self.relatives.iter().filter_map(|it| Some((it.weight, it.footprint.seconds?)));
        let (total, sum) =
            lengths.fold((0.0, 0.0), |(total, sum), (w, it)| (total + w, sum + w * it));
        (total > 0.0).then(|| sum / total)
    }
}

/// Whether nothing says yet what the job's program does with the disk.
pub(super) fn is_unmeasured(ledger: &Ledger, job: &Job) -> bool {
    let words = Words::of(job);
    let own = ledger.programs().get(&words).copied().unwrap_or_default();
    !Kin::of(ledger, &words).knows_the_program(&own)
}

/// The job's own footprint. A new one inherits its part of its relatives' harm: runs that are kept from
/// their victims show none, and would otherwise push out the runs that did.
pub(super) fn footprint(ledger: &Ledger, job: &Job) -> Footprint {
    let words = Words::of(job);
    ledger.programs().get(&words).copied().unwrap_or_else(|| {
        let kin = Kin::of(ledger, &words);
        let share = 1.0 / kin.relatives.len().max(Programs::MAX_ALIKE) as f32;
        Footprint {
            harm: PerResource::new(|it| kin.harm(it, Tally::default(), share)),
            ..Footprint::default()
        }
    })
}

fn foresee(ledger: &Ledger, job: &Job) -> Forecast {
    let words = Words::of(job);
    let own = ledger.programs().get(&words).copied().unwrap_or_default();
    let kin = Kin::of(ledger, &words);
    let weight: f32 = kin.relatives.iter().map(|it| it.weight).sum();
    let trust = weight / (weight + 1.0);
    let kin_seconds = 0.5 + KIN_SECONDS * kin.agreement * trust * trust;
    let by_kin = mean(&[&kin.forecasts[..], &[(1.0, declared(job))]].concat());
    let own_use = measured(&own);
    let counted = mean(&[(kin_seconds, by_kin), (own.watched, own_use)]);
    // Other programs that are started in the same way may write far less than this one.
    let least_on_device = if kin.knows_the_program(&own) { 0.0 } else { UNKNOWN_ON_DEVICE };
    let presses = PerResource::new(|resource| {
        let (harm, counted) =
            (kin.harm(resource, own.harm[resource], trust), counted.presses[resource]);
        match resource {
            Resource::Cpu => counted,
            Resource::Cache => chance(harm, counted),
            // Few bytes can hurt too, if each write is synced.
            _ => chance(harm, 0.0).max(counted).max(own_use.presses[resource]).max(least_on_device),
        }
    });
    // Only numbers may differ, and one of them may say how much to do.
    let oldest =
        ledger.tasks_of(job).next().map(|(task, _)| ledger.stamp().steady.since(task.assigned));
    let by_kin = kin.seconds_by_numbers().or_else(|| kin.seconds());
    let by_kin = by_kin.filter(|it| oldest.is_none_or(|age| age.as_secs_f32() < OUTLIVED * it));
    let seconds = own.seconds.or(by_kin).filter(|_| job.spec().shape.is_batch());
    Forecast { presses, seconds, ..counted }
}
