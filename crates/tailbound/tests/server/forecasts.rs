//! `forecast`, and the savings in `report`.

use serde_json::json;
use tailbound_client::api::{ReportQuery, TeamSettings};
use tailbound_devcluster::Cluster;

use crate::{
    common::{
        self,
        cli::{self, Ran},
        eventually,
    },
    hollow_cluster,
};

/// Five hosts of 32 cores, of which two teams reserve 20 on three.
async fn shared_cell() -> (Cluster, String) {
    let cluster = hollow_cluster(1, 5).await;
    let quota = TeamSettings { cpu: Some(Some(50.0)), ..Default::default() };
    cluster.client().set_team("pay", quota).await.unwrap();
    cluster.client().set_team("ads", Default::default()).await.unwrap();
    for (team, name, replicas) in [("pay", "till", 2), ("ads", "banner", 1)] {
        let job = format!(
            "team = '{team}'\nname = '{name}'\ncommand = ['x']\nclass = 'reserved'\nreplace = 'start-first'\ncpu = 20\nreplicas = {replicas}"
        );
        let spec = common::job(&cluster, &job);
        // It is rightly refused while a host's measurement is stale.
        eventually(name, async || cluster.client().apply(&spec, None).await.ok()).await;
    }
    let issued =
        cli::run(cluster.command(), "token create pay --role reader --team pay --json", "");
    let token = issued.exits(0).json()["token"].as_str().unwrap().to_owned();
    (cluster, token)
}

fn run_with(cluster: &Cluster, token: &str, line: &str) -> Ran {
    let mut command = cluster.command();
    command.env("TAILBOUND_TOKEN", token);
    cli::run(command, line, "")
}

#[tokio::test]
async fn a_forecast_counts_hosts_and_changes_nothing() {
    let (cluster, token) = shared_cell().await;
    let run = |line: &str| cli::run(cluster.command(), line, "");
    run("forecast").exits(0).says("1 host to spare").says("60 reserved: 60 only declared");
    let fewer = run("forecast --lose hollow-1 --lose host=hollow-2 --remove 2").exits(0);
    fewer.says("Add 3 hosts").says("would reserve 60 cores, against 32 cores on 1 host");
    let answer = run("forecast --remove 2 --json").exits(0).json();
    let counts = ["hosts", "hosts_gone", "hosts_needed", "hosts_to_add"].map(|it| &answer[it]);
    assert_eq!(
        (json!(counts), &answer["bottlenecks"][0]["kind"]),
        (json!([5, 2, 4, 1]), &json!("hosts"))
    );
    let hosts = cluster.client().hosts().await.unwrap().hosts;
    assert_eq!((hosts.len(), hosts.iter().map(|it| it.committed.cpu).sum::<f64>()), (5, 60.0));

    for (line, cause) in [
        ("forecast --traffic twice", "write 2x or +50%"),
        ("forecast --traffic pay/till=2", "write 2x for a factor"),
        ("forecast --traffic pay/till=900rps", "has no promise"),
        ("forecast --traffic 2x --traffic 3x", "only one change"),
        ("forecast --lose zone=moon", "no host matches `zone=moon`"),
        ("forecast --remove 5", "remove: no host would be left to go by; remove fewer"),
    ] {
        run(line).exits(2).says(cause);
    }

    // A team's question is about its own services, and its answer names no other's.
    let own = run_with(&cluster, &token, "forecast --traffic +10% --remove 2 --json").exits(0);
    assert!(!own.out.contains("banner"), "{own:?}");
    let own = own.json();
    assert_eq!((&own["services"][0]["times"], &own["hosts_needed"]), (&json!(1.1), &json!(4)));
    let foreign = run_with(&cluster, &token, "forecast --traffic ads/banner=2x");
    assert_ne!(foreign.says("this token is for the team pay").code, 0);
}

#[tokio::test]
async fn a_service_that_waits_to_start_needs_no_host_and_can_be_asked_about() {
    let cluster = hollow_cluster(1, 3).await;
    let run = |line: &str| cli::run(cluster.command(), line, "");
    let job = "name = 'web'\ncommand = ['x']\nreplicas = 1\nafter = ['migrate']";
    cluster.client().apply(&common::job(&cluster, job), None).await.unwrap();
    run("forecast").exits(0).says("the services need 0 hosts");
    run("status web").exits(0).says("pending").says("waits for migrate");
    run("why web").exits(0).says("waits for migrate");
    run("history web").exits(0).says("apply  waiting");
    run("status other").exits(2);
}

#[tokio::test]
async fn savings_outlast_a_restart_and_each_team_sees_its_own_use() {
    let (mut cluster, token) = shared_cell().await;
    let savings = async |cluster: &Cluster| {
        let query = ReportQuery { provisional: Some(true), ..Default::default() };
        cluster.client().report(query).await.ok()?.savings.filter(|it| it.busy > 0.0)
    };
    let before = eventually("the hosts' use to be logged", async || savings(&cluster).await).await;
    assert_eq!((before.hosts, before.service_pool_hosts, before.hosts_saved), (5, 2, 0));
    assert_eq!(before.busy, before.busy_without_batch);

    cluster.restart("server-1").unwrap();
    let after = eventually("the server", async || savings(&cluster).await).await;
    assert_eq!(after.steps[..before.steps.len()], before.steps);
    let own = run_with(&cluster, &token, "report --provisional").exits(0);
    assert!(!own.out.contains("ads"), "{own:?}");
    own.says("2 for services and 0 for batch work").says(" of 50");
}
