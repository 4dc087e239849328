//! The three outcomes of a write, while servers die and pause.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rustix::process::Signal;
use tailbound_devcluster::Config;
use tokio::task::JoinSet;

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
    job_names, ranked_servers,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_leader_costs_no_job_and_restarts_no_task() {
    let mut cluster = common::start(Config { hosts: 2, ..common::config() }).await;
    let servers = ranked_servers(&cluster).await;
    let survivor = Api::of(&cluster, &servers[1]);
    let service = r#"{"command": ["sleep", "600"], "promise": "p99 < 25ms at 10 rps", "cpu": 0.1,
                      "replicas": 2}"#;
    survivor.until(200, "PUT /v1/jobs/before", service).await;
    let before = common::ready_tasks(&cluster, "before", 2).await;
    survivor.until(200, "PUT /v1/jobs/last-moment", service).await;

    cluster.kill(&servers[0]).unwrap();

    survivor.until(200, "PUT /v1/jobs/after", service).await;
    common::ready_tasks(&cluster, "last-moment", 2).await;
    common::ready_tasks(&cluster, "after", 2).await;
    assert_eq!(job_names(&survivor).await, ["after", "before", "last-moment"]);
    assert_eq!(common::ready_tasks(&cluster, "before", 2).await, before);
    for task in before {
        assert!(std::path::Path::new(&format!("/proc/{}", task.pid.unwrap())).exists());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_server_refuses_reads_and_writes_and_never_applies_them() {
    let cluster = hollow_cluster(3, 1).await;
    for alone in 0..2 {
        let servers = ranked_servers(&cluster).await;
        let api = Api::of(&cluster, &servers[alone]);
        let others = servers.iter().filter(|server| **server != servers[alone]);
        others.clone().for_each(|server| cluster.pause(server).unwrap());

        let began = Instant::now();
        let (write, read) =
            tokio::join!(api.call("PUT /v1/jobs/no", SERVICE), api.call("GET /v1/jobs", ""));
        assert_eq!((write.status, read.status), (503, 503), "{write:?} {read:?}");
        assert!(began.elapsed() < Duration::from_secs(5));
        let metrics = api.call("GET /metrics", "").await.body.to_string();
        assert!(metrics.contains("server_has_quorum 0") && !metrics.contains("tailbound_hosts"));

        others.for_each(|server| cluster.resume(server).unwrap());
        api.until(200, "PUT /v1/jobs/yes", SERVICE).await;
        assert_eq!(job_names(&api).await, ["yes"]);
    }
}

/// Submits one new job after another, and returns each one's status.
async fn keep_writing(api: Api, client: usize, progress: Arc<Progress>) -> Vec<(String, u16)> {
    let job = r#"{"command": ["x"], "class": "reserved", "cpu": 0.01, "memory": "8MiB"}"#;
    let mut outcomes = Vec::new();
    while !progress.stop.load(Relaxed) {
        let name = format!("c{client}-{}", outcomes.len());
        let status = api.call(&format!("PUT /v1/jobs/{name}"), job).await.status;
        outcomes.push((name, status));
        if status == 200 {
            progress.accepted.fetch_add(1, Relaxed);
        } else {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    outcomes
}

#[derive(Default)]
struct Progress {
    accepted: AtomicUsize,
    stop: AtomicBool,
}

impl Progress {
    async fn more(&self) {
        let goal = self.accepted.load(Relaxed) + 100;
        let reached = async || (self.accepted.load(Relaxed) >= goal).then_some(());
        common::eventually("more accepted writes", reached).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_stays_true_while_leaders_die_and_pause_in_mid_write() {
    let mut cluster = hollow_cluster(3, 20).await;
    let progress = Arc::new(Progress::default());
    let writer = |client: usize| {
        let api = Api::of(&cluster, &format!("server-{}", client % 3 + 1));
        tokio::spawn(keep_writing(api, client, progress.clone()))
    };
    let writers: Vec<_> = (0..6).map(writer).collect();
    for _ in 0..2 {
        progress.more().await;
        let leader = ranked_servers(&cluster).await.remove(0);
        cluster.pause(&leader).unwrap();
        progress.more().await;
        cluster.resume(&leader).unwrap();
        progress.more().await;
        let leader = ranked_servers(&cluster).await.remove(0);
        cluster.kill(&leader).unwrap();
        progress.more().await;
        cluster.restart(&leader).unwrap();
        Api::of(&cluster, &leader).until(200, "GET /v1/cluster", "").await;
    }
    progress.stop.store(true, Relaxed);

    let mut outcomes = BTreeMap::new();
    for writer in writers {
        outcomes.extend(writer.await.unwrap());
    }
    let jobs = cluster.client().jobs().await.unwrap();
    for (name, status) in outcomes {
        let exists = jobs.iter().any(|job| job.name.as_str() == name);
        assert!([0, 504].contains(&status) || exists == (status == 200), "{name} got {status}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_told_to_stop_in_mid_plan_does_not_panic() {
    let mut cluster = hollow_cluster(3, 300).await;
    let deploy = async |api: Api, job: usize, replicas: u32| {
        for version in 0.. {
            let body = serde_json::json!({
                "command": ["x", version.to_string()], "class": "reserved", "replace": "start-first",
                "cpu": 0.01, "memory": "8MiB", "replicas": replicas,
            });
            if api.call(&format!("PUT /v1/jobs/job-{job}"), &body.to_string()).await.status == 0 {
                return;
            }
        }
    };
    for _ in 0..6 {
        let leader = ranked_servers(&cluster).await.remove(0);
        let api = Api::of(&cluster, &leader);
        let sizes = [2000, 250, 250, 250].into_iter().enumerate().cycle().take(40);
        let deploys: JoinSet<_> = sizes.map(|(job, size)| deploy(api.clone(), job, size)).collect();
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.signal(&leader, Signal::TERM).unwrap();
        let ended = common::eventually("the server to stop", async || cluster.reap().pop()).await;
        deploys.join_all().await;
        assert!(ended.1.success() && !cluster.log(&leader).contains("panicked"), "{:?}", ended.1);
        cluster.restart(&leader).unwrap();
        api.until(200, "GET /v1/cluster", "").await;
    }
}
