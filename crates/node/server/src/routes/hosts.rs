//! Reading, draining and forgetting hosts.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, response::Response};
use tailbound_api::{Committed, Host, HostList, HostUsage, PageQuery};
use tailbound_ledger::Refusal;
use tailbound_model::HostName;
use tailbound_planner::Request;

use super::write::Write;
use crate::{
    http::{ApiResult, Cleared, Name, Query, json_aside, paging},
    replica::Replica,
    views,
};

pub async fn list(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after: Option<HostName> = paging::after(query.page.as_deref())?;
    json_aside(move || {
        let hosts = ledger.hosts_after(after.as_ref().map_or("", HostName::as_str));
        let (hosts, next) = replica.measurements.survey(&ledger, |survey| {
            paging::cut(hosts.map(|host| views::host(&survey, host)), size, |host| {
                host.name.clone()
            })
        });
        Ok(HostList { index: ledger.version().index, hosts, next })
    })
    .await
}

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Name(name): Name<HostName>,
) -> ApiResult<Response> {
    json_aside(move || {
        let host = ledger.host_named(name.as_str()).ok_or(Refusal::UnknownHost(name))?;
        Ok(replica.measurements.survey(&ledger, |survey| {
            let blockers = survey.drain_blockers(host).into_iter();
            let blockers = blockers.filter(|(job, _)| scope.shows(job.team()));
            let blockers = blockers.map(|(job, reason)| format!("{job}: {reason}"));
            let unknown = ledger.unknown_work(host).filter(|_| host.draining).map(String::from);
            let drain_blockers = blockers.chain(unknown).collect();
            Host { drain_blockers, ..views::host(&survey, host) }
        }))
    })
    .await
}

pub async fn usage(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Name(name): Name<HostName>,
) -> ApiResult<Response> {
    json_aside(move || {
        let host = ledger.host_named(name.as_str()).ok_or(Refusal::UnknownHost(name))?;
        let tasks = replica.measurements.survey(&ledger, |survey| views::host_tasks(&survey, host));
        Ok(HostUsage {
            time: replica.hub.now().seconds(),
            left_out: tasks.iter().filter(|task| !scope.shows(task.job.team())).count(),
            tasks,
            windows: replica.host_usage.of(host.id),
        })
    })
    .await
}

pub async fn drain(write: Write, Name(host): Name<HostName>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Drain { host }, ()).await
}

pub async fn undrain(write: Write, Name(host): Name<HostName>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Undrain { host }, ()).await
}

pub async fn forget(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Name(host): Name<HostName>,
) -> ApiResult<Json<Committed>> {
    let committed = write.simply(Request::Forget { host }, ()).await?;
    Ok(crate::revocations::until_stored(&replica, committed.index).await)
}
