//! Where a gateway gets its routes: from its folder at a start, and then from any server that has a quorum.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use reqwest::StatusCode;
use serde_json::{Value, json};
use tailbound_hierarchy::RouteKey;
use tailbound_transport::{
    enrol::{JoinUrl, Node},
    https, write_private,
};
use tailbound_wire::RouteTable;
use tokio::{task::block_in_place, time::sleep};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server begins its answer within 5 s, even without a quorum.
const READ_TIMEOUT: Duration = Duration::from_secs(7);
const RETRY: Duration = Duration::from_millis(250);

pub struct Source {
    key: RouteKey,
    /// Holds the last answer as it came, encrypted.
    file: PathBuf,
    /// The first is the one to ask.
    servers: Vec<JoinUrl>,
    http: reqwest::Client,
    held: Option<tailbound_model::Version>,
}

impl Source {
    pub fn new(Node { identity, dir }: Node, servers: Vec<JoinUrl>) -> Result<Self> {
        let http = https::client(Some(identity.authority_pem()))?;
        let http = http.connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT).build()?;
        Ok(Self {
            key: RouteKey::new(identity),
            file: dir.path().join("routes"),
            servers,
            http,
            held: None,
        })
    }

    /// The first table, or the next that differs.
    pub async fn next(&mut self) -> RouteTable {
        let stored = self.held.is_none().then(|| self.key.open(&fs::read(&self.file)?));
        let table = match stored {
            Some(Ok(table)) => table,
            _ => self.fetch().await,
        };
        self.held = Some(table.version);
        table
    }

    async fn fetch(&mut self) -> RouteTable {
        let mut failures = 0usize;
        loop {
            match self.ask().await {
                Ok(Some(table)) => return table,
                Ok(None) => failures = 0,
                Err(error) => {
                    failures += 1;
                    if failures >= self.servers.len() && failures.is_power_of_two() {
                        tracing::warn!("no server gives the gateway its routes: {error:#}");
                    }
                    self.servers.rotate_left(1);
                    sleep(RETRY).await;
                }
            }
        }
    }

    async fn ask(&self) -> Result<Option<RouteTable>> {
        let request = json!({"signed": hex::encode(self.key.request(self.held)?)});
        let url = format!("{}/v1/gateway-routes", self.servers[0]);
        let answer = self.http.post(url).json(&request).send().await?;
        let sealed = match answer.status() {
            StatusCode::OK => answer.bytes().await?,
            StatusCode::NO_CONTENT => return Ok(None),
            status => {
                let body: Value = answer.json().await.unwrap_or_default();
                bail!("{status}: {}", body["error"]["message"].as_str().unwrap_or_default());
            }
        };
        let table = self.key.open(&sealed)?;
        if let Err(error) = block_in_place(|| write_private(&self.file, &sealed)) {
            tracing::warn!("cannot store the routes for the next start: {error}");
        }
        Ok(Some(table))
    }
}
