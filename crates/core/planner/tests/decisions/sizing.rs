//! Reservations and replicas that follow the promised rate.

use tailbound_model::Millicores;
use tailbound_planner::Request;

use crate::world::{HEALTHY, Program, World};

#[test]
fn a_wrong_guess_is_corrected_in_place_and_then_left_alone() {
    for declared in [0.4, 6.0] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", Program { cores: 1.76, ..HEALTHY });
        let task = world.accept(&format!("web web; promise; cpu = {declared}")).placements[0].task;
        world.run(50);
        world.run_checking(30, |world| {
            let tasks = world.tasks("web");
            assert_eq!((tasks[0].id, tasks[0].size.cpu), (task, Millicores(2000)));
        });
        assert_eq!(world.job("web").current.cpu, Millicores(2000));
    }
}

#[test]
fn a_size_does_not_swing_with_neighbours_that_come_and_go() {
    for (alone, disturbed, sized) in [(0.24, 0.352, 400), (1.2, 1.76, 2000)] {
        let mut world = World::new(1, 8.0);
        world.accept("web web; promise; cpu = 0.1");
        let mut sizes = Vec::new();
        for cores in [disturbed, alone].repeat(4) {
            world.programs.insert("web", Program { cores, ..HEALTHY });
            world.run(100);
            sizes.push(world.tasks("web")[0].size.cpu.0);
        }
        assert_eq!(sizes, [sized; 8]);
    }
}

#[test]
fn a_size_settles_however_long_the_spells_of_dearer_requests_are() {
    for spell in [100, 400, 1000] {
        let mut world = World::new(1, 8.0);
        world.accept("web web; promise; cpu = 0.1");
        for cores in [1.76, 0.9].repeat(2) {
            world.programs.insert("web", Program { cores, ..HEALTHY });
            world.run(spell);
            assert_eq!(world.tasks("web")[0].size.cpu, Millicores(2000), "{spell} s");
        }
    }
}

#[test]
fn a_cold_start_does_not_set_a_size_for_the_first_version_or_the_next() {
    let mut world = World::new(1, 8.0);
    world.accept("web web; promise; cpu = 0.6");
    for _version in 0..2 {
        for second in 0..50 {
            let cores = 0.528 * (1.0 + 2.0 * (-f64::from(second) / 6.0).exp());
            world.programs.insert("web", Program { cores, ..HEALTHY });
            world.run_checking(1, |world| {
                assert!(world.tasks("web").iter().all(|it| it.size.cpu.0 < 700))
            });
        }
        world.request(Request::Restart { job: "web".parse().unwrap() });
    }
}

#[test]
fn an_added_replica_starts_at_what_its_part_of_the_traffic_takes() {
    let mut world = World::new(2, 2.0);
    world.programs.insert("web", Program { cores: 0.88, requests: 34, ..HEALTHY });
    world.accept("web web; promise; cpu = 0.25; max_replicas = 2");
    world.run(50);
    let sizes: Vec<_> = world.tasks("web").iter().map(|task| task.size.cpu.0).collect();
    assert!(sizes.len() == 2 && (1150..=1500).contains(&sizes[1]), "{sizes:?}");
}

#[test]
fn a_second_service_of_the_same_program_starts_at_the_size_that_the_first_needed() {
    let mut world = World::new(1, 3.0);
    world.programs.insert("web", Program { cores: 1.76, ..HEALTHY });
    world.accept("first web; promise; cpu = 0.4");
    world.run(40);
    let refusal = world.refuse("second web; promise; cpu = 0.4");
    assert_eq!(refusal.size.cpu, Millicores(2000));
    assert!(
        refusal.advice.contains("first runs the same program. A replica was measured to use 1.76")
    );
    world.accept("unlike other; promise; cpu = 0.4");
}

#[test]
fn a_guess_that_was_too_large_is_cut_only_for_a_twin_that_declares_the_same() {
    let mut world = World::new(1, 9.0);
    world.programs.insert("web", Program { cores: 0.44, ..HEALTHY });
    world.accept("first web; promise; cpu = 2");
    world.run(50);
    world.programs.clear();
    for (name, fields, cpu) in [
        ("same", "promise; cpu = 2", 500),
        ("larger", "promise; cpu = 2.5", 2500),
        ("busier", "promise = 'p99 under 25 ms at 200 rps'; cpu = 2", 1000),
        ("configured", "promise; cpu = 2; env = { MODE = 'slow' }", 2000),
    ] {
        world.accept(&format!("{name} web; {fields}"));
        world.run(2);
        assert_eq!(world.tasks(name)[0].size.cpu, Millicores(cpu), "{name}");
    }
}

#[test]
fn idle_twins_grow_or_move_before_their_traffic_comes() {
    let mut world = World::new(2, 4.0);
    world.accept("away a; class = 'reserved'; cpu = 4; require = { host = 'h2' }");
    let names = ["first", "second", "third", "fourth"];
    for name in names {
        world.accept(&format!("{name} web; promise; cpu = 0.3"));
    }
    world.request(Request::Stop { job: "away".parse().unwrap() });
    world.programs.insert("first", Program { cores: 1.32, ..HEALTHY });
    world.run(1);
    world.run_checking(70, |world| assert!(names.iter().all(|name| !world.ready(name).is_empty())));
    let sizes: Vec<_> =
        names.iter().flat_map(|name| world.tasks(name)).map(|t| t.size.cpu).collect();
    assert_eq!(sizes, [Millicores(1500); 4]);
}

#[test]
fn a_tail_over_target_on_a_crowded_host_earns_more_room_which_it_keeps_for_a_while() {
    for (neighbour, sized) in [(2.0, 1400), (0.2, 1000)] {
        let mut world = World::new(1, 4.0);
        world.programs.insert("cache", Program { cores: neighbour, ..HEALTHY });
        world.programs.insert("web", Program { cores: 0.88, tail: 1.5, worst: 2.0, ..HEALTHY });
        world.accept("web web; promise");
        world.accept("cache cache; class = 'reserved'; cpu = 2");
        world.run(20);
        let size = |world: &World| world.tasks("web")[0].size.cpu.0;
        world.programs.insert("web", Program { cores: 0.88, worst: 2.0, ..HEALTHY });
        world.run_checking(120, |world| assert_eq!(size(world), sized));
        world.programs.insert("web", Program { cores: 0.88, ..HEALTHY });
        world.run(800);
        assert_eq!(size(&world), 1000);
    }
}

#[test]
fn a_nearly_idle_service_keeps_what_it_declared() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("web", Program { cores: 0.01, requests: 1, ..HEALTHY });
    world.accept("web web; promise; cpu = 4");
    world.run(90);
    assert_eq!(world.tasks("web")[0].size.cpu, Millicores(4000));
}

#[test]
fn a_replica_that_outgrows_its_host_moves_replacement_first() {
    let mut world = World::new(2, 4.0);
    world.accept("away a; class = 'reserved'; cpu = 4; require = { host = 'h2' }");
    world.accept("cache c; class = 'reserved'; cpu = 3");
    world.programs.insert("web", Program { cores: 1.76, ..HEALTHY });
    world.accept("web web; promise");
    world.run(45);
    assert!(
        world
            .job("web")
            .blocked
            .as_ref()
            .unwrap()
            .ends_with("h1 cannot give 2 cores: 0 cores free, 1 core short")
    );
    world.request(tailbound_planner::Request::Stop { job: "away".parse().unwrap() });
    world.run_checking(10, |world| assert!(!world.ready("web").is_empty()));
    assert_eq!((world.ready("web"), world.job("web").blocked.clone()), (vec!["h2".into()], None));
}

#[test]
fn a_saturated_service_gains_replicas_up_to_its_limit_only() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("web", Program { cores: 0.8, tail: 5.0, ..HEALTHY });
    world.accept("web web; promise; max_replicas = 3");
    world.accept("fixed web; promise");
    world.run(120);
    assert_eq!((world.ready("web").len(), world.ready("fixed").len()), (3, 1));
}

#[test]
fn of_two_services_that_hurt_each_other_the_newer_moves_unless_it_is_reserved() {
    for (newer, stays) in
        [("promise", "older"), ("class = 'reserved'", "newer"), ("promise; volumes = 'v'", "newer")]
    {
        let mut world = World::new(2, 2.5);
        world.accept("away a; class = 'reserved'; cpu = 2; require = { host = 'h2' }");
        world.accept("older a; promise");
        world.accept(&format!("newer b; {newer}"));
        let (first, moves) =
            (world.tasks(stays)[0].id, if stays == "older" { "newer" } else { "older" });
        world.request(Request::Stop { job: "away".parse().unwrap() });
        // Together they crowd the host, yet neither asks for more than it reserved.
        let busy = Program { cores: 0.9, requests: 120, ..HEALTHY };
        world.programs.extend([("a", Program { tail: 2.0, ..busy }), ("b", busy)]);
        world.run(20);
        assert_eq!((world.tasks(stays)[0].id, world.ready(moves)), (first, vec!["h2".into()]));
    }
}

#[test]
fn scaling_keeps_what_was_learned_about_a_replicas_size() {
    for (replicas, cpu) in [(1, 4000), (5, 1370)] {
        let mut world = World::new(5, 8.0);
        world.programs.insert("web", Program { cores: 1.76, requests: 50, ..HEALTHY });
        world.accept("web web; promise; cpu = 0.4; replicas = 2");
        world.run(40);
        world.request(Request::Scale { job: "web".parse().unwrap(), replicas });
        let (job, tasks) = (world.job("web"), world.tasks("web"));
        let current = tasks.iter().filter(|task| job.is_current(task));
        let sizes: Vec<_> = current.map(|task| task.size.cpu).collect();
        assert_eq!(sizes, vec![Millicores(cpu); replicas as usize]);
    }
}

#[test]
fn three_replicas_or_more_are_sized_to_hold_with_any_one_host_lost() {
    for (hosts, replicas, mut sizes) in [
        (2, 2, vec![1000; 2]),
        (3, 3, vec![1000; 3]),
        (5, 5, vec![500; 5]),
        (2, 4, vec![1000; 4]),
        (2, 3, vec![1000, 1000, 2000]),
        (1, 4, vec![500; 4]),
    ] {
        let mut world = World::new(hosts, 8.0);
        let (cores, requests) = (1.76 / f64::from(replicas), 1200 / replicas);
        world.programs.insert("web", Program { cores, requests, ..HEALTHY });
        let promise = "promise = 'p99 under 25 ms at 1200 rps'";
        world.accept(&format!("web web; {promise}; replicas = {replicas}; cpu = 0.1"));
        world.run(45);
        let mut found: Vec<_> = world.tasks("web").iter().map(|task| task.size.cpu.0).collect();
        found.sort_unstable();
        sizes.retain(|size| !found.iter().any(|it| it.abs_diff(*size) <= size / 20));
        assert!(sizes.is_empty(), "{found:?} for {replicas} replicas on {hosts} hosts");
    }
}

#[test]
fn scaling_goes_by_the_size_that_was_learned_and_a_refusal_counts_every_replica() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", Program { cores: 0.352, requests: 50, ..HEALTHY });
    world.accept("web web; promise; replicas = 2");
    world.run(60);
    assert_eq!(world.job("web").current.cpu, Millicores(400));
    // Each of twenty would get so little traffic that it has the smallest size.
    let refusal = world.refuse("web web; promise; replicas = 20");
    assert_eq!((refusal.wanted, refusal.size.cpu), (20, Millicores(250)));
    assert!(refusal.advice.contains(&format!("replicas = {} ", refusal.fitting)), "{refusal}");

    for (replicas, cpu) in [(6, 250), (3, 320), (1, 800)] {
        world.request(Request::Scale { job: "web".parse().unwrap(), replicas });
        let current = &world.job("web").current;
        assert_eq!((current.replicas, current.cpu), (replicas, Millicores(cpu)));
    }
}

#[test]
fn a_dear_start_inflates_no_size_and_the_right_one_follows_within_about_a_minute() {
    let mut world = World::new(1, 8.0);
    world.accept("web web; promise; cpu = 0.1");
    for (cores, seconds) in [(1.32, 9), (0.88, 53)] {
        world.programs.insert("web", Program { cores, ..HEALTHY });
        world.run_checking(seconds, |world| assert!(world.tasks("web")[0].size.cpu.0 <= 1000));
    }
    assert_eq!(world.tasks("web")[0].size.cpu, Millicores(1000));
}

/// A Node.js replica with tracing, at a third of its promised rate. These are its measured costs.
#[test]
fn a_program_that_warms_for_minutes_is_not_sized_by_its_first_half_minute() {
    let mut world = World::new(1, 3.0);
    world.accept("web web; promise = 'p99 under 25 ms at 600 rps'; replicas = 2");
    for (cores, seconds) in [(0.45, 5), (0.39, 10), (0.33, 15), (0.28, 30), (0.27, 200)] {
        world.programs.insert("web", Program { cores, workers: Some(1), ..HEALTHY });
        world.run_checking(seconds, |world| assert!(world.job("web").current.cpu.0 <= 1000));
    }
}

#[test]
fn a_size_that_light_traffic_set_does_not_block_the_next_deploy() {
    let mut world = World::new(1, 3.0);
    world.programs.insert("web", Program { cores: 0.33, ..HEALTHY });
    world.accept("web web; promise = 'p99 under 25 ms at 600 rps'; replicas = 2");
    world.run(40);
    assert!(world.job("web").current.cpu.0 > 1100);
    world.request(Request::Restart { job: "web".parse().unwrap() });
    world.run_checking(60, |world| assert!(world.ready("web").len() >= 2));
    let current = &world.job("web").current;
    assert!(current.version == 2 && current.cpu.0 > 1100, "{current:?}");
}

#[test]
fn a_replica_on_a_slower_host_gets_more() {
    let mut world = World::new(2, 8.0);
    let program = Program { cores: 0.88, requests: 50, ..HEALTHY };
    world.programs.insert("web", program);
    world.on_host.insert("h2".into(), Program { cores: 1.76, ..program });
    world.accept("web web; promise; replicas = 2");
    world.run(60);
    let slow = world.tasks("web").into_iter().find(|task| task.host == world.host("h2").id);
    assert!((1900..=2000).contains(&slow.unwrap().size.cpu.0));
}

#[test]
fn an_owner_who_raises_cpu_beyond_the_measurements_gets_it() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("web", Program { cores: 0.44, ..HEALTHY });
    world.accept("web web; promise");
    world.run(60);
    for (declared, cpu) in [(3.0, 3000), (0.1, 500)] {
        world.accept(&format!("web web; promise; cpu = {declared}"));
        assert_eq!(world.job("web").current.cpu, Millicores(cpu));
    }
}

#[test]
fn reserved_work_leaves_a_measured_service_room_for_its_bursts_even_with_a_host_lost() {
    for (replicas, rate) in [(1, 650), (3, 1300)] {
        let mut world = World::new(replicas, 2.0);
        let requests = rate / replicas;
        let cores = 0.88 * f64::from(requests) / 650.0;
        world.programs.insert("web", Program { cores, requests, ..HEALTHY });
        let promise = format!("promise = 'p99 under 25 ms at {rate} rps'");
        world.accept(&format!("web web; {promise}; replicas = {replicas}"));
        world.run(40);
        world.refuse("cache c; class = 'reserved'; cpu = 1");
        world.accept("cache c; class = 'reserved'; cpu = 0.75");
    }
}

#[test]
fn an_outage_of_a_dependency_makes_no_request_cheaper() {
    let usual = Program { cores: 0.6, requests: 75, in_spans: 1.2, ..HEALTHY };
    let hung = Program { requests: 0, cores: 0.0, ..usual };
    let given_up = Program { cores: 0.01, failed: 75, ..usual };
    let left = Program { cores: 0.01, late: 75, ..usual };
    let drained = Program { requests: 300, cores: 0.05, late: 300, tail: 9.0, ..usual };
    // Only the cheap requests are answered, and clients leave the others in time.
    let doubt = Some(tailbound_wire::Doubt::Unknown);
    let unseen = Program { requests: 60, cores: 0.1, doubt, ..usual };
    for (after, seconds) in
        [(unseen, 30), (given_up, 2), (given_up, 5), (left, 2), (left, 12), (drained, 3)]
    {
        for later in [usual, Program { cores: 0.2, requests: 25, ..usual }] {
            let mut world = World::new(1, 8.0);
            world.programs.insert("web", usual);
            world.accept("web web; promise = 'p99 under 900 ms at 75 rps'");
            world.run(90);
            let cost = |world: &World| {
                let points = world.job("web").current.profile.clone().unwrap().points.clone();
                let known = points.iter().filter(|it| it.cores > 0.0);
                known.map(|it| it.cores / it.rate).fold(f32::INFINITY, f32::min)
            };
            let (size, before) = (world.tasks("web")[0].size.cpu, cost(&world));
            for (program, seconds) in [(hung, 8), (after, seconds), (later, 60)] {
                world.programs.insert("web", program);
                for _ in 0..seconds {
                    world.run(1);
                    assert!(cost(&world) > 0.9 * before, "{} after {before}", cost(&world));
                    assert!(world.tasks("web")[0].size.cpu.cores() >= 0.95 * size.cores());
                }
            }
        }
    }
}
