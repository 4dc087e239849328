//! Join tokens. A token says who may join and until when, is signed so that any server can check
//! it without a lookup, and carries the authority's public key so that the node can check the server.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use ring::hmac;
use rustls::pki_types::TrustAnchor;
use serde::{Deserialize, Serialize};
use tailbound_model::{UnixMillis, Version};

use crate::{Authority, Labels, NodeName, Role, trust::Trust};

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

/// `value`, followed by the labels if there are any.
fn encode(value: &impl Serialize, labels: &Labels) -> Vec<u8> {
    let bytes = if labels.is_empty() {
        postcard::to_stdvec(value)
    } else {
        postcard::to_stdvec(&(value, labels))
    };
    bytes.expect("a token is plain data")
}

/// Permission to join a cluster. `Display` gives the secret text, and `Debug` hides it.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken {
    pub(super) terms: Terms,
    tag: Vec<u8>,
    #[serde(skip)]
    pub(super) labels: Labels,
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
        self.fix_labels(JoinToken { terms, tag: Vec::new(), labels: Labels::new() }, Labels::new())
    }

    /// Makes `token` one whose hosts have these labels, and can claim no others.
    pub fn fix_labels(&self, token: JoinToken, labels: Labels) -> JoinToken {
        let tag = hmac::sign(&self.token_key, &encode(&token.terms, &labels)).as_ref().to_vec();
        JoinToken { tag, labels, ..token }
    }
}

impl JoinToken {
    pub(super) fn is_signed_by(&self, authority: &Authority) -> bool {
        hmac::verify(&authority.token_key, &encode(&self.terms, &self.labels), &self.tag).is_ok()
    }

    /// Whether the token came from the authority with this certificate.
    pub fn is_from(&self, authority_pem: &str) -> bool {
        Trust::from_pem(authority_pem).is_ok_and(|trust| *trust.anchor == self.anchor())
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
        let decode = |bytes: Vec<u8>| {
            let (token, rest) = postcard::take_from_bytes(&bytes).ok()?;
            let labels =
                if rest.is_empty() { Labels::new() } else { postcard::from_bytes(rest).ok()? };
            Some(Self { labels, ..token })
        };
        bytes
            .and_then(decode)
            .ok_or_else(|| anyhow::anyhow!("the join token is damaged; was it copied whole?"))
    }
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = encode(self, &self.labels);
        write!(f, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl fmt::Debug for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JoinToken({}, {:?})", self.terms.role, self.terms.names)
    }
}
