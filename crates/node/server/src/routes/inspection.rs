//! `GET /v1/jobs/NAME/routes` and `/usage`. Hosts keep these figures, and are asked for each read.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{Extension, extract::State, response::Response};
use futures::StreamExt;
use tailbound_api::{JobUsage, PageQuery, RouteFigures, RouteList, RouteQuery, TaskUsage};
use tailbound_hierarchy::{Answer, Question, RouteReport};
use tailbound_ledger::{Host, Job, Ledger, Task, TaskRef};
use tailbound_model::{JobKey, Quantile, TaskId};
use tailbound_sketch::Routes;
use tailbound_wire::Tail;

use super::{find_job, with_record};
use crate::{
    http::{ApiError, ApiResult, Cleared, Name, Query, aside, json_aside, paging},
    replica::Replica,
    views,
};

/// A host that takes longer is left out, so that it cannot hold up the others' answers.
const PATIENCE: Duration = Duration::from_millis(700);
const HOSTS_AT_ONCE: usize = 4096;
/// A larger job's routes are read from a sample of its replicas.
const MAX_ASKED: usize = 256;
pub const DEFAULT_PERIOD: Duration = Duration::from_secs(60);

/// Asks each host that is heard about its `tasks`, and returns the answers that come in time.
async fn ask(
    replica: &Replica,
    ledger: &Ledger,
    tasks: &[TaskRef],
    question: impl Fn(Vec<TaskId>) -> Question,
) -> Vec<Answer> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    tasks.iter().for_each(|it| hosts.entry(it.host).or_default().push(it.task));
    replica.measurements.survey(ledger, |survey| {
        hosts.retain(|host, _| views::fresh_digest(&survey, ledger.host(*host)).is_some());
    });
    let answers = futures::stream::iter(hosts).map(|(host, tasks)| {
        tokio::time::timeout(PATIENCE, replica.hub.ask(ledger.host(host).name(), question(tasks)))
    });
    let answers: Vec<_> = answers.buffer_unordered(HOSTS_AT_ONCE).collect().await;
    answers.into_iter().flatten().flatten().collect()
}

/// Each host's report on its `tasks`.
pub async fn ask_for_routes(
    replica: &Replica,
    ledger: &Ledger,
    tasks: &[TaskRef],
    period: Duration,
) -> Vec<RouteReport> {
    let answers = ask(replica, ledger, tasks, |tasks| Question::Routes(tasks, period)).await;
    answers
        .into_iter()
        .filter_map(|it| if let Answer::Routes(it) = it { Some(it) } else { None })
        .collect()
}

/// The replicas that `query` names.
fn choose(ledger: &Ledger, job: &Job, query: &RouteQuery) -> ApiResult<Vec<TaskRef>> {
    let name = job.name();
    if !job.class().is_committed() {
        let cause = format!(
            "{name} is best-effort, so its requests are not timed; give it a `promise`, or class = \"reserved\""
        );
        return Err(ApiError::invalid("name", cause));
    }
    let tasks = ledger.tasks_of(job).map(|(task, _)| task).filter(|task| {
        task.phase.is_some()
            && query.task.is_none_or(|only| only == task.id)
            && query.version.is_none_or(|only| only == job.version_of(task))
    });
    let tasks = Vec::from_iter(tasks.map(Task::reference));
    if tasks.is_empty() && (query.task.is_some() || query.version.is_some()) {
        return Err(ApiError::not_found(format!(
            "{name} has no such replica now; `tailbound top {name}` lists its tasks and their versions"
        )));
    }
    Ok(tasks)
}

pub async fn routes(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<RouteQuery>,
) -> ApiResult<Response> {
    let period = query.seconds.map_or(DEFAULT_PERIOD, Duration::from_secs);
    if period.is_zero() || period > Routes::KEPT {
        let fix = format!(
            "give 1 to {} seconds; hosts keep routes for no longer",
            Routes::KEPT.as_secs()
        );
        return Err(ApiError::invalid("seconds", fix));
    }
    let ledger = with_record(ledger, &name);
    let (known, job) = (ledger.clone(), name.clone());
    let all = aside(move || choose(&known, find_job(&known, &name)?, &query)).await?;
    let (replicas, asked) = (all.len(), all.len().min(MAX_ASKED));
    let sample = Vec::from_iter((0..asked).map(|at| all[at * replicas / asked]));
    let newest = Vec::from_iter(all.iter().copied().max_by_key(|it| it.task).filter(|_| asked > 1));
    let ask = async |tasks, period| ask_for_routes(&replica, &ledger, tasks, period).await;
    let (reports, newest) = tokio::join!(ask(&sample, period), ask(&newest, period));
    let longest = reports.iter().map(|it| it.period.min(period)).max().unwrap_or_default();
    let shared = newest.first().map(|it| it.period).filter(|it| !it.is_zero() && *it < longest);
    let latest = match shared {
        Some(shared) => ask(&sample, shared).await,
        None => Vec::new(),
    };
    json_aside(move || {
        let correction = correction(&reports, &latest);
        let RouteReport { tasks, period, routes } = reports.into_iter().sum();
        let scale = correction.unwrap_or(1.0) * replicas as f64 / asked.max(1) as f64;
        Ok(RouteList {
            job,
            seconds: period.as_secs_f64(),
            replicas: replicas as u32,
            asked: asked as u32,
            answered: tasks,
            coverage: f64::from(tasks) / replicas.max(1) as f64,
            routes: figures(routes, scale),
            rate_seconds: correction.and(shared).map(|it| it.as_secs_f64()),
        })
    })
    .await
}

/// Each replica's rate is over its own life, so the traffic that a new one took from the others is in
/// their `whole` reports too. This factor gives the rate of the `latest` seconds, in which all of them ran.
fn correction(whole: &[RouteReport], latest: &[RouteReport]) -> Option<f64> {
    let tasks = |all: &[RouteReport]| all.iter().map(|it| it.tasks).sum::<u32>();
    let rate = |all: &[RouteReport]| {
        all.iter().flat_map(|it| it.routes.0.values()).map(|it| it.rate).sum::<f64>()
    };
    (tasks(latest) == tasks(whole) && rate(whole) > 0.0).then(|| rate(latest) / rate(whole))
}

fn figures(Routes(routes): Routes, scale: f64) -> Vec<RouteFigures> {
    let misses: f64 = routes.values().map(|it| it.summary.missed() as f64).sum();
    let mut all = Vec::from_iter(routes.into_iter().map(|(route, it)| RouteFigures {
        route,
        rate: it.rate * scale,
        count: it.summary.count(),
        failed: it.summary.errors(),
        late: it.summary.missed() - it.summary.errors(),
        share_of_misses: (misses > 0.0).then(|| it.summary.missed() as f64 / misses),
        p50_ms: it.summary.quantile(Quantile::P50).map(views::millis),
        p99_ms: it.summary.quantile(Quantile::P99).map(views::millis),
    }));
    all.sort_by_key(|it| std::cmp::Reverse((it.failed + it.late, it.count)));
    all
}

pub async fn usage(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after: u64 = paging::after(query.page.as_deref())?.unwrap_or(0);
    let ledger = with_record(ledger, &name);
    let live = find_job(&ledger, &name)?.live.range(TaskId(after.saturating_add(1))..);
    let (tasks, next) =
        paging::cut(live.map(|(&task, &host)| TaskRef { host, task }), size, |it| it.task);
    let answers = ask(&replica, &ledger, &tasks, Question::Usage).await;
    json_aside(move || {
        let used = answers
            .into_iter()
            .flat_map(|it| if let Answer::Usage(it) = it { it } else { Vec::new() });
        let (used, job) =
            (BTreeMap::from_iter(used.map(|it| (it.task, it))), find_job(&ledger, &name)?);
        let tasks = replica.measurements.survey(&ledger, |survey| {
            let view = |task: &Task, host: &Host| {
                let mut residents =
                    views::fresh_digest(&survey, host).into_iter().flat_map(|it| &it.residents);
                let resident =
                    residents.find(|it| it.task == task.id && it.tail != Tail::Unmeasured);
                TaskUsage {
                    id: task.id,
                    index: task.index,
                    version: job.version_of(task).into(),
                    host: host.name().clone(),
                    state: task.state(host),
                    cpu: task.size.cpu.cores(),
                    cpu_used: used.get(&task.id).and_then(|it| Some(it.cpu?.cores())),
                    memory: task.size.memory.0,
                    memory_used: used.get(&task.id).and_then(|it| Some(it.memory?.0)),
                    restarts: task.restarts,
                    rate: resident.map(|it| it.requests),
                    tail: resident.and_then(views::tail),
                }
            };
            tasks
                .iter()
                .filter_map(|it| Some(view(ledger.task(*it)?, ledger.host(it.host))))
                .collect()
        });
        Ok(JobUsage { job: name, tasks, next })
    })
    .await
}

#[test]
fn traffic_that_moved_to_a_new_replica_counts_once() {
    let reports = |rates: &[f64]| {
        let of = |rate| tailbound_sketch::RouteRequests { rate, ..Default::default() };
        let routes = rates.iter().map(|rate| Routes([("GET /".to_owned(), of(*rate))].into()));
        Vec::from_iter(routes.map(|routes| RouteReport::of((routes, DEFAULT_PERIOD))))
    };
    // Two replicas shared 150 a second, until a third joined them 15 s ago.
    let whole = reports(&[68.75, 68.75, 50.0]);
    assert_eq!(correction(&whole, &reports(&[50.0; 3])), Some(150.0 / 187.5));
    assert_eq!(correction(&whole, &reports(&[50.0; 2])), None, "a host did not answer again");
    assert_eq!(correction(&reports(&[0.0]), &reports(&[0.0])), None);
}
