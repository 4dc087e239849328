//! What a host's earlier agent said stands only as far as the present one bears it out.

use tailbound_ledger::{Change, HostChange, Outcome, Rollout, Standing};
use tailbound_planner::Request;

use crate::{
    turns::{TOLD, drain, programs, serving, tell},
    world::World,
};

#[test]
fn a_hello_takes_back_the_readiness_of_just_those_replicas_that_it_does_not_name() {
    let mut world = serving(1, "class = 'reserved'; replicas = 2");
    let before = world.tasks("web");
    world.adopt(1, 4.0, 2, &[before[1].id]);
    let after = world.tasks("web");
    assert!(!after[0].was_ready() && after[0].trouble().is_some());
    assert_eq!(after[1], before[1]);
}

#[test]
fn a_late_hello_of_a_dead_agent_has_the_living_one_report_everything_again() {
    let mut world = serving(1, "class = 'reserved'");
    let roll_call = |world: &World| world.ledger.assignment(world.host("h1")).roll_call;
    let first = roll_call(&world);
    world.register(1, 4.0, 7);
    world.adopt(1, 4.0, 1, &[world.tasks("web")[0].id]);
    assert!(world.ready("web").is_empty() && roll_call(&world) != first);
}

#[test]
fn a_stop_first_deploy_does_not_wait_for_a_dead_replica_whose_image_is_being_pulled() {
    let mut world = serving(1, "volumes = ['data']");
    world.programs.insert("v1", TOLD);
    world.register(1, 4.0, 2);
    world.run(5);
    assert!(world.ready("web").is_empty());
    world.accept("web v2; volumes = ['data']");
    world.run(5);
    assert_eq!(
        (programs(&world), world.job("web").rollout),
        (vec!["v2".into()], Rollout::Complete)
    );
}

#[test]
fn a_lost_host_is_back_only_once_the_ledger_has_what_became_of_its_replicas() {
    let mut world = serving(3, "volumes = ['data']; require = { host = 'h1' }");
    world.silent.insert("h1".into());
    world.run(25);
    world.programs.insert("v1", TOLD);
    world.silent.clear();
    world.report_lost = true;
    world.run_checking(3, |world| assert!(world.ready("web").is_empty()));
    let task = world.tasks("web").remove(0);
    tell(&mut world, &task, false, 1);
    world.report_lost = false;
    world.run_checking(3, |world| assert!(world.ready("web").is_empty()));
    assert_eq!(world.host("h1").standing, Standing::Present);
}

#[test]
fn a_host_whose_task_was_given_up_is_drained_only_once_it_has_counted_no_stray() {
    let mut world = World::new(3, 4.0);
    world.accept("work x; tasks = 1; require = { host = 'h1' }");
    world.run(2);
    world.silent.insert("h1".into());
    world.run(25);
    drain(&mut world, "h1");
    let is_drained = |world: &World| world.ledger.is_drained(world.host("h1"));
    world.commit(Change::Host(HostChange::SetLost { host: world.host("h1").id, lost: false }));
    assert!(!is_drained(&world));
    for strays in [1, 0] {
        world.strays = strays;
        world.hear_from("h1");
        assert_eq!(is_drained(&world), strays == 0);
    }
}

#[test]
fn a_scale_acknowledges_no_placement_on_a_lost_host() {
    let mut world = serving(3, "volumes = ['data']; replicas = 2");
    let lost = world.ready("web").remove(0);
    world.silent.insert(lost.clone());
    world.run(25);
    let outcome = world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 3 });
    let Outcome::Accepted(receipt) = outcome else { panic!("{outcome:?}") };
    let hosts = Vec::from_iter(receipt.placements.iter().map(|it| it.host.as_str()));
    assert!(hosts.len() == 2 && !hosts.contains(&&*lost), "{hosts:?}");
}
