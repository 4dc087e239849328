//! Telling a task's connections to itself, as from its proxy to its application, from its clients'.

use std::{collections::HashMap, net::SocketAddr};

use tailbound_isolation::{Sockets, TaskGroup, socket_inodes};
use tailbound_model::Mono;
use tailbound_requests::Segment;
use tailbound_transport::clock;

use crate::borrowing::user_of;

/// The descriptors of one process that are searched.
const DESCRIPTORS: usize = 4096;
/// Searches may take one part in this many of the time.
const THRIFT: u32 = 20;
/// So many connections are remembered, which is every port that one address can call from.
const REMEMBERED: usize = 1 << 16;

/// Who opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Client,
    Itself,
    /// Either, since its socket was closed before the kernel could be asked.
    Gone,
}

/// The connections from this machine to one task.
pub(crate) struct Inner {
    group: TaskGroup,
    /// Who opened each. That is settled at the first packet, so that no request is half seen.
    own: HashMap<(SocketAddr, u16), Caller>,
    /// The task's user and sockets, when they were read, and when they may be again.
    user: Option<u32>,
    inodes: Vec<u32>,
    read: Mono,
    due: Mono,
}

impl Inner {
    pub fn new(group: TaskGroup) -> Self {
        let (own, user, inodes, read, due) = Default::default();
        Self { group, own, user, inodes, read, due }
    }

    /// Who opened the packet's connection. That is asked only if it `may_pass_on` a request that counts.
    pub fn caller(
        &mut self,
        at: Mono,
        segment: &Segment<'_>,
        may_pass_on: bool,
        sockets: &mut Option<Sockets>,
    ) -> Caller {
        let Segment { client, service, .. } = *segment;
        if !client.ip().is_loopback() && client.ip() != service.ip() {
            return Caller::Client;
        }
        let (key, is_new) = ((client, service.port()), segment.opens && !segment.outgoing);
        let is_full = self.own.len() >= REMEMBERED;
        match self.own.get(&key) {
            Some(&caller) if !is_new => return caller,
            None if is_full && !is_new => return Caller::Client,
            _ => {}
        }
        let socket = sockets.as_mut().filter(|_| may_pass_on);
        let caller = match socket.and_then(|it| it.owner_and_inode(client, service).ok()) {
            Some(Some((user, inode))) if self.holds(at, user, inode) => Caller::Itself,
            Some(None) => Caller::Gone,
            _ => Caller::Client,
        };
        let has_room = self.own.len() < 2 * REMEMBERED && caller != Caller::Client || !is_full;
        if has_room || self.own.contains_key(&key) {
            self.own.insert(key, caller);
        }
        self.own.get(&key).copied().unwrap_or(Caller::Client)
    }

    /// Whether a connection has been found to be its own.
    pub fn knows(&self, client: SocketAddr, port: u16) -> bool {
        self.own.get(&(client, port)) == Some(&Caller::Itself)
    }

    fn holds(&mut self, at: Mono, user: u32, inode: u32) -> bool {
        if self.user.is_some_and(|own| own != user) {
            return false;
        }
        let now = clock::now();
        if at > self.read && now >= self.due {
            let (cpu, pids) = (clock::thread_cpu(), self.group.recent_pids());
            (self.user, self.inodes) = (user_of(&pids), socket_inodes(&pids, DESCRIPTORS));
            (self.read, self.due) = (now, now + (clock::thread_cpu() - cpu) * THRIFT);
        }
        self.inodes.binary_search(&inode).is_ok()
    }
}
