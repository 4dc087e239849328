//! `GET /v1/report` and `GET /v1/incidents`.

use std::{cmp::Reverse, sync::Arc};

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{
    BatchReport, Incident, IncidentList, PromiseReport, Report, ReportQuery, Source, TargetReport,
};
use tailbound_hierarchy::{Attempts, Named, Spell, Window};
use tailbound_ledger::Refusal;
use tailbound_model::JobName;
use tailbound_sketch::{MAX_TALLIES, Tally};

use super::{latency::period, with_record};
use crate::{
    expected,
    http::{ApiResult, Cleared, Query, json_aside},
    replica::Replica,
    views::{self, millis},
};

const DEFAULT_SECONDS: u64 = 30 * 24 * 3600;
const INCIDENTS_OF_A_JOB: usize = 100;
const RECENT_SECONDS: u64 = 3600;
const RECENT_INCIDENTS: usize = 1000;
const MICROS_AN_HOUR: f64 = 3600e6;

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<ReportQuery>,
) -> ApiResult<Response> {
    replica.hub.caught_up().await;
    let (from, to) = period(query.from, query.to)?;
    let to = to.unwrap_or(u64::MAX).min(replica.hub.now().0 / 1000 + 1);
    let from = from.unwrap_or(to.saturating_sub(DEFAULT_SECONDS)).min(to);
    let hub = replica.hub.clone();
    let answer = json_aside(move || {
        let only = query.job.as_ref();
        let wanted = views::services(&ledger).filter(|job| only.is_none_or(|it| it == job.name()));
        let started = wanted.map(|job| (job.id, expected::started(&ledger, job)));
        let account = replica.hub.account(from..to, only, &started.collect());
        let mut promises: Vec<_> =
            account.services.iter().map(|(_, named, all)| promise(named, all)).collect();
        if let Some(name) = query.job.filter(|_| promises.is_empty())
            && with_record(ledger, &name).job_named(name.as_str()).is_none()
        {
            return Err(Refusal::UnknownJob(name).into());
        }
        let budget = |promise: &PromiseReport| promise.error_budget_left.unwrap_or(f64::MAX);
        promises.sort_by(|a, b| budget(a).total_cmp(&budget(b)).then_with(|| a.job.cmp(&b.job)));
        let (from, to) = (account.seconds.start, account.seconds.end);
        Ok(Report { from, to, promises, batch: batch(account.attempts) })
    })
    .await?;
    hub.secure(from..to).await;
    Ok(answer)
}

pub async fn incidents(State(replica): State<Arc<Replica>>) -> ApiResult<Response> {
    json_aside(move || {
        let spells =
            replica.hub.spells((replica.hub.now().0 / 1000).saturating_sub(RECENT_SECONDS));
        let mut incidents: Vec<_> =
            spells.iter().flat_map(|(named, spells)| incidents_in(&named.name, spells)).collect();
        incidents.sort_by_key(|incident| Reverse(incident.end));
        incidents.truncate(RECENT_INCIDENTS);
        Ok(IncidentList { time: replica.hub.now().seconds(), incidents })
    })
    .await
}

fn incidents_in(job: &JobName, spells: &[Spell]) -> Vec<Incident> {
    let incident = |spell: &Spell| Incident {
        job: job.clone(),
        start: spell.start,
        end: spell.end,
        bad_windows: spell.bad_seconds,
        requests: spell.requests,
        late: spell.missed.saturating_sub(spell.failed),
        failed: spell.failed,
    };
    spells.iter().filter(|spell| spell.is_incident()).map(incident).collect()
}

fn promise(named: &Named, all: &Window) -> PromiseReport {
    let requests = &all.sketch;
    let tallies = requests.tallies().iter().filter(|tally| tally.judged > 0);
    let target = |tally: &Tally| {
        let allowed =
            f64::from(1_000_000 - tally.target.quantile.0.min(999_999)) * tally.judged as f64 / 1e6;
        TargetReport {
            quantile: tally.target.quantile.share(),
            target_ms: millis(tally.target.latency),
            requests: tally.judged,
            missed: tally.missed,
            error_budget_left: 1.0 - tally.missed as f64 / allowed,
            measured_ms: requests.quantile(tally.target.quantile).map(millis),
        }
    };
    let targets: Vec<_> = tallies.map(target).collect();
    let worst = targets.iter().min_by(|a, b| a.error_budget_left.total_cmp(&b.error_budget_left));
    let (windows, bad_windows) = (all.verdicts.busy_seconds, all.verdicts.bad_seconds());
    let mut incidents = incidents_in(&named.name, &all.verdicts.spells);
    let incident_count = incidents.len();
    let may_have_missed = requests.tallies().iter().any(|tally| {
        tally.target.quantile.is_over(tally.missed.saturating_add(all.unread), tally.judged)
    });
    let has_every_target = requests.tallies().len() < MAX_TALLIES;
    let is_known = requests.is_breach() || has_every_target && !may_have_missed;
    PromiseReport {
        job: named.name.clone(),
        promise: named.promise.to_string(),
        kept: worst.filter(|_| is_known).map(|_| !requests.is_breach()),
        requests: requests.count(),
        failed: requests.errors(),
        unread: all.unread,
        good_share: worst.map(|worst| 1.0 - worst.missed as f64 / worst.requests as f64),
        error_budget_left: worst.map(|worst| worst.error_budget_left),
        windows,
        bad_windows,
        good_window_share: (windows > 0).then(|| 1.0 - bad_windows as f64 / windows as f64),
        source: Source::of(all.at_port, requests.count()),
        coverage: all.coverage,
        targets,
        incident_count,
        incidents: incidents.split_off(incident_count.saturating_sub(INCIDENTS_OF_A_JOB)),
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
