//! Best-effort work with very many processes.

use std::{fs, time::Duration};

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::{
    common::{self, small_config},
    support::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn they_leave_the_agent_most_of_its_open_files() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "first", "exec sleep 600", "class = 'reserved'").await;
    let keeper = keeper_of(&ready_task(&cluster, "first").await);
    let agent: i32 = status(keeper, "PPid").unwrap().parse().unwrap();
    let limit = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Pid::from_raw(agent), Resource::Nofile, limit).unwrap();
    let script = "for n in $(seq 450); do sleep 600 & done; echo started; wait";
    scratch.submit(&cluster, "crowd", script, "tasks = 1\nmemory = '512MiB'").await;
    logs_with(&cluster, "crowd", "started").await;
    for _ in 0..30 {
        let open = fs::read_dir(format!("/proc/{agent}/fd")).unwrap().count();
        assert!(open < 200, "{open}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn together_they_may_have_half_of_the_machines_process_ids_at_most() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let lacks = cluster.client().hosts().await.unwrap().hosts.remove(0).missing_controls;
    if !is_root() || lacks.iter().any(|control| control.contains("process limits")) {
        return;
    }
    scratch.submit(&cluster, "batch", "exec sleep 600", "max_processes = 4194304").await;
    let pid = ready_task(&cluster, "batch").await.pid.unwrap();
    let groups = fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap();
    let v1 = groups.lines().find_map(|line| Some(format!("pids{}", line.split_once(":pids:")?.1)));
    let task = v1.or_else(|| Some(groups.split_once("0::")?.1.trim().into())).unwrap();
    let number = |file: &str| fs::read_to_string(file).unwrap().trim().parse::<u64>().unwrap();
    let class = number(&format!("/sys/fs/cgroup/{task}/../../pids.max"));
    assert!((1..=number("/proc/sys/kernel/pid_max") / 2).contains(&class), "{class}");
    assert!(number(&format!("/sys/fs/cgroup/{task}/pids.max")) < class, "one may take all");

    // As if far more ids had been free when it started.
    let limits = ["pids.max", "../pids.max"].map(|file| format!("/sys/fs/cgroup/{task}/{file}"));
    limits.iter().for_each(|file| fs::write(file, "4194304").unwrap());
    scratch.submit(&cluster, "later", "exec sleep 600", "").await;
    ready_task(&cluster, "later").await;
    let class = number(&format!("/sys/fs/cgroup/{task}/../../pids.max"));
    assert!(limits.iter().any(|file| number(file) < class), "the older one may take all");
}
