//! `GET /v1/events`.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State, http::StatusCode};
use tailbound_api::{EventList, EventQuery};
use tailbound_ledger::{Event, Expired, Ledger};

use super::watch::{Watch, patience};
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

fn is_wanted(query: &EventQuery, event: &Event) -> bool {
    (query.job.is_none() || query.job == event.job)
        && (query.host.is_none() || query.host == event.host)
}

fn latest_sequence(ledger: &Ledger) -> u64 {
    ledger.recent_events().next().map_or(0, |event| event.sequence)
}

fn newest(ledger: &Ledger, query: &EventQuery) -> ApiResult<EventList> {
    let wanted = ledger.recent_events().filter(|event| is_wanted(query, event));
    let mut events: Vec<_> =
        wanted.take(paging::size("last", query.last)?).map(views::event).collect();
    events.reverse();
    Ok(EventList { events, cursor: latest_sequence(ledger), next: None })
}

fn following(ledger: &Ledger, query: &EventQuery, after: Option<u64>) -> ApiResult<EventList> {
    let latest = latest_sequence(ledger);
    let start = match (after, ledger.events_after(0)) {
        (Some(after), _) => after,
        (None, Ok(_)) => 0,
        (None, Err(Expired { oldest })) => oldest - 1,
    };
    let events = ledger.events_after(start).map_err(|Expired { oldest }| {
        let message = format!(
            "after: events before {oldest} are no longer kept; read the present state again, then \
             follow from the `cursor` of `?last=1`"
        );
        ApiError::new(StatusCode::GONE, "cursor_expired", message).at("after")
    })?;
    let wanted = events.filter(|event| is_wanted(query, event)).map(views::event);
    let size = paging::size("limit", query.limit)?;
    let (events, next) = paging::cut(wanted, size, |event| event.sequence);
    let cursor = events.last().filter(|_| next.is_some()).map_or(latest, |event| event.sequence);
    Ok(EventList { events, cursor, next })
}
