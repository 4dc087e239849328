//! `GET /v1/events`.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tailbound_api::{EventList, EventQuery};
use tailbound_ledger::{EventRef, Ledger, Topic};

use super::{
    latency,
    watch::{Watch, patience},
    why::history::JobEvents,
};
use crate::{
    http::{ApiError, ApiResult, Cleared, Query, Scope, aside, json_aside, paging},
    replica::Replica,
    views,
};

/// Searched or encoded in a few tenths of a millisecond.
const FEW_EVENTS: usize = 100;

pub async fn list(
    State(replica): State<Arc<Replica>>,
    Extension(cleared): Extension<Cleared>,
    Query(query): Query<EventQuery>,
) -> ApiResult<Response> {
    latency::time("since", query.since)?;
    let after = paging::after(query.page.as_deref())?.or(query.after);
    let mut watch = Watch::new(&replica, patience(query.wait, Duration::ZERO)?);
    let (first_query, scope) = (query.clone(), cleared.scope.clone());
    let mut list = aside(move || match (first_query.last, after) {
        (Some(_), Some(_)) => Err(ApiError::invalid("last", "give `last` or `after`, not both")),
        (Some(_), None) => newest(&cleared.ledger, &cleared.scope, &first_query),
        (None, _) => following(&cleared.ledger, &cleared.scope, &first_query, after),
    })
    .await?;
    while list.events.is_empty()
        && let Some(ledger) = watch.next().await?
    {
        let (query, scope, cursor) = (query.clone(), scope.clone(), list.cursor);
        let is_little = ledger.kept_events().end.saturating_sub(cursor) <= FEW_EVENTS as u64;
        let look = move || following(&ledger, &scope, &query, Some(cursor));
        list = if is_little { look()? } else { aside(look).await? };
    }
    if list.events.len() <= FEW_EVENTS {
        return Ok(Json(list).into_response());
    }
    json_aside(|| Ok(list)).await
}

fn is_wanted(
    scope: &Scope,
    query: &EventQuery,
    of_job: Option<JobEvents>,
    event: &EventRef,
) -> bool {
    event.owner().is_none_or(|team| scope.shows(team) && event.sequence >= scope.origin().event)
        && query.since.is_none_or(|since| event.time.seconds() >= since)
        && of_job.is_none_or(|events| events.include(event))
        && query.host.as_ref().is_none_or(|host| event.host == Some(host.as_str()))
}

/// Where every wanted event is. A host has fewer events than a large job.
fn topics<'a>(query: &'a EventQuery, of_job: Option<JobEvents<'a>>) -> Vec<Topic<'a>> {
    match (&query.host, of_job) {
        (Some(host), _) => vec![Topic::Host(host.as_str())],
        (None, Some(events)) => events.topics(),
        (None, None) => {
            Vec::from_iter(query.since.map(|since| Topic::Since((since * 1000.0) as u64)))
        }
    }
}

fn newest(ledger: &Ledger, scope: &Scope, query: &EventQuery) -> ApiResult<EventList> {
    let of_job = query.job.as_ref().map(|name| JobEvents::of(ledger, name));
    let topics = topics(query, of_job);
    let wanted =
        ledger.events_about(&topics, 0, |event| is_wanted(scope, query, of_job, event)).rev();
    let size = paging::size("last", query.last)?;
    let mut events: Vec<_> = wanted.take(size).map(views::event).collect();
    check_readable(ledger, events.get(size - 1).map_or(0, |oldest| oldest.sequence), u64::MAX)?;
    events.reverse();
    Ok(EventList { events, cursor: ledger.kept_events().end - 1, next: None })
}

fn following(
    ledger: &Ledger,
    scope: &Scope,
    query: &EventQuery,
    after: Option<u64>,
) -> ApiResult<EventList> {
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
    let of_job = query.job.as_ref().map(|name| JobEvents::of(ledger, name));
    let topics = topics(query, of_job);
    let wanted = ledger
        .events_about(&topics, first, |event| is_wanted(scope, query, of_job, event))
        .map(views::event);
    let size = paging::size("limit", query.limit)?;
    let (events, next) = paging::cut(wanted, size, |event| event.sequence);
    let cursor = events.last().filter(|_| next.is_some()).map_or(latest, |event| event.sequence);
    check_readable(ledger, first, cursor)?;
    Ok(EventList { events, cursor, next })
}

/// Fails if the search of the events `from` one `to` another had to skip any.
fn check_readable(ledger: &Ledger, from: u64, to: u64) -> ApiResult<()> {
    match ledger.unreadable_events().find(|[first, last]| *first <= to && from <= *last) {
        Some([first, last]) => Err(ApiError::internal(format!(
            "events {first} to {last} cannot be read; ask for those after {last}"
        ))),
        None => Ok(()),
    }
}
