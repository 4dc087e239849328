//! What every connection of the hierarchy shares.

use std::{convert::Infallible, io, mem, time::Duration};

use parking_lot::Mutex;
use tailbound_feed::FleetTime;
use tailbound_model::{Mono, UnixMillis};
use tailbound_transport::{Receiver, Sender, clock};
use tokio::{
    sync::Notify,
    time::{Interval, MissedTickBehavior},
};

/// A writer sends what it has encoded once there is this much.
const WRITE_BYTES: usize = 256 << 10;
/// The pause after a write on a link that many hosts share, so that their messages share the next.
pub const SHARED_LINGER: Duration = Duration::from_millis(1);

/// The end of a connection's reader or writer, which only an error brings about.
pub type Broken = io::Result<Infallible>;

/// The messages that wait for one connection.
#[derive(Debug)]
pub struct Outlet<T> {
    /// With their total weight.
    queue: Mutex<(Vec<T>, usize)>,
    limit: usize,
    filled: Notify,
}

impl<T> Outlet<T> {
    /// It holds messages up to a total weight of `limit`.
    pub fn new(limit: usize) -> Self {
        Self { queue: Mutex::new((Vec::new(), 0)), limit, filled: Notify::new() }
    }

    /// Queues a message, unless the outlet is full.
    #[must_use]
    pub fn push(&self, message: T, weight: usize) -> bool {
        self.push_below(self.limit, message, weight)
    }

    /// Queues a message, unless a weight of `limit` is waiting already.
    #[must_use]
    pub fn push_below(&self, limit: usize, message: T, weight: usize) -> bool {
        let mut queue = self.queue.lock();
        if queue.1 >= limit {
            return false;
        }
        queue.0.push(message);
        queue.1 += weight;
        if queue.0.len() == 1 {
            self.filled.notify_one();
        }
        true
    }

    /// Lets `prune` drop some of what is waiting. It returns the weight that it dropped.
    pub fn prune(&self, prune: impl FnOnce(&mut Vec<T>) -> usize) {
        let mut queue = self.queue.lock();
        queue.1 -= prune(&mut queue.0);
    }

    /// Drops what is waiting.
    pub fn clear(&self) {
        *self.queue.lock() = (Vec::new(), 0);
    }

    /// Waits for a message, and takes all that are waiting.
    pub async fn take(&self) -> Vec<T> {
        loop {
            let (batch, _) = mem::take(&mut *self.queue.lock());
            if !batch.is_empty() {
                return batch;
            }
            self.filled.notified().await;
        }
    }

    /// Writes what `queue` makes of messages as they come, and pauses for `linger` after each batch.
    pub async fn drain(
        &self,
        sender: &mut Sender,
        linger: Duration,
        queue: impl Fn(&mut Sender, T) -> io::Result<()>,
    ) -> Broken {
        loop {
            for message in self.take().await {
                queue(sender, message)?;
                if sender.queued_bytes() >= WRITE_BYTES {
                    sender.flush().await?;
                }
            }
            sender.flush().await?;
            if !linger.is_zero() {
                tokio::time::sleep(linger).await;
            }
        }
    }
}

/// The time, and this machine's own wall clock as a mapping from it.
pub fn read_clocks() -> (Mono, FleetTime) {
    let (now, wall) = clock::now_and_wall_nanos();
    let whole_milli = Mono(now.0.saturating_sub(wall % 1_000_000));
    (now, FleetTime::at(whole_milli, UnixMillis(wall / 1_000_000)))
}

/// A timer that does not make up for ticks that it missed.
pub fn every(period: Duration) -> Interval {
    let mut interval = tokio::time::interval(period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}

/// Checks a `host:port` from the command line. The name is resolved at each connection.
pub fn parse_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    match text.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() =>
        {
            Ok(text.into())
        }
        _ => Err("write a host and port with no scheme, such as 10.0.0.5:7404".into()),
    }
}

/// A peer hangs up when it has all that it asked for.
pub async fn until_hang_up(mut receiver: Receiver) -> Broken {
    loop {
        receiver.recv::<()>().await?;
    }
}
