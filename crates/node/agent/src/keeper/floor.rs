//! The keeper's floor, and the lease by which a working guard keeps it off.
//!
//! Between ticks the guard says by when it will have ticked again. It does so from its own thread
//! and over a socket of its own, so an agent that waits for the disk does not look dead.

use std::{
    cell::Cell,
    io,
    os::unix::net::UnixDatagram,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use tailbound_guard::stand_by;
use tailbound_isolation::Isolation;
use tailbound_model::Mono;
use tailbound_transport::{clock, vital};
use tailbound_wire::Throttle;

use crate::{
    folder::{self, Folder},
    record::Record,
};

/// A breach that begins as the guard stops takes two windows to count, so the floor is in place by
/// then.
pub const LEASE: Duration = Duration::from_secs(2);
/// A lease is not renewed for less than this, since each renewal wakes the keeper.
const LEAST_RENEWAL: Duration = Duration::from_millis(450);
/// A guard that holds the floor may stop with a job thawed, so it may not miss even one tick.
const LEASE_AT_THE_FLOOR: Duration = Duration::from_millis(200);

/// The guard's end: what it calls after each tick. That never blocks.
pub fn lease_renewal(folder: &Folder) -> io::Result<impl Fn(Throttle) + Send + use<>> {
    let (socket, address) = (UnixDatagram::unbound()?, folder.lease_socket()?);
    socket.set_nonblocking(true)?;
    let told = Cell::new(Mono(0));
    Ok(move |throttle| {
        let ((_private, path), floored) = (&address, throttle == Throttle::Floor);
        let ends = clock::now() + if floored { LEASE_AT_THE_FLOOR } else { LEASE };
        let is_due = floored || ends.since(told.get()) >= LEAST_RENEWAL;
        if is_due && socket.send_to(&folder::encode(&ends), path).is_ok() {
            told.set(ends);
        }
    })
}

/// The keeper's end.
pub struct Leases(tokio::net::UnixDatagram);

impl Leases {
    pub fn bind(folder: &Folder) -> io::Result<Self> {
        let (_private, path) = folder.lease_socket()?;
        let _ = std::fs::remove_file(&path);
        tokio::net::UnixDatagram::bind(path).map(Self)
    }

    /// When the next lease ends.
    pub async fn next(&self) -> io::Result<Mono> {
        let mut bytes = [0; 16];
        let length = self.0.recv(&mut bytes).await?;
        folder::decode(&bytes[..length])
    }
}

/// Holds best-effort work to the floor until it is dropped. It has its own thread, so a log write
/// that blocks on a busy disk cannot lift it.
pub struct Floor {
    lift: mpsc::Sender<()>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Floor {
    pub fn start(isolation: Isolation, folder: Folder) -> io::Result<Self> {
        let (lift, lifted) = mpsc::channel();
        let thread = vital::thread("floor", move || {
            let stands = |time| lifted.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
            let record = |task| Record::load(&folder.record(task)).ok().flatten();
            let is_stopping = |task| {
                record(task).is_some_and(|it| it.memo.asked.is_some())
                    || folder.overran(task).exists()
            };
            while let Err(error) = stand_by(&isolation, &folder.speeds(), is_stopping, stands) {
                tracing::warn!(%error, "cannot hold best-effort work to the floor");
                if !stands(LEASE_AT_THE_FLOOR) {
                    return;
                }
            }
        })?;
        Ok(Self { lift, thread: Some(thread) })
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        let _ = self.lift.send(());
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}
