//! Bounding open connections without letting one task lock the others out.
//!
//! A connection is a stranger's until it shows a token, and then that task's. Each group has its
//! own bound, past which its oldest connection is closed.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock, Weak},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// An open connection.
#[derive(Default)]
pub(crate) struct Connection {
    /// Replaced by the first task to claim the connection, which takes it off the strangers' roster.
    seat: Mutex<Arc<Seat>>,
    claimed: OnceLock<()>,
    close: Arc<Notify>,
}

#[derive(Default)]
struct Seat;

/// The connections of one task, or of strangers, oldest first.
pub(crate) struct Roster {
    limit: usize,
    seats: VecDeque<(Weak<Seat>, Arc<Notify>)>,
}

impl Roster {
    pub fn new(limit: usize) -> Self {
        Self { limit, seats: VecDeque::new() }
    }

    /// Moves `connection` to this roster.
    pub fn add(&mut self, connection: &Connection) {
        self.seats.retain(|(seat, _)| seat.strong_count() > 0);
        if self.seats.len() == self.limit
            && let Some((_, close)) = self.seats.pop_front()
        {
            close.notify_one();
        }
        let seat = Arc::new(Seat);
        self.seats.push_back((Arc::downgrade(&seat), connection.close.clone()));
        *connection.seat.lock() = seat;
    }
}

impl Connection {
    /// Moves the connection to a task's roster, unless a task has claimed it already.
    pub fn claim(&self, roster: &Mutex<Roster>) {
        self.claimed.get_or_init(|| roster.lock().add(self));
    }

    /// Waits until the connection must make way for a newer one.
    pub async fn displaced(&self) {
        self.close.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn strangers_displace_only_strangers() {
        let (mut strangers, task) = (Roster::new(2), Mutex::new(Roster::new(2)));
        let connections = [(); 4].map(|()| Connection::default());
        strangers.add(&connections[0]);
        connections[0].claim(&task);
        connections[1..].iter().for_each(|connection| strangers.add(connection));
        let closed = connections.each_ref().map(|it| it.displaced().now_or_never().is_some());
        assert_eq!(closed, [false, true, false, false]);
    }
}
