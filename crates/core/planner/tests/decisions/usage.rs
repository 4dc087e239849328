//! What the ledger adds up for each team.

use tailbound_ledger::{Change, Entry, HostChange, Stamp, Usage};
use tailbound_model::UnixMillis;
use tailbound_wire::{CpuTime, Report};

use crate::world::{World, blank_report};

const HOUR: u64 = 3_600_000;

fn total(world: &World) -> Usage {
    world.ledger.total_use(world.ledger.team("default").unwrap())
}

#[test]
fn each_of_the_last_sixty_days_is_exact_and_the_readings_stay_few() {
    let mut world = World::new(1, 8.0);
    let now = |world: &World| world.ledger.stamp().wall.0;
    let midnight = now(&world).next_multiple_of(24 * HOUR);
    world.skip((midnight - now(&world)) / 1000 - 2);
    for (cpu, hours) in [(1, 18), (5, 6)].repeat(200) {
        world.accept(&format!("db x; class = 'reserved'; cpu = {cpu}"));
        world.skip(hours * 3600 - 2);
    }
    let team = world.ledger.team("default").unwrap();
    let day = |number: u64| UnixMillis(midnight + number * 24 * HOUR);
    for number in 138..200 {
        let used = world.ledger.use_in(team, day(number)..day(number + 1));
        let hours =
            [used.committed_cpu, used.committed_memory].map(|it| (it / 36.0).round() / 100.0);
        assert_eq!(hours, [48.0, 12.0], "day {number}");
    }
    assert!(world.ledger.use_known_from(team) > Some(day(0)));
}

#[test]
fn reservations_count_while_there_is_no_leader_but_not_on_a_lost_host() {
    let mut world = World::new(3, 8.0);
    world.accept("db x; class = 'reserved'; cpu = 2; require.host = 'h1'");
    world.run(10);
    let (mut next, stamp) = (world.ledger.clone(), world.ledger.stamp());
    let stamp = Stamp { wall: UnixMillis(stamp.wall.0 + 90_000), ..stamp };
    next.apply(
        next.version().index + 2,
        &Entry { stamp, commands: Vec::new(), blind: Default::default() },
    );
    assert_eq!(next.total_use(next.team("default").unwrap()).committed_cpu, 200.0);

    world.silent.insert("h1".into());
    world.run(60);
    let lost = total(&world);
    world.run(60);
    assert_eq!(total(&world), lost);
}

#[test]
fn cpu_time_counts_once_however_often_it_is_told_and_anew_for_each_launch() {
    let mut world = World::new(1, 8.0);
    world.accept("web x");
    world.run(1);
    let task = world.tasks("web")[0].id;
    for (launch, seconds) in [(1, 5), (1, 5), (1, 8), (2, 3), (1, 8), (2, 4)] {
        let cpu_times = vec![CpuTime { task, launch, micros: seconds * 1_000_000 }];
        let report = Report { cpu_times, ..blank_report(world.host("h1")) };
        world.commit(Change::Host(HostChange::Report(report)));
    }
    assert_eq!(total(&world).best_effort_cpu, 12.0);
}

#[test]
fn best_effort_tasks_are_charged_at_their_own_size_whatever_version_follows() {
    let huge = "memory = '512GiB'; cpu = 64";
    for (first, next) in [
        ("replicas = 2", format!("replicas = 2; {huge}")),
        ("tasks = 2", format!("tasks = 2; {huge}")),
        ("replicas = 2", "class = 'reserved'".into()),
    ] {
        // Tasks from before an upgrade count as well.
        for version in [1, 2] {
            let mut world = World::at_version(version, 1, 8.0);
            world.accept(&format!("web v1; memory = '512MiB'; {first}"));
            world.run(20);
            world.lingering = true;
            world.accept(&format!("web v2; {next}"));
            world.raise(2);
            let before = total(&world).best_effort_memory;
            world.run(10);
            assert_eq!(total(&world).best_effort_memory - before, 10.0, "{next}");
        }
    }
}
