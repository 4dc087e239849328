//! API tokens, and each server's copy of the certificate authority.

use std::{
    fmt::Display,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::Context;
use axum::http::StatusCode;
use ring::digest;
use tailbound_api::Role;
use tailbound_ledger::{self as ledger, Ledger, Token};
use tailbound_model::UnixMillis;
use tailbound_transport::{Authority, write_private};

use crate::{
    http::{ApiError, ApiResult},
    replica::Replica,
    rescue,
};

/// Lets people and secret scanners tell an API token from a join token.
const TOKEN_PREFIX: &str = "tb_";
const UNKNOWN_TOKEN: &str = "this token is not one of the cluster's, or was revoked";

/// The text of a token made from 32 unguessable bytes.
pub fn token_text(secret: [u8; 32]) -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(secret))
}

/// The SHA-256 of `bytes`. The ledger holds only this of a token.
pub fn hash(bytes: impl AsRef<[u8]>) -> [u8; 32] {
    let digest = digest::digest(&digest::SHA256, bytes.as_ref());
    digest.as_ref().try_into().expect("SHA-256 yields 32 bytes")
}

/// What the ledger holds of `token`, if it has at least the role `needed`.
pub fn authorize(ledger: &Ledger, token: &str, needed: Role, now: UnixMillis) -> ApiResult<Token> {
    let tokens = &ledger.access().tokens;
    let Some(authority) = &ledger.access().authority else {
        return Err(ApiError::no_quorum("this server has not loaded the cluster's state yet"));
    };
    let rescue = || {
        let expires = Some(rescue::expiry([authority.expose(), ledger.rescue_key()], token)?);
        let (name, role) = ("(rescue)".into(), ledger::Role::Admin);
        Some(Token { name, role, created: now, expires, team: None })
    };
    let Some(held) = tokens.get(&hash(token)).cloned().or_else(rescue) else {
        return Err(unauthenticated(UNKNOWN_TOKEN));
    };
    if held.expires.is_some_and(|expires| expires < now) {
        return Err(unauthenticated(format!("the token {} has expired; get a new one", held.name)));
    }
    if let Some(missing) = ledger.missing_lists().filter(|_| ledger.is_suspended(&hash(token))) {
        let message = format!(
            "the cluster was restored, and the token {} is suspended, since {missing}. Hosts get no \
             orders meanwhile. Bring the relays back; or take the token in the restored server's admin.token, revoke what was revoked \
             after the backup, and run `tailbound token resume`",
            held.name
        );
        return Err(
            ApiError::new(StatusCode::UNAUTHORIZED, "token_suspended", message).at("Authorization")
        );
    }
    let role = api_role(held.role);
    if role < needed {
        let message = format!("the token {} has the role {role}; this needs {needed}", held.name);
        return Err(ApiError::forbidden(message));
    }
    Ok(held)
}

impl Replica {
    /// As [`authorize`]. A server that `has_quorum` does not judge an expiry by its own clock alone.
    pub async fn authorize(
        &self,
        ledger: &Ledger,
        token: &str,
        needed: Role,
        has_quorum: bool,
    ) -> ApiResult<Token> {
        let held = ledger.access().tokens.get(&hash(token));
        // A rescue token is not listed, and expires too.
        if has_quorum && held.is_none_or(|it| it.expires.is_some()) {
            self.hub.consult_clocks().await;
        }
        // Relays bring the revocations that a cut-off server or an old disk lacks.
        if (!has_quorum || self.is_unproved() || self.is_refuted())
            && self.identity.registers().iter().any(|it| it.tokens.contains(&hash(token)))
        {
            return Err(unauthenticated(UNKNOWN_TOKEN));
        }
        authorize(ledger, token, needed, self.time())
    }
}

/// A missing or wrong token.
pub fn unauthenticated(message: impl Display) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "unauthenticated", message).at("Authorization")
}

pub fn api_role(role: ledger::Role) -> Role {
    match role {
        ledger::Role::Reader => Role::Reader,
        ledger::Role::Deployer => Role::Deployer,
        ledger::Role::Admin => Role::Admin,
    }
}

pub fn ledger_role(role: Role) -> ledger::Role {
    match role {
        Role::Reader => ledger::Role::Reader,
        Role::Deployer => ledger::Role::Deployer,
        Role::Admin => ledger::Role::Admin,
    }
}

/// The authority, kept in a file beside the log that also holds it.
///
/// After a power cut, restarted servers apply nothing until they have heard from every member. A
/// member that lost its disk needs a certificate before it can be heard, so the others must be
/// able to sign one without their ledgers.
pub struct AuthorityCopy {
    path: PathBuf,
    held: OnceLock<Authority>,
    given_up: AtomicBool,
}

impl AuthorityCopy {
    /// Reads the copy in `dir`. A damaged one is replaced from the ledger later.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join("authority.key");
        let stored = match fs::read(&path) {
            Ok(pem) => Authority::from_pem(&String::from_utf8_lossy(&pem)).ok(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error).context(format!("reading {}", path.display())),
        };
        Ok(Self {
            path,
            held: stored.map(OnceLock::from).unwrap_or_default(),
            given_up: false.into(),
        })
    }

    /// Holds `pem`, and stores it beside the public `ca.pem` that clients need.
    pub fn keep(&self, pem: &str) -> anyhow::Result<&Authority> {
        let authority = Authority::from_pem(pem)?;
        let certificate = authority.certificate_pem().to_owned();
        let held = self.held.get_or_init(|| authority);
        write_private(&self.path.with_file_name("ca.pem"), certificate.as_bytes())
            .and_then(|()| write_private(&self.path, pem.as_bytes()))
            .with_context(|| format!("writing {}", self.path.display()))?;
        Ok(held)
    }

    /// Signs nothing from now on.
    pub fn give_up(&self) {
        self.given_up.store(true, Relaxed);
    }

    /// The authority, unless this server has only just joined, or was removed.
    pub fn get(&self) -> ApiResult<&Authority> {
        if self.given_up.load(Relaxed) {
            return Err(ApiError::no_quorum(tailbound_consensus::Hold::Removed));
        }
        self.held.get().ok_or_else(|| ApiError::no_quorum("this server is still joining"))
    }
}
