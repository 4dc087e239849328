//! Replaces a keeper that has failed, on a thread of its own.
//!
//! The agent's main loop can wait for a cgroup or a disk for seconds. With no keeper meanwhile, a replica
//! whose FIFO fills up would stop serving, and nobody could apply the floor.

use std::{io, time::Duration};

use anyhow::Context;
use tailbound_transport::vital;
use tokio::sync::mpsc;

use super::{Client, Update, client::Greeted};
use crate::folder::Folder;

const RETRY: Duration = Duration::from_secs(1);

type Connection = anyhow::Result<(Client, Update)>;

/// The connections to the host's keepers, one after another.
///
/// A request goes only to the keeper of the connection that it was given to. So a launch that is missing from
/// a connection's first update never happens.
pub struct Succession(mpsc::UnboundedReceiver<Connection>);

impl Succession {
    pub fn start(folder: Folder) -> io::Result<Self> {
        let (sender, connections) = mpsc::unbounded_channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        vital::thread("succession", move || {
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    Err(error) = follow(&folder, &sender) => drop(sender.send(Err(error))),
                }
            });
        })?;
        Ok(Self(connections))
    }

    /// The first connection, or the one after that which has failed, with its first update.
    pub async fn next(&mut self) -> Connection {
        self.0.recv().await.context("no keeper can be started")?
    }
}

async fn follow(folder: &Folder, agent: &mpsc::UnboundedSender<Connection>) -> anyhow::Result<()> {
    let mut greeted = Client::connect(folder).await?;
    loop {
        let Greeted { client, first, carrier } = greeted;
        let _stopping = agent.send(Ok((client, first)));
        carrier.await?;
        tracing::warn!("lost the keeper; starting another");
        greeted = replace(folder).await?;
    }
}

async fn replace(folder: &Folder) -> anyhow::Result<Greeted> {
    loop {
        match Client::connect(folder).await {
            Ok(greeted) => return Ok(greeted),
            // Only an agent's start makes the folder anew.
            Err(error) if matches!(folder.setup().try_exists(), Ok(false)) => {
                return Err(error.context("the task folder was emptied"));
            }
            Err(error) => tracing::error!("{error:#}"),
        }
        tokio::time::sleep(RETRY).await;
    }
}
