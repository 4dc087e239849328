//! A relay's loop around the real router and merger.

use tailbound_feed::{Child, LinkId, Merger, Router, Up};

use crate::{
    host::host_name,
    network::{Clock, Io, Node, Packet},
};

pub struct Relay {
    me: Node,
    servers: usize,
    clock: Clock,
    router: Router,
    merger: Merger,
}

impl Relay {
    pub fn new(io: &mut Io, index: usize, servers: usize) -> Self {
        let (router, merger) = Default::default();
        Self { me: Node::Relay(index), servers, clock: Clock::new(io), router, merger }
    }

    pub fn handle(&mut self, io: &mut Io, from: Node, packet: Packet) {
        let now = self.clock.mono(io.now);
        match (from, packet) {
            (Node::Host(host), Packet::Attach) => {
                let child = Child::Host(host_name(host));
                for pulse in self.router.handle_opened(now, LinkId(host as u64), child) {
                    io.send(self.me, from, Packet::Down(pulse));
                }
            }
            (Node::Host(host), Packet::Up(up))
                if self.router.handle_up(now, LinkId(host as u64), &up) =>
            {
                let onward = match up {
                    Up::Bundle(bundle) => self.merger.push(bundle).map(Up::Bundle),
                    other => Some(other),
                };
                onward.into_iter().for_each(|up| self.send_up(io, &up));
            }
            (Node::Server(_), Packet::Down(down)) => {
                if let Some((link, down)) = self.router.handle_down(now, down) {
                    io.send(self.me, Node::Host(link.0 as usize), Packet::Down(down));
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        let now = self.clock.mono(io.now);
        for (link, frame) in self.router.poll(now) {
            for down in frame {
                io.send(self.me, Node::Host(link.0 as usize), Packet::Down(down));
            }
        }
        let merged = self.merger.take().map(Up::Bundle);
        for up in merged.into_iter().chain([Up::Beacons(self.router.beacons(now))]) {
            self.send_up(io, &up);
        }
    }

    fn send_up(&self, io: &mut Io, up: &Up) {
        for server in 0..self.servers {
            io.send(self.me, Node::Server(server), Packet::Up(up.clone()));
        }
    }
}
