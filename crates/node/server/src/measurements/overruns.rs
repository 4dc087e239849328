//! Drives the planner's [`Overruns`] from the merged sketches.

use std::{sync::Arc, time::Duration};

use tailbound_planner::Overruns;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{figures, replica::Replica};

/// The time between looks for a second that is due.
const INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn keep(replica: Arc<Replica>) {
    let mut overruns = Overruns::default();
    loop {
        sleep(INTERVAL).await;
        let Some(second) = overruns.next_due(replica.hub.now().0 / 1000) else { continue };
        let replica = replica.clone();
        let entering = spawn_blocking(move || {
            enter(&replica, &mut overruns, second);
            overruns
        });
        overruns = entering.await.unwrap_or_default();
    }
}

fn enter(replica: &Replica, overruns: &mut Overruns, second: u64) {
    let (measurements, excerpt) =
        (&replica.measurements, figures::excerpt(replica, second..second + 1, None));
    let requests = |job| excerpt.of(job).series;
    measurements.survey(&replica.applied(), |survey| overruns.enter(&survey, requests));
    replica.hub.set_shield(overruns.shield());
    *measurements.is_shielded.lock() = overruns.shield().is_some();
    *measurements.in_breach.lock() = Arc::new(overruns.in_breach());
}
