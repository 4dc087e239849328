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

/// The connections from this machine to one task.
pub(crate) struct Inner {
    group: TaskGroup,
    /// Whether each is its own. That is settled at the first packet, so that no request is half seen.
    own: HashMap<(SocketAddr, u16), bool>,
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

    /// Whether the packet is of a connection that the task has opened. That is asked only if it
    /// `may_pass_on` a request that counts. One that has been closed meanwhile cannot be told.
    pub fn is_own(
        &mut self,
        at: Mono,
        segment: &Segment<'_>,
        may_pass_on: bool,
        sockets: &mut Option<Sockets>,
    ) -> bool {
        let Segment { client, service, .. } = *segment;
        if !client.ip().is_loopback() && client.ip() != service.ip() {
            return false;
        }
        let (key, is_new) = ((client, service.port()), segment.opens && !segment.outgoing);
        let is_full = self.own.len() >= REMEMBERED;
        match self.own.get(&key) {
            Some(&is_own) if !is_new => return is_own,
            None if is_full && !is_new => return false,
            _ => {}
        }
        let socket = sockets.as_mut().filter(|_| may_pass_on);
        let socket = socket.and_then(|it| it.owner_and_inode(client, service).ok()?);
        let is_own = socket.is_some_and(|(user, inode)| self.holds(at, user, inode));
        if is_own && self.own.len() < 2 * REMEMBERED || !is_full || self.own.contains_key(&key) {
            self.own.insert(key, is_own);
        }
        self.own.get(&key) == Some(&true)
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
