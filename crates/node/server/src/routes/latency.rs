//! `GET /v1/jobs/NAME/latency`.

use std::sync::{Arc, LazyLock};

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{Latency, LatencyQuery, LatencySeries, Source, TargetCount, Window};
use tailbound_hierarchy::{Opening, WindowQuery, called};
use tailbound_history::Manifest;
use tailbound_model::{JobKey, Quantile, Target};
use tailbound_sketch::Which;

use super::{
    find_job,
    history::{ask_earlier_release, read as read_history},
    with_record,
};
use crate::{
    history,
    http::{ApiError, ApiResult, Cleared, LargeReads, Name, Query, json_aside, paging},
    replica::Replica,
    views::millis,
};

/// The span of time when `from` is left out.
const DEFAULT_SECONDS: u64 = 60;

/// An hour of one-second windows fits one page.
const PAGE_WINDOWS: usize = 3_600;

/// In the year 5138. A larger time was surely given in milliseconds.
const LATEST_TIME: f64 = 1e11;

static QUERIES: LazyLock<LargeReads> = LazyLock::new(LargeReads::default);

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, deadline, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<LatencyQuery>,
) -> ApiResult<Response> {
    let ledger = with_record(ledger, &name);
    let job = find_job(&ledger, &name)?;
    let step = query.step.unwrap_or(1);
    if step == 0 || step as f64 > LATEST_TIME {
        return Err(ApiError::invalid("step", "give a whole number of seconds, 1 or more"));
    }
    let now = replica.hub.now().0 / 1000;
    let (from, to) = period(query.from, query.to)?;
    let to = to.unwrap_or(now);
    let from = paging::after(query.page.as_deref())?.or(from);
    let from = from.unwrap_or(to.saturating_sub(DEFAULT_SECONDS.max(step)));

    let turn = QUERIES.turn(&scope).await?;
    let started = history::started(&ledger, job);
    let changed = history::changed(&ledger, job);
    let (job, template) = (job.id, job.spec().template.clone());
    let series = query.source.unwrap_or_default();
    let (job, which, started) = match series {
        LatencySeries::Requests => (job, Which::Requests, started),
        LatencySeries::Spans => (job, Which::Spans, started),
        LatencySeries::Callers => (called(job), Which::Requests, Vec::new()),
    };
    let asked = WindowQuery { job, from: from.min(to), to, step, which, started };
    let earlier = ask_earlier_release(&replica, Opening::Windows(asked.clone())).await;
    let (terms, read) = ((to, deadline, query.provisional), move |it: &Manifest, files: &_| {
        it.windows((&asked, now), files)
    });
    // A read of the disk cannot be cancelled, so it keeps its turn if the client leaves.
    let read = tokio::spawn(async move {
        (
            if let Some(it) = earlier { Ok(it) } else { read_history(&replica, terms, read).await },
            turn,
        )
    });
    let (read, turn) = read.await.map_err(ApiError::internal)?;
    let (stored, provisional) = read?;
    json_aside(move || {
        let _turn = turn;
        let targets = template.promise.as_ref().map_or(&[][..], |promise| &promise.targets);
        let next = stored.get(PAGE_WINDOWS).map(|first_left_out| first_left_out.start.to_string());
        // The history knows the targets of earlier versions only from their requests.
        let promised = |start| if start < changed { &[][..] } else { targets };
        let windows =
            stored.iter().take(PAGE_WINDOWS).map(|it| window(it, series, promised(it.start)));
        Ok(Latency { windows: windows.collect(), next, provisional })
    })
    .await
}

/// The whole seconds that cover what a query's `from` and `to` give.
pub fn period(from: Option<f64>, to: Option<f64>) -> ApiResult<(Option<u64>, Option<u64>)> {
    let (from, to) = (time("from", from)?, time("to", to)?);
    if from.zip(to).is_some_and(|(from, to)| from > to) {
        return Err(ApiError::invalid("from", "give a time that is not after `to`"));
    }
    Ok((from.map(|from| from as u64), to.map(|to| to.ceil() as u64)))
}

pub fn time(field: &str, given: Option<f64>) -> ApiResult<Option<f64>> {
    match given {
        Some(..0.0) => Err(ApiError::invalid(field, "give a Unix time, which is not negative")),
        Some(time) if !(0.0..LATEST_TIME).contains(&time) => {
            Err(ApiError::invalid(field, "give a time in Unix seconds, not milliseconds"))
        }
        _ => Ok(given),
    }
}

/// A window lists the targets that all its requests were judged against, which are those of the
/// promise of its own time. So `over` is exact, but for the requests that are `unread`.
fn window(
    stored: &tailbound_hierarchy::Window,
    series: LatencySeries,
    promised: &[Target],
) -> Window {
    let sketch = &stored.sketch;
    let quantile = |quantile| sketch.quantile(quantile).map(millis);
    let count = |target: Target, over, missed| TargetCount {
        quantile: target.quantile.share(),
        target_ms: millis(target.latency),
        over,
        missed,
        measured_ms: quantile(target.quantile),
    };
    let targets = if sketch.is_empty() {
        promised.iter().map(|target| count(*target, 0, 0)).collect()
    } else {
        let whole = sketch
            .tallies()
            .iter()
            .filter(|it| sketch.promised(it, stored.unread) == sketch.count());
        whole.map(|tally| count(tally.target, tally.over, tally.missed)).collect()
    };
    Window {
        start: stored.start,
        seconds: stored.seconds,
        count: sketch.count(),
        errors: sketch.errors(),
        missed: sketch.missed(),
        unread: stored.unread,
        source: Source::of(stored.at_port, sketch.count())
            .map(|source| if series == LatencySeries::Callers { Source::Callers } else { source }),
        p50_ms: quantile(Quantile::P50),
        p99_ms: quantile(Quantile::P99),
        p999_ms: quantile(Quantile::P999),
        max_ms: sketch.max().map(millis),
        coverage: stored.coverage,
        bad_seconds: stored.verdicts.bad_seconds().try_into().unwrap_or(u32::MAX),
        targets,
    }
}
