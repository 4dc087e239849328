//! The scenario with volumes: an operator who moves a database about, and restores old backups.
//!
//! The operator is careless wherever Tailbound promises to notice. Copies are stale, broken or absent,
//! and `--unused` comes at any time. Only what rests on an operator's word is done truthfully:
//! `--unverified`, and the choice of a copy.

use rand::{RngExt, seq::IndexedRandom};
use tailbound_gate::Ballot;
use tailbound_ledger::{AccessChange, Volume, VolumeOrder, VolumeRole};
use tailbound_model::{HostName, JobKey, Version};
use tailbound_planner::Request;
use tailbound_wire::VolumeId;

use crate::{
    clients::submit,
    faults::Repair,
    host::{host_name, volumes::Folder},
    network::{Event, Node, START_SECOND},
    server::raft::{Disk, Record},
    world::World,
};

const REPLICAS: u32 = 2;

fn job() -> JobKey {
    "db".parse().expect("the name is valid")
}

fn apply(version: u32) -> Request {
    let fields = format!("volumes = ['data']\nreplicas = {REPLICAS}\nenv.VERSION = '{version}'");
    submit("db", "'serve'", &fields)
}

fn order(order: VolumeOrder) -> Request {
    Request::Volumes { job: job(), order }
}

fn move_to(replica: u32, host: usize, serial: Option<u64>, unverified: bool) -> Request {
    order(VolumeOrder::Move { replica, to: host_name(host), serial, unverified })
}

impl World {
    /// Does one thing, once the last was answered. When no longer `busy`, it only repairs.
    pub fn operate(&mut self, busy: bool) {
        if !self.clients.are_answered() {
            return;
        }
        let replica = self.io.random.random_range(0..REPLICAS);
        let is_stopped = self.io.oracle.ledger.job_named("db").is_none_or(|job| job.stopped);
        let request = match self.io.random.random_range(0..100) {
            0..3 if busy => return self.restore(),
            0..70 if self.io.oracle.ledger.awaits_resume() => self.end_search(replica),
            _ if !busy && is_stopped => Some(apply(0)),
            _ if !busy => self.repair_move(replica),
            0..20 => Some(order(VolumeOrder::Remove { replica: None, unused: true })),
            20..35 => self.repair_move(replica),
            35..70 if is_stopped => self.take_along(replica),
            _ if is_stopped => Some(apply(self.io.random.random_range(0..2))),
            35..50 => self.take_along(replica),
            50..70 => Some(Request::Stop { job: job() }),
            70..75 => Some(Request::Restart { job: job() }),
            75..78 => Some(Request::Rollback { job: job(), to: None }),
            _ => None,
        };
        if let Some(request) = request {
            self.io.trace(|| format!("the operator sends {:.200}", format!("{request:?}")));
            self.clients.send(request);
        }
    }

    /// Each entry that `volume list` has for a replica, with its machine and the folder in its path.
    fn listed(&self, replica: u32) -> impl Iterator<Item = (&Volume, usize, VolumeId)> {
        let ledger = &self.io.oracle.ledger;
        ledger.volumes_from(None).filter(move |it| it.id.replica == replica).filter_map(|it| {
            let machine =
                (0..self.machines.len()).find(|n| host_name(*n) == *ledger.host(it.host).name())?;
            Some((it, machine, ledger.volume_path(it)?.rsplit('/').next()?.parse().ok()?))
        })
    }

    fn home(&self, replica: u32) -> Option<(usize, VolumeId)> {
        let home = self.listed(replica).find(|it| it.0.role() == VolumeRole::Home);
        home.map(|(_, machine, name)| (machine, name))
    }

    fn folder(&self, machine: usize, name: &VolumeId) -> Option<&Folder> {
        self.machines[machine].disk.as_ref()?.get(name)
    }

    fn has_latest(&self, machine: usize, name: &VolumeId) -> bool {
        self.folder(machine, name).is_some_and(|it| self.io.oracle.is_latest((name, it)))
    }

    /// Whether the job is stopped, and every host knows it.
    fn is_quiet(&self) -> bool {
        let ledger = &self.io.oracle.ledger;
        ledger.job_named("db").is_none_or(|job| job.stopped && job.live.is_empty())
            && self.machines.iter().all(|machine| machine.memos.is_empty())
    }

    /// Puts a copy on a machine, unless that would overwrite the latest data.
    fn put(&mut self, (to, name): (usize, VolumeId), copy: Folder) {
        if !self.has_latest(to, &name) {
            self.io.trace(|| format!("{name} is copied to host {to} with write {:?}", copy.data));
            let disk = self.machines[to].disk.get_or_insert_default();
            disk.insert(name, Folder { is_original: false, ..copy });
        }
    }

    /// Copies a home to another host, well or badly and whether or not it is in use, and orders the move.
    fn take_along(&mut self, replica: u32) -> Option<Request> {
        let (from, name) = self.home(replica)?;
        let to = (from + self.io.random.random_range(1..self.machines.len())) % self.machines.len();
        let mut copy = self.folder(from, &name)?.clone();
        let roll = self.io.random.random_range(0..10);
        copy.data = copy.data.filter(|_| roll != 0);
        if roll > 2 || roll == 0 {
            self.put((to, name.clone()), copy);
        }
        let waives = roll == 9 && self.is_quiet() && self.has_latest(to, &name);
        self.io.oracle.tally.count(if waives {
            "volumes: unverified moves"
        } else {
            "volumes: moves"
        });
        Some(move_to(replica, to, None, waives))
    }

    /// Gives a replica that does not run its latest data where it is meant to start.
    fn repair_move(&mut self, replica: u32) -> Option<Request> {
        let (home, name) = self.home(replica).filter(|_| !self.io.oracle.ledger.awaits_resume())?;
        let used = self.machines.iter().flat_map(|machine| machine.volumes_in_use());
        if used.map(|(_, id)| id.replica).any(|used| used == replica) {
            return None;
        }
        let mut folders = self.machines.iter().flat_map(|machine| machine.disk.iter().flatten());
        let latest = folders.find(|it| it.0.replica == replica && self.io.oracle.is_latest(*it))?.1;
        self.put((home, name), latest.clone());
        let ledger = &self.io.oracle.ledger;
        let tasks = ledger.assignment(ledger.host_named(host_name(home).as_str())?).tasks;
        let source = tasks
            .into_values()
            .filter(|it| it.index == replica)
            .find_map(|it| it.volume?.source)?;
        matches!(source, tailbound_wire::Source::Unreadable(_))
            .then(|| move_to(replica, home, None, true))
    }

    /// Tries to resume. If a spare may be newer than a home, the operator looks at them, and chooses.
    fn end_search(&mut self, replica: u32) -> Option<Request> {
        if self.io.random.random_bool(0.5) {
            return Some(Request::ResumeVolumes { force: false });
        }
        let latest =
            self.listed(replica).filter(|(_, machine, name)| self.has_latest(*machine, name));
        let (volume, machine, _) = latest.max_by_key(|it| it.0.role() == VolumeRole::Home)?;
        let choice = move_to(replica, machine, Some(volume.id.serial), true);
        let is_home = volume.role() == VolumeRole::Home;
        // A stop is all that can be done early, and even that is no choice of a copy.
        match self.io.oracle.ledger.doubt_of_search()?.starts_with("these spares may be newer") {
            false => None,
            true if !self.is_quiet() => Some(Request::Stop { job: job() }),
            true if is_home && self.are_homes_latest() => {
                Some(Request::ResumeVolumes { force: true })
            }
            true => Some(choice),
        }
    }

    fn are_homes_latest(&self) -> bool {
        let is_latest = |replica| {
            self.home(replica).is_some_and(|(machine, name)| self.has_latest(machine, &name))
        };
        self.io.oracle.written.keys().all(|replica| is_latest(*replica))
    }

    /// Replaces every server with one that holds an earlier state, of this history or of another.
    fn restore(&mut self) {
        let oracle = &mut self.io.oracle;
        let Some(backup) = oracle.states().choose(&mut self.io.random) else { return };
        self.backups.push(backup.ledger.clone());
        self.volume_hosts.extend(oracle.ledger.volume_hosts().map(|host| host.name().clone()));
        let mut ledger = self.backups.choose(&mut self.io.random).expect("there is one").clone();
        let (then, epoch) =
            (ledger.version(), START_SECOND * 1000 + self.io.now.as_millis() as u64);
        ledger.begin_epoch(epoch);
        let hosts: Vec<HostName> = self.volume_hosts.iter().cloned().collect();
        if let Some(step) = ledger.expect_hosts(&hosts, Version::default()) {
            ledger.change_credentials(&AccessChange::Recover(step)).expect("no step is refused");
        }
        // No message of the old servers outranks it.
        let (ballot, length) =
            (Ballot { term: epoch * 1000, candidate: 0 }, then.index as usize + 1);
        oracle.restore(ledger, length, ballot);
        oracle.tally.count("volumes: restores");
        self.io.trace(|| format!("the backup of {then:?} is restored"));
        self.clients.give_up();
        for (index, slot) in self.servers.iter_mut().enumerate() {
            let log = vec![Record { ballot, proposal: None }; length];
            (slot.running, slot.disk, slot.damaged) = (None, Disk { vote: ballot, log }, false);
            let delay = self.io.between(100..2000);
            self.io.after(delay, Event::Repair(Repair::Restart(Node::Server(index))));
        }
    }

    /// Says what keeps the database from running as it was asked to.
    pub fn check_database(&self) -> Result<(), String> {
        let ledger = &self.io.oracle.ledger;
        let running = self.machines.iter().flat_map(|machine| machine.volumes_in_use()).count();
        match ledger.job_named("db").filter(|job| !job.stopped) {
            _ if ledger.awaits_resume() => {
                Err(format!("volumes wait: {:?}", ledger.doubt_of_search()))
            }
            Some(_) if running == REPLICAS as usize => Ok(()),
            _ => Err(format!("{running} replicas of the database run")),
        }
    }
}
