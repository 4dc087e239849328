//! API tokens and secrets.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, http::StatusCode};
use tailbound_api::{
    Committed, IssuedToken, NewSecret, NewToken, Role, SecretInfo, SecretList, TokenInfo, TokenList,
};
use tailbound_ledger::{AccessChange, RecoveryStep, Refusal, Token};
use tailbound_model::{Name as Label, SecretKey, TeamName, UnixMillis};
use tailbound_planner::Request;
use tokio::{sync::RwLock, time::timeout_at};

use super::write::Write;
use crate::{
    credentials,
    http::{ApiError, ApiResult, Cleared, Input, Name, Scope},
    replica::Replica,
    revocations,
};

/// Linux refuses to start a process with a variable of 128 KiB.
const MAX_SECRET_BYTES: usize = 64 << 10;

/// Ten years.
const MAX_TTL_SECONDS: u64 = 10 * 365 * 24 * 3600;

/// Shared while a token is being revoked. A change of the members, which the ledger cannot refuse, holds it alone.
pub static REVOKING: RwLock<()> = RwLock::const_new(());

/// When something issued `now` for `ttl_seconds` ends.
pub fn expiry(now: UnixMillis, ttl_seconds: u64) -> ApiResult<UnixMillis> {
    match ttl_seconds {
        1..=MAX_TTL_SECONDS => Ok(UnixMillis(now.0 + ttl_seconds * 1000)),
        _ => Err(ApiError::invalid("ttl_seconds", format!("give 1 to {MAX_TTL_SECONDS}"))),
    }
}

pub async fn list_tokens(Extension(cleared): Extension<Cleared>) -> Json<TokenList> {
    let tokens = cleared.ledger.access().tokens.iter();
    let only = cleared.scope.team();
    let tokens = tokens.filter(|(_, token)| only.is_none() || token.team.as_ref() == only);
    let tokens = tokens.map(|(hash, token)| TokenInfo {
        name: token.name.clone(),
        role: credentials::api_role(token.role),
        expires: token.expires.map(UnixMillis::seconds),
        suspended: cleared.ledger.is_suspended(hash),
        team: token.team.clone(),
    });
    let mut tokens: Vec<_> = tokens.collect();
    tokens.sort_by(|a, b| a.name.cmp(&b.name));
    Json(TokenList { tokens })
}

pub async fn create_token(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Input(new): Input<NewToken>,
) -> ApiResult<Json<IssuedToken>> {
    new.name.parse::<Label>().map_err(|error| ApiError::invalid("name", error))?;
    // The ledger keeps only a hash, so a repeat under the same key must derive the same text. With
    // the time in it, a key that has lapsed and is used again gives another.
    let (nonce, authority) = (hex::encode(write.nonce), replica.folder.authority.get()?.to_pem());
    let text_of = |token: &Token| {
        let seed = format!("{nonce} {} {} {authority}", token.created.0, token.name);
        credentials::token_text(credentials::hash(seed))
    };
    let now = replica.time();
    let token = Token {
        name: new.name.clone(),
        role: credentials::ledger_role(new.role),
        created: now,
        expires: new.ttl_seconds.map(|ttl| expiry(now, ttl)).transpose()?,
        team: confinement(&write.cleared.scope, &new)?,
    };
    let change = AccessChange::AddToken(credentials::hash(text_of(&token)), token);
    let meaning = (&new, credentials::hash(format!("{nonce} {authority}")));
    let receipt = write.commit(Request::Access(change), meaning).await?;
    let ledger = replica.applied();
    let first = ledger.token_made(receipt.index, &new.name);
    let first = first.ok_or_else(|| ApiError::unknown("the key lapsed during the request"))?;
    Ok(Json(IssuedToken { token: text_of(first), expires: first.expires.map(UnixMillis::seconds) }))
}

/// The team of a new token, or `None` for all.
fn confinement(scope: &Scope, new: &NewToken) -> ApiResult<Option<TeamName>> {
    let scope = new.team.clone().map_or(Ok(scope.clone()), |team| scope.naming(team))?;
    match scope.team() {
        Some(_) if new.all_teams => {
            scope.allow(None)?;
            Err(ApiError::invalid("all_teams", "give `team` or `all_teams`, not both"))
        }
        None if new.all_teams || new.role == Role::Admin => Ok(None),
        team => Ok(Some(team.cloned().unwrap_or_default())),
    }
}

pub async fn revoke_token(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Name(name): Name<Label>,
) -> ApiResult<Json<Committed>> {
    let Cleared { ledger, scope, deadline, .. } = &write.cleared;
    let turn = timeout_at(*deadline, REVOKING.read()).await;
    let turn = turn.map_err(|_| ApiError::no_quorum("a server is being removed"))?;
    // A token that is gone has no team, and the request may be a repeat.
    let is_gone = || ledger.access().tokens.values().all(|token| token.name != name.as_str());
    let request = match scope.own().is_some() && is_gone() {
        true => Request::Refused(Refusal::Invalid(format!("there is no token named {name}"))),
        false => Request::Access(AccessChange::RevokeToken(name.to_string())),
    };
    let committed = write.simply(request, ()).await?;
    drop(turn);
    Ok(revocations::until_stored(&replica, committed.index).await)
}

pub async fn resume_tokens(write: Write) -> ApiResult<Json<Committed>> {
    write.simply(Request::Access(AccessChange::Recover(RecoveryStep::ResumeTokens)), ()).await
}

pub async fn list_secrets(Extension(cleared): Extension<Cleared>) -> Json<SecretList> {
    let names = cleared.ledger.access().secrets.keys();
    Json(SecretList { secrets: names.map(|name| SecretInfo { name: name.clone() }).collect() })
}

pub async fn set_secret(
    write: Write,
    Name(name): Name<SecretKey>,
    body: ApiResult<Input<NewSecret>>,
) -> ApiResult<Json<Committed>> {
    // The parser's own message would quote what it found.
    let Input(new) = body.map_err(|error| match error.status {
        StatusCode::BAD_REQUEST => ApiError::invalid("value", r#"send {"value": "TEXT"}"#),
        _ => error,
    })?;
    if new.value.expose().len() > MAX_SECRET_BYTES || new.value.expose().contains('\0') {
        let fix = format!("give at most {MAX_SECRET_BYTES} bytes with no NUL; encode binary data");
        return Err(ApiError::invalid("value", fix));
    }
    super::gateways::check_new_secret(&write.cleared.ledger, &name, &new.value)?;
    let change = AccessChange::SetSecret(name, new.value.clone());
    write.simply(Request::Access(change), &new).await
}

pub async fn remove_secret(
    write: Write,
    Name(name): Name<SecretKey>,
) -> ApiResult<Json<Committed>> {
    write.simply(Request::Access(AccessChange::RemoveSecret(name)), ()).await
}
