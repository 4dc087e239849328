//! The work that a cluster does beside its services: on every host, and on a schedule.

use std::collections::BTreeMap;

use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, cli::run, eventually, small_config},
    support::*,
};

/// The process of each host's replica, once there are `count`.
async fn shippers(cluster: &Cluster, count: usize) -> BTreeMap<String, u32> {
    let tasks = common::ready_tasks(cluster, "logs", count).await;
    tasks.iter().map(|task| (task.host.as_ref().unwrap().to_string(), task.pid.unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_on_every_host_leaves_a_drained_one_and_keeps_its_other_processes() {
    let agent_args = vec!["--drain-delay=200ms".into()];
    let cluster = common::start(Config { agent_args, ..small_config(3) }).await;
    let tailbound = |line: &str| run(cluster.command(), line, "");
    let job = "name = 'logs'\ncommand = ['sleep', '1000']\nevery_host = true\ncpu = 0.05\nmemory = '16MiB'";
    common::submit(&cluster, job).await;
    for host in ["host-1", "host-2"] {
        let mut before = shippers(&cluster, 3).await;
        assert!(before.keys().eq(["host-1", "host-2", "host-3"]));
        tailbound(&format!("host drain {host} --wait")).exits(0);
        until_dead(before.remove(host).unwrap()).await;
        assert_eq!(shippers(&cluster, 2).await, before);
        tailbound(&format!("host undrain {host}")).exits(0);
        let after = shippers(&cluster, 3).await;
        assert!(before.iter().all(|(host, pid)| after[host] == *pid && is_alive(*pid)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metrics_tell_a_scheduled_jobs_last_failure_from_its_last_success() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let job = format!(
        "name = 'backup'\ncommand = ['test', '-e', '{}']\ntasks = 1\ncpu = 0.1\nmemory = '16MiB'\n\
         schedule = '0 0 29 2 *'\ntime_zone = 'Asia/Kolkata'",
        scratch.path("mended").display()
    );
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let [(_, address), (_, token), _] = cluster.environment();
    let times = async || {
        let answer = http.get(format!("{address}/metrics")).bearer_auth(&token).send().await;
        let text = answer.ok()?.text().await.ok()?;
        let time = |name| {
            let series =
                format!("tailbound_schedule_{name}_timestamp_seconds{{service=\"backup\"}} ");
            text.lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok())
        };
        Some([time("last_success")?, time("last_failure")?, time("next_run")?])
    };
    run(cluster.command(), "apply -", &job).exits(0);
    let [succeeded, failed, next] = eventually("the metrics", &times).await;
    assert_eq!((succeeded, failed, next % 86_400.0), (0.0, 0.0, 18.5 * 3600.0));

    run(cluster.command(), "run - --wait", &job).exits(4);
    let [succeeded, failed, _] = eventually("the metrics", &times).await;
    assert!(succeeded == 0.0 && failed > 0.0);
    scratch.touch("mended");
    run(cluster.command(), "run - --wait", &job).exits(0);
    let [succeeded, still, _] = eventually("the metrics", &times).await;
    assert!(succeeded > failed && still == failed);
}
