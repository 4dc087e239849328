//! The CPU weights that the kernel holds.

use std::fs;

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// The CPU weight of the process's task, in cores, if the task has a cgroup.
fn weight_of(pid: u32) -> Option<f64> {
    weight_at(pid, ".")
}

/// The same for the cgroup at `way` from the task's.
fn weight_at(pid: u32, way: &str) -> Option<f64> {
    let read = |path: String| fs::read_to_string(path).ok()?.trim().parse::<f64>().ok();
    let groups = fs::read_to_string(format!("/proc/{pid}/cgroup")).ok()?;
    let mut paths = groups.lines().filter_map(|line| line.splitn(3, ':').nth(2));
    paths.find_map(|path| {
        let v1 = read(format!("/sys/fs/cgroup/cpu{path}/{way}/cpu.shares")).map(|it| it / 1024.0);
        let v2 = read(format!("/sys/fs/cgroup{path}/{way}/cpu.weight")).map(|it| it / 100.0);
        v1.or(v2).filter(|_| path.contains("/task-"))
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reserved_task_yields_only_while_it_uses_more_than_it_reserved() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script =
        "until [ -e $S/spin ]; do sleep 0.5; done; until [ -e $S/rest ]; do :; done; sleep 600";
    scratch.submit(&cluster, "cache", script, "class = 'reserved'").await;
    let pid = ready_task(&cluster, "cache").await.pid.unwrap();
    // A user who may not make cgroups has no weights.
    let Some(_) = weight_of(pid) else { return assert!(!is_root()) };
    let weighs = async |what, cores: std::ops::Range<f64>| {
        eventually(what, async || weight_of(pid).filter(|it| cores.contains(it))).await
    };
    weighs("the weight of its reservation", 0.09..0.11).await;
    scratch.touch("spin");
    weighs("a lower weight", 0.0..0.02).await;
    scratch.touch("rest");
    weighs("its weight to return", 0.09..0.11).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_jobs_weigh_their_shares_only_while_teams_share_the_host() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    cluster.client().set_team("ads", Default::default()).await.unwrap();
    scratch.submit(&cluster, "rest", "sleep 600", "tasks = 1").await;
    scratch.submit(&cluster, "rest", "sleep 600", "tasks = 1\nteam = 'ads'").await;
    let pid = task_where(&cluster, "rest", |task| task.pid.is_some()).await.pid.unwrap();
    let Some(_) = weight_of(pid) else { return assert!(!is_root()) };
    eventually("its share", async || weight_at(pid, "..").filter(|it| *it < 0.5)).await;
    cluster.client().stop("ads/rest").await.unwrap();
    eventually("the usual weight", async || weight_at(pid, "..").filter(|it| *it == 1.0)).await;
}
