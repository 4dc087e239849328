//! What a clean-up does with the mounts that an operator has made in its way. These need root.

use std::{
    ffi::CString,
    fs,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use rustix::mount::{self, MountFlags};
use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually, small_config},
    support::*,
    volume_safety::Mounted,
};

/// Starts a replica, and returns its volume and its working folder too.
async fn start(scratch: &Scratch) -> (Cluster, PathBuf, PathBuf) {
    let folder = |flag: &str| format!("--{flag}-dir={}", scratch.path(flag).display());
    let agent_args = vec![folder("task"), folder("volume")];
    let cluster = common::start(Config { agent_args, ..small_config(1) }).await;
    let script =
        "echo row > ${VOLUME_DATA}/rows; echo ${VOLUME_DATA} $PWD >> $S/starts; exec sleep 999";
    scratch.submit(&cluster, "db", script, "volumes = ['data']").await;
    let told = eventually("the start", async || scratch.lines("starts").pop()).await;
    let (volume, work) = told.split_once(' ').unwrap();
    (cluster, volume.into(), work.into())
}

/// Shows a folder of the same disk at `point`, and returns a file in it.
fn bind(scratch: &Scratch, point: &Path) -> (Mounted, PathBuf) {
    let (source, file) = (scratch.path("tiles"), scratch.path("tiles/only-copy"));
    fs::create_dir_all(&source).and_then(|()| fs::create_dir_all(point)).unwrap();
    fs::write(&file, "").unwrap();
    mount::mount_bind(source, point).unwrap();
    (Mounted(point.into()), file)
}

fn order_removal(cluster: &Cluster) {
    for words in [["stop", "db", "--wait"], ["volume", "remove", "db"]] {
        assert!(cluster.command().args(words).status().unwrap().success(), "{words:?}");
    }
}

async fn until_warned(cluster: &Cluster, times: usize) {
    let warnings = || cluster.log("host-1").matches("cannot delete").count();
    eventually("the warning", async || (warnings() >= times).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volumes_removal_spares_a_folder_that_is_bound_inside_it() {
    if !is_root() {
        return;
    }
    let scratch = Scratch::new();
    let (cluster, volume, _) = start(&scratch).await;
    let (_mounted, file) = bind(&scratch, &volume.join("tiles"));
    order_removal(&cluster);
    until_warned(&cluster, 1).await;
    assert!(file.exists() && !volume.join("rows").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agents_start_spares_the_folders_that_are_bound_among_the_working_folders() {
    if !is_root() {
        return;
    }
    let scratch = Scratch::new();
    let (mut cluster, _, work) = start(&scratch).await;
    let (_beside, file) = bind(&scratch, &work.with_file_name("tiles"));
    // The agent renames an ended task's folder, and the mount in it must still be found afterwards.
    let ended = work.with_file_name("999");
    let ended = fs::create_dir(&ended).and_then(|()| fs::File::open(&ended)).unwrap();
    let _within = bind(&scratch, format!("/proc/self/fd/{}/tiles", ended.as_raw_fd()).as_ref());
    cluster.restart("host-1").unwrap();
    until_warned(&cluster, 2).await;
    assert!(file.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volumes_removal_empties_its_own_disk_and_ends() {
    if !is_root() {
        return;
    }
    let scratch = Scratch::new();
    let (cluster, volume, _) = start(&scratch).await;
    let process = ready_task(&cluster, "db").await.pid.unwrap();
    let owner = fs::metadata(&volume).unwrap().uid();
    let options = CString::new(format!("size=1m,mode=700,uid={owner}")).unwrap();
    mount::mount("disk", &volume, "tmpfs", MountFlags::empty(), &*options).unwrap();
    let _mounted = Mounted(volume.clone());
    fs::write(volume.join("copied"), "").unwrap();
    std::os::unix::fs::chown(volume.join("copied"), Some(owner), None).unwrap();
    kill(process).await;
    eventually("its start on the disk", async || {
        (scratch.lines("starts").len() == 2).then_some(())
    })
    .await;

    order_removal(&cluster);
    let list = || cluster.command().args(["volume", "list"]).output().unwrap().stdout;
    eventually("its end", async || list().starts_with(b"No volumes").then_some(())).await;
    assert!(fs::read_dir(&volume).unwrap().next().is_none());
}
