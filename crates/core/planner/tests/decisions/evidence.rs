//! Silence shows nothing: neither a window without requests nor a port that nobody has opened.

use tailbound_ledger::Rollout;
use tailbound_wire::{Doubt, ErrorBudget};

use crate::{
    turns::{drain, programs, serving},
    world::{HEALTHY, IDLE, Program, World},
};

const STOP_FIRST: &str = "promise; replace = 'stop-first'";
const CLOSED: Program = Program { listens: false, ..IDLE };

/// What a host measures `since` seconds after one with 20 requests, of which `missed` were late or,
/// unless the program `works`, failed.
fn burst(since: u8, missed: u32, works: bool) -> Program {
    let budget = match missed {
        0 => ErrorBudget::UNSPENT,
        _ => ErrorBudget {
            bad_for: (since == 0).into(),
            good_for: since.min(60),
            late_share: if since < 8 { missed as f32 / 20.0 } else { 0.0 },
            ..ErrorBudget::UNSPENT
        },
    };
    let (requests, missed) = if since == 0 { (20, missed) } else { (0, 0) };
    let (failed, late) = if works { (0, missed) } else { (missed, 0) };
    Program { requests, failed, late, budget, readable: works, ..IDLE }
}

/// What runs after a deploy of v2, if `traffic` gives both versions' seconds.
fn deploy(fields: &str, traffic: impl Fn(u8) -> [Program; 2]) -> Vec<String> {
    let mut world = serving(2, fields);
    let run = |world: &mut World, seconds| {
        for second in 0..seconds {
            world.programs.extend(["v1", "v2"].into_iter().zip(traffic(second)));
            world.run(1);
        }
    };
    run(&mut world, 17);
    // The old version has just had a burst.
    run(&mut world, 1);
    world.accept(&format!("web v2; {fields}"));
    run(&mut world, 120);
    assert_eq!(world.job("web").rollout, Rollout::Complete);
    programs(&world)
}

#[test]
fn gaps_between_its_requests_do_not_prove_a_version_that_misses_with_all() {
    for fields in ["promise", STOP_FIRST] {
        for (gap, works) in [(8, false), (30, false), (200, false), (8, true), (200, true)] {
            let traffic = |second| [burst(second % gap, 0, true), burst(second % gap, 20, works)];
            assert_eq!(deploy(fields, traffic), ["v1"], "{fields}, {gap}, {works}");
        }
        assert_eq!(deploy(fields, |second| [IDLE, burst(second, 20, false)]), ["v1"], "{fields}");
    }
}

#[test]
fn a_healthy_version_with_few_requests_rolls_out_even_after_a_cold_start() {
    for (gap, cold) in [(8, 0), (200, 0), (8, 20), (4, 20), (200, 3)] {
        let new = |second| burst(second % gap, if second < 12 { cold } else { 0 }, true);
        let traffic = |second| [burst(second % gap, 0, true), new(second)];
        assert_eq!(deploy("promise", traffic), ["v2"], "{gap}, {cold}");
    }
    assert_eq!(deploy("promise", |_| [IDLE; 2]), ["v2"]);
}

#[test]
fn an_old_version_that_fails_every_burst_sets_no_bar() {
    let traffic = |second| [burst(second % 8, 20, false); 2];
    assert_eq!(deploy("promise; replace = 'stop-first'", traffic), ["v2"]);
    // The old program runs on as a control, in case an outage is the cause.
    assert_eq!(deploy("promise", traffic), ["v2", "v1"]);
}

#[test]
fn gaps_between_its_requests_do_not_prove_the_replacement_in_a_drain() {
    let mut world = serving(2, "promise");
    let (old, host) = (world.tasks("web")[0].id, world.ready("web").remove(0));
    drain(&mut world, &host);
    for second in 0..100 {
        let other = if host == "h1" { "h2" } else { "h1" };
        world.on_host.insert(other.into(), burst(second % 8, 20, false));
        world.run(1);
    }
    assert!(world.tasks("web").iter().any(|it| it.id == old && it.was_ready()));
    world.on_host.clear();
    world.run_until(20, |world| world.ledger.is_drained(world.host(&host)));
}

#[test]
fn successes_between_its_misses_do_not_prove_a_replacement_unless_the_old_one_misses_too() {
    // Of each three bursts, so many miss.
    for (old, new, is_drained) in [(0, 2, false), (0, 0, true), (2, 2, true)] {
        let mut world = serving(2, "promise");
        let host = world.ready("web").remove(0);
        let other = if host == "h1" { "h2" } else { "h1" };
        drain(&mut world, &host);
        for second in 0..100 {
            for (host, bad) in [(host.as_str(), old), (other, new)] {
                let (turn, gap) = (second / 3 % 3, second % 3);
                let since = if turn < bad { gap } else { gap + 3 };
                let requests = if gap == 0 { 20 } else { 0 };
                let measured = burst(since, if bad > 0 { 20 } else { 0 }, true);
                world.on_host.insert(host.into(), Program { requests, ..measured });
            }
            world.run(1);
        }
        assert_eq!(world.ledger.is_drained(world.host(&host)), is_drained, "{old}, {new}");
    }
}

#[test]
fn a_stop_first_version_whose_requests_cannot_be_measured_is_undone_unless_none_come() {
    for (doubt, left) in [(Doubt::Unanswered, "v1"), (Doubt::Unasked, "v2")] {
        let unmeasured = Program { cores: 0.75, doubt: Some(doubt), ..IDLE };
        assert_eq!(deploy(STOP_FIRST, |_| [HEALTHY, unmeasured]), [left]);
    }
}

#[test]
fn a_version_of_any_class_must_listen_if_the_old_one_did() {
    let start_first = "class = 'reserved'; replace = 'start-first'";
    for fields in ["replicas = 2", "class = 'reserved'", start_first, STOP_FIRST] {
        for (old, new, left) in [(IDLE, CLOSED, "v1"), (CLOSED, CLOSED, "v2"), (IDLE, IDLE, "v2")] {
            let running = deploy(fields, |_| [old, new]);
            assert!(running.iter().all(|it| it == left), "{fields}: {running:?}");
        }
    }
}

#[test]
fn a_version_that_never_listens_gains_nothing_if_the_old_replica_is_lost_or_down() {
    for is_lost in [false, true] {
        let mut world = serving(3, "promise; require = { host = 'h1' }");
        world.programs.extend([("v1", IDLE), ("v2", CLOSED)]);
        world.run(2);
        world.accept("web v2; promise; require = { host = 'h2' }");
        world.run(1);
        if is_lost { &mut world.silent } else { &mut world.crashing }.insert("h1".into());
        world.run(70);
        let failure = world.job("web").notes[1].failure.clone();
        assert!(failure.is_some_and(|it| it.contains("has not listened")), "{is_lost}");
    }
}

#[test]
fn a_new_replica_need_not_listen_if_the_old_version_had_a_standby() {
    for fields in ["replicas = 2", "replicas = 2; class = 'reserved'"] {
        for standby in 0..2 {
            let mut world = serving(2, fields);
            world.programs.extend([("v1", IDLE), ("v2", CLOSED)]);
            world.standbys.insert(world.tasks("web")[standby].id);
            world.run(2);
            world.accept(&format!("web v2; {fields}"));
            world.run(1);
            // It takes over.
            world.standbys.clear();
            world.run(120);
            assert_eq!(programs(&world), ["v2"; 2], "{fields}, {standby}");
        }
    }
}

#[test]
fn a_drain_ends_though_the_replacement_falls_idle_after_a_cold_start() {
    for (bursts, works) in [(1, true), (2, true), (1, false)] {
        let mut world = serving(2, "promise");
        let host = world.ready("web").remove(0);
        world.programs.insert("v1", Program { readable: works, ..IDLE });
        drain(&mut world, &host);
        world.run(1);
        for second in 0..100 {
            let other = if host == "h1" { "h2" } else { "h1" };
            let since = if bursts == 2 && second >= 2 { second - 2 } else { second };
            world.on_host.insert(other.into(), burst(since, 20, works));
            world.run(1);
        }
        assert_eq!(world.ledger.is_drained(world.host(&host)), works, "{bursts}");
    }
}

#[test]
fn a_new_leader_knows_whether_the_old_version_listened_and_had_a_standby() {
    for (replicas, left) in [(1, "v1"), (2, "v2")] {
        let fields = format!("class = 'reserved'; replicas = {replicas}");
        let mut world = serving(2, &fields);
        world.programs.extend([("v1", IDLE), ("v2", CLOSED)]);
        world.standbys.extend((replicas == 2).then(|| world.tasks("web")[0].id));
        world.run(2);
        world.accept(&format!("web v2; {fields}"));
        world.run(1);
        world.standbys.clear();
        world.follow_and_take_over(1);
        world.replace_planner();
        world.run(120);
        assert_eq!(programs(&world), vec![left; replicas]);
    }
}

#[test]
fn a_restarted_replica_is_a_standby_only_if_it_stays_closed() {
    let fields = "replicas = 2";
    for (closed_for, left) in [(5, "v1"), (15, "v2")] {
        let mut world = serving(2, fields);
        world.programs.extend([("v1", crate::turns::TOLD), ("v2", CLOSED)]);
        let restarted = world.tasks("web").remove(0);
        crate::turns::tell(&mut world, &restarted, true, 1);
        world.unopened.push(restarted.id);
        world.accept(&format!("web v2; {fields}"));
        world.run(closed_for);
        world.unopened.clear();
        world.run(120);
        assert_eq!(programs(&world), [left; 2]);
    }
}

#[test]
fn a_standby_that_was_seen_in_a_failed_rollout_excuses_no_later_version() {
    let mut world = serving(2, "replicas = 2");
    world.programs.extend([("bad", Program { starts: false, ..IDLE }), ("v2", CLOSED)]);
    world.standbys.insert(world.tasks("web")[0].id);
    world.run(2);
    world.accept("web bad; replicas = 2");
    world.run(20);
    world.standbys.clear();
    world.run(2);
    world.accept("web v2; replicas = 2");
    world.run(120);
    assert_eq!(programs(&world), ["v1"; 2]);
}
