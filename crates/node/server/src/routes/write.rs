//! What every write has in common: its idempotency key, its precondition and its way to the log.

use std::sync::Arc;

use axum::{
    Json,
    extract::FromRequestParts,
    http::{HeaderValue, header, request::Parts},
};
use serde::Serialize;
use tailbound_api::{Committed, IDEMPOTENCY_KEY};
use tailbound_ledger::{Receipt, RequestKey};
use tailbound_model::{DEFAULT_TEAM, TeamName};
use tailbound_planner::Request;

use crate::{
    credentials,
    http::{ApiError, ApiResult, Cleared, bearer},
    lanes::Origin,
    replica::Replica,
};

const MAX_KEY_BYTES: usize = 256;

/// A write that has passed the preflight, on the leader.
pub struct Write {
    pub cleared: Cleared,
    /// A hash of the `Idempotency-Key`.
    key: Option<u128>,
    /// The same for each repeat. It comes from the texts of the key and the token, which are not stored.
    pub nonce: [u8; 32],
    /// The version that `If-Match` requires.
    if_version: Option<u32>,
    /// The method, the path and the team.
    line: String,
    replica: Arc<Replica>,
}

impl FromRequestParts<Arc<Replica>> for Write {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, replica: &Arc<Replica>) -> ApiResult<Self> {
        let nonce = match parts.headers.get(IDEMPOTENCY_KEY) {
            Some(key) => credentials::hash(
                [bearer(&parts.headers)?.as_bytes(), b" ", key.as_bytes()].concat(),
            ),
            None => rand::random(),
        };
        let cleared: Cleared = parts.extensions.remove().expect("the preflight clears every write");
        let [own, meant] = [cleared.scope.own(), cleared.scope.team()]
            .map(|team| team.filter(|team| team.as_str() != DEFAULT_TEAM));
        let origin = cleared.scope.origin().event;
        let query = meant.map(|team| format!("?team={team}")).unwrap_or_default();
        Ok(Self {
            nonce,
            key: parts.headers.get(IDEMPOTENCY_KEY).map(|it| key(own, origin, it)).transpose()?,
            if_version: parts.headers.get(header::IF_MATCH).map(version).transpose()?,
            line: format!("{} {}{query}", parts.method, parts.uri.path()),
            cleared,
            replica: replica.clone(),
        })
    }
}

impl Write {
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Commits `request`. `meaning` is its parsed body, so that a repeat is recognised however its
    /// JSON is spelt.
    pub async fn commit(self, request: Request, meaning: impl Serialize) -> ApiResult<Receipt> {
        if !matches!(request, Request::Refused(_)) {
            self.cleared.scope.allow(request.owner(&self.cleared.ledger))?;
        }
        let key = self.key.map(|id| {
            let whole = serde_json::to_vec(&(&self.line, self.if_version, meaning));
            let hash = credentials::hash(whole.expect("request bodies are plain data"));
            RequestKey { id, fingerprint: u64::from_be_bytes(prefix(hash)) }
        });
        // The body or the path may name a team that neither the token nor the query does.
        let owner = request.owner(&self.cleared.ledger).filter(|team| *team != DEFAULT_TEAM);
        let line = match (self.cleared.scope.team(), owner) {
            (None, Some(team)) => format!("{}?team={team}", self.line),
            _ => self.line,
        };
        drop(self.cleared.ledger);
        let origin = Origin { caller: self.cleared.caller.into(), token: self.cleared.token, line };
        self.replica
            .submit(request, self.if_version, key, Some(origin), self.cleared.deadline)
            .await
    }

    /// As [`Write::commit`], for a write that answers with its index alone.
    pub async fn simply(
        self,
        request: Request,
        meaning: impl Serialize,
    ) -> ApiResult<Json<Committed>> {
        let index = self.commit(request, meaning).await?.index;
        Ok(Json(Committed { index, needs_backup: false }))
    }
}

fn prefix<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    std::array::from_fn(|position| hash[position])
}

/// Each team has keys of its own. No header holds a newline, so none can spell another team's.
/// A team that took the name of a removed one has an `origin`, and keys of its own.
fn key(team: Option<&TeamName>, origin: u64, value: &HeaderValue) -> ApiResult<u128> {
    if !(1..=MAX_KEY_BYTES).contains(&value.len()) {
        let fix = format!("give 1 to {MAX_KEY_BYTES} bytes, such as a random UUID");
        return Err(ApiError::invalid("Idempotency-Key", fix));
    }
    let origin = if origin > 0 { format!(" {origin}") } else { String::new() };
    let team = team.map(|team| format!("{team}{origin}\n")).unwrap_or_default();
    Ok(u128::from_be_bytes(prefix(credentials::hash([team.as_bytes(), value.as_bytes()].concat()))))
}

fn version(value: &HeaderValue) -> ApiResult<u32> {
    let text = value.to_str().unwrap_or_default();
    text.trim_start_matches("W/").trim_matches('"').parse().map_err(|_| {
        ApiError::invalid("If-Match", "give the job's version, or 0 if the job must not exist yet")
    })
}
