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

/// A busy ledger changes thousands of times a second. A watcher rests for this many times as long
/// as its last look took, within these bounds, so one of a large job costs no more than a small one's.
const REST_FACTOR: u32 = 200;
const SHORTEST_REST: Duration = Duration::from_millis(20);
const LONGEST_REST: Duration = Duration::from_millis(500);

/// The leader commits an entry every second, if only to advance its clock. A replica that applies
/// nothing for longer is cut off, and sends its watchers away to ask a server that is not.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

/// Reads the `wait` parameter.
pub fn patience(wait: Option<u64>, default: Duration) -> ApiResult<Duration> {
    match wait {
        Some(..=MAX_WAIT) | None => Ok(wait.map_or(default, Duration::from_secs)),
        Some(_) => Err(ApiError::invalid("wait", format!("give at most {MAX_WAIT} seconds"))),
    }
}

/// The ledger's later states, until a deadline.
pub struct Watch {
    applied: watch::Receiver<Applied<Replicated>>,
    deadline: Instant,
    looked: Instant,
}

impl Watch {
    pub fn new(replica: &Replica, patience: Duration) -> Self {
        let mut applied = replica.consensus.applied();
        // Something may have been applied since the preflight took its ledger.
        applied.mark_changed();
        Self { applied, deadline: Instant::now() + patience, looked: Instant::now() }
    }

    /// A newer ledger, or `None` once the time is up. Drop each one before the next call, since an
    /// old ledger keeps everything alive that has changed since.
    pub async fn next(&mut self) -> ApiResult<Option<Ledger>> {
        if Instant::now() >= self.deadline {
            return Ok(None);
        }
        let rest = (self.looked.elapsed() * REST_FACTOR).clamp(SHORTEST_REST, LONGEST_REST);
        sleep_until(self.deadline.min(self.looked + rest)).await;
        let limit = self.deadline.min(Instant::now() + LONGEST_SILENCE);
        let changed = timeout_at(limit, self.applied.changed()).await.is_ok_and(|it| it.is_ok());
        self.looked = Instant::now();
        Ok(changed.then(|| self.applied.borrow_and_update().state.0.ledger().clone()))
    }
}
