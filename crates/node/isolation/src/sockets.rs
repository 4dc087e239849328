//! TCP queues, read through `sock_diag`. Offsets follow `linux/inet_diag.h` and `linux/tcp.h`.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rustix::time::{ClockId, clock_getres};

use crate::{
    Accepted, Result,
    netlink::{Netlink, attribute, u16_at, u32_at, u64_at},
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_REQ_BYTECODE: u16 = 1;
const INET_DIAG_BC_JMP: u8 = 1;
const INET_DIAG_BC_S_EQ: u8 = 11;
const INET_DIAG_BC_CGROUP_COND: u8 = 13;
pub(crate) const INET_DIAG_INFO: u16 = 2;
const INET_DIAG_SKMEMINFO: u16 = 7;
const INET_DIAG_SKV6ONLY: u16 = 11;
const WITH_QUEUES: u8 = 1 << (INET_DIAG_INFO - 1) | 1 << (INET_DIAG_SKMEMINFO - 1);
const ESTABLISHED: u32 = 1 << 1;
const LISTEN: u32 = 1 << 10;
/// Every state but `CLOSE` and `LISTEN`.
const CONNECTED: u32 = 0xffe & !(1 << 7 | LISTEN);
const ID_BYTES: usize = 48;
pub(crate) const MESSAGE_BYTES: usize = 72;

/// The most ports, and the most cgroups, that one filter names.
const MAX_NAMED: usize = 2048;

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
    /// Its own address, which for a listener may be the unspecified one.
    pub address: IpAddr,
    /// Whether it is a listener of IPv6 that takes IPv4 too.
    pub is_dual: bool,
    /// Its inode, or 0 while it waits to be accepted.
    pub inode: u32,
    /// Who opened it.
    pub user: u32,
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

impl Socket {
    /// Where it listens. An unspecified address stands for all of its own family.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        let (port, also) = (self.port, self.is_dual.then_some(IpAddr::from([0; 4])));
        [self.address].into_iter().chain(also).map(move |it| SocketAddr::new(it, port))
    }
}

/// Whether a connection to `called` suits a listener that is `bound` there, as [`Socket::addresses`] gives it.
pub fn takes(bound: SocketAddr, called: SocketAddr) -> bool {
    let is_any = bound.ip().is_unspecified() && bound.is_ipv4() == called.is_ipv4();
    bound.port() == called.port() && (is_any || bound.ip() == called.ip())
}

/// A connection that this machine has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// Its inode.
    pub inode: u32,
    /// Who opened it.
    pub user: u32,
    /// Its far end.
    pub to: SocketAddr,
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

    /// The sockets that listen on these ports.
    pub fn listeners(&mut self, ports: &[u16]) -> Result<Vec<Socket>> {
        self.list(LISTEN, &only_at(ports), |_| true)
    }

    /// Every listening socket.
    pub fn all_listeners(&mut self) -> Result<Vec<Socket>> {
        self.list(LISTEN, &[], |_| true)
    }

    /// The connections to these ports. The kernel walks its whole hash table to find them, which takes
    /// from a millisecond up.
    pub fn connections(&mut self, ports: &[u16]) -> Result<Vec<Socket>> {
        self.list(ESTABLISHED, &only_at(ports), |_| true)
    }

    /// The same connections, by their clients.
    pub fn accepted(&mut self, ports: &[u16]) -> Result<Vec<Accepted>> {
        let (mut found, wanted) = (Vec::new(), 1 << (INET_DIAG_INFO - 1));
        self.dump(ESTABLISHED, wanted, &only_at(ports), |it| found.extend(Accepted::parse(it)))?;
        Ok(found)
    }

    /// The connections with these `inodes`, which are in rising order. The kernel cannot pick those out,
    /// so this takes a microsecond or two for every connection on the machine.
    pub fn connections_of(&mut self, inodes: &[u32]) -> Result<Vec<Socket>> {
        self.list(ESTABLISHED, &[], |socket| inodes.binary_search(&socket.inode).is_ok())
    }

    /// The connections that this machine has opened. If the ids of some v2 `cgroups` are given, the
    /// kernel leaves out everyone else's.
    pub fn calls(&mut self, cgroups: &[u64]) -> Result<Vec<Call>> {
        let (mut listening, mut found) = (Vec::new(), Vec::new());
        let theirs = || cgroups.iter().take(MAX_NAMED).map(|&id| (in_cgroup(id), true));
        self.dump(LISTEN, 0, &filter(theirs(), true), |answer| {
            listening.extend(u16_at(answer, 4).map(u16::from_be));
        })?;
        // A kernel before 5.8 refuses that filter, and so shows not even the agent's own listener.
        if listening.is_empty() && !cgroups.is_empty() {
            return self.calls(&[]);
        }
        listening.sort_unstable();
        listening.dedup();
        let accepted = listening.iter().take(MAX_NAMED).map(|&port| (at_port(port), false));
        self.dump(
            ESTABLISHED,
            0,
            &filter(accepted.chain(theirs()), cgroups.is_empty()),
            |answer| {
                found.extend(call(answer));
            },
        )?;
        Ok(found)
    }

    /// Every connection that has a port, from its first packet until the end of its `TIME_WAIT`.
    pub fn holding_ports(&mut self) -> Result<Vec<Call>> {
        let mut found = Vec::new();
        self.dump(CONNECTED, 0, &[], |answer| found.extend(call(answer)))?;
        Ok(found)
    }

    /// One socket, in a few microseconds; `None` once it has closed.
    pub fn get(&mut self, id: SocketId) -> Result<Option<Socket>> {
        let mut found = None;
        self.0.ask(SOCK_DIAG_BY_FAMILY, false, &request(id, !0, WITH_QUEUES), |answer| {
            found = parse(answer)
        })?;
        Ok(found)
    }

    /// The user who owns this machine's end of a connection, while that is open.
    pub fn owner(&mut self, near: SocketAddr, far: SocketAddr) -> Result<Option<u32>> {
        Ok(self.owner_and_inode(near, far)?.map(|(user, _)| user))
    }

    /// The same, with the inode of its socket.
    pub fn owner_and_inode(
        &mut self,
        near: SocketAddr,
        far: SocketAddr,
    ) -> Result<Option<(u32, u32)>> {
        let address = |end: SocketAddr| match end.ip() {
            IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
            IpAddr::V6(ip) => ip.octets().into(),
        };
        let ports = [near, far].map(|end| end.port().to_be_bytes()).concat();
        // Any interface, and any cookie.
        let id = [ports, address(near), address(far), vec![0; 4], vec![0xff; 8]].concat();
        let family = if near.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 } as u8;
        let (id, mut owner) = (SocketId { family, id: id.try_into().expect("48 bytes") }, None);
        self.0.ask(SOCK_DIAG_BY_FAMILY, false, &request(id, !0, 0), |answer| {
            owner = u32_at(answer, 64).zip(u32_at(answer, 68).filter(|inode| *inode != 0));
        })?;
        Ok(owner)
    }

    fn list(
        &mut self,
        states: u32,
        filter: &[u8],
        keep: impl Fn(&Socket) -> bool,
    ) -> Result<Vec<Socket>> {
        let mut found = Vec::new();
        self.dump(states, WITH_QUEUES, filter, |answer| found.extend(parse(answer).filter(&keep)))?;
        Ok(found)
    }

    fn dump(
        &mut self,
        states: u32,
        wanted: u8,
        filter: &[u8],
        mut each: impl FnMut(&[u8]),
    ) -> Result<()> {
        for family in [libc::AF_INET as u8, libc::AF_INET6 as u8] {
            let request = request(SocketId { family, id: [0; ID_BYTES] }, states, wanted);
            self.0.ask(SOCK_DIAG_BY_FAMILY, true, &[&request, filter].concat(), &mut each)?;
        }
        Ok(())
    }
}

/// The ports that the kernel gives to outgoing connections.
pub fn ephemeral_ports() -> Option<std::ops::RangeInclusive<u16>> {
    let range = crate::error::read("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// How many TCP sockets this network namespace has, those in `TIME_WAIT` included. It lists none.
pub fn tcp_sockets() -> usize {
    let count = |file, protocol, key| {
        let text = crate::error::read(format!("/proc/thread-self/net/{file}")).ok()?;
        let line = text.lines().find_map(|line| line.strip_prefix(protocol))?;
        line.split(' ').skip_while(|word| *word != key).nth(1)?.parse::<usize>().ok()
    };
    let kinds = [
        ("sockstat", "TCP:", "inuse"),
        ("sockstat", "TCP:", "tw"),
        ("sockstat6", "TCP6:", "inuse"),
    ];
    kinds.into_iter().filter_map(|(file, protocol, key)| count(file, protocol, key)).sum()
}

fn request(SocketId { family, id }: SocketId, states: u32, wanted: u8) -> Vec<u8> {
    [&[family, libc::IPPROTO_TCP as u8, wanted, 0][..], &states.to_ne_bytes(), &id].concat()
}

fn step(code: u8, yes: u8, no: u16) -> Vec<u8> {
    [[code, yes], no.to_ne_bytes()].concat()
}

/// Each of these two tests goes on to the next step if it holds, and skips that step if not.
fn at_port(port: u16) -> Vec<u8> {
    [step(INET_DIAG_BC_S_EQ, 8, 12), step(0, 0, port)].concat()
}

fn in_cgroup(id: u64) -> Vec<u8> {
    [step(INET_DIAG_BC_CGROUP_COND, 12, 16), id.to_ne_bytes().into()].concat()
}

fn only_at(ports: &[u16]) -> Vec<u8> {
    filter(ports.iter().take(MAX_NAMED).map(|&port| (at_port(port), true)), false)
}

/// An attribute that has the kernel keep or drop a socket by the first of the `rules` whose test holds.
///
/// Each step says how far to jump if its test holds, and if not. A socket is kept if the jumps land
/// on the program's end, and dropped if they land 4 bytes past it.
fn filter(rules: impl Iterator<Item = (Vec<u8>, bool)>, keep_others: bool) -> Vec<u8> {
    let (rules, past_end) = (Vec::from_iter(rules), |keep| if keep { 0 } else { 4 });
    let length = 4 + rules.iter().map(|(test, _)| test.len() as u16 + 4).sum::<u16>() + 4;
    let mut bytes = [length.to_ne_bytes(), INET_DIAG_REQ_BYTECODE.to_ne_bytes()].concat();
    for (test, keep) in rules {
        bytes.extend(test);
        bytes.extend(step(INET_DIAG_BC_JMP, 4, length - bytes.len() as u16 + past_end(keep)));
    }
    [bytes, step(INET_DIAG_BC_JMP, 4, 4 + past_end(keep_others))].concat()
}

fn call(message: &[u8]) -> Option<Call> {
    Some(Call { inode: u32_at(message, 68)?, user: u32_at(message, 64)?, to: far_end(message)? })
}

pub(crate) fn far_end(message: &[u8]) -> Option<SocketAddr> {
    Some(SocketAddr::new(address_at(message, 24)?, u16::from_be(u16_at(message, 6)?)))
}

pub(crate) fn near_address(message: &[u8]) -> Option<IpAddr> {
    address_at(message, 8)
}

fn address_at(message: &[u8], at: usize) -> Option<IpAddr> {
    let address = message.get(at..)?;
    Some(match i32::from(message[0]) {
        libc::AF_INET => IpAddr::from(*address.first_chunk::<4>()?),
        _ => IpAddr::from(*address.first_chunk::<16>()?).to_canonical(),
    })
}

fn parse(message: &[u8]) -> Option<Socket> {
    let attributes = message.get(MESSAGE_BYTES..)?;
    let info = attribute(attributes, INET_DIAG_INFO)?;
    let unsent = u32_at(info, 144)?;
    let in_qdisc = u32_at(attribute(attributes, INET_DIAG_SKMEMINFO)?, 8)?;
    let (since_sent, since_received) = (u32_at(info, 44)?, u32_at(info, 52)?);
    let (has_received, has_sent) = (u32_at(info, 152)? > 0, u32_at(info, 156)? > 0);
    let address = near_address(message)?;
    Some(Socket {
        address,
        is_dual: address == IpAddr::from([0; 16])
            && attribute(attributes, INET_DIAG_SKV6ONLY).is_none_or(|it| it.first() == Some(&0)),
        id: SocketId { family: message[0], id: *message[4..].first_chunk()? },
        port: u16::from_be(u16_at(message, 4)?),
        unread: u32_at(message, 56)?,
        inode: u32_at(message, 68)?,
        user: u32_at(message, 64)?,
        since_received: Duration::from_millis(since_received.into()),
        unanswered: has_received && (!has_sent || since_received < since_sent),
        sent: u64_at(info, 120)?,
        sending: unsent > 0 || in_qdisc > 0,
    })
}

/// The inodes of the sockets that these processes hold, in rising order. At `most` so many descriptors
/// of each are searched.
pub fn socket_inodes(pids: &[u32], most: usize) -> Vec<u32> {
    let descriptors = pids.iter().flat_map(|pid| {
        fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().take(most)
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
        let ports = [1, address.port(), 2];
        let own = |all: Vec<Socket>| <[Socket; 1]>::try_from(all).unwrap()[0];

        let waiting = own(sockets.connections(&ports).unwrap());
        assert_eq!((waiting.inode, waiting.unread, waiting.unanswered), (0, 5, true));
        let queue = own(sockets.listeners(&ports).unwrap());
        assert_eq!(queue.unread, 1);
        assert!(socket_inodes(&[std::process::id()], 4096).contains(&queue.inode));

        let (mut accepted, _) = listener.accept().unwrap();
        assert_eq!(sockets.get(queue.id).unwrap().unwrap().unread, 0);
        assert_ne!(sockets.get(waiting.id).unwrap().unwrap().inode, 0);
        let mine = socket_inodes(&[std::process::id()], 4096);
        let mut calls = sockets.calls(&[]).unwrap();
        calls.retain(|call| mine.contains(&call.inode));
        assert_eq!(calls.iter().filter(|call| call.to == address).count(), 1);
        assert!(calls.iter().all(|call| call.to != client.local_addr().unwrap()));
        let owner = sockets.owner(client.local_addr().unwrap(), address).unwrap();
        assert_eq!(owner, Some(rustix::process::geteuid().as_raw()));
        accepted.write_all(b"hi").unwrap();
        assert!(!sockets.get(waiting.id).unwrap().unwrap().unanswered);
    }
}
