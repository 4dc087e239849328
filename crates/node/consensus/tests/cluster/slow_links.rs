//! A follower behind a link that takes longer over a batch than a quick one is given.

use std::{net::SocketAddr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::{Cluster, Server, free_address};

const BYTES_A_SECOND: f64 = 200e3;

/// Passes each connection on to `to`, slowly in that direction.
async fn slow_link(to: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind(free_address()).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(carry(caller, to));
        }
    });
    address
}

async fn carry(mut caller: TcpStream, to: SocketAddr) -> std::io::Result<()> {
    let mut callee = TcpStream::connect(to).await?;
    let ((asked, mut answers), (mut answered, mut requests)) = (caller.split(), callee.split());
    let mut buffer = [0; 4096];
    loop {
        tokio::select! {
            // A caller that has given up leaves nothing on the link.
            biased;
            read = answered.read(&mut buffer) => match read? {
                0 => return Ok(()),
                read => answers.write_all(&buffer[..read]).await?,
            },
            ready = asked.ready(tokio::io::Interest::READABLE) => {
                if ready?.is_read_closed() {
                    return Ok(());
                }
                let Ok(read) = asked.try_read(&mut buffer) else { continue };
                tokio::time::sleep(Duration::from_secs_f64(read as f64 / BYTES_A_SECOND)).await;
                requests.write_all(&buffer[..read]).await?;
            }
        }
    }
}

async fn catches_up(from_a_snapshot: bool) {
    let mut cluster = Cluster::of(3).await;
    let [leader, _, away] = cluster.by_role().await;
    cluster.crash(away).await;
    let text = "x".repeat(1 << 20);
    cluster.write(&text).await;
    for server in cluster.running.values().filter(|_| from_a_snapshot) {
        server.read().await.unwrap();
        server.compact().await.unwrap();
    }
    let mut config = cluster.config(away);
    config.me.peer_address = slow_link(config.listen).await.to_string();
    config.seeds = cluster.seeds([leader]);
    cluster.running.insert(away, Server::start(config).await.unwrap());
    assert!(cluster.texts(away).await == [text]);
}

#[tokio::test]
async fn it_catches_up_from_the_log() {
    catches_up(false).await;
}

#[tokio::test]
async fn it_catches_up_from_a_snapshot() {
    catches_up(true).await;
}
