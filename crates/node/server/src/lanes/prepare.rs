//! Plans writes before they queue, so that the admission lane has only to check and commit them.

use tailbound_lanes::Write;
use tailbound_planner::Effort;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::block_in_place,
};

use crate::replica::Replica;

/// Enough to keep the lane busy, though a refusal that looks at every host may hold one for long.
const SMALL_AT_ONCE: usize = 4;

/// Whose turn it is to be planned.
pub struct Planners {
    small: Semaphore,
    /// One at a time, from its planning to its answer: two would choose the same hosts.
    large: Semaphore,
}

impl Default for Planners {
    fn default() -> Self {
        Self { small: Semaphore::new(SMALL_AT_ONCE), large: Semaphore::new(1) }
    }
}

impl Replica {
    /// Waits for the write's turn and prepares it. Keep what it returns until the write is answered.
    pub(super) async fn prepare<Client>(
        &self,
        write: &mut Write<Client>,
    ) -> Option<SemaphorePermit<'_>> {
        let effort = write.request.effort(&self.applied());
        let turn = match effort {
            Effort::Trivial => return None,
            Effort::Small => self.planners.small.acquire().await.ok(),
            Effort::Large => self.planners.large.acquire().await.ok(),
        };
        // This thread's other requests move to another, so the write waits for no thread to wake.
        block_in_place(|| write.prepare(self, rand::random()));
        turn.filter(|_| effort == Effort::Large)
    }
}
