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
    separation::Guest,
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
async fn a_replica_turns_ready_only_on_its_own_listener_unless_its_check_is_external() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let _guest = Guest::without_root(&cluster, &scratch).await;
    for host in ["host-1", "guest"] {
        let socket = common::hold_a_port();
        let port = socket.local_addr().unwrap().port();
        let submit = async |name: &str, script: &str, more: &str| {
            let check = format!("ready = {{ tcp = true, port = 'web'{more} }}");
            let fields = format!("require.host = '{host}'\nports.web = {port}\n{check}");
            scratch.submit(&cluster, name, script, &format!("class = 'reserved'\n{fields}")).await;
        };
        let (own, proxied) = (format!("own-{host}"), format!("proxied-{host}"));
        let serve = format!("PORT={port} $TAILBOUND lab service & wait");
        submit(&own, &format!("until [ -e $S/{own} ]; do sleep 0.1; done; {serve}"), "").await;
        task_where(&cluster, &own, |task| task.pid.is_some()).await;
        let stranger = socket.listen(1024).unwrap();
        let waits = |it: &Task| it.reason.as_ref().is_some_and(|it| it.contains("another program"));
        assert!(!task_where(&cluster, &own, |task| task.ready || waits(task)).await.ready);
        drop(stranger);
        scratch.touch(&own);
        ready_task(&cluster, &own).await;
        assert!(cluster.command().args(["stop", &own, "--wait"]).status().unwrap().success());

        let _proxy = TcpListener::bind(("0.0.0.0", port)).unwrap();
        submit(&proxied, "exec sleep 600", ", external = true").await;
        ready_task(&cluster, &proxied).await;
    }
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
