//! A gateway's side of the router: it takes requests from strangers, and finds the job by host and path.

mod head;
mod patience;
mod request;
mod routes;

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsRawFd, RawFd},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use futures::FutureExt;
pub use ipnet::IpNet;
use rustls::{
    ServerConfig,
    crypto::ring,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use socket2::{SockRef, TcpKeepalive};
use tailbound_model::UnixMillis;
use tailbound_routing::ClientKey;
use tailbound_transport::crowd::{Connection, Connections};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{io::InspectReader, sync::CancellationToken};

pub(crate) use self::patience::{Exchange, LOOK_INTERVAL};
pub use self::routes::Routes;
use self::{
    head::{Client, MAX_HEAD_BYTES, host_name},
    patience::{GREETING_LIMIT, Verdict, Visit},
};
use crate::{
    Folder, Threads,
    gate::Gate,
    inbound::{Caller, Terms},
    reports,
    socket::{Brittle, Waited},
    table::Table,
    worker::{BACKLOG, Shift, next_caller},
};

const TERMS: Terms = Terms {
    buffer_bytes: MAX_HEAD_BYTES,
    streams: 1000,
    cancelled: 250,
    frame_bytes: 512 << 10,
    adds_date: true,
};
/// The kernel would take megabytes of an answer that its client does not read.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// How long a stopping gateway waits for its open requests.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
/// A close could cross a request, so for this long it says `Connection: close` in its answers instead.
const LAST_CALL: Duration = Duration::from_millis(500);
/// Ends a quiet stream or tunnel whose client has vanished, after about two minutes.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);

/// What a gateway's operator chooses.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The most connections, and also the most requests in progress.
    pub max_connections: usize,
    /// The load balancers whose `Forwarded` and `X-Forwarded-*` fields are believed.
    pub trusted_proxies: Vec<IpNet>,
    /// Where plain requests for a route with TLS are sent.
    pub https_port: u16,
}

#[derive(Default)]
struct Current(ArcSwap<Routes>);

impl std::fmt::Debug for Current {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Routes")
    }
}

impl ResolvesServerCert for Current {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load().certificate(&host_name(hello.server_name()?))?.certified.clone())
    }
}

/// The proxy of one gateway.
pub struct Front {
    settings: Settings,
    table: Table,
    routes: Arc<Current>,
    tls: TlsAcceptor,
    connections: Arc<Connections>,
    shift: Shift,
    answers: [AtomicU64; 5],
}

/// Clients wait at the socket until [`Front::serve`] has it.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Each connection inherits these.
    SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    socket.bind(address)?;
    socket.listen(BACKLOG as u32)
}

impl Front {
    /// It has no routes yet. Needs a runtime.
    pub fn new(folder: Folder, settings: Settings) -> anyhow::Result<Arc<Self>> {
        let routes = Arc::new(Current::default());
        let mut tls = ServerConfig::builder_with_provider(tailbound_transport::provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(routes.clone());
        tls.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        tls.ticketer = ring::Ticketer::new()?;
        Ok(Arc::new(Self {
            table: Table::load(folder, Gate::new(0, settings.max_connections), |_, it| {
                it.target.is_some()
            })?,
            routes,
            tls: Arc::new(tls).into(),
            connections: Connections::new(settings.max_connections),
            shift: Shift::default(),
            answers: Default::default(),
            settings,
        }))
    }

    /// Open connections follow the new routes from their next request.
    pub fn set_routes(&self, routes: Routes) {
        self.routes.0.store(Arc::new(routes));
    }

    /// How many answers have had a status of 1xx, 2xx and so on.
    pub fn answers(&self) -> [u64; 5] {
        self.answers.each_ref().map(|count| count.load(Relaxed))
    }

    /// When each host's certificate expires.
    pub fn expiries(&self) -> Vec<(String, UnixMillis)> {
        let routes = self.routes.0.load();
        routes
            .0
            .keys()
            .filter_map(|host| Some((host.clone(), routes.certificate(host)?.expires)))
            .collect()
    }

    /// Serves until `stop` is ready, and then for as long as open requests need, within a limit.
    pub async fn serve(
        self: Arc<Self>,
        http: TcpListener,
        https: TcpListener,
        threads: Threads,
        stop: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let work = async {
            tokio::select! {
                () = self.accept(http, false, &threads) => {}
                () = self.accept(https, true, &threads) => {}
                () = stop => {}
            }
            let _cut_short = timeout(DRAIN_LIMIT, self.shift.finish()).await;
        };
        tokio::select! {
            failed = self.table.follow() => failed,
            () = reports::send_during(work, &self.table, None) => Ok(()),
        }
    }

    async fn accept(self: &Arc<Self>, listener: TcpListener, is_tls: bool, threads: &Threads) {
        loop {
            let (stream, from) = next_caller(&listener).await;
            let admitted = self.connections.try_admit(ClientKey::from(from.ip()).0);
            // A failure leaves the other listener, or the next client, the room that was made.
            if let Ok(Some(place)) = timeout(LOOK_INTERVAL, admitted).await {
                let front = self.clone();
                let greet = move |stream| front.greet(stream, from, place, is_tls);
                self.shift.hand_over(threads, stream, greet);
            }
        }
    }

    async fn greet(
        self: Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        place: Arc<Connection>,
        is_tls: bool,
    ) {
        let socket = stream.as_raw_fd();
        let socket = (socket, Waited::at(socket));
        let (stream, address) = (Brittle::new(stream), from.ip().to_canonical());
        let is_trusted = self.settings.trusted_proxies.iter().any(|it| it.contains(&address));
        let mut client = Client { address, is_trusted, server_name: None };
        if !is_tls {
            return Box::pin(self.converse(stream, socket, client, place)).await;
        }
        let handshake = tokio::select! {
            done = timeout(GREETING_LIMIT, self.tls.accept(stream)) => done,
            () = place.evicted() => return,
        };
        let Ok(Ok(stream)) = handshake else { return };
        client.server_name = Some(host_name(stream.get_ref().1.server_name().unwrap_or_default()));
        Box::pin(self.converse(stream, socket, client, place)).await;
    }

    async fn converse(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        (socket, waited): (RawFd, Option<Waited>),
        client: Client,
        place: Arc<Connection>,
    ) {
        let (visit, client) =
            (Visit::new(place, socket, self.table.gate.requests.clone()), Arc::new(client));
        let reader = visit.clone();
        let stream = InspectReader::new(stream, move |bytes: &[u8]| reader.note_read(bytes));
        let answer = |request, pass| {
            let begun = visit.begin(pass);
            let (front, client) = (self.clone(), client.clone());
            async move { front.answer(&client, request, begun).await }
        };
        let (finish, mut is_closing) = (CancellationToken::new(), false);
        let mut connection = pin!(async {
            let heard = finish.run_until_cancelled(Caller::hear(stream)).await;
            let Some(Ok(mut caller)) = heard else { return };
            caller.waited = waited;
            visit.set_http2(caller.is_http2);
            caller.serve(&TERMS, answer, finish.cancelled()).await;
        });
        let mut last_call = pin!(self.shift.over().then(|()| sleep(LAST_CALL)));
        loop {
            let verdict = tokio::select! {
                biased;
                () = connection.as_mut() => return visit.leave_to_tunnel(),
                () = sleep(LOOK_INTERVAL) => visit.look(),
                () = visit.place.evicted() => visit.make_way(),
                () = &mut last_call, if !is_closing => Verdict::Finish,
            };
            match verdict {
                Verdict::Stay => {}
                Verdict::Idle | Verdict::Finish if !is_closing => {
                    is_closing = true;
                    finish.cancel();
                }
                Verdict::Finish => {}
                Verdict::Idle | Verdict::Close => return,
            }
        }
    }
}
