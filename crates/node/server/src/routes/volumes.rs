//! Listing volumes, and operators' orders about them.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, response::Response};
use tailbound_api::{
    self as api, Committed, VolumeAbandonment, VolumeAcceptance, VolumeList, VolumeMove,
    VolumeQuery, VolumeRemoval, VolumeResumption, VolumeState,
};
use tailbound_ledger::{HostId, Ledger, Standing, Volume, VolumeOrder, VolumeRole};
use tailbound_model::{JobKey, UnixMillis};
use tailbound_planner::Request;
use tailbound_wire::VolumeId;

use super::write::Write;
use crate::{
    http::{ApiError, ApiResult, Cleared, Input, Name, Query, json_aside, paging},
    replica::Replica,
};

/// The position of an entry, as `page` holds it.
struct Position(VolumeId, HostId);

impl std::str::FromStr for Position {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (id, host) = text.rsplit_once('.').ok_or(())?;
        Ok(Self(id.parse()?, HostId(host.parse().map_err(drop)?)))
    }
}

pub async fn list(
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Query(VolumeQuery { job, page, limit }): Query<VolumeQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", limit)?;
    let after = paging::after(page.as_deref())?.map(|Position(id, host)| (id, host));
    let first = job.clone().map(|job| (VolumeId { job, replica: 0, serial: 0 }, HostId(0)));
    json_aside(move || {
        let volumes = (ledger.volumes_from(after.clone().max(first)))
            .skip_while(|it| after.as_ref() == Some(&(it.id.clone(), it.host)))
            .take_while(|it| job.as_ref().is_none_or(|job| *job == it.id.job))
            .filter(|it| scope.shows(it.id.job.team()))
            // A forgotten host has taken them along.
            .filter(|it| {
                it.role() != VolumeRole::Removing
                    || ledger.is_source(it)
                    || ledger.host(it.host).standing != Standing::Forgotten
            });
        let (volumes, next) = paging::cut(volumes, size, |it| format!("{}.{}", it.id, it.host.0));
        let volumes = volumes.into_iter().map(|it| view(&ledger, it)).collect();
        Ok(VolumeList { volumes, next, awaits_resume: ledger.awaits_resume() })
    })
    .await
}

fn view(ledger: &Ledger, volume: &Volume) -> api::Volume {
    let host = ledger.host(volume.host);
    api::Volume {
        job: volume.id.job.clone(),
        replica: volume.id.replica,
        copy: volume.id.serial,
        host: host.name().clone(),
        reachable: host.standing == Standing::Present,
        names: volume.names.clone(),
        arriving: volume.is_arriving(),
        unverified: volume.is_unverified(),
        source: ledger.is_source(volume),
        unused: volume.is_unused() && !ledger.is_needed(volume),
        missing: volume.is_missing,
        held: ledger.is_held(volume),
        state: match volume.role() {
            VolumeRole::Home if ledger.is_needed(volume) => VolumeState::InUse,
            VolumeRole::Home => VolumeState::Kept,
            VolumeRole::Spare => VolumeState::Spare,
            VolumeRole::Removing => VolumeState::Removing,
        },
        path: ledger.volume_path(volume),
        created: UnixMillis(volume.id.serial).seconds(),
    }
}

pub async fn remove(
    write: Write,
    Name(job): Name<JobKey>,
    Query(VolumeRemoval { replica, unused, copy, host }): Query<VolumeRemoval>,
) -> ApiResult<Json<Committed>> {
    let order = match (replica, copy) {
        (_, None) if host.is_some() => {
            return Err(ApiError::invalid("copy", "give it along with `host`"));
        }
        (_, None) => VolumeOrder::Remove { replica, unused: unused == Some(true) },
        (_, Some(_)) if unused == Some(true) => {
            let cause = "a copy that is named is deleted even if it is not unused; give only one of the two";
            return Err(ApiError::invalid("unused", cause));
        }
        (Some(replica), Some(serial)) => VolumeOrder::RemoveSpare { replica, serial, host },
        (None, Some(_)) => return Err(ApiError::invalid("replica", "give it along with `copy`")),
    };
    give(write, job, order).await
}

pub async fn abandon(
    write: Write,
    Name(job): Name<JobKey>,
    Input(VolumeAbandonment { replica }): Input<VolumeAbandonment>,
) -> ApiResult<Json<Committed>> {
    give(write, job, VolumeOrder::Abandon { replica }).await
}

pub async fn accept(
    write: Write,
    Name(job): Name<JobKey>,
    Input(VolumeAcceptance { replica }): Input<VolumeAcceptance>,
) -> ApiResult<Json<Committed>> {
    give(write, job, VolumeOrder::Accept { replica }).await
}

pub async fn relocate(
    write: Write,
    Name(job): Name<JobKey>,
    Input(VolumeMove { replica, to, copy, unverified }): Input<VolumeMove>,
) -> ApiResult<Json<Committed>> {
    let unverified = unverified == Some(true);
    give(write, job, VolumeOrder::Move { replica, to, serial: copy, unverified }).await
}

pub async fn resume(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Input(VolumeResumption { force }): Input<VolumeResumption>,
) -> ApiResult<Json<Committed>> {
    let force = force == Some(true);
    let ledger = &write.cleared.ledger;
    if let Some(missing) = ledger.missing_lists().filter(|_| ledger.withholds_orders()) {
        let message = format!(
            "no host can report its volumes yet, since {missing}. Bring the relays back, or run \
             `tailbound token resume` first"
        );
        return Err(tailbound_ledger::Refusal::InUse(message).into());
    }
    for host in crate::revocations::forgotten_since_backup(&replica, ledger) {
        replica.submit(Request::Forget { host }, None, None, None, write.cleared.deadline).await?;
    }
    write.simply(Request::ResumeVolumes { force }, force).await
}

async fn give(write: Write, job: JobKey, order: VolumeOrder) -> ApiResult<Json<Committed>> {
    write.simply(Request::Volumes { job, order: order.clone() }, order).await
}
