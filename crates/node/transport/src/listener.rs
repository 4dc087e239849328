//! Accepting connections without letting a slow caller hold up the rest.

use std::{
    collections::VecDeque, io, mem, net::SocketAddr, os::fd::RawFd, sync::Arc, time::Duration,
};

use futures::future::BoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tailbound_model::Mono;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{
    Connection, Identity, Role, clock, connection, daemon::file_limit, handshakes::Handshakes,
};

/// Room for every host of a failed relay to arrive at once. The kernel caps it at `somaxconn`.
const BACKLOG: u32 = 8192;

/// Further callers wait in the kernel's backlog, where they cost this process nothing.
const MAX_HANDSHAKES: usize = 4096;

/// Anyone can begin a handshake, so one port's take only one in so many of the process's files.
const FILES_PER_HANDSHAKE: usize = 32;

/// While a caller cannot get in, a handshake that has stalled is looked for this often.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

/// Under a budget, this much of it may be spent at once, and a caller waits this long at most.
const BUDGET_PERIOD: Duration = Duration::from_secs(1);

/// Gives connections time to close when the process is out of file descriptors.
pub(crate) const ACCEPT_ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Failed handshakes are logged no more often than this, since anyone can cause one.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

type Handshake<C> = Arc<dyn Fn(TcpStream) -> BoxFuture<'static, io::Result<C>> + Send + Sync>;

/// A port that yields connections whose handshake has succeeded.
pub struct Listener<C = Connection> {
    socket: TcpListener,
    address: SocketAddr,
    handshake: Handshake<C>,
    pending: Handshakes<C>,
    max_handshakes: usize,
    /// The caller that is to get the next place.
    next: Option<(TcpStream, SocketAddr)>,
    next_warning: Mono,
    /// What each handshake takes from the budget, and until when that is spent.
    cost: Duration,
    spent_until: Mono,
    /// The callers that wait for the budget, oldest first. Those whose address had a handshake already
    /// are in the second queue, which goes last.
    waiting: [VecDeque<(TcpStream, SocketAddr, Mono)>; 2],
}

impl Listener {
    /// Listens at `address` for nodes of this cluster that have one of the `roles`.
    pub fn bind(address: SocketAddr, identity: &Identity, roles: &[Role]) -> io::Result<Self> {
        let (acceptor, identity) = (connection::acceptor(identity), identity.clone());
        let roles: Arc<[Role]> = roles.into();
        Self::with_handshake(
            address,
            Arc::new(move |socket| {
                let (acceptor, identity, roles) =
                    (acceptor.clone(), identity.clone(), roles.clone());
                Box::pin(
                    async move { connection::accept(socket, acceptor, &identity, &roles).await },
                )
            }),
        )
    }
}

impl<C: Send + 'static> Listener<C> {
    pub(crate) fn with_handshake(address: SocketAddr, handshake: Handshake<C>) -> io::Result<Self> {
        let socket = listen(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        let address = socket.local_addr()?;
        Ok(Self {
            socket,
            address,
            handshake,
            pending: Handshakes::new(),
            max_handshakes: (file_limit() / FILES_PER_HANDSHAKE).clamp(1, MAX_HANDSHAKES),
            next: None,
            next_warning: Mono(0),
            cost: Duration::ZERO,
            spent_until: Mono(0),
            waiting: Default::default(),
        })
    }

    /// The address that was bound, with the port filled in if 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Begins no more handshakes than this. The newest callers go first, since they are the likeliest
    /// to wait for the end. The rest are hung up on, which costs neither side any cryptography.
    pub fn limit_handshakes(&mut self, per_second: u32) {
        self.cost = Duration::from_secs(1) / per_second;
    }

    /// The next connection. Callers that fail their handshake are logged and skipped. Safe to
    /// cancel, as in `select!`.
    pub async fn accept(&mut self) -> C {
        loop {
            self.let_in();
            self.begin_handshakes();
            tokio::select! {
                () = tokio::time::sleep(self.cost), if self.count_waiting() > 0 => {}
                () = tokio::time::sleep(LOOK_AGAIN), if self.next.is_some() => {}
                ended = self.pending.next() => match ended {
                    Some((Ok(connection), _)) => return connection,
                    Some((Err(error), from)) => self.warn(&format!("turned away {from}: {error}")),
                    None => {}
                },
                caller = self.socket.accept(), if self.next.is_none() => {
                    match caller {
                        Ok(caller) => self.next = Some(caller),
                        Err(error) => {
                            self.warn(&format!("cannot accept a connection: {error}"));
                            tokio::time::sleep(ACCEPT_ERROR_PAUSE).await;
                        }
                    }
                }
            }
        }
    }

    fn count_waiting(&self) -> usize {
        self.waiting.iter().map(VecDeque::len).sum()
    }

    /// Gives the next caller a place, if there is one. If most are taken by callers that wait for the
    /// budget, those soon leave by themselves.
    fn let_in(&mut self) {
        let (waiting, begun) = (self.count_waiting(), self.pending.len());
        let has_place = |(socket, _): &mut (TcpStream, _)| {
            waiting + begun < self.max_handshakes
                || waiting < begun && self.pending.make_way_for(socket)
        };
        if let Some((socket, from)) = self.next.take_if(has_place) {
            let queue = usize::from(self.pending.has_any_from(from));
            self.waiting[queue].push_back((socket, from, clock::now()));
        }
    }

    fn begin_handshakes(&mut self) {
        let now = clock::now();
        for queue in &mut self.waiting {
            while self.spent_until <= now + BUDGET_PERIOD
                && let Some((socket, from, _)) = queue.pop_back()
            {
                // With no budget it may be HTTP, whose callers can close their half and still read.
                if self.cost.is_zero() || !has_hung_up(&socket) {
                    self.spent_until = self.spent_until.max(now) + self.cost;
                    self.pending.begin((socket, from), &*self.handshake);
                }
            }
            let expired = queue.partition_point(|(.., since)| now.since(*since) > BUDGET_PERIOD);
            queue.drain(..expired);
        }
    }

    fn warn(&mut self, message: &str) {
        if clock::now() >= self.next_warning {
            self.next_warning = clock::now() + WARNING_INTERVAL;
            tracing::warn!(listener = %self.address, "{message}");
        }
    }
}

/// What the kernel knows of a connection, or zeros.
pub fn tcp_info(socket: RawFd) -> libc::tcp_info {
    // SAFETY: it holds only integers.
    let mut info: libc::tcp_info = unsafe { mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, and none if it fails.
    unsafe {
        libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
    };
    info
}

fn has_hung_up(socket: &TcpStream) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Its handshake takes two bytes, answers, and takes a third. It has no time limit.
    fn listener(max_handshakes: usize) -> Listener<()> {
        let handshake: Handshake<()> = Arc::new(|mut socket| {
            Box::pin(async move {
                socket.read_u16().await?;
                socket.write_u8(0).await?;
                socket.read_u8().await.map(drop)
            })
        });
        let listener = Listener::with_handshake(([127, 0, 0, 1], 0).into(), handshake).unwrap();
        Listener { max_handshakes, ..listener }
    }

    async fn call(address: SocketAddr, sent: &[u8]) -> TcpStream {
        let mut caller = TcpStream::connect(address).await.unwrap();
        caller.write_all(sent).await.map(|()| caller).unwrap()
    }

    async fn shake(address: SocketAddr) {
        let mut caller = call(address, b"hi").await;
        caller.read_u8().await.unwrap();
        caller.write_u8(0).await.unwrap();
    }

    #[tokio::test]
    async fn callers_that_stall_at_any_step_make_way() {
        for sent in ["", "h", "hi"] {
            let (mut listener, mut stalled) = (listener(4), Vec::new());
            for _ in 0..60 {
                stalled.push(call(listener.address, sent.as_bytes()).await);
            }
            let address = listener.address;
            let both = async { tokio::join!(shake(address), listener.accept()) };
            tokio::time::timeout(Duration::from_secs(12), both).await.expect(sent);
        }
    }

    #[tokio::test]
    async fn a_crowd_that_does_not_stall_waits_its_turn() {
        let mut listener = listener(2);
        let crowd = futures::future::join_all([listener.address; 100].map(shake));
        tokio::join!(crowd, async {
            for _ in 0..100 {
                listener.accept().await;
            }
        });
    }

    #[tokio::test]
    async fn the_address_with_the_most_places_loses_one_however_slow_another_is() {
        let (mut listener, mut callers) = (listener(3), Vec::new());
        for from in ["10.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1", "10.0.0.2:1"] {
            callers.push(call(listener.address, b"").await);
            listener.next =
                Some((listener.socket.accept().await.unwrap().0, from.parse().unwrap()));
            while listener.next.is_some() {
                listener.let_in();
                listener.begin_handshakes();
                tokio::time::sleep(LOOK_AGAIN).await;
            }
        }
        callers[0].write_all(b"hi").await.unwrap();
        callers[0].read_u8().await.unwrap();
        callers[1].read_u8().await.unwrap_err();
    }
}
