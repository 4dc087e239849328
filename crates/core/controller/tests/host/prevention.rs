//! What is done to jobs by what they do, before any request is late.

use crate::world::{DISK, World};

fn syncing(seed: u64) -> World {
    let mut world = World::new(seed, 1000.0);
    world.service_use.disk = 4e6;
    world.run(5.0);
    world
}

#[test]
fn writeback_is_paced_from_a_jobs_start_and_only_beside_a_service_that_waits_for_the_disk() {
    for (mut world, is_paced) in [(syncing(1), true), (World::new(1, 1000.0), false)] {
        let writer = world.add(DISK, 0.0);
        assert_eq!(world.limits[&writer].writeback.is_some(), is_paced);
        world.run(5.0);
        assert_eq!(world.limits[&writer].writeback.is_some(), is_paced);
    }
}

#[test]
fn a_direct_writer_starts_slowly_although_a_paced_one_has_been_borne() {
    let mut world = syncing(2);
    let paced = world.add(DISK, 0.0);
    world.job(paced).is_buffered = true;
    world.run(20.0);
    assert!(world.run(10.0)[&paced] > 0.99);
    let direct = world.add(DISK, 0.0);
    let speeds = world.run(0.2);
    assert!(speeds[&direct] < 0.1 && speeds[&paced] > 0.99, "{speeds:?}");
}

#[test]
fn a_shield_paces_writers_on_a_host_whose_own_services_do_not_wait_for_the_disk() {
    let mut world = World::new(1, 1000.0);
    let writer = world.add(DISK, 0.0);
    world.job(writer).is_buffered = true;
    let target = std::time::Duration::from_millis(16);
    for shield in
        [Some(tailbound_wire::Shield { victim: tailbound_model::JobId(99), target, disk_rate: 4_000_000 }), None]
    {
        world.controller.order_shield(shield);
        world.run(2.0);
        let flush = world.limits[&writer].writeback.map(|it| it.flush);
        assert_eq!(flush, shield.map(|_| target / 16));
    }
}
