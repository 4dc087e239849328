//! Accepting connections without letting a slow caller hold up the rest.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tailbound_model::Mono;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
};

use crate::{Connection, Identity, Role, clock, connection};

/// Room for every host of a failed relay to arrive at once. The kernel caps it at `somaxconn`.
const BACKLOG: u32 = 8192;

/// Further callers wait in the kernel's backlog, where they cost this process nothing.
const MAX_HANDSHAKES: usize = 4096;

/// Gives connections time to close when the process is out of file descriptors.
const ACCEPT_ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Failed handshakes are logged no more often than this, since anyone can cause one.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

type Handshake<C> = Box<dyn Fn(TcpStream) -> BoxFuture<'static, io::Result<C>> + Send + Sync>;

/// A port that yields connections whose handshake has succeeded.
pub struct Listener<C = Connection> {
    socket: TcpListener,
    address: SocketAddr,
    handshake: Handshake<C>,
    pending: JoinSet<(io::Result<C>, SocketAddr)>,
    next_warning: Mono,
}

impl Listener {
    /// Listens at `address` for nodes of this cluster that have one of the `roles`.
    pub fn bind(address: SocketAddr, identity: &Identity, roles: &[Role]) -> io::Result<Self> {
        let (acceptor, identity) = (connection::acceptor(identity), identity.clone());
        let roles: Arc<[Role]> = roles.into();
        Self::with_handshake(
            address,
            Box::new(move |socket| {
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
        Ok(Self { socket, address, handshake, pending: JoinSet::new(), next_warning: Mono(0) })
    }

    /// The address that was bound, with the port filled in if 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// The next connection. Callers that fail their handshake are logged and skipped. Safe to
    /// cancel, as in `select!`.
    pub async fn accept(&mut self) -> C {
        loop {
            tokio::select! {
                Some(Ok((outcome, from))) = self.pending.join_next() => match outcome {
                    Ok(connection) => return connection,
                    Err(error) => self.warn(&format!("turned away {from}: {error}")),
                },
                caller = self.socket.accept(), if self.pending.len() < MAX_HANDSHAKES => {
                    match caller {
                        Ok((socket, from)) => {
                            let handshake = (self.handshake)(socket);
                            self.pending.spawn(async move { (handshake.await, from) });
                        }
                        Err(error) => {
                            self.warn(&format!("cannot accept a connection: {error}"));
                            tokio::time::sleep(ACCEPT_ERROR_PAUSE).await;
                        }
                    }
                }
                else => {}
            }
        }
    }

    fn warn(&mut self, message: &str) {
        if clock::now() >= self.next_warning {
            self.next_warning = clock::now() + WARNING_INTERVAL;
            tracing::warn!(listener = %self.address, "{message}");
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
