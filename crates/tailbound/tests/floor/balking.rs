//! The floor when the kernel refuses a write, or makes it wait.
//!
//! Each test has a mount namespace of its own, which its cluster inherits, and mounts something
//! over a job's control files there.

use std::{collections::BTreeSet, fs::File, path::PathBuf};

use rustix::{
    fs::{CWD, Mode},
    mount::{self, MountFlags, MountPropagationFlags, UnmountFlags},
    thread::UnshareFlags,
};

use super::*;

/// `None` for a user who may not mount, or has no cgroups. Gives the job that is bound by CPU too.
async fn start_with_own_mounts() -> Option<(Rig, u32)> {
    // SAFETY: only the mount namespace is unshared, not the table of descriptors.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.ok()?;
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
    let rig = Rig::start().await;
    let job = rig.cpu_job().await;
    (!job_files(job, FREEZERS).is_empty()).then_some((rig, job))
}

const FREEZERS: [&str; 2] = ["cgroup.freeze", "freezer.state"];
const QUOTAS: [&str; 2] = ["cpu.max", "cpu.cfs_quota_us"];

/// Each once, although several hierarchies may lead to it: covers on top of each other come off together.
fn job_files(pid: u32, names: [&str; 2]) -> BTreeSet<PathBuf> {
    let of_job = |file: &PathBuf| {
        file.parent().unwrap().file_name().unwrap().to_str().unwrap().starts_with("job-")
    };
    names.iter().flat_map(|name| setting_files(pid, name)).filter(of_job).collect()
}

/// Covers a control file until it is dropped.
struct Cover {
    file: PathBuf,
    pipe: Option<(PathBuf, tempfile::TempDir)>,
}

impl Cover {
    /// Every write fails.
    fn refusing(file: PathBuf) -> Self {
        mount::mount_bind(&file, &file).unwrap();
        mount::mount_remount(&file, MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        Self { file, pipe: None }
    }

    /// Whoever opens it waits, as if for a lock.
    fn blocking(file: PathBuf) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let pipe = dir.path().join("pipe");
        rustix::fs::mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        mount::mount_bind(&pipe, &file).unwrap();
        Self { file, pipe: Some((pipe, dir)) }
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        mount::unmount(&self.file, UnmountFlags::DETACH).unwrap();
        if let Some((pipe, _)) = &self.pipe {
            File::options().read(true).write(true).open(pipe).unwrap();
        }
    }
}

fn cover(pid: u32, names: [&str; 2], how: fn(PathBuf) -> Cover) -> Vec<Cover> {
    job_files(pid, names).into_iter().map(how).collect()
}

async fn gauge_reaches(rig: &Rig, name: &str, wanted: fn(f64) -> bool) {
    let (url, name) =
        (rig.cluster.node("host-1").metrics.as_ref(), format!("tailbound_agent_{name} "));
    let client = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let reached = async || {
        let text = client.get(url.unwrap()).send().await.ok()?.text().await.ok()?;
        let value = text.lines().find_map(|line| line.strip_prefix(&name))?;
        wanted(value.parse().unwrap()).then_some(())
    };
    common::eventually(&format!("a change in {name}"), reached).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_limits_are_shown_and_are_set_once_the_kernel_takes_them() {
    let Some((rig, job)) = start_with_own_mounts().await else { return };
    let covers = cover(job, QUOTAS, Cover::refusing);
    set_delay(rig.service, DELAY, None).unwrap();
    sleep(TWO_WINDOWS + DEADLINE).await;
    drop(covers);
    common::eventually("the quota to be set", async || has_quota(job).then_some(())).await;

    let covers = [QUOTAS, FREEZERS].map(|names| cover(job, names, Cover::refusing));
    set_delay(rig.service, Duration::ZERO, None).unwrap();
    gauge_reaches(&rig, "throttle", |depth| depth == 0.0).await;
    gauge_reaches(&rig, "unapplied_limits", |count| count > 0.0).await;
    drop(covers);
    let free = async || (thawed_share(job).await == 1.0 && !has_quota(job)).then_some(());
    common::eventually("the job to be let go", free).await;
    gauge_reaches(&rig, "unapplied_limits", |count| count == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_waits_does_not_delay_the_keeper() {
    let Some((mut rig, job)) = start_with_own_mounts().await else { return };
    let free = async || (thawed_share(job).await == 1.0).then_some(());
    common::eventually("the job to be free", free).await;
    let above_the_task = |file: &PathBuf| !file.to_str().unwrap().contains("/task-");
    let files = FREEZERS.iter().flat_map(|name| setting_files(job, name)).filter(above_the_task);
    let _covers = Vec::from_iter(BTreeSet::from_iter(files).into_iter().map(Cover::blocking));
    rig.cluster.kill("host-1").unwrap();
    sleep(DEADLINE - STRETCH).await;
    let running = share_of_stretch(|| !is_stopped(job)).await;
    assert!(running <= ABOUT_HALF, "it could run for {running} of the time");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_waits_does_not_delay_the_floor() {
    let Some((mut rig, job)) = start_with_own_mounts().await else { return };
    let covers = cover(job, FREEZERS, Cover::blocking);
    set_delay(rig.service, DELAY, None).unwrap();
    sleep(TWO_WINDOWS + DEADLINE - STRETCH).await;
    let running = share_of_stretch(|| !is_stopped(job)).await;
    assert!(running <= ABOUT_HALF, "it could run for {running} of the time");
    gauge_reaches(&rig, "unapplied_limits", |count| count > 0.0).await;

    let halted = async || {
        rig.cluster.resume("host-1").unwrap();
        sleep(Duration::from_millis(30)).await;
        rig.cluster.pause("host-1").unwrap();
        sleep(Duration::from_millis(20)).await;
        is_stopped(job).then_some(())
    };
    common::eventually("the agent to pause with the job stopped", halted).await;
    rig.cluster.kill("host-1").unwrap();
    drop(covers);
    let moving = async || rig.speeds().await.iter().all(|&speed| speed > 0.0).then_some(());
    common::eventually("no job to be left stopped", moving).await;
}
