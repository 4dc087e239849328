//! Hands out ports that no other task on the machine has, whichever agent started it.

use std::{
    io,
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
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                Err(anyhow!("port {port} belongs to another task on this machine"))
            }
            Err(error) => Err(error).with_context(|| format!("cannot claim port {port}")),
        }
    }

    /// Claims a port that nothing is using.
    pub fn any() -> anyhow::Result<Self> {
        Self::first_of((0..TRIES).map(|_| rand::random_range(RANGE)))
    }

    fn first_of(ports: impl Iterator<Item = u16>) -> anyhow::Result<Self> {
        let claims =
            ports.filter(|port| !is_set_aside(*port)).filter_map(|port| Self::exactly(port).ok());
        let free = claims.into_iter().find(|claim| is_free(claim.port));
        free.with_context(|| {
            format!("found no free port from {} to {}", RANGE.start, RANGE.end - 1)
        })
    }
}

/// Keeps [`Claim::any`] off a port until dropped, so that its owner can claim it again after a restart.
pub fn set_aside(port: u16) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&aside(port)?)
}

fn is_set_aside(port: u16) -> bool {
    UnixDatagram::unbound().and_then(|probe| probe.connect_addr(&aside(port)?)).is_ok()
}

fn aside(port: u16) -> io::Result<net::SocketAddr> {
    net::SocketAddr::from_abstract_name(format!("tailbound-aside-{port}"))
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
    fn a_port_that_is_set_aside_goes_only_to_who_asks_for_it() {
        let claim = Claim::any().unwrap();
        let (port, _aside) = (claim.port, set_aside(claim.port).unwrap());
        drop(claim);
        assert!(Claim::first_of([port].into_iter()).is_err());
        Claim::exactly(port).unwrap();
    }

    #[test]
    fn a_claimed_port_is_not_given_again() {
        let claims: Vec<Claim> = (0..500).map(|_| Claim::any().unwrap()).collect();
        assert_eq!(claims.iter().map(|claim| claim.port).collect::<BTreeSet<_>>().len(), 500);
        let refusal = Claim::exactly(claims[0].port).err().unwrap();
        assert!(refusal.to_string().contains("belongs to another task"), "{refusal}");
    }
}
