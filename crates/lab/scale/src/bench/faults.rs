//! The faults of a soak.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use serde_json::json;
use tailbound_devcluster::{Cluster, Role};
use tokio::time::{Instant, sleep, sleep_until};

/// How long a node stays down.
pub(super) const OUTAGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    KillRelay,
    KillTopRelay,
    PauseRelay,
    KillLeader,
}

/// The leader dies only twice, so that one server runs throughout and would show a leak.
const SCHEDULE: [Fault; 5] = [
    Fault::KillRelay,
    Fault::KillLeader,
    Fault::KillTopRelay,
    Fault::PauseRelay,
    Fault::KillLeader,
];

impl Fault {
    /// The name under which measurement ages are recorded while it lasts.
    pub fn ages(fault: Option<Self>) -> &'static str {
        match fault {
            None => "age",
            Some(Self::KillRelay | Self::KillTopRelay) => "age_relay_killed",
            Some(Self::PauseRelay) => "age_relay_paused",
            Some(Self::KillLeader) => "age_after_failover",
        }
    }
}

/// Spreads the faults evenly over `length`, and shows the one in force in `current`. A synthetic relay would
/// take its hosts with it, so such a cell `spares_relays`.
pub(super) async fn inject(
    cluster: &RefCell<Cluster>,
    (length, spares_relays): (Duration, bool),
    current: &Cell<Option<Fault>>,
) -> Result<()> {
    let (began, client) = (Instant::now(), cluster.borrow().client().clone());
    let relays: Vec<String> = (cluster.borrow().nodes().iter())
        .filter(|node| node.role == Role::Relay)
        .map(|node| node.name.clone())
        .collect();
    for (turn, fault) in
        (1..).zip(SCHEDULE).filter(|it| !spares_relays || it.1 == Fault::KillLeader)
    {
        sleep_until(began + length * turn / (SCHEDULE.len() as u32 + 1)).await;
        // Top relays are listed first.
        let victim = match fault {
            Fault::KillLeader => client.cluster().await?.leader,
            Fault::KillTopRelay => relays[0].clone(),
            Fault::KillRelay | Fault::PauseRelay => relays[relays.len() - 1].clone(),
        };
        let at = began.elapsed().as_secs();
        println!("{}", json!({"at": at, "fault": format!("{fault:?}"), "node": victim}));
        current.set(Some(fault));
        if fault == Fault::PauseRelay {
            cluster.borrow().pause(&victim)?;
            sleep(OUTAGE).await;
            cluster.borrow().resume(&victim)?;
        } else {
            cluster.borrow_mut().kill(&victim)?;
            sleep(OUTAGE).await;
            cluster.borrow_mut().restart(&victim)?;
        }
        current.set(None);
    }
    Ok(())
}
