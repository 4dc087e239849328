//! Makes revocations outlast a restore from an earlier backup.
//!
//! Each server signs a [`Register`] of them, which it and the relays keep on their disks. The leader of
//! a later epoch commits whatever one of those has and its ledger lacks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use tailbound_ledger::{Access, AccessChange, Ledger};
use tailbound_model::{HostName, Version};
use tailbound_planner::Request;
use tailbound_transport::{Peer, Register, Role};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    http::{self, ApiResult},
    replica::Replica,
    rescue,
};

const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The changes that wait for the log together.
const AT_ONCE: usize = 250;

/// The change that revokes `node`.
pub fn of(node: &Peer) -> AccessChange {
    match node.role {
        Role::Server => AccessChange::RevokeServer(node.path(), rescue::new_key()),
        Role::Relay | Role::Agent => AccessChange::RevokeNode(node.path()),
    }
}

/// Signs a register whenever what it lists changes, and copies its rescue key to the folder.
pub async fn record(replica: Arc<Replica>) {
    let mut applied = replica.consensus.applied();
    let (mut access, mut last_token, mut rescue_key) = (Access::default(), None, String::new());
    let (mut sizes, mut hosts) = ((0, 0), Vec::new());
    loop {
        let ledger = replica.applied();
        // A forgotten host's name may enrol again.
        let now = (ledger.volume_hosts().len(), ledger.access().enrolled.len());
        let has_same_hosts = std::mem::replace(&mut sizes, now) == now || {
            let listed = volume_hosts(&ledger);
            std::mem::replace(&mut hosts, listed) == hosts
        };
        let is_same = has_same_hosts
            && ledger.access().revoked_since(&access).is_empty()
            && ledger.revoked_tokens().next_back() == last_token
            && ledger.rescue_key() == rescue_key;
        (access, last_token) = (ledger.access().clone(), ledger.revoked_tokens().next_back());
        if !is_same {
            rescue_key = ledger.rescue_key().into();
            let replica = replica.clone();
            if let Ok(Err(error)) = spawn_blocking(move || write_down(&replica, &ledger)).await {
                tracing::warn!("cannot write down a revocation: {error:#}");
                (access, rescue_key, sizes, hosts) = Default::default();
                sleep(Duration::from_secs(5)).await;
                continue;
            }
        }
        if applied.changed().await.is_err() {
            return;
        }
    }
}

fn write_down(replica: &Replica, ledger: &Ledger) -> anyhow::Result<()> {
    replica.identity.sign_register(Register {
        version: ledger.version(),
        nodes: ledger.access().revoked_since(&Access::default()),
        tokens: ledger.revoked_tokens().collect(),
        volume_hosts: volume_hosts(ledger),
    })?;
    Ok(rescue::store_key(replica.folder.dir.path(), ledger.rescue_key())?)
}

fn volume_hosts(ledger: &Ledger) -> Vec<HostName> {
    let is_barred = |host| ledger.access().revocation(host).is_some_and(|it| it.barred);
    let names = ledger.volume_hosts().map(|host| host.name());
    names.filter(|name| !is_barred(name)).cloned().collect()
}

/// The hosts that had volumes before a restore, that `ledger` lacks, and that nobody has written off since.
pub fn missing_hosts(ledger: &Ledger, registers: &[Arc<Register>]) -> BTreeSet<HostName> {
    let earlier = registers.iter().filter(|it| it.version.epoch < ledger.version().epoch);
    let listed = earlier.flat_map(|it| it.volume_hosts.iter().map(|host| (host, it.version)));
    let is_missing = |(host, then): &(&HostName, Version)| {
        ledger.host_named(host.as_str()).is_none()
            && ledger.access().revocation(host).is_none_or(|it| !it.barred || it.at <= *then)
    };
    listed.filter(is_missing).map(|(host, _)| host.clone()).collect()
}

/// Heeds the registers that relays bring. That of its own epoch may be ahead of a server that is cut off
/// from its peers. Those of earlier epochs are committed, once this server leads.
pub async fn bring_back(replica: Arc<Replica>) {
    let (mut done, mut heeded) = (BTreeSet::new(), Version::default());
    loop {
        for register in replica.identity.registers() {
            let epoch = replica.applied().version().epoch;
            if register.version.epoch == epoch && register.version > heeded {
                replica.identity.revoke(register.nodes.clone());
                heeded = register.version;
            } else if register.version.epoch < epoch
                && replica.is_established()
                && !done.contains(&register.version)
                && commit(&replica, &register).await.is_ok()
            {
                done.insert(register.version);
            }
        }
        sleep(LOOK_AGAIN).await;
    }
}

async fn commit(replica: &Replica, register: &Register) -> ApiResult<()> {
    for changes in replica.applied().undone(&register.nodes, &register.tokens).chunks(AT_ONCE) {
        let deadline = http::deadline(&Default::default());
        let submit = |change: &AccessChange| {
            replica.submit(Request::Access(change.clone()), None, None, None, deadline)
        };
        try_join_all(changes.iter().map(submit)).await?;
    }
    Ok(())
}

/// Brings back, in a ledger that is being restored, what `registers` have. Returns what to tell of each.
pub fn restore(ledger: &mut Ledger, registers: &[Arc<Register>]) -> Vec<String> {
    let mut told = Vec::new();
    for register in registers {
        for change in ledger.undone(&register.nodes, &register.tokens) {
            told.extend(ledger.change_credentials(&change).map(|()| change.told()));
        }
    }
    told
}

/// Tells whoever restored a backup which credentials it lets in.
pub fn describe_access(ledger: &Ledger) -> String {
    let access = ledger.access();
    let list = |mut names: Vec<&str>| {
        names.sort_unstable();
        if names.is_empty() { "none".into() } else { names.join(", ") }
    };
    let tokens = list(access.tokens.values().map(|token| token.name.as_str()).collect());
    let relays = access.enrolled.keys().filter_map(|node| node.strip_prefix("relay/"));
    format!(
        "The backup's API tokens: {tokens}. Its relays: {}. Any of these, or of its hosts, that was \
         revoked since works again, unless it is named above or a relay remembers: see `tailbound \
         events` once the relays are back, and revoke the rest.",
        list(relays.collect())
    )
}
