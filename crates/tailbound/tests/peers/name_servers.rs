//! Nodes that know each other by name, while names change or their server is silent. Needs root.

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tailbound_devcluster::{Cluster, Config, NodeOptions};

use crate::{
    common::{self, eventually, small_config},
    containers::support::*,
    knobs::run,
};

/// Where servers listen, since they advertise no name for loopback.
const SERVERS: [u8; 4] = [10, 9, 0, 1];

/// Gives [`SERVERS`] for the servers' names, and 127.0.0.1 for any other but `roaming.test`.
#[derive(Default)]
struct NameServer {
    is_silent: AtomicBool,
    /// How often the host's own address was asked for in vain.
    ignored: AtomicUsize,
    /// Ends the address of `roaming.test`, in 10.9.0.0/24. That name is answered slowly.
    roaming: AtomicU8,
    /// Ends another address, which that name has first, unless it is 0.
    stale: AtomicU8,
}

impl NameServer {
    /// Gives this thread a network of its own, with no other name server.
    fn start(scratch: &Scratch) -> Arc<Self> {
        // SAFETY: only this thread's namespaces are unshared, not its table of file descriptors.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS) }.unwrap();
        run("ip link set lo up");
        run("ip address add 10.9.0.1/32 dev lo");
        run("mount --make-rslave /");
        let resolver = "nameserver 127.0.0.53\noptions timeout:3 attempts:1\n";
        for (file, text) in [("resolv.conf", resolver), ("nsswitch.conf", "hosts: files dns\n")] {
            fs::write(scratch.path(file), text).unwrap();
            rustix::mount::mount_bind(scratch.path(file), format!("/etc/{file}")).unwrap();
        }
        let (this, socket) = (Arc::<Self>::default(), UdpSocket::bind("127.0.0.53:53").unwrap());
        let server = this.clone();
        std::thread::spawn(move || server.serve(&socket));
        this
    }

    fn serve(&self, socket: &UdpSocket) {
        const RECORD: &[u8] = b"\xc0\x0c\0\x01\0\x01\0\0\0\0\0\x04";
        let mut buffer = [0; 512];
        while let Ok((length, asker)) = socket.recv_from(&mut buffer) {
            let (id, question) = (&buffer[..2], &buffer[12..length]);
            let is_ipv4 = question.ends_with(b"\0\x01\0\x01");
            if self.is_silent.load(SeqCst) {
                let is_host = is_ipv4 && question.starts_with(b"\x04host\x04test\0");
                self.ignored.fetch_add(is_host.into(), SeqCst);
            } else {
                let mut addresses = match &question[1..] {
                    name if name.starts_with(b"server") => vec![SERVERS],
                    name if name.starts_with(b"roaming") => {
                        std::thread::sleep(Duration::from_millis(50));
                        [&self.stale, &self.roaming].map(|it| [10, 9, 0, it.load(SeqCst)]).into()
                    }
                    _ => vec![[127, 0, 0, 1]],
                };
                addresses.retain(|it| is_ipv4 && it[3] != 0);
                let head = [0x81, 0x80, 0, 1, 0, addresses.len() as u8, 0, 0, 0, 0];
                let records = Vec::from_iter(addresses.iter().flat_map(|it| [RECORD, it].concat()));
                let answer = [id, &head, question, &records];
                socket.send_to(&answer.concat(), asker).unwrap();
            }
        }
    }
}

/// These have one thread, so that the whole cluster is in that thread's namespaces.
#[tokio::test]
async fn servers_elect_a_leader_while_the_name_server_is_silent() {
    let scratch = Scratch::new();
    let names = NameServer::start(&scratch);
    let mut config = Config { relays: 1, hosts: 0, hollow: 1, ..common::config() };
    for server in ["server-1", "server-2", "server-3"] {
        let options = NodeOptions { ip: Some(SERVERS.into()), ..advertising(server) };
        config.nodes.insert(server.into(), options);
    }
    let mut cluster = common::start(config).await;
    let job = |name| format!("name = '{name}'\ncommand = ['true']\ncpu = 0.1");
    let leader = cluster.leader().await.unwrap();
    let others = Vec::from_iter((1..=3).map(|n| format!("server-{n}")).filter(|it| *it != leader));
    names.is_silent.store(true, SeqCst);
    cluster.kill(&leader).unwrap();
    for server in others {
        let (client, job) = (cluster.client_of(&server), common::job(&cluster, &job(server)));
        eventually("a write", async || client.apply(&job, None).await.ok()).await;
    }
}

#[tokio::test]
async fn a_host_checks_its_replicas_and_finds_its_relay_while_the_name_server_is_silent() {
    let scratch = Scratch::new();
    let names = NameServer::start(&scratch);
    let mut cluster = common::start(Config { gateways: 1, ..small_config(1) }).await;
    cluster.kill("host-1").unwrap();
    let argv = cluster.argv_mut("host-1");
    for (flag, name) in [("--advertise", "host.test"), ("--relays", "relay.test")] {
        let value = argv.iter().position(|word| word == flag).unwrap() + 1;
        argv[value] = argv[value].replace("127.0.0.1", name);
    }
    cluster.restart("host-1").unwrap();
    settle(&cluster, "host-1", "before").await;
    // It closes each connection, so the gateway dials for each request.
    let script = "exec /usr/bin/python3 -m http.server --bind 127.0.0.1 $PORT";
    let fields = "ready = { tcp = true }\nexpose = { host = '127.0.0.1' }
        live = { tcp = true, interval = '1s', timeout = '1s', failures = 1 }";
    scratch.submit(&cluster, "web", script, fields).await;
    let pid = ready_task(&cluster, "web").await.pid;
    until_served(&cluster).await;

    names.is_silent.store(true, SeqCst);
    let have_failed = async || (names.ignored.load(SeqCst) >= 3).then_some(());
    eventually("two look-ups to fail", have_failed).await;
    cluster.restart("relay-1").unwrap();
    settle(&cluster, "host-1", "after").await;
    assert_eq!(ready_task(&cluster, "web").await.pid, pid);
    until_served(&cluster).await;
}

#[tokio::test]
async fn calls_reach_a_host_whose_name_has_an_ipv6_address() {
    let scratch = Scratch::new();
    NameServer::start(&scratch);
    fs::write(scratch.path("hosts"), "::1 both.test six.test\n127.0.0.1 both.test\n").unwrap();
    rustix::mount::mount_bind(scratch.path("hosts"), "/etc/hosts").unwrap();
    let (mut config, hosts) = (small_config(2), [("host-1", "both"), ("host-2", "six")]);
    for (host, name) in hosts {
        config.nodes.insert(host.into(), advertising(name));
    }
    let cluster = common::start(Config { gateways: 1, ..config }).await;
    for (host, job) in hosts {
        let script =
            format!("echo up > {job}; exec /usr/bin/python3 -m http.server --bind :: $PORT");
        let fields = format!("ready = {{ tcp = true }}\nrequire = {{ host = '{host}' }}");
        let fields = format!("{fields}\nexpose = {{ host = '127.0.0.1', path = '/{job}' }}");
        scratch.submit(&cluster, job, &script, &fields).await;
        let url = format!("http://{}/{job}", cluster.node("gateway-1").http.unwrap());
        eventually(&url, async || (get(&url).await == "up\n").then_some(())).await;
    }
}

#[tokio::test]
async fn calls_do_not_go_to_a_stranger_at_another_address_of_the_hosts_name() {
    let scratch = Scratch::new();
    NameServer::start(&scratch);
    fs::write(scratch.path("hosts"), "::1 both.test\n127.0.0.1 both.test\n").unwrap();
    rustix::mount::mount_bind(scratch.path("hosts"), "/etc/hosts").unwrap();
    let cluster = start_site_on("both", &scratch).await;
    let address = ready_task(&cluster, "web").await.address.unwrap();
    let stranger = TcpListener::bind(address.replace("both.test", "[::1]")).unwrap();
    std::thread::spawn(move || stranger.incoming().for_each(drop));
    until_served(&cluster).await;
}

#[tokio::test]
async fn calls_follow_a_hosts_name_to_its_new_address() {
    let scratch = Scratch::new();
    let names = NameServer::start(&scratch);
    let roam_to = |last| {
        run(&format!("ip address add 10.9.0.{last}/32 dev lo"));
        names.roaming.store(last, SeqCst);
    };
    roam_to(2);
    let cluster = start_site_on("roaming", &scratch).await;
    run("ip address del 10.9.0.2/32 dev lo");
    assert!(!is_served(&cluster).await);
    roam_to(3);
    until_served(&cluster).await;
}

#[tokio::test]
async fn calls_reach_a_host_whose_name_keeps_a_dead_address() {
    let scratch = Scratch::new();
    let names = NameServer::start(&scratch);
    run("ip address add 10.9.0.2/32 dev lo");
    names.roaming.store(2, SeqCst);
    let cluster = start_site_on("roaming", &scratch).await;
    run("ip address del 10.9.0.2/32 dev lo");
    // Packets to the old address now vanish, and give no error.
    run("ip link add void type veth peer name void-end");
    run("ip link set void arp off up");
    run("ip link set void-end up");
    run("ip route add 10.9.0.2/32 dev void");
    assert!(!is_served(&cluster).await);
    run("ip address add 10.9.0.3/32 dev lo");
    names.stale.store(2, SeqCst);
    names.roaming.store(3, SeqCst);
    until_served(&cluster).await;
}

/// A gateway, and a replica that listens on IPv4 and closes each connection, on a host with this name.
async fn start_site_on(name: &str, scratch: &Scratch) -> Cluster {
    let mut config = Config { gateways: 1, ..small_config(1) };
    config.nodes.insert("host-1".into(), advertising(name));
    let cluster = common::start(config).await;
    let script = "exec /usr/bin/python3 -m http.server --bind 0.0.0.0 $PORT";
    scratch.submit(&cluster, "web", script, "expose = { host = '127.0.0.1' }").await;
    until_served(&cluster).await;
    cluster
}

async fn is_served(cluster: &Cluster) -> bool {
    let site = format!("http://{}", cluster.node("gateway-1").http.unwrap());
    get(&site).await.contains("Directory listing")
}

async fn until_served(cluster: &Cluster) {
    eventually("an answer", async || is_served(cluster).await.then_some(())).await;
}

fn advertising(name: &str) -> NodeOptions {
    NodeOptions { advertise: Some(format!("{name}.test")), ..Default::default() }
}
