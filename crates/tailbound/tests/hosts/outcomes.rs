//! Every wait reports the servers' verdict on the work that it began with.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::{HostState, OutcomeQuery, OutcomeState};
use tailbound_model::TaskState;

use crate::{
    common::{self, cli::run, small_config},
    support::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn wait_reports_a_failed_or_skipped_run_though_a_changed_file_has_succeeded_since() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let (jobs, gate) = (scratch.path(""), scratch.path("gate"));
    let script = format!("until [ -e {} ]; do sleep 0.1; done; test $DAY = tue", gate.display());
    for (name, more) in [("extract", ""), ("load", "after = ['extract']")] {
        let job = format!(
            "name = '{name}'\ncommand = ['sh', '-c', '{script}']\ntasks = 1\ncpu = 0.1\n\
             retries = 0\nenv.DAY = '${{DAY}}'\n{more}"
        );
        std::fs::write(scratch.path(&format!("{name}.toml")), job).unwrap();
    }
    let tailbound = |line: &str| run(cluster.command(), line, "");
    tailbound(&format!("run {} --set DAY=mon", jobs.display())).exits(0);
    let waits = ["extract", "load"].map(|job| {
        let mut wait =
            cluster.command().args(["wait", job]).stderr(Stdio::piped()).spawn().unwrap();
        // Its first word of progress shows that it has looked.
        let mut progress = BufReader::new(wait.stderr.take().unwrap()).lines();
        progress.find(|line| line.as_ref().unwrap().contains("s  ")).unwrap().unwrap();
        kill_process(Pid::from_child(&wait), Signal::STOP).unwrap();
        (wait, progress)
    });
    scratch.touch("gate");
    let monday = tailbound("wait load --run 1");
    let tuesday = tailbound(&format!("run {} --set DAY=tue --wait", jobs.display()));
    let codes = waits.map(|(mut wait, _progress)| {
        kill_process(Pid::from_child(&wait), Signal::CONT).unwrap();
        wait.wait().unwrap().code()
    });
    monday.exits(4);
    tuesday.exits(0);
    assert_eq!(codes, [Some(4); 2]);
    let extract = tailbound("status extract --json").json();
    assert_eq!((&extract["version"], &extract["runs"][0]["state"]), (&1.into(), &"failed".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_passes_a_version_that_dies_seconds_after_each_start() {
    let cluster = common::start(small_config(1)).await;
    let job = "name = 'web'\ncommand = ['sh', '-c', 'sleep 4; exit 1']\ncpu = 0.1";
    common::submit(&cluster, job).await;
    std::thread::scope(|scope| {
        for line in ["apply - --wait --timeout 2m", "wait web --timeout 2m"] {
            let command = cluster.command();
            scope.spawn(move || run(command, line, job).exits(4).says("`tailbound logs web`"));
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_waits_for_a_replica_that_was_given_up_with_its_host() {
    let (cluster, scratch) = (common::start(small_config(2)).await, Scratch::new());
    scratch.submit(&cluster, "web", "exec sleep 600", "require.host = 'host-2'").await;
    let pid = ready_task(&cluster, "web").await.pid.unwrap();
    cluster.pause("host-2").unwrap();
    task_in(&cluster, "web", TaskState::Lost).await;
    run(cluster.command(), "stop web --wait --timeout 2m", "").exits(3);
    let query = OutcomeQuery { stop: Some(true), ..Default::default() };
    let answer = cluster.client().outcome("web", query).await.unwrap();
    assert_eq!((answer.state, answer.query()), (OutcomeState::Unknown, query));
    assert!(answer.message.contains("may still run on host-2") && is_alive(pid), "{answer:?}");
    cluster.resume("host-2").unwrap();
    common::eventually("the host's return", async || {
        (cluster.client().host("host-2").await.ok()?.state == HostState::Ready).then_some(())
    })
    .await;
    run(cluster.command(), "stop web --wait --timeout 2m", "").exits(0);
    assert!(!is_alive(pid));
}
