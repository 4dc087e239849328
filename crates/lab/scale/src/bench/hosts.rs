//! Watches every host's measurement age and budget, at the leader.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use tailbound_client::{Client, Target, api::Host};

use super::Findings;

/// Stands in for the age of a host that has no measurement at all.
const NEVER: u64 = 3_600_000;
/// Any server that works says sooner than this who leads.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(500);

/// One client for each server.
pub(super) struct Servers(pub Vec<Client>);

impl Servers {
    pub fn new(target: &Target) -> Result<Self> {
        let one = |address: &String| Target { addresses: vec![address.clone()], ..target.clone() };
        let clients =
            target.addresses.iter().map(|address| Ok(Client::new(one(address))?.single_attempt()));
        clients.collect::<Result<_>>().map(Self)
    }

    async fn leader(&self) -> Option<&Client> {
        let ask = async |client| (client, Client::health(client).await);
        let mut answers: FuturesUnordered<_> = self.0.iter().map(ask).collect();
        while let Ok(Some((client, health))) =
            tokio::time::timeout(HEALTH_TIMEOUT, answers.next()).await
        {
            if health.is_ok_and(|health| health.leader == Some(health.server)) {
                return Some(client);
            }
        }
        None
    }

    /// Records each host's age under `timing`, and checks its budget. `None` if no leader answers.
    pub async fn sample_hosts(
        &self,
        timing: &'static str,
        findings: &Findings,
    ) -> Option<Vec<Host>> {
        // Parsing a large fleet here would hold up the requests that this thread times.
        let leader = self.leader().await?.clone();
        let hosts = tokio::spawn(async move { leader.hosts().await }).await.ok()?.ok()?.hosts;
        for host in &hosts {
            findings.time(timing, Duration::from_millis(host.measurement_age_ms.unwrap_or(NEVER)));
            if host.committed.cpu > host.budget.cpu || host.committed.memory > host.budget.memory {
                findings.wrong("budget_exceeded", &host.name);
            }
        }
        Some(hosts)
    }
}
