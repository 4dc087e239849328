//! The connections to one replica.

use std::{
    io,
    net::SocketAddr,
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use http::{Request, Response};
use http_body_util::Either;
use hyper::{body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tailbound_transport::names;
use tailbound_wire::Endpoint;
use tokio::{
    net::TcpStream,
    sync::{Notify, Semaphore},
    task::yield_now,
    time::{sleep, timeout},
};

use crate::{
    Destination, folder,
    forward::CONNECT_LIMIT,
    gate::{Lane, Pass, Throttle},
    http2,
    inflow::Inflow,
    outbound::Outbound,
    ownership,
    paced::Paced,
    pool::{FRESH, Pool, Sender},
    socket::round_trip,
    tape::Playback,
    trailers::{Trailed, Trailers},
};

/// What one HTTP/2 stream may have waiting in the router.
pub(crate) const STREAM_WINDOW: u32 = 256 << 10;
/// What one HTTP/1 connection may have waiting in the router, which also bounds a head.
pub(crate) const BUFFER_BYTES: usize = 128 << 10;
/// The most fields in an HTTP/1 head.
pub(crate) const MAX_HEADERS: usize = 256;
/// How many connections to one replica are opened at a time. Each takes two descriptors meanwhile.
pub(crate) const MAX_DIALS: usize = 32;
/// Ends a quiet connection to a dead host after about 30 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(25);

/// Why a connection brought no answer.
pub(crate) enum Unanswered {
    /// It had closed while it was idle.
    Closed,
    /// None of the request was written.
    Unwritten(String),
    /// The replica says that it has not processed the request. That is routine when it retires a
    /// connection that has served others.
    Declined { why: String, is_routine: bool },
    /// The replica may have the request.
    Lost(String),
}

/// An answer's body.
pub(crate) type Download = Either<Incoming, Inflow>;

/// A connection, for the length of one request.
pub(crate) enum Lease {
    One(Sender),
    /// The count of references is that of the open streams, and one more.
    Two {
        shared: Arc<http2::Connection>,
        _claim: Option<http2::Claim>,
    },
}

impl Lease {
    /// The port of the router's end.
    pub fn own_port(&self) -> u16 {
        match self {
            Self::One(sender) => sender.own_port,
            Self::Two { shared, .. } => shared.own_port,
        }
    }

    pub async fn send(
        &mut self,
        request: Request<Playback>,
        pass: &Arc<Pass>,
    ) -> Result<Response<Download>, Unanswered> {
        match self {
            Self::One(sender) => {
                sender.lane.give_to(pass);
                let (pass, trailers) = (pass.clone(), Some(sender.trailers.clone()));
                let request =
                    request.map(|body| Trailed::new(Paced::new(body, pass, None), trailers));
                match sender.requests.try_send_request(request).await {
                    Ok(answer) => {
                        sender.answers = sender.answers.saturating_add(1);
                        Ok(answer.map(Either::Left))
                    }
                    Err(error) if error.message().is_some() => Err(Unanswered::Closed),
                    Err(error) => Err(Unanswered::Lost(format!(
                        "{:#}",
                        anyhow::Error::new(error.into_error())
                    ))),
                }
            }
            Self::Two { shared, .. } => Ok(shared.send(request, pass).await?.map(Either::Right)),
        }
    }
}

pub(crate) struct Upstream {
    pub endpoint: Endpoint,
    owner: String,
    priority: Option<u32>,
    /// Where its host's router was found for the oldest connection that may still be open.
    peer: Mutex<Option<SocketAddr>>,
    /// The quickest handshake with it, in nanoseconds, or `u64::MAX`.
    round_trip: AtomicU64,
    dials: Semaphore,
    pool: Mutex<Pool>,
    /// Told of each HTTP/1 answer that has come whole.
    answered: Notify,
    /// Locked while one is opened, so that a burst shares it.
    shared: tokio::sync::Mutex<Vec<Arc<http2::Connection>>>,
}

impl Upstream {
    pub fn new(to: &Destination, endpoint: Endpoint) -> Self {
        let ((peer, pool, answered, shared), dials) =
            (Default::default(), Semaphore::new(MAX_DIALS));
        let (owner, round_trip) = (folder::owner(&to.job, endpoint.task), u64::MAX.into());
        Self {
            owner,
            priority: to.priority,
            endpoint,
            peer,
            round_trip,
            dials,
            pool,
            answered,
            shared,
        }
    }

    /// The network's usual round trip to it.
    pub fn round_trip(&self) -> Duration {
        let nanos = self.round_trip.load(Relaxed);
        Duration::from_nanos(if nanos == u64::MAX { 0 } else { nanos })
    }

    /// A new connection that surely leads to this task.
    pub async fn dial(&self) -> io::Result<TcpStream> {
        let Endpoint { address, port, router_port, .. } = &self.endpoint;
        let _turn = self.dials.acquire().await;
        let connect = |mut found: Vec<SocketAddr>| async move {
            // A router that was started by release 0.4 answers only over IPv4 if its host has a name.
            let known = self.peer.lock().map(|it| it.ip());
            found.sort_by_key(|it| (it.is_ipv6(), Some(it.ip()) != known));
            let stream = TcpStream::connect(&*found).await?;
            let peer = SocketAddr::new(stream.peer_addr()?.ip(), *router_port);
            ownership::confirm(peer, *port, &self.owner).await?;
            self.peer.lock().get_or_insert(peer);
            Ok(stream)
        };
        let stream = names::reach(address, *port, connect).await?;
        if let nanos @ 1.. = round_trip(stream.as_raw_fd()).as_nanos() as u64 {
            self.round_trip.fetch_min(nanos, Relaxed);
        }
        stream.set_nodelay(true)?;
        self.priority.map_or(Ok(()), |class| SockRef::from(&stream).set_priority(class))?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        Ok(stream)
    }

    /// Waits for a sign of life from the host, if there may be old connections to it, or its name has
    /// several addresses. Dials then begin at the one that answered.
    pub async fn check_host(&self) -> io::Result<()> {
        let (Endpoint { address, port, router_port, .. }, known) =
            (&self.endpoint, *self.peer.lock());
        let confirm = names::reach(address, *router_port, |mut found| async move {
            if let Some(peer) = known.filter(|peer| found.iter().all(|it| it.ip() != peer.ip())) {
                self.leave(peer).await;
                return Ok(());
            }
            let first = known.or(found.iter().copied().min_by_key(SocketAddr::is_ipv6));
            let Some(first) = first else { return Ok(()) };
            found.retain(|it| it.ip() != first.ip() && it.is_ipv6() == first.is_ipv6());
            if known.is_none() && found.is_empty() {
                return Ok(());
            }
            let turn = self.dials.acquire().await;
            let live = ownership::locate(first, &found, *port, &self.owner).await?;
            drop(turn);
            if live != first {
                self.leave(first).await;
                self.peer.lock().get_or_insert(live);
            }
            Ok(())
        });
        tokio::select! {
            biased;
            () = self.answered.notified() => Ok(()),
            // If it is the proxy that has stalled, answers wait unread, and cost less than a question.
            confirmed = Box::pin(yield_now().then(|()| confirm)) => confirmed,
        }
    }

    /// Uses none of the present connections again, since the host has left this address.
    async fn leave(&self, peer: SocketAddr) {
        let mut shared = self.shared.lock().await;
        let mut pool = self.pool.lock();
        if self.peer.lock().take_if(|it| *it == peer).is_some() {
            shared.clear();
            pool.close_idle();
        }
    }

    pub async fn lease_http1(self: &Arc<Self>, repeatable: bool) -> io::Result<Lease> {
        let (turn, must_dial) = {
            let mut pool = self.pool.lock();
            match pool.take_idle(repeatable) {
                Some(sender) => return Ok(Lease::One(sender)),
                None => pool.wait(),
            }
        };
        if must_dial {
            tokio::spawn(self.clone().supply_pool());
        }
        turn.await.map_err(io::Error::other)?.map(Lease::One)
    }

    async fn supply_pool(self: Arc<Self>) {
        loop {
            let outcome = timeout(CONNECT_LIMIT, self.open_http1()).await;
            if !self.pool.lock().handle_dial(outcome.ok()) {
                return;
            }
        }
    }

    async fn open_http1(&self) -> io::Result<Sender> {
        let (lane, mut builder) = (Lane::default(), http1::Builder::new());
        let stream = Outbound::new(self.dial().await?, Some(Throttle::new(lane.clone())));
        let own_port = stream.own_port()?;
        builder.max_buf_size(BUFFER_BYTES).max_headers(MAX_HEADERS);
        // Clients take such fields, and a proxy mends them (RFC 9112, sections 5.1 and 5.2).
        (builder.allow_spaces_after_header_name_in_responses(true))
            .allow_obsolete_multiline_headers_in_responses(true)
            .ignore_invalid_headers_in_responses(true);
        let (trailers, stream) = Trailers::on(stream);
        let (requests, connection) =
            builder.handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        tokio::spawn(connection.with_upgrades());
        Ok(Sender {
            requests,
            trailers,
            lane,
            own_port,
            thread: std::thread::current().id(),
            answers: 0,
        })
    }

    /// A request whose body could use up the window of a whole connection gets one to itself.
    pub async fn lease_http2(&self, body_bytes: u64) -> io::Result<Lease> {
        let is_large = body_bytes > http2::FIRST_WINDOW;
        let lease = |it: &Arc<http2::Connection>| Lease::Two {
            shared: it.clone(),
            _claim: is_large.then(|| it.claim()),
        };
        let will_do = |it: &&Arc<http2::Connection>| {
            let open = Arc::strong_count(it) - 1;
            it.has_room(open) && (open == 0 || !is_large)
        };
        let mut shared = self.shared.lock().await;
        shared.retain(|connection| connection.is_open());
        if let Some(roomy) = shared.iter().find(will_do) {
            return Ok(lease(roomy));
        }
        let stream = Outbound::new(Box::pin(self.dial()).await?, None);
        let (connection, driver) =
            Box::pin(http2::Connection::open(stream.own_port()?, stream)).await?;
        tokio::spawn(async move { drop(driver.await) });
        Ok(lease(shared.push_mut(Arc::new(connection))))
    }

    pub fn give_back(self: &Arc<Self>, lease: Lease) {
        let Lease::One(mut sender) = lease else { return };
        if sender.requests.is_ready() {
            self.reuse(sender);
        } else if !sender.requests.is_closed() {
            let this = self.clone();
            tokio::spawn(async move { sender.requests.ready().await.map(|()| this.reuse(sender)) });
        }
    }

    /// The connection has brought no answer.
    pub fn discard(&self, lease: Lease) {
        if let Lease::One(sender) = lease {
            self.pool.lock().handle_break(&sender);
        }
    }

    fn reuse(self: &Arc<Self>, sender: Sender) {
        let doubted = self.pool.lock().give_back(sender);
        self.answered.notify_waiters();
        // Whoever closes first has its port tied up for a minute, so that is left to the replica.
        if let Some(sender) = doubted {
            let this = self.clone();
            tokio::spawn(async move {
                sleep(FRESH).await;
                if sender.requests.is_ready() {
                    this.pool.lock().handle_survivor();
                }
            });
        }
    }

    pub fn sweep(&self) {
        self.pool.lock().sweep();
        if let Ok(mut shared) = self.shared.try_lock() {
            while shared.len() > 1 && shared.pop_if(|last| Arc::strong_count(last) == 1).is_some() {
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    #[test]
    fn a_quiet_connection_is_given_up_after_thirty_seconds_of_silence() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_tcp_keepalive(&super::KEEPALIVE).unwrap();
        let probing =
            socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert_eq!((socket.tcp_keepalive_time().unwrap() + probing).as_secs(), 30);
    }
}
