//! The faults, and their repairs.

use rand::{RngExt, seq::IndexedRandom};

use crate::{
    network::{Event, Node},
    server::raft::Disk,
    world::World,
};

#[derive(Clone, Debug)]
pub enum Repair {
    Restart(Node),
    Reconnect(Vec<(Node, Node)>),
    Steady(Node),
}

impl World {
    /// The leader is a third of all victims.
    fn victim(&mut self) -> Node {
        let leader = self.leader().filter(|_| self.io.random.random_bool(0.33));
        leader.map_or_else(
            || *self.nodes.choose(&mut self.io.random).expect("there are nodes"),
            Node::Server,
        )
    }

    /// Does one bad thing, and schedules its repair.
    pub fn inject(&mut self) {
        let node = self.victim();
        // Most faults are brief. Some outlast the 15 s after which a host counts as lost.
        let longest =
            *[600, 4000, 4000, 25_000].choose(&mut self.io.random).expect("there are lengths");
        let length = self.io.between(50..longest);
        let what = match self.io.random.random_range(0..100) {
            0..22 => self.crash_for(node, length),
            22..25 => {
                for server in 0..self.servers.len() {
                    let length = self.io.between(50..3000);
                    self.crash_for(Node::Server(server), length);
                }
                "faults: power losses of all servers"
            }
            25..40 => {
                let until = self.paused.entry(node).or_default();
                *until = (self.io.now + length).max(*until);
                "faults: pauses"
            }
            40..62 => self.partition(node, length),
            62..70 => {
                let chance = self.io.random.random_range(0.05..0.4);
                self.io.flaky.insert(node, chance);
                self.io.after(length, Event::Repair(Repair::Steady(node)));
                "faults: lossy links"
            }
            70..76 => {
                let delay = self.io.between(20..2500);
                self.io.slow.insert(node, delay);
                self.io.after(length, Event::Repair(Repair::Steady(node)));
                "faults: slow links"
            }
            76..86 => self.step_clock(node),
            _ => {
                let host = self.io.random.random_range(0..self.machines.len());
                self.machines[host].slow_until = self.io.now + self.io.between(500..16_000);
                self.io.trace(|| {
                    format!("host {host} is slow until {:?}", self.machines[host].slow_until)
                });
                return self.io.oracle.tally.count("faults: slow dependencies");
            }
        };
        self.io.trace(|| format!("{what}: {node:?} for {length:.3?}"));
        self.io.oracle.tally.count(what);
    }

    fn crash_for(&mut self, node: Node, length: std::time::Duration) -> &'static str {
        self.paused.remove(&node);
        self.io.after(length, Event::Repair(Repair::Restart(node)));
        let roll = self.io.random.random_range(0..10);
        match node {
            Node::Server(index) => return self.crash_server(index, roll),
            Node::Relay(index) => self.relays[index] = None,
            Node::Host(index) => {
                self.agents[index] = None;
                if roll < 4 {
                    self.machines[index].reboot(&mut self.io, roll < 2);
                    return "faults: host reboots";
                }
            }
        }
        "faults: agent and relay crashes"
    }

    fn crash_server(&mut self, index: usize, roll: u32) -> &'static str {
        let recovering = |slot: &&crate::world::ServerSlot| slot.damaged;
        let damaged = self.servers.iter().filter(recovering).count()
            + usize::from(!self.servers[index].damaged);
        let may_lose_data = damaged * 2 < self.servers.len();
        let slot = &mut self.servers[index];
        slot.halt();
        if !may_lose_data || roll >= 5 {
            return "faults: server crashes";
        }
        slot.damaged = true;
        if roll < 2 {
            slot.disk = Disk::default();
            return "faults: emptied disks";
        }
        // The disk as it was a few entries ago.
        let lost = self.io.random.random_range(0..20);
        slot.disk.log.truncate(slot.disk.log.len().saturating_sub(lost));
        slot.disk.vote = slot.disk.log.last().map(|record| record.ballot).unwrap_or_default();
        "faults: rolled-back disks"
    }

    /// Cuts `node` and some others off from the rest, in one direction or both.
    fn partition(&mut self, node: Node, length: std::time::Duration) -> &'static str {
        let random = &mut self.io.random;
        let company = *[0.0, 0.0, 0.3].choose(random).expect("there are chances");
        let (inside, outside): (Vec<Node>, Vec<Node>) =
            self.nodes.iter().partition(|&&other| other == node || random.random_bool(company));
        let (sends, hears) = *[(false, false), (true, false), (false, true)]
            .choose(random)
            .expect("there are kinds");
        let mut cuts = Vec::new();
        for (&near, &far) in
            inside.iter().flat_map(|near| outside.iter().map(move |far| (near, far)))
        {
            cuts.extend((!sends).then_some((near, far)));
            cuts.extend((!hears).then_some((far, near)));
        }
        self.io.trace(|| format!("{inside:?} can send: {sends}, can hear: {hears}"));
        self.io.cuts.extend(cuts.iter().copied());
        self.io.after(length, Event::Repair(Repair::Reconnect(cuts)));
        if sends || hears { "faults: one-way partitions" } else { "faults: partitions" }
    }

    /// Never repaired: the cluster must converge with its clocks still wrong.
    fn step_clock(&mut self, node: Node) -> &'static str {
        let most = *[700, 10_000, 600_000].choose(&mut self.io.random).expect("there are sizes");
        let skew_ms = self.io.random.random_range(-most..most);
        self.io.trace(|| format!("the wall clock of {node:?} is now off by {skew_ms} ms"));
        match node {
            Node::Server(index) => {
                let slot = &mut self.servers[index];
                slot.clock.skew_ms = skew_ms;
                slot.running.iter_mut().for_each(|server| server.view.clock = slot.clock);
            }
            Node::Host(index) => self.machines[index].clock.skew_ms = skew_ms,
            // A relay has no use for a wall clock.
            Node::Relay(_) => {}
        }
        "faults: clock steps"
    }

    pub fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Restart(node) => self.start(node),
            Repair::Reconnect(cuts) => self.io.cuts.retain(|cut| !cuts.contains(cut)),
            Repair::Steady(node) => {
                self.io.flaky.remove(&node);
                self.io.slow.remove(&node);
            }
        }
    }
}
