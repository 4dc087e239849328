//! A host whose disk loses all that was not synced. This needs root, a loop device and mkfs.ext4.

use std::{fs, os::fd::AsRawFd, path::PathBuf, process::Command};

use rustix::mount::{self, UnmountFlags};
use tailbound_client::api::LogQuery;

use crate::{
    common::{self, eventually, small_config},
    containers::{run, support::*},
};

struct Disk {
    image: PathBuf,
    root: PathBuf,
}

impl Disk {
    fn new(scratch: &Scratch) -> Self {
        let disk = Self { image: scratch.path("image"), root: scratch.path("disk") };
        fs::create_dir(&disk.root).unwrap();
        fs::File::create(&disk.image).unwrap().set_len(64 << 20).unwrap();
        run(Command::new("mkfs.ext4").arg("-q").arg(&disk.image));
        disk.mount();
        disk
    }

    fn mount(&self) {
        run(Command::new("mount").args(["-o", "loop"]).arg(&self.image).arg(&self.root));
    }

    /// Mounts a copy of what has reached the device, since other tests' tasks may hold the mount.
    fn cut_power(&self) {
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
