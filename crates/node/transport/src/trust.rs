//! Checking certificates against one cluster's authority.

use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::{
    RootCertStore,
    client::WebPkiServerVerifier,
    crypto::{CryptoProvider, ring::kx_group},
    pki_types::{CertificateDer, TrustAnchor, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

/// The cryptography behind every TLS connection. It leaves out key exchange on P-384, which rustls
/// picks even when it is listed last: that makes a handshake several times dearer, and a relay may
/// face thousands at once.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without CMake")]
pub fn provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
        Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
    });
    PROVIDER.clone()
}

/// A new P-256 key, which every TLS library accepts. rcgen's default is the far slower P-384.
pub(crate) fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// The public half of an authority. Cheap to clone, so thousands of identities can share one.
#[derive(Clone, Debug)]
pub(crate) struct Trust {
    pub pem: Arc<str>,
    pub anchor: Arc<TrustAnchor<'static>>,
    pub listeners: Arc<WebPkiServerVerifier>,
    pub callers: Arc<dyn ClientCertVerifier>,
}

impl Trust {
    pub fn from_pem(pem: &str) -> Result<Self> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes())
            .context("reading the authority's certificate")?;
        let mut roots = RootCertStore::empty();
        roots.add(certificate)?;
        let roots = Arc::new(roots);
        Ok(Self {
            pem: pem.into(),
            anchor: Arc::new(roots.roots[0].clone()),
            listeners: WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
                .build()?,
            callers: WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
        })
    }
}
