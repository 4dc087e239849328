//! A backup that is restored beside the running cluster that it came from.

use std::{
    fs,
    process::{Child, Command},
    time::Duration,
};

use tailbound_devcluster::Cluster;
use tokio::net::TcpSocket;

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
    job_names,
};

struct Restored(Child);

impl Drop for Restored {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A socket that does not listen, so a server can bind its port too but nobody is given it by chance.
fn hold_a_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// Restores `backup` in a folder and on ports of its own, and waits until it serves the job `web`.
async fn restore(cluster: &Cluster, name: &str, flags: &[&str]) -> Restored {
    let held = ["--api", "--peer", "--feed"].map(|flag| (flag, hold_a_port()));
    let ports = held
        .each_ref()
        .map(|(flag, port)| [flag.to_string(), port.local_addr().unwrap().to_string()]);
    let server = || {
        let mut command = Command::new(&cluster.node("server-1").argv[0]);
        command.args(["server", "--name", name, "--data-dir"]).arg(cluster.dir().join(name));
        command.args(ports.as_flattened());
        command
    };
    let restored = server().arg("--restore").arg(cluster.dir().join("backup")).args(flags).output();
    assert!(restored.as_ref().unwrap().status.success(), "{restored:?}");
    let running = Restored(server().spawn().unwrap());
    assert_eq!(job_names(&Api::at(cluster, format!("http://{}", ports[0][1]))).await, ["web"]);
    running
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsal_leaves_the_servers_running_unless_told_to_stop_it() {
    let cluster = hollow_cluster(1, 2).await;
    let live = Api::of(&cluster, "server-1");
    live.expect(200, "PUT /v1/jobs/web", SERVICE).await;
    fs::write(cluster.dir().join("backup"), cluster.client().snapshot().await.unwrap()).unwrap();
    let is_stopped = async || {
        let health = live.call("GET /v1/health", "").await.body;
        health["hold"].as_str().is_some_and(|hold| hold.contains("replaced by a restore"))
    };

    let _rehearsal = restore(&cluster, "rehearsal", &[]).await;
    // A server that means to stop the old ones calls them at once, and then every second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!is_stopped().await);
    live.expect(200, "PUT /v1/jobs/later", SERVICE).await;
    common::ready_tasks(&cluster, "later", 1).await;

    let _heir = restore(&cluster, "heir", &["--stop-old-servers"]).await;
    common::eventually("the old server to stop", async || is_stopped().await.then_some(())).await;
}
