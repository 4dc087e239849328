//! Callers, a coordinator and queueing replicas, on a modelled network.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{JobId, Mono, Quantile, Target, TaskId};
use tailbound_routing::{
    Advice, Ask, Attempt, Balancer, Callers, Candidate, Coordinator, Dispatcher, Ending, GroupKey,
    Letter, Notice, Outcome, Policy, Ticket, Turn,
};
use tailbound_wire::{Callee, Endpoint};

const TARGET: f64 = 0.05;
const SEEDS: Range<u64> = 0..3;

/// Times are in seconds. As it stands, the service can answer 2.5 times its promised rate.
#[derive(Clone, Copy)]
struct World {
    callers: usize,
    /// So many of the callers, which come last, are best-effort.
    best_effort: usize,
    replicas: usize,
    /// How many requests a replica serves at once.
    workers: usize,
    promised: u64,
    sheds: bool,
    /// A request's work, from a uniform draw.
    work: fn(f64) -> f64,
    /// The requests a second at a time, from committed and from best-effort callers.
    traffic: fn(f64) -> [f64; 2],
    /// Multiplies the traffic from 2 s on.
    surge: f64,
    /// Until when a replica that is asked at a time has stopped.
    stall: fn(usize, f64) -> f64,
    /// When callers give up. The replica still does the work.
    deadline: f64,
    one_way: f64,
    loss: f64,
    length: f64,
}

const WORLD: World = World {
    callers: 1,
    best_effort: 0,
    replicas: 2,
    workers: 1,
    promised: 500,
    sheds: true,
    work: |_| 0.0016,
    traffic: |_| [500.0, 0.0],
    surge: 1.0,
    stall: |_, at| at,
    deadline: 2.0,
    one_way: 0.0001,
    loss: 0.0,
    length: 10.0,
};
const CAPACITY: f64 = 1250.0;

/// Each tenth request takes five times as long. The mean is that of [`WORLD`].
fn uneven(draw: f64) -> f64 {
    0.0016 / 1.4 * if draw < 0.1 { 5.0 } else { 1.0 }
}

enum Event {
    Arrive,
    Tell(usize, GroupKey, Notice),
    Advise(usize, GroupKey, Advice),
    StopWaiting(usize, Mono),
    End(usize, Turn, Ticket, Outcome),
}

/// When a request came, whether its caller is best-effort, and its wait unless it was refused.
type Fate = (f64, bool, Option<f64>);

struct Run {
    world: World,
    random: SmallRng,
    now: Mono,
    events: BTreeMap<(Mono, u64), Event>,
    scheduled: u64,
    callers: Vec<(Dispatcher, Balancer<usize>)>,
    coordinators: Coordinator<usize>,
    waiting: BTreeMap<(usize, Mono), Turn>,
    /// When each worker of each replica is free.
    free: Vec<Vec<f64>>,
    fates: Vec<Fate>,
    datagrams: usize,
}

const START: Mono = Mono(1_000_000_000_000);

fn seconds(at: Mono) -> f64 {
    at.since(START).as_secs_f64()
}

fn targets() -> Vec<Target> {
    vec![Target { quantile: Quantile::P99, latency: Duration::from_secs_f64(TARGET) }]
}

impl World {
    fn caller(&self, number: usize, seed: u64) -> (Dispatcher, Balancer<usize>) {
        let endpoints = Vec::from_iter((0..self.replicas).map(|it| Endpoint {
            task: TaskId(it as u64),
            host: format!("host-{it}").parse().unwrap(),
            address: String::new(),
            port: 0,
            router_port: 0,
        }));
        let candidates = endpoints.iter().enumerate();
        let candidates = candidates.map(|(handle, it)| Candidate {
            task: it.task,
            host: it.host.clone(),
            handle,
        });
        let (rate, target) = (Some(self.promised), Some(targets()[0].latency));
        let mut balancer = Balancer::new(seed << 16 | number as u64);
        balancer.update(START, Policy { target, rate, ..Policy::default() }, candidates.collect());
        let are_best_effort = number >= self.callers - self.best_effort;
        let mut dispatcher = Dispatcher::new(Callers { are_best_effort, are_shaped: false });
        let (job, targets, sheds) = (Some(JobId(1)), targets(), self.sheds);
        dispatcher.update(&Callee { job, targets, rate, sheds, endpoints, ..Callee::default() });
        (dispatcher, balancer)
    }

    fn run(&self, seed: u64) -> Run {
        let mut run = Run {
            world: *self,
            random: SmallRng::seed_from_u64(seed),
            now: START,
            events: [((START, 0), Event::Arrive)].into(),
            scheduled: 0,
            callers: (0..self.callers).map(|it| self.caller(it, seed)).collect(),
            coordinators: Coordinator::default(),
            waiting: BTreeMap::new(),
            free: vec![vec![0.0; self.workers]; self.replicas],
            fates: Vec::new(),
            datagrams: 0,
        };
        while let Some(((now, _), event)) = run.events.pop_first() {
            run.now = now;
            run.handle(event);
        }
        run
    }
}

impl Run {
    fn after(&mut self, delay: f64, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + Duration::from_secs_f64(delay), self.scheduled), event);
    }

    fn transmit(&mut self, event: Option<Event>) {
        self.datagrams += usize::from(event.is_some());
        if let Some(event) = event.filter(|_| !self.random.random_bool(self.world.loss)) {
            self.after(self.world.one_way, event);
        }
    }

    fn post(&mut self, caller: usize, letter: Option<Letter>) {
        self.transmit(letter.map(|(_, key, notice)| Event::Tell(caller, key, notice)));
    }

    fn handle(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Arrive => self.arrive(),
            Event::Tell(caller, key, notice) => {
                let advice = self.coordinators.hear(now, caller, key, notice);
                self.transmit(advice.map(|it| Event::Advise(caller, key, it)));
            }
            Event::Advise(caller, key, advice) => {
                self.callers[caller].0.handle_advice(now, key, &advice);
                if let Some(turn) = self.waiting.remove(&(caller, advice.at)) {
                    self.send(caller, turn, Some(advice));
                }
            }
            Event::StopWaiting(caller, at) => {
                if let Some(turn) = self.waiting.remove(&(caller, at)) {
                    self.send(caller, turn, None);
                }
            }
            Event::End(caller, turn, ticket, outcome) => {
                let (dispatcher, balancer) = &mut self.callers[caller];
                if matches!(outcome, Outcome::Answered(_)) {
                    balancer.handle_answer(now, ticket);
                }
                balancer.handle_end(now, ticket, Ending::Cancelled);
                let letter = dispatcher.end(now, &turn, outcome);
                self.post(caller, letter);
            }
        }
    }

    fn arrive(&mut self) {
        let (at, World { callers, best_effort, surge, length, .. }) =
            (seconds(self.now), self.world);
        let rates = (self.world.traffic)(at).map(|it| it * if at < 2.0 { 1.0 } else { surge });
        let (all, committed) = (rates[0] + rates[1], callers - best_effort);
        let pause = -(1.0 - self.random.random::<f64>()).ln() / all;
        if at < length {
            self.after(pause, Event::Arrive);
        }
        let is_committed = self.random.random_bool(rates[0] / all);
        let caller =
            self.random.random_range(if is_committed { 0..committed } else { committed..callers });
        let (dispatcher, balancer) = &mut self.callers[caller];
        let (turn, letter) = dispatcher.begin(self.now, balancer).unwrap();
        self.post(caller, letter);
        match turn.wait {
            Some(wait) => {
                self.after(wait.as_secs_f64(), Event::StopWaiting(caller, turn.at));
                self.waiting.insert((caller, turn.at), turn);
            }
            None => self.send(caller, turn, None),
        }
    }

    fn send(&mut self, caller: usize, mut turn: Turn, advice: Option<Advice>) {
        let (now, came, (dispatcher, balancer)) =
            (self.now, seconds(turn.at), &mut self.callers[caller]);
        let is_best_effort = caller >= self.world.callers - self.world.best_effort;
        let Ok(loads) = dispatcher.decide(now, &mut turn, advice) else {
            let letter = dispatcher.end(now, &turn, Outcome::Void);
            self.fates.push((came, is_best_effort, None));
            return self.post(caller, letter);
        };
        let pick = balancer.pick_by(now, Attempt::First, false, &[], &loads).unwrap();
        let World { one_way, work, stall, deadline, .. } = self.world;
        let free = self.free[pick.handle].iter_mut().min_by(|a, b| a.total_cmp(b)).unwrap();
        *free = stall(pick.handle, free.max(seconds(now) + one_way)) + work(self.random.random());
        let took = *free + one_way - came;
        let end = if took < deadline { Outcome::Answered } else { Outcome::GivenUp };
        let outcome = end(Duration::from_secs_f64(took.min(deadline)));
        self.fates.push((came, is_best_effort, Some(took)));
        self.post(caller, turn.handle_pick(pick.ticket.task));
        let left = came + took.min(deadline) - seconds(now);
        self.after(left, Event::End(caller, turn, pick.ticket, outcome));
    }

    fn rate(&self, during: Range<f64>, counts: impl Fn(&Fate) -> bool) -> f64 {
        let count = self.fates.iter().filter(|it| during.contains(&it.0) && counts(it)).count();
        count as f64 / (during.end - during.start)
    }

    /// Timely answers a second.
    fn timely(&self, during: Range<f64>) -> f64 {
        self.rate(during, |it| it.2.is_some_and(|took| took <= TARGET.min(self.world.deadline)))
    }

    fn refused(&self) -> usize {
        self.fates.iter().filter(|it| it.2.is_none()).count()
    }

    fn p99(&self) -> f64 {
        let mut waits =
            Vec::from_iter(self.fates.iter().filter(|it| it.0 > 2.0).flat_map(|it| it.2));
        waits.sort_unstable_by(f64::total_cmp);
        waits[waits.len() * 99 / 100]
    }
}

/// Checks the timely answers a second once the surge has lasted 2 s.
fn answers_at_least(least: f64, what: &str, world: &World) {
    for seed in SEEDS {
        let run = world.run(seed);
        let timely = run.timely(4.0..world.length);
        let World { callers, surge, .. } = world;
        assert!(timely >= least, "{what}: {callers} callers, {surge} times, seed {seed}: {timely}");
    }
}

fn refuses_nothing(what: &str, world: &World) {
    for (callers, seed) in [1, 16, 200].into_iter().flat_map(|it| SEEDS.map(move |seed| (it, seed)))
    {
        let refused = World { callers, ..*world }.run(seed).refused();
        assert_eq!(refused, 0, "{what}: {callers} callers, seed {seed}");
    }
}

#[test]
fn a_surge_is_answered_at_nearly_the_capacity_however_many_callers_share_it() {
    for (callers, surge) in [1, 2, 16, 200].into_iter().flat_map(|it| [(it, 3.0), (it, 10.0)]) {
        answers_at_least(0.95 * CAPACITY, "even", &World { callers, surge, ..WORLD });
        answers_at_least(
            0.9 * CAPACITY,
            "uneven",
            &World { callers, surge, work: uneven, ..WORLD },
        );
    }
}

#[test]
fn a_job_that_does_not_shed_has_nothing_refused_and_collapses() {
    let run = World { callers: 16, surge: 4.0, sheds: false, ..WORLD }.run(0);
    assert_eq!((run.refused(), run.timely(4.0..10.0)), (0, 0.0));
}

#[test]
fn a_surge_is_limited_through_lost_datagrams_slow_networks_stalls_and_short_deadlines() {
    for callers in [1, 200] {
        let surge = World { callers, surge: 4.0, ..WORLD };
        answers_at_least(0.9 * CAPACITY, "loss", &World { loss: 0.01, ..surge });
        answers_at_least(0.9 * CAPACITY, "far", &World { one_way: 0.002, ..surge });
        answers_at_least(0.9 * CAPACITY, "deadline", &World { deadline: TARGET, ..surge });
        answers_at_least(0.75 * CAPACITY, "stalls", &World { stall: brief_stalls, ..surge });
    }
}

#[test]
fn a_service_that_takes_most_of_its_target_with_no_queue_still_works_at_its_capacity() {
    for callers in [1, 200] {
        let world = World { callers, surge: 4.0, workers: 25, work: |_| 0.04, ..WORLD };
        answers_at_least(0.85 * CAPACITY, "slow", &world);
    }
}

#[test]
fn a_large_service_is_limited_in_groups() {
    for callers in [1, 200] {
        let (replicas, work) = (50, |_| 0.004);
        let traffic = |_| [5000.0, 0.0];
        let world = World {
            callers,
            replicas,
            work,
            promised: 5000,
            traffic,
            surge: 4.0,
            length: 5.0,
            ..WORLD
        };
        answers_at_least(0.9 * 12_500.0, "large", &world);
    }
}

#[test]
fn a_lone_gateway_needs_no_coordinator() {
    answers_at_least(0.95 * CAPACITY, "silent", &World { surge: 10.0, loss: 1.0, ..WORLD });
}

#[test]
fn refusals_end_with_the_surge() {
    for callers in [1, 200] {
        let traffic = |at| [if (2.0..5.0).contains(&at) { 5000.0 } else { 475.0 }, 0.0];
        let run = World { callers, traffic, ..WORLD }.run(0);
        assert!(run.refused() > 9000);
        assert_eq!(run.timely(5.2..10.0), run.rate(5.2..10.0, |_| true), "{callers} callers");
    }
}

/// Each replica stops for 60 ms in every half second, at a time of its own.
fn brief_stalls(replica: usize, at: f64) -> f64 {
    at + (0.06 - (at + 0.21 * replica as f64) % 0.5).max(0.0)
}

#[test]
fn nothing_within_the_promised_rate_is_refused_however_late_the_service_is() {
    refuses_nothing("a slow version", &World { work: |_| 0.1, workers: 100, ..WORLD });
    refuses_nothing("too little capacity", &World { work: |_| 0.005, ..WORLD });
    refuses_nothing("all stall", &World { stall: |_, at| at + (0.9 - at % 3.0).max(0.0), ..WORLD });
    let bursts = |at: f64| [if at % 1.0 < 0.1 { 4000.0 } else { 100.0 }, 0.0];
    refuses_nothing("bursts", &World { traffic: bursts, ..WORLD });
    refuses_nothing("lost datagrams", &World { work: |_| 0.005, loss: 0.2, ..WORLD });
}

#[test]
fn nothing_above_the_promised_rate_is_refused_for_stalls_or_for_bursts_that_drain_in_time() {
    let busy = World { surge: 1.8, work: uneven, ..WORLD };
    refuses_nothing("within capacity", &busy);
    let wide = World { replicas: 4, surge: 3.0, ..busy };
    refuses_nothing("stalls", &World { stall: brief_stalls, ..wide });
    let bursts = |at: f64| [if at % 0.25 < 0.01 { 4000.0 } else { 700.0 }, 0.0];
    refuses_nothing("bursts", &World { traffic: bursts, ..WORLD });
    refuses_nothing(
        "slow but in time",
        &World { workers: 100, work: |_| 0.045, surge: 4.0, ..WORLD },
    );
}

#[test]
fn best_effort_callers_are_refused_first() {
    for (callers, best_effort) in [(2, 1), (200, 100), (101, 1), (101, 100)] {
        let traffic = |at| if at < 2.0 { [475.0, 0.0] } else { [900.0, 4000.0] };
        let run = World { callers, best_effort, traffic, ..WORLD }.run(0);
        let missed = run.rate(4.0..10.0, |it| !it.1 && it.2.is_none_or(|took| took > TARGET));
        assert!(missed < 9.0, "{callers} callers, {best_effort} best-effort: {missed}");
        assert!(run.timely(4.0..10.0) > 0.85 * CAPACITY, "{}", run.timely(4.0..10.0));
    }
}

#[test]
fn sixteen_quiet_callers_choose_nearly_as_well_as_one() {
    let work = |draw| 3.0 * uneven(draw);
    let world = World { replicas: 6, work, traffic: |_| [700.0, 0.0], length: 30.0, ..WORLD };
    for seed in SEEDS {
        let [one, many, blind] = [(1, 0.0), (16, 0.0), (16, 1.0)]
            .map(|(callers, loss)| World { callers, loss, ..world }.run(seed).p99());
        assert!(many < 1.1 * one && blind > 1.3 * one, "seed {seed}: {one}, {many}, {blind}");
    }
}

#[test]
fn a_quick_service_or_a_lone_caller_costs_few_datagrams_and_any_other_three_for_a_request() {
    let datagrams = |world: World| {
        let run = world.run(0);
        run.datagrams as f64 / run.fates.len() as f64
    };
    assert_eq!(datagrams(World { callers: 16, work: |_| 0.0005, ..WORLD }), 0.0);
    let slow = World { work: |_| 0.008, replicas: 8, ..WORLD };
    assert!(datagrams(slow) < 0.05);
    assert!((2.5..3.3).contains(&datagrams(World { callers: 16, ..slow })));
    assert!(datagrams(World { callers: 16, one_way: 0.002, ..slow }) < 0.6);
}

#[test]
fn no_notice_can_crash_a_coordinator() {
    let (mut random, mut coordinator) = (SmallRng::seed_from_u64(0), Coordinator::default());
    for step in 0..200_000 {
        let mut any = |count: usize| random.random_range(0..count);
        let time = |it| [Duration::ZERO, Duration::from_millis(9), Duration::MAX][it];
        let (at, task) = (Mono(any(50) as u64), TaskId(any(3) as u64));
        let notice = match any(4) {
            0 => Notice::Moved(at, task),
            1 => Notice::Ended(at, [Outcome::Answered, Outcome::GivenUp][any(2)](time(any(3)))),
            _ => {
                let quantile = Quantile([0, 990_000, u32::MAX][any(3)]);
                Notice::Ask(Ask {
                    at,
                    tasks: vec![task; any(18)],
                    rate: Some([0.0, -1.0, 5.0, f32::NAN, f32::INFINITY][any(5)]),
                    targets: vec![Target { quantile, latency: time(any(3)) }; any(3)],
                    is_best_effort: any(2) == 0,
                    requests: [0, u32::MAX][any(2)],
                })
            }
        };
        let (is_fair, now) =
            (matches!(&notice, Notice::Ask(it) if it.tasks.len() <= 16), Mono(step / 3 * 100_000));
        assert_eq!(coordinator.hear(now, any(2), (JobId(1), 0), notice).is_some(), is_fair);
    }
}

#[test]
fn a_service_whose_slow_requests_take_over_half_of_the_target_is_not_starved() {
    for (callers, surge) in [(1, 4.0), (1, 10.0), (200, 4.0), (200, 10.0)] {
        let (work, traffic) = (|draw| 5.0 * uneven(draw), |_| [100.0, 0.0]);
        let world = World { callers, surge, work, traffic, promised: 100, length: 30.0, ..WORLD };
        answers_at_least(0.85 * CAPACITY / 5.0, "long requests", &world);
    }
}

#[test]
fn callers_that_send_less_than_a_request_in_a_target_still_learn_of_a_surge() {
    let (work, traffic) = (|_| 0.008, |_| [100.0, 0.0]);
    let world =
        World { callers: 200, surge: 10.0, work, traffic, promised: 100, length: 20.0, ..WORLD };
    answers_at_least(0.95 * CAPACITY / 5.0, "quiet", &world);
}
