//! Makes revocations outlast a restore from an earlier backup.
//!
//! Each server signs a [`Register`] of them, which it and the relays keep on their disks. The leader of
//! a later epoch commits whatever one of those has and its ledger lacks, and then that the relay which
//! kept it has been heard.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::Json;
use futures::future::try_join_all;
use tailbound_api::Committed;
use tailbound_ledger::{Access, AccessChange, Ledger};
use tailbound_model::{HostName, Version};
use tailbound_planner::Request;
use tailbound_transport::{Peer, Register, Role, Roster};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    credentials,
    http::{self, ApiResult},
    replica::Replica,
    rescue,
};

const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The changes that wait for the log together.
const AT_ONCE: usize = 250;

/// A revocation is in force once it is committed, so a relay that is down does not hold its answer up for longer.
const RELAYS_AWAITED: Duration = Duration::from_secs(2);
/// The first relay to store it gets longer, if any is attached, since the command fails without one.
const FIRST_RELAY_AWAITED: Duration = Duration::from_secs(4);

/// The change that revokes `node`.
pub fn of(node: &Peer) -> AccessChange {
    match node.role {
        Role::Server => AccessChange::RevokeServer(node.path(), rescue::new_key()),
        Role::Relay | Role::Agent | Role::Gateway => AccessChange::RevokeNode(node.path()),
    }
}

/// Waits until the revocation at `index` is on this server's disk and on its relays', where a restore finds it.
pub async fn until_stored(replica: &Replica, index: u64) -> Json<Committed> {
    let (ledger, began) = (replica.applied(), Instant::now());
    let version = Version { index, ..ledger.version() };
    let least = usize::from(ledger.access().enrolled_as("relay/").next().is_some());
    // A revoked relay may keep quiet about its own revocation.
    let is_revoked = |name: &HostName, generation| {
        let node = Peer { role: Role::Relay, name: name.clone() }.path();
        ledger.access().node_revocation(&node).is_some_and(|it| generation < it.at)
    };
    loop {
        let summaries = replica.identity.summaries().into_iter();
        let stored = summaries.filter(|(_, it)| it.stored >= version);
        let relays = stored.filter(|(name, it)| !is_revoked(name, it.generation)).count();
        let (attached, needs_backup) = (replica.hub.relays(), relays == 0);
        if replica.identity.stored_register() >= version && relays >= attached.max(least) {
            return Json(Committed { index, needs_backup });
        }
        let limit = if needs_backup && attached > 0 { FIRST_RELAY_AWAITED } else { RELAYS_AWAITED };
        if began.elapsed() >= limit {
            tracing::warn!(
                "not every relay has stored the revocation at index {index}; save a new backup"
            );
            return Json(Committed { index, needs_backup });
        }
        sleep(LOOK_AGAIN / 10).await;
    }
}

/// The relays and gateways that hold a good certificate, though `ledger` has not seen them enrol.
pub fn unrecorded_nodes(replica: &Replica, ledger: &Ledger) -> BTreeSet<String> {
    let (registers, access) = (replica.identity.registers(), ledger.access());
    let earlier = registers.iter().filter(|it| it.version.epoch < ledger.version().epoch);
    let listed = earlier.flat_map(|register| {
        register.roster.iter().flat_map(|it| &it.nodes).map(|node| (node.clone(), register.version))
    });
    let heard = replica.identity.summaries().into_iter();
    let heard = heard.map(|(name, it)| (Peer { role: Role::Relay, name }.path(), it.generation));
    let is_unrecorded = |(node, since): &(String, Version)| {
        !access.enrolled.contains_key(node)
            && access.node_revocation(node).is_none_or(|it| it.at <= *since)
    };
    listed.chain(heard).filter(is_unrecorded).map(|(node, _)| node).collect()
}

/// Signs a register whenever what it lists changes, and copies its rescue key to the folder.
pub async fn record(replica: Arc<Replica>) {
    let mut applied = replica.consensus.applied();
    let (mut access, mut last_token, mut rescue_key) = (Access::default(), None, String::new());
    let (mut sizes, mut hosts) = ((0, 0), Vec::new());
    // Even an empty one tells a restore that nothing was revoked.
    let mut has_signed = false;
    let (mut nodes, mut labels, mut earlier) = (None, Vec::new(), Ledger::default());
    loop {
        let ledger = replica.applied();
        // A forgotten host's name may enrol again.
        let now = (ledger.volume_hosts().len(), ledger.access().enrolled.len());
        let has_same_hosts = std::mem::replace(&mut sizes, now) == now || {
            let listed = volume_hosts(&ledger);
            std::mem::replace(&mut hosts, listed) == hosts
        };
        let had_nodes = std::mem::replace(&mut nodes, nodes_of_roster(&ledger));
        let has_same_labels = ledger
            .has_labels_of(&std::mem::replace(&mut earlier, ledger.clone()))
            || std::mem::replace(&mut labels, labels_of_roster(&ledger)) == labels;
        let is_same = has_same_hosts
            && has_same_labels
            && had_nodes == nodes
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
    let revoked = ledger.access().revoked_since(&Access::default());
    let join_tokens =
        revoked.iter().map(|(node, _)| ledger.join_tokens_void_before(node)).collect();
    let hosts = revoked.iter().filter_map(|(node, _)| node.strip_prefix("agent/")?.parse().ok());
    let forgotten = hosts.filter(|host| is_barred(ledger, host)).collect();
    replica.identity.sign_register(Register {
        version: ledger.version(),
        nodes: revoked,
        tokens: ledger.revoked_tokens().collect(),
        volume_hosts: volume_hosts(ledger),
        roster: nodes_of_roster(ledger).map(|nodes| Roster {
            time: ledger.stamp().wall,
            tokens: ledger.access().tokens.keys().copied().collect(),
            nodes,
            labels: labels_of_roster(ledger),
            join_tokens,
            forgotten,
        }),
    })?;
    Ok(rescue::store_key(replica.folder.dir.path(), ledger.rescue_key())?)
}

/// There is no roster while a token can still be revoked without a trace.
fn nodes_of_roster(ledger: &Ledger) -> Option<Vec<String>> {
    let nodes =
        ["gateway/", "relay/"].into_iter().flat_map(|role| ledger.access().enrolled_as(role));
    (!ledger.is_of_format_2()).then(|| nodes.cloned().collect())
}

fn labels_of_roster(ledger: &Ledger) -> Vec<[u8; 32]> {
    let hashes = ledger.relabelled().flat_map(|node| {
        let labels = ledger.vouched_labels(node).into_iter().flatten();
        labels.map(move |(name, value)| hash_label(node, name, value))
    });
    Vec::from_iter(BTreeSet::from_iter(hashes))
}

fn hash_label(node: &str, name: &str, value: &str) -> [u8; 32] {
    credentials::hash(serde_json::json!([node, name, value]).to_string())
}

fn is_barred(ledger: &Ledger, host: &HostName) -> bool {
    ledger.access().revocation(host).is_some_and(|it| it.barred)
}

/// The hosts of a restored `ledger` that were forgotten after its backup. Until every list has come, a
/// later one may show that such a host enrolled again.
pub fn forgotten_since_backup(replica: &Replica, ledger: &Ledger) -> Vec<HostName> {
    if !ledger.awaits_resume() || ledger.missing_lists().is_some() {
        return Vec::new();
    }
    let (mut forgotten, registers) = (BTreeSet::new(), replica.identity.registers());
    for register in registers.iter().filter(|it| it.version.epoch < ledger.version().epoch) {
        // The backup may be later than the list. And after a restore, a name that enrols again is revoked anew.
        let is_last_word = |host: &&HostName| {
            let known = ledger.host_named(host.as_str()).zip(ledger.access().revocation(host));
            known.is_some_and(|(host, revoked)| {
                host.registered_index < revoked.at.index && revoked.at <= register.version
            })
        };
        let listed = register.roster.iter().flat_map(|it| &it.forgotten);
        forgotten.extend(listed.filter(is_last_word).cloned());
    }
    Vec::from_iter(forgotten)
}

fn volume_hosts(ledger: &Ledger) -> Vec<HostName> {
    let names = ledger.volume_hosts().map(|host| host.name());
    names.filter(|name| !is_barred(ledger, name)).cloned().collect()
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
                && (done.contains(&register.version) || heed(&replica, &register).await.is_ok())
            {
                done.insert(register.version);
                committed.push(register);
            }
        }
        if can_commit(&replica) {
            let _tried_again = commit(&replica, &word_of_relays(&replica, &committed)).await;
        }
        sleep(LOOK_AGAIN).await;
    }
}

/// What follows from the relays' summaries, now that the ledger has these registers.
fn word_of_relays(replica: &Replica, committed: &[Arc<Register>]) -> Vec<AccessChange> {
    let (ledger, summaries) = (replica.applied(), replica.identity.summaries());
    let epoch = ledger.version().epoch;
    if epoch == 0 {
        // They enrolled under a release that kept no record. In a later epoch this would void them.
        let enrol = |node| AccessChange::Enrol { node, key: String::new() };
        let nodes = unrecorded_nodes(replica, &ledger).into_iter();
        return nodes.filter(|node| ledger.may_have_missed(node)).map(enrol).collect();
    }
    let heard = summaries.iter().filter(|(_, it)| it.epoch == epoch && it.is_covered_by(committed));
    let heard = heard.map(|(relay, it)| (relay.as_str(), it.enrolled));
    ledger.after_lists_of(heard).into_iter().map(AccessChange::Recover).collect()
}

/// The changes that give `ledger` what it lacks of `register`. The first lot must be applied before the
/// second. `is_old` tells the backup's tokens from those made since.
fn news(
    ledger: &Ledger,
    register: &Register,
    is_old: impl Fn(&[u8; 32]) -> bool,
) -> [Vec<AccessChange>; 2] {
    let hosts = ledger.expect_hosts(&register.volume_hosts, register.version);
    let vanished =
        register.roster.iter().flat_map(|it| ledger.vanished_tokens(&it.tokens, it.time));
    let tokens =
        BTreeSet::from_iter(vanished.filter(is_old).chain(register.tokens.iter().copied()));
    let join_tokens = register.roster.as_ref().map_or(&[][..], |it| &it.join_tokens);
    let mut news = ledger.undone((&register.nodes, join_tokens), &Vec::from_iter(tokens));
    news.extend(hosts.map(AccessChange::Recover));
    let kept = register.roster.as_ref().map_or(&[][..], |it| &it.labels);
    let labels = news.iter().filter_map(|change| match change {
        AccessChange::KeepNodeRevoked(node, _) | AccessChange::KeepNodeRekeyed { node, .. } => {
            ledger.unvouch(node, |name, value| {
                kept.binary_search(&hash_label(node, name, value)).is_err()
            })
        }
        _ => None,
    });
    [labels.collect(), news]
}

/// An operator needs a token to bring the other servers back, so this does not wait for them.
fn can_commit(replica: &Replica) -> bool {
    replica.is_established()
        || replica.raft_term().is_some() && replica.forming(&replica.applied()).is_some()
}

/// Commits a change that no token has asked for.
pub async fn submit(replica: &Replica, change: AccessChange, deadline: Instant) -> ApiResult<()> {
    if replica.forming(&replica.applied()).is_some() || replica.is_unproved() {
        return replica.commit_while_held(change).await.map(drop);
    }
    replica.submit(Request::Access(change), None, None, None, deadline).await.map(drop)
}

async fn heed(replica: &Replica, register: &Register) -> ApiResult<()> {
    let ledger = replica.applied();
    for changes in news(&ledger, register, |token| ledger.is_suspended(token)) {
        commit(replica, &changes).await?;
    }
    Ok(())
}

async fn commit(replica: &Replica, changes: &[AccessChange]) -> ApiResult<()> {
    for changes in changes.chunks(AT_ONCE) {
        let deadline = http::deadline(&Default::default());
        try_join_all(changes.iter().map(|change| submit(replica, change.clone(), deadline)))
            .await?;
    }
    Ok(())
}

/// Brings back, in a ledger that is being restored, what `registers` have. Returns what to tell of each.
pub fn restore(ledger: &mut Ledger, registers: &[Arc<Register>]) -> Vec<String> {
    let mut told = Vec::new();
    for register in registers {
        for change in news(ledger, register, |_| true).concat() {
            told.extend(ledger.change_credentials(&change).map(|()| change.told()));
        }
    }
    told
}
