//! What happens between a request's arrival and its handler: the quorum, the token and the leader.
//!
//! A request has arrived once its whole body has. So no check grows old while a client dawdles, and
//! a refusal leaves the connection fit for the next request.
//!
//! The quorum is confirmed first, on whichever server the request reached. That makes the token
//! check and every read linearizable, and lets the minority side of a partition refuse a write
//! before anything could have carried it into a log.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::{Request, State},
    http::{HeaderMap, StatusCode, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use tailbound_api::{EPOCH, Role};
use tailbound_consensus::Refusal;
use tailbound_ledger::Ledger;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Access, ApiError, ApiResult, Route, extract, forward::FORWARDED, read_body};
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
    /// The hash under which the ledger holds that token. A rescue token is not there.
    pub token: Option<[u8; 32]>,
    /// When a write that has not been proposed is refused.
    pub deadline: Instant,
}

/// The preflight of one route.
pub struct Preflight {
    replica: Arc<Replica>,
    access: Access,
    takes_query: bool,
    takes_body: bool,
    meter: RouteMeter,
}

/// Runs one request through its route's preflight.
pub async fn pass(
    State(preflight): State<Arc<Preflight>>,
    request: Request,
    next: Next,
) -> Response {
    let arrived = Instant::now();
    let (parts, body) = request.into_parts();
    let response = match preflight.replica.request_slots.try_acquire() {
        Ok(_slot) => match read_body(body).await {
            Ok(body) => preflight.answer(&parts, &body, next).await.into_response(),
            Err(error) => error.closing(),
        },
        Err(_) => ApiError::overloaded("requests in progress", MAX_REQUESTS).closing(),
    };
    preflight.meter.record(response.status(), arrived.elapsed());
    response
}

impl Preflight {
    pub fn new(replica: &Arc<Replica>, route: &Route) -> Self {
        let meter = replica.metrics.route(route.request);
        let (takes_query, takes_body) = (route.query.is_some(), route.body.is_some());
        Self { replica: replica.clone(), access: route.access, takes_query, takes_body, meter }
    }

    async fn answer(&self, parts: &Parts, body: &Bytes, next: Next) -> ApiResult<Response> {
        let Some(role) = self.access.role() else {
            return self.handle(parts, body, None, next).await;
        };
        if let Access::Local(_) | Access::Read(_) = self.access {
            let cleared = self.clear(&parts.headers, role, deadline(&parts.headers)).await?;
            return self.handle(parts, body, Some(cleared), next).await;
        }
        let arrived = Instant::now();
        let response = self.answer_at_leader(parts, body, next, role).await.into_response();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE
            && arrived.elapsed() > LATEST_REFUSAL
        {
            return Err(ApiError::unknown("the quorum was lost during the request"));
        }
        Ok(response)
    }

    /// Runs the handler, unless the request has input that it would not look at.
    async fn handle(
        &self,
        parts: &Parts,
        body: &Bytes,
        cleared: Option<Cleared>,
        next: Next,
    ) -> ApiResult<Response> {
        if !self.takes_query {
            extract::refuse_query(&parts.uri)?;
        }
        if !self.takes_body {
            extract::refuse_body(body)?;
        }
        let mut request = Request::from_parts(parts.clone(), Body::from(body.clone()));
        let Some(cleared) = cleared else { return Ok(next.run(request).await) };
        let epoch = cleared.ledger.version().epoch;
        request.extensions_mut().insert(cleared);
        let mut response = next.run(request).await;
        response.headers_mut().insert(EPOCH, epoch.into());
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
        let caller = credentials::authorize(&ledger, token, role, self.replica.hub.now())?;
        let token =
            Some(credentials::hash(token)).filter(|it| ledger.access().tokens.contains_key(it));
        Ok(Cleared { ledger: Arc::new(ledger), confirmed, caller, token, deadline })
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
            || credentials::authorize(&replica.applied(), bearer(headers)?, role, replica.hub.now())
                .is_err()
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
        parts: &Parts,
        body: &Bytes,
        next: Next,
        role: Role,
    ) -> ApiResult<Response> {
        let (forwarded, deadline) =
            (parts.headers.contains_key(FORWARDED), deadline(&parts.headers));
        let mut cleared = self.clear_write(&parts.headers, role, deadline).await?;
        loop {
            let response = match self.replica.forward(parts, body).await {
                Some(leaders_answer) => leaders_answer,
                None => {
                    let cleared = match cleared {
                        Some(cleared) => cleared,
                        None => self.clear(&parts.headers, role, deadline).await?,
                    };
                    self.handle(parts, body, Some(cleared), next.clone()).await?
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

/// The text of the caller's token.
pub fn bearer(headers: &HeaderMap) -> ApiResult<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.trim().split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(credentials::unauthenticated("send the header `Authorization: Bearer TOKEN`")),
    }
}
