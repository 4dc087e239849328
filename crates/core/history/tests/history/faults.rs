//! What goes wrong. At no time have more than a minority of the servers lost files that they have not copied again.

use rand::{RngExt, seq::IteratorRandom};
use tailbound_model::Mono;

use crate::{
    disk::Disk,
    world::{RELAYS, Relay, World},
};

pub const KINDS: [&str; 16] = [
    "a server's power cut",
    "a power cut of all servers",
    "an empty disk",
    "an old disk",
    "damaged files",
    "a full disk",
    "all disks full",
    "a split",
    "a change of leader",
    "a relay's death",
    "a relay's pause",
    "a relay cut off from a server",
    "a host cut off",
    "a host that hears no receipts",
    "an agent's crash",
    "an agent's crash that loses its deltas",
];

impl World {
    /// Causes one fault, and returns when it will have ended.
    pub fn inflict(&mut self) -> Mono {
        let (io, count) = (&mut self.io, self.servers.len());
        let longest = [500, 5000, 5000, 40_000][io.random.random_range(0..4)];
        let (kind, until) =
            (KINDS[io.random.random_range(0..KINDS.len())], io.now + io.millis(0..longest));
        let any = io.random.random_range(0..count);
        let index = self.raft.leader.filter(|_| io.random.random_bool(0.5)).unwrap_or(any);
        let (host, relay) =
            (io.random.random_range(0..self.hosts.len()), io.random.random_range(0..RELAYS));
        let others_hurt = (0..count).filter(|it| *it != index && self.servers[*it].is_hurt).count();
        let (server, hosts) = (&mut self.servers[index], &mut self.hosts);
        match kind {
            "an empty disk" | "an old disk" | "damaged files" if 2 * (others_hurt + 1) > count => {
                return io.now;
            }
            "a server's power cut" => {
                self.old_disks[index] = server.disk.clone();
                server.cut_power(until);
            }
            "a power cut of all servers" => {
                self.servers.iter_mut().for_each(|it| it.cut_power(until))
            }
            "an empty disk" | "an old disk" => {
                server.cut_power(until);
                server.disk = if kind == "an old disk" {
                    self.old_disks[index].clone()
                } else {
                    Disk::default()
                };
                server.is_hurt = true;
            }
            "damaged files" => {
                server.cut_power(until);
                for file in server.disk.held().into_iter().sample(&mut io.random, 20) {
                    server.disk.damage(file, io.random.random_range(0..1 << 20));
                }
                server.is_hurt = true;
            }
            "a full disk" => server.full_until = until,
            "all disks full" => self.servers.iter_mut().for_each(|it| it.full_until = until),
            "a split" => {
                io.sides.iter_mut().for_each(|side| *side = io.random.random());
                self.split_until = until;
            }
            "a change of leader" => self.raft.leader = None,
            "a relay's death" | "a relay's pause" => {
                if kind == "a relay's death" {
                    self.relays[relay] = Relay::default();
                }
                self.relays[relay].paused_until = until;
                for host in
                    hosts.iter_mut().filter(|it| it.relay == relay && io.random.random_bool(0.8))
                {
                    host.relay = (relay + 1) % RELAYS;
                }
            }
            "a relay cut off from a server" => self.relays[relay].cut = (index, until),
            "a host cut off" => (hosts[host].cut_until, hosts[host].relay) = (until, relay),
            "a host that hears no receipts" => hosts[host].deaf_until = until,
            _ if hosts[host].overload.is_some_and(|it| it.spares_agent) => return io.now,
            _ => hosts[host].crash(until, kind == "an agent's crash", &mut self.truth),
        }
        io.note(kind);
        until
    }
}
