//! The two ends of the [`Directory`]. The leader signs each listing and a host checks it, so a relay
//! can delay a job's endpoints, but cannot send a host's calls elsewhere.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_directory::{Directory, Edition, Stamp, Update, Wants};
use tailbound_feed::LinkId;
use tailbound_model::{JobKey, Mono};
use tailbound_transport::{Identity, Verifier};
use tailbound_wire::Callee;
use tokio::sync::{Notify, watch};

const PURPOSE: &str = "tailbound: a job's endpoints";

/// What a host has been told of the jobs that it wants.
pub type Callees = BTreeMap<JobKey, Arc<Callee>>;

/// A server's end.
#[derive(Debug, Default)]
pub(crate) struct Publisher {
    directory: Mutex<Directory<LinkId>>,
    /// Wakes whoever publishes when a relay has said what it wants.
    pub asked: Notify,
}

impl Publisher {
    pub fn handle_wants(&self, relay: LinkId, wants: Wants) {
        self.directory.lock().handle_wants(relay, wants);
        self.asked.notify_one();
    }

    pub fn handle_more_wants(&self, relay: LinkId, wants: Wants) {
        self.directory.lock().handle_more_wants(relay, wants);
        self.asked.notify_one();
    }

    pub fn wanted(&self) -> Vec<(JobKey, bool)> {
        let directory = self.directory.lock();
        directory.wanted().map(|job| (job.clone(), directory.contents(job).is_some())).collect()
    }

    pub fn publish(
        &self,
        server: &Identity,
        (job, stamp, callee): (&JobKey, Stamp, Callee),
    ) -> Result<()> {
        let sign = |edition: &Edition| {
            let signature = server.sign(&(PURPOSE, job, edition))?;
            anyhow::Ok(Bytes::from(tailbound_codec::encode(&signature)))
        };
        let (contents, mut directory) = (callee.into(), self.directory.lock());
        directory.publish(job, (stamp, contents), sign)
    }

    pub fn send(&self, send: impl FnMut(LinkId, Arc<Update>) -> bool) {
        self.directory.lock().poll_updates(send);
    }
}

/// A host's end.
#[derive(Debug, Default)]
pub(crate) struct Follower {
    directory: Directory<()>,
    verifier: Verifier,
    pub callees: watch::Sender<Callees>,
}

impl Follower {
    pub fn want<'a>(&mut self, jobs: impl Iterator<Item = &'a JobKey>) {
        let wants: Wants = jobs.map(|job| (job.clone(), None)).collect();
        self.callees.send_if_modified(|known| {
            known.retain(|job, _| wants.contains_key(job));
            false
        });
        self.directory.handle_wants((), wants);
    }

    pub fn handle_attached(&mut self) {
        self.directory.handle_attached();
    }

    pub fn poll(&mut self, now: Mono) -> Option<Wants> {
        self.directory.poll_wants(now)
    }

    pub fn handle_update(&mut self, host: &Identity, update: &Update) -> Result<()> {
        let Update { job, edition, signature, .. } = update;
        self.verifier.check(host, &(PURPOSE, job, edition), tailbound_codec::decode(signature)?)?;
        if self.directory.handle_update(update) {
            let callee = self.directory.contents(job).context("it was just stored")?.decode()?;
            self.callees.send_modify(|known| drop(known.insert(job.clone(), Arc::new(callee))));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tailbound_transport::{Role, testing};

    use super::*;

    #[test]
    fn a_host_takes_endpoints_only_from_a_server_and_only_for_the_job_that_they_are_of() {
        let cluster = testing::TestAuthority::default();
        let [shop, bank]: [JobKey; 2] = ["shop", "bank"].map(|name| name.parse().unwrap());
        let signed_by = |role| {
            let (publisher, mut sent) = (Publisher::default(), None);
            publisher.handle_wants(LinkId(0), [(shop.clone(), None)].into());
            let listing = (&shop, Stamp::default(), Callee::default());
            let send = |_, update| sent.replace(update).is_none();
            publisher.publish(&cluster.identity(role, "node"), listing).unwrap();
            publisher.send(send);
            Arc::unwrap_or_clone(sent.unwrap())
        };
        let (host, mut follower) = (cluster.identity(Role::Agent, "host"), Follower::default());
        follower.want([&shop, &bank].into_iter());
        let mut misdirected = signed_by(Role::Server);
        misdirected.job = bank;
        assert!(follower.handle_update(&host, &misdirected).is_err());
        assert!(follower.handle_update(&host, &signed_by(Role::Relay)).is_err());
        follower.handle_update(&host, &signed_by(Role::Server)).unwrap();
        assert!(follower.callees.borrow().keys().eq([&shop]));
    }
}
