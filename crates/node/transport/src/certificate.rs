//! The layout of a node's certificate: writing one, and reading one back.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, KeyUsagePurpose,
};
use rustls::pki_types::CertificateDer;
use tailbound_model::{UnixMillis, Version};
use time::OffsetDateTime;
use x509_parser::{certificate::X509Certificate, der_parser::Oid, prelude::FromDer};

use crate::{Labels, Peer, Role};

/// A DNS name in every server's and relay's certificate. Nodes are told apart by role and name,
/// never by address, so this is what they ask TLS to verify.
pub(crate) const NODE_DNS_NAME: &str = "node.tailbound.internal";

/// A DNS name that only servers' certificates have.
pub(crate) const SERVER_DNS_NAME: &str = "server.tailbound.internal";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// How long a node's certificate lasts.
pub(crate) const LIFETIME: Duration = DAY.saturating_mul(90);

/// X.520's `generationQualifier`, in which the subject holds `EPOCH.INDEX`.
const GENERATION: &[u64] = &[2, 5, 4, 44];

/// X.520's `description`, in which the subject holds a host's fixed labels as JSON.
const LABELS: &[u64] = &[2, 5, 4, 13];

/// What a node's certificate says.
#[derive(Clone, Debug)]
pub(crate) struct Facts {
    pub peer: Peer,
    /// See [`crate::revocation`].
    pub generation: Version,
    pub labels: Labels,
    pub starts: UnixMillis,
    pub expires: UnixMillis,
    /// The DER `SubjectPublicKeyInfo`.
    pub public_key: Vec<u8>,
}

impl Facts {
    /// Reads a certificate, without checking who signed it.
    pub fn read(certificate: &CertificateDer<'_>) -> Result<Self> {
        let (_, parsed) =
            X509Certificate::from_der(certificate).context("parsing a certificate")?;
        let subject = parsed.subject();
        let role =
            subject.iter_organizational_unit().next().context("a certificate has no role")?;
        let name = subject.iter_common_name().next().context("a certificate has no name")?;
        let role = Role::from_str(role.as_str()?, false).map_err(|error| anyhow!(error))?;
        let field =
            |oid| subject.iter_by_oid(&Oid::from(oid).expect("the identifier is valid")).next();
        let labels = field(LABELS).map(|text| anyhow::Ok(serde_json::from_str(text.as_str()?)?));
        let generation = field(GENERATION).map(|text| {
            let (epoch, index) = text.as_str()?.split_once('.').context("a bad generation")?;
            anyhow::Ok(Version { epoch: epoch.parse()?, index: index.parse()? })
        });
        Ok(Self {
            generation: generation.transpose()?.unwrap_or_default(),
            labels: labels.transpose()?.unwrap_or_default(),
            peer: Peer { role, name: name.as_str()?.parse()? },
            starts: UnixMillis(u64::try_from(parsed.validity().not_before.timestamp())? * 1000),
            expires: UnixMillis(u64::try_from(parsed.validity().not_after.timestamp())? * 1000),
            public_key: parsed.public_key().raw.to_vec(),
        })
    }
}

/// The contents of `peer`'s certificate. Only a server's is valid for `addresses`, so that no
/// other node can pose as the API.
pub(crate) fn node_params(
    peer: &Peer,
    (generation, labels): (Version, &Labels),
    addresses: &[String],
    now: UnixMillis,
) -> Result<CertificateParams> {
    let names: Vec<String> = match peer.role {
        Role::Server => [NODE_DNS_NAME, SERVER_DNS_NAME, "localhost", "127.0.0.1", "::1"]
            .map(String::from)
            .into_iter()
            .chain(addresses.iter().cloned())
            .collect(),
        Role::Relay => vec![NODE_DNS_NAME.into()],
        Role::Agent | Role::Gateway => Vec::new(),
    };
    let mut params = dated_params(now, LIFETIME)?;
    params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
    params.distinguished_name.push(DnType::OrganizationalUnitName, peer.role.as_str());
    params.distinguished_name.push(DnType::CommonName, peer.name.as_str());
    let generation = format!("{}.{}", generation.epoch, generation.index);
    params.distinguished_name.push(DnType::CustomDnType(GENERATION.into()), generation);
    if !labels.is_empty() {
        let labels = serde_json::to_string(labels)?;
        params.distinguished_name.push(DnType::CustomDnType(LABELS.into()), labels);
    }
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if !peer.role.is_leaf() {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(params)
}

/// Blank contents with a random serial number, valid until `lifetime` after `now`. They have no
/// start, so that no wrong clock, the signer's or a peer's, can find them not valid yet.
pub(crate) fn dated_params(now: UnixMillis, lifetime: Duration) -> Result<CertificateParams> {
    let now = OffsetDateTime::from_unix_timestamp(i64::try_from(now.0 / 1000)?)?;
    let serial: [u8; 16] = ring::rand::generate(&ring::rand::SystemRandom::new())
        .map_err(|_| anyhow!("the system has no random numbers"))?
        .expose();
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.serial_number = Some(serial.to_vec().into());
    params.not_before = OffsetDateTime::UNIX_EPOCH;
    params.not_after = now + lifetime;
    Ok(params)
}
