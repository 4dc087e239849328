//! Finding the other servers through `--join`.
//!
//! Nothing of it is stored: an address that the settings no longer name is never called.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tailbound_api::Health;
use tailbound_consensus::{Consensus, Member, Seeds};
use tailbound_transport::{Identity, enrol::JoinUrl, https};
use tokio::{sync::watch, time::sleep};

use crate::replica::Replicated;

const PAUSE: Duration = Duration::from_millis(100);

/// Turns the URLs of `--join` into peer addresses.
pub struct Finder {
    me: Member,
    http: reqwest::Client,
    /// What last answered at each URL.
    found: BTreeMap<String, Option<Health>>,
    seeds: watch::Sender<Seeds>,
}

impl Finder {
    pub fn new(identity: &Identity, me: &Member, urls: &[JoinUrl]) -> Result<Self> {
        let http = https::client(Some(identity.authority_pem()))?;
        let http = http.timeout(Duration::from_secs(1)).build()?;
        let others = urls.iter().map(JoinUrl::to_string).filter(|url| *url != me.api_address);
        let found = others.map(|url| (url, None)).collect();
        let finder = Self { me: me.clone(), http, found, seeds: watch::Sender::default() };
        finder.publish();
        Ok(finder)
    }

    pub fn seeds(&self) -> watch::Receiver<Seeds> {
        self.seeds.subscribe()
    }

    /// Asks whenever this server is not a voter in touch with its cluster.
    pub async fn run(mut self, consensus: Consensus<Replicated>) -> Infallible {
        loop {
            let status = consensus.status();
            let votes = consensus.members().iter().any(|seat| seat.voter && seat.member == self.me);
            if !votes || status.hold.is_some() || status.behind.is_some() {
                self.ask().await;
            }
            sleep(PAUSE).await;
        }
    }

    async fn ask(&mut self) {
        let http = &self.http;
        let health = async |url| http.get(format!("{url}/v1/health")).send().await?.json().await;
        let ask = async |(url, found): (&String, &mut Option<Health>)| {
            if let Ok(health) = health(url.clone()).await {
                *found = Some(health);
            }
        };
        join_all(self.found.iter_mut().map(ask)).await;
        self.publish();
    }

    fn publish(&self) {
        let mut seeds = Seeds::default();
        for (url, found) in &self.found {
            match found {
                Some(health) if health.server == self.me.name => {}
                Some(health) => seeds.addresses.push(health.peer_address.clone()),
                None => seeds.unanswered.push(url.clone()),
            }
        }
        self.seeds.send_replace(seeds);
    }
}
