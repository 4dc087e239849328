//! The client commands as a user runs them, against real clusters.

mod common;

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    time::Instant,
};

use common::cli::run;
use serde_json::Value;
use tailbound_devcluster::{Cluster, Config};

const WEB: &str = r#"
name = "web"
class = "reserved"
command = ["tailbound", "lab", "service"]
cpu = 0.1
memory = "64MiB"
ready = { http = "/ready" }
"#;

async fn cluster(hosts: usize) -> Cluster {
    let mut config = common::small_config(hosts);
    config.agent_args = vec!["--drain-delay=0s".into()];
    common::start(config).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_after_an_apply_that_made_no_version_undoes_nothing() {
    let mut cluster = cluster(1).await;
    let file = |version: usize| format!("{WEB}env.V = '{version}'");
    run(cluster.command(), "apply - --wait", file(0)).exits(0);
    let failures = [
        ("apply - --wait", "name = 'web'\ncommand = [".into()),
        ("apply missing.toml --wait", String::new()),
        ("apply - --wiat", file(9)),
        ("apply - --wait", file(9).replace("64MiB", "900GiB")),
        ("apply - --if-version 77", file(9)),
        ("apply -", file(9)),
    ];
    let (outage, server) = (failures.len() - 1, cluster.leader().await.unwrap());
    for (case, (line, input)) in failures.into_iter().enumerate() {
        run(cluster.command(), "apply - --wait", file(case + 1)).exits(0);
        if case == outage {
            cluster.kill(&server).unwrap();
        }
        assert_ne!(run(cluster.command(), line, input).code, 0, "{line}");
        if case == outage {
            cluster.restart(&server).unwrap();
            common::eventually("the server", async || cluster.client().job("web").await.ok()).await;
        }
        let advice = format!("`tailbound rollback web --to {}`", case + 1);
        run(cluster.command(), "rollback web", "").exits(2).says(&advice);
    }
    assert_eq!(cluster.client().job("web").await.unwrap().spec["env"]["V"], "6");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_is_planned_deployed_changed_and_stopped() {
    let cluster = cluster(2).await;
    let tailbound = |line: &str, input: &str| run(cluster.command(), line, input);
    tailbound("plan -", WEB).exits(0).says("web is new").says("--if-version 0");
    tailbound("status web", "").exits(2).says("no job");
    tailbound("apply - --wait", WEB).exits(0).says(&cluster.client().server()).says("1 of 1 ready");
    tailbound("apply -f -", WEB).exits(0).says("No change");

    let changed = format!("{WEB}env.MODE = 'new'");
    tailbound("plan -", &changed).exits(0).says("+ env.MODE = \"new\"");
    tailbound("apply - --if-version 7", &changed).exits(1);
    tailbound("apply - --if-version 1 --wait", &changed).exits(0).says("version 2 is rolled out");
    tailbound("rollback web --wait", "").exits(0);
    assert_eq!(tailbound("status web --json", "").json()["spec"]["env"], Value::Null);

    tailbound("scale web 2 --wait", "").exits(0).says("2 of 2 ready");
    let before = common::ready_tasks(&cluster, "web", 2).await;
    tailbound("restart web --wait", "").exits(0);
    let after = common::ready_tasks(&cluster, "web", 2).await;
    assert!(after.iter().all(|task| before.iter().all(|old| old.id != task.id)));
    assert!(!tailbound("status web", "").says("--all").out.contains("  stopped  "));
    tailbound("status web --all", "").says("  stopped  ");

    tailbound("host drain host-1 --wait", "").exits(0).says("host-1 is drained");
    assert_eq!(tailbound("host show host-1 --json", "").json()["tasks"], 0);
    tailbound("host undrain host-1", "").exits(0);
    tailbound("top", "").exits(0).says("2 running");
    tailbound("stop web --wait", "").exits(0).says("web has stopped");

    let slow = WEB
        .replace("\"web\"", "\"slow\"")
        .replace("\"service\"", "\"service\", \"--ready-after=3s\"");
    tailbound("apply - --wait", &slow).exits(0);
    let host = common::ready_tasks(&cluster, "slow", 1).await[0].host.clone().unwrap();
    tailbound(&format!("host drain {host} --wait"), "").exits(0);
    assert_eq!(
        cluster.client().job("slow").await.unwrap().summary.ready,
        1,
        "its successor serves"
    );

    tailbound("events --job web", "").exits(0).says("job_stopped");
    tailbound("events --job wbe", "").exits(0).says("No such events");
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_codes_tell_refused_bad_unknown_and_failed_apart() {
    let mut cluster = cluster(1).await;
    let tailbound = |line: &str, input: &str| run(cluster.command(), line, input);
    let huge = WEB.replace("0.1", "1000");
    tailbound("plan -", &huge).exits(1);
    assert_eq!(tailbound("apply - --json", &huge).exits(1).json()["error"]["code"], "refused");
    tailbound("why web", "").exits(0).says("refused");
    let error = tailbound("apply - --json", &format!("{WEB}replica = 2")).exits(2).says("^^^^^^^");
    assert_eq!(error.json()["error"]["field"], "replica");

    tailbound("apply - --wait", WEB).exits(0);
    let crashing = WEB.replace("\"service\"", "\"no-such-command\"");
    tailbound("apply - --wait", &crashing).exits(4).says("version 2 was not rolled out");
    tailbound("wait web", "").exits(4);
    let endless = "name = 'endless'\ncommand = ['sleep', '1000']\ntasks = 1";
    tailbound("run - --wait --timeout 1s", endless).exits(3);

    cluster.pause("server-1").unwrap();
    let unknown = tailbound("stop endless", "").exits(3).says("--key");
    cluster.resume("server-1").unwrap();
    let key = unknown.err.split_whitespace().last().unwrap();
    tailbound(&format!("stop endless --key {key}"), "").exits(0);
    cluster.kill("server-1").unwrap();
    run(cluster.command(), "stop web", "").exits(1).says("nothing changed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slip_is_named() {
    let cluster = cluster(1).await;
    let tailbound = |line: &str, input: &str| run(cluster.command(), line, input);
    tailbound("join-token agent --label zone=a --label zone=b", "")
        .exits(2)
        .says("zone two values");
    tailbound("join-token agent --label zone=a --label zone=a", "").exits(0);
    tailbound("volume list nope", "").exits(0).says("a job named nope");
    tailbound("apply - --wait", &format!("{WEB}depends_on = ['rediss']")).exits(0);
    for line in ["status web", "why web"] {
        tailbound(line, "").exits(0).says("names rediss, but no such service is running");
    }
    common::eventually("a period to report on", async || {
        tailbound("report web", "").out.contains("web had no promise").then_some(())
    })
    .await;
    tailbound("apply -", &WEB.replace("web", "rediss")).exits(0);
    assert!(!tailbound("status web", "").says("Waits for").out.contains("no such service"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_service_is_not_averaged_over_the_time_before_it_started() {
    let cluster = common::start(Config { hollow: 1, ..common::small_config(0) }).await;
    let submitted = Instant::now();
    common::submit(&cluster, "name = 'web'\ncommand = ['x']\npromise = 'p99 < 1s at 100 rps'")
        .await;
    let seconds: u64 = common::eventually("a measured rate", async || {
        let status = run(cluster.command(), "status web", "").out;
        status.split_once("per second over the last ")?.1.split_once(' ')?.0.parse().ok()
    })
    .await;
    assert!(seconds <= submitted.elapsed().as_secs() + 1, "over the last {seconds} s");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_server_is_not_listed_as_up() {
    let mut cluster = common::start(common::config()).await;
    cluster.kill("server-3").unwrap();
    let members = common::eventually("a leader", async || {
        Some(run(cluster.command(), "cluster members", "")).filter(|ran| !ran.out.is_empty())
    })
    .await;
    assert_eq!(members.code, 1, "{members:#?}");
    let silent = members.out.lines().filter(|line| line.ends_with("does not answer this machine"));
    assert_eq!(silent.map(|line| &line[..8]).collect::<Vec<_>>(), ["server-3"], "{members:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_run_is_new_and_its_output_stays_text() {
    let cluster = cluster(1).await;
    let tailbound = |line: &str, input: &str| run(cluster.command(), line, input);
    let job = r#"name = "say"
        command = ["/bin/sh", "-c", 'printf "\033[2Jkey of %s\n" ${#KEY}']
        tasks = 2
        secrets.KEY = "key""#;
    tailbound("secret set key", "hunter2\n").exits(0);
    tailbound("run - --wait", job).exits(0).says("2 of 2 succeeded");
    tailbound("run - --wait", job).exits(0).says("2 of 2 succeeded");
    assert_eq!(tailbound("cluster members --json", "").json()["tasks"]["succeeded"], 4);
    let logs = tailbound("logs say", "").exits(0).says("\\u{1b}[2Jkey of 7");
    assert!(!logs.out.contains('\x1b'));
    tailbound("run - --wait", "name = 'long'\ncommand = ['seq', '50000']\ntasks = 1").exits(0);
    let logs = tailbound("logs long --all", "").exits(0).out;
    assert!(
        logs.lines().map(|line| line.rsplit(' ').next().unwrap().parse()).eq((1..=50_000).map(Ok))
    );
    tailbound("run - --wait", "name = 'no'\ncommand = ['false']\ntasks = 1")
        .exits(4)
        .says("1 failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_and_tokens_mean_the_same_however_they_were_saved() {
    let cluster = cluster(1).await;
    let job = r#"name = "same"
        command = ["/bin/sh", "-c", 'test "$MARKED,$WIDE" = pä55,pä55']
        tasks = 1
        secrets = { MARKED = "marked", WIDE = "wide" }"#;
    let saved = "\u{feff}pä55\r\n";
    let wide: Vec<u8> = saved.encode_utf16().flat_map(u16::to_le_bytes).collect();
    run(cluster.command(), "secret set marked", saved).exits(0);
    run(cluster.command(), "secret set wide", wide).exits(0);
    run(cluster.command(), "secret set latin", b"p\xe455").exits(2).says("save it as UTF-8");
    let mut command = cluster.command();
    command.env("TAILBOUND_TOKEN", format!("\u{feff}{}\r", cluster.target().token.expose()));
    run(command, "run - --wait", job).exits(0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misspelt_callee_or_team_is_named_and_a_crash_points_to_the_logs() {
    let cluster = cluster(1).await;
    let tailbound = |line: &str, input: &str| run(cluster.command(), line, input);
    tailbound("team set pay", "").exits(0).says("Created");
    tailbound("team set pay --cpu 1", "").exits(0).says("Updated");
    tailbound("team set Pay", "").exits(0).says("Created").says("pay is another team");

    tailbound("apply -", &format!("{WEB}team = 'pay'\ncalls = ['cahce']"))
        .exits(0)
        .says("`calls` names cahce");
    tailbound("status pay/web", "").says("`calls` names cahce");
    let crash = "name = 'crash'\ncommand = ['false', '$PORT']\ncpu = 0.1\nready.tcp = true";
    tailbound("apply - --wait", crash).exits(4).says("${PORT}").says("`tailbound logs crash`");
    assert!(!tailbound("status --team pay", "").says("pay/web").out.contains("crash"));
}

#[test]
fn an_unknown_command_gets_only_useful_suggestions() {
    let tailbound = |line| run(Command::new(common::PROGRAM), line, "").exits(2);
    tailbound("get pods").says("'status'");
    tailbound("describe web").says("'status'");
    let said = tailbound("agnet").says("'agent'").err;
    assert!(!said.contains("agent-keeper") && !said.contains("agent-router"), "{said}");
}

#[test]
fn a_mangled_flag_is_named() {
    let tailbound = |line: &str| run(Command::new(common::PROGRAM), line, "").exits(2);
    tailbound("apply —wait web.toml").says("long dash").says("--wait");
    tailbound("stop web --key clé").says("--key").says("ASCII");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followed_log_arrives_in_order_and_ends_quietly_with_its_reader() {
    let cluster = cluster(1).await;
    let counter = "n=0; while :; do n=$((n+1)); echo $n; sleep 0.1; done";
    common::submit(&cluster, &format!("name = 'count'\ncommand = ['sh', '-c', '{counter}']")).await;
    let mut command = cluster.command();
    command.args(["logs", "count", "--follow"]).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().take(20);
    let numbers = lines.map(|line| line.unwrap().rsplit(' ').next().unwrap().parse().unwrap());
    assert_eq!(numbers.collect::<Vec<u32>>(), (1..=20).collect::<Vec<_>>());
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("pipe"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_token_only_reads_until_it_is_revoked() {
    let cluster = cluster(1).await;
    let token = run(cluster.command(), "token create viewer --role reader", "").exits(0).out;
    let as_viewer = |line: &str| {
        let mut command = cluster.command();
        command.env("TAILBOUND_TOKEN", &token);
        run(command, line, "")
    };
    as_viewer("hosts").exits(0).says("host-1");
    as_viewer("doctor").exits(0).says("1 of 1 host");
    as_viewer("join-token agent").exits(1);
    run(cluster.command(), "token revoke viewer", "").exits(0);
    as_viewer("hosts").exits(1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_backup_has_the_jobs_of_its_time() {
    let mut cluster = cluster(1).await;
    let backup = cluster.dir().join("backup").display().to_string();
    run(cluster.command(), "apply - --wait", WEB).exits(0);
    run(cluster.command(), &format!("snapshot save {backup}"), "").exits(0);
    let save = |file: &str| run(cluster.command(), &format!("snapshot save {file}"), "");
    save(&format!("{backup}s/today")).exits(2).says("there is no folder");
    std::os::unix::fs::symlink(&backup, format!("{backup}.link")).unwrap();
    save(&format!("{backup}.link")).exits(2).says("ordinary file");
    run(cluster.command(), "stop web", "").exits(0);

    cluster.wipe("server-1").unwrap();
    let flags = cluster.node("server-1").argv[2..].join(" ");
    let restore = |file: &str| {
        run(cluster.command(), &format!("snapshot restore {file} {flags} --keep-authority"), "")
    };
    let (cut, bytes) = (format!("{backup}.cut"), std::fs::read(&backup).unwrap());
    restore(&cut).exits(2).says("No such file");
    std::fs::write(&cut, &bytes[..bytes.len() / 2]).unwrap();
    restore(&cut).exits(2).says("is damaged");
    restore(&backup).exits(0).says("1 job and 1 host.");
    cluster.restart("server-1").unwrap();
    common::ready_tasks(&cluster, "web", 1).await;
}

#[test]
fn the_templates_and_examples_are_valid_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let tailbound = |line: &str| {
        let mut command = Command::new(common::PROGRAM);
        command.current_dir(dir.path());
        run(command, line, "")
    };
    tailbound("init web").exits(0);
    tailbound("init nightly --batch").exits(0);
    tailbound("init web --batch").exits(2).says("exists");
    tailbound("validate web.toml nightly.toml").exits(0).says("web, 2 replicas").says("4 tasks");
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
    let examples = ["", "/shop"].map(|part| std::fs::read_dir(format!("{folder}{part}")).unwrap());
    let examples = examples.into_iter().flatten().map(|entry| entry.unwrap().path());
    for example in examples.filter(|path| path.extension().is_some_and(|kind| kind == "toml")) {
        let mut validate = Command::new(common::PROGRAM);
        validate.arg("validate").arg(example);
        run(validate, "", "").exits(0);
    }
    assert_eq!(tailbound("schema").json()["properties"]["tasks"]["maximum"], 1_000_000);
    tailbound("completions bash").exits(0).says("join-token");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_server_does_not_turn_a_refusal_into_an_unknown_outcome() {
    let cluster = common::start(Config { hosts: 1, ..common::config() }).await;
    let frozen =
        if cluster.leader().await.unwrap() == "server-3" { "server-2" } else { "server-3" };
    let frozen_first =
        [cluster.node(frozen).api.clone().unwrap(), cluster.target().addresses.join(",")];
    cluster.pause(frozen).unwrap();
    let mut command = cluster.command();
    command.env("TAILBOUND_ADDR", frozen_first.join(","));
    run(command, "apply -", WEB.replace("0.1", "1000")).exits(1).says("0 of 1");
}
