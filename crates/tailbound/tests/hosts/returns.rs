//! What is listed as replicas die on hosts that are silent, and as those hosts return.

use std::time::Duration;

use tailbound_client::api::{Endpoint, HostState, WatchQuery};
use tailbound_devcluster::Cluster;

use crate::{
    common::{self, eventually, small_config},
    support::{Scratch, keeper_of, kill, ready_task, settle},
};

async fn listed(cluster: &Cluster) -> Vec<Endpoint> {
    cluster.client().endpoints("web", WatchQuery::default()).await.unwrap().endpoints
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_gets_no_empty_list_when_the_only_heard_replica_exits() {
    let cluster = common::start(small_config(4)).await;
    let job = "name = 'web'\npromise = 'p99 < 1s at 10 rps'\nreplicas = 2\ncpu = 0.1\n\
               ready = { http = '/ready' }\ncommand = ['tailbound', 'lab', 'service']";
    common::submit(&cluster, job).await;
    let quiet = common::ready_tasks(&cluster, "web", 2).await.remove(0);
    let host = quiet.host.unwrap();
    for _ in 0..3 {
        eventually("two endpoints", async || (listed(&cluster).await.len() == 2).then_some(()))
            .await;
        let other = common::ready_tasks(&cluster, "web", 2).await.remove(1);
        cluster.pause(host.as_str()).unwrap();
        let before = eventually("the withdrawal", async || {
            let answer = cluster.client().endpoints("web", WatchQuery::default()).await.ok()?;
            (answer.endpoints.len() == 1).then_some(answer)
        })
        .await;
        let query = WatchQuery { tag: Some(before.tag), ..WatchQuery::default() };
        let (next, ()) =
            tokio::join!(cluster.client().endpoints("web", query), kill(other.pid.unwrap()));
        assert_eq!(Vec::from_iter(next.unwrap().endpoints.iter().map(|it| it.task)), [quiet.id]);
        cluster.resume(host.as_str()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_host_that_has_rebooted_has_its_dead_replica_neither_ready_nor_listed() {
    let (mut cluster, scratch) = (common::start(small_config(3)).await, Scratch::new());
    let program = cluster.task_program().display().to_string();
    let script = format!("while [ -e $S/hold ]; do sleep 0.1; done; exec {program} lab service");
    scratch.submit(&cluster, "web", &script, "volumes = ['data']\nready = { tcp = true }").await;
    let task = ready_task(&cluster, "web").await;
    let (host, keeper) = (task.host.clone().unwrap(), keeper_of(&task));
    scratch.touch("hold");
    cluster.kill(host.as_str()).unwrap();
    kill(keeper).await;
    kill(task.pid.unwrap()).await;
    eventually("the loss", async || {
        let is_lost = cluster.client().host(host.as_str()).await.ok()?.state == HostState::Lost;
        (is_lost && listed(&cluster).await.is_empty()).then_some(())
    })
    .await;
    cluster.restart(host.as_str()).unwrap();
    let until_restarted = async {
        loop {
            assert_eq!(listed(&cluster).await, []);
            let now = cluster.client().job("web").await.unwrap().tasks.remove(0);
            assert!(!now.ready, "{now:?}");
            if now.pid.is_some() && now.restarts > 0 {
                return;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(90), until_restarted).await.unwrap();
    std::fs::remove_file(scratch.path("hold")).unwrap();
    eventually("its return", async || (listed(&cluster).await.len() == 1).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_living_replica_stays_listed_while_a_new_agent_adopts_it() {
    let mut cluster = common::start(small_config(1)).await;
    let job = "name = 'web'\ncpu = 0.1\nready = { http = '/ready' }\n\
               command = ['tailbound', 'lab', 'service']";
    common::submit(&cluster, job).await;
    ready_task(&cluster, "web").await;
    let before = listed(&cluster).await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    let watch = async {
        loop {
            assert_eq!(listed(&cluster).await, before);
        }
    };
    tokio::select! { () = settle(&cluster, "host-1", "probe") => {}, () = watch => {} }
}
