//! Raises the cluster's version once every server has a later one.

use std::{sync::Arc, time::Duration};

use tailbound_lanes::Outlook;
use tailbound_ledger::{Change, ClusterChange};
use tailbound_model::cluster_version::LATEST;
use tokio::time::sleep;

use super::Lead;
use crate::replica::Replica;

/// How often a leader that is ahead of the cluster's version asks the other servers for theirs.
const INTERVAL: Duration = Duration::from_secs(1);

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>) {
    loop {
        let lead = Lead::begin(&replica).await;
        while lead.is_current() {
            let committed = replica.applied().cluster_version();
            if committed < LATEST
                && let Some(version) = replica.consensus.common_version().await
                && version > committed
            {
                let mut draft = lead.tenure.draft(replica.applied(), replica.now(), replica.wall());
                draft.push(Change::Cluster(ClusterChange::Raise(version)));
                match replica.propose_in(lead.term, draft.finish()).await {
                    Ok(_) => tracing::info!("every server has cluster version {version}"),
                    Err(error) => tracing::debug!(%error, "cannot raise the cluster's version"),
                }
            }
            sleep(INTERVAL).await;
        }
    }
}
