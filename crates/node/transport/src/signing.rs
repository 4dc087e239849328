//! A node's signature on what it sends through relays.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rcgen::SigningKey;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use tailbound_model::Version;
use x509_parser::{prelude::FromDer, x509::SubjectPublicKeyInfo};

use crate::{Identity, Peer, Role, certificate::Facts};

/// A signature, with the certificate of the node that made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    #[serde(with = "tailbound_codec::bytes")]
    certificate: Vec<u8>,
    #[serde(with = "tailbound_codec::bytes")]
    bytes: Vec<u8>,
}

/// Checks signatures, and remembers the last signer, whose certificate then costs nothing to check.
#[derive(Debug, Default)]
pub struct Verifier(Option<Signer>);

#[derive(Debug)]
struct Signer {
    certificate: Vec<u8>,
    key: Vec<u8>,
    peer: Peer,
    generation: Version,
}

impl Identity {
    /// A secret that only the holder of this node's key can compute, and that differs for each purpose.
    pub fn derive(&self, purpose: &str) -> impl AsRef<[u8]> + use<> {
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, self.0.key.pair.serialized_der());
        ring::hmac::sign(&key, purpose.as_bytes())
    }

    /// Signs `content`, which must begin with its purpose, to set it apart from all else that is signed.
    pub fn sign(&self, content: &impl Serialize) -> Result<Signature> {
        let bytes = self.0.key.pair.sign(&postcard::to_stdvec(content)?)?;
        Ok(Signature { certificate: self.0.current.load().certified.cert[0].to_vec(), bytes })
    }
}

impl Verifier {
    /// Checks that a server of `own`'s cluster signed `content`.
    pub fn check(
        &mut self,
        own: &Identity,
        content: &impl Serialize,
        signature: Signature,
    ) -> Result<()> {
        let (peer, _) = self.signer(own, content, signature)?;
        ensure!(peer.role == Role::Server, "it comes from {peer}");
        Ok(())
    }

    /// The node of `own`'s cluster that signed `content`, and its certificate's generation. No clock is
    /// read, so the content itself must show that it is recent.
    pub fn signer(
        &mut self,
        own: &Identity,
        content: &impl Serialize,
        signature: Signature,
    ) -> Result<(Peer, Version)> {
        let signer = match &self.0 {
            Some(last) if last.certificate == signature.certificate => last,
            _ => self.0.insert(Signer::check(own, signature.certificate)?),
        };
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &signer.key)
            .verify(&postcard::to_stdvec(content)?, &signature.bytes)
            .map_err(|_| anyhow!("the node that it names did not sign it"))?;
        Ok((signer.peer.clone(), signer.generation))
    }
}

impl Signer {
    fn check(own: &Identity, certificate: Vec<u8>) -> Result<Self> {
        let der = CertificateDer::from(&certificate[..]);
        let Facts { peer, generation, expires, public_key, .. } = Facts::read(&der)?;
        let when_valid = UnixTime::since_unix_epoch(Duration::from_millis(expires.0));
        own.0.trust.callers.verify_client_cert(&der, &[], when_valid)?;
        let key = SubjectPublicKeyInfo::from_der(&public_key)?.1.subject_public_key.data.to_vec();
        Ok(Self { certificate, key, peer, generation })
    }
}
