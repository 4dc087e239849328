//! Tasks pay nothing for what their host lacks.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

use tailbound_client::api::Task;
use tailbound_devcluster::Cluster;
use tailbound_model::TaskState;

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// Waits until the job's task has been given back for a reason with these words.
async fn until_given_back(cluster: &Cluster, job: &str, words: &str) {
    eventually(words, async || {
        let tasks = cluster.client().job(job).await.ok()?.tasks;
        assert!(tasks.iter().all(|task| task.state != TaskState::Failed), "{tasks:?}");
        let events = cluster.command().args(["events", "--json"]).output().unwrap();
        String::from_utf8_lossy(&events.stdout).contains(words).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_waits_for_a_fixed_port_that_another_still_holds() {
    // Below those that hosts give out. The task never listens on it.
    const PORT: u16 = 6006;
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let name = SocketAddr::from_abstract_name(format!("tailbound-port-{PORT}")).unwrap();
    let held = eventually("the port", async || UnixDatagram::bind_addr(&name).ok()).await;
    let fields = format!("tasks = 1\nretries = 0\nports = {{ board = {PORT} }}");
    scratch.submit(&cluster, "train", "true", &fields).await;
    until_given_back(&cluster, "train", "belongs to another task").await;
    drop(held);
    task_in(&cluster, "train", TaskState::Succeeded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_at_a_replicas_port_does_not_pass_its_check() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let stranger = std::net::TcpListener::bind("0.0.0.0:0").unwrap();
    let port = stranger.local_addr().unwrap().port();
    let fields = format!("ports = {{ web = {port} }}\nready = {{ tcp = true, port = 'web' }}");
    scratch.submit(&cluster, "prices", "echo up >> $S/starts; exec sleep 600", &fields).await;
    let waits = |it: &Task| it.reason.as_ref().is_some_and(|it| it.contains("another program"));
    let task = task_where(&cluster, "prices", |task| task.ready || waits(task)).await;
    assert!(!task.ready && scratch.lines("starts").is_empty(), "{task:?}");
    drop(stranger);
    eventually("it starts", async || scratch.lines("starts").pop()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_that_a_replica_left_holds_up_other_jobs_but_not_its_own() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let socket = common::hold_a_port();
    let port = socket.local_addr().unwrap().port();
    let fields = format!(
        "class = 'reserved'\nports = {{ web = {port} }}\nready = {{ tcp = true, port = 'web' }}"
    );
    scratch.submit(&cluster, "db", "exec sleep 600", &fields).await;
    let first = task_where(&cluster, "db", |task| task.pid.is_some()).await;
    // It stands for a daemon that the agent cannot find.
    let _daemon = socket.listen(1024).unwrap();
    let waits = |it: &Task| it.reason.as_ref().is_some_and(|it| it.contains("another program"));
    let is_ready = |task: &Task| {
        assert!(!waits(task), "{task:?}");
        task.ready
    };
    kill(first.pid.unwrap()).await;
    task_where(&cluster, "db", |task| is_ready(task) && task.pid != first.pid).await;
    let stop = || cluster.command().args(["stop", "db", "--wait"]).status().unwrap();
    assert!(stop().success());
    scratch.submit(&cluster, "db", "exec sleep 601", &fields).await;
    task_where(&cluster, "db", |task| is_ready(task) && task.id != first.id).await;
    assert!(stop().success());
    scratch.submit(&cluster, "other", "exec sleep 600", &fields).await;
    assert!(!task_where(&cluster, "other", |task| task.ready || waits(task)).await.ready);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_that_came_while_a_replica_was_stopping_holds_up_its_job() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let socket = common::hold_a_port();
    let port = socket.local_addr().unwrap().port();
    let fields = format!(
        "class = 'reserved'\nstop_timeout = '5m'\nports = {{ web = {port} }}\n\
         ready = {{ tcp = true, port = 'web' }}"
    );
    let script = "stop() { echo asked >> $S/steps; }; trap stop TERM; echo began >> $S/steps; \
        until [ -e $S/go ]; do sleep 0.1; done";
    scratch.submit(&cluster, "db", script, &fields).await;
    let has_taken = async |steps| (scratch.lines("steps").len() >= steps).then_some(());
    eventually("the start", async || has_taken(1).await).await;
    assert!(cluster.command().args(["stop", "db"]).status().unwrap().success());
    eventually("SIGTERM", async || has_taken(2).await).await;
    let _stranger = socket.listen(1024).unwrap();
    fs::write(scratch.path("go"), "").unwrap();
    assert!(cluster.command().args(["stop", "db", "--wait"]).status().unwrap().success());
    scratch.submit(&cluster, "db", "exec sleep 600", &fields).await;
    let waits = |it: &Task| it.reason.as_ref().is_some_and(|it| it.contains("another program"));
    assert!(!task_where(&cluster, "db", |task| task.ready || waits(task)).await.ready);
}

/// A replica `db` that runs, with its job's fields and a socket at the fixed port of its check.
async fn replica_with_a_port(
    cluster: &Cluster,
    scratch: &Scratch,
) -> (Task, String, tokio::net::TcpSocket) {
    let socket = common::hold_a_port();
    let port = socket.local_addr().unwrap().port();
    let check = "ready = { tcp = true, port = 'web' }";
    let fields = format!("class = 'reserved'\nports = {{ web = {port} }}\n{check}");
    scratch.submit(cluster, "db", "exec sleep 600", &fields).await;
    (task_where(cluster, "db", |task| task.pid.is_some()).await, fields, socket)
}

fn waits_for(task: &Task, words: &str) -> bool {
    task.pid.is_none() && task.reason.as_ref().is_some_and(|it| it.contains(words))
}

/// A listener comes, and the replica crashes twice. Says whether the job's next task is let start.
async fn starts_after_crashes(comes_while_it_runs: bool) -> bool {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let (first, fields, socket) = replica_with_a_port(&cluster, &scratch).await;
    let work = work_folder(&first);
    // No launch succeeds while a file has the place of its folder.
    let crash = async |task: &Task| {
        fs::remove_dir_all(&work).and_then(|()| fs::write(&work, "")).unwrap();
        kill(task.pid.unwrap()).await;
        task_where(&cluster, "db", |task| waits_for(task, "working folder")).await;
    };
    if !comes_while_it_runs {
        crash(&first).await;
    }
    let _listener = socket.listen(1024).unwrap();
    if comes_while_it_runs {
        crash(&first).await;
    }
    fs::remove_file(&work).unwrap();
    crash(&task_where(&cluster, "db", |task| task.pid.is_some()).await).await;
    assert!(cluster.command().args(["stop", "db", "--wait"]).status().unwrap().success());
    scratch.submit(&cluster, "db", "exec sleep 601", &fields).await;
    let is_decided =
        |it: &Task| it.id != first.id && (it.ready || waits_for(it, "another program"));
    task_where(&cluster, "db", is_decided).await.ready
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_of_a_replica_that_crashed_while_its_agent_was_down_does_not_hold_it_up() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let (first, _, socket) = replica_with_a_port(&cluster, &scratch).await;
    let _daemon = socket.listen(1024).unwrap();
    ready_task(&cluster, "db").await;
    cluster.kill("host-1").unwrap();
    kill(first.pid.unwrap()).await;
    cluster.restart("host-1").unwrap();
    let is_decided =
        |it: &Task| it.pid != first.pid && (it.ready || waits_for(it, "another program"));
    assert!(task_where(&cluster, "db", is_decided).await.ready);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_that_a_crashing_replica_left_does_not_hold_up_its_job() {
    assert!(starts_after_crashes(true).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_that_came_between_a_replicas_crashes_holds_up_its_job() {
    if !is_root() {
        return eprintln!("skipped: it needs root");
    }
    assert!(!starts_after_crashes(false).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tcp_listener_at_a_port_without_a_check_holds_up_no_replica() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let other = TcpListener::bind("127.0.0.1:0").unwrap();
    let fields = format!("ports = {{ udp = {} }}", other.local_addr().unwrap().port());
    scratch.submit(&cluster, "dns", "exec sleep 600", &fields).await;
    assert_eq!(ready_task(&cluster, "dns").await.restarts, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_disk_takes_no_writes_fails_no_task_and_works_again_once_it_does() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "web", "exec sleep 999", "class = 'reserved'").await;
    let root =
        work_folder(&ready_task(&cluster, "web").await).join("../..").canonicalize().unwrap();
    let (records, away) = (root.join("private/tasks"), root.join("private/away"));
    fs::rename(&records, &away).and_then(|()| fs::write(&records, "")).unwrap();
    scratch.submit(&cluster, "sums", "true", "tasks = 1\nretries = 0").await;
    until_given_back(&cluster, "sums", "cannot store the task's record").await;
    let is_logged = async || cluster.log("host-1").contains("takes no writes").then_some(());
    common::eventually("the warning", is_logged).await;
    fs::remove_file(&records).and_then(|()| fs::rename(&away, &records)).unwrap();
    task_in(&cluster, "sums", TaskState::Succeeded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_port_for_spans_is_kept_for_the_next_agent_which_starts_even_without_it() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = "echo $OTEL_EXPORTER_OTLP_ENDPOINT >> $S/endpoint; exec sleep 999";
    scratch.submit(&cluster, "web", script, "class = 'reserved'").await;
    let task = ready_task(&cluster, "web").await;
    let endpoint = eventually("the endpoint", async || scratch.lines("endpoint").pop()).await;
    let address = endpoint.trim_start_matches("http://").trim_end_matches('/');
    cluster.kill("host-1").unwrap();
    assert!(TcpListener::bind(address).is_err());
    cluster.restart("host-1").unwrap();
    eventually("the same port", async || TcpStream::connect(address).ok()).await;

    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    let _squatter = eventually("the port", async || TcpListener::bind(address).ok()).await;
    cluster.restart("host-1").unwrap();
    cluster.client().stop("web").await.unwrap();
    until_dead(task.pid.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_task_of_a_root_agent_can_take_the_port_for_spans_once_agent_and_keeper_are_dead() {
    if !is_root() {
        return eprintln!("skipped: it needs root");
    }
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = "until [ -e $S/go ]; do sleep 0.1; done; \
                  perl -MSocket -e \"socket(S, PF_INET, SOCK_STREAM, 0); \
                  exit(bind(S, sockaddr_in(${OTEL_EXPORTER_OTLP_ENDPOINT##*:}, INADDR_LOOPBACK)) ? 0 : \\$! + 0)\"; \
                  echo $? >> $S/errno; exec sleep 999";
    scratch.submit(&cluster, "web", script, "class = 'reserved'").await;
    let task = ready_task(&cluster, "web").await;
    cluster.kill("host-1").unwrap();
    kill(keeper_of(&task)).await;
    scratch.touch("go");
    let errno = eventually("its attempt", async || scratch.lines("errno").pop()).await;
    assert_eq!(errno, libc::EACCES.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reserved_task_takes_its_fixed_port_from_a_batch_task_which_loses_no_retry() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = "echo $PORT >> $S/ports; exec sleep 999";
    scratch.submit(&cluster, "work", script, "tasks = 1\nretries = 0").await;
    let port = eventually("the port", async || scratch.lines("ports").pop()).await;
    let fields = format!("class = 'reserved'\nports = {{ db = {port} }}");
    scratch.submit(&cluster, "db", "exec sleep 999", &fields).await;
    ready_task(&cluster, "db").await;
    until_given_back(&cluster, "work", "db needs a port that it held").await;
    eventually("its next start", async || (scratch.lines("ports").len() == 2).then_some(())).await;
}
