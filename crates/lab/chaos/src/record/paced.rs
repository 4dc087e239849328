//! Best-effort jobs that keep to a rate and catch up after a delay.
//!
//! One sends, and is metered where its bytes arrive. One writes, and is metered by the kernel.

use std::net::SocketAddr;

use anyhow::Result;
use serde_json::{Value, json};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, UdpSocket},
};

use crate::history::{Entry, Journal};

const SENDS_PER_SECOND: usize = 25;
/// What `lab batch` sends at a time.
const SEND_BYTES: usize = 64 << 10;
pub const BYTES_PER_SECOND: f64 = (SENDS_PER_SECOND * SEND_BYTES) as f64;
const WRITES_PER_SECOND: usize = 6;
/// What it writes at a time.
const WRITE_BYTES: usize = 1 << 20;
pub const WRITTEN_PER_SECOND: f64 = (WRITES_PER_SECOND * WRITE_BYTES) as f64;

pub fn writer(name: String, host: &str) -> Value {
    let command = format!("tailbound lab batch --kind buffered --rate {WRITES_PER_SECOND}");
    json!({
        "name": name, "command": Vec::from_iter(command.split(' ')),
        "cpu": 0.01, "memory": "128MiB", "require": { "host": host },
    })
}

/// Listens where the machine of `neighbour` can reach.
pub async fn listen_for(neighbour: SocketAddr) -> Result<TcpListener> {
    let route = UdpSocket::bind("0.0.0.0:0").await?;
    route.connect(neighbour).await?;
    Ok(TcpListener::bind((route.local_addr()?.ip(), 0)).await?)
}

/// Starts a meter that the machine of `neighbour` can reach, and gives the job that sends to it.
pub async fn sender(
    name: String,
    host: &str,
    neighbour: SocketAddr,
    journal: Journal,
) -> Result<Value> {
    let listener = listen_for(neighbour).await?;
    let sink = listener.local_addr()?;
    let command =
        format!("tailbound lab batch --kind network --rate {SENDS_PER_SECOND} --sink {sink}");
    tokio::spawn(meter(listener, host.to_owned(), journal));
    Ok(json!({
        "name": name, "command": Vec::from_iter(command.split(' ')),
        "cpu": 0.01, "memory": "64MiB", "require": { "host": host },
    }))
}

async fn meter(listener: TcpListener, host: String, journal: Journal) {
    let (mut buffer, mut bytes) = (vec![0; 16 * SEND_BYTES], 0);
    while let Ok((mut sender, _)) = listener.accept().await {
        while let Ok(read @ 1..) = sender.read(&mut buffer).await {
            bytes += read as u64;
            journal.log(Entry::Received { host: host.clone(), bytes });
        }
    }
}
