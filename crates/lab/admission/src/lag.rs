//! A TCP proxy that holds back what a host sends.

use std::{net::SocketAddr, time::Duration};

use anyhow::Result;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

/// Forwards connections to `upstream`, with what goes up delayed by the present value of `lag`.
pub async fn start(upstream: SocketAddr, lag: watch::Receiver<Duration>) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((host, _)) = listener.accept().await {
            tokio::spawn(forward(host, upstream, lag.clone()));
        }
    });
    Ok(address)
}

async fn forward(
    mut host: TcpStream,
    upstream: SocketAddr,
    lag: watch::Receiver<Duration>,
) -> Result<()> {
    let mut relay = TcpStream::connect(upstream).await?;
    let ((mut from_host, mut to_host), (mut from_relay, mut to_relay)) =
        (host.split(), relay.split());
    let (held, mut due) = mpsc::channel(4096);
    let hold = async {
        let mut bytes = Vec::new();
        while from_host.read_buf(&mut bytes).await? > 0 {
            let at = Instant::now() + *lag.borrow();
            held.send((at, std::mem::take(&mut bytes))).await?;
        }
        anyhow::Ok(())
    };
    let release = async {
        while let Some((at, bytes)) = due.recv().await {
            sleep_until(at).await;
            to_relay.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = hold => ended,
        ended = release => ended,
        ended = tokio::io::copy(&mut from_relay, &mut to_host) => Ok(ended.map(drop)?),
    }
}
