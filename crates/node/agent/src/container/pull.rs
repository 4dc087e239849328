//! Pulls an image, without letting it take the disk from the tasks that run.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail};
use tailbound_model::Memory;

use super::{ask, command, podman};
use crate::{
    disk::{Growth, Shortage},
    tree,
};

/// Unpacking can write a gigabyte a second, and a disk that looms has 320 MiB left.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

/// Where podman keeps one pull's downloads. A podman that is killed leaves them.
struct Downloads(PathBuf);

impl Drop for Downloads {
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.0);
        tokio::task::spawn_blocking(move || tree::remove(&folder));
    }
}

/// No pull may fill a disk, and one that is not for `committed` work must leave the reserve too.
pub async fn pull(image: &str, name: &str, committed: bool) -> anyhow::Result<()> {
    let places =
        podman(&["info", "--format={{.Store.GraphRoot}}\n{{.Store.ImageCopyTmpDir}}"]).await?;
    let (store, temporary) = places.split_once('\n').context("podman names no folder for pulls")?;
    let folder = Path::new(temporary).join(format!("{name}-{:016x}", rand::random::<u64>()));
    fs::create_dir(&folder)?;
    let downloads = Downloads(folder);
    let disks = [Path::new(store), &downloads.0].map(|path| (path, Growth::from_now(path)));
    let mut pull = command(&["pull", "--quiet", "--", image]);
    pull.env("TMPDIR", &downloads.0);
    let shortage = async {
        loop {
            for (path, growth) in &disks {
                let taken = growth.notable(path);
                let is_short = !committed && taken.is_some() && Shortage::at(path).is_some();
                if is_short || Shortage::looms_at(path) {
                    return taken;
                }
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
    };
    let taken = tokio::select! {
        pulled = ask(pull) => return pulled.map(drop),
        taken = shortage => taken,
    };
    // It deletes a layer that was left half unpacked when it next reads its layers.
    let _at_the_next_pull = podman(&["images", "--quiet"]).await;
    match taken {
        Some(taken) => bail!("the host's disk has no room for it, after {} of it", Memory(taken)),
        // The host's fault, and not the image's.
        None => Err(io::Error::from_raw_os_error(libc::ENOSPC).into()),
    }
}
