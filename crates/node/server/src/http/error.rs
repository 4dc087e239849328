//! The one error type of the API, and what each status promises about a write.

use std::fmt::Display;

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use tailbound_api::{Error, ErrorBody, Reason};
use tailbound_consensus as consensus;
use tailbound_ledger::Refusal;

use crate::credentials;

/// The result of a route.
pub type ApiResult<T> = Result<T, ApiError>;

/// An answer that is not 2xx. Every status but 504 means that nothing was applied.
#[derive(Clone, Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub error: Box<Error>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &str, message: impl Display) -> Self {
        let error = Error {
            code: code.into(),
            message: message.to_string(),
            field: None,
            reasons: Vec::new(),
            would_fit: None,
        };
        Self { status, error: Box::new(error) }
    }

    /// Names the field, parameter or header at fault.
    pub fn at(mut self, field: impl Display) -> Self {
        self.error.field = Some(field.to_string());
        self
    }

    /// The answer to a request whose body was not read, after which the connection is of no use.
    pub fn closing(self) -> Response {
        ([(header::CONNECTION, "close")], self).into_response()
    }

    /// The caller must change `field`, as `fix` says.
    pub fn invalid(field: impl Display, fix: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", format!("{field}: {fix}")).at(field)
    }

    /// The caller's token does not allow it.
    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", message).at("Authorization")
    }

    /// The request names something that does not exist.
    pub fn not_found(message: String) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    /// The request never reached the log, and never will.
    pub fn no_quorum(cause: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", format!("not applied: {cause}"))
    }

    /// No server is known to lead.
    pub fn electing() -> Self {
        Self::no_quorum("the servers are electing a leader")
    }

    /// The request may be in the log.
    pub fn unknown(cause: impl Display) -> Self {
        let message = format!(
            "the outcome is unknown: {cause}; repeat the request with the same Idempotency-Key"
        );
        Self::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", message)
    }

    /// A bounded queue is full.
    pub fn overloaded(what: &str, limit: usize) -> Self {
        Self::busy(format!("this server already has {limit} {what}"))
    }

    /// The server has too much to do, and did nothing with the request.
    pub fn busy(cause: impl Display) -> Self {
        let message = format!("{cause}; try again in a second");
        Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
    }

    /// A fault of the server in a request that changes nothing.
    pub fn internal(cause: impl Display) -> Self {
        tracing::error!(%cause, "a request failed");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", cause)
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (status, code, field) = match &refusal {
            Refusal::NoRoom(_) => (StatusCode::CONFLICT, "refused", None),
            Refusal::Impossible(_) => (StatusCode::CONFLICT, "impossible", Some("promise")),
            Refusal::InUse(_) => (StatusCode::CONFLICT, "in_use", None),
            Refusal::OverQuota(_) => (StatusCode::CONFLICT, "over_quota", None),
            Refusal::Limit(_) => (StatusCode::CONFLICT, "limit_reached", None),
            Refusal::UnknownJob(_)
            | Refusal::UnknownHost(_)
            | Refusal::UnknownTeam(_)
            | Refusal::NoVolumes(_) => (StatusCode::NOT_FOUND, "not_found", None),
            Refusal::VersionMismatch { .. } => {
                (StatusCode::PRECONDITION_FAILED, "version_mismatch", Some("If-Match"))
            }
            Refusal::Revoked => return credentials::unauthenticated(refusal),
            Refusal::KeyReused => {
                (StatusCode::UNPROCESSABLE_ENTITY, "key_reused", Some("Idempotency-Key"))
            }
            Refusal::Invalid(_) | Refusal::Fenced => {
                (StatusCode::BAD_REQUEST, "invalid_request", None)
            }
        };
        let mut answer = ApiError::new(status, code, &refusal);
        answer.error.field = field.map(Into::into);
        if let Refusal::NoRoom(no_room) = refusal {
            let reasons = no_room.exclusions.iter().map(|exclusion| Reason {
                code: serde_json::json!(exclusion.obstacle).as_str().unwrap_or_default().into(),
                hosts: exclusion.hosts,
                closest: Some(exclusion.closest.clone()),
                message: exclusion.to_string(),
            });
            answer.error.reasons = reasons.collect();
            answer.error.would_fit = Some(no_room.advice);
        }
        answer
    }
}

impl From<consensus::Refusal> for ApiError {
    fn from(refusal: consensus::Refusal) -> Self {
        match refusal {
            consensus::Refusal::Invalid(fix) => {
                Self::new(StatusCode::BAD_REQUEST, "invalid_request", fix)
            }
            other => Self::no_quorum(other),
        }
    }
}

impl From<consensus::ProposeError> for ApiError {
    fn from(error: consensus::ProposeError) -> Self {
        match error {
            consensus::ProposeError::Refused(refusal) => refusal.into(),
            consensus::ProposeError::Unknown => Self::unknown("the leader lost its quorum"),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(ErrorBody { error: *self.error })).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
