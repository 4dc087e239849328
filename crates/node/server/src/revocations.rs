//! Makes revocations outlast a restore from an earlier backup.
//!
//! Each server signs a [`Register`] of them, which it and the relays keep on their disks. The leader of
//! a later epoch commits whatever one of those has and its ledger lacks, and then that the relay which
//! kept it has been heard.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use tailbound_ledger::{Access, AccessChange, Ledger, RecoveryStep};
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
        Role::Relay | Role::Agent | Role::Gateway => AccessChange::RevokeNode(node.path()),
    }
}

/// Signs a register whenever what it lists changes, and copies its rescue key to the folder.
pub async fn record(replica: Arc<Replica>) {
    let mut applied = replica.consensus.applied();
    let (mut access, mut last_token, mut rescue_key) = (Access::default(), None, String::new());
    let (mut sizes, mut hosts) = ((0, 0), Vec::new());
    // Even an empty one tells a restore that nothing was revoked.
    let mut has_signed = false;
    loop {
        let ledger = replica.applied();
        // A forgotten host's name may enrol again.
        let now = (ledger.volume_hosts().len(), ledger.access().enrolled.len());
        let has_same_hosts = std::mem::replace(&mut sizes, now) == now || {
            let listed = volume_hosts(&ledger);
            std::mem::replace(&mut hosts, listed) == hosts
        };
        let is_same = has_same_hosts
            && (has_signed || ledger.access().authority.is_none())
            && ledger.access().revoked_since(&access).is_empty()
            && ledger.revoked_tokens().next_back() == last_token
            && ledger.rescue_key() == rescue_key;
        (access, last_token) = (ledger.access().clone(), ledger.revoked_tokens().next_back());
        if !is_same {
            (rescue_key, has_signed) = (ledger.rescue_key().into(), true);
            let replica = replica.clone();
            if let Ok(Err(error)) = spawn_blocking(move || write_down(&replica, &ledger)).await {
                tracing::warn!("cannot write down a revocation: {error:#}");
                (access, rescue_key, sizes, hosts, has_signed) = Default::default();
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

/// Heeds the registers that relays bring. That of its own epoch may be ahead of a server that is cut off
/// from its peers. Those of earlier epochs are committed, once this server leads.
pub async fn bring_back(replica: Arc<Replica>) {
    let (mut done, mut heeded) = (BTreeSet::new(), Version::default());
    loop {
        let epoch = replica.applied().version().epoch;
        let mut committed = Vec::new();
        for register in replica.identity.registers() {
            if register.version.epoch == epoch && register.version > heeded {
                replica.identity.revoke(register.nodes.clone());
                heeded = register.version;
            } else if register.version.epoch < epoch
                && can_commit(&replica)
                && (done.contains(&register.version) || commit(&replica, &register).await.is_ok())
            {
                done.insert(register.version);
                committed.push(register);
            }
        }
        for (relay, summary) in replica.identity.summaries() {
            if summary.epoch == epoch
                && can_commit(&replica)
                && replica.applied().awaits_list_of(relay.as_str())
                && replica.applied().is_witness(relay.as_str(), summary.enrolled)
                && summary.is_covered_by(&committed)
            {
                let step = RecoveryStep::Listed(relay.to_string());
                let _tried_again = submit(&replica, AccessChange::Recover(step)).await;
            }
        }
        sleep(LOOK_AGAIN).await;
    }
}

/// The changes that give `ledger` what it lacks of `register`.
fn news(ledger: &Ledger, register: &Register) -> Vec<AccessChange> {
    let hosts = ledger.expect_hosts(&register.volume_hosts, register.version);
    let mut news = ledger.undone(&register.nodes, &register.tokens);
    news.extend(hosts.map(AccessChange::Recover));
    news
}

/// An operator needs a token to bring the other servers back, so this does not wait for them.
fn can_commit(replica: &Replica) -> bool {
    replica.is_established()
        || replica.raft_term().is_some() && replica.forming(&replica.applied()).is_some()
}

async fn submit(replica: &Replica, change: AccessChange) -> ApiResult<()> {
    if replica.forming(&replica.applied()).is_some() {
        return replica.commit_while_forming(change).await;
    }
    let deadline = http::deadline(&Default::default());
    replica.submit(Request::Access(change), None, None, None, deadline).await.map(drop)
}

async fn commit(replica: &Replica, register: &Register) -> ApiResult<()> {
    for changes in news(&replica.applied(), register).chunks(AT_ONCE) {
        try_join_all(changes.iter().map(|change| submit(replica, change.clone()))).await?;
    }
    Ok(())
}

/// Brings back, in a ledger that is being restored, what `registers` have. Returns what to tell of each.
pub fn restore(ledger: &mut Ledger, registers: &[Arc<Register>]) -> Vec<String> {
    let mut told = Vec::new();
    for register in registers {
        for change in news(ledger, register) {
            told.extend(ledger.change_credentials(&change).map(|()| change.told()));
        }
    }
    told
}
