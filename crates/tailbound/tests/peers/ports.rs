//! What is counted at a task's ports, and what is said where that falls short. Needs root, Python and Redis.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::LatencyQuery;
use tailbound_devcluster::Cluster;

use crate::{
    common::{self, eventually},
    python::PYTHON,
};

/// Whether any answer came.
fn ask(address: &str, request: &str) -> bool {
    let Ok(mut stream) = TcpStream::connect(address) else { return false };
    stream.write_all(request.as_bytes()).is_ok()
        && stream.read_to_end(&mut Vec::new()).is_ok_and(|n| n > 0)
}

/// A job's requests so far, and the failed ones, once there are `least`.
async fn counted(cluster: &Cluster, job: &str, least: u64) -> (u64, u64) {
    eventually(&format!("{least} requests of {job}"), async || {
        let query = LatencyQuery {
            from: Some(tailbound_transport::clock::wall().seconds() - 300.0),
            ..Default::default()
        };
        let windows = cluster.client().latency(job, query).await.ok()?;
        let totals = windows.iter().fold((0, 0), |sum, it| (sum.0 + it.count, sum.1 + it.errors));
        (totals.0 >= least).then_some(totals)
    })
    .await
}

async fn says(cluster: &Cluster, job: &str, words: &str, mut meanwhile: impl FnMut()) {
    eventually(&format!("{job} to say {words:?}"), async || {
        meanwhile();
        let shown = serde_json::to_string(&cluster.client().job(job).await.ok()?).unwrap();
        shown.contains(words).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reserved_jobs_requests_and_refusals_count_and_its_health_checks_do_not() {
    let cluster = common::start(common::small_config(1)).await;
    let job = r#"name = "cache"
                 class = "reserved"
                 command = ["sh", "-c", "redis-server --port $PORT --save ''; sleep 1000"]
                 ready = { tcp = true, interval = "100ms" }"#;
    common::submit(&cluster, job).await;
    let task = common::ready_tasks(&cluster, "cache", 1).await.remove(0);
    let (address, shell) = (task.address.unwrap(), task.pid.unwrap());
    assert!((0..20).all(|_| ask(&address, "*1\r\n$4\r\nPING\r\n*1\r\n$4\r\nQUIT\r\n")));
    assert_eq!(counted(&cluster, "cache", 40).await, (40, 0));

    let redis = std::fs::read_to_string(format!("/proc/{shell}/task/{shell}/children")).unwrap();
    kill_process(Pid::from_raw(redis.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    common::ready_tasks(&cluster, "cache", 0).await;
    assert!((0..7).all(|_| !ask(&address, "")));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(counted(&cluster, "cache", 47).await, (47, 7));
}

#[tokio::test(flavor = "multi_thread")]
async fn paths_are_excluded_without_spans_and_what_cannot_work_is_reported() {
    let cluster = common::start(common::small_config(1)).await;
    let job = |name: &str, port: &str| {
        format!(
            r#"name = "{name}"
               command = ["{PYTHON}", "-m", "http.server", "--bind", "127.0.0.1", "{port}"]
               promise = "p99 under 5 s at 100 rps"
               cpu = 0.1
               spans = {{ exclude = ["GET /health", "/helth"] }}"#
        )
    };
    common::submit(&cluster, &job("files", "${PORT}")).await;
    common::submit(&cluster, &job("astray", "0")).await;
    let address = common::ready_tasks(&cluster, "files", 1).await.remove(0).address.unwrap();
    let mut sent = 0;
    let both = || {
        assert!(
            ask(&address, "GET /health HTTP/1.0\r\n\r\n")
                && ask(&address, "GET / HTTP/1.0\r\n\r\n")
        );
        sent += 1;
    };
    says(&cluster, "files", "/helth\\\" in `spans` matches no", both).await;
    assert_eq!(counted(&cluster, "files", sent).await, (sent, 0));
    says(&cluster, "astray", "is not declared", || {}).await;
}
