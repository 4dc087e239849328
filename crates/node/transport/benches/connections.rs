//! What a connection costs: `cargo bench -p tailbound-transport`.
//!
//! Both ends of every connection live on one thread of this process, and the figures cover both.

use std::time::Instant;

use futures::FutureExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailbound_transport::{Listener, Role, connect, testing::TestAuthority};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONNECTIONS: u64 = 20_000;

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split("VmRSS:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    // `cargo test --all-targets` runs this program too, without `--bench`.
    if !std::env::args().any(|argument| argument == "--bench") {
        return;
    }
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let count = CONNECTIONS.min(files.unwrap_or(u64::MAX) / 2 - 32);
    let cluster = TestAuthority::default();
    let (host, relay) = (cluster.identity(Role::Agent, "h"), cluster.identity(Role::Relay, "r"));
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &relay, &[Role::Agent]).unwrap();
    let (address, before, started) = (listener.local_addr(), resident_kib(), Instant::now());

    let mut pairs = Vec::new();
    for _ in 0..count {
        let (up, down) = tokio::join!(connect(address, &host, &[Role::Relay]), listener.accept());
        pairs.push((up.unwrap(), down));
    }
    println!("{count} connections, {:.2?} each", started.elapsed() / count as u32);
    for size in [3_000, 200_000] {
        let message = "x".repeat(size);
        for (up, down) in &mut pairs {
            let (sent, received) = tokio::join!(up.send(&message), down.recv::<String>());
            assert!(sent.is_ok() && received.unwrap() == message);
            // An idle connection is one that is waiting for its next message.
            assert!(down.recv::<String>().now_or_never().is_none());
        }
        let kib = (resident_kib() - before) / count as f64;
        println!("after a message of {size} bytes on each: {kib:.1} KiB a connection");
    }
}
