//! The cluster's certificate authority.

use std::{fmt, time::Duration};

use anyhow::{Context, Result};
use rcgen::{BasicConstraints, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData};
use ring::{hkdf, hmac};
use tailbound_model::{UnixMillis, Version};

use crate::{
    Identity, Labels, NodeName, Peer, Role, certificate, clock,
    trust::{Trust, generate_key},
};

/// Longer than any cluster will live, since replacing the authority means enrolling every node anew.
const LIFETIME: Duration = Duration::from_secs(30 * 365 * 24 * 60 * 60);

/// Signs certificates and join tokens. Whoever holds it owns the cluster, so it stays on servers.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pub(crate) trust: Trust,
    pub(crate) token_key: hmac::Key,
}

impl Authority {
    /// Makes the authority of a new cluster.
    pub fn generate() -> Result<Self> {
        let key = generate_key()?;
        let mut params = certificate::dated_params(clock::wall(), LIFETIME)?;
        // The suffix lets a failed handshake say "another cluster" in place of "bad signature".
        let suffix = hex::encode(&key.public_key_raw()[1..5]);
        params.distinguished_name.push(DnType::CommonName, format!("Tailbound {suffix}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Self::from_pem(&(params.self_signed(&key)?.pem() + &key.serialize_pem()))
    }

    /// Reads what [`Authority::to_pem`] wrote.
    pub fn from_pem(pem: &str) -> Result<Self> {
        let key_start = pem.find("-----BEGIN PRIVATE KEY").context("the authority has no key")?;
        let (certificate, key) = pem.split_at(key_start);
        let key = KeyPair::from_pem(key).context("reading the authority's key")?;
        let token_key = hkdf::Salt::new(hkdf::HKDF_SHA256, b"tailbound")
            .extract(key.serialized_der())
            .expand(&[b"join token"], hmac::HMAC_SHA256)
            .expect("one hash's length is within HKDF's limit")
            .into();
        Ok(Self {
            issuer: Issuer::from_ca_cert_pem(certificate, key)?,
            trust: Trust::from_pem(certificate)?,
            token_key,
        })
    }

    /// The certificate and the private key, for the ledger. This is a secret.
    pub fn to_pem(&self) -> String {
        format!("{}{}", self.trust.pem, self.issuer.key().serialize_pem())
    }

    /// The certificate alone, which clients of the API need. This is public.
    pub fn certificate_pem(&self) -> &str {
        &self.trust.pem
    }

    /// Makes a key and a certificate in one step, for a cluster's first server and for tests.
    /// `addresses` are the host names and IP addresses of a server's API.
    pub fn identity(&self, role: Role, name: NodeName, addresses: &[String]) -> Result<Identity> {
        self.identity_at(Peer { role, name }, Version::default(), addresses)
    }

    /// Like [`Authority::identity`], but clear of the revocations up to `generation`.
    pub fn identity_at(
        &self,
        peer: Peer,
        generation: Version,
        addresses: &[String],
    ) -> Result<Identity> {
        let key = generate_key()?;
        let certificate =
            self.certify(&peer, (generation, &Labels::new()), addresses, &key, clock::wall())?;
        Identity::new(self.trust.clone(), crate::identity::Key::new(key)?, &certificate)
    }

    /// Signs a certificate, as PEM, that names the holder of `key` as `peer`.
    pub(crate) fn certify(
        &self,
        peer: &Peer,
        terms: (Version, &Labels),
        addresses: &[String],
        key: &impl PublicKeyData,
        now: UnixMillis,
    ) -> Result<String> {
        Ok(certificate::node_params(peer, terms, addresses, now)?
            .signed_by(key, &self.issuer)?
            .pem())
    }
}

impl fmt::Debug for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Authority").finish_non_exhaustive()
    }
}
