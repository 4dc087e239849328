//! The handshakes that a listener has begun, and which of them makes way when it has room for no more.

use std::{
    cmp::Reverse,
    collections::{HashMap, VecDeque},
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    os::fd::{AsRawFd, RawFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use tailbound_model::Mono;
use tokio::{
    net::TcpStream,
    task::{AbortHandle, JoinSet},
};

use crate::{clock, listener::tcp_info};

/// A handshake that has stalled makes way once its silence and the next caller's wait add up to this.
const PATIENCE: Duration = Duration::from_secs(1);
/// However long others have waited, a caller has this long for its turn, besides two round trips.
const LEAST_TURN: Duration = Duration::from_millis(100);

pub(crate) struct Handshakes<C> {
    tasks: JoinSet<(io::Result<C>, SocketAddr)>,
    /// By [`source`], oldest first.
    places: HashMap<IpAddr, VecDeque<Place>>,
}

struct Place {
    task: AbortHandle,
    socket: RawFd,
    begun: Mono,
    /// Set while it may have read something that it has yet to answer.
    is_working: Arc<AtomicBool>,
}

impl<C: Send + 'static> Handshakes<C> {
    pub fn new() -> Self {
        Self { tasks: JoinSet::new(), places: HashMap::new() }
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    pub fn has_any_from(&self, caller: SocketAddr) -> bool {
        self.places.contains_key(&source(caller))
    }

    pub fn begin(
        &mut self,
        (socket, from): (TcpStream, SocketAddr),
        handshake: impl FnOnce(TcpStream) -> BoxFuture<'static, io::Result<C>>,
    ) {
        let (descriptor, is_working) = (socket.as_raw_fd(), Arc::new(AtomicBool::new(false)));
        let (mut handshake, flag) = (handshake(socket), is_working.clone());
        let task = self.tasks.spawn(std::future::poll_fn(move |context| {
            flag.store(true, SeqCst);
            let outcome = handshake.as_mut().poll(context);
            flag.store(outcome.is_ready(), SeqCst);
            outcome.map(|it| (it, from))
        }));
        let place = Place { task, socket: descriptor, begun: clock::now(), is_working };
        self.places.entry(source(from)).or_default().push_back(place);
    }

    /// The next to end, or `None` for one that was dropped. Safe to cancel.
    pub async fn next(&mut self) -> Option<(io::Result<C>, SocketAddr)> {
        let Some(ended) = self.tasks.join_next_with_id().await else {
            return std::future::pending().await;
        };
        let (task, (outcome, from)) = ended.ok()?;
        self.release(source(from), |it| it.task.id() == task);
        Some((outcome, from))
    }

    /// Drops the oldest handshake of the source that has the most, if that has stalled, in favour of the
    /// `next` caller. So whoever holds many places takes none from another address.
    pub fn make_way_for(&mut self, next: &TcpStream) -> bool {
        let greediest =
            self.places.iter().max_by_key(|(_, places)| (places.len(), Reverse(places[0].begun)));
        let Some((&source, oldest)) = greediest.map(|(source, places)| (source, &places[0])) else {
            return false;
        };
        let (task, patience) =
            (oldest.task.clone(), PATIENCE.saturating_sub(turn(next.as_raw_fd()).0));
        let has_stalled = task.is_finished() || oldest.has_stalled(patience);
        if has_stalled {
            task.abort();
            self.release(source, |it| it.task.id() == task.id());
        }
        has_stalled
    }

    fn release(&mut self, source: IpAddr, is_it: impl Fn(&Place) -> bool) {
        if let Some(places) = self.places.get_mut(&source) {
            places.iter().position(is_it).map(|at| places.remove(at));
            if places.is_empty() {
                self.places.remove(&source);
            }
        }
    }
}

impl Place {
    /// The order matters: what the handshake reads meanwhile, it is still working on or has answered.
    fn has_stalled(&self, patience: Duration) -> bool {
        let mut unread: libc::c_int = 0;
        // SAFETY: the kernel writes one integer, or nothing if the handshake has just closed its socket.
        unsafe { libc::ioctl(self.socket, libc::FIONREAD, &mut unread) };
        unread == 0 && !self.is_working.load(SeqCst) && {
            let (silence, round_trip) = turn(self.socket);
            silence >= patience.max(LEAST_TURN + (2 * round_trip).min(PATIENCE))
        }
    }
}

/// How long ago the caller was last answered, or else connected, and its round trip. So time in the
/// kernel's queue counts, and a trickle of bytes gains nothing.
fn turn(socket: RawFd) -> (Duration, Duration) {
    let info = tcp_info(socket);
    (
        Duration::from_millis(info.tcpi_last_data_sent.into()),
        Duration::from_micros(info.tcpi_rtt.into()),
    )
}

/// Any local process may call from millions of loopback addresses.
fn source(caller: SocketAddr) -> IpAddr {
    let address = caller.ip().to_canonical();
    if address.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { address }
}
