//! Services that are sized and placed for hosts full of batch work.

use std::collections::BTreeSet;

use tailbound_ledger::EventKind;

use crate::world::{BREACHED, HEALTHY, IDLE, Program, World};

const FINITE: Program = Program { cores: 1.0, lasts: Some((8, 8)), ..IDLE };
/// With all the traffic of 1,000 requests a second.
const WEB: Program = Program { cores: 0.8, requests: 1000, tail: 0.6, slowed: 0.03, ..HEALTHY };

fn start(hosts: u32, web: Program, fields: &str) -> World {
    let mut world = World::new(hosts, 8.0);
    world.programs.insert("finite", FINITE);
    world.accept(&format!("web web; promise = 'p99 under 25 ms at 1000 rps'; {fields}"));
    world.run(2);
    serve(&mut world, web, 45);
    world
}

/// Shares the traffic of `whole` among the ready replicas of `web`.
fn serve(world: &mut World, whole: Program, seconds: u32) {
    for _ in 0..seconds {
        let count = world.ready("web").len().max(1) as u32;
        let (cores, requests) = (whole.cores / f64::from(count), whole.requests / count);
        world.programs.insert("web", Program { cores, requests, ..whole });
        world.run(1);
    }
}

#[test]
fn a_busy_service_widens_as_soon_as_batch_work_comes_and_stays_wide_until_that_has_ended() {
    let mut world = start(4, WEB, "replicas = 2; max_replicas = 4");
    assert_eq!(world.ready("web").len(), 2);
    world.accept("work finite; tasks = 600");
    serve(&mut world, WEB, 2);
    let sizes = Vec::from_iter(world.tasks("web").iter().map(|task| task.size.cpu.cores()));
    assert!(sizes.len() == 4 && sizes[3] < sizes[0], "{sizes:?}");
    while !world.job("work").is_idle() {
        assert_eq!(world.tasks("web").len(), 4);
        serve(&mut world, WEB, 1);
    }
    serve(&mut world, WEB, 90);
    assert_eq!(world.ready("web").len(), 2);
}

#[test]
fn it_adds_only_replicas_that_gain_something() {
    for (web, replicas) in [
        (WEB, 8),
        // Its target leaves room for the slowdown.
        (Program { tail: 0.1, cores: 0.5, ..WEB }, 2),
        // Its requests do not queue.
        (Program { cores: 0.1, ..WEB }, 2),
    ] {
        let mut world = start(8, web, "replicas = 2; max_replicas = 40");
        world.accept("work finite; tasks = 2000");
        serve(&mut world, web, 150);
        let sized = world.ledger.events_from(0, |it| it.kind == EventKind::Sized);
        let steps =
            sized.filter(|it| it.reason.as_ref().unwrap().contains("full of batch")).count();
        assert_eq!((world.ready("web").len(), steps), (replicas, usize::from(replicas > 2)));
    }
}

#[test]
fn its_owner_is_told_what_a_higher_max_replicas_would_gain() {
    let mut world = start(4, WEB, "replicas = 2");
    let told = |world: &World| {
        let (survey, job) = (world.survey(), world.job("web"));
        [survey.assess(job).reason, survey.capacity(job).unwrap().widening.unwrap_or_default()]
    };
    assert!(told(&world).iter().all(|it| !it.contains("max_replicas")));
    world.accept("work finite; tasks = 600");
    serve(&mut world, WEB, 20);
    for text in told(&world) {
        assert!(text.contains("with 2 replicas") && text.contains("`max_replicas = "), "{text}");
    }
    assert_eq!(world.job("web").blocked, None);
}

#[test]
fn a_profile_records_the_slowdown_and_takes_no_breach_beside_batch_work_for_the_limit() {
    for has_batch_work in [true, false] {
        let web = Program { tail: 0.3, slowed: 0.05, workers: Some(1), ..WEB };
        let mut world = start(2, web, "replicas = 2");
        let most = |world: &World| world.survey().capacity(world.job("web")).unwrap().each.high;
        let alone = most(&world);
        if has_batch_work {
            world.programs.insert("endless", Program { lasts: None, ..FINITE });
            world.accept("work endless; tasks = 14");
            serve(&mut world, web, 60);
            let slowdown = world.job("web").current.profile.as_ref().unwrap().slowdown.unwrap();
            assert!((0.3..0.45).contains(&slowdown), "{slowdown}");
            assert!(most(&world) >= 0.95 * alone, "{} after {alone}", most(&world));
        }
        let late = Program { cores: 1.04, requests: 1300, tail: 2.0, budget: BREACHED, ..web };
        serve(&mut world, late, 15);
        let points = world.survey().capacity(world.job("web")).unwrap().points;
        let has_limit = points.iter().any(|it| it.origin.tells_tail() && !it.held);
        assert_eq!(has_limit, !has_batch_work);
    }
}

#[test]
fn a_service_that_syncs_leaves_hosts_for_writers_when_it_widens() {
    for (syncs, hosts) in [(true, 4), (false, 7)] {
        let web = Program { syncs, ..WEB };
        let mut world = start(8, web, "replicas = 3; max_replicas = 7");
        world.accept("work finite; tasks = 2000");
        serve(&mut world, web, 120);
        let ready = world.ready("web");
        assert_eq!((ready.len(), BTreeSet::from_iter(&ready).len()), (7, hosts), "{ready:?}");
    }
}

#[test]
fn no_writer_joins_a_new_replica_that_has_yet_to_show_that_it_syncs() {
    let mut world = start(3, Program { syncs: true, ..WEB }, "replicas = 1; max_replicas = 2");
    let first = world.ready("web").remove(0);
    for host in ["h1", "h2", "h3"].into_iter().filter(|it| *it != first) {
        world.on_host.insert(host.into(), Program { cores: 0.1, ..IDLE });
    }
    world.accept(&format!("work finite; tasks = 1; require.host = '{first}'"));
    world.run(2);
    world.accept("new x; tasks = 4");
    world.run(2);
    assert_eq!(world.ready("web").len(), 2);
    assert!(!world.ready("new").is_empty());
    assert!(world.ready("new").iter().all(|it| !world.ready("web").contains(it)));
}

/// A service that syncs on h1, which has idle CPU, and a backlog that fills h2.
fn store_beside_a_backlog() -> World {
    let mut world = World::new(2, 4.0);
    world.programs.extend([
        ("store", Program { syncs: true, ..HEALTHY }),
        ("wrap", Program { lasts: Some((30, 1)), ..FINITE }),
        ("backup", Program { cores: 0.3, disk: 100 << 20, ..IDLE }),
    ]);
    world.accept("db store; promise; require.host = 'h1'");
    world.run(5);
    for kind in ["primes", "render", "encode", "sort"] {
        world.accept(&format!(
            "{kind} wrap; tasks = 20; require.host = 'h2'; env = {{ KIND = '{kind}', A = 'b', C = 'd' }}"
        ));
    }
    world.run(35);
    world
}

#[test]
fn a_new_program_is_measured_away_from_a_service_that_syncs_though_its_relatives_are_harmless() {
    let mut world = store_beside_a_backlog();
    world.accept("backup wrap; tasks = 3; env = { KIND = 'backup', A = 'b', C = 'd' }");
    world.run_checking(60, |world| assert!(!world.ready("backup").contains(&"h1".into())));
    assert!(!world.ready("backup").is_empty());
}

#[test]
fn a_service_that_writers_take_near_its_target_is_not_taken_to_bear_them() {
    for (tail, bears) in [(0.3, true), (0.9, false)] {
        let mut world = store_beside_a_backlog();
        world.programs.insert("store", Program { syncs: true, tail, ..HEALTHY });
        world.accept("backup x; tasks = 1; require.host = 'h1'");
        world.run(40);
        let exposure = world.job("db").exposure.as_deref().copied().unwrap_or_default();
        assert_eq!(exposure[tailbound_model::Resource::Disk].harm.met > 10.0, bears);
    }
}
