//! What happens between a request's arrival and its handler: a place, the quorum, the token and the leader.
//!
//! A request has arrived once its whole body has. So no check grows old while a client dawdles, and
//! a refusal leaves the connection fit for the next request.
//!
//! The quorum is confirmed first, on whichever server the request reached. That makes the token
//! check and every read linearizable, and lets the minority side of a partition refuse a write
//! before anything could have carried it into a log.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::{Request, State},
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use tailbound_api::{EPOCH, IDEMPOTENCY_KEY, Role};
use tailbound_consensus::Refusal;
use tailbound_ledger::Ledger;
use tailbound_model::{DEFAULT_TEAM, TeamName};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Access, ApiError, ApiResult, Route, Scope, admission::Limit, aside::Turns, extract,
    forward::FORWARDED, read_body, screen::Screen,
};
use crate::{credentials, metrics::RouteMeter, replica::Replica};

/// A request that has not been handed on by now is refused.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(4);

/// The follower that forwarded a request has used some of its patience, and will try again.
const FORWARDED_PATIENCE: Duration = Duration::from_millis(750);

/// Spans an election, and is well within a scraper's time limit.
const LOCAL_PATIENCE: Duration = Duration::from_secs(1);

/// Relays call a server that has started within this time.
const WITNESSES_AWAITED: Duration = Duration::from_secs(2);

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
    /// The name of the caller's token, after its team as in a job's key.
    pub caller: String,
    /// The teams that the request is about.
    pub scope: Scope,
    /// The hash under which the ledger holds that token. A rescue token is not there.
    pub token: Option<[u8; 32]>,
    /// When a write that has not been proposed is refused.
    pub deadline: Instant,
}

impl Cleared {
    /// Whether a local route can go through the log, and so honour an idempotency key. It must answer
    /// even when the cluster takes no writes, since it may be what mends that.
    pub fn can_keep_a_key(&self, replica: &Replica) -> bool {
        self.confirmed
            && self.ledger.cluster_version() >= 3
            && replica.check_serving(&self.ledger).is_ok()
    }
}

/// The preflight of one route.
pub struct Preflight {
    replica: Arc<Replica>,
    access: Access,
    takes_query: bool,
    takes_body: bool,
    is_for_teams: bool,
    is_of_a_job: bool,
    mends_relays: bool,
    screen: Arc<Screen>,
    meter: RouteMeter,
    reads: Limit,
    /// Under a token's team and whether it watches, so that each crowd queues behind itself.
    turns: Mutex<HashMap<(Option<TeamName>, bool), Turns>>,
}

/// Runs one request through its route's preflight.
pub async fn pass(
    State(preflight): State<Arc<Preflight>>,
    request: Request,
    next: Next,
) -> Response {
    let arrived = Instant::now();
    let (parts, body) = request.into_parts();
    let response = match preflight.admit(&parts, &body) {
        Ok(_places) => match read_body(body).await {
            Ok(body) => preflight.answer(&parts, &body, next).await.into_response(),
            Err(error) => error.closing(),
        },
        // A new connection would cost this server more than the refusal did.
        Err(full) if body.is_end_stream() => full.into_response(),
        Err(full) => full.closing(),
    };
    preflight.meter.record(response.status(), arrived.elapsed());
    response
}

impl Preflight {
    pub fn new(replica: &Arc<Replica>, route: &Route) -> Self {
        let meter = replica.metrics.route(route.request);
        let (takes_query, takes_body) = (route.query.is_some(), route.body.is_some());
        Self {
            replica: replica.clone(),
            access: route.access,
            takes_query,
            takes_body,
            is_for_teams: route.is_for_teams,
            is_of_a_job: route.is_of_a_job(),
            mends_relays: route.mends_relays,
            screen: Screen::of(route),
            meter,
            reads: replica.capacity.reads_of_a_route(),
            turns: Mutex::default(),
        }
    }

    /// Takes the places that the request holds until it is answered.
    fn admit(&self, parts: &Parts, body: &Body) -> ApiResult<Vec<OwnedSemaphorePermit>> {
        let Replica { capacity, hub, .. } = &*self.replica;
        let ledger = self.replica.applied();
        let token = self.access.role().and_then(|role| {
            credentials::authorize(&ledger, bearer(&parts.headers).ok()?, role, hub.now()).ok()
        });
        let mut taken = Vec::new();
        let places = match self.access {
            Access::Open if self.takes_body => &capacity.enrolments,
            // It waits for nothing.
            Access::Open if body.is_end_stream() => return Ok(taken),
            _ if token.is_none() => &capacity.strangers,
            Access::Write(_) => &capacity.writes,
            _ if extract::is_long_poll(&parts.uri) => &capacity.watchers,
            _ => {
                taken.push(self.reads.take(1)?);
                &capacity.reads
            }
        };
        if let Some(team) = token.and_then(|token| token.team).filter(|_| ledger.is_shared()) {
            taken.extend(places.share_of(team).take(body)?);
        }
        taken.extend(places.take(body)?);
        Ok(taken)
    }

    async fn answer(&self, parts: &Parts, body: &Bytes, next: Next) -> ApiResult<Response> {
        let Some(role) = self.access.role() else {
            return self.handle(parts, body, None, next).await;
        };
        let arrived = Instant::now();
        if let Access::Local(_) | Access::Read(_) | Access::Rehearsal(_) = self.access {
            let cleared = self.clear(parts, role, arrived + HANDOFF_TIMEOUT).await?;
            if matches!(self.access, Access::Local(_))
                && parts.method == Method::POST
                && parts.headers.contains_key(IDEMPOTENCY_KEY)
                && cleared.can_keep_a_key(&self.replica)
            {
                return self.answer_write(parts, body, next, (role, arrived)).await;
            }
            let is_watcher = extract::is_long_poll(&parts.uri);
            let crowd = (cleared.scope.own().cloned(), is_watcher);
            let turns =
                self.turns.lock().entry(crowd).or_insert_with(Turns::one_per_thread).clone();
            let leaders_answer = match self.access {
                Access::Rehearsal(_) => self.replica.forward_rehearsal(parts, body).await,
                _ => None,
            };
            let mut answer = match leaders_answer {
                Some(answer) => answer,
                None => turns.govern(self.handle(parts, body, Some(cleared), next)).await?,
            };
            // An answer that has waited may be of a time when the token was no longer good.
            let (ledger, now) = (self.replica.applied(), self.replica.time());
            credentials::authorize(&ledger, bearer(&parts.headers)?, role, now)?;
            if !is_watcher && is_late_refusal(&answer, arrived) {
                *answer.status_mut() = StatusCode::GATEWAY_TIMEOUT;
            }
            return self.replica.capacity.hold(answer);
        }
        self.answer_write(parts, body, next, (role, arrived)).await
    }

    async fn answer_write(
        &self,
        parts: &Parts,
        body: &Bytes,
        next: Next,
        (role, arrived): (Role, Instant),
    ) -> ApiResult<Response> {
        let response = self.answer_at_leader(parts, body, next, role).await.into_response();
        if is_late_refusal(&response, arrived) {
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
            extract::refuse_query(&parts.uri, self.is_for_teams)?;
        }
        if !self.takes_body {
            extract::refuse_body(body)?;
        }
        let mut request = Request::from_parts(parts.clone(), Body::from(body.clone()));
        let Some(cleared) = cleared else { return Ok(next.run(request).await) };
        let (epoch, scope) = (cleared.ledger.version().epoch, cleared.scope.clone());
        request.extensions_mut().insert(scope.clone());
        request.extensions_mut().insert(cleared);
        let mut response = next.run(request).await;
        // An operator who names a job's team still sees the job's neighbours.
        if scope.own().is_some() || scope.team().is_some() && !self.is_of_a_job {
            let ledger = self.replica.applied();
            // The history outlives a restore, and may have teams that the backup lacks.
            if ledger.is_shared() || epoch > 0 {
                response = self.screen.clone().apply(ledger, scope, response).await?;
            }
        }
        response.headers_mut().insert(EPOCH, epoch.into());
        Ok(response)
    }

    /// Confirms the quorum and checks the token.
    async fn clear(
        &self,
        Parts { headers, uri, method, .. }: &Parts,
        role: Role,
        deadline: Instant,
    ) -> ApiResult<Cleared> {
        let token = bearer(headers)?;
        let confirm_by = async |deadline| {
            let confirmed = timeout_at(deadline, self.replica.confirmed()).await;
            confirmed.unwrap_or_else(|_| Err(Refusal::NoQuorum.into()))
        };
        // The relays' lists normally end a restore's suspension in a moment.
        let (mut applied, hash) = (self.replica.consensus.applied(), credentials::hash(token));
        let resumed = applied.wait_for(|it| !it.state.0.ledger().is_suspended(&hash));
        let _ = timeout_at(deadline.min(Instant::now() + LOCAL_PATIENCE), resumed).await;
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
        let is_local = matches!(self.access, Access::Local(_));
        let (needs_witnesses, only_looks) =
            (!is_local && !self.mends_relays, is_local && method == Method::GET);
        // What may end the wait for the witnesses still gives those that are running their turn.
        if !only_looks && self.replica.is_unproved() {
            let from = if needs_witnesses { Instant::now() } else { self.replica.started };
            self.replica.await_witnesses(deadline.min(from + WITNESSES_AWAITED)).await;
        }
        // An old disk would call a later token wrong, and that is not the cause.
        if needs_witnesses && self.replica.forming(&ledger).is_none()
            || !only_looks && self.replica.is_refuted()
        {
            self.replica.check_serving(&ledger)?;
        }
        let held = self.replica.authorize(&ledger, token, role, confirmed).await?;
        let scope = Scope::of(&ledger, held.team, uri)?;
        if !self.is_for_teams {
            scope.allow(None)?;
        }
        let team = scope.own().filter(|team| team.as_str() != DEFAULT_TEAM);
        let caller = team.map(|team| format!("{team}/")).unwrap_or_default() + &held.name;
        if !is_local {
            self.replica.check_serving_relays(&ledger)?;
        }
        let token = Some(hash).filter(|it| ledger.access().tokens.contains_key(it));
        Ok(Cleared { ledger: Arc::new(ledger), confirmed, caller, scope, token, deadline })
    }

    /// As [`Self::clear`], but returns `None` on a follower that knows the token already. The leader
    /// checks the token again, so the follower need not wait until it has applied every entry.
    async fn clear_write(
        &self,
        parts: &Parts,
        role: Role,
        deadline: Instant,
    ) -> ApiResult<Option<Cleared>> {
        let (replica, headers) = (&self.replica, &parts.headers);
        if replica.leading_term().is_some()
            || credentials::authorize(&replica.applied(), bearer(headers)?, role, replica.hub.now())
                .is_err()
        {
            return self.clear(parts, role, deadline).await.map(Some);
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
        let mut cleared = self.clear_write(parts, role, deadline).await?;
        loop {
            let response = match self.replica.forward(parts, body).await {
                Some(leaders_answer) => leaders_answer,
                None => {
                    let cleared = match cleared {
                        Some(cleared) => cleared,
                        None => self.clear(parts, role, deadline).await?,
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
            cleared = self.clear_write(parts, role, deadline).await?;
        }
    }
}

fn is_late_refusal(response: &Response, arrived: Instant) -> bool {
    response.status() == StatusCode::SERVICE_UNAVAILABLE && arrived.elapsed() > LATEST_REFUSAL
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
