//! Uneven clients call a service through gateways, routers and directly, while nodes fail. Every report must hold
//! the clients' own misses between its bounds.

use std::{ops::Range, time::Duration};

use rand::RngExt;
use tailbound_feed::{FleetTime, HostFeed, JobWindow, RouterReport, Window, called};
use tailbound_model::Quantile;
use tailbound_sketch::{Bounds, Gap, Seen};

use crate::fleet::{EPOCH, Fleet, JOB, RELAYS, name, requests, wall};

const SEEDS: u64 = 60;
const SECONDS: u64 = 240;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Replica,
    Router,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Up,
    Dead,
    /// A gateway that refuses clients, and waits for a long request.
    Draining,
}

struct World {
    fleet: Fleet,
    /// Each host's part, its own clients' requests in a quiet second, and its state.
    nodes: Vec<(Kind, u64, State)>,
    /// The clients' requests and misses in each second.
    truth: Vec<(u64, u64)>,
    /// Those of the requests that proxies took.
    proxied: u64,
}

impl World {
    fn new(seed: u64, kinds: &[Kind]) -> Self {
        let mut fleet = Fleet::new(seed, kinds.len());
        let mut rate = || [0, 0, 1, 2, 10, 200][fleet.random.random_range(0..6)];
        let nodes = Vec::from_iter(kinds.iter().map(|kind| (*kind, rate(), State::Up)));
        let mut world = Self { fleet, nodes, truth: Vec::new(), proxied: 0 };
        (0..kinds.len()).for_each(|index| world.start(index));
        (0..RELAYS).for_each(|relay| world.fleet.restart_relay(relay));
        world
    }

    fn start(&mut self, index: usize) {
        let (kind, mut host) = (self.nodes[index].0, self.fleet.new_host(index));
        if kind == Kind::Gateway {
            host.hello.host = name(format!("gateway-{index}")).of_gateway().unwrap();
            host.hello.alive = None;
            let now = self.fleet.now;
            host.feed = HostFeed::new(host.hello.clone(), FleetTime::at(now, wall(now, 0)));
        }
        if kind != Kind::Replica {
            self.fleet.lives[index] = 0..0;
        }
        host.relay = self.fleet.hosts[index].relay;
        (self.fleet.hosts[index], self.nodes[index].2) = (host, State::Up);
    }

    fn fail(&mut self, index: usize, state: State) {
        self.nodes[index].2 = state;
        match state {
            State::Draining => self.fleet.hosts[index].feed.handle_closed(self.fleet.now),
            _ => self.fleet.hosts[index].reachable = false,
        }
    }

    /// Every client sends `load` times its quiet rate. Proxies avoid dead replicas, and direct clients do not.
    fn run(&mut self, seconds: u64, load: u64) {
        for _ in 0..seconds {
            self.fleet.run(750);
            let is_up = |index: &usize| matches!(self.nodes[*index], (Kind::Replica, _, State::Up));
            let replicas = Vec::from_iter((0..self.nodes.len()).filter(is_up));
            let (mut served, mut truth) = (vec![(0, 0); self.nodes.len()], (0, 0));
            self.fleet.run(250);
            let now = self.fleet.now;
            for (index, &(kind, rate, state)) in self.nodes.iter().enumerate() {
                let sent = self.fleet.random.random_range(rate * load * 9 / 10..=rate * load);
                let taken = if state == State::Up { sent } else { 0 };
                let late = u64::from(taken > 100 && self.fleet.random.random_bool(0.1));
                truth = (truth.0 + sent, truth.1 + sent - taken + late);
                let to =
                    if kind == Kind::Replica { index } else { replicas[index % replicas.len()] };
                served[to] = (served[to].0 + taken, served[to].1 + late);
                if kind != Kind::Replica && state != State::Dead {
                    let window = (now - Duration::from_millis(500), JOB, requests(taken, late));
                    let (jobs, windows) =
                        (vec![JOB], Vec::from_iter((taken > 0).then_some(window)));
                    let report =
                        RouterReport { at: now, through: now, jobs, windows, ..Default::default() };
                    self.fleet.hosts[index].feed.push_calls(now, 1, Some(report));
                    self.proxied += taken;
                }
            }
            self.truth.push(truth);
            let second = self.fleet.second() - 1;
            for (index, (kind, ..)) in
                self.nodes.iter().enumerate().filter(|it| it.1.2 != State::Dead)
            {
                let own =
                    JobWindow::of_spans(JOB, second, requests(served[index].0, served[index].1));
                let windows = Vec::from_iter((*kind == Kind::Replica).then_some(own));
                self.fleet.hosts[index].feed.push_sketches(now, Some(second), windows);
            }
        }
    }

    /// What the hosts saw of some seconds from the start, and what the callers did.
    fn report(&self, seconds: &Range<u64>) -> [Window; 2] {
        let (history, seconds) = (&self.fleet.history, EPOCH + seconds.start..EPOCH + seconds.end);
        let account = history.manifest.account(seconds.clone(), None, history).unwrap();
        assert_eq!(account.seconds, seconds);
        [JOB, called(JOB)]
            .map(|job| account.services.iter().find(|it| it.0 == job).unwrap().2.clone())
    }

    /// The clients' requests and misses.
    fn truth(&self, seconds: &Range<u64>) -> (u64, u64) {
        let each = self.truth[seconds.start as usize..seconds.end as usize].iter();
        each.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    }
}

fn bounds([hosts, callers]: &[Window; 2]) -> Option<Bounds> {
    Bounds::of(hosts.seen(), Some(callers.seen()), false)
}

/// As release 0.6 had it, with every task and proxy at an equal share of the mean traffic.
fn bounds_by_equal_shares([hosts, callers]: &[Window; 2]) -> Option<Bounds> {
    let gap = |it: &Window| [Gap { seconds: (1.0 - it.coverage) * it.seconds as f64, peak: 0 }];
    let callers = Seen { gaps: &gap(callers), ..callers.seen() };
    Bounds::of(Seen { gaps: &gap(hosts), ..hosts.seen() }, Some(callers), false)
}

/// A run of two faults, of which each may come at a day's peak, and the periods to ask about.
fn faulty(seed: u64) -> (World, Vec<Range<u64>>) {
    let counts =
        [(Kind::Replica, 2 + seed % 5), (Kind::Gateway, 1 + seed % 2), (Kind::Router, seed % 7)];
    let kinds = counts.into_iter().flat_map(|(kind, count)| vec![kind; count as usize]);
    let mut world = World::new(seed, &Vec::from_iter(kinds));
    let mut periods = vec![Range { start: 5, end: SECONDS }];
    for _ in 0..2 {
        let random = &mut world.fleet.random;
        let (load, length) = ([1, 1, 8][random.random_range(0..3)], random.random_range(2..50));
        let (victim, is_orderly) =
            (random.random_range(0..world.nodes.len()), random.random_bool(0.5));
        let (relay, is_gateway) =
            (random.random_range(0..RELAYS), world.nodes[victim].0 == Kind::Gateway);
        world.run(30, 1);
        world.fleet.restart_relay(relay);
        world.run(20, 1);
        world.run(4, load);
        let began = world.truth.len() as u64;
        world.fail(victim, if is_orderly && is_gateway { State::Draining } else { State::Dead });
        world.run(length, load);
        world.start(victim);
        world.run(4, load);
        let end = began + length;
        periods.extend([
            began - 40..end + 4,
            began..end,
            end - 1..end,
            began + length / 2..end + 2,
        ]);
    }
    world.run(SECONDS + 10 - world.truth.len() as u64, 1);
    (world, periods)
}

#[test]
fn the_clients_misses_lie_between_every_reports_bounds() {
    let (mut verdicts, mut wrong_by_equal_shares) = (Vec::new(), 0);
    for seed in 0..SEEDS {
        let (world, periods) = faulty(seed);
        for period in periods {
            let (report, (sent, missed)) = (world.report(&period), world.truth(&period));
            let Some(bounds) = bounds(&report) else { continue };
            let at = format!("seed {seed}, {period:?}: {missed} of {sent}, and {bounds:?}");
            assert!((bounds.least..=bounds.most).contains(&missed), "{at}");
            assert!(bounds.kept() != Some(true) || !Quantile::P99.is_over(missed, sent), "{at}");
            let busiest = world.truth.iter().map(|it| it.0).max().unwrap().max(1);
            assert!(bounds.most <= 3 * busiest * (period.end - period.start), "{at}");
            verdicts.push(bounds.kept());
            wrong_by_equal_shares +=
                u32::from(bounds_by_equal_shares(&report).unwrap().most < missed);
        }
    }
    assert!(verdicts.len() as u64 > 8 * SEEDS && verdicts.contains(&None));
    assert!(wrong_by_equal_shares > 20, "the traffic is too even: {wrong_by_equal_shares}");
}

#[test]
fn a_silent_one_of_many_equal_replicas_counts_for_little_more_than_its_share() {
    let mut world = World::new(1, &[&[Kind::Replica; 40][..], &[Kind::Gateway]].concat());
    world.nodes.iter_mut().for_each(|node| node.1 = if node.0 == Kind::Replica { 50 } else { 0 });
    world.run(30, 1);
    world.fail(3, State::Dead);
    world.run(10, 1);
    world.start(3);
    world.run(120, 1);
    let (bounds, (_, missed)) = (bounds(&world.report(&(5..150))).unwrap(), world.truth(&(5..150)));
    assert!((missed..3 * missed).contains(&bounds.most), "{missed}: {bounds:?}");
    assert_eq!(bounds.kept(), Some(true));
}

#[test]
fn a_gateway_resends_what_died_with_its_relay() {
    let mut world = World::new(1, &[Kind::Replica, Kind::Gateway]);
    world.nodes[1].1 = 20;
    world.run(10, 1);
    for _ in 0..3 {
        world.fleet.hosts[1].reachable = false;
        world.run(2, 1);
        world.fleet.hosts[1].reachable = true;
        world.fleet.restart_relay(world.fleet.hosts[1].relay);
        world.run(8, 1);
    }
    world.run(20, 0);
    assert_eq!(world.report(&(0..50))[1].sketch.count(), world.proxied);
    assert_eq!(bounds(&world.report(&(5..50))).unwrap().kept(), Some(true));
}

#[test]
fn a_gateway_that_drains_lowers_the_coverage_unless_its_clients_had_left_it() {
    let covered = |idle_seconds| {
        let mut world = World::new(1, &[Kind::Replica, Kind::Gateway]);
        world.nodes[1].1 = 20;
        world.run(20 - idle_seconds, 1);
        world.run(idle_seconds, 0);
        world.fail(1, State::Draining);
        world.run(20, 0);
        world.report(&(10..30))[1].coverage
    };
    assert_eq!([0, 3].map(covered), [0.5, 1.0]);
}
