//! A replica that serves goes only for a proven successor or in a counted turn, and a drain tells the truth.

use tailbound_ledger::{Change, Draft, HostChange, Intent, Rollout, Stamp, Steady, Task};
use tailbound_model::UnixMillis;
use tailbound_planner::Request;
use tailbound_wire::{Phase, Report, TaskStatus};

use crate::world::{HEALTHY, IDLE, Program, SHAKY, World};

/// Its host says nothing of it but what a test has it `tell`.
pub const TOLD: Program = Program { heard: false, ..IDLE };
const DB: &str = "volumes = ['data']; replicas = 3";

pub fn tell(world: &mut World, task: &Task, ready: bool, restarts: u32) {
    let phase = Phase::Running { pid: None, port: 80, ports: [].into(), ready, trouble: None };
    let host = world.ledger.host(task.host);
    world.commit(Change::Host(HostChange::Report(Report {
        host: host.name().clone(),
        incarnation: host.hello.incarnation,
        sequence: host.report_sequence + 1,
        tasks: vec![TaskStatus { task: task.id, phase, restarts }],
        notices: Vec::new(),
        strays: None,
        cpu_times: Vec::new(),
        seals: Vec::new(),
    })));
}

pub fn programs(world: &World) -> Vec<String> {
    let job = world.job("web");
    world.tasks("web").iter().map(|task| job.template_of(task).command[0].clone()).collect()
}

pub fn serving(hosts: u32, fields: &str) -> World {
    let mut world = World::new(hosts, 4.0);
    world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY), ("told", TOLD)]);
    world.accept(&format!("web v1; {fields}"));
    world.run(10);
    world
}

fn keep(world: &mut World, ready: usize, seconds: u32) {
    world.run_checking(seconds, |world| assert!(world.ready("web").len() >= ready));
}

pub fn drain(world: &mut World, host: &str) {
    world.request(Request::Drain { host: host.parse().unwrap() });
}

fn is_drained(world: &World, host: &str) -> bool {
    world.ledger.is_drained(world.host(host))
}

#[test]
fn a_best_effort_version_that_fits_nowhere_stops_nothing_and_is_undone() {
    for typo in ["memory = '64GiB'", "require = { disc = 'ssd' }"] {
        let mut world = serving(3, "replicas = 3");
        let before = world.tasks("web");
        world.accept(&format!("web v1; replicas = 3; {typo}"));
        keep(&mut world, 3, 70);
        let job = world.job("web");
        assert!(job.failed_version.as_ref().unwrap().reason.contains("no host took"));
        assert_eq!((job.current.version, job.rollout), (3, Rollout::Complete));
        assert_eq!(world.tasks("web"), before);
    }
}

#[test]
fn best_effort_replicas_follow_a_new_requirement_successor_first() {
    let mut world = serving(2, "replicas = 3; require = { host = 'h1' }");
    world.accept("web v1; replicas = 3; require = { host = 'h2' }");
    world.run_checking(1, |world| assert!(world.ready("web").starts_with(&vec!["h1".into(); 3])));
    keep(&mut world, 3, 10);
    assert_eq!(world.ready("web"), ["h2"; 3]);
}

#[test]
fn a_blip_during_a_rollout_stops_no_old_replica() {
    for (fields, kept) in [("promise; replicas = 3", 3), (DB, 2)] {
        let mut world = serving(3, fields);
        let old = world.tasks("web");
        world.accept(&format!("web told; {fields}"));
        world.run(2);
        world.programs.insert("v1", TOLD);
        old.iter().for_each(|task| tell(&mut world, task, false, 0));
        world.run(5);
        world.programs.insert("v1", HEALTHY);
        world.run(1);
        assert_eq!(world.ready("web").len(), kept, "{fields}");
    }
}

#[test]
fn a_sick_replica_is_replaced_before_any_that_serves() {
    for sick in 0..3 {
        let mut world = serving(3, DB);
        world.programs.insert("v1", TOLD);
        let task = world.tasks("web").remove(sick);
        tell(&mut world, &task, false, 0);
        world.accept(&format!("web v2; {DB}"));
        keep(&mut world, 2, 30);
        assert_eq!(programs(&world), ["v2"; 3]);
    }
}

#[test]
fn a_rollback_does_not_lean_on_a_replica_that_has_only_just_started() {
    let mut world = serving(3, DB);
    world.accept(&format!("web v2; {DB}"));
    let is_last = |task: &Task| (task.index, task.revision) == (2, 2) && task.intent == Intent::Run;
    while !world.tasks("web").iter().any(is_last) {
        world.run(1);
    }
    world.programs.insert("v2", TOLD);
    let last = world.tasks("web").into_iter().find(is_last).unwrap();
    tell(&mut world, &last, false, 0);
    world.run(1);
    tell(&mut world, &last, true, 0);
    world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
    world.run(1);
    tell(&mut world, &last, false, 1);
    let kept = world.tasks("web").into_iter().filter(|it| it.index < 2 && it.revision == 2);
    assert_eq!(kept.filter(|it| it.intent == Intent::Run).count(), 2);
    world.programs.insert("v2", HEALTHY);
    world.run(40);
    assert_eq!(programs(&world), ["v1"; 3]);
}

#[test]
fn a_stop_first_rollout_waits_for_a_silent_host() {
    let mut world = serving(3, DB);
    world.accept(&format!("web v2; {DB}"));
    world.run(1);
    let last = world.tasks("web").into_iter().find(|task| task.index == 2).unwrap();
    world.silent.insert(world.ledger.host(last.host).name().to_string());
    world.programs.insert("v2", TOLD);
    let first =
        world.tasks("web").into_iter().find(|it| (it.index, it.revision) == (0, 2)).unwrap();
    tell(&mut world, &first, false, 0);
    world.run(5);
    world.programs.insert("v2", HEALTHY);
    world.run(30);
    assert!(world.tasks("web").iter().any(|it| (it.index, it.revision) == (1, 1)));
    world.silent.clear();
    world.run(30);
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn a_replica_that_a_new_agent_has_not_found_goes_first_and_no_other_with_it() {
    let mut world = serving(3, DB);
    let last = world.tasks("web").into_iter().find(|task| task.index == 2).unwrap();
    let host = world.ledger.host(last.host).name().to_string();
    // Its host is back without it, and pulls its image.
    world.programs.insert("v1", TOLD);
    world.register(host[1..].parse().unwrap(), 4.0, 2);
    world.run(5);
    world.accept(&format!("web v2; {DB}"));
    // Its successor must wait for the same pull.
    world.programs.insert("v2", TOLD);
    keep(&mut world, 2, 30);
    let old = world.tasks("web").into_iter().filter(|it| it.revision == 1 && !it.is_stopping());
    assert_eq!(Vec::from_iter(old.map(|it| it.index)), [0, 1]);
    world.programs.insert("v2", HEALTHY);
    keep(&mut world, 2, 60);
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn a_starting_replacement_gives_way_only_to_a_replica_that_the_returning_agent_has() {
    for is_alive in [false, true] {
        let mut world = serving(3, "class = 'reserved'; replicas = 1");
        let old = world.tasks("web").remove(0);
        let host = world.ledger.host(old.host).name().to_string();
        world.programs.insert("v1", TOLD);
        world.silent.insert(host.clone());
        world.run(25);
        let new = world.tasks("web").into_iter().find(|task| task.id != old.id).unwrap();

        world.silent.clear();
        world.register(host[1..].parse().unwrap(), 4.0, 2);
        world.run(2);
        assert_eq!(world.tasks("web").iter().filter(|task| !task.is_stopping()).count(), 2);
        tell(&mut world, &old, is_alive, u32::from(!is_alive));
        world.run(3);
        assert_eq!(world.tasks("web").iter().any(|task| task.id == new.id), !is_alive);
    }
}

#[test]
fn a_group_that_has_been_down_for_long_gets_its_fix_all_at_once() {
    let mut world = serving(3, DB);
    world.programs.insert("v1", Program { starts: false, ..IDLE });
    world.run(40);
    world.accept(&format!("web told; {DB}"));
    world.run(2);
    assert_eq!(programs(&world), ["told"; 3]);
}

#[test]
fn a_drain_takes_one_replica_at_a_time_however_long_a_start_takes() {
    let mut world = serving(1, "class = 'reserved'; replicas = 3");
    world.register(2, 4.0, 1);
    world.run(2);
    world.programs.insert("v1", TOLD);
    drain(&mut world, "h1");
    keep(&mut world, 2, 100);
    world.programs.insert("v1", HEALTHY);
    keep(&mut world, 2, 20);
    assert!(is_drained(&world, "h1"));
}

#[test]
fn a_host_is_drained_only_once_its_replacements_are_ready() {
    for fields in ["class = 'reserved'", "replicas = 1"] {
        let mut world = serving(2, fields);
        let host = world.ready("web").remove(0);
        world.programs.insert("v1", TOLD);
        for _ in 0..2 {
            drain(&mut world, &host);
            world.run(5);
            // A best-effort replica serves on meanwhile.
            assert_eq!(world.host(&host).tasks.len(), usize::from(fields == "replicas = 1"));
            assert!(!is_drained(&world, &host));
        }
        world.programs.insert("v1", HEALTHY);
        world.run(5);
        assert!(is_drained(&world, &host), "{fields}");
    }
}

#[test]
fn a_drain_does_not_wait_for_a_restart_that_outdates_a_replacement_as_it_starts() {
    let mut world = serving(3, "class = 'reserved'; replicas = 3");
    let last = world.tasks("web").into_iter().find(|task| task.index == 2).unwrap();
    let host = world.ledger.host(last.host).name().to_string();
    drain(&mut world, &host);
    let is_successor = |task: &Task| task.index == 2 && task.id != last.id && task.was_ready();
    world.run_until(10, |world| world.tasks("web").iter().any(is_successor));
    assert!(!is_drained(&world, &host));
    world.accept("web told; class = 'reserved'; replicas = 3");
    world.run_until(5, |world| is_drained(world, &host));
    assert!(world.tasks("web").iter().any(is_successor));
}

#[test]
fn a_drain_accepts_a_replica_that_keeps_its_promise_without_a_run_of_good_windows() {
    let mut world = serving(2, "promise");
    world.programs.insert("v1", Program { budget: SHAKY, ..HEALTHY });
    let host = world.ready("web").remove(0);
    drain(&mut world, &host);
    keep(&mut world, 1, 70);
    assert!(is_drained(&world, &host));
}

#[test]
fn a_drain_tries_one_other_host_for_a_replacement_that_crashes_and_then_names_it() {
    for other_is_well in [true, false] {
        let mut world = serving(3, "promise");
        let host = world.ready("web").remove(0);
        world.crashing.extend(["h1", "h2", "h3"].map(String::from));
        world.crashing.remove(&host);
        drain(&mut world, &host);
        world.run(1);
        if other_is_well {
            let last = world.tasks("web").pop().unwrap();
            world.crashing.remove(world.ledger.host(last.host).name().as_str());
        }
        keep(&mut world, 1, 20);
        assert!(world.job("web").moved.is_some());
        assert_eq!(is_drained(&world, &host), other_is_well);
        let blockers = world.survey().drain_blockers(world.host(&host));
        assert_eq!(blockers.iter().any(|(_, why)| why.contains("exit code 1")), !other_is_well);
    }
}

#[test]
fn a_drain_during_the_deploy_of_a_fixed_port_lets_both_end() {
    let fields = "promise; replicas = 2; ports = { admin = 9000 }";
    let mut world = serving(3, fields);
    let host = world.accept(&format!("web v2; {fields}")).placements[0].host.to_string();
    drain(&mut world, &host);
    keep(&mut world, 2, 40);
    assert_eq!(programs(&world), ["v2"; 2]);
    assert!(is_drained(&world, &host));
}

#[test]
fn a_replica_on_a_lost_host_is_stopped_once_it_is_replaced_or_scaled_away() {
    for hosts in [2, 3] {
        let fields = "class = 'reserved'; replicas = 2; cpu = 3";
        let mut world = serving(hosts, fields);
        let lost = world.tasks("web").remove(1);
        world.silent.insert(world.ledger.host(lost.host).name().to_string());
        world.run(40);
        if hosts == 2 {
            assert!(!world.ledger.task(lost.reference()).unwrap().is_stopping());
            world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
            world.refuse(&format!("web v1; {fields}"));
            world.run(1);
        }
        assert!(world.ledger.task(lost.reference()).unwrap().is_stopping());
    }
}

#[test]
fn a_lost_replica_whose_successor_is_starting_needs_no_larger_cpu() {
    let fields = "class = 'reserved'; memory = '6GiB'";
    let mut world = serving(2, fields);
    world.silent.extend(world.ready("web"));
    world.programs.insert("v1", TOLD);
    world.run(30);
    assert_eq!(world.accept(&format!("web v1; {fields}; cpu = 2")).placements.len(), 1);
}

#[test]
fn replicas_that_a_drain_crowded_spread_again_after_a_new_version_too() {
    let mut world = serving(2, "promise; replicas = 2");
    drain(&mut world, "h1");
    world.run(15);
    world.accept("web v1; promise; replicas = 2; max_replicas = 3");
    world.request(Request::Undrain { host: "h1".parse().unwrap() });
    world.run(60);
    assert_eq!(world.ready("web"), ["h1", "h2"]);
}

#[test]
fn no_endpoint_is_withdrawn_while_load_balancers_back_off_from_an_outage() {
    let mut world = serving(1, "replicas = 1");
    let stamp = world.ledger.stamp();
    let later = Stamp { wall: UnixMillis(stamp.wall.0 + 40_000), ..stamp };
    let first_of_its_term = world.ledger.version().index + 2;
    world.ledger.apply(first_of_its_term, &Draft::new(world.ledger.clone(), later).finish());
    world.accept("web v2");
    world.run(19);
    assert_eq!(world.ready("web").len(), 2);
    world.run(3);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn nor_after_a_short_outage() {
    for (away_ms, version, waits) in
        [(3500, 2, true), (1500, 2, true), (0, 2, false), (3500, 1, false)]
    {
        let mut world = World::at_version(version, 1, 4.0);
        world.accept("web v1; class = 'reserved'");
        world.run(10);
        let stamp = world.ledger.stamp();
        let later = Stamp { wall: UnixMillis(stamp.wall.0 + away_ms), ..stamp };
        let first_of_its_term = world.ledger.version().index + 2;
        world.ledger.apply(first_of_its_term, &Draft::new(world.ledger.clone(), later).finish());
        world.accept("web v2; class = 'reserved'");
        world.run_until(5, |world| world.tasks("web")[0].is_stopping());
        let waited = world.ledger.stamp().steady.since(stamp.steady).as_millis() as u64;
        assert_eq!(waited >= away_ms.max(1000), waits, "{waited} ms after {away_ms}");
    }
}

#[test]
fn an_outage_counts_from_the_last_commit_though_its_leader_drafted_entries_in_it() {
    for (drafted, away_ms) in [([700, 1700], 6400), ([1000, 2500], 3500), ([1000, 6000], 8000)] {
        for is_new_term in [false, true] {
            let mut world = World::new(1, 4.0);
            world.accept("web v1; class = 'reserved'");
            world.run(10);
            let (committed, Stamp { wall, steady }) = (world.ledger.clone(), world.ledger.stamp());
            let after =
                |ms: u64| Stamp { wall: UnixMillis(wall.0 + ms), steady: Steady(steady.0 + ms) };
            for ms in drafted {
                world.propose(Draft::new(committed.clone(), after(ms)));
            }
            let mut end = after(away_ms);
            end.steady = if is_new_term { world.ledger.stamp().steady } else { end.steady };
            let index = world.ledger.version().index + 1 + u64::from(is_new_term);
            world.ledger.apply(index, &Draft::new(world.ledger.clone(), end).finish());
            world.now = world.now + end.steady.since(steady);
            world.measure("h1");
            world.accept("web v2; class = 'reserved'");
            world.run_until(20, |world| world.tasks("web")[0].is_stopping());
            let waited = world.ledger.stamp().steady.since(end.steady).as_millis() as u64;
            let told = format!("{waited} ms after {away_ms}, {is_new_term}");
            assert!((away_ms..=away_ms + 1500).contains(&waited), "{told}");
        }
    }
}

#[test]
fn an_idle_leaders_heartbeats_are_no_outage() {
    let mut world = serving(1, "replicas = 1");
    for _ in 0..5 {
        world.now = world.now + std::time::Duration::from_millis(1100);
        world.propose(world.draft());
        assert!(!world.ledger.polls_may_lag());
    }
}

#[test]
fn nor_after_an_outage_through_which_one_server_stays_the_leader() {
    let mut world = serving(1, "replicas = 1");
    world.now = world.now + std::time::Duration::from_secs(40);
    world.run(1);
    world.accept("web v2");
    world.run(18);
    assert_eq!(world.ready("web").len(), 2);
    world.run(3);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn a_short_outage_after_a_long_one_does_not_cut_the_wait_short() {
    let mut world = serving(1, "replicas = 1");
    for seconds in [40, 6] {
        world.now = world.now + std::time::Duration::from_secs(seconds);
        world.run(1);
    }
    world.accept("web v2");
    world.run(18);
    assert_eq!(world.ready("web").len(), 2);
    world.run(3);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn time_that_was_waited_between_outages_is_not_waited_again_from_cluster_version_2() {
    for (version, wait) in [(2, 9), (1, 20)] {
        let mut world = World::at_version(version, 1, 4.0);
        world.accept("web v1; class = 'reserved'");
        world.run(10);
        // Outages of 6 s, with 4.75 s between them.
        for _ in 0..4 {
            world.now = world.now + std::time::Duration::from_millis(5750);
            world.run(5);
        }
        assert_eq!(world.ledger.last_outage().1.as_secs(), wait);
    }
}

#[test]
fn steps_of_the_clocks_under_one_leader_do_not_hold_up_a_rollout() {
    let mut world = serving(1, "replicas = 1");
    world.accept("web v2");
    for ahead in [20, 0, 20, 0] {
        world.clock_ahead = ahead;
        world.run(5);
    }
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn a_drain_moves_a_stop_first_successor_only_once() {
    for program in [TOLD, Program { starts: false, ..IDLE }] {
        let mut world = serving(3, "class = 'reserved'");
        let (host, first) = (world.ready("web").remove(0), world.tasks("web")[0].id);
        world.programs.insert("v1", program);
        drain(&mut world, &host);
        world.run(1);
        for _ in 0..3 {
            let successor = world.tasks("web").pop().unwrap();
            tell(&mut world, &successor, false, successor.restarts);
            world.run(70);
        }
        assert_eq!(world.tasks("web").pop().unwrap().id.0, first.0 + 2);
        assert_eq!(world.survey().drain_blockers(world.host(&host)).len(), 1);
        world.programs.insert("v1", HEALTHY);
        world.run(5);
        assert!(is_drained(&world, &host));
    }
}

#[test]
fn a_stop_first_successor_that_fails_by_its_hosts_fault_is_tried_on_another() {
    let mut world = serving(3, "class = 'reserved'");
    let host = world.ready("web").remove(0);
    drain(&mut world, &host);
    world.run_until(5, |world| world.tasks("web").len() == 2);
    let faulty = world.ledger.host(world.tasks("web")[1].host).name().to_string();
    world.crashing.insert(faulty);
    world.run_checking(60, |world| {
        let started =
            world.tasks("web").into_iter().filter(|it| !matches!(it.intent, Intent::Wait(_)));
        assert!(started.count() <= 1);
    });
    assert!(world.ready("web").len() == 1 && is_drained(&world, &host));
}

#[test]
fn a_best_effort_rollout_without_spare_room_passes_over_a_place_that_was_empty() {
    for (replicas, dead) in [(4, None), (3, Some("h1")), (3, Some("h2")), (3, Some("h3"))] {
        let fields = format!("replicas = {replicas}; ports = {{ admin = 9000 }}");
        let mut world = serving(3, &fields);
        world.silent.extend(dead.map(String::from));
        world.run(30);
        world.accept(&format!("web v2; {fields}"));
        keep(&mut world, replicas - 2, 120);
        let job = world.job("web");
        let ready = world.ledger.tasks_of(job).filter(|(task, host)| task.is_ready(host));
        let revisions: Vec<_> = ready.map(|(task, _)| task.revision).collect();
        assert_eq!((job.current.version, revisions), (2, vec![2; replicas - 1]), "{dead:?}");
    }
}

#[test]
fn a_drain_does_not_wait_for_a_job_that_was_down_before_it() {
    for fields in ["replicas = 3", "class = 'reserved'; replicas = 3", "promise"] {
        let mut world = serving(2, fields);
        let host = world.ready("web").remove(0);
        world.run(70);
        world.programs.insert("v1", Program { starts: false, ..IDLE });
        world.run(5);
        drain(&mut world, &host);
        world.run(40);
        assert!(is_drained(&world, &host), "{fields}");
    }
}

#[test]
fn a_drain_does_not_wait_for_a_best_effort_replica_that_no_host_takes() {
    let mut world = serving(2, "require = { host = 'h1' }");
    drain(&mut world, "h1");
    world.run(5);
    assert!(!is_drained(&world, "h1"));
    world.run(10);
    assert!(is_drained(&world, "h1"));
}

#[test]
fn a_rollback_passes_over_a_lost_host_if_a_majority_stays_up() {
    for (replicas, least, undone) in [(5, 3, 4), (4, 3, 0), (3, 2, 0)] {
        let fields = format!("volumes = ['data']; replicas = {replicas}");
        let mut world = serving(replicas, &fields);
        world.accept(&format!("web v2; {fields}"));
        world.run(40);
        world.silent.insert("h1".into());
        world.run(30);
        world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
        keep(&mut world, least, 40);
        let ready = world.ledger.tasks_of(world.job("web")).filter(|(it, host)| it.is_ready(host));
        assert_eq!(ready.filter(|(task, _)| task.revision == 1).count(), undone);
    }
}

#[test]
fn replicas_spread_again_after_a_reboot_too_short_for_a_host_to_be_lost() {
    let mut world = serving(2, "promise; replicas = 2");
    let host = world.host("h1");
    let (task, phase) = (
        *host.tasks.keys().next().unwrap(),
        Phase::Declined { reason: "it is shutting down".into() },
    );
    world.commit(Change::Host(HostChange::Report(Report {
        host: host.name().clone(),
        incarnation: host.hello.incarnation,
        sequence: host.report_sequence + 1,
        tasks: vec![TaskStatus { task, phase, restarts: 0 }],
        notices: Vec::new(),
        strays: None,
        cpu_times: Vec::new(),
        seals: Vec::new(),
    })));
    world.silent.insert("h1".into());
    world.run(7);
    assert_eq!(world.ready("web"), ["h2"; 2]);
    world.silent.clear();
    world.register(1, 4.0, 2);
    world.run(70);
    assert_eq!(world.ready("web"), ["h1", "h2"]);
}

#[test]
fn the_room_that_an_old_replica_gives_up_does_not_go_to_a_batch_backlog() {
    let mut world = World::new(1, 4.0);
    let part = |parts: u64| world.host("h1").free().memory.0 / parts;
    let (large, small) = (part(2), part(8));
    world.accept(&format!("web v1; memory = {large}"));
    world.run(5);
    world.accept(&format!("crunch work; tasks = 50; priority = 1; cpu = 0.01; memory = {small}"));
    world.run(10);
    world.accept(&format!("web v2; memory = {large}"));
    world.run(25);
    assert_eq!((programs(&world), world.ready("web").len()), (vec!["v2".into()], 1));
}

#[test]
fn a_best_effort_rollout_goes_on_when_a_host_is_drained_just_after_it_began() {
    let fields = "replicas = 3; ports = { admin = 9000 }";
    let mut world = serving(3, fields);
    let host = world.ledger.host(world.tasks("web")[2].host).name().to_string();
    world.accept(&format!("web v2; {fields}"));
    world.run(2);
    drain(&mut world, &host);
    world.run(90);
    assert_eq!(programs(&world), ["v2"; 2]);
}

#[test]
fn no_replica_makes_way_for_one_whose_port_is_taken() {
    let mut world = serving(1, "replicas = 1");
    world.accept("other v1; ports = { admin = 9000 }");
    world.run(3);
    world.accept("web v2; replicas = 1; ports = { admin = 9000 }");
    keep(&mut world, 1, 80);
}

#[test]
fn a_drain_does_not_wait_for_a_replica_that_had_ceased_to_be_ready() {
    let mut world = serving(2, "class = 'reserved'");
    let task = world.tasks("web").remove(0);
    world.programs.insert("v1", TOLD);
    tell(&mut world, &task, false, 0);
    world.run(35);
    let host = world.ledger.host(task.host).name().to_string();
    drain(&mut world, &host);
    assert_eq!(world.ledger.owed_to(world.host(&host)).count(), 0);
}

#[test]
fn a_drain_tries_another_host_for_each_replacement_that_crashes() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("v1", HEALTHY);
    let undrain = |world: &mut World, host: &str| {
        drop(world.request(Request::Undrain { host: host.parse().unwrap() }))
    };
    ["h2", "h3", "h4"].into_iter().for_each(|host| drain(&mut world, host));
    world.accept("web v1; promise; replicas = 2");
    world.run(10);
    world.crashing.insert("h2".into());
    undrain(&mut world, "h2");
    drain(&mut world, "h1");
    world.run(1);
    ["h3", "h4"].into_iter().for_each(|host| undrain(&mut world, host));
    keep(&mut world, 2, 40);
    assert!(is_drained(&world, "h1"));
}

#[test]
fn batch_work_that_comes_while_an_old_replica_stops_does_not_take_its_successors_room() {
    let mut world = World::new(1, 4.0);
    let tenth = world.host("h1").free().memory.0 / 10;
    world.accept(&format!("web v1; memory = {}", 4 * tenth));
    world.run(5);
    world.lingering = true;
    world.accept(&format!("web v2; memory = {}", 7 * tenth));
    world.run(12);
    assert!(world.tasks("web")[0].is_stopping());
    world.accept(&format!("crunch work; tasks = 50; cpu = 0.01; memory = {tenth}"));
    world.run(3);
    world.lingering = false;
    world.run(5);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn a_scale_down_keeps_a_ready_replica_for_each_place_until_its_own_is_ready() {
    for fields in ["replicas = 3", "class = 'reserved'; replicas = 3", DB] {
        let mut world = serving(3, fields);
        let first = world.tasks("web").into_iter().find(|task| task.index == 0).unwrap();
        world.crashing.insert(world.ledger.host(first.host).name().to_string());
        world.run(1);
        world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
        keep(&mut world, 1, 90);
        assert_eq!(world.tasks("web").len(), 2);
        world.crashing.clear();
        keep(&mut world, 1, 10);
        assert_eq!((world.tasks("web").len(), world.job("web").rollout), (1, Rollout::Complete));
    }
}

#[test]
fn a_replica_that_was_scaled_away_gives_its_room_to_a_place_that_finds_no_other() {
    let mut world = serving(2, "class = 'reserved'; replicas = 2; memory = '6GiB'");
    let first = world.tasks("web").into_iter().find(|task| task.index == 0).unwrap();
    world.silent.insert(world.ledger.host(first.host).name().to_string());
    world.run(5);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
    world.run(60);
    assert_eq!((world.ready("web").len(), world.job("web").rollout), (1, Rollout::Complete));
}

#[test]
fn a_scale_down_counts_on_no_replica_whose_host_is_silent() {
    let mut world = serving(3, "class = 'reserved'; replicas = 3");
    let tasks = world.tasks("web");
    let (dead, live): (Vec<_>, Vec<_>) = tasks.iter().partition(|task| task.index < 2);
    for task in dead {
        world.silent.insert(world.ledger.host(task.host).name().to_string());
    }
    world.run(4);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
    let host = world.ledger.host(live[0].host).name().to_string();
    world.run_checking(40, |world| assert!(world.ready("web").contains(&host)));
}

#[test]
fn a_scale_down_that_waits_for_a_standby_says_how_to_end_the_active_replica() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("told", TOLD);
    world.accept("web told; class = 'reserved'; replicas = 2");
    let tasks = world.tasks("web");
    tasks.iter().for_each(|task| tell(&mut world, task, task.index == 1, 0));
    world.run(5);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
    world.run(70);
    let reason = world.job("web").failed_version.clone().unwrap().reason;
    drain(&mut world, reason.split_once("drain ").unwrap().1);
    world.run(5);
    assert_eq!(Vec::from_iter(world.tasks("web").iter().map(|task| task.index)), [0]);
}

#[test]
fn a_rebooted_host_is_told_not_to_start_a_stop_first_replica_beside_its_successor() {
    for (way, hosts, is_replaced) in
        [("stop", "a", true), ("stop", "b", false), ("start", "a", false)]
    {
        let fields =
            format!("class = 'reserved'; replace = '{way}-first'; require.zone = '{hosts}'");
        let mut world = serving(3, &fields);
        let (old, host) = (world.tasks("web")[0].id, world.ready("web").remove(0));
        world.programs.insert("v1", TOLD);
        world.silent.insert(host.clone());
        world.run(25);
        world.register(host[1..].parse().unwrap(), 4.0, 2);
        let told = world.ledger.assignment(world.host(&host));
        assert_eq!(told.tasks[&old].is_replaced, is_replaced, "{fields}");
    }
}

/// A restored cluster, whose hosts have reported so many `strays`, and that the replica may have moved.
fn restored_without_its_replica(strays: u32) -> World {
    let mut world = serving(2, "class = 'reserved'");
    let (old, host) = (world.tasks("web")[0].id, world.ready("web").remove(0));
    let may_have_moved =
        |world: &World| world.ledger.assignment(world.host(&host)).tasks[&old].may_have_moved;
    assert!(!may_have_moved(&world));
    world.ledger.begin_epoch(2);
    assert!(may_have_moved(&world));
    let phase = Phase::Backoff { reason: Phase::MAY_RUN_ELSEWHERE.into() };
    let tasks = vec![TaskStatus { task: old, phase, restarts: 0 }];
    let report = Report { tasks, ..crate::world::blank_report(world.host(&host)) };
    world.commit(Change::Host(HostChange::Report(report)));
    world.strays = strays;
    for name in ["h1", "h2"] {
        crate::volumes::report(&mut world, name, |world| crate::volumes::holding(world, &[]));
    }
    world.programs.insert("v1", TOLD);
    world.run(1);
    world.programs.insert("v1", HEALTHY);
    world
}

#[test]
fn after_a_restore_a_host_that_the_backup_lacks_has_as_long_to_call_as_a_silent_one() {
    for calls in [true, false] {
        let mut world = restored_without_its_replica(0);
        world.run_checking(12, |world| assert_eq!(world.tasks("web"), []));
        if calls {
            world.register(3, 4.0, 1);
        }
        world.run(10);
        assert_eq!(world.tasks("web").is_empty(), calls);
    }
}

#[test]
fn after_a_restore_a_stop_first_replica_waits_until_no_host_has_an_unknown_task() {
    let mut world = restored_without_its_replica(1);
    world.run_checking(30, |world| assert_eq!(world.tasks("web"), []));
    assert!(world.job("web").blocked.as_ref().unwrap().contains("was restored"));
    world.strays = 0;
    world.run_until(3, |world| world.ready("web").len() == 1);
}

#[test]
fn after_a_restore_a_stop_first_replica_that_had_yet_to_start_may_have_moved_too() {
    let mut world = serving(2, "class = 'reserved'");
    world.accept("late v1; class = 'reserved'; replace = 'stop-first'");
    let task = world.tasks("late")[0].id;
    let may_have_moved = |world: &World| {
        let told = ["h1", "h2"].map(|host| world.ledger.assignment(world.host(host)));
        told.iter().find_map(|it| it.tasks.get(&task)).unwrap().may_have_moved
    };
    assert!(!may_have_moved(&world));
    world.ledger.begin_epoch(2);
    assert!(may_have_moved(&world));
}

#[test]
fn a_drain_waits_for_the_successor_of_a_replica_that_was_already_stopping() {
    for is_rollout in [false, true] {
        let mut world = serving(2, "class = 'reserved'");
        let host = world.ready("web").remove(0);
        world.lingering = true;
        world.programs.extend([("v1", TOLD), ("v2", TOLD)]);
        if is_rollout {
            world.accept("web v2; class = 'reserved'");
            world.run(70);
        } else {
            drain(&mut world, &host);
            world.run(2);
            world.request(Request::Undrain { host: host.parse().unwrap() });
        }
        assert!(world.ready("web").is_empty());
        drain(&mut world, &host);
        world.lingering = false;
        world.run_checking(20, |world| assert!(!is_drained(world, &host), "{is_rollout}"));
        world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY)]);
        world.run_until(10, |world| is_drained(world, &host));
    }
}

#[test]
fn a_drain_does_not_wait_for_a_place_that_a_rollout_left_down() {
    let mut world = serving(2, "class = 'reserved'");
    let (host, broken) = (world.ready("web").remove(0), Program { starts: false, ..IDLE });
    world.accept("web told; class = 'reserved'");
    world.run(2);
    world.programs.extend([("v1", broken), ("told", broken)]);
    world.run(40);
    drain(&mut world, &host);
    world.run_until(10, |world| is_drained(world, &host));
}

#[test]
fn a_best_effort_service_that_becomes_committed_evicts_none_of_its_own_replicas() {
    let (large, port) = ("memory = '5GiB'", "ports = { fixed = 8080 }");
    for (class, least) in [("promise", 3), ("class = 'reserved'", 2)] {
        for (fields, hosts, least) in
            [(large, 4, None), (large, 6, Some(least)), (port, 3, Some(2))]
        {
            let mut world = serving(hosts, &format!("replicas = 3; {fields}"));
            let next = format!("web v2; replicas = 3; {fields}; {class}");
            let Some(least) = least else {
                world.refuse(&next);
                continue;
            };
            assert_eq!(world.accept(&next).displaced, []);
            world.run_checking(60, |world| {
                let started = world.tasks("web").into_iter().filter(|it| it.intent == Intent::Run);
                let mut hosts = Vec::from_iter(started.map(|it| it.host));
                hosts.sort();
                assert!(hosts.windows(2).all(|it| it[0] != it[1]), "{next}");
                assert!(world.ready("web").len() >= least, "{next}");
            });
            assert_eq!(programs(&world), ["v2"; 3], "{next}");
        }
    }
}
