//! Promises kept and batch work finished, over a period.

use tailbound_model::{JobKey, counted, grouped};

use crate::Source;

inputs! {
    /// The query of `GET /v1/report`.
    #[derive(Default)]
    pub struct ReportQuery {
        /// The period's start; by default 30 days before `to`.
        pub from: Option<f64>,
        /// Its end; by default now.
        pub to: Option<f64>,
        /// Only this job's promise.
        pub job: Option<JobKey>,
        /// Take figures that may be short or may fall, where the server would otherwise answer 503.
        pub provisional: Option<bool>,
    }

    /// The query of `GET /v1/incidents`.
    #[derive(Default)]
    pub struct IncidentQuery {
        /// Only this job's.
        pub job: Option<JobKey>,
        /// Take figures that may be short or may fall, where the server would otherwise answer 503.
        pub provisional: Option<bool>,
    }
}

bodies! {
    /// The answer to `GET /v1/report`.
    pub struct Report {
        /// The first second that it covers: later than asked if nothing older is kept, and earlier if
        /// that second has been merged into a minute or an hour.
        pub from: u64,
        /// The second after the last.
        pub to: u64,
        /// Every promise that ran in the period, stopped ones too, with the least error budget first.
        pub promises: Vec<PromiseReport>,
        /// The whole cluster's batch work.
        pub batch: BatchReport,
        /// Absent if the query names a job, or if the hosts' use in the period is not on record.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub savings: Option<crate::Savings>,
        /// Why the figures may be short or may fall. Only if the query allowed that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub provisional: Option<String>,
    }

    /// How one promise fared. Shares run from 0 to 1, and are absent if there were no requests.
    pub struct PromiseReport {
        /// The job.
        pub job: JobKey,
        /// Its latest promise, as a sentence.
        pub promise: String,
        /// True if even the most of its `misses` meet every target, and false if the least do not. It is
        /// absent if the verdict is unknown, or if there were no requests.
        pub kept: Option<bool>,
        /// How many requests were late or failed, at its hosts or for its callers.
        #[serde(default)]
        pub misses: Option<Misses>,
        /// All requests.
        pub requests: u64,
        /// The failed ones.
        pub failed: u64,
        /// Requests that may have missed unseen: their answers could not be read, or their times
        /// or outcomes are unknown.
        #[serde(default)]
        pub unread: u64,
        /// The seconds in which no request was counted, and no replica was ready on a host that was heard.
        /// Requests that were sent then count only toward the most of its `misses`.
        #[serde(default)]
        pub unreachable_seconds: u64,
        /// The share that was not seen to be late or to fail, by the target with the least error budget,
        /// at its hosts or its callers.
        pub good_share: Option<f64>,
        /// That target's error budget: 1 if no request missed, and below 0 if it was overspent.
        pub error_budget_left: Option<f64>,
        /// The one-second windows that had requests.
        pub windows: u64,
        /// Those that were over a target.
        pub bad_windows: u64,
        /// The share that was not.
        pub good_window_share: Option<f64>,
        /// What timed the requests.
        pub source: Option<Source>,
        /// The share of its replicas' time that was measured.
        pub coverage: f64,
        /// One for each target that was promised at any time in the period.
        pub targets: Vec<TargetReport>,
        /// How many incidents it had.
        pub incident_count: usize,
        /// The latest hundred, oldest first.
        pub incidents: Vec<Incident>,
        /// The requests that came through routers and gateways, as those saw them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub callers: Option<CallersReport>,
        /// The verdict and the misses as `tailbound report` words them. Only if the query names a job.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub in_words: Option<crate::Mark>,
    }

    /// The bounds on a promise's late or failed requests. They are equal if every request was seen.
    #[derive(Copy)]
    pub struct Misses {
        /// Those that were seen to miss.
        pub least: u64,
        /// With those whose ends were not seen, and all that any unmeasured or unreachable time is assumed to have had.
        pub most: u64,
        /// The share of good requests if the most missed, by the target with the least error budget.
        pub good_share_at_worst: f64,
        /// That target's error budget then.
        pub error_budget_left_at_worst: f64,
    }

    /// How one promise fared for its callers.
    pub struct CallersReport {
        /// Each request once, however often it was sent. A plain TCP connection counts as one.
        pub requests: u64,
        /// The failed ones.
        pub failed: u64,
        /// Further requests, above the promised rate, that proxies refused. They are not misses.
        #[serde(default)]
        pub refused: u64,
        /// The misses that `targets` leaves out, since one calling host had them and the others did not.
        /// They count toward the most of the promise's `misses`.
        pub disputed: u64,
        /// Whether the verdict turns on calls that its hosts did not count, such as those that a span's
        /// name leaves out.
        #[serde(default)]
        pub diluted: bool,
        /// The share of its routers' time that was reported.
        pub coverage: f64,
        /// A request is late if it is over a target by more than the network's usual round trip.
        pub targets: Vec<TargetReport>,
    }

    /// How one target fared while it was promised. The counts are exact.
    pub struct TargetReport {
        /// Such as 0.99.
        pub quantile: f64,
        /// The bound on it.
        pub target_ms: f64,
        /// The requests that were judged against it.
        pub requests: u64,
        /// Those that were late or failed.
        pub missed: u64,
        /// The share of the misses that it allows which is left.
        pub error_budget_left: f64,
        /// The quantile over all of the period's requests.
        pub measured_ms: Option<f64>,
    }

    /// Two or more bad windows, with under 30 s between one and the next.
    pub struct Incident {
        /// The service.
        pub job: JobKey,
        /// The first bad second.
        pub start: u64,
        /// The second after the last.
        pub end: u64,
        /// How many windows were bad.
        pub bad_windows: u64,
        /// Their requests.
        pub requests: u64,
        /// Those that were late, and did not fail.
        pub late: u64,
        /// Those that failed.
        pub failed: u64,
        /// What most likely began it. Servers before 0.6.0 do not say.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cause: Option<crate::IncidentCause>,
    }

    /// The attempts at batch tasks that ended in a period, each with all the CPU time that it took.
    #[derive(Copy)]
    pub struct BatchReport {
        /// Those that succeeded.
        pub finished_tasks: u64,
        /// Their CPU time.
        pub finished_core_hours: f64,
        /// Those that failed, or were evicted, moved or stopped.
        pub lost_attempts: u64,
        /// Their CPU time.
        pub lost_core_hours: f64,
    }

    /// The answer to `GET /v1/incidents`.
    pub struct IncidentList {
        /// When it was taken.
        pub time: f64,
        /// Those of the last hour, the latest to end first; a thousand at most.
        pub incidents: Vec<Incident>,
        /// Only if the list does not cover the whole hour: those that had ended by this second may be
        /// missing. `GET /v1/report` has them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub complete_from: Option<u64>,
        /// Why the figures may be short or may fall. Only if the query allowed that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub provisional: Option<String>,
    }
}

const ASSUMED: &str = " This assumes that no unseen second had more than twice the mean traffic, or 1.5 times the busiest \
    second near it, and that no silent replica or proxy had a larger share than the busiest.";

/// A share, rounded down, so that 100% means all.
pub fn percent(share: f64, decimals: i32) -> String {
    let scale = 10f64.powi(decimals);
    format!("{}%", (share * 100.0 * scale + 1e-6).floor() / scale)
}

impl PromiseReport {
    /// "kept", "missed", "unknown" or "no requests".
    pub fn verdict(&self) -> &'static str {
        match self.kept {
            Some(true) => "kept",
            Some(false) => "missed",
            None if self.requests == 0 && self.unseen().is_empty() => "no requests",
            None => "unknown",
        }
    }

    /// The least and the most that missed, and what was not seen, as a sentence.
    pub fn misses_in_words(&self) -> Option<String> {
        let (job, Misses { least, most, .. }) = (&self.job, self.misses?);
        let amount = match least == most {
            true => counted(most, "request"),
            false => format!("Between {} and {} requests", grouped(least), grouped(most)),
        };
        let causes = self.unseen().join("; ");
        let missed =
            |targets: &[TargetReport]| targets.iter().map(|it| it.missed).max().unwrap_or(0);
        let seen = match (
            self.callers.as_ref().map_or(0, |it| missed(&it.targets)),
            missed(&self.targets),
        ) {
            (called, served) if called > served => format!(
                " Its routers and gateways saw {} miss, and its hosts {}.",
                counted(called, "request"),
                grouped(served)
            ),
            _ => String::new(),
        };
        let coverage = self.callers.as_ref().map_or(1.0, |it| it.coverage).min(self.coverage);
        let assumed = match least < most && (coverage < 1.0 || self.unreachable_seconds > 0) {
            true => ASSUMED,
            false => "",
        };
        Some(format!(
            "{amount} to {job} missed{}{causes}.{seen}{assumed}",
            if causes.is_empty() { "" } else { ": " }
        ))
    }

    /// What was not seen of its requests.
    fn unseen(&self) -> Vec<String> {
        let short = |coverage: f64, whose: &str| {
            (coverage < 1.0)
                .then(|| format!("{whose} reported {} of the time", percent(coverage, 1)))
        };
        let (unreachable, callers) = (self.unreachable_seconds, self.callers.as_ref());
        let disputed = callers.filter(|it| it.disputed > 0);
        let causes = [
            short(self.coverage, "its hosts"),
            callers.and_then(|it| short(it.coverage, "its routers and gateways")),
            (unreachable > 0).then(|| format!("it was unreachable for {unreachable} s")),
            (self.unread > 0).then(|| format!("{} went unread", counted(self.unread, "answer"))),
            disputed
                .map(|it| format!("one caller alone saw {} miss", counted(it.disputed, "request"))),
            callers
                .filter(|it| it.failed > 0)
                .map(|it| format!("{} failed", counted(it.failed, "call"))),
        ];
        causes.into_iter().flatten().collect()
    }
}
