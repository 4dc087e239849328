//! Drives the planner's [`Budgets`] from the merged sketches.

use std::{sync::Arc, time::Duration};

use tailbound_planner::Budgets;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{figures, replica::Replica};

/// The time between looks for a second that is due.
const INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn keep(replica: Arc<Replica>) {
    let mut budgets = Budgets::default();
    loop {
        sleep(INTERVAL).await;
        let Some(second) = budgets.next_due(replica.hub.now().0 / 1000) else { continue };
        let replica = replica.clone();
        let entering = spawn_blocking(move || {
            enter(&replica, &mut budgets, second);
            budgets
        });
        budgets = entering.await.unwrap_or_default();
    }
}

fn enter(replica: &Replica, budgets: &mut Budgets, second: u64) {
    let (measurements, excerpt) =
        (&replica.measurements, figures::excerpt(replica, second..second + 1, None));
    let requests = |job| excerpt.of(job).series;
    measurements.survey(&replica.applied(), |survey| budgets.enter(&survey, requests));
    let rations = Arc::new(budgets.rations());
    *measurements.rations.lock() = rations;
}
