//! One run: the nodes, and the loop that hands them their events.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{RngExt, seq::IndexedRandom};
use tailbound_controller::TICK;
use tailbound_feed::BEACON_INTERVAL;
use tailbound_gate::Ballot;
use tailbound_ledger::Ledger;
use tailbound_model::HostName;

use crate::{
    Scenario,
    clients::{Clients, Reply},
    host::{Agent, Machine},
    network::{Clock, Event, Io, Node, Packet, Time, millis},
    oracle::Tally,
    recovery,
    relay::Relay,
    server::{
        Server,
        raft::{Disk, Record},
    },
};

pub const RELAYS: usize = 2;
/// Clients and faults start once the hosts have had time to register.
const WARM_UP: Time = millis(3000);
/// No new fault or write comes after this, and the last repair is due 25 s later.
const CALM: Time = millis(45_000);
/// After the calm, the cluster must converge or finish a batch task at least this often.
const PATIENCE: Time = millis(120_000);
/// A host tries a level that did harm only once in this long, even if the service has since been
/// redeployed as another program. So a real hog gets this much more, and nothing else does.
const HOG_PATIENCE: Time = millis(1_100_000);
const CLIENT_INTERVAL: Duration = millis(500);

/// A server's machine.
pub struct ServerSlot {
    pub running: Option<Server>,
    /// The disk, while the server is down.
    pub disk: Disk,
    pub clock: Clock,
    /// It has lost data and not caught up. The gate allows for a minority of those.
    pub damaged: bool,
}

impl ServerSlot {
    /// Ends the server, and keeps its disk.
    pub fn halt(&mut self) {
        if let Some(server) = self.running.take() {
            self.disk = server.raft.disk;
        }
    }
}

pub struct World {
    pub io: Io,
    pub nodes: Vec<Node>,
    pub servers: Vec<ServerSlot>,
    pub relays: Vec<Option<Relay>>,
    pub machines: Vec<Machine>,
    pub agents: Vec<Option<Agent>>,
    pub clients: Clients,
    /// Until when each node is stopped.
    pub paused: BTreeMap<Node, Time>,
    /// The backups that the operator has taken.
    pub backups: Vec<Ledger>,
    /// The list of hosts with volumes that outlasts a restore.
    pub volume_hosts: BTreeSet<HostName>,
    /// When a scenario without random faults next stops the leader.
    pub leader_stops: Option<Time>,
    pub drill: Option<recovery::Drill>,
    scenario: Scenario,
    /// The longest time between two faults, in milliseconds.
    fault_gap_ms: u64,
}

impl World {
    pub fn new(scenario: Scenario, seed: u64, trace: bool) -> Self {
        let mut io = Io::new(seed, trace);
        let servers = *[1, 3, 3, 3, 5, 5].choose(&mut io.random).expect("there are sizes");
        let hosts = io.random.random_range(2..=5);
        let is_drill = scenario == Scenario::Recovery;
        let (servers, hosts) = match scenario {
            Scenario::Recovery => (servers.max(3), recovery::HOSTS),
            Scenario::Scarcity => (servers, hosts.max(3)),
            _ => (servers, hosts),
        };
        io.trace(|| format!("{servers} servers and {hosts} hosts"));
        let disk = Disk {
            log: vec![Record { ballot: Ballot::default(), proposal: None }],
            ..Disk::default()
        };
        let slot = |_| ServerSlot {
            running: None,
            disk: disk.clone(),
            clock: Clock::new(&mut io),
            damaged: false,
        };
        let nodes = (0..servers).map(Node::Server).chain((0..RELAYS).map(Node::Relay));
        let mut world = Self {
            nodes: nodes.chain((0..hosts).map(Node::Host)).collect(),
            servers: (0..servers).map(slot).collect(),
            relays: (0..RELAYS).map(|_| None).collect(),
            machines: (0..hosts).map(|index| Machine::new(&mut io, index)).collect(),
            agents: (0..hosts).map(|_| None).collect(),
            clients: Clients::default(),
            paused: BTreeMap::new(),
            backups: Vec::new(),
            volume_hosts: BTreeSet::new(),
            leader_stops: None,
            drill: None,
            scenario,
            fault_gap_ms: *[1500, 4000, 10_000].choose(&mut io.random).expect("there are gaps"),
            io,
        };
        world.clients.sends_arrays = scenario == Scenario::Arrays;
        for machine in &mut world.machines {
            machine.disk = (scenario == Scenario::Volumes).then(BTreeMap::new);
            // Half of the hosts must have room for all.
            machine.capacity.cpu.0 *= if is_drill { 3 } else { 1 };
        }
        for node in world.nodes.clone() {
            world.start(node);
            let phase = world.io.between(0..100);
            world.io.after(phase, Event::Tick(node));
            if let Node::Host(index) = node {
                world.io.after(phase + TICK / 2, Event::Work(index));
            }
        }
        world.io.after(WARM_UP, Event::Clients);
        if !is_drill {
            world.io.after(WARM_UP * 2, Event::Fault);
        }
        world
    }

    /// Runs until the cluster has converged, or something has gone wrong.
    pub fn run(mut self) -> (Tally, Result<(), String>) {
        let verdict = match self.scenario {
            Scenario::Traffic => self.run_traffic(),
            Scenario::Scarcity => self.run_scarcity(),
            _ => self.converge(),
        };
        let seconds = self.io.now.as_secs();
        self.io.oracle.tally.counts.insert("simulated seconds", seconds);
        let at = self.io.now.as_secs_f64();
        (self.io.oracle.tally, verdict.map_err(|problem| format!("at {at:.3} s, {problem}")))
    }

    fn converge(&mut self) -> Result<(), String> {
        let (mut progressed, mut only_hogs_left) = ((CALM, 0), CALM);
        loop {
            let event = self.io.next_event();
            let judge = matches!(event, Event::Clients) && self.io.now > CALM;
            self.handle(event);
            if let Some(violation) = self.io.oracle.violation.take() {
                break Err(violation);
            }
            let finished = self.io.oracle.ledger.counts().succeeded;
            if finished > progressed.1 {
                progressed = (self.io.now.max(CALM), finished);
            }
            if !judge {
                continue;
            }
            let lack = match self
                .check_converged(Machine::runs_hog)
                .and_then(|()| self.check_scenario())
            {
                Err(lack) => lack,
                Ok(()) => match self.check_converged(Machine::does_harm) {
                    Ok(()) => break self.check_end(),
                    Err(lack) => {
                        only_hogs_left = self.io.now;
                        lack
                    }
                },
            };
            let latest = progressed.0 + HOG_PATIENCE;
            if self.io.now > only_hogs_left.clamp(progressed.0, latest) + PATIENCE {
                break Err(format!("no convergence: {lack}"));
            }
        }
    }

    fn check_scenario(&self) -> Result<(), String> {
        match self.scenario {
            Scenario::Promises | Scenario::Arrays | Scenario::Traffic | Scenario::Scarcity => {
                Ok(())
            }
            Scenario::Volumes => self.check_database(),
            Scenario::Recovery => self.check_recovered(),
        }
    }

    /// The server that leads under the highest ballot.
    pub fn leader(&self) -> Option<usize> {
        let ballot =
            |index: usize| Some((self.servers[index].running.as_ref()?.raft.leading()?, index));
        (0..self.servers.len()).filter_map(ballot).max().map(|(_, index)| index)
    }

    /// Starts a node that is down.
    pub fn start(&mut self, node: Node) {
        let (io, size) = (&mut self.io, self.servers.len());
        match node {
            Node::Server(index) => {
                let ServerSlot { running, disk, clock, .. } = &mut self.servers[index];
                running.get_or_insert_with(|| {
                    Server::start(io, index, size, std::mem::take(disk), *clock)
                });
            }
            Node::Relay(index) => {
                self.relays[index].get_or_insert_with(|| Relay::new(io, index, size));
            }
            Node::Host(index) => {
                self.agents[index]
                    .get_or_insert_with(|| Agent::start(io, &mut self.machines[index]));
            }
        }
    }

    pub fn handle(&mut self, event: Event) {
        let node = match event {
            Event::Tick(node) | Event::Packet { to: node, .. } => Some(node),
            Event::Request { server, .. } => Some(Node::Server(server)),
            _ => None,
        };
        if node.and_then(|node| self.paused.get(&node)).is_some_and(|&until| until > self.io.now) {
            return self.hold(event);
        }
        match event {
            Event::Tick(node) => self.tick(node),
            Event::Packet { from, to, packet } => self.deliver(from, to, packet),
            Event::Request { attempt, .. } if !self.io.oracle.knows(attempt.key) => {}
            Event::Request { server, attempt } => match &mut self.servers[server].running {
                Some(server) => server.request(&mut self.io, attempt),
                None => self.io.oracle.reply(&attempt, Reply::Unavailable),
            },
            Event::Work(index) => {
                self.io.oracle.write_volumes(&mut self.machines);
                self.machines[index].work(&mut self.io);
                self.io.after(TICK, Event::Work(index));
            }
            Event::Clients => self.run_clients(),
            Event::Fault if self.io.now < CALM => {
                self.inject();
                let gap = self.io.between(0..self.fault_gap_ms);
                self.io.after(gap, Event::Fault);
            }
            Event::Fault => {}
            Event::Repair(repair) => self.repair(repair),
        }
    }

    /// Keeps an event for a paused node. Its timer is looked at again soon, in case it is restarted.
    fn hold(&mut self, event: Event) {
        let delay = match event {
            Event::Packet { to: node, .. } => self.paused[&node] - self.io.now,
            _ => TICK,
        };
        self.io.after(delay, event);
    }

    fn run_clients(&mut self) {
        let busy = self.io.now < CALM;
        match self.scenario {
            Scenario::Promises | Scenario::Arrays | Scenario::Traffic | Scenario::Scarcity => {}
            Scenario::Volumes => self.operate(busy),
            Scenario::Recovery => self.drill(),
        }
        let invents = busy && matches!(self.scenario, Scenario::Promises | Scenario::Arrays);
        for attempt in self.clients.turn(&mut self.io, self.machines.len(), invents) {
            // Any server takes a write, and forwards it to whichever it last heard leading.
            let entry = self.io.random.random_range(0..self.servers.len());
            let raft = self.servers[entry].running.as_ref().map(|server| &server.raft);
            let contact =
                raft.filter(|raft| raft.leading().is_none()).and_then(|raft| raft.contact);
            let server = contact.map_or(entry, |(_, leader)| leader);
            self.io.trace(|| format!("write {} goes to server {server}", attempt.key.id));
            let delay = self.io.between(0..100);
            self.io.after(delay, Event::Request { server, attempt });
        }
        self.io.after(CLIENT_INTERVAL, Event::Clients);
    }

    fn tick(&mut self, node: Node) {
        let io = &mut self.io;
        io.after(
            if matches!(node, Node::Host(_)) { TICK } else { BEACON_INTERVAL },
            Event::Tick(node),
        );
        match node {
            Node::Server(index) => self.tick_server(index),
            Node::Relay(index) => self.relays[index].iter_mut().for_each(|relay| relay.tick(io)),
            Node::Host(index) => {
                self.agents[index]
                    .iter_mut()
                    .for_each(|agent| agent.tick(io, &mut self.machines[index]));
            }
        }
    }

    fn tick_server(&mut self, index: usize) {
        let slot = &mut self.servers[index];
        let Some(server) = &mut slot.running else { return };
        server.tick(&mut self.io);
        slot.damaged &= !server.raft.gate.is_caught_up();
    }

    fn deliver(&mut self, from: Node, to: Node, packet: Packet) {
        let io = &mut self.io;
        match to {
            Node::Server(index) if let Some(server) = &mut self.servers[index].running => {
                server.handle(io, from, packet)
            }
            Node::Relay(index) if let Some(relay) = &mut self.relays[index] => {
                relay.handle(io, from, packet)
            }
            Node::Host(index) if let Some(agent) = &mut self.agents[index] => {
                agent.handle(io, &mut self.machines[index], from, packet);
                if agent.fenced {
                    // The operator who forgot the host reinstalls it.
                    self.clients.enrol(index);
                    self.machines[index].reboot(io, true);
                    self.agents[index] = Some(Agent::start(io, &mut self.machines[index]));
                }
            }
            _ => {}
        }
    }
}
