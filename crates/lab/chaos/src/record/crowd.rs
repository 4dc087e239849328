//! Runs the clients side by side.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::Semaphore;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{Api, clients::Clients};
use crate::sleep;

#[derive(Default)]
pub struct Crowd {
    pub stop: CancellationToken,
    pub running: TaskTracker,
}

impl Crowd {
    /// Starts `action` every so many seconds, without waiting for it, unless `most` are under way.
    pub fn repeat<F: Future<Output = ()> + Send + 'static>(
        &self,
        seconds: f64,
        most: usize,
        clients: &Arc<Clients>,
        action: impl Fn(Arc<Clients>) -> F + Send + 'static,
    ) {
        let (clients, running) = (Arc::clone(clients), self.running.clone());
        let slots = Arc::new(Semaphore::new(most));
        self.running.spawn(self.stop.clone().run_until_cancelled_owned(async move {
            while let Ok(slot) = Arc::clone(&slots).acquire_owned().await {
                let work = action(Arc::clone(&clients));
                running.spawn(async move {
                    work.await;
                    drop(slot);
                });
                sleep(seconds).await;
            }
        }));
    }

    /// Starts nothing more, and waits for what is under way. No fault may be in force.
    pub async fn disperse(&self, api: &Api) -> Result<()> {
        self.stop.cancel();
        self.running.close();
        api.wait_until_whole().await?;
        api.in_time("every write to be settled", self.running.wait()).await
    }
}
