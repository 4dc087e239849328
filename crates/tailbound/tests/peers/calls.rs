//! Unchanged clients and servers that reach each other through the router.

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tailbound_client::api::LogQuery;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::TaskState;

use crate::{
    common::{self, small_config},
    knobs,
    python::{self, PYTHON},
};

/// Runs one batch task to its end, and returns what it printed.
async fn output_of(cluster: &Cluster, fields: &str) -> String {
    common::submit(cluster, &format!("name = 'caller'\ntasks = 1\ncpu = 0.1\n{fields}")).await;
    common::eventually("the caller to end", async || {
        let state = cluster.client().job("caller").await.ok()?.tasks.first()?.state;
        let logs = cluster.client().logs("caller", LogQuery::default()).await.ok()?.logs;
        let text: String = logs.into_iter().map(|log| log.text).collect();
        (matches!(state, TaskState::Succeeded | TaskState::Failed) && !text.is_empty())
            .then_some(text)
    })
    .await
}

/// The lines of a job that runs `grpc_calls.py`.
pub fn grpc_program(folder: &tempfile::TempDir, verb: &str) -> String {
    let path = folder.path().display();
    format!(
        "command = ['{PYTHON}', '{path}/grpc_calls.py', '{verb}']\n\
         env = {{ PYTHONPATH = '{path}/packages' }}"
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn one_grpc_channel_reaches_every_replica_with_its_streams_statuses_and_trailers() {
    let (cluster, folder) =
        (common::start(small_config(2)).await, python::install("grpc_calls.py"));
    let program = |verb| grpc_program(&folder, verb);
    let fields =
        "protocol = 'grpc'\nidempotent = ['t.T/Who']\nready = { tcp = true }\nreplicas = 2";
    common::submit(
        &cluster,
        &format!("name = 'back-end'\ncpu = 0.1\n{}\n{fields}", program("serve")),
    )
    .await;
    common::ready_tasks(&cluster, "back-end", 2).await;
    let said = output_of(&cluster, &format!("{}\ncalls = ['back-end']", program("call"))).await;
    assert!(said.ends_with("all is well\n"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn redis_cli_reaches_redis_over_plain_tcp() {
    let cluster = common::start(small_config(2)).await;
    let redis =
        "command = ['redis-server', '--port', '${PORT}', '--save', '']\nready = { tcp = true }";
    common::submit(&cluster, &format!("name = 'cache'\ncpu = 0.1\n{redis}")).await;
    common::ready_tasks(&cluster, "cache", 1).await;
    let ask = "command = ['redis-cli', '-u', 'redis://${ADDRESS_CACHE}', '-r', '3', 'incr', 'n']";
    assert_eq!(output_of(&cluster, &format!("{ask}\ncalls = ['cache']")).await, "1\n2\n3\n");
}

/// It has one thread, so that the whole cluster is in that thread's own network.
#[tokio::test]
async fn what_a_best_effort_caller_sends_through_the_router_stays_in_its_network_class() {
    // SAFETY: only this thread's network namespace changes.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    knobs::run("ip link set lo up");
    let agent_args = vec!["--shape=lo".into(), "--shape-mbit=1000".into()];
    let cluster = common::start(Config { agent_args, ..small_config(1) }).await;
    let redis =
        "command = ['redis-server', '--port', '${PORT}', '--save', '']\nready = { tcp = true }";
    common::submit(&cluster, &format!("name = 'cache'\nclass = 'reserved'\ncpu = 0.1\n{redis}"))
        .await;
    common::ready_tasks(&cluster, "cache", 1).await;
    let send =
        "head -c 4000000 /dev/zero | redis-cli -u redis://$ADDRESS_CACHE -x set k; sleep 999";
    let job =
        format!("name = 'sender'\ncpu = 0.1\ncalls = ['cache']\ncommand = ['sh', '-c', '{send}']");
    common::submit(&cluster, &job).await;
    // The bytes cross loopback on their way to the router too.
    common::eventually("both legs to be in the sender's class", async || {
        let classes = knobs::output("tc", &["-s", "class", "show", "dev", "lo"]);
        let counters = classes.split_once("prio 7")?.1.split_once("Sent ")?.1;
        (counters.split_once(' ')?.0.parse::<u64>().ok()? >= 8_000_000).then_some(())
    })
    .await;
}
