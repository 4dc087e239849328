//! `rollback` and `scale` leave running what they say.

use std::{net::SocketAddr, time::Duration};

use tailbound_client::api::WatchQuery;
use tailbound_devcluster::Cluster;
use tailbound_workloads::{
    load::{Client, Plan},
    service::set_delay,
};

use crate::{
    common::{self, eventually, small_config},
    support::Scratch,
};

fn succeeds(cluster: &Cluster, line: &str) -> bool {
    cluster.command().args(line.split(' ')).output().unwrap().status.success()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_after_a_scale_or_a_restart_runs_the_earlier_program() {
    let (cluster, scratch) = (common::start(small_config(2)).await, Scratch::new());
    let program = cluster.task_program().display().to_string();
    for (job, step, count) in [("a", "scale a 2", 2), ("b", "restart b", 1)] {
        for code in ["good", "bad"] {
            let fields = format!("ready = {{ tcp = true }}\nenv = {{ CODE = '{code}' }}");
            scratch.submit(&cluster, job, &format!("exec {program} lab service"), &fields).await;
            assert!(succeeds(&cluster, &format!("wait {job}")));
        }
        assert!(succeeds(&cluster, &format!("{step} --wait")));
        assert!(succeeds(&cluster, &format!("rollback {job} --wait")));
        for task in common::ready_tasks(&cluster, job, count).await {
            let environment =
                std::fs::read(format!("/proc/{}/environ", task.pid.unwrap())).unwrap();
            assert!(String::from_utf8_lossy(&environment).contains("CODE=good"));
        }
        assert!(!succeeds(&cluster, &format!("rollback {job}")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_after_a_failed_deploy_goes_further_back_only_to_a_named_version() {
    let (cluster, scratch) = (common::start(small_config(2)).await, Scratch::new());
    let serve = format!("exec {} lab service", cluster.task_program().display());
    for (code, script) in [("old", &*serve), ("new", &serve), ("bad", "exit 1")] {
        let fields = format!("ready = {{ tcp = true }}\nenv = {{ CODE = '{code}' }}");
        scratch.submit(&cluster, "web", script, &fields).await;
        assert_eq!(succeeds(&cluster, "wait web"), code != "bad");
    }
    eventually("the automatic rollback", async || {
        (cluster.client().job("web").await.ok()?.summary.version == 4).then_some(())
    })
    .await;
    let refused = cluster.command().args(["rollback", "web"]).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("rollback web --to 1"));
    assert!(succeeds(&cluster, "rollback web --to 1 --wait"));
    let task = common::ready_tasks(&cluster, "web", 1).await.remove(0);
    let environment = std::fs::read(format!("/proc/{}/environ", task.pid.unwrap())).unwrap();
    assert!(String::from_utf8_lossy(&environment).contains("CODE=old"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scale_to_the_files_count_undoes_automatic_growth() {
    let cluster = common::start(small_config(2)).await;
    let job = "name = 'web'\npromise = 'p99 < 300ms at 2 rps'\nmax_replicas = 2\ncpu = 0.2\n\
               warmup = '1s'\nready = { tcp = true }\ncommand = ['tailbound', 'lab', 'service']";
    common::submit(&cluster, job).await;
    let first = common::ready_tasks(&cluster, "web", 1).await.remove(0);
    let address: SocketAddr = first.address.unwrap().parse().unwrap();
    // Requests pile up, at a rate that has never held.
    set_delay(address, Duration::from_millis(600), None).unwrap();
    let load = Client::start(Plan::steady(40.0, Vec::new()), vec![address]);
    common::ready_tasks(&cluster, "web", 2).await;
    drop(load);
    set_delay(address, Duration::ZERO, None).unwrap();
    let _load = Client::start(Plan::steady(5.0, Vec::new()), vec![address]);
    eventually("the breach to end", async || {
        (!cluster.client().job("web").await.ok()?.summary.over_target).then_some(())
    })
    .await;
    assert!(succeeds(&cluster, "scale web 1 --wait"));
    let listed = cluster.client().endpoints("web", WatchQuery::default()).await.unwrap();
    assert_eq!(Vec::from_iter(listed.endpoints.iter().map(|it| it.task)), [first.id]);
    assert_eq!(cluster.client().job("web").await.unwrap().summary.wanted, 1);
}
