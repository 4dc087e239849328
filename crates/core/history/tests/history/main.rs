//! Hosts, relays and servers under seeded faults, and one server through weeks, wrong clocks and lost files.

mod disk;
mod faults;
mod host;
mod lone;
mod server;
mod truth;
mod world;

use world::{Plant, World};

const SEEDS: u64 = 40;

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var_os("SEEDS").map_or(usual, |it| it.to_str().unwrap().parse().unwrap())
}

#[test]
fn every_count_is_exact_and_no_coverage_is_overstated_through_all_faults() {
    let mut seen = std::collections::BTreeMap::<&str, u64>::new();
    for seed in seeds(SEEDS) {
        let mut world = World::new(seed, None);
        if let Err(broken) = world.run() {
            panic!("seed {seed}, at {:?}: {broken}", world.io.now);
        }
        world.io.seen.iter().for_each(|(what, times)| *seen.entry(what).or_default() += times);
    }
    println!("{seen:#?}");
    for needed in faults::KINDS.into_iter().chain(world::EVENTS) {
        assert!(seen.contains_key(needed), "no run had this: {needed}");
    }
}

#[test]
fn every_count_is_exact_after_a_long_overload_with_all_faults() {
    for seed in seeds(8) {
        let mut world = World::overloaded(seed);
        if let Err(broken) = world.run() {
            panic!("seed {seed}, at {:?}: {broken}", world.io.now);
        }
    }
}

/// The simulation must be able to fail, and for the right reason.
fn assert_is_caught(plant: Plant, reason: &str) {
    let broken =
        (0..10 * SEEDS).find_map(|seed| Some((seed, World::new(seed, Some(plant)).run().err()?)));
    println!("{plant:?}: {broken:?}");
    assert!(broken.is_some_and(|(_, it)| it.contains(reason)), "{plant:?}");
}

#[test]
fn a_server_that_confirms_before_it_syncs_is_caught() {
    assert_is_caught(Plant::ConfirmsBeforeSync, "no disk has");
}

#[test]
fn a_leader_that_does_without_a_majority_is_caught() {
    assert_is_caught(Plant::OneDiskSuffices, "no disk has");
}

#[test]
fn receipts_before_the_commit_are_caught() {
    assert_is_caught(Plant::EarlyReceipts, "confirmed");
}

#[test]
fn a_server_that_deletes_files_before_they_are_decided_is_caught() {
    assert_is_caught(Plant::DeletesUndecided, "no disk has");
}

#[test]
fn a_ledger_that_forgets_ended_tasks_at_once_is_caught() {
    assert_is_caught(Plant::ForgetsEndedLives, "cover");
}

#[test]
fn a_host_that_renames_what_it_resends_is_caught() {
    assert_is_caught(Plant::RenamesResends, "were made");
}
