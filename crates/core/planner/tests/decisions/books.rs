//! What the ledger enforces whatever the planner proposes.

use std::collections::BTreeMap;

use tailbound_ledger::{
    Change, Command, Conflict, EventKind, JobChange, Ledger, Outcome, Refusal, RequestKey,
};
use tailbound_model::{Millicores, Resources};
use tailbound_planner::Request;

use crate::world::{World, submit};

#[test]
fn two_leaders_cannot_grant_the_same_room() {
    let mut world = World::new(2, 4.0);
    let first = world.plan(&submit("a a; promise; cpu = 3"));
    let second = world.plan(&submit("b b; promise; cpu = 3; replicas = 2"));
    assert!(matches!(world.commit(first), Outcome::Accepted(_)));
    assert_eq!(world.commit(second), Outcome::Conflict(Conflict::OverBudget));
    assert!(world.ledger.job_named("b").is_none());
    assert_eq!(world.ledger.counts().placed, 1);
}

#[test]
fn a_command_never_hits_a_task_that_took_the_id_that_it_foresaw() {
    let mut world = World::new(1, 8.0);
    world.accept("other x; class = 'reserved'; replicas = 2");
    world.accept("web web; class = 'reserved'");
    let draft = world.plan_together(&[
        submit("web web; class = 'reserved'; replicas = 2"),
        submit("web web; class = 'reserved'; replicas = 2; cpu = 0.5"),
    ]);
    world.accept("other x; class = 'reserved'; replicas = 3");
    let before = world.tasks("other");
    let outcomes = world.propose(draft);
    assert!(matches!(outcomes[..], [Outcome::Accepted(_), Outcome::Conflict(_)]), "{outcomes:?}");
    assert_eq!(world.tasks("other"), before);
}

#[test]
fn a_command_never_hits_a_job_that_took_the_id_that_it_foresaw() {
    let mut world = World::new(1, 4.0);
    let draft =
        world.plan_together(&[submit("mine x"), Request::Stop { job: "mine".parse().unwrap() }]);
    world.accept("other x");
    assert_eq!(world.propose(draft)[1], Outcome::Conflict(Conflict::Premise));
    assert!(!world.job("other").stopped);
}

#[test]
fn a_repeat_is_not_confirmed_if_the_write_before_it_was_not_applied() {
    let mut world = World::new(1, 4.0);
    world.accept("web v1; class = 'reserved'");
    let draft = world.plan_together(&[0, 1].map(|_| submit("web v1; class = 'reserved'; cpu = 3")));
    world.accept("other x; class = 'reserved'; cpu = 2");
    let conflicts = [Conflict::OverBudget, Conflict::Premise].map(Outcome::Conflict);
    assert_eq!(world.propose(draft), conflicts);
}

#[test]
fn a_grant_on_old_measurements_or_a_partial_one_is_not_applied() {
    let mut world = World::new(2, 4.0);
    let mut command = world.plan(&submit("a a; promise; replicas = 2"));
    let Some(Change::Job(JobChange::Grant(grant))) = command.changes.last_mut() else { panic!() };
    grant.measurement_age_ms = 3001;
    assert_eq!(world.commit(command.clone()), Outcome::Conflict(Conflict::StaleMeasurement));
    command.changes.pop();
    assert_eq!(world.commit(command), Outcome::Conflict(Conflict::Incomplete));
}

#[test]
fn a_key_keeps_its_first_outcome_even_a_refusal() {
    let mut world = World::new(1, 4.0);
    let keyed =
        |command, fingerprint| Command { key: Some(RequestKey { id: 7, fingerprint }), ..command };
    let request = submit("big big; promise; cpu = 6");
    let command = keyed(world.plan(&request), 1);
    let refused = world.commit(command);
    assert!(matches!(refused, Outcome::Refused(Refusal::NoRoom(_))));

    world.register(2, 8.0, 1);
    world.run(1);
    let command = world.plan(&request);
    assert_eq!(world.commit(keyed(command.clone(), 1)), refused);
    assert_eq!(world.commit(keyed(command, 2)), Outcome::Refused(Refusal::KeyReused));
    assert!(world.ledger.job_named("big").is_none());
}

#[test]
fn room_is_freed_only_when_the_host_reports_the_end() {
    let mut world = World::new(1, 4.0);
    world.accept("a a; promise; cpu = 4");
    world.request(Request::Stop { job: "a".parse().unwrap() });
    world.refuse("b b; promise");
    world.run(1);
    world.accept("b b; promise");
}

#[test]
fn a_refusal_that_a_release_has_overtaken_is_planned_again() {
    let mut world = World::new(1, 4.0);
    world.accept("a a; promise; cpu = 4");
    world.request(Request::Stop { job: "a".parse().unwrap() });
    let refusal = world.plan(&submit("b b; promise"));
    world.hear_from("h1");
    assert_eq!(world.commit(refusal), Outcome::Conflict(Conflict::Premise));
}

#[test]
fn an_overtaken_refusal_does_not_undo_the_requests_behind_it() {
    let mut world = World::new(1, 4.0);
    world.accept("a a; promise; cpu = 3");
    world.request(Request::Stop { job: "a".parse().unwrap() });
    let draft =
        world.plan_together(&["b b; promise; cpu = 2", "c c; promise; cpu = 1"].map(submit));
    world.hear_from("h1");
    let outcomes = world.propose(draft);
    assert!(
        matches!(outcomes[..], [Outcome::Conflict(Conflict::Premise), Outcome::Accepted(_)]),
        "{outcomes:?}"
    );
}

#[test]
fn a_budget_follows_a_smaller_host_down_only_as_tasks_end() {
    let mut world = World::new(1, 4.0);
    world.accept("a a; class = 'reserved'; cpu = 3");
    world.register(1, 2.0, 2);
    assert_eq!(world.host("h1").budget.cpu, Millicores(3000));
    world.request(Request::Stop { job: "a".parse().unwrap() });
    world.run(1);
    assert_eq!(world.host("h1").budget.cpu, Millicores(2000));
}

#[test]
fn events_replay_the_books_and_a_snapshot_keeps_everything() {
    let mut world = World::new(3, 4.0);
    world.accept("web v1; promise; replicas = 6");
    world.accept("crunch c; tasks = 40");
    world.run(3);
    world.accept("web v2; promise; replicas = 6; cpu = 1.25");
    world.run(4);
    world.request(Request::Forget { host: "h2".parse().unwrap() });
    world.run(2);

    let (mut budgets, mut held) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, Resources>>::new());
    for event in world.ledger.events_from(0, |_| true) {
        let (Some(host), Some(amount)) = (event.host, event.amount) else { continue };
        let tasks = held.entry(host.clone()).or_default();
        match event.kind {
            EventKind::Budget => drop(budgets.insert(host.clone(), amount)),
            EventKind::Reserved | EventKind::Resized => drop(tasks.insert(event.task, amount)),
            _ => assert_eq!(tasks.remove(&event.task), Some(amount)),
        }
        assert!(tasks.values().copied().sum::<Resources>().fits(budgets[&host]));
    }
    for host in world.ledger.hosts_after("") {
        assert_eq!(held[host.name()].values().copied().sum::<Resources>(), host.committed);
    }
    let bytes = tailbound_codec::encode(&world.ledger);
    assert!(tailbound_codec::decode::<Ledger>(&bytes).unwrap() == world.ledger);
}
