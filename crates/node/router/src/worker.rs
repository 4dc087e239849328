//! Takes calls until it is retired, and then finishes those that it has.

use std::{
    io,
    net::{self, IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tailbound_model::Protocol;
use tokio::{
    net::{TcpListener, TcpStream, UdpSocket},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Folder, Threads, forward::CONNECT_LIMIT, gate::Gate, http, peers, reports, socket::Brittle,
    table::Table, tcp,
};

/// Calls wait here while no worker runs. The kernel lowers it to `somaxconn`.
pub(crate) const BACKLOG: i32 = 65_535;
/// How long to wait for a descriptor to come free.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// The most requests in progress. Those over HTTP/2 need no descriptor, so this bounds their memory.
const MAX_REQUESTS: usize = 30_000;
/// For every so many places for connections there is a spare one, in which a caller is told that it has none.
const PLACES_PER_SPARE: usize = 8;

/// A router's two sockets, which have the same port number.
#[derive(Debug)]
pub struct Sockets {
    pub(crate) calls: net::TcpListener,
    pub(crate) questions: net::UdpSocket,
}

impl Sockets {
    /// Takes calls on every loopback address, and other routers' questions on every address of the
    /// family that they know this host by.
    pub fn bind(port: u16, is_ipv6: bool) -> io::Result<Self> {
        let calls = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        calls.set_reuse_address(true)?;
        calls.bind_device(Some(b"lo"))?;
        calls.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())?;
        calls.listen(BACKLOG)?;
        let calls = net::TcpListener::from(calls);
        let any: IpAddr =
            if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let any = SocketAddr::new(any, calls.local_addr()?.port());
        let questions = Socket::new(Domain::for_address(any), Type::DGRAM, None)?;
        if is_ipv6 {
            questions.set_only_v6(false)?;
        }
        questions.bind(&any.into())?;
        let questions = net::UdpSocket::from(questions);
        calls.set_nonblocking(true)?;
        questions.set_nonblocking(true)?;
        Ok(Self { calls, questions })
    }

    /// Their port.
    pub fn port(&self) -> io::Result<u16> {
        Ok(self.calls.local_addr()?.port())
    }

    /// The same sockets, for another worker.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { calls: self.calls.try_clone()?, questions: self.questions.try_clone()? })
    }
}

/// One worker's time in service, and the connections that it must finish afterwards.
#[derive(Clone, Default)]
pub(crate) struct Shift {
    end: CancellationToken,
    connections: TaskTracker,
}

impl Shift {
    pub fn spawn(&self, connection: impl Future<Output = ()> + Send + 'static) {
        self.connections.spawn(connection);
    }

    /// Moves a caller's connection to one of the `threads`, and has it served there.
    pub fn hand_over<F: Future<Output = ()> + Send>(
        &self,
        threads: &Threads,
        caller: TcpStream,
        serve: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) {
        let (caller, thread) = (caller.into_std(), threads.emptiest());
        let held = thread.clone();
        let call = async move {
            if let Ok(caller) = caller.and_then(TcpStream::from_std) {
                serve(caller).await;
            }
            drop(held);
        };
        self.connections.spawn_on(call, &thread);
    }

    /// Ends it, and waits for its connections.
    pub async fn finish(&self) {
        self.end.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    pub fn is_over(&self) -> bool {
        self.end.is_cancelled()
    }

    pub async fn over(&self) {
        self.end.cancelled().await;
    }
}

/// Routes until `retire` is ready, which is first polled when the folder has been read. It then
/// leaves the sockets to others, and returns when its last connection has closed.
pub async fn serve(
    sockets: Sockets,
    folder: Folder,
    threads: Threads,
    retire: impl Future<Output = ()>,
) -> io::Result<()> {
    // A third of the descriptors leaves each caller a connection to a replica, and some to spare.
    let places = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize / 3;
    let table =
        Table::load(folder.clone(), Gate::new(places, MAX_REQUESTS), |to, _| !to.is_best_effort)?;
    let (table, shift) = (Arc::new(table), Shift::default());
    let calls = TcpListener::from_std(sockets.calls)?;
    let questions = UdpSocket::from_std(sockets.questions)?;
    let work = async {
        tokio::select! {
            () = accept(calls, places, threads, &table, &shift) => {}
            () = peers::answer(questions, folder) => {}
            () = retire => {}
        }
        shift.finish().await;
    };
    tokio::select! {
        failed = table.follow() => failed,
        () = reports::send_during(work, &table, Some(&table.folder.unwritten)) => Ok(()),
    }
}

async fn accept(
    calls: TcpListener,
    places: usize,
    threads: Threads,
    table: &Arc<Table>,
    shift: &Shift,
) {
    let spares = places / PLACES_PER_SPARE;
    // Callers that no thread has got to yet count too, so that a burst waits at the socket.
    let [open, spares] = [places + 2 * spares, spares].map(|it| Arc::new(Semaphore::new(it)));
    while let Ok(place) = open.clone().acquire_owned().await {
        let (table, own, spares) = (table.clone(), shift.clone(), spares.clone());
        let serve = move |caller| take_call(caller, table, own, spares).map(|()| drop(place));
        shift.hand_over(&threads, next_caller(&calls).await.0, serve);
    }
}

pub(crate) async fn next_caller(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(caller) => return caller,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a call");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn take_call(caller: TcpStream, table: Arc<Table>, shift: Shift, spares: Arc<Semaphore>) {
    let dialled = caller.set_nodelay(true).and_then(|()| caller.local_addr());
    let Ok(SocketAddr::V4(dialled)) = dialled else { return };
    let caller = Brittle::new(caller);
    let Some(service) = table.service(*dialled.ip()) else { return };
    let place = table.gate.connections.take(service.claim(None));
    let Ok(_spare) = spares.try_acquire_many(place.is_err().into()) else {
        return service.count_refusal(None);
    };
    let Ok(manner) = timeout(CONNECT_LIMIT, service.manner()).await else { return };
    match (manner.protocol, place) {
        (Protocol::Tcp, Ok(place)) => tcp::serve(service, caller.holding(place)).await,
        (Protocol::Tcp, Err(_)) => service.count_refusal(None),
        (_, Ok(place)) => http::serve(service, caller.holding(place), &table.gate, shift).await,
        (_, Err(refusal)) => http::turn_away(&service, caller, refusal).await,
    }
}
