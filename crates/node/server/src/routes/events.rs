//! `GET /v1/events`.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State, http::StatusCode};
use tailbound_api::{EventList, EventQuery};
use tailbound_ledger::{EventRef, Ledger, Topic};

use super::{
    latency,
    watch::{Watch, patience},
};
use crate::{
    http::{ApiError, ApiResult, Cleared, Query, aside, paging},
    replica::Replica,
    views,
};

pub async fn list(
    State(replica): State<Arc<Replica>>,
    Extension(cleared): Extension<Cleared>,
    Query(query): Query<EventQuery>,
) -> ApiResult<Json<EventList>> {
    latency::time("since", query.since)?;
    let after = paging::after(query.page.as_deref())?.or(query.after);
    let mut watch = Watch::new(&replica, patience(query.wait, Duration::ZERO)?);
    let first_query = query.clone();
    let mut list = aside(move || match (first_query.last, after) {
        (Some(_), Some(_)) => Err(ApiError::invalid("last", "give `last` or `after`, not both")),
        (Some(_), None) => newest(&cleared.ledger, &first_query),
        (None, _) => following(&cleared.ledger, &first_query, after),
    })
    .await?;
    while list.events.is_empty()
        && let Some(ledger) = watch.next().await?
    {
        list = following(&ledger, &query, Some(list.cursor))?;
    }
    Ok(Json(list))
}

fn is_wanted(query: &EventQuery, event: &EventRef) -> bool {
    query.since.is_none_or(|since| event.time.seconds() >= since)
        && query.job.as_ref().is_none_or(|job| event.job == Some(job.as_str()))
        && query.host.as_ref().is_none_or(|host| event.host == Some(host.as_str()))
}

/// What every wanted event is about. A host has fewer events than a large job.
fn topic(query: &EventQuery) -> Option<Topic<'_>> {
    let host = query.host.as_ref().map(|host| Topic::Host(host.as_str()));
    let since = query.since.map(|since| Topic::Since((since * 1000.0) as u64));
    host.or(query.job.as_ref().map(|job| Topic::Job(job.as_str()))).or(since)
}

fn newest(ledger: &Ledger, query: &EventQuery) -> ApiResult<EventList> {
    let topic = topic(query);
    let wanted = ledger.events_about(topic.as_slice(), 0, |event| is_wanted(query, event)).rev();
    let mut events: Vec<_> =
        wanted.take(paging::size("last", query.last)?).map(views::event).collect();
    events.reverse();
    Ok(EventList { events, cursor: ledger.kept_events().end - 1, next: None })
}

fn following(ledger: &Ledger, query: &EventQuery, after: Option<u64>) -> ApiResult<EventList> {
    let kept = ledger.kept_events();
    let (oldest, latest) = (kept.start, kept.end - 1);
    let first = after.map_or(oldest, |after| after.saturating_add(1));
    let fault = match after {
        _ if first < oldest => Some(format!("events before {oldest} are no longer kept")),
        Some(after) if !ledger.has_had_event(after) => {
            Some(format!("this cluster has had no event {after}; a restore may have undone it"))
        }
        _ => None,
    };
    if let Some(fault) = fault {
        let message = format!(
            "after: {fault}; read the present state again, then follow from the `cursor` of `?last=1`"
        );
        return Err(ApiError::new(StatusCode::GONE, "cursor_expired", message).at("after"));
    }
    let topic = topic(query);
    let wanted = ledger
        .events_about(topic.as_slice(), first, |event| is_wanted(query, event))
        .map(views::event);
    let size = paging::size("limit", query.limit)?;
    let (events, next) = paging::cut(wanted, size, |event| event.sequence);
    let cursor = events.last().filter(|_| next.is_some()).map_or(latest, |event| event.sequence);
    Ok(EventList { events, cursor, next })
}
