//! Keeps up to date what this server knows of silent hosts, by which it withdraws endpoints.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{Ledger, Standing, Steady};
use tailbound_planner::Silences;
use tailbound_wire::Absence;
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use crate::replica::Replica;

/// The time between looks for silent hosts, which adds to the time to a withdrawal.
const INTERVAL: Duration = Duration::from_millis(100);

/// With thousands of hosts silent a look is slow, and the next waits this many times as long.
const REST_FACTOR: u32 = 4;

/// The leader commits an entry every second. A ledger that moves on by more between two looks was stale at the first.
/// A longer time between two is a pause, after which the ledger may catch up in short steps while the hearing is stale.
const LONGEST_STEP: Duration = Duration::from_secs(2);

/// What the last look found, and whether it is recent enough to answer by.
#[derive(Default)]
pub struct Withdrawn {
    latest: watch::Sender<Arc<Silences>>,
    /// Held through a look, so that none overtakes a later one.
    looking: Mutex<()>,
    /// The ledger's time up to which the looks have kept step with it since the peers were asked, and when.
    followed: parking_lot::Mutex<Option<(Steady, Instant)>>,
    /// Held while they are asked, so that waiting requests share the answer.
    asking: Mutex<()>,
}

impl Withdrawn {
    fn has_followed(&self, now: Steady) -> bool {
        let followed = *self.followed.lock();
        followed.is_some_and(|(until, at)| now.since(until).max(at.elapsed()) <= LONGEST_STEP)
    }

    fn note_followed(&self, now: Steady) {
        let mut followed = self.followed.lock();
        *followed = Some((followed.map_or(now, |(until, _)| until.max(now)), Instant::now()));
    }
}

impl super::Measurements {
    /// What the last look found.
    pub fn silences(&self) -> Arc<Silences> {
        self.withdrawn.latest.borrow().clone()
    }
}

/// Runs for as long as the server does.
pub async fn follow(replica: Arc<Replica>) {
    loop {
        let began = Instant::now();
        look(&replica).await;
        sleep(INTERVAL.max(began.elapsed() * REST_FACTOR)).await;
    }
}

/// The silences, now and as they change. A server that has just started, or was away, first learns
/// from its peers which of the hosts in `ledger` are dead, and judges again by a ledger as late.
pub async fn subscribe(replica: &Arc<Replica>, ledger: &Ledger) -> watch::Receiver<Arc<Silences>> {
    let (withdrawn, now) = (&replica.measurements.withdrawn, ledger.stamp().steady);
    if !withdrawn.has_followed(now) {
        let _asking = withdrawn.asking.lock().await;
        if !withdrawn.has_followed(now) {
            ask_peers(replica, ledger).await;
            look(replica).await;
            withdrawn.note_followed(now);
        }
    }
    withdrawn.latest.subscribe()
}

async fn ask_peers(replica: &Replica, ledger: &Ledger) {
    for host in ledger.hosts_after("") {
        match host.standing {
            Standing::Present => replica.hub.listen_for(host.name()),
            Standing::Lost => replica.hub.ask_after(host.name()),
            Standing::Forgotten => {}
        }
    }
    replica.hub.consult_peers().await;
}

async fn look(replica: &Arc<Replica>) {
    let withdrawn = &replica.measurements.withdrawn;
    let _looking = withdrawn.looking.lock().await;
    let before = withdrawn.latest.borrow().clone();
    let (server, earlier) = (replica.clone(), before.clone());
    let decide = move || {
        let (absences, ledger) = (server.hub.absences(), server.applied());
        let late = server.hub.late().into_iter().collect();
        let latest = server.measurements.survey(&ledger, |survey| {
            survey.silences(&earlier, absences, late, |host| server.hub.heard_start(host))
        });
        (latest, ledger.stamp().steady)
    };
    let Ok((latest, now)) = tokio::task::spawn_blocking(decide).await else { return };
    let is_new = |(host, absence): &(_, _)| before.absences.get(*host) != Some(*absence);
    for (host, absence) in latest.absences.iter().filter(is_new) {
        if *absence == Absence::Own {
            tracing::info!("{host} is silent; its endpoints go, where others can take over");
        }
    }
    if *before != latest {
        withdrawn.latest.send_replace(Arc::new(latest));
    }
    if withdrawn.has_followed(now) {
        withdrawn.note_followed(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_server_that_was_paused_has_not_followed_however_little_its_ledger_has_moved() {
        let withdrawn = Withdrawn::default();
        withdrawn.note_followed(Steady(1000));
        sleep(INTERVAL).await;
        assert!(withdrawn.has_followed(Steady(2000)) && !withdrawn.has_followed(Steady(4000)));
        sleep(Duration::from_secs(4)).await;
        assert!(!withdrawn.has_followed(Steady(2000)));
    }
}
