//! Bounds the open connections. When there is no room, the one that has been idle longest makes way.
//! A client with a crowd of idle ones gives up its own first.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// A client has a crowd if its idle connections take this part of the room.
const CROWD_PART: usize = 8;

type Closers = BTreeMap<u64, (Arc<Notify>, Option<IpAddr>)>;

/// One process's connections from clients.
pub struct Connections {
    room: Arc<Semaphore>,
    crowd: usize,
    idle: Mutex<Idle>,
    became_idle: Notify,
    declined: Notify,
}

/// What closes each connection that has no request in progress, the longest idle first.
#[derive(Default)]
struct Idle {
    closers: Closers,
    /// Likewise for those whose clients have yet to take some of an answer, and may only be slow.
    readers: Closers,
    last: u64,
    /// How many of both each known client has.
    of_client: HashMap<IpAddr, usize>,
    /// The last client that was seen to have a crowd.
    crowder: Option<IpAddr>,
}

impl Idle {
    fn remove(&mut self, position: u64) -> Option<Arc<Notify>> {
        let (close, client) =
            self.closers.remove(&position).or_else(|| self.readers.remove(&position))?;
        if let Some(client) = client
            && let Some(count @ 2..) = self.of_client.remove(&client)
        {
            self.of_client.insert(client, count - 1);
        }
        Some(close)
    }
}

/// An open connection. It starts idle, so one that never completes a request makes way too.
pub struct Connection {
    all: Arc<Connections>,
    close: Arc<Notify>,
    client: Option<IpAddr>,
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
        Arc::new(Self {
            room,
            crowd: (most / CROWD_PART).max(2),
            idle: Default::default(),
            became_idle: Notify::new(),
            declined: Notify::new(),
        })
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
        self.seat(room, None)
    }

    /// Likewise, unless that would have to wait for a request to end.
    pub async fn try_admit(self: &Arc<Self>, client: IpAddr) -> Option<Arc<Connection>> {
        loop {
            let declined = self.declined.notified();
            if self.room.available_permits() == 0 && !self.close_longest_idle() {
                return None;
            }
            tokio::select! {
                room = self.room.clone().acquire_owned() => return Some(self.seat(room.ok()?, Some(client))),
                () = declined => {}
            }
        }
    }

    fn seat(
        self: &Arc<Self>,
        room: OwnedSemaphorePermit,
        client: Option<IpAddr>,
    ) -> Arc<Connection> {
        let (close, position) = Default::default();
        let connection = Connection { all: self.clone(), close, client, position, _room: room };
        connection.rest();
        Arc::new(connection)
    }

    /// Readers go first only if they are the greater number. If they never did, they could leave newcomers
    /// one place from which to push each other.
    fn close_longest_idle(&self) -> bool {
        let mut idle = self.idle.lock();
        let Idle { closers, readers, of_client, crowder, .. } = &*idle;
        let most = if readers.len() > closers.len() { readers } else { closers };
        let crowder = crowder.filter(|it| of_client.get(it) >= Some(&self.crowd));
        let crowders = crowder.and_then(|_| most.iter().find(|(_, (_, it))| *it == crowder));
        let position = crowders.or(most.first_key_value()).map(|(position, _)| *position);
        position.and_then(|it| idle.remove(it)).map(|close| close.notify_one()).is_some()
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

    /// It was [`Self::evicted`], but has turned out to be busy. Another must make way.
    pub fn decline(&self) {
        self.all.declined.notify_waiters();
    }

    /// Says of an idle connection whether its client has yet to take some of an answer.
    pub fn set_reading(&self, is_reading: bool) {
        let Idle { closers, readers, .. } = &mut *self.all.idle.lock();
        let (from, to) = if is_reading { (closers, readers) } else { (readers, closers) };
        to.extend(from.remove_entry(&self.position.lock()));
    }

    fn wake(&self) {
        self.all.idle.lock().remove(*self.position.lock());
    }

    fn rest(&self) {
        let idle = &mut *self.all.idle.lock();
        idle.last += 1;
        idle.remove(std::mem::replace(&mut *self.position.lock(), idle.last));
        idle.closers.insert(idle.last, (self.close.clone(), self.client));
        if let Some(client) = self.client {
            let count = idle.of_client.entry(client).or_default();
            *count += 1;
            if *count >= self.all.crowd {
                idle.crowder = Some(client);
            }
        }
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

    #[tokio::test]
    async fn a_client_with_a_crowd_pushes_out_only_its_own() {
        let (all, [modest, greedy]) =
            (Connections::new(8), [1, 2].map(|it| [192, 0, 2, it].into()));
        let oldest = all.try_admit(modest).await.unwrap();
        for _ in 0..50 {
            let next = all.try_admit(greedy).await.unwrap();
            tokio::spawn(async move { next.evicted().await });
            assert!(oldest.evicted().now_or_never().is_none());
        }
    }
}
