//! A server's signature on what it sends to a host through relays.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rcgen::SigningKey;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use x509_parser::{prelude::FromDer, x509::SubjectPublicKeyInfo};

use crate::{Identity, Role, certificate::Facts};

/// A signature, with the certificate of the node that made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    certificate: Vec<u8>,
    bytes: Vec<u8>,
}

/// Checks signatures, and remembers the last signer, whose certificate then costs nothing to check.
#[derive(Debug, Default)]
pub struct Verifier {
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl Identity {
    /// Signs `content`, which must begin with its purpose, to set it apart from all else that is signed.
    pub fn sign(&self, content: &impl Serialize) -> Result<Signature> {
        let bytes = self.0.key.pair.sign(&postcard::to_stdvec(content)?)?;
        Ok(Signature { certificate: self.0.current.load().certified.cert[0].to_vec(), bytes })
    }
}

impl Verifier {
    /// Checks that a server of `own`'s cluster signed `content`. No clock is read, so the content itself
    /// must show that it is recent.
    pub fn check(
        &mut self,
        own: &Identity,
        content: &impl Serialize,
        signature: Signature,
    ) -> Result<()> {
        if signature.certificate != self.certificate {
            let certificate = CertificateDer::from(&signature.certificate[..]);
            let Facts { peer, expires, public_key, .. } = Facts::read(&certificate)?;
            let when_valid = UnixTime::since_unix_epoch(Duration::from_millis(expires.0));
            own.0.trust.callers.verify_client_cert(&certificate, &[], when_valid)?;
            ensure!(peer.role == Role::Server, "it comes from {peer}");
            let key =
                SubjectPublicKeyInfo::from_der(&public_key)?.1.subject_public_key.data.to_vec();
            *self = Self { certificate: signature.certificate, key };
        }
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &self.key)
            .verify(&postcard::to_stdvec(content)?, &signature.bytes)
            .map_err(|_| anyhow!("the server that it names did not sign it"))
    }
}
