//! `GET /v1/report` and `GET /v1/incidents`.

use std::{
    cmp::Reverse,
    sync::{Arc, LazyLock},
    time::Duration,
};

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{
    BatchReport, CallersReport, Incident, IncidentList, IncidentQuery, Mark, PromiseReport, Report,
    ReportQuery, Source, TargetReport,
};
use tailbound_hierarchy::{
    Account, AccountQuery, Attempts, Named, Opening, Spell, Window, called, callee_of,
};
use tailbound_history::Manifest;
use tailbound_ledger::{Job, Ledger, Refusal};
use tailbound_model::JobKey;
use tailbound_planner::names_spans;
use tailbound_sketch::{Bounds, Gap, Spending, Tally};

use super::{
    causes,
    history::{ask_earlier_release, read as read_history},
    latency::period,
    with_record,
};
use crate::{
    figures, history,
    http::{ApiError, ApiResult, Cleared, LargeReads, Query, json_aside},
    replica::Replica,
    views::millis,
};

pub const DEFAULT_SECONDS: u64 = 30 * 24 * 3600;
const INCIDENTS_OF_A_JOB: usize = 100;
const RECENT_SECONDS: u64 = 3600;
const RECENT_INCIDENTS: usize = 1000;
const MICROS_AN_HOUR: f64 = 3600e6;

static REPORTS: LazyLock<LargeReads> = LazyLock::new(LargeReads::default);

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, deadline, .. }): Extension<Cleared>,
    Query(query): Query<ReportQuery>,
) -> ApiResult<Response> {
    let (from, to) = period(query.from, query.to)?;

    let turn = REPORTS.turn(&scope).await?;
    let to = to.unwrap_or(u64::MAX).min(replica.hub.now().0 / 1000 + 1);
    let from = from.unwrap_or(to.saturating_sub(DEFAULT_SECONDS));
    let from = from.max(scope.origin().time.0 / 1000).min(to);
    let (terms, only) = ((to, deadline, query.provisional), query.job.clone());
    let asked = AccountQuery { seconds: from..to, only: only.clone(), ..AccountQuery::default() };
    let earlier = ask_earlier_release(&replica, Opening::Account(asked)).await;
    let earlier = earlier.map(|(account, provisional)| (with_gaps(account), provisional));
    let read = move |it: &Manifest, files: &_| it.account(from..to, only.as_ref(), files);
    // A read of the disk cannot be cancelled, so it keeps its turn if the client leaves.
    let read = tokio::spawn(async move {
        (
            if let Some(it) = earlier { Ok(it) } else { read_history(&replica, terms, read).await },
            turn,
        )
    });
    let (read, turn) = read.await.map_err(ApiError::internal)?;
    let (mut account, provisional) = read?;
    // A period is widened to whole minutes or hours, which an earlier team of the name may share.
    account.services.retain(|(job, ..)| callee_of(*job).unwrap_or(*job).0 >= scope.origin().job);
    json_aside(move || {
        let _turn = turn;
        let mut promises = promises(&account, &ledger);
        causes::explain(&ledger, promises.iter_mut().flat_map(|it| &mut it.incidents));
        for promise in promises.iter_mut().filter(|_| query.job.is_some()) {
            let (label, reason) = (promise.verdict().into(), promise.misses_in_words());
            promise.in_words = Some(Mark { label, reason: reason.unwrap_or_default() });
        }
        if let Some(name) = query.job.clone().filter(|_| promises.is_empty())
            && with_record(ledger.clone(), &name).job_named(name.as_str()).is_none()
        {
            return Err(Refusal::UnknownJob(name).into());
        }
        let budget = |promise: &PromiseReport| promise.error_budget_left.unwrap_or(f64::MAX);
        promises.sort_by(|a, b| budget(a).total_cmp(&budget(b)).then_with(|| a.job.cmp(&b.job)));
        let (from, to) = (account.seconds.start, account.seconds.end);
        let batch = batch(account.attempts);
        let report = Report { from, to, promises, batch, savings: None, provisional };
        let savings = query.job.is_none().then(|| super::savings::of(&ledger, &report)).flatten();
        Ok(Report { savings, ..report })
    })
    .await
}

pub async fn incidents(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, deadline, .. }): Extension<Cleared>,
    Query(query): Query<IncidentQuery>,
) -> ApiResult<Response> {
    let (turn, now) = (REPORTS.turn(&scope).await?, replica.hub.now().0 / 1000);
    let (hour_ago, only) = (now.saturating_sub(RECENT_SECONDS), query.job);
    let read = move |manifest: &Manifest, files: &_| {
        let wanted = |name: &JobKey| {
            scope.shows(name.team()) && only.as_ref().is_none_or(|only| only == name)
        };
        let spells = manifest.spells(hour_ago, wanted, files)?;
        let all = spells.iter().flat_map(|(named, spells)| incidents_in(&named.name, spells));
        let all = all.filter(|it| it.start >= scope.origin().time.0.div_ceil(1000));
        let (mut incidents, from) = latest(all.collect(), hour_ago);
        causes::explain(&ledger, &mut incidents);
        Ok((incidents, from))
    };
    let ((incidents, from), provisional) =
        read_history(&replica, (now, deadline, query.provisional), read).await?;
    let complete_from = (from > hour_ago).then_some(from);
    drop(turn);
    let time = replica.hub.now().seconds();
    json_aside(move || Ok(IncidentList { time, incidents, complete_from, provisional })).await
}

/// The job's latest incident of the last hour, with its cause.
pub fn latest_incident(replica: &Replica, ledger: &Ledger, job: &JobKey) -> Option<Incident> {
    let hour_ago = (replica.hub.now().0 / 1000).saturating_sub(RECENT_SECONDS);
    let read =
        |manifest: &Manifest, files: &_| manifest.spells(hour_ago, |name| name == job, files);
    let own = replica.history.read_what_is_here(Duration::ZERO, read).ok()?;
    let mut last =
        own.iter().flat_map(|(_, spells)| incidents_in(job, spells)).max_by_key(|it| it.end);
    let origin = ledger.team(job.team()).ok()?.origin;
    last.take_if(|it| it.start < origin.time.0.div_ceil(1000));
    causes::explain(ledger, &mut last);
    last
}

/// The last to end of `all` incidents `from` a second on, and the second from which none is left out.
fn latest(mut all: Vec<Incident>, from: u64) -> (Vec<Incident>, u64) {
    all.sort_by_key(|incident| Reverse(incident.end));
    let from = all.get(RECENT_INCIDENTS).map_or(from, |left_out| left_out.end.max(from));
    all.truncate(RECENT_INCIDENTS);
    all.shrink_to_fit();
    (all, from)
}

fn incidents_in(job: &JobKey, spells: &[Spell]) -> Vec<Incident> {
    let incident = |spell: &Spell| Incident {
        job: job.clone(),
        start: spell.start,
        end: spell.end,
        bad_windows: spell.bad_seconds,
        requests: spell.requests,
        late: spell.missed.saturating_sub(spell.failed),
        failed: spell.failed,
        cause: None,
    };
    spells.iter().filter(|spell| spell.is_incident()).map(incident).collect()
}

/// A server of release 0.5 gives only each window's coverage.
fn with_gaps(mut account: Account) -> Account {
    for (.., window) in &mut account.services {
        let unmeasured = (1.0 - window.coverage) * window.seconds as f64;
        window.gaps =
            vec![Gap { seconds: unmeasured + window.unreachable_seconds as f64, peak: 0 }];
    }
    account
}

fn targets(all: &Window) -> Vec<TargetReport> {
    let target = |tally: Tally| TargetReport {
        quantile: tally.target.quantile.share(),
        target_ms: millis(tally.target.latency),
        requests: tally.judged,
        missed: tally.missed,
        error_budget_left: Spending::from(tally).budget_left(),
        measured_ms: all.sketch.quantile(tally.target.quantile).map(millis),
    };
    all.seen().undisputed().map(target).collect()
}

fn promises(account: &Account, ledger: &Ledger) -> Vec<PromiseReport> {
    let as_called = |job| {
        let at = account.services.binary_search_by_key(&called(job), |it| it.0).ok()?;
        Some(&account.services[at].2)
    };
    // The history keeps no filters, so an earlier version may have had any.
    let had_plain_filter =
        |job: &Job| history::changed(ledger, job) <= account.seconds.start && !names_spans(job);
    let served = account.services.iter().filter(|(job, ..)| callee_of(*job).is_none());
    let each = served.map(|(job, named, all)| {
        promise(named, all, as_called(*job), !ledger.job(*job).is_some_and(had_plain_filter))
    });
    each.collect()
}

fn promise(
    named: &Named,
    all: &Window,
    called: Option<&Window>,
    may_name_spans: bool,
) -> PromiseReport {
    let bounds = |may_count_more| Bounds::of(all.seen(), called.map(Window::seen), may_count_more);
    let (bounds, undiluted) = (bounds(may_name_spans), bounds(false));
    let kept = bounds.and_then(|it| it.kept());
    let callers = |called: &Window| CallersReport {
        diluted: kept != undiluted.and_then(|it| it.kept()),
        requests: called.sketch.count(),
        failed: called.sketch.errors(),
        refused: called.refused,
        disputed: called.disputed.iter().map(|tally| tally.missed).max().unwrap_or(0),
        coverage: called.coverage,
        targets: targets(called),
    };
    let (windows, bad_windows) = (all.verdicts.busy_seconds, all.verdicts.bad_seconds());
    let mut incidents = incidents_in(&named.name, &all.verdicts.spells);
    let incident_count = incidents.len();
    PromiseReport {
        job: named.name.clone(),
        promise: named.promise.to_string(),
        kept,
        misses: bounds.map(figures::misses),
        requests: all.sketch.count(),
        failed: all.sketch.errors(),
        unread: all.unread,
        unreachable_seconds: all.unreachable_seconds,
        good_share: bounds.map(|it| it.at_best.good_share()),
        error_budget_left: bounds.map(|it| it.at_best.budget_left()),
        windows,
        bad_windows,
        good_window_share: (windows > 0).then(|| 1.0 - bad_windows as f64 / windows as f64),
        source: Source::of(all.at_port, all.sketch.count()),
        coverage: all.coverage,
        targets: targets(all),
        incident_count,
        callers: called.filter(|it| !it.sketch.is_empty() || it.coverage < 1.0).map(callers),
        incidents: incidents.split_off(incident_count.saturating_sub(INCIDENTS_OF_A_JOB)),
        in_words: None,
    }
}

fn batch(attempts: Attempts) -> BatchReport {
    BatchReport {
        finished_tasks: attempts.finished,
        finished_core_hours: attempts.finished_cpu_us as f64 / MICROS_AN_HOUR,
        lost_attempts: attempts.lost,
        lost_core_hours: attempts.lost_cpu_us as f64 / MICROS_AN_HOUR,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_incidents_that_is_cut_short_says_from_when_it_is_complete() {
        let cut = |count: u64| {
            let incident = |start| Incident {
                job: "web".parse().unwrap(),
                start,
                end: start + 2,
                bad_windows: 2,
                requests: 2,
                late: 2,
                failed: 0,
                cause: None,
            };
            let (listed, from) = latest((100..100 + count).map(incident).collect(), 50);
            (listed.len(), from)
        };
        assert_eq!([0, 1000, 1003].map(cut), [(0, 50), (1000, 50), (1000, 104)]);
    }
}
