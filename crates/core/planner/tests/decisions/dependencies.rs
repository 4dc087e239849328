//! Which jobs a promise reaches, by its calls and by `depends_on`.

use std::sync::Arc;

use tailbound_planner::Fleet;
use tailbound_wire::{Calls, Digest};

use crate::world::World;

/// The promised job that the host of `job` is told to protect it for.
fn protected_for(world: &World, job: &str) -> Option<String> {
    let task = world.tasks(job).remove(0);
    let assignment = world.ledger.assignment(world.ledger.host(task.host));
    let reliance = assignment.tasks[&task.id].reliance?;
    Some(world.ledger.job(reliance.dependent)?.name().to_string())
}

#[test]
fn the_tightest_promise_reaches_through_a_cycle_and_only_so_deep() {
    let mut world = World::new(4, 4.0);
    for (job, on) in [("a", "'b'"), ("b", "'a', 'c'"), ("c", "'d'"), ("d", "'e'"), ("e", "'no'")] {
        world.accept(&format!("{job} {job}; class = 'reserved'; cpu = 0.1; depends_on = [{on}]"));
    }
    world.accept("tight t; promise; depends_on = ['a']");
    world.accept("loose l; promise = 'p99 under 1 s at 1 rps'; depends_on = ['d']");
    world.run(2);
    let all =
        |world: &World| ["a", "d", "e"].map(|job| protected_for(world, job).unwrap_or_default());
    assert_eq!(all(&world), ["tight", "tight", "loose"]);
    world.accept("tight t; promise");
    world.run(2);
    assert_eq!(all(&world), ["", "loose", "loose"]);
}

#[test]
fn a_connection_ties_two_jobs_beyond_its_leader_until_it_is_long_unseen() {
    let mut world = World::new(2, 4.0);
    world.accept("db db; class = 'reserved'; require = { host = 'h1' }");
    world.accept("web web; promise; require = { host = 'h1' }");
    world.accept("other o; class = 'reserved'; require = { host = 'h2' }");
    world.run(2);
    let calling = |world: &mut World, to: &str| {
        let (host, task) = (world.host("h1"), world.tasks("web").remove(0));
        let mut digest = Digest::clone(world.survey().digest(host).unwrap());
        digest.calls = vec![Calls {
            task: task.id,
            job: task.job,
            to: vec![to.parse().unwrap()],
            named: Vec::new(),
        }];
        world.fleet.observe(Arc::new(digest), world.now);
        world.fleet.resolve_calls(&world.ledger, world.now);
        world.run(1);
        protected_for(world, "db")
    };
    assert_eq!(calling(&mut world, "192.0.2.1:80"), None);
    assert_eq!(calling(&mut world, "127.0.0.1:81"), None);
    assert_eq!(calling(&mut world, "[::ffff:127.0.0.1]:80").as_deref(), Some("web"));
    world.fleet = Fleet::default();
    world.skip(3000);
    assert_eq!(protected_for(&world, "db").as_deref(), Some("web"));
    assert_eq!(protected_for(&world, "other"), None);
    world.skip(700);
    assert_eq!(protected_for(&world, "db"), None);
}

#[test]
fn a_name_in_a_span_ties_two_jobs_if_it_means_that_job_or_its_host_and_its_port() {
    for (name, port, tied) in [
        ("db.example.net", 80, true),
        ("h2", 80, true),
        ("db", 81, false),
        ("api.example.net", 80, false),
    ] {
        let mut world = World::new(2, 4.0);
        world.accept("db db; class = 'reserved'; require = { host = 'h2' }");
        world.accept("web web; promise; require = { host = 'h1' }");
        world.run(2);
        let (task, named) = (world.tasks("web").remove(0), vec![(name.into(), port)]);
        let mut digest = Digest::clone(world.survey().digest(world.host("h1")).unwrap());
        digest.calls = vec![Calls { task: task.id, job: task.job, to: Vec::new(), named }];
        world.fleet.observe(Arc::new(digest), world.now);
        world.fleet.resolve_calls(&world.ledger, world.now);
        world.run(1);
        assert_eq!(protected_for(&world, "db").is_some(), tied, "{name}:{port}");
    }
}
