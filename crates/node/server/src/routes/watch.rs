//! Long polls: waiting for the ledger to move on.

use std::time::Duration;

use tailbound_consensus::Applied;
use tailbound_ledger::Ledger;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    http::{ApiError, ApiResult},
    replica::{Replica, Replicated},
};

/// The longest `wait`, in seconds. Proxies commonly cut a request that is silent for longer.
const MAX_WAIT: u64 = 60;

/// A busy ledger changes thousands of times a second; each watcher looks at most this often.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// The leader commits an entry every second, if only to advance its clock. A replica that applies
/// nothing for longer is cut off, and sends its watchers away to ask a server that is not.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

/// The ledger's later states, until a deadline.
pub struct Watch {
    applied: watch::Receiver<Applied<Replicated>>,
    deadline: Instant,
    next_look: Instant,
}

impl Watch {
    /// `wait` is the query parameter.
    pub fn new(replica: &Replica, wait: Option<u64>, default: Duration) -> ApiResult<Self> {
        if wait.is_some_and(|wait| wait > MAX_WAIT) {
            return Err(ApiError::invalid("wait", format!("give at most {MAX_WAIT} seconds")));
        }
        let mut applied = replica.consensus.applied();
        // Something may have been applied since the gate took its ledger.
        applied.mark_changed();
        let now = Instant::now();
        Ok(Self {
            applied,
            deadline: now + wait.map_or(default, Duration::from_secs),
            next_look: now,
        })
    }

    /// A newer ledger, or `None` once the time is up.
    pub async fn next(&mut self) -> Option<Ledger> {
        if Instant::now() >= self.deadline {
            return None;
        }
        sleep_until(self.next_look).await;
        let limit = self.deadline.min(Instant::now() + LONGEST_SILENCE);
        timeout_at(limit, self.applied.changed()).await.ok()?.ok()?;
        self.next_look = Instant::now() + LOOK_INTERVAL;
        Some(self.applied.borrow_and_update().state.0.clone())
    }
}
