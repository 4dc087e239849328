//! Bounds the open connections. When there is no room, the one that has been idle longest makes way.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// One process's connections from clients.
pub struct Connections {
    room: Arc<Semaphore>,
    idle: Mutex<Idle>,
    became_idle: Notify,
}

/// What closes each connection that has no request in progress, the longest idle first.
#[derive(Default)]
struct Idle {
    closers: BTreeMap<u64, Arc<Notify>>,
    last: u64,
}

/// An open connection. It starts idle, so one that never completes a request makes way too.
pub struct Connection {
    all: Arc<Connections>,
    close: Arc<Notify>,
    /// Its key among the idle ones, if it is there.
    position: Mutex<u64>,
    _room: OwnedSemaphorePermit,
}

/// Keeps a connection from being closed.
pub struct Busy(Arc<Connection>);

impl Connections {
    /// Room for `most`.
    pub fn new(most: usize) -> Arc<Self> {
        let room = Arc::new(Semaphore::new(most));
        Arc::new(Self { room, idle: Default::default(), became_idle: Notify::new() })
    }

    /// Whether [`Self::admit`] need not wait for a request to end.
    pub fn has_room(&self) -> bool {
        self.room.available_permits() > 0 || !self.idle.lock().closers.is_empty()
    }

    /// Makes room for one more.
    pub async fn admit(self: &Arc<Self>) -> Arc<Connection> {
        let room = loop {
            let closing = self.room.available_permits() > 0 || self.close_longest_idle();
            tokio::select! {
                room = self.room.clone().acquire_owned() => break room.expect("it is never closed"),
                () = self.became_idle.notified(), if !closing => {}
            }
        };
        let (close, position) = Default::default();
        let connection = Connection { all: self.clone(), close, position, _room: room };
        connection.rest();
        Arc::new(connection)
    }

    fn close_longest_idle(&self) -> bool {
        self.idle.lock().closers.pop_first().map(|(_, close)| close.notify_one()).is_some()
    }
}

impl Connection {
    /// Returns when this connection must make way.
    pub async fn evicted(&self) {
        self.close.notified().await;
    }

    /// It has a request in progress, until the result is dropped.
    pub fn busy(self: &Arc<Self>) -> Busy {
        self.wake();
        Busy(self.clone())
    }

    fn wake(&self) {
        self.all.idle.lock().closers.remove(&self.position.lock());
    }

    fn rest(&self) {
        let Idle { closers, last } = &mut *self.all.idle.lock();
        *last += 1;
        closers.remove(&std::mem::replace(&mut self.position.lock(), *last));
        closers.insert(*last, self.close.clone());
        self.all.became_idle.notify_one();
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.rest();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.wake();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_longest_idle_makes_way_and_a_busy_one_never_does() {
        let all = Connections::new(3);
        let [watching, polling, idle] = [all.admit().await, all.admit().await, all.admit().await];
        let _request = watching.busy();
        drop(polling.busy());
        let mut newcomer = std::pin::pin!(all.admit());
        assert!(newcomer.as_mut().now_or_never().is_none());
        let evicted = [&watching, &polling, &idle].map(|it| it.evicted().now_or_never().is_some());
        assert_eq!(evicted, [false, false, true]);
        drop(idle);
        newcomer.await;
    }
}
