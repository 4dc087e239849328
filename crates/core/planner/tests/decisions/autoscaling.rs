//! Replicas that come with a surge and go after it.

use tailbound_ledger::{EventKind, Obstacle, Rollout};
use tailbound_wire::{CallCounts, CallReport, Caller, CallerId, ErrorBudget, Reach};

use crate::world::{BREACHED, HEALTHY, Program, World};

const FILE: &str =
    "promise = 'p99 under 250 ms at 180 rps'; replicas = 10; max_replicas = 60; cpu = 0.1";

/// One worker that waits 40 ms for each request, and is late beyond `limit` a second.
fn worker(requests: u32, limit: u32) -> Program {
    let is_late = requests > limit;
    let (tail, seconds) = if is_late { (4.0, 1.0) } else { (0.17, 0.04) };
    let in_spans = seconds * f64::from(requests) / 0.01;
    Program { cores: 0.01, requests, in_spans, tail, worst: tail, ..HEALTHY }
}

/// Shares `rate` among each job's ready replicas, and returns the seconds in which any was late.
fn serve(world: &mut World, jobs: &[&'static str], (rate, limit): (u32, u32), seconds: u32) -> u32 {
    let second = |_| {
        let mut is_late = false;
        for job in jobs {
            let program = worker(rate / world.ready(job).len().max(1) as u32, limit);
            is_late |= program.tail > 1.0;
            world.programs.insert(job, program);
        }
        world.run(1);
        u32::from(is_late)
    };
    (0..seconds).map(second).sum()
}

fn holding(jobs: &[&'static str], cores: f64) -> World {
    let mut world = World::new(5, cores);
    for job in jobs {
        world.accept(&format!("{job} {job}; {FILE}"));
    }
    world.run(2);
    assert_eq!(serve(&mut world, jobs, (180, 25), 45), 0);
    world
}

/// The number of replicas after each change of it.
fn steps(world: &World) -> Vec<u32> {
    let events = world.ledger.events_from(0, |it| it.kind == EventKind::Sized);
    events.filter_map(|it| it.reason?.split_once(" replica")?.0.parse().ok()).collect()
}

#[test]
fn a_surge_gets_its_replicas_at_once_keeps_them_while_it_lasts_and_then_loses_them() {
    for (rate, most_steps, most_late) in [(270, 1, 3), (360, 1, 3), (1100, 2, 8)] {
        let mut world = holding(&["web"], 6.0);
        let late = serve(&mut world, &["web"], (rate, 25), 200);
        let grown = steps(&world);
        assert!(
            late <= most_late && grown.len() <= most_steps,
            "{late} s late, {grown:?} for {rate}"
        );
        assert!(grown.is_sorted() && grown[0] <= rate / 12, "{grown:?} for {rate}");
        serve(&mut world, &["web"], (180, 25), 50);
        assert_eq!(steps(&world), grown);
        world.follow_and_take_over(2);
        assert_eq!(serve(&mut world, &["web"], (180, 25), 100), 0);
        assert_eq!(world.tasks("web").len(), 10, "{:?}", steps(&world));
    }
}

#[test]
fn requests_that_proxies_refuse_are_demand_though_no_replica_is_late() {
    let mut world = holding(&["web"], 6.0);
    for second in 0..100 {
        let served = 600.min(24 * world.ready("web").len() as u64);
        let counts = CallCounts { requests: served, refused: 600 - served, ..Default::default() };
        let caller = Caller { id: CallerId(0), reach: Reach::Reached, counts };
        let services = [(world.job("web").id, caller.into())].into();
        world.fleet.observe_calls(&CallReport { services, ..CallReport::default() }, world.now);
        assert_eq!(serve(&mut world, &["web"], (served as u32, 25), 1), 0);
        assert!(served == 600 || second < 4, "{served} are served after {second} s");
    }
    assert_eq!(steps(&world).len(), 1, "{:?}", steps(&world));
}

#[test]
fn a_stop_and_an_edit_do_not_make_an_added_replicas_volumes_unused() {
    let mut world = World::new(5, 6.0);
    world.accept(&format!("db db; {FILE}; volumes = ['data']"));
    world.run(2);
    serve(&mut world, &["db"], (180, 25), 45);
    serve(&mut world, &["db"], (360, 25), 60);
    let grown = world.tasks("db").len();
    crate::volumes::stop(&mut world);
    world.run(5);
    world.accept(&format!("db edited; {FILE}; volumes = ['data']"));
    world.run(5);
    assert!(world.tasks("db").len() < grown);
    assert_eq!(world.ledger.volumes_from(None).filter(|it| !it.is_unused()).count(), grown);
}

/// Like [`serve`], for two versions of `shop`. The second's replicas are late beyond `limit`.
fn serve_both(world: &mut World, (rate, limit): (u32, u32), seconds: u32) -> u32 {
    let second = |_| {
        let each = rate / world.ready("shop").len() as u32;
        world.programs.extend([("v1", worker(each, 25)), ("v2", worker(each, limit))]);
        world.run(1);
        u32::from(each > 25)
    };
    (0..seconds).map(second).sum()
}

fn holding_v1() -> World {
    let mut world = World::new(5, 6.0);
    world.accept(&format!("shop v1; {FILE}"));
    world.run(2);
    assert_eq!(serve_both(&mut world, (180, 25), 45), 0);
    world
}

#[test]
fn a_surge_during_a_canary_gets_replicas_of_the_old_version_at_once() {
    let mut world = holding_v1();
    world.accept(&format!("shop v2; {FILE}; canary = {{}}"));
    assert_eq!(serve_both(&mut world, (180, 25), 20), 0);
    let late = serve_both(&mut world, (400, 25), 60);
    assert!(late <= 3, "{late} s late, {:?}", steps(&world));
    let job = world.job("shop");
    assert_eq!(world.tasks("shop").iter().filter(|it| job.is_canary(it)).count(), 1);
}

#[test]
fn a_surge_during_a_slow_rollout_is_met_and_the_rollout_still_ends() {
    let mut world = holding_v1();
    world.accept(&format!("shop v2; {FILE}; replace = 'stop-first'"));
    let late = serve_both(&mut world, (500, 25), 120);
    assert!(late <= 8, "{late} s late, {:?}", steps(&world));
    let job = world.job("shop");
    assert_eq!((job.current.version, job.rollout), (2, Rollout::Complete));
}

#[test]
fn a_slow_version_is_undone_and_adds_no_replica() {
    for how in ["canary = {}", "replace = 'stop-first'", "replace = 'start-first'"] {
        let mut world = holding_v1();
        world.accept(&format!("shop v2; {FILE}; {how}"));
        serve_both(&mut world, (180, 0), 20);
        world.programs.insert("v2", Program { late: 18, budget: BREACHED, ..worker(18, 0) });
        world.run(60);
        assert_eq!((world.job("shop").current.version, steps(&world)), (3, vec![]), "{how}");
    }
}

#[test]
fn a_replica_that_is_still_clearing_a_surge_is_not_compared_with_those_that_have_just_come() {
    let mut world = World::new(6, 6.0);
    world.accept("web web; promise = 'p99 under 250 ms at 20 rps'; max_replicas = 6");
    world.run(2);
    serve(&mut world, &["web"], (20, 25), 45);
    let first = world.tasks("web").remove(0);
    let host = world.ledger.host(first.host).name().to_string();
    for (rate, seconds) in [(22, 8), (60, 3), (20, 6)] {
        world.on_host.insert(host.clone(), Program { budget: BREACHED, ..worker(rate, 0) });
        world.run(seconds);
    }
    assert!(world.ready("web").len() > 2);
    world.on_host.clear();
    world.run(20);
    assert_eq!(world.tasks("web")[0].id, first.id);
}

#[test]
fn a_surge_takes_what_room_there_is_and_then_says_that_there_is_none() {
    let mut world = holding(&["web"], 0.3);
    serve(&mut world, &["web"], (500, 25), 10);
    assert_eq!(steps(&world), [15]);
    assert!(world.job("web").blocked.as_ref().unwrap().contains("no host has room"));
}

#[test]
fn two_overloaded_neighbours_recover_as_fast_as_one() {
    let [one, two] = [&["cart"][..], &["cart", "search"]].map(|jobs| {
        let mut world = holding(jobs, 6.0);
        let late = serve(&mut world, jobs, (360, 25), 20);
        // Their hosts must not decline them for the same breach.
        let added = world.tasks("cart").pop().unwrap();
        let assigned = &world.ledger.assignment(world.ledger.host(added.host)).tasks[&added.id];
        assert!(jobs[1..].iter().all(|other| assigned.despite.contains(&world.job(other).id)));
        late
    });
    assert_eq!(one, two);
}

#[test]
fn a_slow_dependency_adds_no_replica_or_only_until_it_is_known_to_be_the_cause() {
    for (rate, grows) in [(100, false), (150, true)] {
        let mut world = World::new(5, 6.0);
        world.accept(&format!("web web; {FILE}"));
        world.run(2);
        serve(&mut world, &["web"], (100, 25), 45);
        // Its replicas are slow to start, so that the breach is taken for its limit first.
        world.programs.insert("web", Program { heard: false, ..worker(rate / 10, 0) });
        world.run(15);
        serve(&mut world, &["web"], (rate, 0), 70);
        assert_eq!(steps(&world).len(), usize::from(grows), "{:?}", steps(&world));
        serve(&mut world, &["web"], (rate, 25), 75);
        assert!(world.tasks("web").len() <= 11, "{:?}", steps(&world));
    }
}

#[test]
fn a_removal_that_was_a_mistake_is_undone_at_once_and_tried_ever_more_seldom() {
    let mut world = holding(&["web"], 6.0);
    serve(&mut world, &["web"], (360, 25), 20);
    // It has become slower, so that what it once held no longer counts.
    let late = serve(&mut world, &["web"], (180, 12), 1000);
    assert!((1..=6).contains(&late), "{late} s late, {:?}", steps(&world));
}

/// What bars a new promise after so many spikes, on all hosts or on the one that it requires.
fn bars_after_spikes(spike: Program, times: u32, everywhere: bool) -> Option<Obstacle> {
    let mut world = World::new(4, 8.0);
    let usual = Program { tail: 0.4, worst: 0.5, budget: ErrorBudget::UNSPENT, ..spike };
    world.programs.insert("web", usual);
    world.accept("web web; promise; replicas = 4");
    world.run(30);
    for (program, seconds) in
        [(spike, 4), (Program { worst: 4.0, ..usual }, 30)].repeat(times as usize)
    {
        world.on_host.insert("h1".into(), program);
        world.programs.insert("web", if everywhere { program } else { usual });
        world.run(seconds);
    }
    // A spike bars only promises.
    world.accept("cache cache; class = 'reserved'; cpu = 0.1; require.host = 'h1'");
    let request = crate::world::submit("new new; promise; require.host = 'h1'");
    match world.request(request) {
        tailbound_ledger::Outcome::Refused(tailbound_ledger::Refusal::NoRoom(it)) => {
            Some(it.exclusions[0].obstacle)
        }
        _ => None,
    }
}

#[test]
fn a_services_own_slow_route_bars_no_host_but_a_spike_that_a_neighbour_could_worsen_does() {
    let waiting = Program { budget: BREACHED, ..worker(25, 0) };
    let computing = Program { cores: 0.6, in_spans: 1.0, ..waiting };
    let syncing = Program { syncs: true, ..waiting };
    for (number, (spike, times, everywhere, bars)) in [
        (waiting, 1, true, false),
        (waiting, 3, true, false),
        (computing, 1, true, false),
        (computing, 2, true, true),
        (syncing, 2, true, true),
        (waiting, 1, false, true),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(
            bars_after_spikes(spike, times, everywhere),
            bars.then_some(Obstacle::Spike),
            "case {number}"
        );
    }
}

#[test]
fn a_bad_tail_bars_a_newcomer_that_would_crowd_the_host() {
    let mut world = holding(&["web"], 6.0);
    serve(&mut world, &["web"], (180, 0), 10);
    assert_eq!(world.refuse("large x; promise; cpu = 5").exclusions[0].obstacle, Obstacle::Tail);
    world.accept("small x; promise; cpu = 1");
}

#[test]
fn raising_replicas_in_a_surge_removes_none() {
    let mut world = holding(&["web"], 6.0);
    serve(&mut world, &["web"], (360, 25), 30);
    world.accept(&format!("web web; {}", FILE.replace("replicas = 10", "replicas = 11")));
    assert_eq!(serve(&mut world, &["web"], (360, 25), 30), 0);
}
