//! The connections that the kernel has had at some ports, whichever way their packets came.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rustix::net::netlink::SOCK_DIAG;

use crate::{
    Result,
    netlink::{Netlink, attribute, u16_at, u32_at},
    sockets::{INET_DIAG_INFO, MESSAGE_BYTES, far_end, near_address},
};

/// `SKNLGRP_INET_TCP_DESTROY` and `SKNLGRP_INET6_TCP_DESTROY`, as a mask.
const TCP_DESTROYED: u32 = 0b101;

/// One connection, open or just closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// Its far end.
    pub client: SocketAddr,
    /// Whether both ends have one address, as when a host calls itself.
    pub is_local: bool,
    /// Its own address.
    pub address: IpAddr,
    /// Its own port.
    pub port: u16,
    /// How many packets with data it has received.
    pub packets: u32,
    /// The time since the last of them.
    pub since_received: Duration,
    /// How many packets with data it has sent.
    pub sent: u32,
    /// How many it has sent again.
    pub resent: u32,
}

impl Accepted {
    pub(crate) fn parse(message: &[u8]) -> Option<Self> {
        let info = attribute(message.get(MESSAGE_BYTES..)?, INET_DIAG_INFO)?;
        Some(Self {
            client: far_end(message)?,
            is_local: message.get(8..24)? == message.get(24..40)?,
            address: near_address(message)?,
            port: u16::from_be(u16_at(message, 4)?),
            packets: u32_at(info, 152)?,
            sent: u32_at(info, 156)?,
            resent: u32_at(info, 100)?,
            since_received: Duration::from_millis(u32_at(info, 52)?.into()),
        })
    }
}

/// While this exists, the kernel announces each TCP socket of this network namespace that it frees.
#[derive(Debug)]
pub struct Closings(Netlink);

impl Closings {
    /// Needs `CAP_NET_ADMIN`.
    pub fn subscribe() -> Result<Self> {
        let netlink = Netlink::open(Some(SOCK_DIAG))?;
        netlink.subscribe(TCP_DESTROYED)?;
        Ok(Self(netlink))
    }

    /// Shows `each` those since the last call, but for any that found no room.
    pub fn take(&mut self, mut each: impl FnMut(Accepted)) {
        self.0
            .take_announcements(|message| Accepted::parse(message).into_iter().for_each(&mut each));
    }
}
