//! `GET /v1/forecast`: the hosts that the services would need.

mod question;

use std::{sync::Arc, thread, time::Duration};

use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use tailbound_api::{
    Basis, Bottleneck, BottleneckKind, Evidence, Forecast, ForecastQuery, HostsToAdd,
    ServiceForecast,
};
use tailbound_ledger::Ledger;
use tailbound_model::{Millicores, Resources, counted, grouped};
use tailbound_planner::{self as planner, Outlook, ServiceOutlook, Shortage, Unanswered};
use tokio::{
    sync::{Mutex, oneshot},
    time::timeout,
};

use crate::{
    http::{ApiError, ApiResult, Cleared, Query, Scope},
    replica::Replica,
    threads,
};

/// One forecast runs at a time, on a thread of its own. It would hold up other reads on the readers' few.
static TURN: Mutex<()> = Mutex::const_new(());
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Query(query): Query<ForecastQuery>,
) -> ApiResult<Response> {
    let turn = timeout(LONGEST_WAIT, TURN.lock()).await;
    let turn = turn.map_err(|_| ApiError::busy("this server is making other forecasts"))?;
    let (sender, made) = oneshot::channel();
    let make = move || {
        let _turn = turn;
        threads::give_way();
        let answer = question::read(&ledger, &scope, &query).and_then(|what_if| {
            let outlook = replica
                .measurements
                .survey(&ledger, |survey| survey.forecast(&what_if, &|| !sender.is_closed()));
            let outlook = outlook.map_err(|cause| refusal(cause, &what_if))?;
            let time = replica.hub.now().seconds();
            Ok(Json(view(&ledger, &scope, outlook, time)).into_response())
        });
        sender.send(answer).ok();
    };
    thread::Builder::new().name("forecast".into()).spawn(make).map_err(ApiError::internal)?;
    made.await.map_err(|_| ApiError::internal("the forecast failed; see the server's log"))?
}

fn refusal(cause: Unanswered, what_if: &planner::WhatIf) -> ApiError {
    match cause {
        Unanswered::NoHosts => {
            let (field, cure) = match (what_if.removed, what_if.lost.len()) {
                (0, 0) => ("hosts", "add one, or undrain one"),
                (0, _) => ("lose", "lose fewer, or add one"),
                (_, 0) => ("remove", "remove fewer, or add one"),
                _ => ("remove", "lose or remove fewer, or add one"),
            };
            ApiError::invalid(field, format!("no host would be left to go by; {cure}"))
        }
        Unanswered::TooLarge => {
            let [hosts, replicas] =
                [Unanswered::MAX_HOSTS.into(), Unanswered::MAX_REPLICAS].map(grouped);
            let size =
                format!("that takes over {hosts} hosts or {replicas} replicas; ask about less");
            ApiError::invalid("traffic", size)
        }
        Unanswered::Abandoned => ApiError::busy("the client has left"),
    }
}

fn view(ledger: &Ledger, scope: &Scope, outlook: Outlook, time: f64) -> Forecast {
    let Outlook { gone, left: (left, capacity), spare, added, bottlenecks, services } = outlook;
    let add = added.into_iter().map(|(id, count)| {
        let host = ledger.host(id);
        HostsToAdd { count, like: host.name().clone(), size: host.hello.capacity.into() }
    });
    let add = Vec::from_iter(add);
    let hosts_to_add = add.iter().map(|it| it.count).sum();
    let is_shown = |it: &Bottleneck| {
        let team = it.team.as_ref().map(|it| it.as_str()).or(it.job.as_ref().map(|it| it.team()));
        team.is_none_or(|team| scope.shows(team))
    };
    let bottlenecks = Vec::from_iter(bottlenecks.into_iter().map(bottleneck).filter(is_shown));
    let others = bottlenecks.iter().filter(|it| it.kind != BottleneckKind::Hosts).count();
    let reserved: Resources = services.iter().map(|it| it.reserved).sum();
    let mut services = Vec::from_iter(services.iter().filter_map(|it| service(ledger, it)));
    services.sort_by(|a, b| (b.cpu - b.cpu_now).total_cmp(&(a.cpu - a.cpu_now)));
    let evidence =
        [Basis::Proven, Basis::PerReplica, Basis::Estimated, Basis::Declared].map(|basis| {
            let each = services.iter().filter(|it| it.basis == basis);
            let cpu: Millicores = each.map(|it| Millicores::from_cores(it.cpu)).sum();
            Evidence { basis, cpu: cpu.cores() }
        });
    Forecast {
        time,
        summary: summary(hosts_to_add, spare.len(), others),
        hosts: left + gone.len() as u32,
        hosts_gone: gone.len() as u32,
        hosts_needed: left - spare.len() as u32 + hosts_to_add,
        hosts_to_add,
        add,
        spare: spare.into_iter().map(|id| ledger.host(id).name().clone()).collect(),
        capacity: capacity.into(),
        reserved: reserved.into(),
        bottlenecks,
        evidence: evidence.into(),
        services,
    }
}

fn summary(add: u32, spare: usize, other_bottlenecks: usize) -> String {
    let hosts = match (add, spare) {
        (0, 0) => "No host to add, and none to spare".into(),
        (0, _) => format!("{} to spare", counted(spare, "host")),
        (_, 0) => format!("Add {}", counted(add, "host")),
        _ => format!(
            "Add {}, and spare {} of other kinds",
            counted(add, "host"),
            grouped(spare as u64)
        ),
    };
    match other_bottlenecks {
        0 => hosts,
        count => format!("{hosts}. More hosts would not remove {}", counted(count, "bottleneck")),
    }
}

fn bottleneck(planner::Bottleneck { shortage, covers, reason }: planner::Bottleneck) -> Bottleneck {
    let (kind, job, team) = match shortage {
        Shortage::Hosts => (BottleneckKind::Hosts, None, None),
        Shortage::MaxReplicas(job) => (BottleneckKind::MaxReplicas, Some(job), None),
        Shortage::Quota(team) => (BottleneckKind::Quota, None, Some(team)),
        Shortage::Volumes(job) => (BottleneckKind::Volumes, Some(job), None),
        Shortage::NoHost(job) => (BottleneckKind::NoHost, Some(job), None),
    };
    Bottleneck { kind, job, team, covers: rounded(covers), reason }
}

fn rounded(value: f32) -> f64 {
    (f64::from(value) * 1e3).round() / 1e3
}

fn service(ledger: &Ledger, outlook: &ServiceOutlook) -> Option<ServiceForecast> {
    let job = ledger.job(outlook.job)?;
    let present = ledger.tasks_of(job).filter(|(task, _)| job.is_current(task));
    Some(ServiceForecast {
        job: job.name().clone(),
        times: rounded(outlook.times),
        rate: outlook.rate,
        follows: outlook.follows.and_then(|id| Some(ledger.job(id)?.name().clone())),
        replicas_now: job.current.replicas,
        replicas: outlook.replicas,
        cpu_now: present.map(|(task, _)| task.size.cpu).sum::<Millicores>().cores(),
        cpu: outlook.reserved.cpu.cores(),
        basis: match outlook.basis {
            planner::Basis::Proven => Basis::Proven,
            planner::Basis::PerReplica => Basis::PerReplica,
            planner::Basis::Estimated => Basis::Estimated,
            planner::Basis::Declared => Basis::Declared,
        },
    })
}
