//! A real Tailbound cluster, used only through its API. Each machine runs an agent; the first also
//! runs a server and a relay beside its client, and submits the jobs.

use std::{
    fs::{self, Permissions},
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tailbound_client::{
    Client, Target,
    api::{Endpoint, EventQuery, NewJoinToken, NodeRole},
};
use tailbound_devcluster::{Cluster, Config, NodeOptions};
use tailbound_model::{JobKey, JobSpec};
use tailbound_sketch::Summary;
use tailbound_workloads::load::follow;
use tempfile::TempDir;
use tokio::{runtime::Runtime, time};

use super::{Meeting, Scheduler, agent::Agent, handover::Invitation};
use crate::{record::Refusals, rig::Rig};

const PATIENCE: Duration = Duration::from_secs(Tailbound::SETUP_SECONDS);
const POLL: Duration = Duration::from_millis(200);
const REFUSED: u16 = 409;
const RELAY: &str = "relay-1";
const SERVER: &str = "server-1";

type Replicas = Arc<Mutex<Vec<Option<SocketAddr>>>>;

/// The fields are in the order in which they must be taken down.
pub(crate) struct Tailbound {
    runtime: Runtime,
    agent: Agent,
    /// On the first machine.
    cluster: Option<Cluster>,
    _dir: TempDir,
    client: Client,
    host: String,
    services: Vec<(JobKey, Replicas)>,
    /// What the names of log files start with.
    logs: String,
}

impl Tailbound {
    /// From nothing to ready services.
    pub const SETUP_SECONDS: u64 = 15;

    pub fn new(
        rig: &Rig,
        program: &Path,
        hosts: usize,
        meeting: Option<&Meeting>,
        logs: &Path,
    ) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let dir = TempDir::new_in(&rig.scratch)?;
        // Tasks have uids of their own, and work beneath this folder.
        fs::set_permissions(dir.path(), Permissions::from_mode(0o755))?;
        let (host, logs) = (format!("host-{}", rig.host + 1), logs.display().to_string());

        let start = async {
            let (cluster, invitation) = match meeting {
                Some(meeting) if rig.host > 0 => (None, meeting.attend().await?),
                _ => found(program, meeting, dir.path()).await.map(|(c, i)| (Some(c), i))?,
            };
            let Invitation { addresses, token, ca_pem, .. } = invitation.clone();
            let client = Client::new(Target { addresses, token, ca_pem })?;
            let request = NewJoinToken {
                role: NodeRole::Agent,
                name: Some(host.clone()),
                labels: Default::default(),
                ttl_seconds: None,
            };
            let token = client.create_join_token(&request).await?.token;
            let log = format!("{logs}.agent.log").into();
            let agent = Agent::start(rig, program, &host, &invitation, &token, dir.path(), log)?;
            while client.hosts().await?.hosts.iter().flat_map(|h| h.measurement_age_ms).count()
                < hosts
            {
                time::sleep(POLL).await;
            }
            anyhow::Ok((agent, cluster, client))
        };
        let started = runtime.block_on(async { time::timeout(PATIENCE, start).await });
        let (agent, cluster, client) = started.context("waiting for every host to join")??;
        Ok(Self { runtime, agent, cluster, _dir: dir, client, host, services: Vec::new(), logs })
    }

    /// Keeps what the cluster decided, and where it left the services.
    async fn save_logs(&self, cluster: &Cluster) -> Result<()> {
        let mut text = String::new();
        let query = EventQuery { after: Some(0), ..EventQuery::default() };
        for event in self.client.events(query).await?.events {
            text += &format!("{}\n", serde_json::to_string(&event)?);
        }
        fs::write(format!("{}.events.log", self.logs), text)?;
        let mut jobs = String::new();
        for (name, _) in &self.services {
            let job = self.client.job(name.as_str()).await.ok();
            jobs += &format!("{}\n", serde_json::to_string(&job)?);
        }
        fs::write(format!("{}.jobs.log", self.logs), jobs)?;
        Ok(fs::write(format!("{}.server.log", self.logs), cluster.log(SERVER))?)
    }
}

async fn found(
    program: &Path,
    meeting: Option<&Meeting>,
    dir: &Path,
) -> Result<(Cluster, Invitation)> {
    let reachable = NodeOptions { ip: meeting.map(|m| m.address.ip()), ..NodeOptions::default() };
    let cluster = Cluster::start(Config {
        dir: Some(dir.join("cluster")),
        servers: 1,
        relays: 1,
        hosts: 0,
        nodes: [SERVER, RELAY].map(|name| (name.to_owned(), reachable.clone())).into(),
        ..Config::new(program)
    })
    .await?;
    let relay = cluster.node(RELAY).argv.iter().skip_while(|word| *word != "--listen").nth(1);
    let relay = relay.context("the relay has no address")?.clone();
    let Target { addresses, token, ca_pem } = cluster.target().clone();
    let invitation = Invitation { addresses, relay, token, ca_pem };
    if let Some(meeting) = meeting {
        let inviting = meeting.clone().invite(invitation.clone());
        tokio::spawn(async { inviting.await.inspect_err(|error| tracing::error!("{error:#}")) });
    }
    Ok((cluster, invitation))
}

impl Scheduler for Tailbound {
    fn start_services(&mut self, services: &[JobSpec]) -> Result<Refusals> {
        let mut refusals = Refusals::new();
        for (index, spec) in services.iter().enumerate() {
            if self.cluster.is_some() {
                match self.runtime.block_on(self.client.apply(spec, None)) {
                    Err(error) if error.status() == Some(REFUSED) => {
                        refusals.insert(index, error.to_string());
                    }
                    outcome => drop(outcome?),
                }
            }
            let (host, replicas) = (self.host.clone(), Replicas::default());
            self.services.push((spec.name.clone(), replicas.clone()));
            self.runtime.spawn(follow(self.client.clone(), spec.name.to_string(), move |ready| {
                let here =
                    |e: &Endpoint| e.address.parse().ok().filter(|_| e.host.as_str() == host);
                *replicas.lock() = ready.iter().map(here).collect();
            }));
        }
        Ok(refusals)
    }

    fn start_batch(&mut self, jobs: &[JobSpec]) -> Result<()> {
        for spec in jobs.iter().filter(|_| self.cluster.is_some()) {
            self.runtime.block_on(self.client.apply(spec, None))?;
        }
        Ok(())
    }

    fn replicas(&self, service: usize) -> Vec<Option<SocketAddr>> {
        self.services[service].1.lock().clone()
    }

    fn observe(&mut self, _windows: Vec<Vec<Summary>>) -> Result<()> {
        ensure!(!self.agent.has_ended()?, "the agent ended; see {}.agent.log", self.logs);
        Ok(())
    }
}

impl Drop for Tailbound {
    fn drop(&mut self) {
        if let Some(cluster) = &self.cluster
            && let Err(error) = self.runtime.block_on(self.save_logs(cluster))
        {
            tracing::warn!("could not save the cluster's events: {error:#}");
        }
    }
}
