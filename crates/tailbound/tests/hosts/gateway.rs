//! Traffic from outside. The tests with TLS and real clients are among the `peers`.

use std::{
    io::{IoSliceMut, Read, Write},
    mem::MaybeUninit,
    net::TcpStream,
    os::{fd::OwnedFd, unix::net::UnixDatagram},
    time::Duration,
};

use rustix::{
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg},
    process::{Pid, Signal, kill_process},
};
use tailbound_devcluster::Config;
use tokio::process::Command;

use crate::{
    calls::{Traffic, WEB, deploy_again, until_served},
    common::{self, eventually},
    support::get,
};

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_through_a_deploy_or_the_loss_of_every_other_node() {
    let mut cluster = common::start(Config { gateways: 1, ..common::small_config(2) }).await;
    let site = format!("http://{}", cluster.node("gateway-1").http.unwrap());
    let exposed = |path| format!("{WEB}\nexpose = {{ host = '127.0.0.1', path = '{path}' }}");
    common::submit(&cluster, &exposed("/old")).await;
    until_served(&format!("{site}/old")).await;
    common::submit(&cluster, &exposed("/shop")).await;
    let is_gone =
        async || get(&format!("{site}/old")).await.contains("no job exposes").then_some(());
    eventually("the old route to go", is_gone).await;
    common::ready_tasks(&cluster, "web", 2).await;

    let url = format!("{site}/shop/not-idempotent");
    let mut traffic = Traffic::start(&url);
    deploy_again(&cluster, &exposed("/shop")).await;
    traffic.goes_on().await;
    assert_eq!(cluster.client().hosts().await.unwrap().hosts.len(), 2);
    for node in ["server-1", "relay-1", "host-1", "host-2"] {
        cluster.kill(node).unwrap();
    }
    traffic.finish().await;
    cluster.kill("gateway-1").unwrap();
    cluster.restart("gateway-1").unwrap();
    until_served(&url).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_comes_while_the_gateway_is_dead_is_answered_by_the_next() {
    let mut cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    let address = cluster.node("gateway-1").http.unwrap();
    let connect = || TcpStream::connect(address);
    for _ in 0..2 {
        cluster.kill_child("gateway-1").unwrap();
        let (mut client, mut answer) = (connect().unwrap(), String::new());
        client.write_all(b"GET / HTTP/1.0\r\nHost: shop\r\n\r\n").unwrap();
        cluster.restart_child("gateway-1").unwrap();
        client.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("no job exposes"), "{answer}");
    }
    cluster.kill_child("gateway-1").unwrap();
    eventually("clients to be refused", async || connect().err()).await;
}

/// Takes one socket to keep, as systemd does.
fn stored(manager: &UnixDatagram, name: &str) -> OwnedFd {
    let (mut words, mut space) = ([0; 99], [MaybeUninit::uninit(); 99]);
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut words)];
    let length = recvmsg(manager, buffers, &mut extras, RecvFlags::CMSG_CLOEXEC).unwrap().bytes;
    assert_eq!(&words[..length], format!("FDSTORE=1\nFDNAME={name}\n").as_bytes());
    let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = extras.drain().next() else {
        panic!("no socket came");
    };
    sockets.next().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_a_service_manager_restarts_the_gateway() {
    let mut cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    let gateway = cluster.node("gateway-1").clone();
    let url = format!("http://{}/not-idempotent", gateway.http.unwrap());
    common::submit(&cluster, &format!("{WEB}\nexpose = {{ host = '127.0.0.1' }}")).await;
    until_served(&url).await;
    cluster.kill("gateway-1").unwrap();

    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let notices = folder.path().join("notify");
    let manager = UnixDatagram::bind(&notices).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let command = |script| {
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh"]).args(&gateway.argv);
        command.env("NOTIFY_SOCKET", &notices).kill_on_drop(true);
        command
    };
    let mut running = command("exec \"$@\" 2>/dev/null").spawn().unwrap();
    let sockets = ["http", "https"].map(|name| stored(&manager, name));
    until_served(&url).await;
    let mut traffic = Traffic::start(&url);
    for _ in 0..3 {
        traffic.goes_on().await;
        kill_process(Pid::from_raw(running.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        assert!(running.wait().await.unwrap().success());
        let [http, https] = sockets.each_ref().map(|it| it.try_clone().unwrap());
        let mut next = command("LISTEN_PID=$$ exec \"$@\" 3<&0 4<&1 </dev/null >/dev/null 2>&1");
        next.envs([("LISTEN_FDS", "2"), ("LISTEN_FDNAMES", "http:https")]);
        running = next.stdin(http).stdout(https).spawn().unwrap();
    }
    traffic.finish().await;
}
