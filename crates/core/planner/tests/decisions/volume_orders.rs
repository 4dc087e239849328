//! No order, silence or restore costs a replica its latest data, or lets it run twice.

use tailbound_ledger::{
    AccessChange, Change, HostChange, Outcome, RecoveryStep, Role, Token, VolumeOrder,
    VolumeRole::{Home, Removing, Spare},
};
use tailbound_migration::Stored;
use tailbound_model::{Incarnation, Mono, Secret, UnixMillis, Version};
use tailbound_planner::Request;
use tailbound_wire::{
    Checksums, Desired, FolderId, Hello, Holdings, NO_USERS, Notice, NoticeKind, ReadOrder, Report,
    Seal, Source, Trace, VolumeId, VolumeUse,
};

use crate::{
    volumes::{DB, assert_single, holding, order, removals, report, stop, volumes},
    world::{World, blank_report, submit},
};

const REMOVE: VolumeOrder = VolumeOrder::Remove { replica: None, unused: false };
const REMOVE_UNUSED: VolumeOrder = VolumeOrder::Remove { replica: None, unused: true };

/// Three hosts, and a replica that has run on h1. Returns its folder.
fn on_h1() -> (World, VolumeId) {
    on_h1_in(World::new(1, 4.0))
}

fn on_h1_in(mut world: World) -> (World, VolumeId) {
    world.accept(DB);
    world.register(2, 4.0, 1);
    world.register(3, 4.0, 1);
    world.run(5);
    let id = home(&world);
    (world, id)
}

fn home(world: &World) -> VolumeId {
    world.ledger.volumes_from(None).find(|it| it.role() == Home).unwrap().id.clone()
}

fn move_to(host: &str) -> VolumeOrder {
    VolumeOrder::Move { replica: 0, to: host.parse().unwrap(), serial: None, unverified: false }
}

fn move_unverified(host: &str) -> VolumeOrder {
    VolumeOrder::Move { replica: 0, to: host.parse().unwrap(), serial: None, unverified: true }
}

fn move_copy(host: &str, copy: &VolumeId) -> VolumeOrder {
    let (to, serial) = (host.parse().unwrap(), Some(copy.serial));
    VolumeOrder::Move { replica: 0, to, serial, unverified: false }
}

fn read_orders(world: &World, host: &str) -> Vec<ReadOrder> {
    world.ledger.assignment(world.host(host)).sources
}

fn sources(world: &World, host: &str) -> Vec<VolumeId> {
    read_orders(world, host).into_iter().map(|it| it.id).collect()
}

fn reads(world: &mut World, host: &str, order: &ReadOrder, source: Source) {
    let kind = NoticeKind::SourceRead(Box::new((order.clone(), source)));
    world.notice(host, Notice { kind, job: None, evidence: String::new() });
}

fn scale(world: &mut World, replicas: u32) {
    accepted(world.request(Request::Scale { job: "db".parse().unwrap(), replicas }));
    world.run(20);
}

/// The replicas whose folders `--unused` is listed to take.
fn unused(world: &World) -> Vec<u32> {
    world.ledger.volumes_from(None).filter(|it| it.is_unused()).map(|it| it.id.replica).collect()
}

#[track_caller]
fn accepted(outcome: Outcome) {
    assert!(matches!(outcome, Outcome::Accepted(_)), "{outcome:?}");
}

#[track_caller]
fn refused(outcome: Outcome, words: &str) {
    let says = matches!(&outcome, Outcome::Refused(it) if it.to_string().contains(words));
    assert!(says, "{outcome:?}");
}

fn stop_and_move(world: &mut World, to: &str) {
    stop(world);
    world.run(2);
    accepted(order(world, move_to(to)));
}

fn move_and_run(world: &mut World, to: &str) {
    stop_and_move(world, to);
    world.accept(DB);
    world.run(5);
}

/// The folder of the one task that the host is told of.
fn given(world: &World, host: &str) -> VolumeUse {
    let tasks = world.ledger.assignment(world.host(host)).tasks;
    tasks.into_values().next().unwrap().volume.unwrap()
}

fn has(world: &mut World, host: &str, folders: &[&VolumeId]) {
    let folders: Vec<_> = folders.iter().copied().cloned().collect();
    report(world, host, |world| holding(world, &folders));
}

fn runs_on(world: &mut World, host: &str, id: &VolumeId) {
    let running = vec![id.clone()];
    report(world, host, |world| Holdings { running: running.clone(), ..holding(world, &running) });
}

fn resume(world: &mut World, force: bool) -> Outcome {
    world.request(Request::ResumeVolumes { force })
}

fn later(id: &VolumeId) -> VolumeId {
    VolumeId { serial: id.serial + 60_000, ..id.clone() }
}

#[test]
fn unused_spares_a_home_whether_its_job_is_stopped_changed_or_long_gone() {
    let changes: [fn(&mut World); 4] = [
        stop,
        |world| drop(world.accept("db v1; class = 'reserved'")),
        |world| drop(world.accept("db ok; tasks = 1")),
        |world| {
            stop(world);
            world.run(2);
            world.skip(30 * 24 * 3600);
        },
    ];
    for change in changes {
        let mut world = World::new(4, 4.0);
        world.accept(&format!("{DB}; replicas = 2"));
        world.run(5);
        change(&mut world);
        world.run(30);
        refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");
        assert!(volumes(&world).iter().map(|it| it.2).eq([Home, Home]));
    }
}

#[test]
fn unused_spares_replicas_that_may_have_been_added_after_the_backup() {
    let (mut world, first) = on_h1();
    for replicas in [2, 1] {
        world.accept(&format!("{DB}; replicas = {replicas}"));
        world.run(5);
    }
    world.ledger.begin_epoch(1);
    has(&mut world, "h2", &[&VolumeId { replica: 2, ..first }]);
    accepted(resume(&mut world, true));
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");

    // A restart only repeats the backup's count.
    world.run(2);
    accepted(world.request(Request::Restart { job: "db".parse().unwrap() }));
    world.run(20);
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");

    // So does a new version with the same count.
    world.accept("db v2; volumes = ['data']");
    world.run(20);
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");

    [3, 1].into_iter().for_each(|replicas| scale(&mut world, replicas));
    accepted(order(&mut world, REMOVE_UNUSED));
    assert!(volumes(&world).iter().map(|it| it.2).eq([Home, Removing, Removing]));
}

#[test]
fn the_source_of_a_move_is_deleted_only_when_the_replica_has_started_on_the_copy() {
    let (mut world, first) = on_h1();
    stop_and_move(&mut world, "h2");
    // The copy, under the name that it came with, is the home and no spare.
    has(&mut world, "h2", &[&first]);
    accepted(order(&mut world, REMOVE_UNUSED));
    assert_eq!(volumes(&world), [(0, "h1".into(), Removing), (0, "h2".into(), Home)]);
    assert_eq!((removals(&world, "h1"), removals(&world, "h2")), (vec![], vec![]));

    let told = world.host("h1").assignment_index;
    world.accept(DB);
    assert_eq!(given(&world, "h2").moved_from, [first.serial]);
    world.run(5);
    assert_eq!((removals(&world, "h1"), given(&world, "h2").moved_from), (vec![first], vec![]));
    assert!(world.host("h1").assignment_index > told);
}

#[test]
fn a_replica_that_returns_to_a_host_shares_no_name_with_what_it_left_there() {
    let (mut world, first) = on_h1();
    move_and_run(&mut world, "h2");
    let second = home(&world);
    stop_and_move(&mut world, "h1");
    world.accept(DB);
    let third = given(&world, "h1");
    assert!(first < second && second < third.id);
    assert_eq!(third.moved_from, [second.serial]);
}

#[test]
fn a_copy_that_no_replica_has_started_on_is_no_source_and_its_own_source_is() {
    for (to, source) in [("h1", None), ("h3", Some(Source::Reading))] {
        let (mut world, first) = on_h1();
        stop_and_move(&mut world, "h2");
        refused(order(&mut world, move_to(to)), &format!("--copy {}", first.serial));
        accepted(order(&mut world, move_copy(to, &first)));
        world.accept(DB);
        let given = given(&world, to);
        assert_eq!((given.moved_from, given.source), (vec![first.serial], source));
    }
}

#[test]
fn a_copy_is_compared_with_the_home_whenever_it_was_found_and_however_it_is_named() {
    for is_numbered in [false, true] {
        let (mut world, first) = on_h1();
        has(&mut world, "h2", &[&first]);
        stop(&mut world);
        world.run(2);
        let given_order = if is_numbered { move_copy("h2", &first) } else { move_to("h2") };
        accepted(order(&mut world, given_order));
        world.accept(DB);
        assert_eq!(given(&world, "h2").source, Some(Source::Reading));
        assert_eq!(sources(&world, "h1"), std::slice::from_ref(&first));

        // Only the source's host can answer, and it cannot waive the check.
        let read = Source::Read(Checksums::new());
        let asked = read_orders(&world, "h1").remove(0);
        reads(&mut world, "h2", &asked, read.clone());
        reads(&mut world, "h1", &asked, Source::Unverified);
        assert_eq!(given(&world, "h2").source, Some(Source::Reading));
        reads(&mut world, "h1", &asked, read.clone());
        assert_eq!((given(&world, "h2").source, sources(&world, "h1")), (Some(read), vec![]));

        // The same order has the source read again.
        stop(&mut world);
        world.run(2);
        accepted(order(&mut world, move_to("h2")));
        assert_eq!(sources(&world, "h1"), [first]);
    }
}

#[test]
fn a_reading_that_began_before_the_last_order_to_move_verifies_nothing() {
    for to in ["h2", "h3"] {
        let (mut world, first) = on_h1();
        stop_and_move(&mut world, "h2");
        let (earlier, told) =
            (read_orders(&world, "h1").remove(0), world.host("h1").assignment_index);
        accepted(order(&mut world, move_copy(to, &first)));
        assert!(world.host("h1").assignment_index > told);
        world.accept(DB);
        let read = Source::Read(Checksums::new());
        reads(&mut world, "h1", &earlier, read.clone());
        assert_eq!(given(&world, to).source, Some(Source::Reading));
        let last = read_orders(&world, "h1").remove(0);
        reads(&mut world, "h1", &last, read.clone());
        assert_eq!(given(&world, to).source, Some(read));
    }
}

#[test]
fn the_copy_of_a_move_that_was_given_up_is_taken_as_it_lies_only_unverified() {
    let (mut world, first) = on_h1();
    stop_and_move(&mut world, "h2");
    let copy = home(&world);
    accepted(order(&mut world, move_copy("h1", &first)));
    refused(order(&mut world, move_copy("h2", &copy)), "add --unverified");
    // The original has no number of its own now.
    refused(order(&mut world, move_to("h2")), "Start it there first");

    let (to, serial) = ("h2".parse().unwrap(), Some(copy.serial));
    accepted(order(&mut world, VolumeOrder::Move { replica: 0, to, serial, unverified: true }));
}

#[test]
fn after_a_restore_a_copy_that_was_found_is_compared_with_an_original_that_the_backup_knows() {
    let (mut world, first) = on_h1();
    stop(&mut world);
    world.run(2);
    world.ledger.begin_epoch(1);
    ["h1", "h2"].into_iter().for_each(|host| has(&mut world, host, &[&first]));
    accepted(order(&mut world, move_copy("h2", &first)));
    assert_eq!(sources(&world, "h1"), std::slice::from_ref(&first));

    // Of two that it does not know, either may be the original.
    let mut world = World::new(2, 4.0);
    world.ledger.begin_epoch(1);
    ["h1", "h2"].into_iter().for_each(|host| has(&mut world, host, &[&first]));
    accepted(order(&mut world, move_copy("h2", &first)));
    assert_eq!(sources(&world, "h1"), []);
}

#[test]
fn a_copy_that_its_host_has_accepted_is_compared_again_only_by_a_new_move() {
    let (mut world, first) = on_h1();
    stop_and_move(&mut world, "h2");
    // The host has renamed it, and then failed to launch the program.
    let accepted_copy = home(&world);
    has(&mut world, "h2", &[&accepted_copy]);
    refused(order(&mut world, move_to("h2")), &format!("--copy {}", first.serial));
    accepted(order(&mut world, move_copy("h2", &first)));
    world.accept(DB);
    let VolumeUse { id, moved_from, source, .. } = given(&world, "h2");
    assert!(id > accepted_copy);
    assert_eq!((moved_from, source), (vec![first.serial], Some(Source::Reading)));
}

#[test]
fn the_silence_of_a_sources_host_verifies_nothing() {
    let (mut world, _) = on_h1();
    stop_and_move(&mut world, "h2");
    world.silent.insert("h1".into());
    world.run(40);
    world.accept(DB);
    assert_eq!(given(&world, "h2").source, Some(Source::Reading));
    accepted(order(&mut world, move_unverified("h2")));
    assert_eq!(given(&world, "h2").source, Some(Source::Unverified));

    let (mut world, _) = on_h1();
    world.silent.insert("h1".into());
    world.run(40);
    refused(order(&mut world, move_to("h2")), "add --unverified");
    accepted(order(&mut world, move_unverified("h2")));
}

#[test]
fn unused_never_takes_the_source_of_a_move_that_was_not_verified() {
    let ends: [fn(&mut World); 3] = [
        |world| accepted(order(world, move_unverified("h2"))),
        |world| accepted(order(world, VolumeOrder::Abandon { replica: 0 })),
        // The waiver may have come after the backup.
        |world| {
            world.ledger.begin_epoch(1);
            accepted(resume(world, true));
            world.run(2);
        },
    ];
    for end in ends {
        let (mut world, first) = on_h1();
        stop_and_move(&mut world, "h2");
        accepted(order(&mut world, REMOVE_UNUSED));
        end(&mut world);
        world.accept(DB);
        world.run(5);
        order(&mut world, REMOVE_UNUSED);
        assert_eq!((removals(&world, "h1"), volumes(&world)[0].2), (vec![], Spare));

        let serial = first.serial;
        accepted(order(&mut world, VolumeOrder::RemoveSpare { replica: 0, serial, host: None }));
        assert_eq!(removals(&world, "h1"), [first]);
    }
}

#[test]
fn the_source_of_an_unverified_move_goes_only_with_its_copy_until_the_replica_has_started() {
    let (mut world, first) = on_h1();
    stop(&mut world);
    world.run(2);
    accepted(order(&mut world, move_unverified("h2")));
    let by_number = VolumeOrder::RemoveSpare { replica: 0, serial: first.serial, host: None };
    refused(order(&mut world, by_number), "has yet to start");
    accepted(order(&mut world, REMOVE));
    assert_eq!(removals(&world, "h1"), [first]);
}

#[test]
fn a_replica_between_two_launches_is_not_moved() {
    let (mut world, _) = on_h1();
    world.crashing.insert("h1".into());
    world.run(2);
    refused(order(&mut world, move_to("h2")), "stop db --wait");
}

#[test]
fn an_order_to_delete_outlives_neither_a_restore_nor_its_host() {
    let lapses: [fn(&mut World); 2] = [
        |world| world.ledger.begin_epoch(1),
        |world| {
            world.request(Request::Forget { host: "h1".parse().unwrap() });
            let (node, key) = ("agent/h1".into(), "key".into());
            world.request(Request::Access(AccessChange::Enrol { node, key }));
            accepted(world.register(1, 4.0, 2));
        },
    ];
    for lapse in lapses {
        let (mut world, first) = on_h1();
        move_and_run(&mut world, "h2");
        accepted(order(&mut world, REMOVE_UNUSED));
        world.register(1, 4.0, 7);
        assert_eq!(removals(&world, "h1"), [first]);
        lapse(&mut world);
        assert_eq!((removals(&world, "h1"), volumes(&world)[0].2), (vec![], Spare));
    }
}

#[test]
fn only_servers_of_its_own_epoch_answer_a_hosts_question_about_a_removal() {
    let (mut world, first) = on_h1();
    stop(&mut world);
    world.run(2);
    world.ledger.begin_epoch(1);
    accepted(resume(&mut world, true));
    accepted(order(&mut world, REMOVE));
    for (epoch, answers) in [(0, Mono(0)), (1, Mono(7))] {
        let before = world.host("h1").assignment_index;
        let held = holding(&world, std::slice::from_ref(&first));
        report(&mut world, "h1", |_| Holdings { epoch, question: Mono(7), ..held });
        let told = world.ledger.assignment(world.host("h1"));
        assert_eq!((told.removals[0].answers, told.version.index > before), (answers, epoch == 1));
    }
}

#[test]
fn a_homes_disk_in_another_host_is_removed_only_by_its_number() {
    for is_dead in [true, false] {
        let (mut world, first) = on_h1();
        match is_dead {
            true => drop(world.request(Request::Forget { host: "h1".parse().unwrap() })),
            false => stop(&mut world),
        }
        world.run(2);
        has(&mut world, "h2", &[&first]);
        refused(order(&mut world, REMOVE_UNUSED), "--copy");

        has(&mut world, "h3", &[&first]);
        let remove = |host| VolumeOrder::RemoveSpare { replica: 0, serial: first.serial, host };
        refused(order(&mut world, remove(None)), "--host");
        accepted(order(&mut world, remove("h3".parse().ok())));
        assert!(volumes(&world).iter().map(|it| it.2).eq([Home, Spare, Removing]));
    }
}

#[test]
fn so_is_one_that_was_found_before_the_replicas_task_ended() {
    let (mut world, first) = on_h1();
    has(&mut world, "h2", &[&first]);
    stop(&mut world);
    world.run(2);
    refused(order(&mut world, REMOVE_UNUSED), "--copy");
    accepted(order(&mut world, move_copy("h2", &first)));
    assert_eq!(sources(&world, "h1"), [first]);
}

#[test]
fn and_one_with_a_lower_number_than_a_home_that_may_be_empty() {
    let (mut world, home) = on_h1();
    has(&mut world, "h2", &[&VolumeId { serial: home.serial - 1, ..home }]);
    refused(order(&mut world, REMOVE_UNUSED), "--copy");
}

#[test]
fn unused_takes_a_replica_that_was_scaled_away_before_its_job_stopped() {
    let (mut world, _) = on_h1();
    for replicas in [2, 1] {
        world.accept(&format!("{DB}; replicas = {replicas}"));
        world.run(5);
    }
    stop(&mut world);
    world.run(2);
    accepted(order(&mut world, REMOVE_UNUSED));
    assert!(volumes(&world).iter().map(|it| it.2).eq([Home, Removing]));
}

#[test]
fn unused_spares_the_replicas_of_a_version_that_was_rolled_back() {
    let (mut world, _) = on_h1();
    world.run(90);
    world.accept(&format!("{DB}; replicas = 3"));
    world.run(5);
    accepted(world.request(Request::Rollback { job: "db".parse().unwrap(), to: Some(1) }));
    world.run(30);
    assert_eq!((world.tasks("db").len(), volumes(&world).len()), (1, 3));
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");

    // No user has ever scaled the third away.
    scale(&mut world, 2);
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");
    scale(&mut world, 1);
    assert_eq!(unused(&world), [1]);
    accepted(order(&mut world, REMOVE_UNUSED));
    assert!(volumes(&world).iter().map(|it| it.2).eq([Home, Removing, Home]));
}

#[test]
fn unused_spares_the_replicas_that_a_rolled_back_version_left_out() {
    let (mut world, _) = on_h1();
    world.accept(&format!("{DB}; replicas = 3"));
    world.run(90);
    world.accept("db v2; volumes = ['data']; replicas = 1");
    world.run(5);
    assert_eq!(unused(&world), [1, 2]);
    accepted(world.request(Request::Rollback { job: "db".parse().unwrap(), to: None }));
    world.run(30);
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");
}

#[test]
fn a_replica_that_is_wanted_again_is_not_unused() {
    let (mut world, _) = on_h1();
    [3, 1].into_iter().for_each(|replicas| scale(&mut world, replicas));
    assert_eq!(unused(&world), [1, 2]);
    scale(&mut world, 2);
    stop(&mut world);
    assert_eq!(unused(&world), [2]);
}

#[test]
fn volumes_are_not_removed_until_their_task_is_known_to_have_ended() {
    let (mut world, _) = on_h1();
    world.silent.insert("h1".into());
    stop(&mut world);
    refused(order(&mut world, REMOVE), "still stopping");
    world.run(40);
    refused(order(&mut world, REMOVE), "volume abandon db --replica 0");
    world.silent.clear();
    world.run(5);
    accepted(order(&mut world, REMOVE));
}

#[test]
fn a_disk_that_is_away_for_a_while_brings_back_nothing_that_was_removed_or_abandoned() {
    for (given_up, role) in [(REMOVE, Removing), (VolumeOrder::Abandon { replica: 0 }, Spare)] {
        let (mut world, first) = on_h1();
        stop(&mut world);
        world.run(2);
        accepted(order(&mut world, given_up));
        has(&mut world, "h1", &[]);
        has(&mut world, "h1", &[&first]);
        assert_eq!(volumes(&world), [(0, "h1".into(), role)]);
    }
}

#[test]
fn a_folder_that_turns_up_is_a_spare_unless_a_restore_may_have_lost_it() {
    for was_restored in [false, true] {
        let mut world = World::new(1, 4.0);
        if was_restored {
            world.ledger.begin_epoch(1);
            has(&mut world, "h1", &[]);
            accepted(resume(&mut world, false));
        }
        has(&mut world, "h1", &[&"db.0.7".parse().unwrap()]);
        assert_eq!(volumes(&world), [(0, "h1".into(), Spare)]);
        refused(order(&mut world, REMOVE_UNUSED), "--copy");
    }
}

#[test]
fn after_a_restore_a_replica_stays_where_it_ran_and_the_operator_is_asked_about_a_higher_copy() {
    for hosts in [["h1", "h2", "h3"], ["h3", "h2", "h1"]] {
        let (mut world, first) = on_h1();
        world.ledger.begin_epoch(1);
        for host in hosts {
            match host {
                "h1" => runs_on(&mut world, host, &first),
                "h2" => has(&mut world, host, &[&later(&first)]),
                _ => has(&mut world, host, &[]),
            }
        }
        world.run(5);
        assert_eq!((home(&world), given(&world, "h1").held), (first, false));
        refused(resume(&mut world, false), "on h2");
    }
}

#[test]
fn after_a_restore_no_volume_is_made_or_removed_until_an_operator_resumes() {
    let (mut world, first) = on_h1();
    world.ledger.begin_epoch(1);
    runs_on(&mut world, "h1", &first);
    has(&mut world, "h2", &[]);
    // It answers the servers that were replaced.
    report(&mut world, "h3", |world| Holdings { epoch: 0, ..holding(world, &[]) });
    world.run(2);
    let other = "other v1; volumes = ['data']";
    refused(world.request(submit(other)), "tailbound volume resume");
    refused(world.request(submit(&format!("{DB}; replicas = 2"))), "tailbound volume resume");
    refused(order(&mut world, REMOVE_UNUSED), "tailbound volume resume");
    refused(resume(&mut world, false), "since the restore: h3.");

    // Nor by the planner, for a replica that has lost its own.
    accepted(order(&mut world, VolumeOrder::Abandon { replica: 0 }));
    world.run(5);
    assert!(world.job("db").blocked.as_ref().unwrap().contains("tailbound volume resume"));
    assert_eq!(volumes(&world).len(), 1);

    has(&mut world, "h3", &[]);
    accepted(resume(&mut world, false));
    world.accept(other);
    world.run(10);
    assert_eq!((world.ready("db").len(), world.ready("other").len()), (1, 1));
}

#[test]
fn after_a_restore_a_replica_is_launched_only_where_it_was_seen_to_run_or_when_resumed() {
    let (mut world, first) = on_h1();
    world.ledger.begin_epoch(1);
    assert!(given(&world, "h1").held);
    runs_on(&mut world, "h1", &first);
    assert!(!given(&world, "h1").held);

    // Every known host has been heard, but one that joined after the backup may have it.
    world.ledger.begin_epoch(2);
    has(&mut world, "h1", &[&first]);
    ["h2", "h3"].into_iter().for_each(|host| has(&mut world, host, &[]));
    assert!(given(&world, "h1").held);
    let told = world.host("h1").assignment_index;
    accepted(resume(&mut world, false));
    assert!(!given(&world, "h1").held && world.host("h1").assignment_index > told);
}

#[test]
fn after_a_restore_a_replica_follows_a_move_that_the_backup_lacks() {
    let (mut world, first) = on_h1();
    let (second, third) = (later(&first), later(&later(&first)));
    world.ledger.begin_epoch(1);
    has(&mut world, "h1", &[&first]);
    runs_on(&mut world, "h3", &third);
    has(&mut world, "h2", &[&second]);
    world.run_checking(10, |world| assert_single(world, "db"));
    let VolumeUse { id, held, .. } = given(&world, "h3");
    assert_eq!((id, held, world.ready("db")), (third, false, vec!["h3".into()]));
}

fn has_used(world: &mut World, host: &str, id: VolumeId, epoch: u64) {
    let used_in = vec![(id.clone(), epoch)];
    report(world, host, |world| Holdings { used_in, ..holding(world, &[id]) });
}

/// A stopped replica on h1, in a backup that has been restored for the second time.
fn restored_twice() -> (World, VolumeId) {
    let (mut world, first) = on_h1();
    stop(&mut world);
    world.run(2);
    world.ledger.begin_epoch(2);
    (world, first)
}

/// The same, once h1 has said that the replica went on there, and h2 that it has a higher copy.
fn beside_a_higher_copy(hosts: [&str; 2]) -> (World, VolumeId) {
    let (mut world, first) = restored_twice();
    for host in hosts {
        let (id, epoch) = if host == "h1" { (first.clone(), 1) } else { (later(&first), 0) };
        has_used(&mut world, host, id, epoch);
    }
    (world, first)
}

#[test]
fn after_a_restore_the_operator_chooses_between_the_highest_copy_and_the_last_used() {
    for hosts in [["h1", "h2"], ["h2", "h1"]] {
        let (mut world, first) = beside_a_higher_copy(hosts);
        has(&mut world, "h3", &[]);
        refused(resume(&mut world, false), "may be newer");
        accepted(order(&mut world, move_copy("h1", &first)));
        // To keep the current folder over a higher one takes `--force`.
        refused(resume(&mut world, false), "--force to keep");
        accepted(resume(&mut world, true));
        assert_eq!(home(&world), first);
        assert!(volumes(&world).contains(&(0, "h1".into(), Home)));
        refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");
    }
}

#[test]
fn a_spare_that_is_chosen_while_a_host_is_silent_hides_no_folder_of_that_host() {
    for is_silent in [true, false] {
        let (mut world, first) = on_h1();
        stop(&mut world);
        world.run(2);
        world.ledger.begin_epoch(1);
        let (second, third) = (later(&first), later(&later(&first)));
        has(&mut world, "h1", &[&first]);
        has(&mut world, "h2", &[&second]);
        if !is_silent {
            has(&mut world, "h3", &[&third]);
        }
        world.run(30);
        accepted(order(&mut world, move_copy("h1", &first)));
        if is_silent {
            refused(order(&mut world, move_copy("h1", &first)), "has not reported");
            let newest = VolumeId { serial: home(&world).serial - 1, ..third };
            has(&mut world, "h3", &[&newest]);
            refused(resume(&mut world, false), &format!("{newest} on h3"));
            accepted(order(&mut world, move_copy("h1", &first)));
        }
        accepted(resume(&mut world, false));
        assert!(volumes(&world).contains(&(0, "h1".into(), Home)));
    }
}

#[test]
fn a_silent_host_hides_neither_the_last_used_copy_nor_its_rival() {
    for hosts in [["h2", "h1"], ["h1", "h2"]] {
        let (mut world, first) = beside_a_higher_copy(hosts);
        assert_eq!(home(&world), first);
        refused(resume(&mut world, false), "since the restore: h3.");
        refused(resume(&mut world, false), &format!("{} on h2", later(&first)));
        accepted(resume(&mut world, true));
        assert_eq!(home(&world), first);
    }
}

#[test]
fn a_later_use_counts_unless_it_is_noted_in_a_copy_of_the_home_or_cannot_be_read() {
    // A host gives the present epoch for a note that it cannot read.
    for (below, epoch, host) in [(1, 1, "h2"), (0, 1, "h1"), (1, 2, "h1")] {
        let (mut world, first) = restored_twice();
        has_used(&mut world, "h2", VolumeId { serial: first.serial - below, ..first }, epoch);
        assert!(volumes(&world).contains(&(0, host.into(), Home)), "{below} {epoch}");
        refused(resume(&mut world, false), "may be newer");
    }
}

#[test]
fn unused_leaves_a_source_that_was_read_again_while_a_task_had_its_earlier_checksum() {
    for has_task in [false, true] {
        let (mut world, first) = on_h1_in(World::at_version(2, 1, 4.0));
        let read = |world: &mut World| {
            let asked = read_orders(world, "h1").remove(0);
            reads(world, "h1", &asked, Source::Read(Checksums::new()));
        };
        stop_and_move(&mut world, "h2");
        read(&mut world);
        if has_task {
            world.accept(DB);
        }
        accepted(order(&mut world, move_to("h2")));
        read(&mut world);
        if !has_task {
            world.accept(DB);
        }
        world.run(5);
        assert_eq!(given(&world, "h2").source, None);
        order(&mut world, REMOVE_UNUSED);
        assert_eq!(removals(&world, "h1"), Vec::from_iter((!has_task).then_some(first)));
    }
}

#[test]
fn a_source_is_read_again_only_once_no_task_has_its_earlier_checksum() {
    let (mut world, _) = on_h1();
    stop_and_move(&mut world, "h2");
    let asked = read_orders(&world, "h1").remove(0);
    reads(&mut world, "h1", &asked, Source::Read(Checksums::new()));
    world.accept(DB);
    refused(order(&mut world, move_to("h2")), "stop db --wait");
    assert_eq!(sources(&world, "h1"), []);
}

const ACCEPT: VolumeOrder = VolumeOrder::Accept { replica: 0 };

fn seals(world: &mut World, host: &str, id: &VolumeId, (word, generation): (Version, u64)) {
    let seals = vec![(id.clone(), Seal { accepted: word, generation, ..Seal::default() })];
    let report = Report { seals, ..blank_report(world.host(host)) };
    accepted(world.commit(Change::Host(HostChange::Report(report))));
}

#[test]
fn the_latest_seal_from_a_folders_own_host_goes_to_its_next_agent_and_to_a_move() {
    let (mut world, id) = on_h1();
    let told = world.ledger.assignment(world.host("h1")).version;
    for (host, generation) in [("h1", 7), ("h1", 6), ("h2", 8)] {
        seals(&mut world, host, &id, (Version::default(), generation));
    }
    assert_eq!(world.ledger.assignment(world.host("h1")).version, told, "a seal is sent back");
    world.register(1, 4.0, 2);
    assert_eq!(given(&world, "h1").evidence.seal.unwrap().generation, 7);
    stop_and_move(&mut world, "h2");
    assert_eq!(read_orders(&world, "h1").remove(0).evidence.seal.unwrap().generation, 7);
}

#[test]
fn a_seal_of_another_folder_does_not_replace_the_known_one() {
    let (mut world, id) = on_h1();
    let other = VolumeId { replica: 1, ..id.clone() };
    for (generation, folder, inode, known) in [
        (1, None, 5, 1),
        (2, None, 6, 1),
        (3, Some(&other), 5, 1),
        (4, Some(&later(&id)), 5, 1),
        (5, None, 5, 5),
        (6, Some(&id), 6, 6),
    ] {
        let trace = Trace {
            root: FolderId { born: None, inode: Some(inode), disk: None },
            ..Trace::default()
        };
        let (volumes, folder) = ([("data".into(), trace)].into(), folder.cloned());
        let seals = vec![(id.clone(), Seal { generation, volumes, folder, ..Seal::default() })];
        let report = Report { seals, ..blank_report(world.host("h1")) };
        accepted(world.commit(Change::Host(HostChange::Report(report))));
        assert_eq!(given(&world, "h1").evidence.seal.unwrap().generation, known);
    }
}

#[test]
fn a_spare_is_checked_against_its_seal_until_that_is_waived() {
    let (mut world, first) = on_h1();
    seals(&mut world, "h1", &first, (Version::default(), 7));
    move_and_run(&mut world, "h2");
    stop(&mut world);
    world.run(2);
    for _repeated in 0..2 {
        accepted(order(&mut world, move_copy("h1", &first)));
    }
    world.accept(DB);
    let VolumeUse { source, evidence, .. } = given(&world, "h1");
    assert_eq!((source, evidence.seal.unwrap().generation), (None, 7));
    accepted(order(&mut world, move_unverified("h1")));
    assert_eq!(given(&world, "h1").source, Some(Source::Unverified));
}

#[test]
fn a_copy_that_would_still_be_compared_cannot_be_accepted() {
    let (mut world, _) = on_h1();
    stop_and_move(&mut world, "h2");
    refused(order(&mut world, ACCEPT), "--to h2 --unverified");
    accepted(order(&mut world, move_unverified("h2")));
    accepted(order(&mut world, ACCEPT));
}

#[test]
fn an_acceptance_lasts_until_a_seal_shows_it_or_the_replica_runs_or_the_cluster_is_restored() {
    let ends: [fn(&mut World, &VolumeId, Version); 3] = [
        |world, id, word| seals(world, "h1", id, (word, 1)),
        |world, _, _| world.run(5),
        |world, _, _| world.ledger.begin_epoch(1),
    ];
    for end in ends {
        let (mut world, id) = on_h1();
        refused(order(&mut world, ACCEPT), "waits for nothing");
        stop(&mut world);
        world.run(2);
        accepted(order(&mut world, ACCEPT));
        world.accept(DB);
        seals(&mut world, "h1", &id, (Version::default(), 9));
        let word = given(&world, "h1").evidence.accepted.unwrap();
        end(&mut world, &id, word);
        assert_eq!(given(&world, "h1").evidence.accepted, None);
    }
}

#[test]
fn a_newer_copy_that_turns_up_late_replaces_only_a_home_that_has_not_been_used_since() {
    for (is_used, role) in [(false, Home), (true, Spare)] {
        let (mut world, first) = on_h1();
        stop(&mut world);
        world.run(2);
        world.ledger.begin_epoch(1);
        accepted(resume(&mut world, true));
        world.run(2);
        if is_used {
            world.accept(DB);
        }
        has(&mut world, "h2", &[&later(&first)]);
        assert_eq!(volumes(&world)[1], (0, "h2".into(), role));
        order(&mut world, REMOVE_UNUSED);
        assert_eq!(volumes(&world)[1], (0, "h2".into(), role));
    }
}

#[test]
fn an_empty_mount_point_of_a_later_folder_holds_up_a_resume_and_of_a_known_one_does_not() {
    for is_later in [true, false] {
        let (mut world, first) = on_h1();
        stop(&mut world);
        world.run(2);
        world.ledger.begin_epoch(1);
        let bare = vec![if is_later { later(&first) } else { first.clone() }];
        report(&mut world, "h1", |world| Holdings { bare, ..holding(world, &[]) });
        ["h2", "h3"].into_iter().for_each(|host| has(&mut world, host, &[]));
        let doubt = world.ledger.doubt_of_search().unwrap_or_default();
        assert_eq!(doubt.contains("may be newer"), is_later, "{doubt}");
        assert_eq!(home(&world), first);
    }
}

#[test]
fn a_host_that_loses_root_and_keeps_its_key_is_sent_no_secret_of_its_replica() {
    let mut world = World::new(1, 4.0);
    world.request(Request::Access(AccessChange::SetSecret(
        "key".parse().unwrap(),
        Secret::new("text"),
    )));
    world.accept(&format!("{DB}; secrets.KEY = 'key'"));
    world.run(5);
    for (start, missing_controls, secrets) in [(2, vec![], 1), (3, vec![NO_USERS.into()], 0)] {
        let (incarnation, before) = (Incarnation(start), Hello::clone(&world.host("h1").hello));
        let hello = Hello { incarnation, missing_controls, alive: None, ..before };
        accepted(world.commit(Change::Host(HostChange::Register(hello))));
        let told = world.ledger.assignment(world.host("h1")).tasks.into_values().next().unwrap();
        assert_eq!((told.secrets.len(), told.desired == Desired::Run), (secrets, secrets == 1));
    }
}

#[test]
fn a_new_authority_knows_the_old_ones_folders_and_asks_about_a_strangers() {
    for (mark, role) in [("own", Home), ("stranger", Spare)] {
        let mut world = World::new(1, 4.0);
        has(&mut world, "h1", &[]);
        world.ledger.begin_epoch(1);
        world.ledger.replace_authority(Secret::new("new"));
        let id: VolumeId = "db.0.7".parse().unwrap();
        let (cluster, foreign) = ("new".into(), vec![(id.clone(), mark.into())]);
        report(&mut world, "h1", |world| Holdings { cluster, foreign, ..holding(world, &[id]) });
        assert_eq!(volumes(&world), [(0, "h1".into(), role)]);
        if role == Spare {
            world.run(2);
            refused(world.request(submit(DB)), "--to h1 --copy 7");
            refused(resume(&mut world, false), "db.0.7 on h1");
        }
    }
}

#[test]
fn no_order_passes_while_a_process_that_a_restore_forgot_has_the_volumes() {
    for given in [move_to("h2"), VolumeOrder::Abandon { replica: 0 }, REMOVE] {
        let mut world = World::new(2, 4.0);
        let id: VolumeId = "db.0.7".parse().unwrap();
        world.ledger.begin_epoch(1);
        let lingering = vec![id.clone()];
        report(&mut world, "h1", |world| Holdings {
            lingering: lingering.clone(),
            ..holding(world, &lingering)
        });
        accepted(resume(&mut world, true));
        refused(order(&mut world, given.clone()), "still stopping on h1");
        has(&mut world, "h1", &[&id]);
        accepted(order(&mut world, given));
    }
}

/// What a server of disk format 2 stored once it had moved the stopped replica from h1 to h2.
const MOVED_IN_FORMAT_2: &[u8] = include_bytes!("moved-in-format-2");

#[test]
fn a_move_from_before_the_upgrade_is_verified_and_unused_leaves_its_source() {
    let (mut world, id) = on_h1();
    stop(&mut world);
    world.run(2);
    world.ledger = Stored::decode_earlier(2, MOVED_IN_FORMAT_2).unwrap().ledger().clone();
    assert_eq!(volumes(&world), [(0, "h1".into(), Spare), (0, "h2".into(), Home)]);
    // It may be half a copy.
    has(&mut world, "h2", &[&id]);
    refused(order(&mut world, move_to("h3")), "may be newer than the original");
    world.accept(DB);
    assert_eq!(given(&world, "h2").source, Some(Source::Reading));
    assert_eq!(sources(&world, "h1"), std::slice::from_ref(&id));

    // An agent of the earlier release may have started it.
    world.run(5);
    refused(order(&mut world, REMOVE_UNUSED), "nothing is unused");
    stop(&mut world);
    world.run(2);
    accepted(order(&mut world, REMOVE));
    assert_eq!(removals(&world, "h1"), [id]);
}

/// A restored cluster whose backup has a token and these relays, and whose hosts have all reported.
fn restored_with_relays(relays: &[&str], has_list: bool) -> World {
    let mut world = World::new(1, 4.0);
    let token = |name: &str| Token {
        team: None,
        name: name.into(),
        role: Role::Admin,
        created: UnixMillis(0),
        expires: None,
    };
    access(&mut world, AccessChange::AddToken([1; 32], token("old")));
    for relay in relays {
        access(
            &mut world,
            AccessChange::Enrol { node: format!("relay/{relay}"), key: "key".into() },
        );
    }
    world.ledger.begin_epoch(1);
    world.ledger.await_lists(has_list);
    world.ledger.suspend_tokens([2; 32], token("new"));
    has(&mut world, "h1", &[]);
    assert!(!world.ledger.is_suspended(&[2; 32]));
    world
}

fn access(world: &mut World, change: AccessChange) {
    accepted(world.request(Request::Access(change)));
}

#[test]
fn tokens_and_volumes_wait_for_the_list_of_every_relay_that_is_not_revoked() {
    let listed = |relay: &str| AccessChange::Recover(RecoveryStep::Listed(relay.into()));
    for last in [listed("r2"), AccessChange::RevokeNode("relay/r2".into())] {
        let mut world = restored_with_relays(&["r1", "r2"], true);
        access(&mut world, listed("r1"));
        access(&mut world, listed("newer"));
        assert!(world.ledger.is_suspended(&[1; 32]));
        refused(resume(&mut world, false), "backup: r2.");
        access(&mut world, last);
        assert!(!world.ledger.is_suspended(&[1; 32]));
        accepted(resume(&mut world, false));
    }
}

#[test]
fn a_relay_that_enrolled_again_after_the_backup_is_still_awaited() {
    let mut world = restored_with_relays(&["r1", "r2"], true);
    let rekeyed = Version { epoch: 0, index: 1_000 };
    access(&mut world, AccessChange::KeepNodeRevoked("relay/r2".into(), rekeyed));
    access(&mut world, AccessChange::Recover(RecoveryStep::Listed("r1".into())));
    assert!(world.ledger.is_suspended(&[1; 32]));
    refused(resume(&mut world, false), "backup: r2.");
    access(&mut world, AccessChange::Recover(RecoveryStep::Listed("r2".into())));
    assert!(!world.ledger.is_suspended(&[1; 32]));
}

#[test]
fn a_relay_that_enrolled_after_a_restore_is_no_witness_for_it_at_the_next() {
    let restore = |world: &mut World, epoch| {
        world.ledger.begin_epoch(epoch);
        world.ledger.await_lists(true);
        has(world, "h1", &[]);
    };
    for has_list in [false, true] {
        let mut world = restored_with_relays(&["r1"], has_list);
        access(&mut world, AccessChange::Enrol { node: "relay/new".into(), key: "new".into() });
        for epoch in [2, 3] {
            restore(&mut world, epoch);
            assert!(world.ledger.is_witness("r1", 0) && !world.ledger.is_witness("r1", 1));
            // It owes only what came after it, and that must not pass for the one list that is needed.
            assert_eq!(world.ledger.is_witness("new", 1), has_list);
        }
        access(&mut world, AccessChange::Recover(RecoveryStep::ResumeTokens));
        accepted(resume(&mut world, true));
        restore(&mut world, 4);
        assert!(world.ledger.is_witness("r1", 1));
    }

    let mut same_backup = World::new(1, 4.0);
    access(&mut same_backup, AccessChange::Enrol { node: "relay/r1".into(), key: "key".into() });
    restore(&mut same_backup, 2);
    assert!(!same_backup.ledger.is_witness("r1", 1));
}

#[test]
fn tokens_that_were_resumed_do_not_wait_for_that_restore_again_though_volumes_do() {
    for was_resumed in [false, true] {
        let mut world = restored_with_relays(&["r1", "r2"], false);
        if was_resumed {
            access(&mut world, AccessChange::Recover(RecoveryStep::ResumeTokens));
        }
        let ledger = &mut world.ledger;
        ledger.begin_epoch(2);
        ledger.await_lists(true);
        ledger.suspend_tokens([3; 32], ledger.access().tokens[&[2; 32]].clone());
        let steps = |heard: &[(&str, u64)]| ledger.after_lists_of(heard.iter().copied());
        assert_eq!(steps(&[("r1", 1)]), []);
        assert_eq!(steps(&[("r1", 1), ("r2", 2)]), []);
        assert_eq!(
            steps(&[("r1", 1), ("r2", 1)]),
            Vec::from_iter(was_resumed.then_some(RecoveryStep::ResumeTokens))
        );
    }
}

#[test]
fn with_no_list_at_all_tokens_and_volumes_each_need_an_admins_order() {
    let mut world = restored_with_relays(&["r1"], false);
    access(&mut world, AccessChange::RevokeNode("relay/r1".into()));
    // A recovery learns nothing from the list that the restored server has signed since.
    world.ledger.begin_epoch(2);
    world.ledger.await_lists(true);
    has(&mut world, "h1", &[]);
    assert!(world.ledger.is_suspended(&[1; 32]));
    access(&mut world, AccessChange::Recover(RecoveryStep::ResumeTokens));
    assert!(!world.ledger.is_suspended(&[1; 32]));
    refused(resume(&mut world, false), "no server or relay remembers");
    accepted(resume(&mut world, true));
}

#[test]
fn volumes_wait_for_a_host_that_only_a_list_names() {
    let mut world = restored_with_relays(&[], true);
    let hosts = ["h1", "h2"].map(|host| host.parse().unwrap());
    let step = world.ledger.expect_hosts(&hosts, Version::default()).unwrap();
    access(&mut world, AccessChange::Recover(step));
    refused(resume(&mut world, false), "are not back: h2.");
    world.register(2, 4.0, 1);
    has(&mut world, "h2", &[]);
    accepted(resume(&mut world, false));
}

#[test]
fn after_a_restore_a_host_is_drained_only_once_it_has_said_that_it_runs_nothing() {
    let mut world = World::new(2, 4.0);
    world.ledger.begin_epoch(1);
    crate::turns::drain(&mut world, "h1");
    let is_drained = |world: &World| world.ledger.is_drained(world.host("h1"));
    assert!(!is_drained(&world));
    has(&mut world, "h1", &[]);
    assert!(!is_drained(&world));
    for strays in [1, 0] {
        world.strays = strays;
        world.hear_from("h1");
        assert_eq!(is_drained(&world), strays == 0);
    }
}
