//! No request fails while replicas come and go.

use std::{net::SocketAddr, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::{HostState, RolloutState, WatchQuery};
use tailbound_devcluster::Cluster;
use tailbound_workloads::load::{Client, Plan};

use crate::{
    common::{self, eventually, small_config},
    support::status,
};

/// The router polls as slowly as Traefik does by default.
const POLL: Duration = Duration::from_secs(5);

fn version(flags: &str) -> String {
    format!(
        "name = 'web'\npromise = 'p99 < 1s at 200 rps'\nreplicas = 2\ncpu = 0.2\n\
         ready = {{ http = '/ready' }}\ncommand = ['tailbound', 'lab', 'service', {flags}]"
    )
}

async fn endpoints(cluster: &Cluster) -> Vec<SocketAddr> {
    let listed = cluster.client().endpoints("web", WatchQuery::default()).await.unwrap().endpoints;
    assert!(listed.len() >= 2, "fewer endpoints than replicas: {listed:?}");
    listed.iter().map(|endpoint| endpoint.address.parse().unwrap()).collect()
}

/// Runs `change` on a two-replica service under load, until every surplus replica is gone.
async fn under_load(change: impl AsyncFnOnce(&Cluster)) {
    let cluster = common::start(small_config(3)).await;
    // The change may come before the first rollout is recorded as complete.
    common::submit(&cluster, &version("'--ready-after', '1s'")).await;
    common::ready_tasks(&cluster, "web", 2).await;
    let spec = common::job(&cluster, &version(""));
    let targets = spec.template.promise.as_ref().unwrap().targets.clone();
    let load = Client::start(Plan::steady(200.0, targets), endpoints(&cluster).await);
    let route = async {
        loop {
            tokio::time::sleep(POLL).await;
            load.set_endpoints(endpoints(&cluster).await);
        }
    };
    let work = async {
        change(&cluster).await;
        eventually("the old replicas to end", async || {
            let hosts = cluster.client().hosts().await.ok()?.hosts;
            (hosts.iter().map(|host| host.tasks).sum::<u32>() == 2).then_some(())
        })
        .await;
    };
    tokio::select! {
        () = route => {}
        () = work => {}
    }
    let windows = load.finish();
    assert!(windows.iter().map(|window| window.count()).sum::<u64>() > 100);
    let errors: Vec<u64> = windows.iter().map(|window| window.errors()).collect();
    assert!(errors.iter().all(|errors| *errors == 0), "failed requests by second: {errors:?}");
}

async fn deploy(cluster: &Cluster, flags: &str, outcome: RolloutState) {
    let applied = common::submit(cluster, &version(flags)).await;
    let rollout = eventually("the rollout to end", async || {
        let rollout = cluster.client().job("web").await.ok()?.rollout?;
        (rollout.version >= applied.version && rollout.state != RolloutState::InProgress)
            .then_some(rollout)
    })
    .await;
    assert_eq!(rollout.state, outcome, "{rollout:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_during_a_rolling_deploy() {
    under_load(async |cluster| {
        let old = common::ready_tasks(cluster, "web", 2).await;
        deploy(cluster, "'--ready-after', '2s'", RolloutState::Complete).await;
        let new = common::ready_tasks(cluster, "web", 2).await;
        assert!(new.iter().all(|new| old.iter().all(|old| old.id != new.id)));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_a_bad_deploy_rolls_back() {
    under_load(async |cluster| {
        let old = common::ready_tasks(cluster, "web", 2).await;
        deploy(cluster, "'--no-such-flag'", RolloutState::Failed).await;
        let kept = common::ready_tasks(cluster, "web", 2).await;
        assert!(kept.iter().zip(&old).all(|(kept, old)| kept.pid == old.pid));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_during_a_drain() {
    under_load(async |cluster| {
        let host = common::ready_tasks(cluster, "web", 2).await.remove(0).host.unwrap();
        cluster.client().drain(host.as_str()).await.unwrap();
        eventually("the drain to end", async || {
            (cluster.client().host(host.as_str()).await.ok()?.state == HostState::Drained)
                .then_some(())
        })
        .await;
        let moved = common::ready_tasks(cluster, "web", 2).await;
        assert!(moved.iter().all(|task| task.host.as_ref() != Some(&host)));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn apply_waits_out_a_lone_replica_without_a_check_that_dies_seconds_after_its_start() {
    let (cluster, scratch) = crate::volumes::start(1).await;
    let file = scratch.path("web.toml");
    // A first version that dies, one that lasts, and one that dies while its host is silent.
    for (version, dies, silence) in [(1, true, 0), (2, false, 0), (3, true, 11)] {
        let fatal = format!("fatal-{version}");
        let script =
            format!("until [ -e {} ]; do sleep 0.1; done; exit 1", scratch.path(&fatal).display());
        let job = format!("name = 'web'\ncommand = ['sh', '-c', '{script}']\nclass = 'reserved'");
        std::fs::write(&file, job).unwrap();
        // After a pause, an exit is heard of before the measurement that admission needs.
        eventually("a fresh measurement", async || {
            cluster.client().host("host-1").await.ok()?.measurement_age_ms.filter(|age| *age < 1500)
        })
        .await;
        let mut apply = cluster.command().arg("apply").arg(&file).arg("--wait").spawn().unwrap();
        eventually("the rollout", async || {
            let rollout = cluster.client().job("web").await.ok()?.rollout?;
            let must_last = rollout.reason?.contains("must last");
            (rollout.version == version && must_last)
                .then(|| assert_eq!(rollout.state, RolloutState::InProgress))
        })
        .await;
        if dies {
            tokio::time::sleep(Duration::from_millis(500)).await;
            // `pause` first searches every process, which can outlast the 10 s on a busy machine.
            let agent = cluster.node("host-1").pid;
            let signal = |it| kill_process(Pid::from_raw(agent as i32).unwrap(), it).unwrap();
            signal(Signal::STOP);
            let is_stopped = async || status(agent, "State").filter(|it| it.starts_with('T'));
            eventually("the agent to stop", is_stopped).await;
            scratch.touch(&fatal);
            tokio::time::sleep(Duration::from_secs(silence)).await;
            signal(Signal::CONT);
        }
        assert_eq!(
            apply.wait().unwrap().code(),
            Some(if dies { 4 } else { 0 }),
            "version {version}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_replica_stays_until_its_successor_has_opened_its_port() {
    let (cluster, scratch) = crate::volumes::start(1).await;
    let job = |script: &str| {
        format!(
            "name = 'web'\ncommand = ['sh', '-c', '{script}; exec $TAILBOUND lab service']\n\
             promise = 'p99 under 5 s at 10 rps'\ncpu = 0.1\nwarmup = '1s'"
        )
    };
    common::submit(&cluster, &job("true")).await;
    let old = common::ready_tasks(&cluster, "web", 1).await[0].id;
    let gate = scratch.path("open");
    common::submit(&cluster, &job(&format!("until [ -e {} ]; do sleep 0.5; done", gate.display())))
        .await;
    common::ready_tasks(&cluster, "web", 2).await;
    // Longer than a replica is given to attract traffic.
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;
    let tasks = cluster.client().job("web").await.unwrap().tasks;
    assert!(tasks.iter().any(|task| task.id == old && task.ready), "{tasks:?}");
    scratch.touch("open");
    assert_ne!(common::ready_tasks(&cluster, "web", 1).await[0].id, old);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_replica_with_no_promise_stays_until_its_successor_listens_too() {
    let (cluster, scratch) = crate::volumes::start(1).await;
    let job = |script: &str, ready: &str| {
        format!(
            "name = 'web'\ncommand = ['sh', '-c', '{script}; exec $TAILBOUND lab service']\n{ready}"
        )
    };
    common::submit(&cluster, &job("true", "ready = { tcp = true }")).await;
    let old = common::ready_tasks(&cluster, "web", 1).await[0].id;
    let wait = format!("until [ -e {} ]; do sleep 0.5; done", scratch.path("open").display());
    common::submit(&cluster, &job(&wait, "")).await;
    common::ready_tasks(&cluster, "web", 2).await;
    // Far longer than a replica must be ready.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    let tasks = cluster.client().job("web").await.unwrap().tasks;
    assert!(tasks.iter().any(|task| task.id == old && task.ready), "{tasks:?}");
    scratch.touch("open");
    assert_ne!(common::ready_tasks(&cluster, "web", 1).await[0].id, old);
}
