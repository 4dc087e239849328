//! Blocking netlink requests, for read-only queries that run many times a second.

use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::{Error, Result};

const HEADER_BYTES: usize = 16;
/// The kernel sends no larger datagram in a dump.
const BUFFER_BYTES: usize = 32 << 10;
/// The kernel keeps twice this for announcements, which is room for about so many.
const ANNOUNCEMENT_BYTES: usize = 2 << 20;
const MAX_ANNOUNCEMENTS: usize = 4096;

#[derive(Debug)]
pub(crate) struct Netlink {
    socket: OwnedFd,
    buffer: Vec<u8>,
}

impl Netlink {
    /// `None` is the routing protocol.
    pub fn open(protocol: Option<Protocol>) -> Result<Self> {
        let socket = net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            protocol,
        )
        .map_err(|cause| Error::new("open a netlink socket", cause))?;
        Ok(Self { socket, buffer: vec![0; BUFFER_BYTES] })
    }

    /// Joins the multicast `groups` in this mask.
    pub fn subscribe(&self, groups: u32) -> Result<()> {
        net::sockopt::set_socket_recv_buffer_size_force(&self.socket, ANNOUNCEMENT_BYTES)
            .and_then(|()| {
                net::bind(&self.socket, &net::netlink::SocketAddrNetlink::new(0, groups))
            })
            .map_err(|cause| Error::new("subscribe to the kernel's announcements", cause))
    }

    /// Passes the payload of each announcement that waits to `each`.
    pub fn take_announcements(&mut self, mut each: impl FnMut(&[u8])) {
        for _ in 0..MAX_ANNOUNCEMENTS {
            match net::recv(&self.socket, &mut self.buffer[..], RecvFlags::DONTWAIT) {
                Ok((received, _)) => {
                    each(self.buffer.get(HEADER_BYTES..received).unwrap_or_default())
                }
                // Some found no room, and the others still wait.
                Err(rustix::io::Errno::NOBUFS) => {}
                Err(_) => return,
            }
        }
    }

    /// Sends one request and passes each answer's payload to `each`. A request that the kernel
    /// refuses, such as one for a socket that has closed, has no answers.
    pub fn ask(
        &mut self,
        kind: u16,
        dump: bool,
        body: &[u8],
        mut each: impl FnMut(&[u8]),
    ) -> Result<()> {
        let flags = libc::NLM_F_REQUEST | if dump { libc::NLM_F_DUMP } else { 0 };
        let length = (HEADER_BYTES + body.len()) as u32;
        let header =
            [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &(flags as u16).to_ne_bytes()];
        let request = [&header.concat()[..], &[0; 8], body].concat();
        let failed = |cause| Error::new("ask the kernel over netlink", cause);
        net::send(&self.socket, &request, SendFlags::empty()).map_err(failed)?;
        loop {
            let receive = || net::recv(&self.socket, &mut self.buffer[..], RecvFlags::empty());
            let (received, _) = rustix::io::retry_on_intr(receive).map_err(failed)?;
            let mut rest = &self.buffer[..received];
            while let Some(length) = u32_at(rest, 0).map(|length| length as usize) {
                let Some(payload) = rest.get(HEADER_BYTES..length) else { return Ok(()) };
                if matches!(
                    u16_at(rest, 4).map(i32::from),
                    Some(libc::NLMSG_DONE | libc::NLMSG_ERROR)
                ) {
                    return Ok(());
                }
                each(payload);
                rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
            }
            if !dump {
                return Ok(());
            }
        }
    }
}

/// The payload of the attribute of this kind.
pub(crate) fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let length = usize::from(u16_at(attributes, 0)?);
        let payload = attributes.get(4..length)?;
        if u16_at(attributes, 2)? & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(payload);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

pub(crate) fn u16_at(bytes: &[u8], at: usize) -> Option<u16> {
    bytes.get(at..)?.first_chunk().copied().map(u16::from_ne_bytes)
}

pub(crate) fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    bytes.get(at..)?.first_chunk().copied().map(u32::from_ne_bytes)
}

pub(crate) fn u64_at(bytes: &[u8], at: usize) -> Option<u64> {
    bytes.get(at..)?.first_chunk().copied().map(u64::from_ne_bytes)
}
