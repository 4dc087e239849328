//! Passes bytes both ways, for plain TCP and for a connection that has left HTTP.

use std::{
    io::{self, ErrorKind},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink, split};
use tokio_util::sync::CancellationToken;

const BUFFER_BYTES: usize = 8 << 10;

/// What is known of the peer at one end.
#[derive(Default)]
struct End {
    /// The kernel reports a reset once, so one that a write has met is kept for the reader.
    has_reset: AtomicBool,
    read_out: CancellationToken,
}

/// Fails if either peer broke off, but only once all that it had sent has been passed on.
pub(crate) async fn join(
    one: impl AsyncRead + AsyncWrite,
    other: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let ((from_one, to_one), (from_other, to_other)) = (split(one), split(other));
    let [one, other] = [End::default(), End::default()];
    let there = pump((from_one, &one), (to_other, &other));
    tokio::try_join!(there, pump((from_other, &other), (to_one, &one))).map(drop)
}

async fn pump(
    (mut from, sender): (impl AsyncRead + Unpin, &End),
    (mut to, receiver): (impl AsyncWrite + Unpin, &End),
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        if let Err(error) = async { to.write_all(&buffer).await.and(to.flush().await) }.await {
            receiver.has_reset.store(error.kind() != ErrorKind::BrokenPipe, Relaxed);
            // The sender may read the receiver's last reply only once it has sent everything.
            let mut nowhere = sink();
            tokio::select! {
                biased;
                () = receiver.read_out.cancelled() => {}
                Err(_) = copy(&mut from, &mut nowhere) => {}
            }
            return Err(error);
        }
        buffer.clear();
    }
    if sender.has_reset.load(Relaxed) {
        return Err(ErrorKind::ConnectionReset.into());
    }
    let _its_reader_will_hear = to.shutdown().await;
    sender.read_out.cancel();
    Ok(())
}
