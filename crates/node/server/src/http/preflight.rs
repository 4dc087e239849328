//! What happens between a request's arrival and its handler: the quorum, the token and the leader.
//!
//! The quorum is confirmed first, on whichever server the request reached. That makes the token
//! check and every read linearizable, and lets the minority side of a partition refuse a write
//! before anything could have carried it into a log.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use tailbound_api::Role;
use tailbound_consensus::Refusal;
use tailbound_ledger::Ledger;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Access, ApiError, ApiResult, Route, forward::FORWARDED, read_body};
use crate::{credentials, metrics::RouteMeter, replica::Replica};

/// Requests in progress on one server, long polls included.
pub const MAX_REQUESTS: usize = 10_000;

/// A request that has not been handed on by now is refused.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(4);

/// The follower that forwarded a request has used some of its patience, and will try again.
const FORWARDED_PATIENCE: Duration = Duration::from_millis(750);

/// Spans an election, and is well within a scraper's time limit.
const LOCAL_PATIENCE: Duration = Duration::from_secs(1);

/// A 503 is promised within 5 s, so a later one is reported as the weaker 504.
const LATEST_REFUSAL: Duration = Duration::from_millis(4_900);

/// The pause before looking for the leader again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// What the preflight hands to a handler.
#[derive(Clone)]
pub struct Cleared {
    /// Holds every write acknowledged before the request arrived, if `confirmed`.
    pub ledger: Arc<Ledger>,
    /// False only for a local route on a server that has no quorum.
    pub confirmed: bool,
    /// The name of the caller's token.
    pub caller: String,
    /// When a write that has not been proposed is refused.
    pub deadline: Instant,
}

/// The preflight of one route.
pub struct Preflight {
    replica: Arc<Replica>,
    access: Access,
    meter: RouteMeter,
}

/// Runs one request through its route's preflight.
pub async fn pass(
    State(preflight): State<Arc<Preflight>>,
    request: Request,
    next: Next,
) -> Response {
    let arrived = Instant::now();
    let answer = match preflight.replica.request_slots.try_acquire() {
        Ok(_slot) => preflight.answer(request, next, arrived).await,
        Err(_) => Err(ApiError::overloaded("requests in progress", MAX_REQUESTS)),
    };
    let response = answer.into_response();
    preflight.meter.record(response.status(), arrived.elapsed());
    response
}

impl Preflight {
    pub fn new(replica: &Arc<Replica>, route: &Route) -> Self {
        let meter = replica.metrics.route(route.request);
        Self { replica: replica.clone(), access: route.access, meter }
    }

    async fn answer(
        &self,
        mut request: Request,
        next: Next,
        arrived: Instant,
    ) -> ApiResult<Response> {
        let Some(role) = self.access.role() else { return Ok(next.run(request).await) };
        if let Access::Local(_) | Access::Read(_) = self.access {
            let cleared = self.clear(request.headers(), role, deadline(request.headers())).await?;
            request.extensions_mut().insert(cleared);
            return Ok(next.run(request).await);
        }
        let response = self.answer_at_leader(request, next, role).await.into_response();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE
            && arrived.elapsed() > LATEST_REFUSAL
        {
            return Err(ApiError::unknown("the quorum was lost during the request"));
        }
        Ok(response)
    }

    /// Confirms the quorum and checks the token.
    async fn clear(
        &self,
        headers: &HeaderMap,
        role: Role,
        deadline: Instant,
    ) -> ApiResult<Cleared> {
        let token = bearer(headers)?;
        let confirm_by = async |deadline| {
            let confirmed = timeout_at(deadline, self.replica.confirmed()).await;
            confirmed.unwrap_or_else(|_| Err(Refusal::NoQuorum.into()))
        };
        let (ledger, confirmed) = match self.access {
            Access::Local(_) => match confirm_by(Instant::now() + LOCAL_PATIENCE).await {
                Ok(ledger) => (ledger, true),
                Err(_) => (self.replica.applied(), false),
            },
            // The follower has just confirmed the quorum, through this leader.
            Access::Write(_)
                if headers.contains_key(FORWARDED) && self.replica.is_established() =>
            {
                (self.replica.applied(), true)
            }
            _ => (confirm_by(deadline).await?, true),
        };
        let caller = credentials::authorize(&ledger, token, role)?;
        Ok(Cleared { ledger: Arc::new(ledger), confirmed, caller, deadline })
    }

    /// As [`Self::clear`], but returns `None` on a follower that knows the token already. The leader
    /// checks the token again, so the follower need not wait until it has applied every entry.
    async fn clear_write(
        &self,
        headers: &HeaderMap,
        role: Role,
        deadline: Instant,
    ) -> ApiResult<Option<Cleared>> {
        let replica = &self.replica;
        if replica.leading_term().is_some()
            || credentials::authorize(&replica.applied(), bearer(headers)?, role).is_err()
        {
            return self.clear(headers, role, deadline).await.map(Some);
        }
        let confirmed = timeout_at(deadline, replica.consensus.confirm_quorum()).await;
        confirmed.unwrap_or(Err(Refusal::NoQuorum)).map_err(ApiError::no_quorum)?;
        Ok(None)
    }

    /// Runs the handler here or forwards the request, and tries again for as long as each attempt
    /// is known to have been turned away.
    async fn answer_at_leader(
        &self,
        request: Request,
        next: Next,
        role: Role,
    ) -> ApiResult<Response> {
        let (parts, body) = request.into_parts();
        let (forwarded, deadline) =
            (parts.headers.contains_key(FORWARDED), deadline(&parts.headers));
        let mut cleared = self.clear_write(&parts.headers, role, deadline).await?;
        let body = read_body(body).await?;
        loop {
            let response = match self.replica.forward(&parts, &body).await {
                Some(leaders_answer) => leaders_answer,
                None => {
                    let cleared = match cleared {
                        Some(cleared) => cleared,
                        None => self.clear(&parts.headers, role, deadline).await?,
                    };
                    let mut request = Request::from_parts(parts.clone(), Body::from(body.clone()));
                    request.extensions_mut().insert(cleared);
                    next.clone().run(request).await
                }
            };
            if response.status() != StatusCode::SERVICE_UNAVAILABLE
                || forwarded
                || Instant::now() + FORWARDED_PATIENCE > deadline
            {
                return Ok(response);
            }
            sleep(RETRY_PAUSE).await;
            cleared = self.clear_write(&parts.headers, role, deadline).await?;
        }
    }
}

/// When a request that has just arrived is refused, if it has not been handed on.
pub fn deadline(headers: &HeaderMap) -> Instant {
    Instant::now()
        + if headers.contains_key(FORWARDED) { FORWARDED_PATIENCE } else { HANDOFF_TIMEOUT }
}

fn bearer(headers: &HeaderMap) -> ApiResult<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.trim().split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(credentials::unauthenticated("send the header `Authorization: Bearer TOKEN`")),
    }
}
