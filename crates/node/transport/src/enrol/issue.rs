//! The server's half of enrolment.

use std::time::Duration;

use rcgen::{CertificateSigningRequestParams, PublicKey, PublicKeyData};
use ring::digest;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject};
use serde::{Deserialize, Serialize};
use tailbound_model::{Secret, UnixMillis, Version};

use super::{JoinToken, Names};
use crate::{Authority, Labels, NodeName, Peer, Role, certificate::Facts};

/// Where servers take a [`JoinRequest`], by `POST`. It needs no API token.
pub const JOIN_PATH: &str = "/v1/join";

/// The most names in one request, which bounds the time spent signing.
pub const MAX_NAMES: usize = 250;

const MAX_ADDRESSES: usize = 32;

/// A node's request for a certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    /// Why the node should get one.
    pub credential: Credential,
    /// The kind of node.
    pub role: Role,
    /// The node's name. A process that plays many hosts asks for all their names on one key.
    pub names: Vec<NodeName>,
    /// The host names and IP addresses of a server's API.
    pub addresses: Vec<String>,
    /// A PEM certificate request, which proves that the node holds its key. Only the key is used.
    pub certificate_request: String,
}

/// What entitles a node to a certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Credential {
    /// The text of a [`JoinToken`].
    Token(Secret),
    /// An unexpired PEM certificate for the same role, name and key.
    Certificate(String),
}

/// The answer to a [`JoinRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinResponse {
    /// The authority's PEM certificate.
    pub authority: String,
    /// A PEM certificate for each name, in the request's order.
    pub certificates: Vec<String>,
}

/// A request whose credential holds.
#[derive(Debug)]
pub struct Claim {
    /// The kind of node.
    pub role: Role,
    /// The names that it asks for.
    pub names: Vec<NodeName>,
    /// What the ledger must still be asked before issuing.
    pub basis: Basis,
    /// The ledger's version when the token was made, which a renewal keeps.
    pub generation: Version,
    /// The SHA-256 of the node's key, in hex. The same key asking again is a retry, not a clash.
    pub key_id: String,
    /// Whether its token was made for one name.
    pub is_named: bool,
    /// The labels that its token gave it.
    pub labels: Labels,
    addresses: Vec<String>,
    key: PublicKey,
}

/// What a [`Claim`] rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// A token for these very names. It can be served without a quorum.
    BoundToken,
    /// A token for any unused name. The names must first be committed as this key's.
    OpenToken,
    /// The node's current certificate. It can be served without a quorum, unless the node has
    /// been revoked.
    Renewal,
}

/// Why a [`JoinRequest`] gets no certificate.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinRefusal {
    /// The request is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The credential is not this cluster's, or has expired.
    #[error("{0}")]
    Unauthenticated(String),
    /// The credential is for another role or name.
    #[error("{0}")]
    Forbidden(String),
}

impl JoinRefusal {
    /// The HTTP status to answer with.
    pub fn status(&self) -> u16 {
        match self {
            Self::Invalid(_) => 400,
            Self::Unauthenticated(_) => 401,
            Self::Forbidden(_) => 403,
        }
    }
}

impl Authority {
    /// Checks everything about `request` that needs no ledger.
    pub fn check(&self, request: JoinRequest, now: UnixMillis) -> Result<Claim, JoinRefusal> {
        let key = check_form(&request).map_err(JoinRefusal::Invalid)?;
        let key_info = key.subject_public_key_info();
        let mut is_named = false;
        let (basis, generation, labels) = match &request.credential {
            Credential::Token(text) => {
                let token: JoinToken = (text.expose().parse())
                    .map_err(|error| JoinRefusal::Unauthenticated(format!("{error}")))?;
                is_named = matches!(token.terms.names, Names::Exactly(_));
                self.check_token(token, &request, now)?
            }
            Credential::Certificate(pem) => self.check_renewal(pem, &request, &key_info, now)?,
        };
        let key_id = hex::encode(digest::digest(&digest::SHA256, &key_info));
        let JoinRequest { role, names, addresses, .. } = request;
        Ok(Claim { role, names, basis, generation, key_id, is_named, labels, addresses, key })
    }

    /// Signs the certificates that `claim` asks for.
    pub fn issue(&self, claim: &Claim, now: UnixMillis) -> anyhow::Result<JoinResponse> {
        let certify = |name: &NodeName| {
            let peer = Peer { role: claim.role, name: name.clone() };
            self.certify(
                &peer,
                (claim.generation, &claim.labels),
                &claim.addresses,
                &claim.key,
                now,
            )
        };
        Ok(JoinResponse {
            authority: self.certificate_pem().into(),
            certificates: claim.names.iter().map(certify).collect::<Result<_, _>>()?,
        })
    }

    fn check_token(
        &self,
        token: JoinToken,
        request: &JoinRequest,
        now: UnixMillis,
    ) -> Result<(Basis, Version, Labels), JoinRefusal> {
        use JoinRefusal::{Forbidden, Unauthenticated};
        if !token.is_signed_by(self) {
            return Err(Unauthenticated("the join token was not issued by this cluster".into()));
        }
        let JoinToken { terms, labels, .. } = token;
        if now > terms.expires {
            let ago = Duration::from_secs((now.0 - terms.expires.0).div_ceil(1000));
            let ago = humantime::format_duration(ago);
            return Err(Unauthenticated(format!("the join token expired {ago} ago; make another")));
        }
        if terms.role != request.role {
            let (allowed, asked) = (terms.role, request.role);
            return Err(Forbidden(format!("the join token is for {allowed}s, not {asked}s")));
        }
        let mut asked = request.names.iter();
        match terms.names {
            Names::Unused => Ok((Basis::OpenToken, terms.issued, labels)),
            Names::Exactly(only) if asked.any(|name| *name != only) => {
                Err(Forbidden(format!("the join token is only for the name {only}")))
            }
            Names::StartingWith(start)
                if asked.any(|name| !name.as_str().starts_with(start.as_str())) =>
            {
                Err(Forbidden(format!("the join token is only for names that start with {start}")))
            }
            Names::Exactly(_) | Names::StartingWith(_) => {
                Ok((Basis::BoundToken, terms.issued, labels))
            }
        }
    }

    fn check_renewal(
        &self,
        pem: &str,
        request: &JoinRequest,
        key_info: &[u8],
        now: UnixMillis,
    ) -> Result<(Basis, Version, Labels), JoinRefusal> {
        let verify = || {
            let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
            let now = UnixTime::since_unix_epoch(Duration::from_millis(now.0));
            self.trust.callers.verify_client_cert(&certificate, &[], now)?;
            Facts::read(&certificate)
        };
        let Facts { peer, generation, labels, public_key, .. } = verify().map_err(|error| {
            JoinRefusal::Unauthenticated(format!("the certificate cannot be renewed: {error}"))
        })?;
        if public_key != key_info || peer.role != request.role || request.names != [peer.name] {
            let reason = "a renewal must keep the certificate's role, name and key";
            return Err(JoinRefusal::Forbidden(reason.into()));
        }
        Ok((Basis::Renewal, generation, labels))
    }
}

/// Checks the request's sizes and syntax, and gives the key that it proves.
fn check_form(request: &JoinRequest) -> Result<PublicKey, String> {
    if !(1..=MAX_NAMES).contains(&request.names.len()) {
        return Err(format!("names: give 1 to {MAX_NAMES}"));
    }
    let lacks_feed_name =
        |name: &&NodeName| Peer { role: request.role, name: (*name).clone() }.feed_name().is_none();
    if let Some(name) = request.names.iter().find(lacks_feed_name) {
        return Err(format!("names: {name} is too long, or has a reserved ending; choose another"));
    }
    if request.addresses.len() > MAX_ADDRESSES {
        return Err(format!("addresses: give at most {MAX_ADDRESSES}"));
    }
    if let Some(bad) = request.addresses.iter().find(|at| ServerName::try_from(&***at).is_err()) {
        return Err(format!("addresses: {bad:?} is not a host name or an IP address"));
    }
    CertificateSigningRequestParams::from_pem(&request.certificate_request)
        .map(|signed| signed.public_key)
        .map_err(|error| format!("certificate_request: {error}"))
}
