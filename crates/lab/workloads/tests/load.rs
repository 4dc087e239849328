//! The client against servers that stall, fail and vanish.

use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::load::{Client, Plan};

const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(20) };

/// Serves one connection at a time, and counts its answers.
fn server(delay: Duration, status: u16) -> (SocketAddr, Arc<AtomicU64>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, answered) = (listener.local_addr().unwrap(), Arc::new(AtomicU64::new(0)));
    let count = Arc::clone(&answered);
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            thread::sleep(delay);
            count.fetch_add(1, Ordering::Relaxed);
            let _ = write!(stream, "HTTP/1.1 {status} X\r\nContent-Length: 2\r\n\r\nok");
        }
    });
    (address, answered)
}

fn patient(rate: f64) -> Plan {
    Plan { timeout: Duration::from_secs(60), ..Plan::steady(rate, vec![TARGET]) }
}

fn first_second(plan: Plan, endpoints: Vec<SocketAddr>) -> Summary {
    let client = Client::start(plan, endpoints);
    client.end_after(Duration::from_secs(1));
    thread::sleep(Duration::from_secs(1));
    client.finish().iter().collect()
}

#[test]
fn a_slow_server_gets_the_same_requests_and_is_charged_for_their_wait() {
    let (quick, answered) = server(Duration::ZERO, 200);
    let quick = first_second(patient(100.0), vec![quick]);
    assert_eq!((quick.count(), quick.errors()), (answered.load(Ordering::Relaxed), 0));

    let slow = first_second(patient(100.0), vec![server(Duration::from_millis(25), 200).0]);
    assert_eq!(slow.count(), quick.count());
    assert!(slow.max().unwrap() > Duration::from_millis(800), "{slow:?}");
}

#[test]
fn errors_timeouts_and_missing_replicas_are_all_late() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    for endpoints in
        [vec![server(Duration::ZERO, 500).0], vec![silent.local_addr().unwrap()], vec![]]
    {
        let all = first_second(Plan::steady(50.0, vec![TARGET]), endpoints);
        assert!(all.count() > 20);
        assert_eq!((all.errors(), all.tallies()[0].missed), (all.count(), all.count()));
    }
}

#[test]
fn traffic_follows_the_endpoints_without_a_failure() {
    let [(old, old_answered), (new, new_answered)] = [(); 2].map(|()| server(Duration::ZERO, 200));
    let client = Client::start(patient(200.0), vec![old]);
    let wait_for = |answered: &AtomicU64| {
        while answered.load(Ordering::Relaxed) < 10 {
            thread::sleep(Duration::from_millis(10));
        }
    };
    wait_for(&old_answered);
    client.set_endpoints(vec![new]);
    wait_for(&new_answered);
    assert_eq!(client.finish().iter().collect::<Summary>().errors(), 0);
}
