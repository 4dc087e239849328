//! Renewing a certificate long before it expires.

use std::{slice, time::Duration};

use anyhow::{Result, ensure};
use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
    server::ParsedCertificate,
};
use tailbound_model::UnixMillis;

use super::{
    Credential, JoinUrl,
    client::{Servers, request},
};
use crate::{
    Authority, DataDir, Identity, Role,
    certificate::{Facts, LIFETIME},
    clock,
};

/// Renewal starts when this much of a certificate's life is left, so a node can be switched off
/// or cut off for that long and still come back without a token.
const RENEW_WITH_LEFT: Duration = Duration::from_secs(LIFETIME.as_secs() / 3 * 2);

/// How often to look at the wall clock, which may step, and to try again after a failure.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// How often a server looks for its authority while its ledger is still loading.
const AUTHORITY_INTERVAL: Duration = Duration::from_millis(100);

fn is_due(identity: &Identity, addresses: &[String], now: UnixMillis) -> bool {
    let issued = identity.0.current.load();
    let covers = |address: &String| {
        let certificate = ParsedCertificate::try_from(&issued.certified.cert[0]);
        let name = ServerName::try_from(address.as_str());
        matches!((certificate, name), (Ok(certificate), Ok(name))
            if verify_server_name(&certificate, &name).is_ok())
    };
    Duration::from_millis(identity.expires().0.saturating_sub(now.0)) < RENEW_WITH_LEFT
        || issued.facts.starts > now
        || (identity.role() == Role::Server && !addresses.iter().all(covers))
}

/// Renews `identity` whenever it is due, with the PEM certificates that `fetch` gets.
async fn keep_current<F: Future<Output = Result<String>>>(
    identity: &Identity,
    dir: &DataDir,
    addresses: &[String],
    fetch: impl Fn() -> F,
) {
    loop {
        if is_due(identity, addresses, clock::wall()) {
            let renewed = fetch().await.and_then(|pem| identity.replace_certificate(&pem));
            match renewed.and_then(|()| identity.store(dir)) {
                Ok(()) => tracing::info!("renewed this node's certificate"),
                Err(error) => tracing::warn!("cannot renew this node's certificate: {error:#}"),
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Keeps a certificate current by asking the servers at `urls`. Never returns.
pub(super) async fn renew_remotely(
    identity: Identity,
    dir: DataDir,
    addresses: Vec<String>,
    urls: Vec<JoinUrl>,
) {
    let fetch = || async {
        let credential = Credential::Certificate(identity.0.current.load().pem.clone());
        let node = (identity.role(), slice::from_ref(identity.name()));
        let request = request(credential, &identity.0.key, node, &addresses)?;
        let servers = Servers::new(&urls, (*identity.0.trust.anchor).clone())?;
        let pem = servers.ask(&request).await?.1.remove(0);
        let expires = Facts::read(&CertificateDer::from_pem_slice(pem.as_bytes())?)?.expires;
        let is_usable = expires >= identity.expires().min(clock::wall());
        ensure!(is_usable, "the new one has expired already; is the server's clock behind?");
        Ok(pem)
    };
    keep_current(&identity, &dir, &addresses, fetch).await;
}

/// Keeps a server's certificate current, and valid for `addresses`, with the authority from its
/// own copy of the ledger. This needs no other node, so it works even after every certificate in
/// the cluster has expired. Never returns.
pub async fn renew_locally(
    identity: Identity,
    dir: DataDir,
    addresses: Vec<String>,
    authority_pem: impl Fn() -> Option<String>,
) {
    let fetch = || async {
        let authority = loop {
            match authority_pem() {
                Some(pem) => break Authority::from_pem(&pem)?,
                None => tokio::time::sleep(AUTHORITY_INTERVAL).await,
            }
        };
        let (generation, key) = (identity.0.current.load().facts.generation, &*identity.0.key.pair);
        authority.certify(
            identity.peer(),
            (generation, &identity.labels()),
            &addresses,
            key,
            // A clock that is behind must not shorten its life.
            clock::wall()
                .max(UnixMillis(identity.expires().0.saturating_sub(LIFETIME.as_millis() as u64))),
        )
    };
    keep_current(&identity, &dir, &addresses, fetch).await;
}
