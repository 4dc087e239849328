//! Keeps `--follow` going while the servers are away.

use std::time::Duration;

use tailbound_client::Error;

use crate::terminal::{Text, WARN, note};

pub const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// A stream carries on from its cursor once the servers are back.
pub async fn outlast_outages<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let mut warned = false;
    loop {
        match read().await {
            Err(Error::Unavailable(_)) if warned => {}
            Err(Error::Unavailable(cause)) => {
                note(Text::styled(WARN, format!("still trying: {cause}")))
            }
            outcome => return outcome,
        }
        warned = true;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
