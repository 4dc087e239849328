//! `GET /v1/report` and `GET /v1/incidents`.

use std::{
    cmp::Reverse,
    sync::{Arc, LazyLock},
    time::Instant,
};

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{
    BatchReport, CallersReport, Incident, IncidentList, IncidentQuery, PromiseReport, Report,
    ReportQuery, Source, TargetReport,
};
use tailbound_hierarchy::{
    Account, AccountQuery, Attempts, Named, Spell, Window, called, callee_of,
};
use tailbound_ledger::{Job, Refusal};
use tailbound_model::JobKey;
use tailbound_planner::undiluted;
use tailbound_sketch::{MAX_TALLIES, Tally};

use super::{history::vet, latency::period, with_record};
use crate::{
    expected,
    http::{ApiResult, Cleared, LargeReads, Query, aside, json_aside},
    replica::Replica,
    views::{self, millis},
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
    let has_history = replica.hub.caught_up(deadline).await;
    vet(&replica, has_history, query.provisional)?;
    let turn = REPORTS.turn(&scope).await?;
    let to = to.unwrap_or(u64::MAX).min(replica.hub.now().0 / 1000 + 1);
    let from = from.unwrap_or(to.saturating_sub(DEFAULT_SECONDS)).min(to);
    let (hub, only, began) = (replica.hub.clone(), query.job.clone(), Instant::now());
    let (ledger, (mut account, was_read), asked) = aside(move || {
        let is_wanted = |job: &&Job| only.as_ref().is_none_or(|it| it == job.name());
        let wanted = views::services(&ledger).filter(is_wanted);
        let started = wanted.map(|job| (job.id, expected::started(&ledger, job))).collect();
        let asked = AccountQuery { seconds: from..to, only, started };
        Ok((ledger, hub.account(&asked), asked))
    })
    .await?;
    replica.hub.complete(&mut account, asked, began.elapsed()).await;
    let settled = has_history.and(was_read).and(replica.hub.secure(from..to).await);
    let provisional = vet(&replica, settled, query.provisional)?;
    json_aside(move || {
        let _turn = turn;
        let mut promises = promises(&account);
        if let Some(name) = query.job.filter(|_| promises.is_empty())
            && with_record(ledger, &name).job_named(name.as_str()).is_none()
        {
            return Err(Refusal::UnknownJob(name).into());
        }
        let budget = |promise: &PromiseReport| promise.error_budget_left.unwrap_or(f64::MAX);
        promises.sort_by(|a, b| budget(a).total_cmp(&budget(b)).then_with(|| a.job.cmp(&b.job)));
        let (from, to) = (account.seconds.start, account.seconds.end);
        Ok(Report { from, to, promises, batch: batch(account.attempts), provisional })
    })
    .await
}

pub async fn incidents(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { scope, deadline, .. }): Extension<Cleared>,
    Query(query): Query<IncidentQuery>,
) -> ApiResult<Response> {
    let (has_history, hub) = (replica.hub.caught_up(deadline).await, replica.hub.clone());
    let (incidents, complete_from) = aside(move || {
        let hour_ago = (hub.now().0 / 1000).saturating_sub(RECENT_SECONDS);
        let (from, mut spells) = hub.spells(hour_ago);
        spells.retain(|(Named { name, .. }, _)| {
            scope.shows(name.team()) && query.job.as_ref().is_none_or(|only| only == name)
        });
        let all = spells.iter().flat_map(|(named, spells)| incidents_in(&named.name, spells));
        let (incidents, from) = latest(all.collect(), from);
        Ok((incidents, (from > hour_ago).then_some(from)))
    })
    .await?;
    let start = incidents.iter().map(|incident| incident.start).min().unwrap_or(0);
    let written = replica.hub.secure(start..incidents.first().map_or(0, |last| last.end)).await;
    let provisional = vet(&replica, has_history.and(written), query.provisional)?;
    let time = replica.hub.now().seconds();
    json_aside(move || Ok(IncidentList { time, incidents, complete_from, provisional })).await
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
    };
    spells.iter().filter(|spell| spell.is_incident()).map(incident).collect()
}

/// The counts for each target, less those of callers that the other callers contradicted.
fn tallies(all: &Window) -> impl Iterator<Item = Tally> {
    let undisputed = |tally: &Tally| match all.disputed.iter().find(|it| it.target == tally.target)
    {
        Some(disputed) => Tally {
            judged: tally.judged.saturating_sub(disputed.judged),
            over: tally.over.saturating_sub(disputed.over),
            missed: tally.missed.saturating_sub(disputed.missed),
            ..*tally
        },
        None => *tally,
    };
    all.sketch.tallies().iter().map(undisputed).filter(|tally| tally.judged > 0)
}

fn targets(all: &Window) -> Vec<TargetReport> {
    let target = |tally: Tally| {
        let allowed =
            f64::from(1_000_000 - tally.target.quantile.0.min(999_999)) * tally.judged as f64 / 1e6;
        TargetReport {
            quantile: tally.target.quantile.share(),
            target_ms: millis(tally.target.latency),
            requests: tally.judged,
            missed: tally.missed,
            error_budget_left: 1.0 - tally.missed as f64 / allowed,
            measured_ms: all.sketch.quantile(tally.target.quantile).map(millis),
        }
    };
    tallies(all).map(target).collect()
}

/// Whether a target is met only thanks to calls that the hosts did not count among those `served`.
fn is_diluted(called: &Window, served: &Window) -> bool {
    let measured = served.sketch.count() as f64 / served.coverage.max(f64::EPSILON);
    let answered = called.sketch.count().saturating_sub(called.sketch.errors());
    let share = measured.max(served.unread as f64) / answered.max(1) as f64;
    tallies(called).filter(|it| !it.is_breach()).any(|it| {
        let (missed, requests) = undiluted((it.missed, it.judged), share);
        it.target.quantile.is_over(missed, requests)
    })
}

fn callers(called: &Window, served: &Window) -> CallersReport {
    CallersReport {
        diluted: is_diluted(called, served),
        requests: called.sketch.count(),
        failed: called.sketch.errors(),
        disputed: called.disputed.iter().map(|tally| tally.missed).max().unwrap_or(0),
        coverage: called.coverage,
        targets: targets(called),
    }
}

fn promises(account: &Account) -> Vec<PromiseReport> {
    let as_called = |job| {
        let at = account.services.binary_search_by_key(&called(job), |it| it.0).ok()?;
        Some(&account.services[at].2).filter(|window| !window.sketch.is_empty())
    };
    let served = account.services.iter().filter(|(job, ..)| callee_of(*job).is_none());
    served.map(|(job, named, all)| promise(named, all, as_called(*job))).collect()
}

fn promise(named: &Named, all: &Window, called: Option<&Window>) -> PromiseReport {
    let (requests, targets) = (&all.sketch, targets(all));
    let callers = called.map(|called| callers(called, all));
    let judged = targets.iter().chain(callers.iter().flat_map(|callers| &callers.targets));
    let worst = judged.min_by(|a, b| a.error_budget_left.total_cmp(&b.error_budget_left));
    let (windows, bad_windows) = (all.verdicts.busy_seconds, all.verdicts.bad_seconds());
    let mut incidents = incidents_in(&named.name, &all.verdicts.spells);
    let incident_count = incidents.len();
    // The requests that never arrived are taken to have come at the rate of the others.
    let unreachable_seconds = all.unreachable_seconds;
    let lost = unreachable_seconds.saturating_mul(requests.count()).div_ceil(windows.max(1));
    let [is_breach, may_have_missed] = [(0, 0), (all.unread, lost)].map(|(unread, lost)| {
        requests.tallies().iter().any(|it| {
            let missed = it.missed.saturating_add(unread).saturating_add(lost);
            it.target
                .quantile
                .is_over(missed, requests.promised(it, all.unread).saturating_add(lost))
        })
    });
    let is_breach = is_breach || called.into_iter().flat_map(tallies).any(|it| it.is_breach());
    let may_have_missed = may_have_missed || callers.as_ref().is_some_and(|it| it.diluted);
    let has_every_target = requests.tallies().len() < MAX_TALLIES;
    let is_known = is_breach || has_every_target && !may_have_missed;
    PromiseReport {
        job: named.name.clone(),
        promise: named.promise.to_string(),
        kept: worst.filter(|_| is_known).map(|_| !is_breach),
        requests: requests.count(),
        failed: requests.errors(),
        unread: all.unread,
        unreachable_seconds,
        good_share: worst.map(|worst| 1.0 - worst.missed as f64 / worst.requests as f64),
        error_budget_left: worst.map(|worst| worst.error_budget_left),
        windows,
        bad_windows,
        good_window_share: (windows > 0).then(|| 1.0 - bad_windows as f64 / windows as f64),
        source: Source::of(all.at_port, requests.count()),
        coverage: all.coverage,
        targets,
        incident_count,
        callers,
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_model::{Quantile, Target};
    use tailbound_sketch::Recorder;

    use super::*;

    fn window(good: u64, hung: u64, coverage: f64) -> Window {
        let target = Target { quantile: Quantile(950_000), latency: Duration::from_millis(200) };
        let mut recorder = Recorder::new(&[target]);
        (0..good).for_each(|_| recorder.record(target.latency / 2, false));
        (0..hung).for_each(|_| recorder.record(target.latency * 40, true));
        Window {
            start: 0,
            seconds: 20,
            sketch: recorder.take(),
            at_port: 0,
            unread: 0,
            coverage,
            measured: 20.0 * coverage,
            verdicts: Default::default(),
            short: false,
            unreachable_seconds: 0,
            disputed: Box::default(),
        }
    }

    #[test]
    fn calls_that_the_hosts_leave_out_do_not_make_up_for_hung_ones() {
        let promise = serde_json::json!({"targets": [], "rate": 1});
        let named = serde_json::json!({"name": "web", "promise": promise, "from": 0, "seen": 0});
        let named = serde_json::from_value(named).unwrap();
        let kept = |counted, coverage, hung| {
            let called = window(1000 - hung, hung, 1.0);
            super::promise(&named, &window(counted, 0, coverage), Some(&called)).kept
        };
        assert_eq!([kept(66, 1.0, 34), kept(33, 0.5, 34), kept(0, 1.0, 34)], [None; 3]);
        assert_eq!([kept(99, 1.0, 1), kept(966, 1.0, 34), kept(483, 0.5, 34)], [Some(true); 3]);
        assert_eq!([kept(950, 1.0, 50), kept(5000, 1.0, 51)], [Some(true), Some(false)]);
    }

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
            };
            let (listed, from) = latest((100..100 + count).map(incident).collect(), 50);
            (listed.len(), from)
        };
        assert_eq!([0, 1000, 1003].map(cut), [(0, 50), (1000, 50), (1000, 104)]);
    }
}
