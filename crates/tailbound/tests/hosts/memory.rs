//! Memory that ended tasks leave behind.

use std::{
    fs,
    os::unix::{fs::chown, net::UnixListener},
    path::PathBuf,
};

use rustix::mount::{self, MountFlags, UnmountFlags};
use tailbound_client::api::EventQuery;
use tailbound_devcluster::Config;
use tailbound_model::TaskState;

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

struct Tmpfs(PathBuf);

impl Tmpfs {
    fn at(folder: PathBuf, options: &std::ffi::CStr) -> Self {
        fs::create_dir(&folder).unwrap();
        mount::mount("tmpfs", &folder, "tmpfs", MountFlags::empty(), options).unwrap();
        Self(folder)
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        let _ = mount::unmount(&self.0, UnmountFlags::DETACH);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tmpfs_that_all_may_write_shows_the_hosts_files_and_keeps_none_of_a_tasks() {
    if !is_root() {
        return;
    }
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let open = Tmpfs::at(scratch.path("open"), c"size=64m,mode=1777");
    fs::write(open.0.join("input"), "given\n").unwrap();
    let script =
        "cd $S/open && mkdir parts && head -c 8M /dev/zero > parts/1 && cp input copy && cat copy";
    scratch.submit(&cluster, "export", script, "tasks = 1").await;
    assert_eq!(logs_with(&cluster, "export", "\n").await, "given\n");
    assert_eq!(fs::read_dir(&open.0).unwrap().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_can_replace_the_files_that_its_job_left_in_a_tmpfs_and_writes_to_its_groups_folder()
{
    if !is_root() {
        return;
    }
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let open = Tmpfs::at(scratch.path("open"), c"size=64m,mode=1777");
    scratch.submit(&cluster, "app", "id -u", "tasks = 1").await;
    let user: u32 = logs_with(&cluster, "app", "\n").await.trim().parse().unwrap();
    task_in(&cluster, "app", TaskState::Succeeded).await;
    let [socket, given, out] = ["app.sock", "given", "out"].map(|name| open.0.join(name));
    UnixListener::bind(&socket).unwrap();
    fs::write(&given, "input\n").unwrap();
    fs::create_dir(&out).unwrap();
    for (path, owner, group, mode) in
        [(&socket, user, user, 0o755), (&given, user, 0, 0o600), (&out, 0, user, 0o770)]
    {
        chown(path, Some(owner), Some(group)).unwrap();
        rustix::fs::chmod(path, rustix::fs::Mode::from_raw_mode(mode)).unwrap();
    }
    let script = "cd $S/open; mkdir -p out; rm -f app.sock && cp given out/copy; echo ended $?";
    scratch.submit(&cluster, "app", script, "tasks = 1").await;
    let logs = logs_with(&cluster, "app", "ended").await;
    assert!(logs.contains("ended 0"), "{logs}");
    assert_eq!(fs::read_to_string(out.join("copy")).unwrap(), "input\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_left_in_a_shared_tmpfs_folder_counts_against_the_hosts_memory() {
    if !is_root() {
        return;
    }
    let config = Config { agent_args: vec!["--memory=400MiB".into()], ..small_config(1) };
    let (cluster, scratch) = (common::start(config).await, Scratch::new());
    let closed = Tmpfs::at(scratch.path("closed"), c"size=256m,mode=755");
    fs::create_dir(closed.0.join("out")).unwrap();
    rustix::fs::chmod(closed.0.join("out"), rustix::fs::Mode::from_raw_mode(0o777)).unwrap();
    let script = "head -c 200M /dev/zero > $S/closed/out/part";
    scratch.submit(&cluster, "export", script, "tasks = 1\nmemory = '250MiB'").await;
    task_in(&cluster, "export", TaskState::Succeeded).await;

    scratch
        .submit(&cluster, "cache", "exec sleep 600", "class = 'reserved'\nmemory = '300MiB'")
        .await;
    eventually("the host to decline", async || {
        let events = cluster.client().events(EventQuery::default()).await.ok()?.events;
        events.into_iter().filter_map(|it| it.reason).find(|it| it.contains("ended tasks left"))
    })
    .await;
    fs::remove_file(closed.0.join("out/part")).unwrap();
    ready_task(&cluster, "cache").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tasks_own_shared_memory_is_not_held_against_the_next_task() {
    if !is_root() {
        return;
    }
    let config = Config { agent_args: vec!["--memory=1600MiB".into()], ..small_config(1) };
    let (cluster, scratch) = (common::start(config).await, Scratch::new());
    let script = "head -c 800M /dev/zero > /dev/shm/part";
    scratch.submit(&cluster, "export", script, "tasks = 4\nmemory = '900MiB'").await;
    let tasks = eventually("the job to finish", async || {
        let job = cluster.client().job("export").await.ok()?;
        (job.summary.counts.succeeded == 4).then_some(job.tasks)
    })
    .await;
    assert_eq!(tasks.len(), 4, "{tasks:?}");
}
