//! The host that holds the store. Its disks can fill, and it can lose power as a whole.

use std::{fs, path::Path, slice};

use anyhow::{Result, ensure};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use super::{disks::Disk, execute, network::Network, rig::Rig};
use crate::{
    history::{Entry, Request},
    record::{Api, DEPOT},
    sleep,
};

/// Not under `/dev/shm`, of which each task has its own.
const FOLDER: &str = "/run/tailbound-depot";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Well past the 4 s after which the host is given no work.
const FULL_SECONDS: f64 = 8.0;
const DYING_SECONDS: usize = 30;

pub struct Depot {
    pub name: String,
    /// For its tasks, its volumes and its key.
    disks: [Disk; 3],
}

impl Depot {
    pub fn create(name: &str, data_dir: &Path) -> Result<Self> {
        fs::create_dir_all(FOLDER)?;
        execute("mount", ["-t", "tmpfs", "-o", "mode=755", "--make-shared", "depot", FOLDER])?;
        fs::write(format!("{FOLDER}/boot"), fs::read(BOOT_ID)?)?;
        let disk = |part| Disk::create(&format!("{name}-{part}"), &Path::new(FOLDER).join(part));
        let disks = [disk("tasks")?, disk("volumes")?, Disk::create(name, data_dir)?];
        Ok(Self { name: name.to_owned(), disks })
    }

    /// Shows its agent a boot id of its own, which changes when the power fails.
    pub fn prefix() -> [String; 7] {
        let script = format!("mount --bind {FOLDER}/boot {BOOT_ID} && exec \"$@\"");
        ["unshare", "--mount", "--propagation=slave", "sh", "-c", &script, "sh"].map(str::to_owned)
    }

    pub fn flags() -> Vec<String> {
        vec![
            format!("--label={}={}", DEPOT.0, DEPOT.1),
            format!("--task-dir={FOLDER}/tasks"),
            format!("--volume-dir={FOLDER}/volumes"),
        ]
    }

    /// Gives the number of its processes.
    fn signal_all(&self, signal: Signal) -> Result<usize> {
        let processes = Network::processes(&self.name)?.into_iter();
        Ok(processes.filter(|pid| kill_process(*pid, signal).is_ok()).count())
    }
}

impl Drop for Depot {
    /// The cluster's own clean-up sees the machine's boot id, and would take these for strangers.
    fn drop(&mut self) {
        // If this fails, so does that clean-up, which says so.
        let _ = self.signal_all(Signal::KILL);
    }
}

fn new_boot() -> Result<()> {
    Ok(fs::write(format!("{FOLDER}/boot"), fs::read("/proc/sys/kernel/random/uuid")?)?)
}

/// Kills the agent, the keeper and the tasks, and drops whatever they wrote without syncing it.
pub async fn cut_power(rig: &mut Rig) -> Result<()> {
    // None of them may live to see the disks fail. The second pass is for children of the first's.
    rig.depot.signal_all(Signal::STOP)?;
    rig.depot.signal_all(Signal::STOP)?;
    rig.depot.disks.iter().try_for_each(Disk::cut_power)?;
    rig.kill(slice::from_ref(&rig.depot.name.clone()))?;
    for second in 0.. {
        let living = rig.depot.signal_all(Signal::KILL)?;
        sleep(1.0).await;
        if living == 0 {
            break;
        }
        ensure!(second < DYING_SECONDS, "{living} of the depot's processes will not die");
    }
    new_boot()?;
    rig.depot.disks.iter().try_for_each(Disk::restore_power)
}

/// Keeps the task disk full through `meanwhile`, and until the cluster has noticed a batch task's
/// end there and restarted a replica.
pub async fn fill_disk(
    rig: &mut Rig,
    api: &Api,
    meanwhile: impl AsyncFnOnce(&mut Rig) -> Result<()>,
) -> Result<()> {
    let name = format!("full-{}", api.journal.now() as u64);
    let [batch, replica] = ["tasks", "replicas"].map(|count| {
        Request::submit(json!({
            "name": format!("{name}-{count}"), "command": ["sleep", "4"], count: 1,
            "cpu": 0.001, "memory": "16MiB", "require": { "host": rig.depot.name },
        }))
    });
    let has_run =
        |job: &Value| (job["counts"]["running"] == 1 || job["state"] == "succeeded").then_some(());
    for job in [&replica, &batch] {
        api.in_time(&job.path, api.settle(job)).await?;
    }
    for job in [&replica, &batch] {
        api.poll("a task to start on the depot", None, &job.path, has_run).await?;
    }
    let restarts = |job: &Value| job["tasks"][0]["restarts"].as_u64();
    let before = api.poll("a replica's restarts", None, &replica.path, restarts).await?;

    let ballast = rig.depot.disks[0].fill()?;
    let since = api.journal.now();
    let keep_full = async {
        loop {
            sleep(0.05).await;
            Disk::top_up(&ballast)?;
        }
    };
    let watch = async {
        tokio::join!(meanwhile(rig), sleep(FULL_SECONDS)).0?;
        let has_ended = |job: &Value| (job["state"] == "succeeded").then_some(());
        let is_restarted = |job: &Value| restarts(job).filter(|now| *now > before);
        // Giving up is logged.
        let _ =
            api.poll("an exit on a full disk to be noticed", None, &batch.path, has_ended).await;
        let _ = api.poll("a restart on a full disk", None, &replica.path, is_restarted).await;
        anyhow::Ok(())
    };
    tokio::select! {
        outcome = keep_full => return outcome,
        outcome = watch => outcome?,
    }
    api.journal.log(Entry::FullDisk { since });
    drop(ballast);
    api.in_time(&name, api.settle(&Request::stop(&format!("{name}-replicas")))).await.map(drop)
}

/// Gives the order `drain` or `undrain`.
pub async fn order(api: &Api, host: &str, order: &str) -> Result<()> {
    let request = Request::post(format!("/v1/hosts/{host}/{order}"), api.journal.now().to_string());
    let outcome = api.in_time(order, api.settle(&request)).await?;
    ensure!(outcome.success().is_some(), "{order} gave {outcome:?}");
    Ok(())
}
