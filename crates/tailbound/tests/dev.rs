//! `tailbound dev` and `tailbound demo` start from nothing, and leave nothing behind.

mod common;

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::Client;
use tailbound_devcluster::Manifest;

/// Ends with its test, so that its janitor cleans up after a failure too.
struct Foreground(Child);

impl Foreground {
    fn interrupt(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::INT).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// A command that can find only the dev cluster of this test.
fn tailbound(home: &Path) -> Command {
    let mut command = Command::new(common::PROGRAM);
    command.env("XDG_STATE_HOME", home).env_remove("TAILBOUND_ADDR").env_remove("TAILBOUND_TOKEN");
    command
}

async fn dev(home: &Path) -> (Foreground, Manifest) {
    dev_with(home, &[]).await
}

async fn dev_with(home: &Path, flags: &[&str]) -> (Foreground, Manifest) {
    let (dir, mut command) = (home.join("cluster"), tailbound(home));
    command.args(["dev", "--hosts", "1", "--dir"]).arg(&dir).args(flags);
    let dev = Foreground(command.spawn().unwrap());
    (dev, common::eventually("cluster.json", async || Manifest::read(&dir).ok()).await)
}

async fn sleeper_pid(manifest: &Manifest) -> u32 {
    let client = Client::new(manifest.target().unwrap()).unwrap();
    common::eventually("a running task", async || {
        let tasks = client.job("sleeper").await.ok()?.tasks;
        tasks.iter().filter_map(|task| task.pid).find(|pid| is_alive(*pid))
    })
    .await
}

fn is_alive(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

fn descendants(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let children = lists.collect::<Vec<_>>().join(" ");
    let children = children.split_whitespace().map(|child| child.parse().unwrap());
    children.flat_map(|child| [vec![child], descendants(child)].concat()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dev_cluster_is_found_removed_and_started_again() {
    let home = tempfile::tempdir().unwrap();
    let home = home.path();
    let job = home.join("job.toml");
    fs::write(&job, "name = 'sleeper'\ncommand = ['sleep', '1000']\ncpu = 0.1").unwrap();
    let apply = || tailbound(home).arg("apply").arg(&job).status().unwrap().code();

    let (mut first, manifest) = dev(home).await;
    assert_eq!(apply(), Some(0));
    let task = sleeper_pid(&manifest).await;
    let agent = manifest.nodes.last().unwrap();
    kill_process(Pid::from_raw(agent.pid as i32).unwrap(), Signal::KILL).unwrap();
    common::eventually("the agent's end", async || {
        (!Path::new(&format!("/proc/{}", agent.pid)).exists()).then_some(())
    })
    .await;
    let mut by_hand =
        Foreground(Command::new(&agent.argv[0]).args(&agent.argv[1..]).spawn().unwrap());
    first.interrupt();
    assert!(by_hand.0.try_wait().unwrap().is_some());
    assert!(!is_alive(task) && manifest.nodes.iter().all(|node| !is_alive(node.pid)));
    assert_eq!(apply(), Some(2), "a stopped cluster is no longer found");

    let (second, manifest) = dev(home).await;
    let mut pids = descendants(second.0.id());
    pids.push(sleeper_pid(&manifest).await);
    drop(second);
    common::eventually("the janitor", async || {
        pids.iter().all(|pid| !is_alive(*pid)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_starts_again_with_the_nodes_that_were_forgotten() {
    let home = tempfile::tempdir().unwrap();
    let (mut first, _) = dev(home.path()).await;
    // With the last relay goes the last place that a restore would look.
    for (line, code) in [
        ("host forget host-1", 0),
        ("cluster remove server-3", 0),
        ("revoke relay relay-1", 0),
        ("revoke relay relay-2", 4),
    ] {
        let status = tailbound(home.path()).args(line.split(' ')).status().unwrap();
        assert_eq!(status.code(), Some(code), "{line}");
    }
    first.interrupt();
    let (mut second, manifest) = dev(home.path()).await;
    let client = Client::new(manifest.target().unwrap()).unwrap();
    assert_eq!(client.cluster().await.unwrap().members.iter().filter(|it| it.voter).count(), 3);
    let hosts = client.hosts().await.unwrap().hosts;
    assert_eq!(hosts.iter().map(|host| host.name.as_str()).collect::<Vec<_>>(), ["host-1"]);
    second.interrupt();
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_revokes_the_top_relay_that_it_leaves_out() {
    let home = tempfile::tempdir().unwrap();
    dev_with(home.path(), &["--top-relays", "1"]).await.0.interrupt();
    let (mut second, _) = dev(home.path()).await;
    let events = tailbound(home.path()).arg("events").output().unwrap().stdout;
    let events = String::from_utf8(events).unwrap();
    assert!(
        events.lines().any(|it| it.contains("top-relay-1") && it.contains("revoked")),
        "{events}"
    );
    second.interrupt();
}

#[test]
fn an_interrupted_demo_leaves_no_process() {
    let home = tempfile::tempdir().unwrap();
    let mut command = tailbound(home.path());
    let mut demo = Foreground(
        command.args(["demo", "--seconds", "8"]).stdout(Stdio::piped()).spawn().unwrap(),
    );
    let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("Admitted checkout: p99 under 25 ms")));
    assert!(lines.any(|line| line.starts_with("BATCH")));
    let pids = descendants(demo.0.id());
    assert!(pids.len() >= 8, "six nodes, the janitor and the keeper at least: {pids:?}");
    demo.interrupt();
    assert!(pids.into_iter().all(|pid| !is_alive(pid)));
}

#[test]
fn the_demo_ends_with_what_both_clients_saw_of_a_stalled_replica() {
    let home = tempfile::tempdir().unwrap();
    let output = tailbound(home.path()).args(["demo", "--seconds", "1"]).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    let line = |way| said.lines().find(|line| line.contains(way)).expect(&said);
    assert!(!line("Straight to the replicas").contains("; 0 of"), "{said}");
    assert!(line("Through the gateway").contains("requests missed"), "{said}");
}
