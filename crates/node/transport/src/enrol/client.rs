//! The node's half of enrolment: asking servers for certificates.

use std::{fmt, net::IpAddr, str::FromStr, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rcgen::CertificateParams;
use reqwest::{StatusCode, Url};
use rustls::{RootCertStore, pki_types::TrustAnchor};
use tailbound_model::Secret;

use super::{Credential, JOIN_PATH, JoinRequest, JoinResponse, JoinToken, MAX_NAMES};
use crate::{
    Identity, NodeName, Role, https,
    identity::Key,
    trust::{Trust, generate_key},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A server answers within 5 s even without a quorum, so one that takes longer is stuck.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// The address of a server's API. It is HTTPS or on loopback, so a token sent there stays secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinUrl(Url);

impl FromStr for JoinUrl {
    type Err = anyhow::Error;

    /// Without a scheme, takes the one that a server at that address would serve.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let bare = !text.contains("://");
        let url = if bare { format!("https://{text}").parse() } else { text.parse::<Url>() };
        let mut url = url.with_context(|| format!("{text:?} is not a URL"))?;
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if bare && loopback {
            url = format!("http://{text}").parse()?;
        }
        match url.scheme() {
            "https" => Ok(Self(url)),
            "http" if loopback => Ok(Self(url)),
            _ => bail!("{text} would send the join token unencrypted; use https://"),
        }
    }
}

impl fmt::Display for JoinUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.as_str().trim_end_matches('/'))
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    /// Asking again would get the same answer.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
}

/// The servers of one cluster, known by its authority.
pub(super) struct Servers {
    urls: Vec<JoinUrl>,
    anchor: TrustAnchor<'static>,
    http: reqwest::Client,
}

impl Servers {
    pub fn new(urls: &[JoinUrl], anchor: TrustAnchor<'static>) -> Result<Self> {
        ensure!(!urls.is_empty(), "no server to ask for a certificate; give --join URL");
        let http = https::client_trusting(RootCertStore { roots: vec![anchor.clone()] })?
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REQUEST_TIMEOUT)
            .pool_max_idle_per_host(0)
            .build()?;
        Ok(Self { urls: urls.to_vec(), anchor, http })
    }

    /// Asks each server in turn. It is a refusal only if all refuse, since one may have a wrong
    /// clock or an old ledger.
    pub async fn ask(&self, request: &JoinRequest) -> Result<(Trust, Vec<String>), Failure> {
        let (mut reasons, mut all_refuse) = (Vec::new(), true);
        for url in &self.urls {
            match self.ask_one(url, request).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => {
                    all_refuse &= matches!(failure, Failure::Refused(_));
                    reasons.push(format!("{url}: {failure}"));
                }
            }
        }
        let reasons = reasons.join("; ");
        Err(if all_refuse { Failure::Refused(reasons) } else { Failure::Unavailable(reasons) })
    }

    async fn ask_one(
        &self,
        url: &JoinUrl,
        request: &JoinRequest,
    ) -> Result<(Trust, Vec<String>), Failure> {
        let post = self.http.post(format!("{url}{JOIN_PATH}")).json(request);
        let response = post.send().await.map_err(unreachable_server)?;
        let status = response.status();
        if !status.is_success() {
            let body: serde_json::Value = response.json().await.unwrap_or_default();
            let reason = body["error"]["message"].as_str().map_or(status.to_string(), Into::into);
            let passing = [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS];
            let lasting = !status.is_server_error() && !passing.contains(&status);
            return Err(if lasting {
                Failure::Refused(reason)
            } else {
                Failure::Unavailable(reason)
            });
        }
        let answer: JoinResponse = response.json().await.map_err(unreachable_server)?;
        match Trust::from_pem(&answer.authority) {
            Ok(trust)
                if *trust.anchor == self.anchor
                    && answer.certificates.len() == request.names.len() =>
            {
                Ok((trust, answer.certificates))
            }
            _ => Err(Failure::Refused("the answer is not from this node's cluster".into())),
        }
    }

    /// Trades `token` for an identity for each name, waiting for as long as servers are away.
    pub async fn join(
        &self,
        token: &JoinToken,
        key: &Key,
        (role, names): (Role, &[NodeName]),
        addresses: &[String],
    ) -> Result<Vec<Identity>> {
        let credential = Credential::Token(Secret::new(token.to_string()));
        let request = request(credential, key, (role, names), addresses)?;
        let mut pause = FIRST_RETRY;
        let (trust, certificates) = loop {
            match self.ask(&request).await {
                Ok(answer) => break answer,
                Err(Failure::Refused(reasons)) => bail!("cannot join the cluster: {reasons}"),
                Err(Failure::Unavailable(reasons)) if pause == LONGEST_RETRY => {
                    tracing::warn!("still waiting to join the cluster: {reasons}");
                }
                Err(Failure::Unavailable(_)) => {}
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_RETRY.min(pause * 3 / 2);
        };
        certificates.iter().map(|pem| Identity::new(trust.clone(), key.clone(), pem)).collect()
    }
}

fn unreachable_server(error: reqwest::Error) -> Failure {
    let error = anyhow!(error);
    let cause = error.root_cause().to_string();
    // rustls's error is buried in layers of `io::Error`, which hide it from a downcast.
    if cause.contains("UnknownIssuer") {
        Failure::Refused("this server belongs to another cluster".into())
    } else {
        Failure::Unavailable(cause)
    }
}

pub(super) fn request(
    credential: Credential,
    key: &Key,
    (role, names): (Role, &[NodeName]),
    addresses: &[String],
) -> Result<JoinRequest> {
    Ok(JoinRequest {
        credential,
        role,
        names: names.to_vec(),
        addresses: addresses.to_vec(),
        certificate_request: CertificateParams::default().serialize_request(&*key.pair)?.pem()?,
    })
}

/// Enrols many hosts that live in this process. They share one key and are not stored, so after a
/// restart they need a token that is bound to their names.
pub async fn join_many(
    urls: &[JoinUrl],
    token: &JoinToken,
    names: &[NodeName],
) -> Result<Vec<Identity>> {
    let servers = Servers::new(urls, token.anchor())?;
    let key = Key::new(generate_key()?)?;
    let mut identities = Vec::with_capacity(names.len());
    for names in names.chunks(MAX_NAMES) {
        identities.extend(servers.join(token, &key, (Role::Agent, names), &[]).await?);
    }
    Ok(identities)
}
