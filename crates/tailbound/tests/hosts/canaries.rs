//! Canaries under routed traffic, and the history that they leave.

use std::process::Output;

use tailbound_client::api::{History, Rollout, RolloutState, VersionState};
use tailbound_devcluster::{Cluster, Config};
use tailbound_workloads::load::{Client, Plan};

use crate::{
    calls::until_served,
    common::{self, eventually},
};

fn web(flags: &str, canary: &str) -> String {
    format!(
        "name = 'web'\ncommand = ['$TAILBOUND', 'lab', 'service', {flags}]\nreplicas = 2\ncpu = 0.1\n\
         promise = 'p99 under 900 ms at 400 rps'\nwarmup = '0s'\nready = {{ http = '/ready' }}\n\
         expose = {{ host = '127.0.0.1' }}\ncanary = {canary}{}",
        common::measure()
    )
}

fn run(cluster: &Cluster, line: &str) -> (Option<i32>, String) {
    let Output { status, stdout, stderr } =
        cluster.command().args(line.split(' ')).output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

/// A cluster whose `web` gets requests through the gateway.
async fn serving(servers: usize) -> (Cluster, Client) {
    let cluster = common::start(Config { servers, gateways: 1, ..common::small_config(2) }).await;
    common::submit(&cluster, &web("", "{}")).await;
    assert_eq!(run(&cluster, "wait web").0, Some(0));
    let gateway = cluster.node("gateway-1").http.unwrap();
    until_served(&format!("http://{gateway}/")).await;
    let plan = Plan { host: "127.0.0.1".into(), ..Plan::steady(300.0, Vec::new()) };
    (cluster, Client::start(plan, vec![gateway]))
}

async fn rollout_where(cluster: &Cluster, wanted: impl Fn(&Rollout) -> bool) -> Rollout {
    let found = async || cluster.client().job("web").await.ok()?.rollout.filter(&wanted);
    eventually("a change in the rollout", found).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_canary_that_fails_requests_is_rolled_back_and_the_history_says_so() {
    let (cluster, _load) = serving(1).await;
    let old = common::ready_tasks(&cluster, "web", 2).await;
    common::submit(&cluster, &web("'--fail-share', '0.2'", "{ hold = '3s' }")).await;
    let (code, said) = run(&cluster, "wait web --timeout 90s");
    assert_eq!(code, Some(4), "{said}");
    let versions = eventually("the rollback", async || {
        let history: History =
            serde_json::from_str(&run(&cluster, "history web --json").1).unwrap();
        (history.versions[0].state == VersionState::Current).then_some(history.versions)
    })
    .await;
    assert_eq!((versions[0].restores, &versions[0].token), (Some(1), &None));
    assert!(versions[1].state == VersionState::Failed && versions[1].token.is_some());
    assert!(versions[1].changes.contains("command") && versions[2].restorable);
    assert!(run(&cluster, "history web").1.contains("Version 2 failed"));
    let now = common::ready_tasks(&cluster, "web", 2).await;
    assert!(now.iter().map(|it| it.pid).eq(old.iter().map(|it| it.pid)));
    let (code, said) = run(&cluster, "promote web");
    assert!(code != Some(0) && said.contains("version 2 failed"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_good_canary_keeps_its_evidence_through_a_failover_and_is_promoted() {
    let (mut cluster, _load) = serving(3).await;
    common::submit(&cluster, &web("'--work', '40us'", "{ hold = '8s' }")).await;
    rollout_where(&cluster, |it| it.canary.as_ref().is_some_and(|it| it.held_seconds >= 3)).await;
    let leader = cluster.client().cluster().await.unwrap().leader;
    cluster.kill(leader.as_str()).unwrap();
    let after = rollout_where(&cluster, |_| true).await;
    assert!(after.canary.is_none_or(|it| it.held_seconds >= 3));
    let end = rollout_where(&cluster, |it| {
        matches!(it.state, RolloutState::Complete | RolloutState::Failed)
    })
    .await;
    assert_eq!((end.version, end.state), (2, RolloutState::Complete), "{end:?}");
    assert!(run(&cluster, "events --job web").1.contains("the canary did well"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_canary_without_requests_pauses_until_it_is_promoted() {
    let (cluster, _) = serving(1).await;
    common::submit(&cluster, &web("'--work', '40us'", "{ hold = '1s' }")).await;
    rollout_where(&cluster, |it| it.state == RolloutState::Paused).await;
    for command in ["status web", "why web"] {
        let is_told =
            async || run(&cluster, command).1.contains("it gets no requests").then_some(());
        eventually("the reason for the pause", is_told).await;
    }
    let ready = common::ready_tasks(&cluster, "web", 3).await;
    assert_eq!(Vec::from_iter(ready.iter().filter_map(|it| it.version)), [1, 1, 2]);
    let (code, said) = run(&cluster, "promote web --wait --timeout 90s");
    assert_eq!(code, Some(0), "{said}");
    assert!(common::ready_tasks(&cluster, "web", 2).await.iter().all(|it| it.version == Some(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn apply_says_that_only_the_canary_starts_and_a_wait_tells_of_its_pause_once() {
    let cluster = common::start(Config { hollow: 4, ..common::small_config(0) }).await;
    let rest = "promise = 'p99 < 25ms at 900 rps'\nreplicas = 3\nwarmup = '0s'\ncanary = {}";
    let apply = |line: &str, program: &str| {
        let job = format!("name = 'web'\ncommand = ['{program}']\nready.tcp = true\n{rest}");
        common::cli::run(cluster.command(), line, job).exits(0)
    };
    assert!(!apply("apply - --wait", "old").err.contains("canary"));
    apply("apply -", "new").says("starts on 1 canary replica");
    rollout_where(&cluster, |it| it.reason.as_ref().is_some_and(|it| it.contains("did well")))
        .await;
    let (code, said) = run(&cluster, "wait web --timeout 4s");
    assert_eq!((code, said.matches("tailbound promote web").count()), (Some(3), 1), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_canary_on_hollow_hosts_is_promoted_after_its_hold() {
    let cluster = common::start(Config { hollow: 4, ..common::small_config(0) }).await;
    let rest = "promise = 'p99 < 25ms at 900 rps'\nreplicas = 3\nwarmup = '0s'\ncanary.hold = '3s'";
    for program in ["old", "new"] {
        common::submit(&cluster, &format!("name = 'web'\ncommand = ['{program}']\n{rest}")).await;
        let (code, said) = run(&cluster, "wait web --timeout 90s");
        assert_eq!(code, Some(0), "{said}");
    }
}
