//! Time limits that do not run while the agent is paused.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A pause of any length counts as about this much.
const STEP: Duration = Duration::from_millis(100);

/// Waits for `work` for `limit` of the time in which this was polled.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    let expiry = async {
        let (mut left, mut was_held_up) = (limit, false);
        while !left.is_zero() {
            let (step, began) = (left.min(STEP), Instant::now());
            sleep(step).await;
            was_held_up = began.elapsed() > step + STEP;
            left = left.saturating_sub(began.elapsed().min(step + STEP / 10));
        }
        if was_held_up {
            // An answer that came meanwhile takes several turns to read.
            sleep(STEP).await;
        }
    };
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = expiry => None,
    }
}
