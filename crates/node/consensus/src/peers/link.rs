//! The calling end of a connection.

use std::{io, time::Duration};

use tailbound_gate::ServerId;
use tailbound_transport::{Connection, Role, connect_impatiently};
use tokio::time::timeout;

use super::{
    Request, Response,
    namesakes::{Caller, Greeting},
};
use crate::{member::server_id, replica::Replica};

/// The limit on connecting, and on a small request. A healed link is back in use after at most two.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A link that carries nothing for this long is broken and not slow, so a new connection is tried.
const STALL: Duration = Duration::from_secs(3);

/// A connection to a server. It must be dropped after an error or a cancelled call.
pub(crate) struct Link {
    pub(super) connection: Connection,
    pub(super) address: String,
}

pub(super) async fn dial(replica: &Replica, address: &str) -> io::Result<Connection> {
    let connecting = connect_impatiently(address, &replica.identity, &[Role::Server], STALL);
    timeout(CALL_TIMEOUT, connecting).await?
}

/// Makes one request on a connection of its own.
pub(crate) async fn call(
    replica: &Replica,
    address: &str,
    request: &Request,
) -> io::Result<Response> {
    call_within(replica, address, request, CALL_TIMEOUT).await
}

/// As [`call`], for a request that may take up to `limit`.
pub(crate) async fn call_within(
    replica: &Replica,
    address: &str,
    request: &Request,
    limit: Duration,
) -> io::Result<Response> {
    Link::to_address(replica, address).await?.call_within(replica, request, limit).await
}

impl Link {
    pub async fn to_address(replica: &Replica, address: &str) -> io::Result<Self> {
        let mut connection = dial(replica, address).await?;
        connection.sender.queue(&Greeting::Call(Caller::of(replica)))?;
        Ok(Self { connection, address: address.into() })
    }

    /// Checks who answers, so that a reused address cannot make one server count as two.
    pub async fn to_member(replica: &Replica, id: ServerId) -> io::Result<Self> {
        let member =
            replica.locate(id).ok_or_else(|| io::Error::other("its address is unknown"))?;
        let link = Self::to_address(replica, &member.peer_address).await?;
        if link.server() != id {
            let (address, found) = (member.peer_address, &link.connection.peer.name);
            return Err(io::Error::other(format!("{address} is {found}, not {}", member.name)));
        }
        Ok(link)
    }

    pub fn server(&self) -> ServerId {
        server_id(self.connection.peer.name.as_str())
    }

    pub async fn call(&mut self, replica: &Replica, request: &Request) -> io::Result<Response> {
        self.call_within(replica, request, CALL_TIMEOUT).await
    }

    pub async fn call_within(
        &mut self,
        replica: &Replica,
        request: &Request,
        limit: Duration,
    ) -> io::Result<Response> {
        timeout(limit, async {
            self.connection.send(&(replica.cluster(), request)).await?;
            let response = self.connection.recv().await?;
            match &response {
                Response::NameInUse(address) => {
                    _ = replica.namesake.send_replace(Some(address.clone()))
                }
                Response::StandAside(hold) => replica.halt(hold.clone()),
                _ => {}
            }
            Ok(response)
        })
        .await?
    }
}
