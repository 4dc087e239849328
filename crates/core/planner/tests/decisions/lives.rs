//! The ledger keeps each replica's life until the latency history has settled it.

use std::ops::Range;

use tailbound_history::{Ideal, Sealer};
use tailbound_ledger::{Change, ClusterChange};
use tailbound_planner::Request;

use crate::world::World;

const WEB: &str = "web web; promise = 'p99 under 25 ms at 1000 rps'; cpu = 1";

fn second(world: &World) -> u64 {
    world.draft().ledger().stamp().wall.0 / 1000
}

fn lives(world: &World) -> Vec<Range<u64>> {
    world.ledger.all_lives().flat_map(|(_, lives)| lives).map(|life| life.seconds).collect()
}

/// Commits a seal that knows nothing of the earlier ones but how far they came.
fn seal(world: &mut World) {
    let (manifest, server) = (world.ledger.manifest().clone(), "server".parse().unwrap());
    let rest = manifest.within(&Default::default());
    let lost = tailbound_history::Chore::lose(manifest.files().collect()).draft(
        1,
        &manifest,
        &Ideal::default(),
    );
    let mut sealer = Sealer::open((world.now, 1), &rest, &Ideal::default()).unwrap();
    let sealed = sealer.seal((world.now, second(world)), world.ledger.all_lives());
    for mut draft in [lost.unwrap(), sealed.unwrap()] {
        draft.handle_stored(&server, &Vec::from_iter(draft.files().iter().map(|it| it.0)));
        let change = draft.proposal(std::slice::from_ref(&server)).unwrap().clone();
        world.commit(Change::Cluster(ClusterChange::Latency(change)));
    }
}

#[test]
fn a_life_lasts_from_the_grant_to_the_release_and_is_kept_until_it_is_settled() {
    let mut world = World::new(1, 8.0);
    seal(&mut world);
    let granted = second(&world);
    world.accept(WEB);
    assert_eq!(lives(&world), std::slice::from_ref(&(granted..u64::MAX)));
    world.run(10);
    world.request(Request::Stop { job: "web".parse().unwrap() });
    world.run_until(60, |world| world.tasks("web").is_empty());
    let released = second(&world);
    world.run(100);
    assert!(
        matches!(&lives(&world)[..], [life] if life.start == granted && life.end.abs_diff(released) <= 1),
        "{:?}",
        lives(&world)
    );
    seal(&mut world);
    assert_eq!(lives(&world), []);
}

#[test]
fn a_replica_that_was_granted_just_before_an_outage_is_expected_in_all_of_it() {
    for seals_first in [false, true] {
        let mut world = World::new(1, 8.0);
        seal(&mut world);
        world.accept(WEB);
        world.run(6);
        if seals_first {
            seal(&mut world);
        }
        let stopped = second(&world);
        // The cluster's own clock stands still without a leader.
        world.clock_ahead += 1000;
        world.run(1);
        assert!(lives(&world)[0].start <= stopped - 3, "{:?}", lives(&world));
    }
}
