//! A job's ready endpoints as they change, as a load balancer would see them.

use std::time::Duration;

use tailbound_client::{
    Client,
    api::{Endpoint, WatchQuery},
};

const WAIT_SECONDS: u64 = 10;
const RETRY: Duration = Duration::from_millis(200);

/// Calls `changed` with the job's endpoints, oldest first, now and after each change. It never
/// returns: while the cluster cannot answer, the last endpoints stand.
pub async fn follow(cluster: Client, job: String, mut changed: impl FnMut(&[Endpoint])) {
    let mut tag = None;
    loop {
        let query = WatchQuery { tag: tag.take(), wait: Some(WAIT_SECONDS) };
        match cluster.endpoints(&job, query).await {
            Ok(mut answer) => {
                answer.endpoints.sort_by_key(|endpoint| endpoint.task);
                changed(&answer.endpoints);
                tag = Some(answer.tag);
            }
            Err(_) => tokio::time::sleep(RETRY).await,
        }
    }
}
