//! Sends one request to whichever server takes it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use reqwest::{
    Method, RequestBuilder, StatusCode, Url,
    header::{AUTHORIZATION, HeaderMap, HeaderValue, RETRY_AFTER},
};
use serde::{Serialize, de::DeserializeOwned};
use tailbound_api::{EPOCH, ErrorBody, Health, IDEMPOTENCY_KEY};
use tokio::{sync::OnceCell, task::JoinSet};

use crate::{
    CA_VARIABLE, Error, TOKEN_VARIABLE, Target,
    retry::{Attempts, Failure},
};

const RECONCILER_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Lets a server write its largest backup.
const LONGEST_SILENCE: Duration = Duration::from_secs(600);
/// A server answers within 5 s even without a quorum, so a longer silence means that it is stuck.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(7);

/// A handle on one cluster. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    servers: Arc<[Url]>,
    /// The server that answered last, which is asked first.
    preferred: Arc<AtomicUsize>,
    scouted: Arc<OnceCell<()>>,
    epoch: Arc<AtomicU64>,
    key: Option<String>,
    repeating: bool,
    single_attempt: bool,
    team: Option<String>,
}

impl Client {
    /// Checks the settings. Connections are made when they are needed.
    pub fn new(target: Target) -> Result<Self, Error> {
        let mut bearer = HeaderValue::try_from(format!("Bearer {}", target.token.expose()))
            .map_err(|_| Error::Invalid(format!("{TOKEN_VARIABLE} must hold one token")))?;
        bearer.set_sensitive(true);
        let http = tailbound_transport::https::client(target.ca_pem.as_deref())
            .map_err(|cause| Error::Invalid(format!("{CA_VARIABLE}: {cause:#}")))?
            .default_headers(HeaderMap::from_iter([(AUTHORIZATION, bearer)]))
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(LONGEST_SILENCE)
            .build()
            .map_err(|cause| Error::Invalid(root_cause(&cause)))?;
        let servers = target.urls()?.into();
        let (preferred, scouted, epoch) = Default::default();
        Ok(Self {
            http,
            servers,
            preferred,
            scouted,
            epoch,
            key: None,
            repeating: false,
            single_attempt: false,
            team: None,
        })
    }

    /// An idempotency key that nothing has used.
    pub fn new_key() -> String {
        format!("{:032x}", rand::random::<u128>())
    }

    /// A client whose writes carry `key`, which nothing has used yet, in place of a random one.
    pub fn with_key(&self, key: impl Into<String>) -> Self {
        Self { key: Some(key.into()), repeating: false, ..self.clone() }
    }

    /// A client that repeats the write which had `key`. That may have been applied, so its outcome
    /// is [`Error::Unknown`] until a server has looked the key up.
    pub fn repeating(&self, key: impl Into<String>) -> Self {
        Self { repeating: true, ..self.with_key(key) }
    }

    /// A client that reports the first failure. Its next request goes to the next server.
    pub fn single_attempt(&self) -> Self {
        Self { single_attempt: true, ..self.clone() }
    }

    /// A client whose requests are about `team`, or with `None` about the token's own.
    pub fn in_team(&self, team: Option<&str>) -> Self {
        Self { team: team.map(Into::into), ..self.clone() }
    }

    /// The server that answered last.
    pub fn server(&self) -> String {
        origin(&self.servers[self.preferred.load(Ordering::Relaxed)])
    }

    /// The cluster's epoch in the last answer. If it changes, earlier writes may have been undone.
    pub fn epoch(&self) -> u64 {
        self.epoch.load(Ordering::Relaxed)
    }

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        self.read(Method::GET, path, |request| request.query(query)).await
    }

    /// As `get`, for a route that some servers lack during an upgrade.
    pub(crate) async fn get_from_upgraded<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        for _ in 0..self.servers.len() {
            match self.get(path, query).await {
                Err(Error::Rejected { error, .. }) if error.code == "no_route" => {}
                answer => return answer,
            }
            let next = (self.preferred.load(Ordering::Relaxed) + 1) % self.servers.len();
            self.preferred.store(next, Ordering::Relaxed);
        }
        let cause =
            "the servers are of an earlier release; upgrade them, or use that release's client";
        Err(Error::Unavailable(cause.into()))
    }

    pub(crate) fn has_key(&self) -> bool {
        self.key.is_some()
    }

    pub(crate) async fn read<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Error> {
        self.send(method, path, None, complete, |body| serde_json::from_slice(&body)).await
    }

    pub(crate) async fn write<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Error> {
        let key = self.key.clone().unwrap_or_else(Self::new_key);
        let complete = |request: RequestBuilder| complete(request.header(IDEMPOTENCY_KEY, &key));
        self.send(method, path, Some(&key), complete, |body| serde_json::from_slice(&body)).await
    }

    pub(crate) async fn send<T>(
        &self,
        method: Method,
        path: &[&str],
        key: Option<&str>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
        decode: impl Fn(Bytes) -> serde_json::Result<T>,
    ) -> Result<T, Error> {
        if self.servers.len() > 1 {
            self.scouted.get_or_init(|| self.reconciler()).await;
        }
        let started = Instant::now();
        let mut attempts =
            Attempts::new(key.map(Into::into), self.servers.len(), self.single_attempt);
        attempts.is_repeat = self.repeating && key.is_some();
        let mut position = self.preferred.load(Ordering::Relaxed);
        loop {
            let url = self.url(position, path);
            let request = self.http.request(method.clone(), url).timeout(ANSWER_TIMEOUT);
            let request =
                complete(request).build().map_err(|cause| Error::Invalid(root_cause(&cause)))?;
            let is_held = request.url().query_pairs().any(|(name, _)| name == "wait");
            let answer = tokio::select! {
                answer = self.attempt(request) => answer,
                silence = self.falls_silent(position), if is_held && self.servers.len() > 1 => Err(silence),
            };
            let outcome = answer.and_then(|body| {
                decode(body).map_err(|cause| Failure::Unanswered(format!("bad answer: {cause}")))
            });
            let server = origin(&self.servers[position]);
            if !matches!(outcome, Ok(_) | Err(Failure::Rejected { .. })) {
                position = (position + 1) % self.servers.len();
            }
            self.preferred.store(position, Ordering::Relaxed);
            let failure = match outcome {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            tokio::time::sleep(attempts.record(&server, failure, started.elapsed())?).await;
        }
    }

    fn url(&self, position: usize, path: &[&str]) -> Url {
        let mut url = self.servers[position].clone();
        // Some proxies decode a slash in a path, so the team of `TEAM/NAME` goes in the query.
        let named = path.iter().find_map(|part| Some(part.split_once('/')?.0));
        let team = named.or(self.team.as_deref()).filter(|_| path != ["health"]);
        let path = path.iter().map(|part| part.split_once('/').map_or(*part, |(_, name)| name));
        url.path_segments_mut().expect("an HTTP URL").pop_if_empty().push("v1").extend(path);
        if let Some(team) = team {
            url.query_pairs_mut().append_pair("team", team);
        }
        url
    }

    /// Returns once this server has stopped answering. A read that it holds would not show that.
    async fn falls_silent(&self, position: usize) -> Failure {
        loop {
            tokio::time::sleep(RECONCILER_TIMEOUT).await;
            let request =
                self.http.get(self.url(position, &["health"])).timeout(RECONCILER_TIMEOUT);
            if let Err(cause) = request.send().await {
                return Failure::Unanswered(root_cause(&cause));
            }
        }
    }

    /// Prefers the first server to say that it knows a leader. A frozen server still accepts
    /// connections, so starting with it would cost a time-out and leave a write in doubt.
    async fn reconciler(&self) {
        let mut answers = JoinSet::new();
        for position in 0..self.servers.len() {
            let request =
                self.http.get(self.url(position, &["health"])).timeout(RECONCILER_TIMEOUT);
            answers.spawn(async move {
                let health: Health = request.send().await.ok()?.json().await.ok()?;
                health.leader.map(|_| position)
            });
        }
        while let Some(answer) = answers.join_next().await {
            if let Ok(Some(position)) = answer {
                return self.preferred.store(position, Ordering::Relaxed);
            }
        }
    }

    async fn attempt(&self, request: reqwest::Request) -> Result<Bytes, Failure> {
        let response = self.http.execute(request).await.map_err(|cause| broken(&cause))?;
        let status = response.status();
        let number = |name: &str| response.headers().get(name)?.to_str().ok()?.parse().ok();
        let pause = Duration::from_secs(number(RETRY_AFTER.as_str()).unwrap_or(1));
        if let Some(epoch) = number(EPOCH) {
            self.epoch.store(epoch, Ordering::Relaxed);
        }
        let body = response.bytes().await.map_err(|cause| broken(&cause))?;
        if status.is_success() {
            return Ok(body);
        }
        let Ok(ErrorBody { error }) = serde_json::from_slice(&body) else {
            // A proxy's 503 promises nothing about what the server behind it did.
            return Err(Failure::Unanswered(format!("{status}, not from Tailbound's API")));
        };
        Err(match status {
            StatusCode::SERVICE_UNAVAILABLE => Failure::Declined(error.message),
            StatusCode::TOO_MANY_REQUESTS => Failure::Overloaded { cause: error.message, pause },
            // After a restore this usually ends within seconds.
            StatusCode::UNAUTHORIZED if error.code == "token_suspended" => {
                Failure::Declined(error.message)
            }
            _ if status.is_client_error() => {
                Failure::Rejected { status: status.as_u16(), error: Box::new(error) }
            }
            _ => Failure::Unanswered(error.message),
        })
    }
}

fn broken(error: &reqwest::Error) -> Failure {
    let cause = root_cause(error);
    match error.is_connect() {
        true if cause.contains("certificate") => {
            Failure::Unreachable(format!("{cause}; is {CA_VARIABLE} this cluster's ca.pem?"))
        }
        true => Failure::Unreachable(cause),
        false => Failure::Unanswered(cause),
    }
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

fn origin(url: &Url) -> String {
    url.origin().ascii_serialization()
}
