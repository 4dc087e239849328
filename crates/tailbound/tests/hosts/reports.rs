//! Every screen tells of the requests that the client sent, and the report of the batch work that ran.

use std::time::Duration;

use serde_json::Value;
use tailbound_client::api::{IncidentList, PromiseReport, Report, ReportQuery, TaskCounts};
use tailbound_devcluster::Cluster;
use tailbound_model::{PromiseState, TaskState};
use tailbound_workloads::load::{Client, Plan};

use crate::{
    common::{self, eventually},
    support::{Scratch, kill, ready_task, task_in},
};

const FAILING: &str = r#"
    name = "web"
    command = ["tailbound", "lab", "service", "--fail-share", "0.3"]
    promise = "p99 under 5 s at 100 requests per second"
    cpu = 0.2
    warmup = "1s"
    spans = { exclude = ["/nowhere"] }
"#;

fn printed(cluster: &Cluster, line: &str) -> String {
    let output = cluster.command().args(line.split(' ')).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn report(cluster: &Cluster, is_whole: impl Fn(&Report) -> bool) -> Report {
    let read =
        async || cluster.client().report(ReportQuery::default()).await.ok().filter(&is_whole);
    eventually("a whole report", read).await
}

#[tokio::test(flavor = "multi_thread")]
async fn quick_failures_are_called_failures_everywhere() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(&cluster, FAILING).await;
    let url = format!("http://{}/key/1", ready_task(&cluster, "web").await.address.unwrap());
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let (mut sent, mut failed) = (0, 0);
    eventually("every screen to tell of the failures", async || {
        for _ in 0..100 {
            failed += u64::from(http.get(&url).send().await.unwrap().status() == 500);
            sent += 1;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let [status, why, top] =
            ["status web", "why web", "top"].map(|line| printed(&cluster, line));
        let is_told = |text: &String| {
            text.contains("broken") && text.contains("\"/nowhere\" in `spans` matches no")
        };
        let in_full = [&status, &why]
            .iter()
            .all(|text| text.contains(" failed (") && !text.contains(" late ("));
        (in_full
            && [&status, &why, &top].into_iter().all(is_told)
            && why.contains("fails requests")
            && top.contains("FAILED"))
        .then_some(())
    })
    .await;

    let scrape = http.get(cluster.node("server-1").metrics.as_ref().unwrap());
    let metrics = scrape
        .bearer_auth(cluster.target().token.expose())
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(metrics.contains(r#"kind="caveat",cause="the pattern \"/nowhere\" in"#), "{metrics}");
    assert!(metrics.contains(r#"promise_idle{service="web"} 0"#), "{metrics}");

    cluster.client().stop("web").await.unwrap();
    let all =
        report(&cluster, |it| it.promises.first().is_some_and(|web| web.requests >= sent)).await;
    let web = &all.promises[0];
    assert_eq!((web.kept, web.requests, web.failed), (Some(false), sent, failed), "{web:?}");
    assert_eq!(web.good_share, Some(1.0 - failed as f64 / sent as f64));
    assert!(
        (web.error_budget_left.unwrap() - (1.0 - 100.0 * failed as f64 / sent as f64)).abs() < 1e-6
    );
    assert!(
        matches!(&web.incidents[..], [only] if only.late == 0 && only.bad_windows == web.bad_windows),
        "{web:?}"
    );
    for (job, count) in [("web", 1), ("other", 0)] {
        let api = cluster.node("server-1").api.as_ref().unwrap();
        let list = http.get(format!("{api}/v1/incidents?job={job}&provisional=true"));
        let list = list.bearer_auth(cluster.target().token.expose()).send().await.unwrap();
        let list: IncidentList = list.json().await.unwrap();
        assert_eq!((list.incidents.len(), list.complete_from), (count, None));
    }
    assert!(printed(&cluster, "report --since 1h").contains("missed"));
    let earlier: Value =
        serde_json::from_str(&printed(&cluster, "report --until 1h --json")).unwrap();
    assert_eq!(earlier["promises"], serde_json::json!([]));

    assert!(printed(&cluster, "events --since 1h").contains("submitted"));
    assert_eq!(printed(&cluster, "events --since 2999-01-01"), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_attempt_counts_once_with_its_cpu_time_as_finished_or_lost() {
    let mut cluster = common::start(common::small_config(1)).await;
    // The kernel ends the inner shell after one second of CPU time, however busy the machine is.
    let burn = "(ulimit -t 1; while :; do :; done)";
    for (name, fields, code) in [("done", "tasks = 1", 0), ("twice", "tasks = 1\nretries = 1", 1)] {
        let job = format!(
            "name = '{name}'\ncommand = ['sh', '-c', '{burn}; exit {code}']\ncpu = 0.1\n{fields}"
        );
        common::submit(&cluster, &job).await;
    }
    task_in(&cluster, "done", TaskState::Succeeded).await;
    let before = report(&cluster, |it| (it.batch.finished_tasks, it.batch.lost_attempts) == (1, 2))
        .await
        .batch;
    let seconds =
        [before.finished_core_hours, before.lost_core_hours / 2.0].map(|hours| hours * 3600.0);
    assert!(seconds.iter().all(|each| (0.4..1.5).contains(each)), "{before:?}");

    cluster.kill("server-1").unwrap();
    cluster.restart("server-1").unwrap();
    eventually("the server", async || cluster.client().cluster().await.ok()).await;
    common::submit(&cluster, "name = 'last'\ncommand = ['true']\ntasks = 1\ncpu = 0.1").await;
    let after = report(&cluster, |it| it.batch.finished_tasks > 1).await.batch;
    assert_eq!(
        (after.finished_tasks, after.lost_attempts, after.lost_core_hours),
        (2, 2, before.lost_core_hours)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_that_ends_just_before_its_agent_is_killed_counts_once() {
    let mut cluster = common::start(common::small_config(1)).await;
    for (done, name) in (1..).zip(["first", "second", "third"]) {
        let job = format!("name = '{name}'\ncommand = ['true']\ntasks = 1\ncpu = 0.1");
        common::submit(&cluster, &job).await;
        task_in(&cluster, name, TaskState::Succeeded).await;
        cluster.kill("host-1").unwrap();
        cluster.restart("host-1").unwrap();
        let batch = report(&cluster, |it| it.batch.finished_tasks >= done).await.batch;
        assert_eq!((batch.finished_tasks, batch.lost_attempts), (done, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_tell_an_idle_promise_and_count_a_reserved_jobs_replicas() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(&cluster, &(FAILING.replace("0.3", "0") + common::measure())).await;
    let reserved = "name = 'db'\ncommand = ['sleep', '600']\nclass = 'reserved'\ncpu = 0.1";
    common::submit(&cluster, reserved).await;
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let url = format!("http://{}/key/1", ready_task(&cluster, "web").await.address.unwrap());
    eventually("the promise to hold", async || {
        http.get(&url).send().await.unwrap();
        let state = cluster.client().job("web").await.ok()?.summary.promise_state;
        (state == Some(PromiseState::Holding)).then_some(())
    })
    .await;
    let wanted = [
        r#"promise_idle{service="web"} 1"#,
        r#"service_replicas_ready{service="db"} 1"#,
        r#"service_replicas_wanted{service="db"} 1"#,
    ];
    eventually("the gauges", async || {
        let scrape = http.get(cluster.node("server-1").metrics.as_ref().unwrap());
        let answer = scrape.bearer_auth(cluster.target().token.expose()).send().await.ok()?;
        let metrics = answer.text().await.ok()?;
        wanted.iter().all(|line| metrics.contains(line)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_tell_an_idle_promise_whose_rate_is_unproven() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(
        &cluster,
        &(FAILING.replace("0.3", "0").replace("at 100 ", "at 1000 ") + common::measure()),
    )
    .await;
    let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
    let url = format!("http://{}/key/1", ready_task(&cluster, "web").await.address.unwrap());
    let reason = async || cluster.client().job("web").await.ok()?.promise_reason;
    eventually("enough traffic to be judged", async || {
        http.get(&url).send().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        reason().await.filter(|it| it.starts_with("task "))
    })
    .await;
    let idle = async || reason().await.filter(|it| it.starts_with("no requests arrive; "));
    eventually("an idle promise with a doubt about its rate", idle).await;
    eventually("the gauge", async || {
        let scrape = http.get(cluster.node("server-1").metrics.as_ref().unwrap());
        let answer = scrape.bearer_auth(cluster.target().token.expose()).send().await.ok()?;
        answer.text().await.ok()?.contains(r#"promise_idle{service="web"} 1"#).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_without_a_reachable_replica_is_not_called_kept() {
    let (cluster, scratch) = (common::start(common::small_config(1)).await, Scratch::new());
    let script = format!("[ -e $S/down ] || exec {} lab service", cluster.task_program().display());
    let fields = "promise = 'p99 under 5 s at 100 rps'\nready = { http = '/ready' }";
    scratch.submit(&cluster, "web", &script, &[fields, common::measure()].concat()).await;
    let task = ready_task(&cluster, "web").await;
    let load =
        Client::start(Plan::steady(20.0, Vec::new()), vec![task.address.unwrap().parse().unwrap()]);
    let web = async |wanted: &dyn Fn(&PromiseReport) -> bool| {
        report(&cluster, |it| it.promises.first().is_some_and(wanted)).await.promises.remove(0)
    };
    let healthy = web(&|it| it.windows >= 3).await;
    assert_eq!((healthy.kept, healthy.unreachable_seconds), (Some(true), 0), "{healthy:?}");
    drop(load);

    // Its host is out of reach, and later vouches for every second.
    cluster.pause("relay-1").unwrap();
    web(&|it| it.unreachable_seconds >= 3).await;
    cluster.resume("relay-1").unwrap();
    let cut_off = web(&|it| it.coverage > 0.8).await;
    assert_eq!(cut_off.kept, None, "{cut_off:?}");
    let text = printed(&cluster, "report");
    assert!(
        [" unknown ", "% to 100%", "was unreachable for"].iter().all(|it| text.contains(it)),
        "{text}"
    );

    // Its host is heard, and it does not run.
    scratch.touch("down");
    kill(task.pid.unwrap()).await;
    web(&|it| it.unreachable_seconds >= cut_off.unreachable_seconds + 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_the_tasks_of_the_run_in_its_heading() {
    let (cluster, scratch) = (common::start(common::small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "load", "test -e $S/ok", "tasks = 3").await;
    let ended = async |wanted: fn(TaskCounts) -> bool| {
        let is_so =
            async || wanted(cluster.client().job("load").await.ok()?.summary.counts).then_some(());
        eventually("the run to end", is_so).await
    };
    ended(|counts| counts.failed == 3).await;
    scratch.touch("ok");
    let spec = cluster.client().job("load").await.unwrap().spec;
    std::fs::write(scratch.path("load.json"), spec.to_string()).unwrap();
    printed(&cluster, &format!("run {}", scratch.path("load.json").display()));
    ended(|counts| counts.succeeded == 3).await;
    let rows = |text: &str, state| {
        text.lines().filter(|line| line.contains(state) && line.contains("host-1 ")).count()
    };
    let (usual, all) = (printed(&cluster, "status load"), printed(&cluster, "status load --all"));
    assert_eq!((rows(&usual, "succeeded"), rows(&usual, "failed")), (3, 0), "{usual}");
    assert_eq!((rows(&all, "failed (earlier run)"), rows(&all, "earlier")), (3, 3), "{all}");
}
