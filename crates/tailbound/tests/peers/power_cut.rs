//! A host whose disk loses all that was not synced. This needs root, a loop device and mkfs.ext4.

use std::{
    collections::BTreeSet,
    fs,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use axum::http::StatusCode;
use rustix::mount::{self, UnmountFlags};
use serde_json::json;
use tailbound_client::api::LogQuery;
use tailbound_model::TaskState;

use crate::{
    common::{self, eventually, small_config},
    containers::{run, support::*},
};

pub struct Disk {
    image: PathBuf,
    pub root: PathBuf,
}

impl Disk {
    fn new(scratch: &Scratch) -> Self {
        Self::of(scratch, 64 << 20)
    }

    pub fn of(scratch: &Scratch, bytes: u64) -> Self {
        let disk = Self { image: scratch.path("image"), root: scratch.path("disk") };
        fs::create_dir(&disk.root).unwrap();
        fs::File::create(&disk.image).unwrap().set_len(bytes).unwrap();
        run(Command::new("mkfs.ext4").arg("-q").arg(&disk.image));
        disk.mount();
        disk
    }

    fn mount(&self) {
        run(Command::new("mount").args(["-o", "loop"]).arg(&self.image).arg(&self.root));
    }

    /// Mounts a copy of what has reached the device, since other tests' tasks may hold the mount.
    pub fn cut_power(&self) {
        const SHUT_DOWN: libc::Ioctl = 0x8004_587D;
        const FLUSH_NOTHING: u32 = 2;
        let root = fs::File::open(&self.root).unwrap();
        let own = rustix::fs::fstat(&root).unwrap().st_dev;
        assert_ne!(own, rustix::fs::stat(&self.image).unwrap().st_dev, "it is not mounted");
        // SAFETY: the request reads one `u32`.
        assert_eq!(unsafe { libc::ioctl(root.as_raw_fd(), SHUT_DOWN, &FLUSH_NOTHING) }, 0);
        mount::unmount(&self.root, UnmountFlags::DETACH).unwrap();
        let copy = self.image.with_extension("copy");
        fs::copy(&self.image, &copy).and_then(|_| fs::rename(copy, &self.image)).unwrap();
        self.mount();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = mount::unmount(&self.root, UnmountFlags::DETACH);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_every_line_once_across_a_power_cut() {
    let scratch = Scratch::new();
    let disk = Disk::new(&scratch);
    let mut config = small_config(1);
    config.agent_args.push(format!("--task-dir={}/tasks", disk.root.display()));
    let mut cluster = common::start(config).await;
    let script = "if [ -e $S/cut ]; then seq 11 40; else seq 10; fi; exec sleep 600";
    scratch.submit(&cluster, "talker", script, "class = 'reserved'").await;
    let task = ready_task(&cluster, "talker").await;
    logs_with(&cluster, "talker", "10\n").await;
    let from = |cursor: &str| LogQuery { cursor: Some(cursor.into()), ..LogQuery::default() };
    let before = cluster.client().logs("talker", from("start")).await.unwrap();

    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    kill(task.pid.unwrap()).await;
    disk.cut_power();
    scratch.touch("cut");
    cluster.restart("host-1").unwrap();
    logs_with(&cluster, "talker", "40\n").await;
    let after = eventually("the rest", async || {
        let answer = cluster.client().logs("talker", from(&before.cursor)).await.ok()?;
        answer.logs.into_iter().find(|log| log.error.is_none())
    });
    let seen = before.logs[0].text.clone() + &after.await.text;
    assert_eq!(seen, String::from_iter((1..=40).map(|line| format!("{line}\n"))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_all_of_a_log_that_began_anew_and_has_outgrown_the_lost_one() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = "if [ -e $S/cut ]; then seq 11 40; else seq 10; fi; exec sleep 600";
    scratch.submit(&cluster, "talker", script, "class = 'reserved'").await;
    let task = ready_task(&cluster, "talker").await;
    logs_with(&cluster, "talker", "10\n").await;
    let from = |cursor: &str| LogQuery { cursor: Some(cursor.into()), ..LogQuery::default() };
    let before = cluster.client().logs("talker", from("start")).await.unwrap();

    let log = work_folder(&task).join(format!("../../private/logs/{}", task.id));
    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    kill(task.pid.unwrap()).await;
    fs::remove_dir_all(log).unwrap();
    scratch.touch("cut");
    cluster.restart("host-1").unwrap();
    logs_with(&cluster, "talker", "40\n").await;
    let after = cluster.client().logs("talker", from(&before.cursor)).await.unwrap();
    assert_eq!(after.logs[0].text, String::from_iter((11..=40).map(|line| format!("{line}\n"))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_leaves_no_nuls_in_a_log_but_those_that_its_task_printed() {
    let scratch = Scratch::new();
    let disk = Disk::new(&scratch);
    let mut config = small_config(1);
    config.agent_args.push(format!("--task-dir={}/tasks", disk.root.display()));
    let mut cluster = common::start(config).await;
    let script = |first, then| {
        format!(
            "if [ -e $S/cut ]; then echo after; else printf '{first}'; \
             until [ -e $S/go ]; do sleep 0.1; done; printf '{then}'; fi; exec sleep 600"
        )
    };
    scratch.submit(&cluster, "text", &script("read.", "unread."), "class = 'reserved'").await;
    scratch.submit(&cluster, "binary", &script("read\\0\\0", ""), "class = 'reserved'").await;
    scratch.submit(&cluster, "mixed", &script("read\\0", "unread."), "class = 'reserved'").await;
    let mixed = ready_task(&cluster, "mixed").await;
    logs_with(&cluster, "mixed", "read\0").await;
    let (text, binary) = (ready_task(&cluster, "text").await, ready_task(&cluster, "binary").await);
    logs_with(&cluster, "text", "read.").await;
    logs_with(&cluster, "binary", "read\0\0").await;
    scratch.touch("go");
    for task in [&text, &mixed] {
        let log = work_folder(task).join(format!("../../private/logs/{}/0", task.id));
        let is_written = async || fs::read(&log).ok()?.ends_with(b"unread.").then_some(());
        eventually("the unread output", is_written).await;
    }
    // This commits the log's new size, and not its bytes.
    fs::File::create(disk.root.join("other")).unwrap().sync_all().unwrap();

    cluster.kill("host-1").unwrap();
    for pid in [keeper_of(&text), text.pid.unwrap(), binary.pid.unwrap(), mixed.pid.unwrap()] {
        kill(pid).await;
    }
    disk.cut_power();
    scratch.touch("cut");
    cluster.restart("host-1").unwrap();
    assert_eq!(logs_with(&cluster, "text", "after").await.replace("unread.", ""), "read.after\n");
    assert_eq!(logs_with(&cluster, "binary", "after").await, "read\0\0after\n");
    assert_eq!(logs_with(&cluster, "mixed", "after").await.replace("unread.", ""), "read\0after\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn telemetry_that_was_acknowledged_reaches_the_collector_after_a_power_cut() {
    let (is_back, back) = tokio::sync::watch::channel(false);
    let (taken, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let collector = axum::Router::new().fallback(async move |body: String| {
        if !*back.borrow() {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        taken.send(body).unwrap();
        StatusCode::OK
    });
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let scratch = Scratch::new();
    let disk = Disk::of(&scratch, 512 << 20);
    let mut config = small_config(1);
    config.agent_args.push(format!("--task-dir={}/tasks", disk.root.display()));
    config.agent_args.push(format!("--otlp-forward=http://{}", port.local_addr().unwrap()));
    tokio::spawn(axum::serve(port, collector).into_future());
    let mut cluster = common::start(config).await;
    let script = "printenv OTEL_EXPORTER_OTLP_ENDPOINT OTEL_EXPORTER_OTLP_HEADERS > $S/env; \
                  exec sleep 600";
    scratch.submit(&cluster, "web", script, "class = 'reserved'").await;
    let task = ready_task(&cluster, "web").await;
    let read = async || <[String; 2]>::try_from(scratch.lines("env")).ok();
    let [endpoint, header] = eventually("the task's variables", read).await;
    let (name, token) = header.split_once('=').unwrap();
    // Together they fill several segments.
    let mut owed = BTreeSet::from_iter((0..60).map(|number| {
        let record = json!({"body": {"stringValue": format!("{number:050000}")}});
        json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).to_string()
    }));
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    for export in &owed {
        let post = http.post(format!("{endpoint}/v1/logs")).header(name, token);
        let post = post.header("content-type", "application/json").body(export.clone());
        assert_eq!(post.send().await.unwrap().status(), 200);
    }

    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    kill(task.pid.unwrap()).await;
    disk.cut_power();
    is_back.send_replace(true);
    cluster.restart("host-1").unwrap();
    while !owed.is_empty() {
        let arrived = tokio::time::timeout(Duration::from_secs(30), arrivals.recv()).await;
        owed.remove(&arrived.unwrap_or_else(|_| panic!("{} are lost", owed.len())).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_volume_that_a_replica_has_started_on_outlasts_a_power_cut() {
    assert_outlasts_a_power_cut(|volume, away| {
        let folder = volume.parent().unwrap();
        fs::rename(folder, away).unwrap();
        run(Command::new("cp").arg("-a").arg(away).arg(folder));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_put_back_into_a_volume_outlasts_a_power_cut() {
    assert_outlasts_a_power_cut(|volume, away| {
        let folder = volume.parent().unwrap();
        run(Command::new("cp").arg("-a").arg(folder).arg(away));
        fs::remove_file(volume.join("rows")).unwrap();
        run(Command::new("cp").arg("-a").arg(away.join(".")).arg(folder));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_put_into_a_volume_while_its_agent_was_down_outlasts_a_power_cut() {
    let scratch = Scratch::new();
    let disk = Disk::new(&scratch);
    let mut config = small_config(1);
    config.agent_args.push(format!("--volume-dir={}/volumes", disk.root.display()));
    let mut cluster = common::start(config).await;
    let script = "echo ${VOLUME_DATA} >> $S/starts; exec sleep 600";
    scratch.submit(&cluster, "db", script, "volumes = ['data']").await;
    let volume = PathBuf::from(eventually("a start", async || scratch.lines("starts").pop()).await);
    let first = ready_task(&cluster, "db").await;
    cluster.kill("host-1").unwrap();
    kill(first.pid.unwrap()).await;
    fs::write(volume.join("rows"), "confirmed").unwrap();
    cluster.restart("host-1").unwrap();
    let second = task_where(&cluster, "db", |it| it.ready && it.pid != first.pid).await;

    cluster.kill("host-1").unwrap();
    kill(keeper_of(&second)).await;
    kill(second.pid.unwrap()).await;
    disk.cut_power();
    assert_eq!(fs::read_to_string(volume.join("rows")).unwrap(), "confirmed");
}

/// `put_back` gets a stopped replica's volume, and a free path on its disk.
async fn assert_outlasts_a_power_cut(put_back: impl FnOnce(&Path, &Path)) {
    let scratch = Scratch::new();
    let disk = Disk::new(&scratch);
    let mut config = small_config(1);
    config.agent_args.push(format!("--volume-dir={}/volumes", disk.root.display()));
    let mut cluster = common::start(config).await;
    let script = "echo ${VOLUME_DATA} >> $S/starts; exec sleep 600";
    let start = async |cluster: &_, count: usize| {
        scratch.submit(cluster, "db", script, "class = 'reserved'\nvolumes = ['data']").await;
        let path = eventually("a start", async || scratch.lines("starts").into_iter().nth(count));
        (PathBuf::from(path.await), ready_task(cluster, "db").await)
    };
    let (volume, task) = start(&cluster, 0).await;
    cluster.client().stop("db").await.unwrap();
    task_where(&cluster, "db", |it| it.id == task.id && it.state == TaskState::Stopped).await;
    fs::write(volume.join("rows"), "confirmed").unwrap();
    put_back(&volume, &disk.root.join("away"));
    cluster.client().accept_volumes("db", 0).await.unwrap();
    let (_, task) = start(&cluster, 1).await;

    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    kill(task.pid.unwrap()).await;
    disk.cut_power();
    assert_eq!(fs::read_to_string(volume.join("rows")).unwrap(), "confirmed");
}
