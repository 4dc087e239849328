//! Replicas that must not run twice, and those that stay with their volumes.

use std::collections::BTreeSet;

use tailbound_ledger::{
    Change, Conflict, Grant, Intent, JobChange, JobState, Outcome, Refusal, VolumeOrder, VolumeRole,
};
use tailbound_planner::Request;
use tailbound_wire::{Holdings, Notice, NoticeKind, VolumeId};

use crate::world::{IDLE, Program, World};

pub const DB: &str = "db v1; volumes = ['data']";

/// Checks that no two hosts' assignments hold the same replica of the job.
pub fn assert_single(world: &World, job: &str) {
    let told = world.tasks(job).into_iter().filter(|task| !matches!(task.intent, Intent::Wait(_)));
    let mut places = BTreeSet::new();
    told.for_each(|task| assert!(places.insert(task.index), "{:#?}", world.tasks(job)));
}

pub fn order(world: &mut World, order: VolumeOrder) -> Outcome {
    world.request(Request::Volumes { job: "db".parse().unwrap(), order })
}

pub fn stop(world: &mut World) {
    world.request(Request::Stop { job: "db".parse().unwrap() });
}

/// Each folder's replica, host and role.
pub fn volumes(world: &World) -> Vec<(u32, String, VolumeRole)> {
    let all = world.ledger.volumes_from(None);
    all.map(|it| (it.id.replica, world.ledger.host(it.host).name().to_string(), it.role()))
        .collect()
}

/// What a host would report that has these folders, all of them this cluster's.
pub fn holding(world: &World, volumes: &[VolumeId]) -> Holdings {
    let (epoch, volumes) = (world.ledger.version().epoch, volumes.to_vec());
    Holdings { epoch, parent: "/v".into(), cluster: "own".into(), volumes, ..Holdings::default() }
}

pub fn report(world: &mut World, host: &str, holdings: impl FnOnce(&World) -> Holdings) {
    let kind = NoticeKind::Holdings(Box::new(holdings(world)));
    world.notice(host, Notice { kind, job: None, evidence: String::new() });
}

pub fn with_db(job: &str) -> (World, String) {
    let mut world = World::new(4, 4.0);
    world.accept(job);
    world.run(5);
    let home = world.ready("db").remove(0);
    (world, home)
}

pub fn removals(world: &World, host: &str) -> Vec<VolumeId> {
    world.ledger.assignment(world.host(host)).removals.into_iter().map(|it| it.id).collect()
}

#[test]
fn reserved_replicas_are_replaced_in_place_one_at_a_time_with_no_room_or_port_to_spare() {
    let mut world = World::new(3, 4.0);
    let db = |program| {
        format!("db {program}; class = 'reserved'; replicas = 3; cpu = 3; ports = {{ pg = 5432 }}")
    };
    world.accept(&db("v1"));
    world.run(5);
    world.accept(&db("v2"));
    world.run_checking(20, |world| {
        assert_single(world, "db");
        assert!(world.ready("db").len() >= 2);
    });
    assert_eq!(world.job("db").state(), JobState::Running);
    assert!(world.tasks("db").iter().all(|task| task.revision == 2));
}

#[test]
fn a_bad_version_takes_down_one_replica_and_is_undone_on_the_same_volumes() {
    let (mut world, _) = with_db(&format!("{DB}; replicas = 3"));
    let before = volumes(&world);
    world.programs.insert("typo", Program { starts: false, ..IDLE });
    world.accept("db typo; volumes = ['data']; replicas = 3");
    world.run_checking(15, |world| assert!(world.ready("db").len() >= 2));
    assert_eq!((world.ready("db").len(), world.job("db").current.revision), (3, 1));
    assert_eq!(volumes(&world), before);
}

#[test]
fn a_load_test_takes_down_only_the_replica_that_it_drives() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("db", Program { tested: Some((0.000_5, 2000.0)), ..IDLE });
    let db = |program| {
        format!(
            "db {program}; volumes = ['data']; replicas = 3; promise; load_test = {{ http = '/' }}"
        )
    };
    world.accept(&db("v1"));
    world.run(10);
    world.accept(&db("v2"));
    world.run_checking(30, |world| {
        assert_single(world, "db");
        assert!(world.ready("db").len() >= 2);
    });
    assert!(world.tasks("db").iter().all(|task| task.revision == 2));
}

#[test]
fn a_rollback_does_not_wait_for_a_silent_home() {
    let (mut world, _) = with_db(&format!("{DB}; replicas = 3"));
    world.accept("db v2; volumes = ['data']; replicas = 3");
    world.run(15);
    world.silent.insert(world.ready("db").remove(0));
    world.run(30);
    world.request(Request::Rollback { job: "db".parse().unwrap(), to: None });
    let good = |world: &World| world.tasks("db").iter().filter(|task| task.revision == 1).count();
    world.run(10);
    assert_eq!((good(&world), world.ready("db").len()), (2, 2));
    world.silent.clear();
    world.run_checking(10, |world| assert_single(world, "db"));
    assert_eq!((good(&world), world.job("db").state()), (3, JobState::Running));
}

#[test]
fn a_reserved_replica_that_must_change_hosts_ends_before_the_next_starts() {
    let (mut world, first) = with_db("db v1; class = 'reserved'");
    world.request(Request::Drain { host: first.parse().unwrap() });
    world.run_checking(5, |world| assert_single(world, "db"));
    assert!(world.host(&first).tasks.is_empty() && world.ready("db").len() == 1);

    let second = world.ready("db").remove(0);
    world.request(Request::Undrain { host: first.parse().unwrap() });
    world.accept(&format!("db v1; class = 'reserved'; require = {{ host = '{first}' }}"));
    // Its predecessor's end is never reported.
    world.silent.insert(second);
    world.run_checking(10, |world| assert_single(world, "db"));
    world.run(30);
    assert_eq!(world.ready("db"), [first]);
}

#[test]
fn start_first_is_there_for_the_asking_and_a_fixed_port_never_blocks_a_restart() {
    let restart = || Request::Restart { job: "db".parse().unwrap() };
    let (mut world, _) = with_db("db v1; class = 'reserved'; replace = 'start-first'");
    world.request(restart());
    world.run_checking(10, |world| assert!(!world.ready("db").is_empty()));

    let mut world = World::new(1, 4.0);
    world.accept("db v1; promise; ports = { http = 8080 }");
    world.run(5);
    assert!(matches!(world.request(restart()), Outcome::Accepted(_)));
    world.run_checking(15, |world| assert_single(world, "db"));
    assert_eq!((world.job("db").state(), world.tasks("db")[0].revision), (JobState::Running, 2));
}

#[test]
fn a_replica_returns_to_its_volumes_after_a_stop_a_scale_and_a_long_absence() {
    let three = format!("{DB}; replicas = 3");
    let (mut world, _) = with_db(&three);
    let places = |world: &World| -> BTreeSet<_> {
        world.tasks("db").iter().map(|task| (task.index, task.host, task.volume)).collect()
    };
    let before = places(&world);
    // Applied again before any task has ended.
    stop(&mut world);
    world.accept(&three);
    world.run_checking(5, |world| assert_single(world, "db"));
    assert_eq!(places(&world), before);

    for replicas in [1, 3] {
        world.request(Request::Scale { job: "db".parse().unwrap(), replicas });
        world.run(5);
        assert_eq!((world.ready("db").len(), volumes(&world).len()), (replicas as usize, 3));
    }
    assert_eq!(places(&world), before);

    stop(&mut world);
    world.run(2);
    world.skip(30 * 24 * 3600);
    assert!(world.ledger.job_named("db").is_none() && !world.ledger.has_only_record("db"));
    world.accept(&three);
    assert_eq!(places(&world), before);
}

#[test]
fn no_drain_silence_label_or_forget_moves_a_replica_off_its_volumes() {
    let (mut world, home) = with_db(DB);
    let no_room = world.refuse(&format!("{DB}; require = {{ host = 'other' }}")).to_string();
    assert!(no_room.contains(&format!("stays with its volumes on {home}")), "{no_room}");
    assert!(world.refuse(&format!("{DB}; cpu = 5")).to_string().contains("Make room there"));

    world.request(Request::Drain { host: home.parse().unwrap() });
    assert!(matches!(
        world.request(Request::Restart { job: "db".parse().unwrap() }),
        Outcome::Accepted(_)
    ));
    world.run(10);
    assert_eq!((world.ready("db"), world.tasks("db")[0].revision), (vec![home.clone()], 2));
    assert!(world.survey().drain_blockers(world.host(&home))[0].1.contains("its volumes"));

    world.silent.insert(home.clone());
    world.run(60);
    assert_eq!(world.tasks("db").len(), 1);
    assert!(world.job("db").blocked.as_ref().unwrap().contains("volume abandon db --replica 0"));
    world.silent.clear();
    world.run(5);
    assert_eq!((world.ready("db"), &world.job("db").blocked), (vec![home.clone()], &None));

    world.request(Request::Forget { host: home.parse().unwrap() });
    world.run(5);
    assert!(
        world.tasks("db").is_empty()
            && world.job("db").blocked.as_ref().unwrap().contains("forgotten")
    );
}

#[test]
fn the_ledger_itself_grants_no_second_copy() {
    let (mut world, home) = with_db(DB);
    let other = if home == "h1" { "h2" } else { "h1" };
    for (host, conflict) in [(&*home, Conflict::Task), (other, Conflict::Host)] {
        let (job, host) = (world.job("db").id, world.host(host).id);
        let (inherits, follows, replaces, reason) = Default::default();
        let grant = Grant {
            control: None,
            despite: Box::default(),
            job,
            index: 0,
            host,
            measurement_age_ms: 0,
            inherits,
            follows,
            replaces,
            reason,
        };
        assert_eq!(world.commit(Change::Job(JobChange::Grant(grant))), Outcome::Conflict(conflict));
    }
}

#[test]
fn an_operator_can_abandon_a_silent_hosts_volumes_and_go_back_to_them() {
    let (mut world, home) = with_db(DB);
    let serial = world.tasks("db")[0].volume;
    world.silent.insert(home.clone());
    world.run(40);
    order(&mut world, VolumeOrder::Abandon { replica: 0 });
    world.silent.clear();
    world.run(5);
    assert!(world.ready("db").len() == 1 && world.tasks("db")[0].volume != serial);
    assert_eq!(volumes(&world)[0], (0, home.clone(), VolumeRole::Spare));

    let back =
        VolumeOrder::Move { replica: 0, to: home.parse().unwrap(), serial, unverified: false };
    let Outcome::Refused(refusal) = order(&mut world, back.clone()) else { panic!() };
    assert!(refusal.to_string().contains("still runs"), "{refusal}");
    stop(&mut world);
    world.run(1);
    order(&mut world, back);
    world.accept(DB);
    let assignment = world.ledger.assignment(world.host(&home));
    let volume = assignment.tasks.into_values().next().unwrap().volume.unwrap();
    assert_eq!((volume.moved_from, volume.must_exist), (vec![serial.unwrap()], true));
}

#[test]
fn only_what_no_replica_needs_is_removed_and_its_host_is_told_until_it_has_done_so() {
    let (mut world, _) = with_db(&format!("{DB}; replicas = 2"));
    let remove = |unused| VolumeOrder::Remove { replica: None, unused };
    assert!(matches!(order(&mut world, remove(true)), Outcome::Refused(Refusal::InUse(_))));
    world.accept(DB);
    world.run(2);
    assert!(matches!(order(&mut world, remove(false)), Outcome::Refused(Refusal::InUse(_))));
    order(&mut world, remove(true));
    let (_, host, role) = volumes(&world).remove(1);
    let removals = |world: &World| removals(world, &host);
    assert_eq!((role, removals(&world).len()), (VolumeRole::Removing, 1));

    // The same replica, added again at once, gets another folder.
    let doomed = removals(&world);
    world.accept(&format!("{DB}; replicas = 2"));
    assert_ne!(world.tasks("db")[1].volume, Some(doomed[0].serial));
    report(&mut world, &host, |world| holding(world, &doomed));
    assert_eq!(removals(&world), doomed);
    report(&mut world, &host, |world| Holdings { deleted: doomed, ..holding(world, &[]) });
    assert_eq!((removals(&world).len(), volumes(&world).len()), (0, 2));
}

#[test]
fn volumes_that_a_backup_did_not_know_are_taken_up_but_not_another_clusters() {
    let mut world = World::new(4, 4.0);
    let [own, foreign] = ["db.0.7", "db.1.7"].map(|id| id.parse::<VolumeId>().unwrap());
    world.ledger.begin_epoch(1);
    report(&mut world, "h3", |world| Holdings {
        foreign: vec![(foreign.clone(), "other".into())],
        ..holding(world, &[own, foreign])
    });
    world.request(Request::ResumeVolumes { force: true });
    world.run(1);
    world.accept(&format!("{DB}; replicas = 2"));
    let tasks = world.tasks("db");
    assert_eq!((tasks[0].host, tasks[0].volume), (world.host("h3").id, Some(7)));
    assert_ne!(tasks[1].volume, Some(7));
}

#[test]
fn a_folder_that_a_restore_came_too_late_for_is_listed_as_missing_until_it_is_back() {
    let mut world = World::new(1, 4.0);
    world.accept(DB);
    world.run(5);
    stop(&mut world);
    world.run(5);
    let id = world.ledger.volumes_from(None).next().unwrap().id.clone();
    world.ledger.begin_epoch(2);
    for held in [vec![], vec![id]] {
        report(&mut world, "h1", |world| holding(world, &held));
        assert_eq!(world.ledger.volumes_from(None).next().unwrap().is_missing, held.is_empty());
    }
}

#[test]
fn the_only_replicas_of_databases_get_different_hosts() {
    let mut world = World::new(8, 8.0);
    for number in 0..6 {
        world.accept(&format!("db{number} v1; class = 'reserved'; volumes = ['data']"));
        world.run(2);
    }
    let hosts = BTreeSet::from_iter(volumes(&world).into_iter().map(|(_, host, _)| host));
    assert_eq!(hosts.len(), 6);
}
