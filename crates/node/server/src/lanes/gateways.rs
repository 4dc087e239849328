//! Logs the gateways that come into service, and those that leave it.

use std::{sync::Arc, time::Duration};

use tailbound_lanes::Outlook;
use tailbound_ledger::Change;
use tokio::time::sleep;

use super::Lead;
use crate::replica::Replica;

/// Well within the 3 s after which the history settles a second.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>) {
    loop {
        let lead = Lead::begin(&replica).await;
        while lead.is_current() {
            if let Some(news) =
                replica.measurements.survey(&replica.applied(), |it| it.gateway_news())
            {
                let mut draft = lead.tenure.draft(replica.applied(), replica.now(), replica.wall());
                draft.push_last(Change::Cluster(news).into());
                if let Err(error) = replica.propose_in(lead.term, draft.finish()).await {
                    tracing::debug!(%error, "cannot log a gateway");
                }
            }
            sleep(LOOK_AGAIN).await;
        }
    }
}
