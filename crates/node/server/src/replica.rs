//! What a running server's parts share.

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering},
};

use serde::{Deserialize, Serialize};
use tailbound_consensus::{Consensus, Member, StateMachine};
use tailbound_gate::Standing;
use tailbound_hierarchy::Hub;
use tailbound_ledger::{Entry, Ledger, Outcome};
use tailbound_migration::Stored;
use tailbound_model::{UnixMillis, cluster_version::LATEST};
use tailbound_transport::Identity;

use crate::{
    folder::Folder,
    host_usage::HostUsage,
    http::{ApiError, ApiResult, Capacity, Forwarder},
    lanes::{Admission, Planners},
    measurements::Measurements,
    metrics::Metrics,
};

/// The ledger, as the consensus crate replicates it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replicated(pub Stored);

impl StateMachine for Replicated {
    type Command = Entry;
    type Output = Vec<Outcome>;

    fn apply(&mut self, index: u64, entry: &Entry) -> Vec<Outcome> {
        self.0.ledger_mut().apply(index, entry)
    }

    fn begin_epoch(&mut self, epoch: u64) {
        self.0.ledger_mut().begin_epoch(epoch);
    }

    fn erased_at(&self) -> u64 {
        self.0.erased_at()
    }

    fn check_version(&self) -> io::Result<()> {
        match self.0.cluster_version() {
            ..=LATEST => Ok(()),
            version => Err(io::Error::other(format!(
                "the cluster is at version {version}, and this program goes up to {LATEST}; upgrade it"
            ))),
        }
    }

    fn decode_earlier(format: u32, state: &[u8]) -> io::Result<Self> {
        Stored::decode_earlier(format, state).map(Self).map_err(io::Error::other)
    }

    fn apply_earlier(&mut self, index: u64, entry: &[u8]) -> io::Result<()> {
        self.0.apply_earlier(index, entry).map_err(io::Error::other)
    }
}

/// One running server.
pub struct Replica {
    pub me: Member,
    pub identity: Identity,
    pub folder: Folder,
    pub consensus: Consensus<Replicated>,
    pub hub: Hub,
    pub history: crate::history::History,
    pub admission: Admission,
    pub planners: Planners,
    pub measurements: Measurements,
    pub host_usage: HostUsage,
    pub metrics: Metrics,
    pub forwarder: Forwarder,
    pub capacity: Capacity,
    /// The last term in which this replica, as leader, caught up with all earlier terms.
    pub established_term: AtomicU64,
    /// Tells this process's entries from those of another start of the same disk.
    pub writer: u64,
    pub standing: tokio::sync::watch::Sender<Standing>,
    pub started: tokio::time::Instant,
    /// Opened once the cluster's secret is known.
    pub memory: std::sync::OnceLock<Option<parking_lot::Mutex<crate::memory::Memory>>>,
}

impl Replica {
    /// What this replica has applied, which may lag by any amount.
    pub fn applied(&self) -> Ledger {
        self.consensus.applied().borrow().state.0.ledger().clone()
    }

    /// The time by which entries are stamped and tokens expire.
    pub fn time(&self) -> UnixMillis {
        let logged = self.consensus.applied().borrow().state.0.ledger().stamp().wall;
        self.hub.now_after(logged)
    }

    /// Confirms the quorum, and returns a ledger with everything committed before the call.
    pub async fn confirmed(&self) -> ApiResult<Ledger> {
        Ok(self.consensus.read().await.map_err(ApiError::no_quorum)?.state.0.ledger().clone())
    }

    /// The term in which this replica believes that it leads. While the cluster is forming, or its
    /// history is in doubt, it has none, so it plans and publishes nothing.
    pub fn leading_term(&self) -> Option<u64> {
        let is_trusted = *self.standing.borrow() == Standing::Trusted;
        self.raft_term().filter(|_| is_trusted && self.forming(&self.applied()).is_none())
    }

    /// The same, unless a restore keeps it from telling hosts anything.
    pub fn ordering_term(&self) -> Option<u64> {
        self.leading_term().filter(|_| !self.applied().withholds_orders())
    }

    /// The term in which this replica believes that it leads the log.
    pub fn raft_term(&self) -> Option<u64> {
        let leader = self.consensus.leader();
        leader.borrow().as_ref().filter(|leader| leader.is_me).map(|leader| leader.term)
    }

    /// Whether it leads, and so has applied every write that was acknowledged before or by it.
    pub fn is_established(&self) -> bool {
        self.leading_term() == Some(self.established_term.load(Ordering::Acquire))
    }

    /// The leader's name, as last heard.
    pub fn leader_name(&self) -> Option<String> {
        self.consensus.leader().borrow().as_ref().map(|leader| leader.member.name.clone())
    }
}
