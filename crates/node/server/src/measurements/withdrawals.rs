//! Keeps this server's list of withdrawn endpoints up to date.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{Ledger, Standing};
use tailbound_planner::Withdrawals;
use tailbound_wire::{Absence, Absences};
use tokio::{
    sync::{Mutex, OnceCell, watch},
    time::{Instant, sleep},
};

use crate::replica::Replica;

/// The time between looks for silent hosts, which adds to the time to a withdrawal.
const INTERVAL: Duration = Duration::from_millis(100);

/// With thousands of hosts silent a look is slow, and the next waits this many times as long.
const REST_FACTOR: u32 = 4;

/// The endpoints that silence has taken away.
#[derive(Default)]
pub struct Withdrawn {
    latest: watch::Sender<Arc<Withdrawals>>,
    /// What the last look found. It is held through a look, so that none overtakes a later one.
    absences: Mutex<Absences>,
    has_asked_peers: OnceCell<()>,
}

/// Runs for as long as the server does.
pub async fn follow(replica: Arc<Replica>) {
    loop {
        let began = Instant::now();
        look(&replica).await;
        sleep(INTERVAL.max(began.elapsed() * REST_FACTOR)).await;
    }
}

/// The withdrawals, now and as they change. A server that has just started first learns from its
/// peers which of the hosts in `ledger` are dead.
pub async fn subscribe(
    replica: &Arc<Replica>,
    ledger: &Ledger,
) -> watch::Receiver<Arc<Withdrawals>> {
    let ask = async || {
        for host in ledger.hosts_after("") {
            match host.standing {
                Standing::Present => replica.hub.listen_for(host.name()),
                Standing::Lost => replica.hub.ask_after(host.name()),
                Standing::Forgotten => {}
            }
        }
        replica.hub.ask_peers().await;
        look(replica).await;
    };
    let withdrawn = &replica.measurements.withdrawn;
    withdrawn.has_asked_peers.get_or_init(ask).await;
    withdrawn.latest.subscribe()
}

async fn look(replica: &Arc<Replica>) {
    let withdrawn = &replica.measurements.withdrawn;
    let mut before = withdrawn.absences.lock().await;
    let (server, earlier) = (replica.clone(), before.clone());
    let decide = move || {
        let mut absences = server.hub.absences();
        let latest = server.measurements.survey(&server.applied(), |survey| {
            let back = survey.prolong(&earlier, &mut absences, |host| server.hub.heard_start(host));
            survey.withdrawals(&absences, &back)
        });
        (absences, latest)
    };
    let Ok((absences, latest)) = tokio::task::spawn_blocking(decide).await else { return };
    for (host, absence) in absences.iter().filter(|(host, it)| before.get(*host) != Some(it)) {
        if *absence == Absence::Own {
            tracing::info!("{host} is silent; its endpoints go, where others can take over");
        }
    }
    *before = absences;
    if **withdrawn.latest.borrow() != latest {
        withdrawn.latest.send_replace(Arc::new(latest));
    }
}
