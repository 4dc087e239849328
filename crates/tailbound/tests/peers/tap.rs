//! The tap copies a packet once, however many devices it passes, and follows redirected connections.
//! Needs root, `ip`, `nft` and Python.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::Command,
    thread,
};

use tailbound_isolation::Tap;

use crate::{
    common::{self, eventually},
    ports::{ask, counted},
    python::PYTHON,
};

#[path = "../../benches/requests/network.rs"]
mod network;

#[test]
fn a_packet_is_copied_once_on_its_way_through_three_devices() {
    let outside = network::build().unwrap();
    let listener = TcpListener::bind((network::HOST, 80)).unwrap();
    let mut tap = Tap::open(Tap::SMALL).unwrap();
    network::enter(&outside).unwrap();
    let mut client = TcpStream::connect((network::HOST, 80)).unwrap();
    let (mut server, _) = listener.accept().unwrap();
    tap.watch(&[(80, Tap::START)]).unwrap();
    for _ in 0..20 {
        client.write_all(b"ping").unwrap();
        server.read_exact(&mut [0; 4]).unwrap();
        server.write_all(b"pong").unwrap();
        client.read_exact(&mut [0; 4]).unwrap();
    }
    let mut seen = [0; 2];
    while !tap.is_empty() {
        tap.bell().wait(Tap::DELAY);
        tap.read_block(|packet| seen[usize::from(packet.outgoing)] += 1);
    }
    // A slow machine may send a few again.
    assert!(seen.iter().all(|count| (20..30).contains(count)), "{seen:?}");
}

/// Answers with the status that the path names, and stops listening after a 410.
const SERVER: &str = "
import os, socket, time
server = socket.create_server(('', int(os.environ['PORT'])))
while True:
    with server.accept()[0] as link:
        if request := link.recv(99): link.send(b'HTTP/1.0 ' + request[5:8] + b' X' + bytes([13, 10] * 2))
    if request[5:8] == b'410': server.close(); time.sleep(600)";

#[test]
fn requests_that_a_rule_redirects_count_for_the_task_that_gets_them() {
    let outside = network::build().unwrap();
    let call = |port: u16, status: u16, times| {
        let (address, request) =
            (format!("{}:{port}", network::HOST), format!("GET /{status} HTTP/1.0\r\n\r\n"));
        thread::scope(|scope| {
            scope.spawn(|| {
                network::enter(&outside).unwrap();
                assert!((0..times).all(|_| ask(&address, &request)));
            });
        });
    };
    // Its threads must start in the new namespace.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = common::start(common::small_config(1)).await;
        let mut ports = Vec::new();
        for job in ["even", "odd"] {
            let command = format!("command = ['{PYTHON}', '-c', \"\"\"{SERVER}\"\"\"]");
            let fields = "cpu = 0.1\npromise = 'p99 under 30 s at 10 rps'\nready = { tcp = true }";
            common::submit(&cluster, &format!("name = '{job}'\n{fields}\n{command}")).await;
            let address = common::ready_tasks(&cluster, job, 1).await.remove(0).address.unwrap();
            let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
            call(port, 200, 1);
            counted(&cluster, job, 1).await;
            ports.push(port);
        }
        let host = network::HOST;
        let rules = format!(
            "add table ip nat; add chain ip nat pre {{ type nat hook prerouting priority -100; }};
             add rule ip nat pre tcp dport 80 tcp sport & 2 == 0 dnat to {host}:{}
             add rule ip nat pre tcp dport 80 dnat to {host}:{}",
            ports[0], ports[1]
        );
        assert!(Command::new("nft").arg(rules).status().unwrap().success());
        eventually("the rules to be found", async || {
            call(80, 200, 4);
            (counted(&cluster, "even", 0).await.0 > 1 && counted(&cluster, "odd", 0).await.0 > 1)
                .then_some(())
        })
        .await;
        eventually("the first to be unknown", async || {
            let promises = cluster.client().report(Default::default()).await.ok()?.promises;
            promises.iter().any(|it| it.unread > 0).then_some(())
        })
        .await;
        call(80, 500, 60);
        let failed = eventually("the later ones to count", async || {
            let failed =
                [counted(&cluster, "even", 0).await.1, counted(&cluster, "odd", 0).await.1];
            (failed[0] + failed[1] >= 60).then_some(failed)
        })
        .await;
        assert!(failed[0] + failed[1] == 60 && !failed.contains(&0), "{failed:?}");

        // The kernel forgets where a refused connection was sent.
        let unknown = async || {
            let promises = cluster.client().report(Default::default()).await.ok()?.promises;
            promises.iter().map(|it| it.unread).min()
        };
        ports.iter().for_each(|&port| call(port, 410, 1));
        let before = unknown().await.unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                network::enter(&outside).unwrap();
                let tries = std::iter::repeat_with(|| TcpStream::connect((host, 80)));
                tries.filter(Result::is_err).nth(200);
            });
        });
        eventually("refusals to be unknown", async || {
            unknown().await.filter(|&it| it > before + 100)
        })
        .await;
    });
}

/// Keeps each connection open, and answers every request on it with a 500.
const FAILING: &str = "
import os, socket, threading
def serve(link):
    while link.recv(99): link.send(b'HTTP/1.1 500 X' + bytes([13, 10]) + b'Content-Length: 0' + bytes([13, 10] * 2))
    link.close()
server = socket.create_server(('', int(os.environ['PORT'])))
while True: threading.Thread(target=serve, args=[server.accept()[0]]).start()";

#[test]
fn requests_that_reach_a_task_past_the_tap_are_unknown() {
    let outside = network::build().unwrap();
    let connect = || {
        let connect = || network::enter(&outside).map(|()| TcpStream::connect((network::HOST, 80)));
        thread::scope(|scope| scope.spawn(connect).join()).unwrap().unwrap().unwrap()
    };
    let fail = |link: &mut TcpStream| {
        link.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        link.read_exact(&mut [0; 37]).unwrap();
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = common::start(common::small_config(1)).await;
        let command = format!("command = ['{PYTHON}', '-c', \"\"\"{FAILING}\"\"\"]");
        let fields = "cpu = 0.1\npromise = 'p99 under 30 s at 10 rps'\nready = { tcp = true }";
        common::submit(&cluster, &format!("name = 'web'\n{fields}\n{command}")).await;
        let address = common::ready_tasks(&cluster, "web", 1).await.remove(0).address.unwrap();
        let port = address.rsplit(':').next().unwrap();
        // Rules that rewrite each packet leave nothing in the kernel's table of connections, as BPF does.
        let rules = format!(
            "add table ip raw; add chain ip raw in {{ type filter hook prerouting priority -300; }};
             add chain ip raw out {{ type filter hook output priority -300; }};
             add rule ip raw in tcp dport 80 tcp dport set {port}
             add rule ip raw out oifname != lo tcp sport {port} tcp sport set 80"
        );
        assert!(Command::new("nft").arg(rules).status().unwrap().success());
        let unknown = async || {
            let promises = cluster.client().report(Default::default()).await.ok()?.promises;
            promises.first().map(|it| it.unread)
        };
        let brief = eventually("brief connections to be unknown", async || {
            fail(&mut connect());
            unknown().await.filter(|&it| it >= 20)
        })
        .await;
        let lasting = std::cell::RefCell::new(connect());
        eventually("a lasting connection to be unknown", async || {
            (0..50).for_each(|_| fail(&mut lasting.borrow_mut()));
            unknown().await.filter(|&it| it >= brief + 500)
        })
        .await;
    });
}
