//! Proves that a new connection leads to the task that was meant.
//!
//! A router that is cut off from the servers keeps old endpoints, and their ports may go to other
//! jobs. So after it has connected, and before it writes a byte, it asks the replica's host whose the
//! port is. A task has its port from before it is listed until it has ended, so a yes after the
//! connection was made covers that connection. No clock is involved.

use std::{io, net::SocketAddr, time::Duration};

use tokio::time::timeout;

use crate::peers::{self, Question, Reply};

/// The first and the longest wait before a question is repeated.
const RESEND: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(250));

/// Asks until the router at `peer` answers. The caller sets the time limit.
pub(crate) async fn confirm(peer: SocketAddr, port: u16, owner: &str) -> io::Result<()> {
    let (socket, nonce) = (peers::socket_for(peer).await?, rand::random());
    let (question, mut wait) = (Question::Holds { port, owner: owner.into() }, RESEND.0);
    loop {
        socket.send_to(&peers::datagram(nonce, &question, None), peer).await?;
        match timeout(wait, peers::receive(&socket, nonce)).await {
            Ok((_, Reply::Holds(true))) => return Ok(()),
            Ok(_) => return Err(io::Error::other("the task has left its port")),
            Err(_) => wait = (wait * 2).min(RESEND.1),
        }
    }
}

/// The address at which the router confirms it. The `others` are asked only if the `first` does not answer.
pub(crate) async fn locate(
    first: SocketAddr,
    others: &[SocketAddr],
    port: u16,
    owner: &str,
) -> io::Result<SocketAddr> {
    let ask = |peer: SocketAddr| async move {
        if peer != first {
            tokio::time::sleep(RESEND.0).await;
        }
        match confirm(peer, port, owner).await {
            // The system's errors concern one address, and a router's denial concerns all.
            Err(error) if error.raw_os_error().is_some() => Err(error),
            answer => Ok(answer.map(|()| peer)),
        }
    };
    let asks = Vec::from_iter([&first].into_iter().chain(others).map(|it| Box::pin(ask(*it))));
    futures::future::select_ok(asks).await?.0
}
