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
fn a_shield_caps_and_paces_writers_on_a_host_whose_own_services_do_not_wait_for_the_disk() {
    let mut world = World::new(1, 1000.0);
    let [writer, other] = [DISK, crate::world::CPU].map(|appetite| world.add(appetite, 0.0));
    world.job(writer).is_buffered = true;
    world.run(5.0);
    let (victim, target) = (tailbound_model::JobId(99), std::time::Duration::from_millis(16));
    for disk_rate in [4_000_000, 64_000_000] {
        world.controller.order_shield(Some(tailbound_wire::Shield { victim, target, disk_rate }));
        world.run(2.0);
        let speeds = world.run(5.0);
        let kept = speeds[&writer] * DISK.disk / disk_rate as f64;
        assert!((0.9..1.1).contains(&kept) && speeds[&other] > 0.99, "{speeds:?}");
        assert_eq!(world.limits[&writer].writeback.map(|it| it.flush), Some(target / 16));
    }
    let told = Vec::from_iter(world.notices.iter().map(|it| (it.job, it.kind.clone())));
    assert_eq!(told, [(Some(writer), tailbound_wire::NoticeKind::Throttled(Some(victim)))]);
    world.controller.order_shield(None);
    world.run(1.0);
    assert!(world.run(1.0)[&writer] > 0.99 && world.limits[&writer].writeback.is_none());
}
