//! TCP queues, read through `sock_diag`. Offsets follow `linux/inet_diag.h` and `linux/tcp.h`.

use std::{fs, time::Duration};

use rustix::time::{ClockId, clock_getres};

use crate::{
    Result,
    netlink::{Netlink, attribute, u16_at, u32_at, u64_at},
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
const INET_DIAG_SKMEMINFO: u16 = 7;
const ESTABLISHED: u32 = 1 << 1;
const LISTEN: u32 = 1 << 10;
const ID_BYTES: usize = 48;
const MESSAGE_BYTES: usize = 72;

/// The most file descriptors of one process that are searched for sockets.
const MAX_DESCRIPTORS: usize = 256;

/// Names one socket, for asking about it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId {
    family: u8,
    id: [u8; ID_BYTES],
}

/// One TCP socket at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Socket {
    /// Names it.
    pub id: SocketId,
    /// Its own port.
    pub port: u16,
    /// Its inode, or 0 while it waits to be accepted.
    pub inode: u32,
    /// Unread bytes; for a listener, connections that wait to be accepted.
    pub unread: u32,
    /// The time since data last arrived, give or take [`Sockets::resolution`].
    pub since_received: Duration,
    /// Whether data has arrived since any was last sent.
    pub unanswered: bool,
    /// Whether bytes that were written to it have yet to leave this machine.
    pub sending: bool,
    /// Bytes that the peer has acknowledged.
    pub sent: u64,
}

/// Reads the TCP sockets of this network namespace.
#[derive(Debug)]
pub struct Sockets(Netlink);

impl Sockets {
    /// Needs no privileges.
    pub fn open() -> Result<Self> {
        Netlink::open(Some(rustix::net::netlink::SOCK_DIAG)).map(Self)
    }

    /// The kernel's tick, in which it times sockets.
    pub fn resolution() -> Duration {
        Duration::from_nanos(clock_getres(ClockId::MonotonicCoarse).tv_nsec as u64)
    }

    /// Every listening socket.
    pub fn listeners(&mut self) -> Result<Vec<Socket>> {
        self.dump(LISTEN)
    }

    /// Every connection. The kernel walks its whole hash table, which can take a few milliseconds.
    pub fn connections(&mut self) -> Result<Vec<Socket>> {
        self.dump(ESTABLISHED)
    }

    /// One socket, in a few microseconds; `None` once it has closed.
    pub fn get(&mut self, id: SocketId) -> Result<Option<Socket>> {
        let mut found = None;
        self.0.ask(SOCK_DIAG_BY_FAMILY, false, &request(id, !0), |answer| found = parse(answer))?;
        Ok(found)
    }

    fn dump(&mut self, states: u32) -> Result<Vec<Socket>> {
        let mut found = Vec::new();
        for family in [libc::AF_INET as u8, libc::AF_INET6 as u8] {
            let request = request(SocketId { family, id: [0; ID_BYTES] }, states);
            self.0
                .ask(SOCK_DIAG_BY_FAMILY, true, &request, |answer| found.extend(parse(answer)))?;
        }
        Ok(found)
    }
}

fn request(SocketId { family, id }: SocketId, states: u32) -> Vec<u8> {
    let wanted = 1 << (INET_DIAG_INFO - 1) | 1 << (INET_DIAG_SKMEMINFO - 1);
    [&[family, libc::IPPROTO_TCP as u8, wanted, 0][..], &states.to_ne_bytes(), &id].concat()
}

fn parse(message: &[u8]) -> Option<Socket> {
    let attributes = message.get(MESSAGE_BYTES..)?;
    let info = attribute(attributes, INET_DIAG_INFO)?;
    let unsent = u32_at(info, 144)?;
    let in_qdisc = u32_at(attribute(attributes, INET_DIAG_SKMEMINFO)?, 8)?;
    let (since_sent, since_received) = (u32_at(info, 44)?, u32_at(info, 52)?);
    let (has_received, has_sent) = (u32_at(info, 152)? > 0, u32_at(info, 156)? > 0);
    Some(Socket {
        id: SocketId { family: message[0], id: *message[4..].first_chunk()? },
        port: u16::from_be(u16_at(message, 4)?),
        unread: u32_at(message, 56)?,
        inode: u32_at(message, 68)?,
        since_received: Duration::from_millis(since_received.into()),
        unanswered: has_received && (!has_sent || since_received < since_sent),
        sent: u64_at(info, 120)?,
        sending: unsent > 0 || in_qdisc > 0,
    })
}

/// The inodes of the sockets that these processes hold, in rising order.
pub fn socket_inodes(pids: &[u32]) -> Vec<u32> {
    let descriptors = pids.iter().flat_map(|pid| {
        fs::read_dir(format!("/proc/{pid}/fd"))
            .into_iter()
            .flatten()
            .flatten()
            .take(MAX_DESCRIPTORS)
    });
    let inode = |descriptor: fs::DirEntry| {
        let target = fs::read_link(descriptor.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    let mut inodes: Vec<u32> = descriptors.filter_map(inode).collect();
    inodes.sort_unstable();
    inodes
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn sees_a_request_that_waits_to_be_accepted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).unwrap();
        client.write_all(b"hello").unwrap();
        let mut sockets = Sockets::open().unwrap();
        let own = |all: Vec<Socket>| all.into_iter().find(|s| s.port == address.port()).unwrap();

        let waiting = own(sockets.connections().unwrap());
        assert_eq!((waiting.inode, waiting.unread, waiting.unanswered), (0, 5, true));
        let queue = own(sockets.listeners().unwrap());
        assert_eq!(queue.unread, 1);
        assert!(socket_inodes(&[std::process::id()]).contains(&queue.inode));

        let (mut accepted, _) = listener.accept().unwrap();
        assert_eq!(sockets.get(queue.id).unwrap().unwrap().unread, 0);
        assert_ne!(sockets.get(waiting.id).unwrap().unwrap().inode, 0);
        accepted.write_all(b"hi").unwrap();
        assert!(!sockets.get(waiting.id).unwrap().unwrap().unanswered);
    }
}
