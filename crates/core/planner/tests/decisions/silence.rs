//! Which endpoints a silence takes away, and which replicas leave a slow host.

use tailbound_ledger::{Change, HostChange};
use tailbound_model::{HostName, Incarnation, TaskId};
use tailbound_planner::Silences;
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

/// They have served twice their promise.
fn roomy(replicas: u32, more: &str) -> World {
    let mut world =
        serving(replicas, replicas, Program { cores: 0.02, requests: 200, ..LIGHT }, more);
    world.programs.insert("web", LIGHT);
    world.run(20);
    world
}

/// What a server makes of `absences` after `before`, while it hears each host's registered agent.
fn next(world: &World, before: &Silences, absences: Absences) -> Silences {
    let heard = |name: &HostName| Some(world.host(name.as_str()).hello.incarnation);
    world.survey().silences(before, absences, [].into(), heard)
}

fn endpoints(world: &World, silences: &Silences) -> Vec<TaskId> {
    let listed = world.survey().endpoints(world.job("web"), silences);
    listed.into_iter().map(|(task, _)| task.id).collect()
}

/// The hosts of the first tasks, each with its absence.
fn absent(world: &World, absences: &[Absence]) -> Absences {
    let hosts = world.ledger.tasks_of(world.job("web")).map(|(_, host)| host.name().clone());
    hosts.zip(absences.iter().copied()).collect()
}

fn first_look(world: &World, absences: &[Absence]) -> Silences {
    next(world, &Silences::default(), absent(world, absences))
}

/// How many endpoints are listed while the hosts of the first `silent` tasks are absent.
fn listed(world: &World, silent: usize, absence: Absence) -> usize {
    endpoints(world, &first_look(world, &vec![absence; silent])).len()
}

#[test]
fn a_doubtful_silence_takes_only_what_the_others_are_proven_to_carry_and_never_the_last() {
    let (light, heavy) = (roomy(4, ""), serving(4, 4, HEAVY, ""));
    let counts = |world, absence| [1, 2, 4].map(|silent| listed(world, silent, absence));
    assert_eq!(counts(&light, Absence::Unclear)[..2], [3, 2]);
    assert_eq!(counts(&light, Absence::Unclear)[2], 4);
    assert_eq!(counts(&heavy, Absence::Unclear), [4, 4, 4]);
    let untried = serving(4, 4, LIGHT, "");
    assert_eq!(counts(&untried, Absence::Unclear), [4, 4, 4]);
    assert_eq!(counts(&untried, Absence::Own), [3, 2, 4]);
    assert_eq!(counts(&light, Absence::Own), [3, 2, 4]);
    assert_eq!(counts(&heavy, Absence::Own), [3, 3, 4]);
    assert_eq!(counts(&light, Absence::Over), [4, 4, 4]);
}

#[test]
fn a_silence_of_all_takes_nothing_as_it_begins_or_ends() {
    let world = roomy(4, "");
    let tasks = || world.ledger.tasks_of(world.job("web"));
    let hosts: Vec<_> = tasks().map(|(_, host)| host.name().clone()).collect();
    let listed = |last: Option<Absence>, late: usize| {
        let silent = hosts[..3].iter().map(|host| (host.clone(), Absence::Unclear));
        let absences = silent.chain(last.map(|it| (hosts[3].clone(), it))).collect();
        let late = hosts[..late].iter().cloned().collect();
        let silences = world.survey().silences(&Silences::default(), absences, late, |_| None);
        endpoints(&world, &silences).len()
    };
    assert!(listed(None, 3) < 4);
    assert_eq!([listed(None, 4), listed(Some(Absence::Over), 3)], [4, 4]);
}

#[test]
fn a_lost_host_is_not_listed_again_when_the_others_are_heard_only_through_peers() {
    let mut world = roomy(4, "");
    let tasks = world.tasks("web");
    world.commit(Change::Host(HostChange::SetLost { host: tasks[0].host, lost: true }));
    let silences =
        first_look(&world, &[Absence::Unclear, Absence::Over, Absence::Over, Absence::Over]);
    assert_eq!(endpoints(&world, &silences), [1, 2, 3].map(|it| tasks[it].id));
}

#[test]
fn lost_hosts_that_a_job_has_done_without_are_listed_again_only_if_nothing_else_is() {
    let mut world = roomy(4, "; volumes = ['data']");
    let tasks = world.tasks("web");
    let ids = Vec::from_iter(tasks.iter().map(|task| task.id));
    for task in &tasks[..2] {
        world.commit(Change::Host(HostChange::SetLost { host: task.host, lost: true }));
    }
    let two = first_look(&world, &[Absence::Unclear; 2]);
    assert_eq!(endpoints(&world, &two), ids[2..]);
    let no_relay = next(&world, &two, absent(&world, &[Absence::Unclear; 4]));
    assert_eq!(endpoints(&world, &no_relay), ids[2..]);
    tasks[2..].iter().for_each(|task| tell(&mut world, task, false, 0));
    assert_eq!(endpoints(&world, &no_relay), ids[..2]);
}

#[test]
fn a_withdrawn_replica_is_listed_by_the_very_ledger_in_which_the_last_other_one_has_gone() {
    for absence in [Absence::Own, Absence::Unclear] {
        let mut world = roomy(2, "");
        let (tasks, silences) = (world.tasks("web"), first_look(&world, &[absence]));
        assert_eq!(endpoints(&world, &silences), [tasks[1].id]);
        tell(&mut world, &tasks[1], false, 0);
        assert_eq!(endpoints(&world, &silences), [tasks[0].id]);
    }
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
fn a_host_that_returns_stays_absent_until_the_ledger_knows_what_it_has_to_say() {
    let mut world = serving(3, 3, LIGHT, "");
    let Hello { host, incarnation, .. } = Hello::clone(&world.host("h1").hello);
    let before = next(&world, &Silences::default(), [(host.clone(), Absence::Own)].into());
    let is_absent = |world: &World, heard| {
        world.survey().silences(&before, Absences::new(), [].into(), |_| heard).absences
            == before.absences
    };
    let new = Some(Incarnation(incarnation.0 + 1));
    assert_eq!(
        [Some(incarnation), None, new].map(|it| is_absent(&world, it)),
        [false, false, true]
    );
    world.report_lost = true;
    world.measure("h1");
    assert!(is_absent(&world, Some(incarnation)));
    world.register(1, 4.0, incarnation.0 + 1);
    assert!(!is_absent(&world, new));
}

#[test]
fn a_rebooted_hosts_dead_replica_stays_withdrawn_through_a_silence_of_all_while_nothing_commits() {
    let mut world = serving(3, 3, LIGHT, "");
    let task = world.tasks("web").remove(0);
    let Hello { host, incarnation, .. } = Hello::clone(&world.ledger.host(task.host).hello);
    let new = Incarnation(incarnation.0 + 1);
    let mut silences = first_look(&world, &[Absence::Own]);
    let paused = (&[Absence::Unclear; 3][..], None);
    for (absences, start) in [(&[Absence::Over][..], Some(new)), paused, paused, (&[], Some(new))] {
        let heard = |name: &HostName| start.filter(|_| *name == host);
        silences = world.survey().silences(&silences, absent(&world, absences), [].into(), heard);
        let listed = endpoints(&world, &silences);
        assert!(listed.len() == 2 && !listed.contains(&task.id), "{silences:?}");
    }
    world.register(host.as_str()[1..].parse().unwrap(), 4.0, new.0);
    world.hear_from(host.as_str());
    assert!(endpoints(&world, &next(&world, &silences, Absences::new())).contains(&task.id));
}

#[test]
#[should_panic = "FRE-5"]
fn a_server_that_starts_after_a_hosts_reboot_does_not_list_its_dead_replica() {
    let world = serving(3, 3, LIGHT, "");
    let task = world.tasks("web").remove(0);
    let rebooted = world.ledger.host(task.host).name();
    let heard = |name: &HostName| {
        let registered = world.host(name.as_str()).hello.incarnation;
        Some(Incarnation(registered.0 + u64::from(name == rebooted)))
    };
    let is_listed = |before| {
        let silences = world.survey().silences(&before, Absences::new(), [].into(), heard);
        endpoints(&world, &silences).contains(&task.id)
    };
    assert!(!is_listed(first_look(&world, &[Absence::Own])));
    assert!(!is_listed(Silences::default()), "FRE-5");
}

#[test]
fn a_lost_host_that_reboots_has_its_dead_replica_listed_at_no_step_of_its_return() {
    for (replicas, is_witnessed) in [(1, true), (3, true), (1, false)] {
        let mut world = serving(3, replicas, HEAVY, "; volumes = ['data']");
        let task = world.tasks("web").remove(0);
        let name = world.ledger.host(task.host).name().to_string();
        world.commit(Change::Host(HostChange::SetLost { host: task.host, lost: true }));
        let silent = first_look(&world, if is_witnessed { &[Absence::Own] } else { &[] });
        let (over, new) = (absent(&world, &[Absence::Over]), Some(Incarnation(2)));
        let heard = world.survey().silences(&silent, over, [].into(), |_| new);
        assert!(!endpoints(&world, &heard).contains(&task.id));
        world.register(name[1..].parse().unwrap(), 4.0, 2);
        let registered = next(&world, &heard, Absences::new());
        for silences in [&silent, &heard, &registered] {
            assert!(!endpoints(&world, silences).contains(&task.id));
        }
        world.hear_from(&name);
        assert!(endpoints(&world, &registered).contains(&task.id));
    }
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
    world
        .commit(Change::Host(HostChange::SetLost { host: world.tasks("web")[0].host, lost: true }));
    assert_eq!((world.ready("web").len(), listed(&world, 0, Absence::Over)), (0, 1));
}

#[test]
fn a_needed_endpoint_is_kept_from_the_very_moment_when_its_host_is_lost() {
    let mut world = serving(1, 1, HEAVY, "");
    let task = world.tasks("web").remove(0);
    let before = first_look(&world, &[Absence::Unclear]);
    world.commit(Change::Host(HostChange::SetLost { host: task.host, lost: true }));
    assert_eq!(endpoints(&world, &before), [task.id]);
}

#[test]
fn a_host_that_has_taken_a_copys_orders_says_why_it_ignores_the_cluster() {
    let mut world = World::new(1, 4.0);
    let host = world.host("h1").clone();
    let mut digest = tailbound_wire::Digest::idle(
        host.name().clone(),
        host.hello.incarnation,
        Default::default(),
    );
    digest.supervised.ahead = Some(tailbound_model::Version { epoch: 0, index: 900 });
    world.fleet = Default::default();
    world.fleet.observe(digest.into(), world.now);
    assert!(world.survey().silence(&host).unwrap().contains("agent-teardown"));
}
