//! Teams' jobs on a real host.

use tailbound_devcluster::Cluster;
use tailbound_model::Secret;

use crate::{
    common::{self, eventually},
    support::{Scratch, is_root, keeper_of, kill, logs_with, task_where, work_folder},
};

const DB: &str = r#"
    name = "db"
    command = ["sh", "-c", "echo $(id -u) $VOLUME_DATA $(printenv TAILBOUND_TEAM); exec $0 lab service", "$TAILBOUND"]
    cpu = 0.1
    volumes = ["data"]
    ready = { http = "/ready" }
"#;

const CALLER: &str = r#"
    name = "caller"
    team = "pay"
    command = ["sh", "-c", "echo $ADDRESS_DB $ADDRESS_ADS_DB $(echo $KEY | cut -c4-); exec sleep 999"]
    calls = ["db", "ads/db"]
"#;

#[tokio::test(flavor = "multi_thread")]
async fn namesakes_share_no_user_folder_or_secret_and_a_bare_call_stays_in_the_team() {
    let cluster = common::start(common::small_config(1)).await;
    let (client, is_root) = (cluster.client(), rustix::process::geteuid().is_root());
    let words = async |job: &str| {
        Vec::from_iter(logs_with(&cluster, job, "\n").await.split_whitespace().map(String::from))
    };
    for team in ["pay", "ads"] {
        client.set_team(team, Default::default()).await.unwrap();
        client.set_secret(&format!("{team}/key"), Secret::new(format!("of-{team}"))).await.unwrap();
        common::submit(&cluster, &format!("{DB}team = '{team}'")).await;
    }
    let (pay, ads) = (words("pay/db").await, words("ads/db").await);
    assert_eq!([&pay[2], &ads[2]], ["pay", "ads"]);
    assert!(pay[1] != ads[1] && (pay[0] != ads[0] || !is_root), "{pay:?} {ads:?}");

    // An agent without root gives no task a user of its own, and so takes no secrets.
    let secrets = if is_root { "secrets = { KEY = 'key' }" } else { "env = { KEY = 'of-pay' }" };
    common::submit(&cluster, &format!("{CALLER}{secrets}")).await;
    let said = words("pay/caller").await;
    assert_eq!(said[2], "pay");
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let answers = async |address: &str| {
        let answer = http.get(format!("http://{address}/ready")).send().await;
        answer.is_ok_and(|answer| answer.status() == 200)
    };
    eventually("the other team's job", async || answers(&said[1]).await.then_some(())).await;
    client.stop("ads/db").await.unwrap();
    eventually("its end", async || (!answers(&said[1]).await).then_some(())).await;
    eventually("the team's own job", async || answers(&said[0]).await.then_some(())).await;
}

fn charged_seconds(cluster: &Cluster) -> f64 {
    let mut report = cluster.command();
    report.args(["report", "--by", "team", "--csv", "--provisional"]);
    let csv = String::from_utf8(report.output().unwrap().stdout).unwrap();
    let line = csv.lines().find(|line| line.starts_with("pay,0.000000,0.000000,")).expect(&csv);
    line.split(',').nth(3).unwrap().parse::<f64>().unwrap() * 3600.0
}

/// Computes until it has had four seconds, by the kernel's count.
const BURN: &str = r#"
    name = "burn"
    team = "pay"
    tasks = 2
    command = ["sh", "-c", """
        while read -r _ _ _ _ _ _ _ _ _ _ _ _ _ user system _ < /proc/self/stat
        do [ $((user + system)) -ge 400 ] && exit 0; done"""]
"#;

#[tokio::test(flavor = "multi_thread")]
async fn usage_agrees_with_the_kernel_through_restarts_of_the_agent_and_the_server() {
    let mut cluster = common::start(common::small_config(1)).await;
    let client = cluster.client().clone();
    client.set_team("pay", Default::default()).await.unwrap();
    common::submit(&cluster, BURN).await;
    let counts = async || Some(client.job("pay/burn").await.ok()?.summary.counts);
    eventually("a start", async || counts().await.filter(|it| it.running + it.succeeded > 0)).await;
    for node in ["host-1", "server-1"] {
        cluster.kill(node).unwrap();
        cluster.restart(node).unwrap();
    }
    eventually("the end", async || counts().await.filter(|it| it.succeeded == 2)).await;

    let seconds = charged_seconds(&cluster);
    // Without cgroups, a task's last half second ends with its process.
    let least = if rustix::process::geteuid().is_root() { 7.84 } else { 5.0 };
    assert!((least..8.16).contains(&seconds), "{seconds} s");
}

#[tokio::test(flavor = "multi_thread")]
async fn launches_that_ended_while_the_server_was_down_are_charged_by_the_next_agent() {
    let (scratch, mut cluster) = (Scratch::new(), common::start(common::small_config(1)).await);
    cluster.client().set_team("pay", Default::default()).await.unwrap();
    // Its first two launches compute for a second each, and fail.
    let script = "echo >> $S/launches; [ $(wc -l < $S/launches) -gt 2 ] && exec sleep 999
        until [ -e $S/go ]; do sleep 0.2; done
        while read -r _ _ _ _ _ _ _ _ _ _ _ _ _ user system _ < /proc/self/stat
        do [ $((user + system)) -ge 100 ] && exit 1; done";
    scratch.submit(&cluster, "it", script, "team = 'pay'\nclass = 'best-effort'").await;
    let launched = async |times| (scratch.lines("launches").len() >= times).then_some(());
    eventually("the first launch", async || launched(1).await).await;
    cluster.kill("server-1").unwrap();
    scratch.touch("go");
    eventually("the third launch", async || launched(3).await).await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    cluster.restart("server-1").unwrap();
    task_where(&cluster, "pay/it", |task| task.restarts >= 2).await;

    // Without cgroups, a replica's CPU time ends with its process.
    let (seconds, least) = (charged_seconds(&cluster), if is_root() { 1.96 } else { 0.0 });
    assert!((least..2.9).contains(&seconds), "{seconds} s");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_charged_on_after_its_host_has_lost_its_sum_or_its_whole_task_folder() {
    if !is_root() {
        return eprintln!("skipped: it needs root");
    }
    let (scratch, mut cluster) = (Scratch::new(), common::start(common::small_config(1)).await);
    cluster.client().set_team("pay", Default::default()).await.unwrap();
    // Every other launch computes for a second, and fails.
    let script = "echo $$ >> $S/launches; [ $(($(wc -l < $S/launches) % 2)) = 0 ] && exec sleep 999
        while read -r _ _ _ _ _ _ _ _ _ _ _ _ _ user system _ < /proc/self/stat
        do [ $((user + system)) -ge 100 ] && exit 1; done";
    scratch.submit(&cluster, "it", script, "team = 'pay'\nclass = 'best-effort'").await;
    for round in 1..=3 {
        let sleeper = async || scratch.lines("launches").get(2 * round - 1)?.parse().ok();
        let pid: u32 = eventually("the launch that sleeps", sleeper).await;
        let task = task_where(&cluster, "pay/it", |task| task.pid == Some(pid)).await;
        let each = charged_seconds(&cluster) / round as f64;
        assert!((0.98..1.3).contains(&each), "{each} s for each of {round} launches");
        if round == 3 {
            break;
        }
        let root = work_folder(&task).join("../..").canonicalize().unwrap();
        let own = root.join(format!("private/tasks/{}/spent", task.id));
        cluster.kill("host-1").unwrap();
        kill(keeper_of(&task)).await;
        kill(pid).await;
        match round {
            1 => eventually("the loss", async || std::fs::remove_dir_all(&root).ok()).await,
            _ => std::fs::write(own, "").unwrap(),
        }
        cluster.restart("host-1").unwrap();
    }
}
