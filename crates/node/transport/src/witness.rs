//! The latest entry of the servers' log that a relay or a host has been told of.

use std::{fs, io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use tailbound_gate::Mark;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::{DataDir, Identity, data_dir::private_file};

/// Beside the certificate, so that it goes when the node enrols afresh.
const FILE: &str = "tls/witnessed";
/// A busy host gets many marks a second, and its tasks share its disk.
const SYNC_PAUSE: Duration = Duration::from_secs(1);

impl Identity {
    /// Takes a mark from a server, unless it has a later one.
    pub fn witness(&self, mark: Mark) {
        self.0.witnessed.send_if_modified(|held| {
            let before = *held;
            *held = before.max(Some(mark));
            *held != before
        });
    }

    /// Follows its mark.
    pub fn witnessed(&self) -> watch::Receiver<Option<Mark>> {
        self.0.witnessed.subscribe()
    }

    /// Loads the mark in `dir`, and returns the future that stores each later one there for ever.
    pub(crate) fn keep_mark(&self, dir: &DataDir) -> impl Future<Output = ()> + use<> {
        let path = dir.path().join(FILE);
        let stored = fs::read(&path).ok().and_then(|bytes| tailbound_codec::decode(&bytes).ok());
        stored.into_iter().for_each(|mark| self.witness(mark));
        let (mut marks, path) = (self.witnessed(), Arc::new(path));
        let (written, mut unsynced) = watch::channel(None);
        let write = async move {
            while marks.changed().await.is_ok() {
                let (bytes, path) = (tailbound_codec::encode(&*marks.borrow()), path.clone());
                // One short write cannot be torn, and needs no room once the file has its block.
                let write = move || {
                    let file = private_file().open(&*path)?;
                    file.write_all_at(&bytes, 0)?;
                    io::Result::Ok(file)
                };
                match spawn_blocking(write).await {
                    Ok(Ok(file)) => drop(written.send_replace(Some(Arc::new(file)))),
                    failed => {
                        tracing::debug!("cannot store the servers' mark: {failed:?}");
                        marks.mark_changed();
                        sleep(SYNC_PAUSE).await;
                    }
                }
            }
        };
        let sync = async move {
            while unsynced.changed().await.is_ok() {
                let file = unsynced.borrow().clone();
                let _next_time = spawn_blocking(|| file.map(|file| file.sync_data())).await;
                sleep(SYNC_PAUSE).await;
            }
        };
        async move { tokio::join!(write, sync).0 }
    }
}
