//! A job's present figures, worked out and worded once for every screen.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tailbound_api::{Measured, MeasuredTail, Misses, Note, Source, Throttled};
use tailbound_hierarchy::{Excerpt, Recent, called};
use tailbound_history::Manifest;
use tailbound_ledger::{Job, Ledger};
use tailbound_model::{JobId, Quantile, duration_text, grouped};
use tailbound_planner::{Survey, names_spans};
use tailbound_sketch::{Bounds, Seen};
use tailbound_wire::{Caveat, Digest, Doubt};

use crate::{
    replica::Replica,
    views::{self, millis},
};

/// Tails and rates are taken over this many seconds.
const RECENT_SECONDS: u64 = 10;
/// The newest seconds are left out, since their requests are still on their way.
const ARRIVING_SECONDS: u64 = 2;

/// If the history is more seconds behind than this, its silence shows as a lack of coverage.
const SETTLING_SECONDS: u64 = 3;
/// The wait for a file that a majority has, and this server is about to get.
const FILES_AWAITED: Duration = Duration::from_millis(500);

/// The latest requests of every job, or of `only` one.
pub fn recent(replica: &Replica, only: Option<JobId>) -> Excerpt {
    let latest = (replica.hub.now().0 / 1000).saturating_sub(ARRIVING_SECONDS);
    let to =
        replica.history.pin().heard_until().clamp(latest.saturating_sub(SETTLING_SECONDS), latest);
    excerpt(replica, to.saturating_sub(RECENT_SECONDS)..to, only)
}

/// It blocks on the disk. What this server lacks shows as a lack of coverage.
pub fn excerpt(replica: &Replica, seconds: Range<u64>, only: Option<JobId>) -> Excerpt {
    let only = only.map(|job| [job, called(job)]);
    let read = |manifest: &Manifest, files: &_| {
        manifest.excerpt(seconds.clone(), only.as_ref().map(|it| &it[..]), files)
    };
    replica.history.read_what_is_here(FILES_AWAITED, read).unwrap_or_default()
}

/// Whether the job may have had requests lately of which nothing is known.
pub fn is_unheard(job: &Job, recent: &Excerpt) -> bool {
    !job.live.is_empty() && job.class().is_committed() && recent.of(job.id).coverage < 1.0
}

/// `None` if no request of the job was counted.
pub fn measured(job: &Job, recent: &Excerpt) -> Option<Measured> {
    let (served, called) = (recent.of(job.id), recent.of(called(job.id)));
    let callers = (called.seconds > 0 || !called.gaps.is_empty()).then(|| seen(&called));
    let bounds = Bounds::of(seen(&served), callers, names_spans(job));
    figures(job, served, None, bounds.filter(|_| job.spec().template.promise.is_some()))
}

/// The same as its callers' routers saw it.
pub fn as_called(job: &Job, recent: &Excerpt) -> Option<Measured> {
    figures(job, recent.of(called(job.id)), Some(Source::Callers), None)
}

fn seen(recent: &Recent) -> Seen<'_> {
    Seen {
        requests: recent.series.requests(),
        unread: recent.series.unread(),
        failed_answers: recent.series.failed_answers(),
        disputed: &[],
        busy_seconds: recent.seconds,
        gaps: &recent.gaps,
    }
}

pub fn misses(Bounds { least, most, at_worst, .. }: Bounds) -> Misses {
    Misses {
        least,
        most,
        good_share_at_worst: at_worst.good_share(),
        error_budget_left_at_worst: at_worst.budget_left(),
    }
}

fn figures(
    job: &Job,
    recent: Recent,
    source: Option<Source>,
    bounds: Option<Bounds>,
) -> Option<Measured> {
    let Recent { series, seconds, coverage, .. } = recent;
    let (requests, promise) = (series.requests(), &job.spec().template.promise);
    let (count, failed) = (requests.count(), requests.errors());
    let source = source.unwrap_or(Source::of(series.at_port(), count)?);
    let tail = |quantile: Quantile, target_ms| {
        let measured_ms = millis(requests.quantile(quantile)?);
        Some(MeasuredTail { quantile: quantile.share(), target_ms, measured_ms })
    };
    let tails: Vec<_> = match promise {
        Some(promise) => promise
            .targets
            .iter()
            .filter_map(|it| tail(it.quantile, Some(millis(it.latency))))
            .collect(),
        None => tail(Quantile::P99, None).into_iter().collect(),
    };
    let late = requests.missed() - failed;
    let (unread, misses, summary) = (series.unread(), bounds.map(misses), String::new());
    let measured =
        Measured { seconds, count, late, failed, unread, misses, source, coverage, tails, summary };
    Some(Measured { summary: summarise(&measured), ..measured })
}

fn summarise(measured: &Measured) -> String {
    let Measured { seconds, count, late, failed, unread, source, coverage, .. } = *measured;
    let tail = |tail: &MeasuredTail| {
        format!(
            "{} {}",
            Quantile((tail.quantile * 1e6).round() as u32),
            duration_text(tail.measured_ms)
        )
    };
    let mut parts: Vec<_> = measured.tails.iter().map(tail).collect();
    let outcomes =
        [(late, "late"), (failed, "failed"), (unread, "unread and perhaps late or failed")];
    for (part, what) in outcomes.into_iter().filter(|(part, _)| *part > 0) {
        let percent = 100.0 * part as f64 / count as f64;
        let decimals = (1.0 - percent.log10().floor()).clamp(1.0, 6.0) as usize;
        parts.push(format!("{} {what} ({percent:.decimals$}%)", grouped(part)));
    }
    if let Some(Misses { least, most, .. }) = measured.misses.filter(|it| it.most > late + failed) {
        let [least, most] = [least, most].map(grouped);
        let range = if least == most { most } else { format!("{least} to {most}") };
        parts.push(format!("{range} missed in all"));
    }
    let rate = grouped(count.div_ceil(seconds));
    let period = match seconds < RECENT_SECONDS && coverage < 1.0 {
        true => format!("the {seconds} s that were heard of the last {RECENT_SECONDS}"),
        false => format!("the last {seconds} s"),
    };
    parts.push(format!("{rate} requests per second over {period}"));
    parts.push(source.phrase().into());
    let partial = (coverage < 1.0).then(|| format!(" ({}% coverage)", (coverage * 100.0).floor()));
    parts.join(", ") + &partial.unwrap_or_default()
}

/// What some hosts' digests say of each job, beside its latency.
#[derive(Default)]
pub struct Hearsay<'a> {
    doubts: BTreeMap<JobId, Vec<Doubt>>,
    /// With the number of hosts that say so.
    caveats: BTreeMap<JobId, BTreeMap<&'a Caveat, usize>>,
    throttles: BTreeMap<JobId, Held>,
}

struct Held {
    hosts: u32,
    cpu: f64,
    allowed: f32,
    victims: BTreeSet<JobId>,
}

impl<'a> Hearsay<'a> {
    /// From the fresh digests of the job's own hosts, and of that job alone.
    pub fn about(survey: &Survey<'a>, job: &Job) -> Self {
        let mut hearsay = Self::default();
        let hosts = BTreeSet::from_iter(job.live.values()).into_iter();
        let digests =
            hosts.filter_map(|host| views::fresh_digest(survey, survey.ledger.host(*host)));
        digests.for_each(|digest| hearsay.add(digest, Some(job.id)));
        hearsay
    }

    /// Adds that the job has lost exports, which a host also says once it has no task of the job.
    pub fn with_losses(mut self, survey: &Survey<'a>, job: &Job) -> Self {
        let digests =
            survey.ledger.hosts_after("").filter_map(|host| views::fresh_digest(survey, host));
        let mut remarks = digests.flat_map(|digest| &digest.remarks);
        if remarks.any(|it| it.job == job.id && it.caveat == Caveat::Unforwarded) {
            self.caveats.entry(job.id).or_default().insert(&Caveat::Unforwarded, 1);
        }
        self
    }

    pub fn add(&mut self, digest: &'a Digest, only: Option<JobId>) {
        let wanted = |job| only.is_none_or(|only| only == job);
        for (job, doubt) in digest.residents.iter().filter_map(|it| Some((it.job, it.doubt?))) {
            if wanted(job) && !self.doubts.entry(job).or_default().contains(&doubt) {
                self.doubts.entry(job).or_default().push(doubt);
            }
        }
        for remark in digest.remarks.iter().filter(|remark| wanted(remark.job)) {
            *self.caveats.entry(remark.job).or_default().entry(&remark.caveat).or_default() += 1;
        }
        for batch in digest.batch.iter().filter(|batch| batch.allowed < 1.0 && wanted(batch.job)) {
            let free = || Held { hosts: 0, cpu: 0.0, allowed: 1.0, victims: BTreeSet::new() };
            let held = self.throttles.entry(batch.job).or_insert_with(free);
            (held.hosts, held.cpu) = (held.hosts + 1, held.cpu + batch.cpu.cores());
            held.allowed = held.allowed.min(batch.allowed);
            let over = digest
                .residents
                .iter()
                .filter(|it| batch.restraint.is_none() && it.budget.bad_for > 0);
            held.victims.extend(
                batch.restraint.map(|it| it.victim).into_iter().chain(over.map(|it| it.job)),
            );
        }
    }

    /// The caveat that explains why the job is late, if there is one.
    pub fn cause_of_lateness(&self, job: &Job) -> Option<&'a Caveat> {
        self.caveats.get(&job.id)?.keys().copied().find(|caveat| **caveat == Caveat::Nagle)
    }

    /// Doubts first.
    pub fn notes(&self, job: &Job) -> Vec<Note> {
        let note =
            |doubt, cause: &str, cure: &str| Note { doubt, cause: cause.into(), cure: cure.into() };
        let doubts = self.doubts.get(&job.id).into_iter().flatten();
        // One replica may simply never get the request that a pattern is for.
        let holds = |(caveat, hosts): &(&&Caveat, &usize)| {
            !matches!(caveat, Caveat::Unmatched(_))
                || **hosts >= BTreeSet::from_iter(job.live.values()).len()
        };
        let caveats = self.caveats.get(&job.id).into_iter().flatten().filter(holds);
        (doubts.map(|doubt| note(true, doubt.cause(), doubt.cure())))
            .chain(caveats.map(|(caveat, _)| note(false, &caveat.cause(), caveat.cure())))
            .collect()
    }

    pub fn throttled(&self, ledger: &Ledger) -> Vec<Throttled> {
        let name = |job: &JobId| Some(ledger.job(*job)?.name().clone());
        let throttled = |(job, Held { hosts, cpu, allowed, victims }): (&JobId, &Held)| {
            let protects = victims.iter().filter_map(name).collect();
            Some(Throttled {
                job: name(job)?,
                hosts: *hosts,
                cpu: *cpu,
                allowed: *allowed,
                protects,
            })
        };
        self.throttles.iter().filter_map(throttled).collect()
    }
}
