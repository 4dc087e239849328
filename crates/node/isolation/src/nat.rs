//! The TCP connections whose destination a NAT rule has changed, from the kernel's table of tracked
//! connections. Numbers follow `linux/netfilter/nfnetlink_conntrack.h`.

use std::net::{IpAddr, SocketAddr};

use crate::{
    Result,
    error::read,
    netlink::{Netlink, attribute, u16_at},
};

const CT_GET: u16 = 0x101;
const HEADER_BYTES: usize = 4;
const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_REPLY: u16 = 2;
const CTA_STATUS: u16 = 3;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;
/// Each of these three is followed by the destination's.
const CTA_IP_V4_SRC: u16 = 1;
const CTA_IP_V6_SRC: u16 = 3;
const CTA_PROTO_SRC_PORT: u16 = 2;
const CTA_PROTO_NUM: u16 = 1;
const IPS_DST_NAT: u32 = 1 << 5;
const NESTED: u16 = libc::NLA_F_NESTED as u16;
const TCP: [u8; 1] = [libc::IPPROTO_TCP as u8];

/// The client's end of a connection, and the service's.
pub type Ends = (SocketAddr, SocketAddr);

/// One connection that was sent elsewhere than its client asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Redirect {
    /// As its packets have them on the link.
    pub outer: Ends,
    /// As the service's socket has them.
    pub inner: Ends,
}

/// Reads the translations of this network namespace. Without `CAP_NET_ADMIN` it finds none.
#[derive(Debug)]
pub struct Nat(Netlink);

impl Nat {
    /// Fails if the kernel has no netfilter.
    pub fn open() -> Result<Self> {
        Netlink::open(Some(rustix::net::netlink::NETFILTER)).map(Self)
    }

    /// Shows `each` those that are open or have lately closed. The kernel walks its whole table, which
    /// takes from a millisecond up, unless it tracks nothing.
    pub fn redirects(&mut self, mut each: impl FnMut(Redirect)) -> Result<()> {
        if !read("/proc/sys/net/netfilter/nf_conntrack_count").is_ok_and(|it| it.trim() != "0") {
            return Ok(());
        }
        // A kernel before 5.15 ignores this filter.
        let request = [vec![0; HEADER_BYTES], encode(CTA_STATUS, &IPS_DST_NAT.to_be_bytes())];
        self.0.ask(CT_GET, true, &request.concat(), |it| parse(it).into_iter().for_each(&mut each))
    }

    /// The inner ends of one connection, if it was redirected. It takes a few microseconds.
    pub fn inner(&mut self, outer: Ends) -> Result<Option<Ends>> {
        let (family, first) = match outer.0 {
            SocketAddr::V4(_) => (libc::AF_INET, CTA_IP_V4_SRC),
            SocketAddr::V6(_) => (libc::AF_INET6, CTA_IP_V6_SRC),
        };
        let (mut addresses, mut ports) = (Vec::new(), encode(CTA_PROTO_NUM, &TCP));
        for (side, end) in [(0, outer.0), (1, outer.1)] {
            addresses.extend(match end.ip() {
                IpAddr::V4(ip) => encode(first + side, &ip.octets()),
                IpAddr::V6(ip) => encode(first + side, &ip.octets()),
            });
            ports.extend(encode(CTA_PROTO_SRC_PORT + side, &end.port().to_be_bytes()));
        }
        let tuple =
            [encode(CTA_TUPLE_IP | NESTED, &addresses), encode(CTA_TUPLE_PROTO | NESTED, &ports)];
        let request =
            [vec![family as u8, 0, 0, 0], encode(CTA_TUPLE_ORIG | NESTED, &tuple.concat())];
        let mut found = None;
        self.0.ask(CT_GET, false, &request.concat(), |answer| found = parse(answer))?;
        Ok(found.filter(|it| it.outer == outer).map(|it| it.inner))
    }
}

fn encode(kind: u16, payload: &[u8]) -> Vec<u8> {
    let length = 4 + payload.len() as u16;
    let mut bytes = [&length.to_ne_bytes(), &kind.to_ne_bytes(), payload].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn parse(message: &[u8]) -> Option<Redirect> {
    let tuple = |kind| source_and_destination(attribute(message.get(HEADER_BYTES..)?, kind)?);
    let (outer, (service, client)) = (tuple(CTA_TUPLE_ORIG)?, tuple(CTA_TUPLE_REPLY)?);
    (service != outer.1).then_some(Redirect { outer, inner: (client, service) })
}

fn source_and_destination(tuple: &[u8]) -> Option<(SocketAddr, SocketAddr)> {
    let (addresses, ports) = (attribute(tuple, CTA_TUPLE_IP)?, attribute(tuple, CTA_TUPLE_PROTO)?);
    attribute(ports, CTA_PROTO_NUM).filter(|protocol| *protocol == TCP)?;
    let end = |side| {
        let address = match attribute(addresses, CTA_IP_V4_SRC + side) {
            Some(v4) => IpAddr::from(*v4.first_chunk::<4>()?),
            None => IpAddr::from(*attribute(addresses, CTA_IP_V6_SRC + side)?.first_chunk::<16>()?),
        };
        let port = u16_at(attribute(ports, CTA_PROTO_SRC_PORT + side)?, 0)?;
        Some(SocketAddr::new(address, u16::from_be(port)))
    };
    end(0).zip(end(1))
}
