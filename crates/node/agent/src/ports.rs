//! Hands out ports that no other task on the machine has, whichever agent started it.

use std::{
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixDatagram},
    },
};

use anyhow::{Context, anyhow};
use rustix::net::{AddressFamily, SocketFlags, SocketType};

/// Below the kernel's ephemeral range, so no outgoing connection takes a port while its task starts.
const RANGE: Range<u16> = 20_000..32_768;
const TRIES: usize = 500;

/// A port, held against other agents until dropped.
///
/// The hold is an abstract socket named after the port. Like the port, it belongs to the network
/// namespace, and the kernel frees it if the agent dies.
pub struct Claim {
    pub port: u16,
    _hold: UnixDatagram,
}

impl Claim {
    /// Claims this port, whether or not something listens on it.
    pub fn exactly(port: u16) -> anyhow::Result<Self> {
        let name = net::SocketAddr::from_abstract_name(format!("tailbound-port-{port}"))?;
        match UnixDatagram::bind_addr(&name) {
            Ok(hold) => Ok(Self { port, _hold: hold }),
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                Err(anyhow!("port {port} belongs to another task on this machine"))
            }
            Err(error) => Err(error).with_context(|| format!("cannot claim port {port}")),
        }
    }

    /// Claims a port that nothing is using.
    pub fn any() -> anyhow::Result<Self> {
        let claims = (0..TRIES).filter_map(|_| Self::exactly(rand::random_range(RANGE)).ok());
        let free = claims.into_iter().find(|claim| is_free(claim.port));
        free.with_context(|| {
            format!("found no free port from {} to {}", RANGE.start, RANGE.end - 1)
        })
    }
}

/// Binds without `SO_REUSEADDR`, as the strictest task would.
fn is_free(port: u16) -> bool {
    [SocketType::STREAM, SocketType::DGRAM].into_iter().all(|kind| {
        rustix::net::socket_with(AddressFamily::INET, kind, SocketFlags::CLOEXEC, None)
            .and_then(|socket| {
                rustix::net::bind(socket, &SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)))
            })
            .is_ok()
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_claimed_port_is_not_given_again() {
        let claims: Vec<Claim> = (0..500).map(|_| Claim::any().unwrap()).collect();
        assert_eq!(claims.iter().map(|claim| claim.port).collect::<BTreeSet<_>>().len(), 500);
        let refusal = Claim::exactly(claims[0].port).err().unwrap();
        assert!(refusal.to_string().contains("belongs to another task"), "{refusal}");
    }
}
