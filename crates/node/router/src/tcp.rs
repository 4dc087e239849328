//! Plain TCP, balanced for each connection.

use std::{io, sync::Arc, time::Duration};

use tailbound_routing::Counting;
use tokio::net::TcpStream;

use crate::{
    forward::{Errand, Miss, Permits, forward},
    service::{Chosen, Service},
    socket::Brittle,
    tunnel,
};

struct Dial;

impl Errand for Dial {
    type Connection = TcpStream;
    type Answer = TcpStream;

    fn is_repeatable(&self) -> bool {
        false
    }

    fn counting(&self) -> Counting {
        Counting::Connection
    }

    fn waited(&self) -> Duration {
        Duration::ZERO
    }

    fn held_back(&self) -> Duration {
        Duration::ZERO
    }

    fn is_cut(&self) -> bool {
        false
    }

    fn is_at_host(&self) -> bool {
        false
    }

    async fn connect(&self, to: &Chosen) -> io::Result<TcpStream> {
        to.upstream.dial().await
    }

    async fn deliver(
        &self,
        _: &Chosen,
        stream: TcpStream,
        permits: &Permits,
    ) -> Result<TcpStream, Miss> {
        permits.take().map(|()| stream)
    }

    fn is_failure(_: &TcpStream) -> bool {
        false
    }
}

pub(crate) async fn serve(service: Arc<Service>, mut caller: Brittle) {
    let Ok((_open, replica)) = forward(&service, &Arc::new(Dial)).await else { return };
    let mut replica = Brittle::new(replica);
    if tunnel::join(&mut caller, &mut replica).await.is_err() {
        caller.reset_at_close();
        replica.reset_at_close();
    }
}
