//! What a client with no retries sees when hosts, agents and relays fail under load.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use tailbound_client::api::{Endpoint, WatchQuery};
use tailbound_devcluster::{Cluster, Config};
use tailbound_workloads::{
    load::{Client, Plan, follow},
    service::set_delay,
};
use tokio::time::sleep;

use crate::{
    common::{self, eventually},
    support::{Hog, keeper_of, kill, ready_task, task_where},
};

/// The target is loose so that a busy machine does not break it.
const WEB: &str = r#"
    name = "web"
    command = ["$TAILBOUND", "lab", "service"]
    promise = "p99 under 300 ms at 150 requests per second"
    replicas = 3
    cpu = 0.2
    ready = { http = "/ready" }
"#;

fn addresses(endpoints: &[Endpoint]) -> Vec<SocketAddr> {
    endpoints.iter().map(|endpoint| endpoint.address.parse().unwrap()).collect()
}

async fn listed(cluster: &Cluster, server: &str) -> Vec<Endpoint> {
    let client = cluster.client_of(server);
    let ask = async || client.endpoints("web", WatchQuery::default()).await.ok();
    eventually("an answer", ask).await.endpoints
}

/// Starts the service, and a client that follows its endpoints by long polls.
async fn under_load(config: Config, service: &str, replicas: usize) -> (Cluster, Arc<Client>) {
    let cluster = common::start(config).await;
    common::submit(&cluster, service).await;
    common::ready_tasks(&cluster, "web", replicas).await;
    let first = addresses(&listed(&cluster, "server-1").await);
    let load = Arc::new(Client::start(Plan::steady(150.0, Vec::new()), first));
    let steered = load.clone();
    let steer = move |now: &[Endpoint]| steered.set_endpoints(addresses(now));
    tokio::spawn(follow(cluster.client().clone(), "web".into(), steer));
    sleep(Duration::from_secs(4)).await;
    (cluster, load)
}

fn errors(load: &Client) -> Vec<u64> {
    load.windows().iter().map(|window| window.errors()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_host_leaves_every_servers_endpoints_long_before_it_is_lost() {
    let (mut cluster, load) = under_load(common::config(), WEB, 3).await;
    let task = common::ready_tasks(&cluster, "web", 3).await.remove(0);
    let (host, keeper) = (task.host.clone().unwrap(), keeper_of(&task));
    cluster.kill(host.as_str()).unwrap();
    let died = Instant::now();
    kill(keeper).await;
    kill(task.pid.unwrap()).await;
    for server in ["server-1", "server-2", "server-3"] {
        let gone = async || (listed(&cluster, server).await.len() == 2).then_some(());
        eventually("the withdrawal", gone).await;
        println!("{server} withdrew it after {:?}", died.elapsed());
    }
    assert_eq!(common::ready_tasks(&cluster, "web", 3).await.len(), 3);
    assert!(cluster.client().job("web").await.unwrap().tasks.iter().all(|task| task.ready));
    let after = load.windows().len() + 3;
    eventually("more load", async || (load.windows().len() > after + 2).then_some(())).await;
    println!("errors by second: {:?}", errors(&load));
    assert_eq!(errors(&load)[after..].iter().sum::<u64>(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_servers_first_answer_lists_no_dead_host() {
    let (mut cluster, _load) = under_load(common::config(), WEB, 3).await;
    let task = common::ready_tasks(&cluster, "web", 3).await.remove(0);
    cluster.kill(task.host.unwrap().as_str()).unwrap();
    for server in ["server-1", "server-2", "server-3"] {
        let gone = async || (listed(&cluster, server).await.len() == 2).then_some(());
        eventually("the withdrawal", gone).await;
    }
    let leader = cluster.leader().await.unwrap();
    let follower = if leader == "server-1" { "server-2" } else { "server-1" };
    cluster.kill(follower).unwrap();
    cluster.restart(follower).unwrap();
    let first = listed(&cluster, follower).await;
    assert!(first.iter().all(|endpoint| endpoint.task != task.id), "{first:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_was_away_lists_a_host_that_returned_meanwhile_in_its_first_answer() {
    let (mut cluster, _load) = under_load(common::config(), WEB, 3).await;
    let host = common::ready_tasks(&cluster, "web", 3).await.remove(0).host.unwrap();
    let leader = cluster.leader().await.unwrap();
    let follower = if leader == "server-1" { "server-2" } else { "server-1" };
    cluster.kill(host.as_str()).unwrap();
    let gone = async || (listed(&cluster, follower).await.len() == 2).then_some(());
    eventually("the withdrawal", gone).await;
    cluster.pause(follower).unwrap();
    cluster.restart(host.as_str()).unwrap();
    sleep(Duration::from_secs(4)).await;
    let back = async || (listed(&cluster, &leader).await.len() >= 3).then_some(());
    eventually("the return", back).await;
    cluster.resume(follower).unwrap();
    let first = listed(&cluster, follower).await;
    assert!(first.len() >= 3, "{first:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn without_relays_and_across_a_servers_restart_every_endpoint_stays() {
    let (mut cluster, load) = under_load(common::small_config(3), WEB, 3).await;
    let before = listed(&cluster, "server-1").await;
    cluster.kill("relay-1").unwrap();
    for step in 0..80 {
        if step == 35 {
            cluster.restart("server-1").unwrap();
        }
        assert_eq!(listed(&cluster, "server-1").await, before);
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(errors(&load).iter().sum::<u64>(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_turns_slow_beside_healthy_peers_is_replaced_on_another_host() {
    let (cluster, load) = under_load(common::small_config(4), WEB, 3).await;
    let slow = listed(&cluster, "server-1").await.remove(0);
    set_delay(slow.address.parse().unwrap(), Duration::from_millis(350), None).unwrap();
    let began = Instant::now();
    eventually("the replacement", async || {
        let now = listed(&cluster, "server-1").await;
        assert!(now.len() >= 3, "{now:?}");
        now.iter().all(|endpoint| endpoint.host != slow.host).then_some(())
    })
    .await;
    println!("replaced after {:?}", began.elapsed());
    assert_eq!(errors(&load).iter().sum::<u64>(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_host_has_its_batch_work_frozen_and_then_loses_even_a_lone_replica() {
    let (cluster, _load) = under_load(common::small_config(3), WEB, 3).await;
    common::submit(&cluster, &WEB.replace("web", "solo").replace("replicas = 3", "")).await;
    let solo = ready_task(&cluster, "solo").await;
    let (host, address) = (solo.host.unwrap(), solo.address.unwrap().parse().unwrap());
    let _solos_load = Client::start(Plan::steady(50.0, Vec::new()), vec![address]);
    let hog =
        Hog::start(&cluster, &format!("tasks = 1\ncpu = 0.01\nrequire.host = '{host}'")).await;
    eventually("its rate to be proven", async || {
        let why = cluster.client().job("solo").await.ok()?.promise_reason?;
        (!why.contains("proven yet")).then_some(())
    })
    .await;

    let beside = listed(&cluster, "server-1").await.into_iter().find(|it| it.host == host).unwrap();
    for address in [address, beside.address.parse().unwrap()] {
        set_delay(address, Duration::from_millis(350), None).unwrap();
    }
    hog.until_frozen().await;
    task_where(&cluster, "solo", |task| task.host.as_ref().is_some_and(|it| *it != host)).await;
    let said = String::from_utf8(cluster.command().arg("hosts").output().unwrap().stdout).unwrap();
    assert!(said.contains(&format!("{host} is sick")) && said.contains("turned slow"), "{said}");
}
