//! Which endpoints a silence takes away, and which replicas leave a slow host.

use tailbound_ledger::Change;
use tailbound_model::Incarnation;
use tailbound_wire::{Absence, Absences, ErrorBudget, Hello};

use crate::{
    turns::tell,
    world::{BREACHED, HEALTHY, Program, World},
};

const LIGHT: Program = Program { cores: 0.01, requests: 100, tail: 0.05, worst: 0.1, ..HEALTHY };
/// Its one thread is most of the way to its limit.
const HEAVY: Program = Program { cores: 0.65, tail: 0.9, workers: Some(1), ..HEALTHY };

fn serving(hosts: u32, replicas: u32, program: Program, more: &str) -> World {
    let mut world = World::new(hosts, 4.0);
    world.programs.insert("web", program);
    let promise = format!("promise = 'p99 under 25 ms at {} rps'", 100 * replicas);
    world.accept(&format!("web web; {promise}; replicas = {replicas}{more}"));
    world.run(40);
    world
}

/// How many endpoints are listed while the hosts of the first `silent` tasks are absent.
fn listed(world: &World, silent: usize, absence: Absence) -> usize {
    let tasks = || world.ledger.tasks_of(world.job("web"));
    let absences = tasks().take(silent).map(|(_, host)| (host.name().clone(), absence)).collect();
    let withdrawals = world.survey().withdrawals(&absences, &[].into(), &[].into());
    tasks().filter(|(task, host)| withdrawals.lists(task, host)).count()
}

#[test]
fn a_doubtful_silence_takes_only_what_the_others_are_proven_to_carry_and_never_the_last() {
    let (light, heavy) = (serving(4, 4, LIGHT, ""), serving(4, 4, HEAVY, ""));
    let counts = |world, absence| [1, 2, 4].map(|silent| listed(world, silent, absence));
    assert_eq!(counts(&light, Absence::Unclear)[..2], [3, 2]);
    assert_eq!(counts(&light, Absence::Unclear)[2], 4);
    assert_eq!(counts(&heavy, Absence::Unclear), [4, 4, 4]);
    assert_eq!(counts(&light, Absence::Own), [3, 2, 4]);
    assert_eq!(counts(&heavy, Absence::Own), [3, 3, 4]);
    assert_eq!(counts(&light, Absence::Over), [4, 4, 4]);
}

#[test]
fn a_silence_of_all_takes_nothing_as_it_begins_or_ends() {
    let world = serving(4, 4, LIGHT, "");
    let tasks = || world.ledger.tasks_of(world.job("web"));
    let hosts: Vec<_> = tasks().map(|(_, host)| host.name().clone()).collect();
    let listed = |last: Option<Absence>, late: usize| {
        let silent = hosts[..3].iter().map(|host| (host.clone(), Absence::Unclear));
        let absences = silent.chain(last.map(|it| (hosts[3].clone(), it))).collect();
        let late = hosts[..late].iter().cloned().collect();
        let withdrawals = world.survey().withdrawals(&absences, &[].into(), &late);
        tasks().filter(|(task, host)| withdrawals.lists(task, host)).count()
    };
    assert!(listed(None, 3) < 4);
    assert_eq!([listed(None, 4), listed(Some(Absence::Over), 3)], [4, 4]);
}

#[test]
fn a_lost_host_is_not_listed_again_when_the_others_are_heard_only_through_peers() {
    let mut world = serving(4, 4, LIGHT, "");
    let tasks = world.tasks("web");
    world.commit(Change::SetLost { host: tasks[0].host, lost: true });
    let absence = |at| if at == 0 { Absence::Unclear } else { Absence::Over };
    let names = tasks.iter().map(|task| world.ledger.host(task.host).name().clone());
    let absences = names.enumerate().map(|(at, name)| (name, absence(at))).collect();
    let withdrawals = world.survey().withdrawals(&absences, &[].into(), &[].into());
    let listed = tasks.iter().map(|task| withdrawals.lists(task, world.ledger.host(task.host)));
    assert_eq!(Vec::from_iter(listed), [false, true, true, true]);
}

#[test]
fn a_needed_endpoint_outlasts_the_loss_of_its_host_only_if_the_relays_may_be_at_fault() {
    let mut world = serving(3, 3, HEAVY, "; ports = { admin = 8000 }");
    let host = world.ledger.host(world.tasks("web")[0].host).name().to_string();
    world.silent.insert(host);
    world.run(20);
    assert_eq!(world.ready("web").len(), 2);
    assert_eq!([Absence::Unclear, Absence::Own].map(|it| listed(&world, 1, it)), [3, 2]);
}

#[test]
fn a_host_that_returns_with_a_new_agent_is_listed_only_once_the_ledger_knows_its_tasks() {
    let mut world = serving(3, 3, LIGHT, "");
    let Hello { host, incarnation, .. } = Hello::clone(&world.host("h1").hello);
    let is_absent = |world: &World, heard| {
        let (before, mut now) = ([(host.clone(), Absence::Own)].into(), Absences::new());
        world.survey().prolong(&before, &mut now, |_| heard);
        now == before
    };
    let new = Some(Incarnation(incarnation.0 + 1));
    assert_eq!(
        [Some(incarnation), None, new].map(|it| is_absent(&world, it)),
        [false, false, true]
    );
    world.register(1, 4.0, incarnation.0 + 1);
    assert!(is_absent(&world, new));
    world.hear_from("h1");
    assert!(!is_absent(&world, new));

    // A dead start's late hello makes it register again, with nothing new to report.
    world.register(1, 4.0, incarnation.0);
    world.register(1, 4.0, incarnation.0 + 1);
    world.measure("h1");
    assert!(!is_absent(&world, new));
}

#[test]
fn a_returning_host_has_each_replica_listed_once_its_new_agent_has_spoken_of_it() {
    let mut world = serving(3, 6, LIGHT, "");
    let Hello { host, incarnation, .. } = Hello::clone(&world.host("h1").hello);
    let tasks = Vec::from_iter(world.host("h1").tasks.values().cloned());
    assert_eq!(tasks.len(), 2);
    let new = Incarnation(incarnation.0 + 1);
    let mut before = Absences::from([(host, Absence::Own)]);
    let mut look = |world: &World| {
        let mut now = Absences::new();
        let back = world.survey().prolong(&before, &mut now, |_| Some(new));
        let withdrawals = world.survey().withdrawals(&now, &back, &[].into());
        before = now;
        [0, 1].map(|it| withdrawals.lists(&tasks[it], world.host("h1")))
    };
    assert_eq!(look(&world), [false, false]);
    world.register(1, 4.0, new.0);
    world.measure("h1");
    assert_eq!(look(&world), [false, false]);
    tell(&mut world, &tasks[0], true, 0);
    assert_eq!(look(&world), [true, false]);
    tell(&mut world, &tasks[1], true, 0);
    assert_eq!(look(&world), [true, true]);
}

fn slow_down(world: &mut World, hosts: &[String], requests: u32) {
    let slow = Program { tail: 3.0, requests, ..LIGHT };
    world.on_host.extend(hosts.iter().map(|host| (host.clone(), slow)));
}

#[test]
fn a_replica_leaves_a_slow_host_replacement_first_and_does_not_hop_on() {
    let mut world = serving(6, 3, LIGHT, "");
    let before = world.ready("web");
    slow_down(&mut world, &before[..1], 100);
    world.run_checking(20, |world| assert!(world.ready("web").len() >= 3));
    let after = world.ready("web");
    assert!(after.len() == 3 && !after.contains(&before[0]), "{after:?}");

    let new: Vec<_> = after.iter().filter(|host| !before.contains(host)).cloned().collect();
    slow_down(&mut world, &new, 100);
    world.run(25);
    assert_eq!(world.ready("web"), after);
}

#[test]
fn no_replica_moves_for_a_stall_every_few_seconds() {
    let mut world = serving(6, 3, LIGHT, "");
    let (hosts, tasks) = (world.ready("web"), world.tasks("web"));
    for second in 0..40 {
        let good_for = second % 3;
        let bad_for = (good_for == 0).into();
        let budget = ErrorBudget { bad_share: 0.33, bad_for, good_for, ..BREACHED };
        world.on_host.insert(hosts[0].clone(), Program { budget, ..LIGHT });
        world.run(1);
    }
    assert_eq!(world.tasks("web"), tasks);
}

#[test]
fn no_replica_moves_for_a_common_slowness_a_hot_key_or_with_its_volumes() {
    let volumes = "; volumes = ['data']";
    for (slow, requests, more) in [(2, 100, ""), (1, 400, ""), (1, 100, volumes)] {
        let mut world = serving(6, 3, LIGHT, more);
        let (hosts, tasks) = (world.ready("web"), world.tasks("web"));
        slow_down(&mut world, &hosts[..slow], requests);
        world.run(25);
        let stays = |id| world.tasks("web").iter().any(|task| task.id == id && !task.leaving);
        assert!(tasks.iter().all(|task| stays(task.id)), "{slow} slow at {requests}{more}");
    }
}

#[test]
fn a_server_that_hears_a_host_keeps_its_needed_endpoint_though_the_leader_gave_it_up() {
    let mut world = serving(1, 1, HEAVY, "");
    world.commit(Change::SetLost { host: world.tasks("web")[0].host, lost: true });
    assert_eq!((world.ready("web").len(), listed(&world, 0, Absence::Over)), (0, 1));
}

#[test]
fn a_needed_endpoint_is_kept_from_the_very_moment_when_its_host_is_lost() {
    let mut world = serving(1, 1, HEAVY, "");
    let task = world.tasks("web").remove(0);
    let absences = [(world.ledger.host(task.host).name().clone(), Absence::Unclear)];
    let before = world.survey().withdrawals(&absences.into(), &[].into(), &[].into());
    world.commit(Change::SetLost { host: task.host, lost: true });
    assert!(before.lists(&task, world.ledger.host(task.host)));
}
