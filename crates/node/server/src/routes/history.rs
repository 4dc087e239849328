//! What the routes that read the latency history have in common.

use axum::http::StatusCode;
use tailbound_hierarchy::Provisional;

use crate::{
    http::{ApiError, ApiResult},
    replica::Replica,
};

/// Refuses figures that are not `settled`, so that the client asks another server. A client that
/// `takes_provisional` ones gets the reason, to go with them.
pub fn vet(
    replica: &Replica,
    settled: Result<(), Provisional>,
    takes_provisional: Option<bool>,
) -> ApiResult<Option<String>> {
    let Err(cause) = settled else { return Ok(None) };
    let reason = format!("{} {cause}", replica.me.name);
    if takes_provisional == Some(true) {
        return Ok(Some(reason));
    }
    let message = format!("{reason}; ask another server, or for provisional figures");
    Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "history_unavailable", message))
}
