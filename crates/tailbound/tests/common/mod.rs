//! Starts real clusters for the tests, and waits for what they do.

#![allow(dead_code, reason = "each test program uses a part of this")]

pub mod cli;

use std::{fs, process::Stdio, time::Duration};

use tailbound_client::api::{Applied, Task};
use tailbound_devcluster::{Cluster, Config};
use tailbound_isolation::Tap;
use tailbound_model::JobSpec;
use tailbound_patience::Patience;
use tailbound_transport::{DataDir, Identity, Role};
use tokio::net::TcpSocket;

/// The program under test.
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tailbound");

/// Only a failing test waits this long, so it can allow for a very busy machine.
const PATIENCE: Duration = Duration::from_secs(90);

/// Three servers, two relays and three hosts in a temporary folder.
pub fn config() -> Config {
    Config::new(PROGRAM)
}

/// One server, one relay and `hosts` hosts.
pub fn small_config(hosts: usize) -> Config {
    Config { servers: 1, relays: 1, hosts, ..config() }
}

/// Starts a cluster. If the test panics, the end of each node's log is printed.
pub async fn start(config: Config) -> Cluster {
    Cluster::start(config).await.unwrap_or_else(|error| panic!("starting a cluster: {error:#}"))
}

/// The text of a job file, with `$TAILBOUND` standing for a program that tasks can run.
pub fn job_text(cluster: &Cluster, toml: &str) -> String {
    toml.replace("$TAILBOUND", &cluster.task_program().display().to_string())
}

/// Reads a job file, as [`job_text`] completes it.
pub fn job(cluster: &Cluster, toml: &str) -> JobSpec {
    tailbound_jobfile::from_toml(&job_text(cluster, toml)).unwrap_or_else(|error| panic!("{error}"))
}

/// A line for a job file, without which its promise could not hold where packets may not be read.
pub fn measure() -> &'static str {
    if Tap::open(Tap::SMALL).is_ok() { "" } else { "\nmeasure = 'spans'\n" }
}

/// Submits a job that must be accepted.
pub async fn submit(cluster: &Cluster, toml: &str) -> Applied {
    let spec = job(cluster, toml);
    let outcome = cluster.client().apply(&spec, None).await;
    outcome.unwrap_or_else(|error| panic!("submitting {}: {error}", spec.name))
}

/// Waits until exactly `count` of a job's tasks are ready, and gives them.
pub async fn ready_tasks(cluster: &Cluster, job: &str, count: usize) -> Vec<Task> {
    eventually(&format!("{count} ready tasks of {job}"), async || {
        let mut tasks = cluster.client().job(job).await.ok()?.tasks;
        tasks.retain(|task| task.ready);
        (tasks.len() == count).then_some(tasks)
    })
    .await
}

/// Runs a server's own command line with `flags` in place of `--join`.
pub fn run_offline(cluster: &Cluster, server: &str, flags: &[&str]) -> std::process::Output {
    let mut argv = cluster.node(server).argv.clone();
    let join = argv.iter().position(|word| word == "--join").unwrap();
    argv.splice(join..join + 2, flags.iter().map(|flag| (*flag).to_owned()));
    std::process::Command::new(&argv[0]).args(&argv[1..]).output().unwrap()
}

/// A copy of a running node's key and certificate.
pub fn copy_identity(cluster: &Cluster, node: &str, role: Role) -> Identity {
    let copy = tempfile::tempdir().unwrap();
    let dir = DataDir::lock(copy.path(), role).unwrap();
    fs::create_dir_all(copy.path().join("tls")).unwrap();
    for file in ["tls/node.key", "tls/node.crt", "tls/ca.crt"] {
        fs::copy(cluster.node(node).data_dir.join(file), copy.path().join(file)).unwrap();
    }
    Identity::load(&dir).unwrap().unwrap()
}

/// A socket that does not listen, so a server can bind its port too but nobody is given it by chance.
pub fn hold_a_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// Removes a host that the test has given another `name`, by which the janitor would not find it.
pub async fn tear_down_renamed(cluster: &mut Cluster, host: &str, name: &str) {
    // A keeper that is only just starting would write to the folder as it is deleted.
    eventually("the host to be at work", async || {
        let host = cluster.client().host(name).await.ok()?;
        host.measurement_age_ms.filter(|_| !host.blocked)
    })
    .await;
    cluster.kill(host).unwrap();
    let mut teardown = cluster.command();
    teardown.args(["agent-teardown", "--with-volumes", "--name", name, "--data-dir"]);
    // As with the janitor, it prints its own complaints.
    teardown.arg(&cluster.node(host).data_dir).stdout(Stdio::null()).status().unwrap();
}

/// Repeats `check` until it gives something.
pub async fn eventually<T>(what: &str, check: impl AsyncFnMut() -> Option<T>) -> T {
    Patience::new(what, PATIENCE).poll(Duration::from_millis(50), check).await
}
