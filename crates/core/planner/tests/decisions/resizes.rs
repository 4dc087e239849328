//! A version's `cpu` is reserved for each replica that it keeps, and only once.

use tailbound_model::Millicores;

use crate::world::{IDLE, Program, World};

fn held(world: &World, job: &str) -> Vec<Millicores> {
    world.tasks(job).iter().map(|task| task.size.cpu).collect()
}

#[test]
fn replicas_that_are_kept_from_the_version_before_last_get_the_new_cpu() {
    for (class, cores) in
        [("class = 'reserved'", 1.5), ("class = 'reserved'", 0.2), ("promise", 1.5)]
    {
        let mut world = World::new(3, 4.0);
        world.programs.insert("hangs", Program { heard: false, ..IDLE });
        let db = |program, cores| format!("db {program}; {class}; replicas = 3; cpu = {cores}");
        world.accept(&db("v1", 0.5));
        world.run(20);
        world.accept(&db("hangs", cores));
        world.run(3);
        world.accept(&db("v1", cores));
        let job = world.job("db");
        let current = world.tasks("db").into_iter().filter(|task| job.is_current(task));
        let sizes: Vec<_> = current.map(|task| task.size.cpu).collect();
        assert_eq!(sizes, [Millicores::from_cores(cores); 3], "{class}");
    }
}

#[test]
fn a_replica_that_must_move_for_more_cpu_is_granted_room_once() {
    for (hosts, order) in
        [(2, "stop-first"), (2, "start-first"), (3, "stop-first"), (3, "start-first")]
    {
        let mut world = World::new(1, 4.0);
        let db = |cores| format!("db v1; class = 'reserved'; replace = '{order}'; cpu = {cores}");
        world.accept(&db(0.1));
        world.accept("neighbour v1; class = 'reserved'; cpu = 2");
        (2..=hosts).for_each(|number| drop(world.register(number, 4.0, 1)));
        world.run(5);
        world.accept(&db(2.5));
        assert_eq!(held(&world, "db"), [Millicores(100), Millicores(2500)], "{order}");
        world.run(15);
        assert_eq!((held(&world, "db"), world.ready("db").len()), (vec![Millicores(2500)], 1));
    }
}

#[test]
fn a_size_that_no_host_has_is_refused_with_the_shortfall_and_a_size_that_fits() {
    let job = |cpu: &str| {
        format!("web web; promise = 'p99 under 25 ms at 100 rps'; replicas = 5; cpu = {cpu}")
    };
    let mut world = World::new(5, 32.0);
    world.accept(&job("2"));
    world.run(3);
    let text = world.refuse(&job("33")).to_string();
    assert!(text.contains("32 cores free, 1 core short") && !text.contains("leaving"), "{text}");
    let advised = text.split_once("cpu = ").expect(&text).1.split([';', ',']).next().unwrap();
    assert!(advised.parse::<f64>().unwrap() > 25.0, "{text}");
    world.accept(&job(advised));
}

#[test]
fn the_size_that_is_advised_for_many_replicas_counts_on_many_hosts() {
    let mut world = World::new(300, 32.0);
    let text = world.refuse("db db; class = 'reserved'; replicas = 900; cpu = 16").to_string();
    assert!(text.contains("cpu = 10."), "{text}");
}
