//! A light workload, which is recorded and checked while a caller stages a surge or a sick host.

use std::{
    path::{Path, PathBuf},
    slice,
};

use anyhow::Result;
use parking_lot::Mutex;
use tailbound_client::Target;

use super::{
    Api,
    clients::Clients,
    crowd::Crowd,
    residents::{listed_job, name},
    routed,
};
use crate::{
    Network, Report, check,
    history::{self, Condition, Entry, Journal, Stage, Workload},
    witness::Witness,
};

/// The clients, and a witness of the hosts.
pub struct Bystanders {
    api: Api,
    crowd: Crowd,
    history: PathBuf,
    witness: Witness,
    cut_off: Mutex<Vec<String>>,
}

impl Bystanders {
    /// Starts them on the cluster that runs in `network`.
    pub async fn start(
        target: &Target,
        network: &Network,
        history: &Path,
        seed: u64,
    ) -> Result<Self> {
        let journal = Journal::create(history)?;
        let api = Api::connect(target, journal.clone(), seed).await?;
        api.wait_until_whole().await?;
        api.set_quota().await?;
        let stage = Stage {
            workload: Workload::Bystanders,
            servers: api.servers(),
            hosts: api.hosts().await?.iter().map(name).collect(),
            listed_job: "listed".into(),
            routed_job: "routed".into(),
            ..Stage::default()
        };
        let (hosts, neighbour) = (stage.hosts.len(), (network.address(&stage.hosts[0]), 1).into());
        api.start_job(listed_job(&stage.listed_job, hosts)).await?;
        api.start_job(routed::job(&stage.routed_job, hosts, neighbour, journal.clone()).await?)
            .await?;
        let networks = stage.hosts.iter().map(|host| (host, Network::namespace(host)));
        let witness = Witness::start(networks, journal.clone())?;
        journal.log(Entry::Began(stage.clone()));

        let (crowd, clients) =
            (Crowd::default(), Clients::new(api.clone(), "job".into(), Vec::new()));
        crowd.repeat(0.5, 16, &clients, Clients::roam);
        crowd.repeat(0.3, 16, &clients, Clients::contend_for_quota);
        crowd.repeat(0.1, 64, &clients, Clients::read);
        crowd.repeat(0.5, 8, &clients, Clients::follow_events);
        crowd.repeat(0.2, 64, &clients, move |it| it.read_endpoints(stage.listed_job.clone()));
        for server in stage.servers {
            crowd.repeat(2.0, 8, &clients, move |clients| clients.submit_batch(server.clone()));
        }
        Ok(Self { api, crowd, history: history.into(), witness, cut_off: Mutex::default() })
    }

    /// Notes a service that has so many replicas, and must keep them.
    pub fn note_service(&self, job: &str, replicas: usize) {
        self.api.journal.log(Entry::Elastic { job: job.into(), replicas });
    }

    /// Notes that the event is about to begin.
    pub fn note_fault(&self, name: String) {
        self.api.journal.log(Entry::Fault { name });
    }

    /// Notes that these hosts are about to be slow or to lose packets.
    pub fn note_impaired(&self, hosts: &[String]) {
        hosts.iter().for_each(|host| self.api.journal.log(Entry::Impaired { host: host.clone() }));
    }

    /// Notes that something did not happen in time.
    pub fn note_stuck(&self, waiting_for: &str) {
        self.api.journal.log(Entry::Stuck { waiting_for: waiting_for.into() });
    }

    /// Notes the end of all cuts, runs `cut`, and notes that it has cut off these nodes.
    pub fn note_cut(&self, nodes: &[String], cut: impl FnOnce() -> Result<()>) -> Result<()> {
        let note = |node, active| {
            self.api.journal.log(Entry::Condition { node, condition: Condition::CutOff, active });
        };
        let before = std::mem::replace(&mut *self.cut_off.lock(), nodes.to_vec());
        before.into_iter().for_each(|node| note(node, false));
        cut()?;
        nodes.iter().for_each(|node| note(node.clone(), true));
        Ok(())
    }

    /// Settles every open write, and checks the history. No node may be cut off.
    pub async fn finish(self) -> Result<Report> {
        if let Err(error) = self.wind_down().await {
            // The history says so too.
            eprintln!("{error:#}");
        }
        drop(self.witness);
        self.api.journal.close()?;
        check::check(&history::read(slice::from_ref(&self.history))?)
    }

    async fn wind_down(&self) -> Result<()> {
        let api = &self.api;
        self.crowd.disperse(api).await?;
        api.wait_for_batch_queue().await?;
        api.wait_for_batch_jobs().await?;
        api.journal.log(Entry::Settled { requests_served: 0, requests_failed: 0 });
        for server in api.servers() {
            for path in ["/v1/cluster", "/v1/hosts"] {
                api.poll(path, Some(&server), path, |_| Some(())).await?;
            }
        }
        api.read_all_events().await
    }
}
