//! The batch queue.

use tailbound_ledger::{AccessChange, JobState, Listed, Outcome, Refusal};
use tailbound_model::{Secret, TaskId};
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

const HOG: Program = Program { cores: 1.0, ..IDLE };

#[test]
fn every_task_completes_once_and_stays_readable_for_ten_minutes() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.accept("run ok; tasks = 100");
    world.run(600);
    let tasks = world.ledger.list_tasks(world.job("run"), TaskId(0), 1000);
    let done = tasks.iter().filter_map(|task| match task {
        Listed::Finished(task) => Some(task.index),
        _ => None,
    });
    assert_eq!(done.collect::<Vec<_>>(), (0..100).collect::<Vec<_>>());
    assert_eq!(world.job("run").state(), JobState::Succeeded);
    world.run(20);
    assert_eq!((world.ledger.job_count(), world.ledger.counts().succeeded), (0, 100));
}

#[test]
fn a_task_that_can_never_be_placed_is_told_what_to_change() {
    let mut world = World::new(1, 4.0);
    world.accept("holder x; class = 'reserved'; ports.http = 80");
    for (fields, expected) in [
        ("memory = '9GiB'", "the largest, h1, has 8 GiB"),
        ("require.zone = 'c'", "no host has zone=c"),
        ("require.host = 'h9'", "no host has host=h9"),
        ("ports.http = 80", "h1: another task holds port 80"),
    ] {
        world.accept(&format!("run x; tasks = 1; {fields}"));
        world.run(1);
        let cause = world.survey().explain_queue(world.job("run")).unwrap();
        assert!(cause.contains(expected), "{cause}");
    }
}

#[test]
fn a_host_gets_no_task_that_it_lacks_the_disk_or_the_open_files_for() {
    let mut world = World::new(1, 4.0);
    world.supervised.most_best_effort = Some(2);
    world.run(1);
    world.accept("run x; tasks = 3; cpu = 0.1");
    let after_a_while = |world: &mut World| {
        world.run(30);
        let cause = world.survey().explain_queue(world.job("run")).unwrap_or_default();
        (world.tasks("run").len(), cause)
    };
    let (placed, cause) = after_a_while(&mut world);
    assert!(placed == 2 && cause.contains("1 host short of open files"), "{placed}: {cause}");
    world.supervised.too_large = [(world.job("run").id, world.job("run").current.revision)].into();
    world.supervised.most_best_effort = Some(3);
    let (placed, cause) = after_a_while(&mut world);
    assert!(placed == 2 && cause.contains("h1: its disk is too full"), "{placed}: {cause}");
    world.supervised.too_large.clear();
    assert_eq!(after_a_while(&mut world).0, 3);
}

#[test]
fn a_new_version_may_try_a_disk_that_was_too_full_for_the_last() {
    let mut world = World::new(1, 4.0);
    world.run(1);
    world.accept("run x; tasks = 1; cpu = 0.1");
    world.run(5);
    let told = world.ledger.assignment(world.host("h1"));
    world.supervised.too_large = told.tasks.values().map(|it| (it.job, it.revision)).collect();
    let job = world.job("run");
    assert_eq!(world.supervised.too_large, [(job.id, job.current.revision)].into());
    world.run(5);
    world.accept("run mended; tasks = 1; cpu = 0.1");
    world.run(60);
    let told = world.ledger.assignment(world.host("h1"));
    let is_new = |it: &&tailbound_wire::TaskAssignment| {
        !world.supervised.too_large.contains(&(it.job, it.revision))
    };
    assert_eq!(told.tasks.values().filter(is_new).count(), 1);
}

#[test]
fn failures_use_retries_and_evictions_do_not() {
    let mut world = World::new(1, 4.0);
    world.accept("run flaky; tasks = 1; retries = 2; memory = '6GiB'");
    world.run(1);
    let receipt = world.accept("web web; promise; memory = '4GiB'");
    assert_eq!(receipt.displaced.len(), 1);
    world.run(1);
    let cause = world.survey().explain_queue(world.job("run")).unwrap();
    assert!(cause.contains("1 host short of memory"), "{cause}");
    world.programs.insert("flaky", Program { exit: Some(false), ..IDLE });
    world.request(Request::Stop { job: "web".parse().unwrap() });
    world.run(5);
    assert_eq!((world.ledger.counts().failed, world.job("run").state()), (3, JobState::Failed));
}

#[test]
fn batch_fills_measured_idle_cpu_and_a_latecomer_is_not_starved() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("hog", HOG);
    world.accept("big hog; tasks = 1000");
    world.run(10);
    assert_eq!((world.host("h1").tasks.len(), world.host("h2").tasks.len()), (4, 4));
    world.accept("small hog; tasks = 5");
    world.run(10);
    assert_eq!(world.tasks("small").len(), 1);
}

#[test]
fn hosts_get_a_deep_backlog_in_few_entries_and_end_up_equally_full() {
    let mut world = World::new(1000, 8.0);
    world.programs.insert("hog", HOG);
    world.run(2);
    (0..40).for_each(|job| drop(world.accept(&format!("job-{job} hog; tasks = 500"))));
    let mut assignments = 0;
    for _ in 0..12 {
        world.run_batch_lane();
        assignments += world.ledger.assignments_changed_from(world.ledger.version().index).count();
    }
    assert!(world.ledger.hosts_after("").all(|host| host.tasks.len() == 8));
    assert!(assignments < 2500, "{assignments} assignments for 8,000 tasks");
}

#[test]
fn a_task_that_a_saturated_host_never_started_goes_elsewhere() {
    let mut world = World::new(1, 2.0);
    world.programs.extend([
        ("spin", Program { cores: 2.0, ..IDLE }),
        ("stuck", Program { heard: false, ..IDLE }),
    ]);
    world.accept("run stuck; tasks = 1");
    world.run(7);
    let first = world.tasks("run")[0].id;
    world.accept("spin spin; class = 'reserved'");
    world.register(2, 2.0, 1);
    world.run(4);
    let tasks = world.tasks("run");
    assert!(tasks[0].id != first && tasks[0].host == world.host("h2").id);
}

#[test]
fn run_always_starts_a_run_and_a_schedule_starts_one_each_time() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    let Request::Submit { spec } = submit("once ok; tasks = 2") else { panic!() };
    for _ in 0..3 {
        world.request(Request::Run { spec: spec.clone(), terms: Default::default() });
    }
    world.run(3);
    assert_eq!(world.ledger.counts().succeeded, 6);
    world.accept("nightly ok; tasks = 1; schedule = '* * * * *'");
    world.run(180);
    assert_eq!(
        (world.ledger.counts().succeeded, world.job("nightly").state()),
        (9, JobState::Scheduled)
    );
}

#[test]
fn schedules_go_on_at_their_times_after_a_clock_was_ahead() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.accept("often ok; tasks = 1; schedule = '* * * * *'");
    world.clock_ahead = 365 * 24 * 3600;
    world.accept("hourly ok; tasks = 1; schedule = '2 * * * *'");
    world.run(70);
    world.clock_ahead = 0;
    world.run(10);
    let before = world.ledger.counts().succeeded;
    world.run(180);
    assert_eq!(world.ledger.counts().succeeded - before, 3 + 1);
}

#[test]
fn a_full_queue_refuses_more_batch_work_but_no_promise() {
    let mut world = World::new(1, 4.0);
    for number in 0..20 {
        world.accept(&format!("b{number} hog; tasks = 1000000"));
    }
    let outcome = world.request(submit("more hog; tasks = 1"));
    assert!(matches!(outcome, Outcome::Refused(Refusal::Limit(_))), "{outcome:?}");
    world.accept("web web; promise");
}

#[test]
fn a_finished_job_cannot_run_again_without_its_secret() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.request(Request::Access(AccessChange::SetSecret(
        "key".parse().unwrap(),
        Secret::new("text"),
    )));
    let Request::Submit { spec } = submit("once ok; tasks = 1; secrets = { KEY = 'key' }") else {
        panic!()
    };
    world.request(Request::Run { spec: spec.clone(), terms: Default::default() });
    world.run(2);
    world.request(Request::Access(AccessChange::RemoveSecret("key".parse().unwrap())));
    let outcome = world.request(Request::Run { spec, terms: Default::default() });
    assert!(matches!(outcome, Outcome::Refused(Refusal::Invalid(_))), "{outcome:?}");
}

#[test]
fn two_jobs_that_wait_together_never_get_the_same_port() {
    let mut world = World::new(1, 4.0);
    world.accept("a hog; ports = { admin = 9000 }");
    world.accept("b hog; ports = { admin = 9000 }");
    world.run(5);
    assert_eq!(world.host("h1").tasks.len(), 1);
}

#[test]
fn best_effort_replicas_spread_over_hosts_and_zones() {
    for (replicas, spread) in [(6, ""), (2, "spread = 'zone'"), (4, "spread = 'zone'")] {
        let mut world = World::new(6, 4.0);
        for number in [1, 3, 5] {
            world.register(number, 32.0, 2);
        }
        world.run(1);
        world.accept(&format!("web x; replicas = {replicas}; cpu = 0.5; {spread}"));
        world.run(2);
        let mut hosts = world.ready("web");
        hosts.dedup();
        let in_a = hosts.iter().filter(|host| world.host(host).hello.labels["zone"] == "a").count();
        assert_eq!((hosts.len(), in_a), (replicas, replicas / 2), "{hosts:?}");
    }
}

#[test]
fn brief_tasks_run_twice_as_many_at_once() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("brief", Program { exit: Some(true), ..HOG });
    world.accept("many brief; tasks = 10000");
    world.run(5);
    assert_eq!(world.host("h1").tasks.len(), 8);
}

#[test]
fn a_task_waits_for_room_that_is_about_to_come_and_shares_otherwise() {
    for (seconds, running) in [(10, 4), (100, 6)] {
        let mut world = World::new(1, 4.0);
        world.programs.insert("hog", HOG);
        world.accept("before hog; tasks = 1");
        world.run(seconds);
        world.programs.insert("before", Program { exit: Some(true), ..HOG });
        world.run(1);
        for number in 0..6 {
            world.accept(&format!("job{number} hog; tasks = 1"));
        }
        world.run(10);
        assert_eq!(world.host("h1").tasks.len(), running);
    }
}

#[test]
fn urgent_work_goes_first_and_shares_the_cpu_but_kills_nothing() {
    let mut world = World::new(1, 2.0);
    world.programs.insert("hog", HOG);
    world.accept("backlog hog; tasks = 100");
    world.run(5);
    let running = world.tasks("backlog");
    world.accept("urgent hog; tasks = 3; priority = 1");
    world.run(1);
    assert_eq!((world.tasks("urgent").len(), world.tasks("backlog")), (2, running));
    world.programs.insert("backlog", Program { exit: Some(true), ..HOG });
    world.programs.insert("urgent", Program { exit: Some(true), ..HOG });
    world.run_checking(2, |world| assert_eq!(world.job("urgent").queued(), 0));
}

#[test]
fn small_tasks_cannot_keep_an_urgent_large_one_from_its_memory() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("hog", HOG);
    world.accept("holder hog; tasks = 1; memory = '4GiB'");
    world.run(1);
    world.accept("large hog; tasks = 1; memory = '7GiB'; priority = 1");
    world.run(1);
    world.accept("small hog; tasks = 100; memory = '2GiB'");
    world.run(100);
    world.programs.insert("holder", Program { exit: Some(true), ..HOG });
    world.run(1);
    assert_eq!((world.tasks("large").len(), world.tasks("small").len()), (1, 0));
}

#[test]
fn jobs_that_fit_nowhere_slow_no_other_and_start_once_they_fit() {
    let finished = |stuck: u32| {
        let mut world = World::new(100, 4.0);
        world.programs.insert("ok", Program { exit: Some(true), ..HOG });
        for number in 0..stuck {
            world.accept(&format!(
                "stuck{number} ok; tasks = 1; require.host = 'h{}'",
                101 + number
            ));
        }
        world.run(2);
        world.accept("many ok; tasks = 1000000");
        world.run(3);
        let finished = world.job("many").succeeded;
        world.register(101, 4.0, 1);
        world.run(5);
        assert!(stuck == 0 || world.job("stuck0").succeeded == 1);
        finished
    };
    let (free, hindered) = (finished(0), finished(500));
    assert!(free > 3000 && hindered * 10 >= free * 9, "{free} and {hindered}");
}

#[test]
fn a_service_takes_free_memory_before_it_displaces_anyone() {
    let mut world = World::new(40, 4.0);
    world.programs.insert("hog", HOG);
    world.accept("busy x; class = 'reserved'; cpu = 2; require.host = 'h7'");
    for number in (1..=40).filter(|number| *number != 7) {
        world.accept(&format!(
            "long{number} hog; tasks = 1; memory = '7GiB'; require.host = 'h{number}'"
        ));
    }
    world.run(2);
    let receipt = world.accept("svc x; class = 'reserved'; memory = '2GiB'");
    assert_eq!((receipt.placements[0].host.as_str(), receipt.displaced), ("h7", vec![]));
}

#[test]
fn a_backlog_fills_a_host_whose_service_is_near_its_target() {
    let mut world = World::new(1, 8.0);
    let web = Program { requests: 1000, tail: 0.85, ..crate::world::HEALTHY };
    let finite = Program { cores: 1.0, lasts: Some((8, 8)), ..IDLE };
    world.programs.extend([("web", web), ("finite", finite)]);
    world.accept("web web; promise = 'p99 under 25 ms at 1000 rps'");
    world.run(20);
    world.accept("work finite; tasks = 500");
    world.run(1);
    assert!(world.tasks("work").len() >= 7, "{}", world.tasks("work").len());
}
