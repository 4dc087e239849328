//! What `why` tells the owners of a throttled job, of the service beside it, and of a bystander.

use tailbound_client::api::{Why, WhyQuery};
use tailbound_devcluster::Cluster;
use tailbound_model::TaskState;
use tailbound_workloads::load::{Client, Plan};

use crate::{
    common::{self, eventually},
    support::{Hog, ready_task, task_in},
};

const SLOW: &str = r#"
    name = "slow"
    command = ["tailbound", "lab", "service", "--delay", "30ms"]
    promise = "p99 under 10 ms at 100 requests per second"
    cpu = 0.5
    ready = { http = "/ready" }
"#;

async fn why(cluster: &Cluster, job: &str) -> Why {
    cluster.client().why(job, WhyQuery::default()).await.unwrap()
}

async fn why_finding(cluster: &Cluster, job: &str, text: &str) -> Why {
    let has_text = |why: &Why| why.findings.iter().any(|finding| finding.message.contains(text));
    eventually(text, async || Some(why(cluster, job).await).filter(has_text)).await
}

fn tells_of_the_floor(why: &Why) -> bool {
    why.events.iter().any(|event| event.kind == "throttled" && event.job.is_none())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_throttle_is_explained_to_those_whom_it_touched_and_to_no_others() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(&cluster, SLOW).await;
    let address = ready_task(&cluster, "slow").await.address.unwrap().parse().unwrap();
    let load = Client::start(Plan::steady(50.0, Vec::new()), vec![address]);
    why_finding(&cluster, "slow", "no best-effort work runs here").await;

    let _hog = Hog::start(&cluster, "tasks = 1\ncpu = 0.01").await;
    let throttled = why_finding(&cluster, "hog", "the tail of slow is now at").await;
    assert!(throttled.summary.ends_with("it is throttled on 1 host"), "{throttled:#?}");
    why_finding(&cluster, "slow", "all best-effort work here is throttled").await;
    eventually("the event", async || Some(why(&cluster, "hog").await).filter(tells_of_the_floor))
        .await;

    drop(load);
    for job in ["slow", "hog"] {
        cluster.client().stop(job).await.unwrap();
        task_in(&cluster, job, TaskState::Stopped).await;
    }
    let stopped = why(&cluster, "hog").await;
    assert!(tells_of_the_floor(&stopped), "{stopped:#?}");

    common::submit(&cluster, "name = 'later'\ncommand = ['sleep', '1000']\ncpu = 0.01").await;
    ready_task(&cluster, "later").await;
    let later = why(&cluster, "later").await;
    assert!(!tells_of_the_floor(&later), "{later:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_waited_through_a_throttle_is_not_told_of_it_when_it_has_run() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(&cluster, SLOW).await;
    let host = cluster.client().hosts().await.unwrap().hosts.remove(0);
    let most = format!("tasks = 1\ncpu = 0.01\nmemory = {}", host.budget.memory / 5 * 3);
    let _hog = Hog::start(&cluster, &most).await;
    task_in(&cluster, "hog", TaskState::Running).await;
    common::submit(&cluster, &format!("name = 'queued'\ncommand = ['true']\n{most}")).await;
    let address = ready_task(&cluster, "slow").await.address.unwrap().parse().unwrap();
    let load = Client::start(Plan::steady(50.0, Vec::new()), vec![address]);
    eventually("the event", async || Some(why(&cluster, "hog").await).filter(tells_of_the_floor))
        .await;

    drop(load);
    cluster.client().stop("slow").await.unwrap();
    task_in(&cluster, "slow", TaskState::Stopped).await;
    task_in(&cluster, "queued", TaskState::Queued).await;
    cluster.client().stop("hog").await.unwrap();
    task_in(&cluster, "queued", TaskState::Succeeded).await;
    let queued = why(&cluster, "queued").await;
    assert!(!tells_of_the_floor(&queued), "{queued:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_is_short_of_cpu_is_told_who_has_it() {
    let cluster = common::start(common::small_config(1)).await;
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let cpu = (0..).find(|cpu| allowed.is_set(*cpu)).unwrap();
    for (name, priority) in [("low", 0), ("high", 10)] {
        let command = format!("['taskset', '-c', '{cpu}', 'sh', '-c', 'while :; do :; done']");
        let job = format!(
            "name = '{name}'\ncommand = {command}\ntasks = 1\ncpu = 0.01\npriority = {priority}"
        );
        common::submit(&cluster, &job).await;
    }
    why_finding(&cluster, "low", "best-effort job high, of priority 10, uses").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_cpu_goes_to_another_program_is_told_so_and_no_idle_job_is_named() {
    let cluster = common::start(common::small_config(1)).await;
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let cpu = (0..).find(|cpu| allowed.is_set(*cpu)).unwrap().to_string();
    let spin = ["taskset", "-c", &cpu, "sh", "-c", "while :; do :; done"];
    let _outsider =
        tokio::process::Command::new(spin[0]).args(&spin[1..]).kill_on_drop(true).spawn().unwrap();
    common::submit(&cluster, "name = 'idle'\ncommand = ['sleep', '600']\ncpu = 0.01").await;
    common::submit(&cluster, &format!("name = 'busy'\ncommand = {spin:?}\ntasks = 1\ncpu = 0.01"))
        .await;
    ready_task(&cluster, "idle").await;
    let why = why_finding(&cluster, "busy", "programs outside Tailbound's tasks use").await;
    assert!(why.findings.iter().all(|it| !it.message.contains("job idle")), "{why:#?}");
}
