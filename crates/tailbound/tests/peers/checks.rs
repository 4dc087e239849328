//! `ready` checks over TLS and gRPC against real servers, and the rollouts that rest on them.

use std::{fs, time::Duration};

use tailbound_client::api::{Rollout, RolloutState, WatchQuery};
use tailbound_devcluster::Cluster;
use tailbound_transport::https;
use tempfile::TempDir;

use crate::{
    common::{self, eventually, small_config},
    python::{self, PYTHON},
};

/// The server's folder, and its certificate, which no agent has reason to trust.
fn install() -> (TempDir, String) {
    let folder = python::install("secure.py");
    let keys = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(folder.path().join("cert.pem"), keys.cert.pem()).unwrap();
    fs::write(folder.path().join("key.pem"), keys.signing_key.serialize_pem()).unwrap();
    (folder, keys.cert.pem())
}

async fn trouble(cluster: &Cluster, job: &str, text: &str) {
    eventually(text, async || {
        let task = cluster.client().job(job).await.ok()?.tasks.pop()?;
        (!task.ready && task.reason?.contains(text)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grpc_check_follows_the_standard_health_service() {
    let (cluster, (folder, _)) = (common::start(small_config(1)).await, install());
    let path = folder.path().display();
    for (name, check) in [
        ("plain", "grpc = true"),
        ("secure", "grpc = true, tls = true, port = 'tls'"),
        ("cart", "grpc = true, service = 'shop.Cart'"),
        ("typo", "grpc = true, service = 'shop.Kart'"),
    ] {
        let job = format!(
            "name = '{name}'\ncpu = 0.1\ncommand = ['{PYTHON}', '{path}/secure.py', 'grpc']\n\
             ports = {{ tls = 0 }}\nenv = {{ OPEN = '{path}/open' }}\nready = {{ {check} }}"
        );
        common::submit(&cluster, &job).await;
    }
    common::ready_tasks(&cluster, "plain", 1).await;
    common::ready_tasks(&cluster, "secure", 1).await;
    trouble(&cluster, "typo", "does not know the service").await;
    trouble(&cluster, "cart", "NOT_SERVING").await;
    fs::write(folder.path().join("open"), "").unwrap();
    common::ready_tasks(&cluster, "cart", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_that_fails_inside_tls_does_not_replace_one_that_works() {
    let (cluster, (folder, certificate)) = (common::start(small_config(2)).await, install());
    let submit = async |status: u16, fields: &str| {
        let job = format!(
            "name = 'web'\npromise = 'p99 under 2 s at 10 rps'\ncpu = 0.2\nwarmup = '1s'\n\
             command = ['{PYTHON}', '{}/secure.py']\nenv = {{ STATUS = '{status}' }}\n{fields}",
            folder.path().display()
        );
        common::submit(&cluster, &job).await.version
    };
    let end_of = async |version| {
        let is_over = |it: &Rollout| it.version == version && it.state != RolloutState::InProgress;
        let rollout = async || cluster.client().job("web").await.ok()?.rollout.filter(is_over);
        eventually("the rollout's end", rollout).await
    };
    let client = https::client(Some(&certificate)).unwrap().build().unwrap();
    let traffic = async {
        loop {
            let listed = cluster.client().endpoints("web", WatchQuery::default()).await;
            for endpoint in listed.into_iter().flat_map(|it| it.endpoints) {
                drop(client.get(format!("https://{}/", endpoint.address)).send().await);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let deploys = async {
        end_of(submit(200, "ready = { tcp = true }").await).await;
        let first = common::ready_tasks(&cluster, "web", 1).await.remove(0).id;
        let reason = end_of(submit(500, "ready = { tcp = true }").await).await.reason;
        assert!(reason.as_ref().is_some_and(|it| it.contains("seen to succeed")), "{reason:?}");
        assert_eq!(common::ready_tasks(&cluster, "web", 1).await[0].id, first);

        submit(500, "ready = { https = '/' }").await;
        trouble(&cluster, "web", "GET / answered 500").await;
        assert_eq!(common::ready_tasks(&cluster, "web", 1).await[0].id, first);
        for (status, fields) in [(204, "ready = { https = '/' }"), (201, "allow_unverified = true")]
        {
            assert_eq!(end_of(submit(status, fields).await).await.state, RolloutState::Complete);
        }
    };
    tokio::select! { () = deploys => {}, () = traffic => {} }
}
