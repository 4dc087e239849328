//! Two servers, two relays and some hosts, on links that lose messages.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_directory::{Contents, Directory, Stamp, Update};
use tailbound_model::{JobKey, Mono, TaskId};
use tailbound_wire::{Callee, Endpoint};

const HOSTS: usize = 6;

fn job() -> JobKey {
    "shop".parse().unwrap()
}

fn callee(tasks: impl IntoIterator<Item = u64>) -> Callee {
    let (host, address) = ("host".parse().unwrap(), String::from("10.0.0.1"));
    let template = Endpoint { task: TaskId(0), host, address, port: 1, router_port: 2 };
    let endpoints =
        tasks.into_iter().map(|task| Endpoint { task: TaskId(task), ..template.clone() });
    Callee { endpoints: endpoints.collect(), ..Callee::default() }
}

#[derive(Default)]
struct Cell {
    now: Mono,
    stamp: Stamp,
    servers: [Directory<usize>; 2],
    relays: [Directory<usize>; 2],
    /// With the relay that each is attached to.
    hosts: [(Directory<()>, usize); HOSTS],
    /// The endpoints named in what was sent to relays, and to hosts.
    sent: (usize, usize),
}

impl Cell {
    fn new() -> Self {
        let mut cell = Self::default();
        for (number, (host, relay)) in cell.hosts.iter_mut().enumerate() {
            host.handle_wants((), [(job(), None)].into());
            *relay = number % 2;
        }
        cell
    }

    /// The leader, which is the server of the term's parity, has `truth`.
    fn step(&mut self, truth: &Callee, arrives: &mut impl FnMut() -> bool) {
        self.now = self.now + Duration::from_millis(50);
        for (number, (host, relay)) in self.hosts.iter_mut().enumerate() {
            if let Some(wants) = host.poll_wants(self.now).filter(|_| arrives()) {
                self.relays[*relay].handle_wants(number, wants);
            }
        }
        for (number, relay) in self.relays.iter_mut().enumerate() {
            if let Some(more) = relay.poll_more_wants() {
                let reached = self.servers.iter_mut().filter(|_| arrives());
                reached.for_each(|server| server.handle_more_wants(number, more.clone()));
            }
            let Some(wants) = relay.poll_wants(self.now) else { continue };
            let reached = self.servers.iter_mut().filter(|_| arrives());
            reached.for_each(|server| server.handle_wants(number, wants.clone()));
        }
        self.stamp.count += 1;
        let leader = &mut self.servers[self.stamp.term as usize % 2];
        let sign = |_: &_| Ok::<_, Infallible>(Bytes::new());
        let Ok(()) = leader.publish(&job(), (self.stamp, truth.clone().into()), sign);
        leader.poll_updates(|relay, update| {
            self.sent.0 += update.size();
            arrives().then(|| self.relays[relay].handle_update(&update));
            true
        });
        for relay in &mut self.relays {
            relay.poll_updates(|host, update| {
                self.sent.1 += update.size();
                arrives() && (self.hosts[host].0.handle_update(&update), true).1
            });
        }
    }

    fn agrees_with(&self, truth: &Callee) -> bool {
        let held = |host: &Directory<()>| host.contents(&job()).map(|it| it.decode().unwrap());
        self.hosts.iter().all(|(host, _)| held(host).as_ref() == Some(truth))
    }
}

#[test]
fn a_change_goes_once_to_each_relay_and_names_only_what_changed() {
    let mut cell = Cell::new();
    cell.step(&callee(0..100), &mut || true);
    assert!(cell.agrees_with(&callee(0..100)));
    assert_eq!(std::mem::take(&mut cell.sent), (2 * 100, HOSTS * 100));
    cell.step(&callee(1..101), &mut || true);
    assert!(cell.agrees_with(&callee(1..101)));
    assert_eq!(cell.sent, (2 * 2, HOSTS * 2));
}

#[test]
fn a_relay_names_only_its_new_jobs_until_it_repeats_them_all() {
    let wants = |names: &[&str]| names.iter().map(|it| (it.parse().unwrap(), None)).collect();
    let (mut relay, now) = (Directory::default(), Mono(0));
    relay.handle_wants(1, wants(&["a", "b"]));
    assert_eq!(relay.poll_more_wants(), Some(wants(&["a", "b"])));
    relay.handle_wants(2, wants(&["b", "c"]));
    relay.handle_wants(1, wants(&[]));
    assert_eq!((relay.poll_more_wants(), relay.poll_wants(now)), (Some(wants(&["c"])), None));
    assert_eq!(relay.poll_wants(now + Duration::from_secs(5)), Some(wants(&["b", "c"])));
}

#[test]
fn hosts_catch_up_after_losses_restarts_and_changes_of_leader() {
    for seed in 0..200 {
        let (mut cell, mut random) = (Cell::new(), SmallRng::seed_from_u64(seed));
        let mut truth = callee([]);
        for _ in 0..100 {
            let (host, relay) = (random.random_range(0..HOSTS), random.random_range(0..2));
            match random.random_range(0..8) {
                0 => cell.stamp = Stamp { term: cell.stamp.term + 1, ..Stamp::default() },
                1 => cell.relays[relay] = Directory::default(),
                2 => {
                    let left = std::mem::replace(&mut cell.hosts[host].1, relay);
                    cell.relays[left].handle_wants(host, [].into());
                    cell.hosts[host].0.handle_attached();
                }
                // So few that the same set often returns.
                3..6 => truth = callee((0..3).filter(|_| random.random())),
                _ => {}
            }
            cell.step(&truth, &mut || random.random_bool(0.7));
        }
        (0..110).for_each(|_| cell.step(&truth, &mut || true));
        assert!(cell.agrees_with(&truth), "seed {seed}");
    }
}

#[test]
fn an_update_that_is_old_or_was_altered_changes_nothing() {
    let (mut server, mut host) = (Directory::default(), Directory::default());
    host.handle_wants((), [(job(), None)].into());
    let mut publish = |count, tasks| {
        server.handle_wants((), [(job(), None)].into());
        let edition = (Stamp { count, ..Stamp::default() }, Contents::from(callee(tasks)));
        let Ok(()) = server.publish(&job(), edition, |_| Ok::<_, Infallible>(Bytes::new()));
        let mut sent = None;
        server.poll_updates(|(), update| sent.replace(update).is_none());
        Arc::unwrap_or_clone(sent.unwrap())
    };
    let [first, second, third]: [Update; 3] =
        [publish(1, 0..1), publish(2, 0..2), publish(3, 0..3)];
    assert!(host.handle_update(&second) && !host.handle_update(&first));
    let mut altered = first;
    altered.edition = third.edition;
    assert!(!host.handle_update(&altered));
    assert_eq!(host.contents(&job()).unwrap().decode().unwrap(), callee(0..2));
}
