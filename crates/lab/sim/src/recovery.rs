//! The scenario in which one large failure strikes a settled cluster, and its recovery is timed.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rand::seq::IndexedRandom;
use tailbound_ledger::{Job, Task};
use tailbound_model::{JobId, TaskId};
use tailbound_wire::{CallCounts, CallReport, CallStats, Caller, CallerId, Reach};

use crate::{
    clients::submit,
    faults::Repair,
    host::host_name,
    network::{Event, Node, Time, millis},
    world::{RELAYS, World},
};

pub const HOSTS: usize = 9;
/// Every host has been measured by then.
const SUBMITS: Time = millis(8000);
/// The services have rolled out by then.
const STRIKES: Time = millis(20_000);
/// Outlasts the time after which hosts are given up.
const LONG: Duration = millis(40_000);
/// Does not.
const BRIEF: Duration = millis(10_000);
/// The hosts of a whole fleet dial again over this many milliseconds.
const REDIALS: Range<u64> = 0..3000;
/// A dead host's endpoints are gone after this.
const WITHDRAWAL: Duration = millis(3000);
const LEADERS_DIE_EVERY: Duration = millis(7000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disaster {
    /// A third of the hosts lose power, with the leader and a relay.
    Zone,
    /// A host loses power, and then one leader after another.
    Leaders,
    /// A host is briefly cut off from everything, its callers included.
    Unreachable,
    /// Most hosts are cut off from the relays, and serve on.
    Relays,
    /// All hosts are, and then come back one by one.
    Everyone,
}

impl Disaster {
    /// How many hosts it takes, and for how long.
    fn extent(self) -> (usize, Duration) {
        match self {
            Self::Zone => (HOSTS / 3, LONG),
            Self::Leaders => (1, LONG),
            Self::Unreachable => (1, BRIEF),
            Self::Relays => (HOSTS / 2 + 1, LONG),
            Self::Everyone => (HOSTS, BRIEF),
        }
    }

    /// By when every replica of `job` must run on the other hosts.
    fn deadline(self, job: &Job) -> Option<Duration> {
        match self {
            Self::Unreachable | Self::Relays if job.spec().stops_first() => None,
            Self::Everyone => None,
            Self::Unreachable => Some(millis(5000)),
            Self::Zone | Self::Leaders | Self::Relays => Some(millis(25_000)),
        }
    }
}

/// A disaster under way.
pub struct Drill {
    disaster: Disaster,
    began: Time,
    last_leader_died: Time,
    /// The tasks that ran when it began.
    tasks: BTreeSet<TaskId>,
}

impl World {
    /// Submits the services, strikes once, and checks each deadline.
    pub fn drill(&mut self) {
        let now = self.io.now;
        if now < SUBMITS {
            return;
        } else if now < STRIKES {
            return self.submit_services();
        }
        self.check_listings();
        let Some(Drill { disaster, began, last_leader_died, .. }) = &mut self.drill else {
            return self.strike();
        };
        let (disaster, lasted) = (*disaster, now - *began);
        if lasted >= disaster.extent().1 {
            return;
        }
        if disaster == Disaster::Leaders && now >= *last_leader_died + LEADERS_DIE_EVERY {
            *last_leader_died = now;
            self.leader().into_iter().for_each(|it| self.power_off(Node::Server(it), millis(1000)));
        }
        if disaster == Disaster::Unreachable {
            self.report_failed_calls();
        }
        self.check_deadlines(disaster, lasted);
    }

    fn submit_services(&mut self) {
        let promise = "promise = 'p99 under 25 ms at 450 rps'";
        for (name, class) in [("web", promise), ("cache", "class = 'reserved'")] {
            if self.io.oracle.ledger.job_named(name).is_none() && self.clients.are_answered() {
                let fields = format!("{class}\nreplicas = {HOSTS}\ncpu = 1\nmemory = '256MiB'");
                self.clients.send(submit(name, "'serve'", &fields));
            }
        }
    }

    fn strike(&mut self) {
        let all = [
            Disaster::Zone,
            Disaster::Leaders,
            Disaster::Unreachable,
            Disaster::Relays,
            Disaster::Everyone,
        ];
        let disaster = *all.choose(&mut self.io.random).expect("there are disasters");
        self.io.trace(|| format!("disaster: {disaster:?}"));
        let (hosts, length) = disaster.extent();
        let mut victims = Vec::from_iter((0..hosts).map(Node::Host));
        if disaster == Disaster::Zone {
            victims.extend(self.leader().map(Node::Server).into_iter().chain([Node::Relay(0)]));
        }
        if matches!(disaster, Disaster::Zone | Disaster::Leaders) {
            victims.into_iter().for_each(|node| self.power_off(node, length));
        } else {
            let links =
                |host| (0..RELAYS).map(Node::Relay).flat_map(move |it| [(host, it), (it, host)]);
            for cuts in victims.into_iter().map(|host| Vec::from_iter(links(host))) {
                let is_late = disaster == Disaster::Everyone;
                let redial = if is_late { self.io.between(REDIALS) } else { Duration::ZERO };
                self.io.cuts.extend(cuts.iter().copied());
                self.io.after(length + redial, Event::Repair(Repair::Reconnect(cuts)));
            }
        }
        let (began, tasks) = (self.io.now, self.tasks().map(|task| task.id).collect());
        self.drill = Some(Drill { disaster, began, last_leader_died: began, tasks });
    }

    fn tasks(&self) -> impl Iterator<Item = &Task> {
        self.io.oracle.ledger.hosts_after("").flat_map(|host| host.tasks.values().map(|it| &**it))
    }

    pub fn power_off(&mut self, node: Node, length: Duration) {
        self.io.after(length, Event::Repair(Repair::Restart(node)));
        match node {
            Node::Server(index) => self.servers[index].halt(),
            Node::Relay(index) => self.relays[index] = None,
            Node::Host(index) => {
                self.agents[index] = None;
                self.machines[index].reboot(&mut self.io, false);
            }
        }
    }

    /// Routers are not simulated, so each server is handed what one would say of the first host.
    fn report_failed_calls(&mut self) {
        let host = self.io.oracle.ledger.host_named(host_name(0).as_str());
        let counts = CallCounts { requests: 1, failed: 1, ..CallCounts::default() };
        let stats = CallStats::from(Caller { id: CallerId(1), reach: Reach::Failing, counts });
        let tasks = host.into_iter().flat_map(|host| host.tasks.keys());
        let replicas = tasks.map(|task| (*task, stats.clone())).collect();
        let report = CallReport { replicas, ..CallReport::default() };
        for server in self.servers.iter_mut().filter_map(|slot| slot.running.as_mut()) {
            server.view.fleet.observe_calls(&report, server.view.clock.mono(self.io.now));
        }
    }

    /// A host that was spared keeps its endpoints, and so do all if all are silent. A dead one loses them.
    fn check_listings(&mut self) {
        let Some(Drill { disaster, began, .. }) = self.drill else { return };
        let lasted = self.io.now - began;
        let (struck, length) = disaster.extent();
        let servers = self.servers.iter().filter_map(|slot| slot.running.as_ref());
        for (host, is_listed) in Vec::from_iter(servers.flat_map(|it| it.listings(&self.io))) {
            let is_spared = (struck..HOSTS).any(|index| host_name(index) == host);
            let (is_due, what) = match disaster {
                _ if is_spared => (true, "endpoints: of spared hosts"),
                Disaster::Everyone => (true, "endpoints: in a silence of all hosts"),
                Disaster::Relays => continue,
                _ if (WITHDRAWAL..length).contains(&lasted) => (false, "endpoints: of dead hosts"),
                _ => continue,
            };
            self.io.oracle.require(is_listed == is_due, || {
                let state = if is_listed { "listed" } else { "withdrawn" };
                format!("endpoints: a replica on {host} is {state} {lasted:.1?} after {disaster:?}")
            });
            self.io.oracle.tally.count(what);
        }
    }

    fn check_deadlines(&mut self, disaster: Disaster, lasted: Duration) {
        let (ledger, spared) =
            (self.io.oracle.ledger.clone(), &self.machines[disaster.extent().0..]);
        let is_due = |job: &&Job| disaster.deadline(job).is_some_and(|limit| lasted >= limit);
        for job in ledger.tended_from(JobId(0)).filter(is_due) {
            let running = spared.iter().flat_map(|it| it.living()).map(|(_, it)| &it.assignment);
            let places =
                BTreeSet::from_iter(running.filter(|it| it.job == job.id).map(|it| it.index));
            self.io.oracle.require(places.len() >= HOSTS, || {
                format!(
                    "recovery: {} has {} replicas {lasted:.1?} after {disaster:?}",
                    job.name(),
                    places.len()
                )
            });
            self.io.oracle.tally.count(match disaster {
                Disaster::Zone => "recovery: checks after a lost zone",
                Disaster::Leaders => "recovery: checks across leaders",
                Disaster::Unreachable => "recovery: checks after failed calls",
                Disaster::Relays | Disaster::Everyone => "recovery: checks without relays",
            });
        }
    }

    /// Hosts that served on have kept their tasks, and the promise is on every host again.
    pub fn check_recovered(&self) -> Result<(), String> {
        let Drill { disaster, tasks, .. } = self.drill.as_ref().ok_or("nothing has struck")?;
        let web = self.io.oracle.ledger.job_named("web").ok_or("web was not admitted")?;
        if matches!(disaster, Disaster::Unreachable | Disaster::Relays | Disaster::Everyone)
            && let Some(task) = web.live.keys().find(|task| !tasks.contains(task))
        {
            return Err(format!("task {task} has replaced one that was serving"));
        }
        match BTreeSet::from_iter(web.live.values()).len() {
            HOSTS => Ok(()),
            hosts => Err(format!("web is on only {hosts} hosts")),
        }
    }
}
