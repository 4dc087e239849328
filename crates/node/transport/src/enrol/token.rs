//! Join tokens. A token says who may join and until when, is signed so that any server can check
//! it without a lookup, and carries the authority's public key so that the node can check the server.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use ring::hmac;
use rustls::pki_types::TrustAnchor;
use serde::{Deserialize, Serialize};
use tailbound_model::{UnixMillis, Version};

use crate::{Authority, NodeName, Role};

/// Tells a join token from an API token, and gives the version of its layout.
const PREFIX: &str = "tbjoin1.";

/// Which names a token's holder may take.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Names {
    /// Any name that no other node has enrolled under.
    Unused,
    /// This name, even if it is enrolled already: a node that lost its disk can come back.
    Exactly(NodeName),
    /// Every name that starts like this, enrolled or not.
    StartingWith(NodeName),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Terms {
    pub role: Role,
    pub names: Names,
    pub expires: UnixMillis,
    pub issued: Version,
    authority_subject: Vec<u8>,
    authority_key: Vec<u8>,
}

impl Terms {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("the terms are plain data")
    }
}

/// Permission to join a cluster. `Display` gives the secret text, and `Debug` hides it.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken {
    pub(super) terms: Terms,
    tag: Vec<u8>,
}

impl Authority {
    /// A token with which nodes of one `role` can join until `expires`. `issued` is the ledger's
    /// present version, which orders the token against revocations without any clock.
    pub fn join_token(
        &self,
        role: Role,
        names: Names,
        expires: UnixMillis,
        issued: Version,
    ) -> JoinToken {
        let terms = Terms {
            role,
            names,
            expires,
            issued,
            authority_subject: self.trust.anchor.subject.to_vec(),
            authority_key: self.trust.anchor.subject_public_key_info.to_vec(),
        };
        JoinToken { tag: hmac::sign(&self.token_key, &terms.encode()).as_ref().to_vec(), terms }
    }
}

impl JoinToken {
    pub(super) fn is_signed_by(&self, authority: &Authority) -> bool {
        hmac::verify(&authority.token_key, &self.terms.encode(), &self.tag).is_ok()
    }

    /// The authority that the token came from.
    pub(super) fn anchor(&self) -> TrustAnchor<'static> {
        TrustAnchor {
            subject: self.terms.authority_subject.clone().into(),
            subject_public_key_info: self.terms.authority_key.clone().into(),
            name_constraints: None,
        }
    }
}

impl FromStr for JoinToken {
    type Err = anyhow::Error;

    /// Ignores white space anywhere, which terminals and editors add to long lines.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
        let Some(encoded) = text.strip_prefix(PREFIX) else {
            anyhow::bail!("this is not a join token, which starts with {PREFIX:?}");
        };
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).ok();
        bytes
            .and_then(|bytes| postcard::from_bytes(&bytes).ok())
            .ok_or_else(|| anyhow::anyhow!("the join token is damaged; was it copied whole?"))
    }
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(f, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl fmt::Debug for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JoinToken({}, {:?})", self.terms.role, self.terms.names)
    }
}
