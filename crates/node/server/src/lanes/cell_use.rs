//! Logs how busy the cell's hosts are, for the savings in reports.

use std::{sync::Arc, time::Duration};

use tailbound_lanes::Outlook;
use tailbound_ledger::{CellUse, Change, ClusterChange};
use tokio::time::sleep;

use super::Lead;
use crate::{http::aside, replica::Replica};

/// The time for which one look at every host stands.
const SAMPLING: Duration = Duration::from_secs(2);
/// The looks in one entry.
const SAMPLES: usize = 5;

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>) {
    loop {
        let lead = Lead::begin(&replica).await;
        let (mut samples, mut sampled) = (Vec::new(), replica.now());
        while lead.is_current() {
            sleep(SAMPLING).await;
            // One look says little of the time for which this server was paused.
            let before = std::mem::replace(&mut sampled, replica.now());
            let (seconds, source) = (sampled.since(before).min(2 * SAMPLING), replica.clone());
            let sample = aside(move || {
                Ok(source.measurements.survey(&source.applied(), |survey| {
                    survey.cell_use(source.wall(), seconds.as_secs_f64())
                }))
            });
            samples.extend(sample.await.ok().filter(|it| it.capacity > 0.0));
            if samples.len() >= SAMPLES
                && let Some(sum) = samples.drain(..).reduce(CellUse::then)
                && replica.applied().cluster_version() >= 3
            {
                let mut draft = lead.tenure.draft(replica.applied(), replica.now(), replica.wall());
                draft.push_last(Change::Cluster(ClusterChange::NoteUse(Box::new(sum))).into());
                if let Err(error) = replica.propose_in(lead.term, draft.finish()).await {
                    tracing::debug!(%error, "cannot log the cell's use");
                }
            }
        }
    }
}
