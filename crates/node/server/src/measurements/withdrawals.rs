//! Keeps this server's list of withdrawn endpoints up to date.

use std::{sync::Arc, time::Duration};

use tailbound_wire::{Absence, Absences};
use tokio::time::{Instant, sleep};

use crate::replica::Replica;

/// The time between looks for silent hosts, which adds to the time to a withdrawal.
const INTERVAL: Duration = Duration::from_millis(100);

/// With thousands of hosts silent a look is slow, and the next waits this many times as long.
const REST_FACTOR: u32 = 4;

/// Runs for as long as the server does.
pub async fn follow(replica: Arc<Replica>) {
    let mut before = Absences::new();
    loop {
        let (began, absences) = (Instant::now(), replica.hub.absences());
        for (host, absence) in absences.iter().filter(|(host, it)| before.get(*host) != Some(it)) {
            if *absence == Absence::Own {
                tracing::info!("{host} is silent; its endpoints go, where others can take over");
            }
        }
        before.clone_from(&absences);
        let server = replica.clone();
        let decide =
            move || server.measurements.survey(&server.applied(), |it| it.withdrawals(&absences));
        let Ok(latest) = tokio::task::spawn_blocking(decide).await else { return };
        if **replica.measurements.withdrawals.borrow() != latest {
            replica.measurements.withdrawals.send_replace(Arc::new(latest));
        }
        sleep(INTERVAL.max(began.elapsed() * REST_FACTOR)).await;
    }
}
