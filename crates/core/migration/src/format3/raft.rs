//! What servers stored around the ledger: their record, the log's entries and marks, and a snapshot's
//! header. Most of these are openraft's types.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Record {
    owner: String,
    cluster: Option<ClusterId>,
    joined: bool,
    superseded: bool,
    peers: Vec<Member>,
    predecessors: Vec<Member>,
    stops_old_servers: bool,
    alone_at: Option<u64>,
    end: Option<End>,
    served_despite_seeds: bool,
}

#[derive(Serialize, Deserialize)]
enum End {
    RolledBack { cluster: ClusterId, peers: Vec<Member> },
    JoinInterrupted { leader: Member },
    Copy(String),
}

#[derive(Serialize, Deserialize)]
struct ClusterId {
    epoch: u64,
    nonce: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    name: String,
    peer_address: String,
    api_address: String,
    feed_address: String,
}

#[derive(Serialize, Deserialize)]
pub struct Marks {
    vote: Option<Vote>,
    committed: Option<LogId>,
    purged: Option<LogId>,
    last: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
struct LeaderId {
    term: u64,
    node_id: u64,
}

#[derive(Serialize, Deserialize)]
struct Vote {
    leader_id: LeaderId,
    committed: bool,
}

#[derive(Serialize, Deserialize)]
struct LogId {
    leader_id: LeaderId,
    index: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    log_id: LogId,
    payload: Payload,
}

#[derive(Serialize, Deserialize)]
enum Payload {
    Blank,
    Normal(Bytes),
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
struct Membership {
    configs: Vec<BTreeSet<u64>>,
    nodes: BTreeMap<u64, Member>,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotHeader {
    epoch: u64,
    meta: SnapshotMeta,
}

#[derive(Serialize, Deserialize)]
struct SnapshotMeta {
    last_log_id: Option<LogId>,
    last_membership: StoredMembership,
    snapshot_id: String,
}

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    log_id: Option<LogId>,
    membership: Membership,
}
