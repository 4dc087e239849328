//! A server's signed word on which relays are revoked, which reaches a host through those relays.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rcgen::SigningKey;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use tailbound_model::Version;
use x509_parser::{prelude::FromDer, x509::SubjectPublicKeyInfo};

use crate::{Identity, Role, certificate::Facts, revocation::of_role};

/// Sets these signatures apart from all else that a node's key signs.
const PURPOSE: &str = "tailbound: the revoked relays";

#[derive(Serialize, Deserialize)]
struct Attestation {
    revoked: Vec<(String, Version)>,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

fn signed_part(challenge: u128, revoked: &[(String, Version)]) -> Result<Vec<u8>> {
    Ok(postcard::to_stdvec(&(PURPOSE, challenge, revoked))?)
}

impl Identity {
    /// A server's answer to a host's challenge.
    pub fn attest(&self, challenge: u128) -> Result<Vec<u8>> {
        let revoked = of_role(&self.0.revocations.borrow(), Role::Relay);
        let signature = self.0.key.pair.sign(&signed_part(challenge, &revoked)?)?;
        let certificate = self.0.current.load().certified.cert[0].to_vec();
        Ok(postcard::to_stdvec(&Attestation { revoked, certificate, signature })?)
    }

    /// Checks that a server of this cluster gave `answer` to `challenge`, and learns its revocations.
    /// It is an error if any was news, since the relay that brought the answer may be the one.
    pub fn check_attestation(&self, challenge: u128, answer: &[u8]) -> Result<()> {
        let Attestation { revoked, certificate, signature } = postcard::from_bytes(answer)?;
        let certificate = CertificateDer::from(certificate);
        let Facts { peer, expires, public_key, .. } = Facts::read(&certificate)?;
        // The challenge shows that the answer is recent, so this host's wall clock is left out of it.
        let when_valid = UnixTime::since_unix_epoch(Duration::from_millis(expires.0));
        self.0.trust.callers.verify_client_cert(&certificate, &[], when_valid)?;
        ensure!(peer.role == Role::Server, "it comes from {peer}");
        let (_, key) = SubjectPublicKeyInfo::from_der(&public_key)?;
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &key.subject_public_key.data)
            .verify(&signed_part(challenge, &revoked)?, &signature)
            .map_err(|_| anyhow!("{peer} did not sign it"))?;
        ensure!(!self.revoke(revoked), "it tells of a revocation that the relay did not");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestAuthority;

    #[test]
    fn only_a_server_of_the_cluster_can_answer_and_only_the_challenge_that_it_was_given() {
        let (ours, theirs) = (TestAuthority::default(), TestAuthority::default());
        let (host, server) = (ours.identity(Role::Agent, "h"), ours.identity(Role::Server, "s"));
        host.check_attestation(7, &server.attest(7).unwrap()).unwrap();
        host.check_attestation(8, &server.attest(7).unwrap()).unwrap_err();
        for other in [ours.identity(Role::Relay, "r"), theirs.identity(Role::Server, "s")] {
            host.check_attestation(7, &other.attest(7).unwrap()).unwrap_err();
        }

        server.revoke([("relay/r".into(), Version { epoch: 0, index: 5 })]);
        let answer = server.attest(7).unwrap();
        let cut = Attestation { revoked: Vec::new(), ..postcard::from_bytes(&answer).unwrap() };
        host.check_attestation(7, &postcard::to_stdvec(&cut).unwrap()).unwrap_err();
        host.check_attestation(7, &answer).unwrap_err();
        assert!(host.revocations().borrow().contains_key("relay/r"));
        host.check_attestation(7, &answer).unwrap();
    }
}
