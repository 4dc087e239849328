//! A version that nothing has seen succeed replaces none that serves, and no other is held up.

use tailbound_ledger::{Outcome, Rollout};
use tailbound_planner::Request;
use tailbound_wire::Doubt;

use crate::{
    turns::{programs, serving},
    world::{HEALTHY, IDLE, Program, World, submit},
};

const ENCRYPTED: Program = Program { readable: false, doubt: Some(Doubt::Unread), ..HEALTHY };
const FIELDS: &str = "promise; ready = { tcp = true }";

fn serving_as(old: Program, new: Program, fields: &str) -> World {
    let mut world = serving(2, fields);
    world.programs.extend([("v1", old), ("v2", new)]);
    world.run(5);
    world
}

#[test]
fn a_version_whose_answers_are_hidden_fails_while_the_old_one_still_serves() {
    let shared = Program { doubt: Some(Doubt::Shared), requests: 0, ..ENCRYPTED };
    for (old, new) in
        [(ENCRYPTED, ENCRYPTED), (HEALTHY, ENCRYPTED), (ENCRYPTED, IDLE), (shared, shared)]
    {
        let mut world = serving_as(old, new, FIELDS);
        let first = world.tasks("web")[0].id;
        world.accept(&format!("web v2; {FIELDS}"));
        world.run(80);
        assert_eq!(Vec::from_iter(world.tasks("web").iter().map(|it| it.id)), [first]);
        let reason = &world.job("web").failed_version.as_ref().unwrap().reason;
        assert!(reason.contains("allow_unverified"), "{reason}");
    }
}

#[test]
fn a_check_a_span_or_a_waiver_lets_it_through_and_so_do_idleness_and_one_odd_client() {
    let idle = Program { requests: 0, cores: 0.0, ..ENCRYPTED };
    let with_an_odd_client = Program { readable: true, ..ENCRYPTED };
    for (old, new, fields) in [
        (ENCRYPTED, ENCRYPTED, "promise; ready = { https = '/' }"),
        (ENCRYPTED, ENCRYPTED, "promise; ready = { grpc = true, tls = true }"),
        (ENCRYPTED, ENCRYPTED, "promise; allow_unverified = true"),
        (ENCRYPTED, HEALTHY, FIELDS),
        (idle, idle, FIELDS),
        (with_an_odd_client, with_an_odd_client, FIELDS),
    ] {
        let mut world = serving_as(old, new, FIELDS);
        world.accept(&format!("web v2; {fields}"));
        world.run(15);
        assert_eq!(programs(&world), ["v2"], "{fields}");
    }
}

#[test]
fn a_restart_and_a_rollback_need_no_such_evidence() {
    let (job, mut world) = (|| "web".parse().unwrap(), serving_as(ENCRYPTED, ENCRYPTED, FIELDS));
    world.request(Request::Restart { job: job() });
    world.run(20);
    world.accept("web v2; promise; allow_unverified = true");
    world.run(20);
    world.request(Request::Rollback { job: job(), to: None });
    world.run(20);
    let job = world.job("web");
    assert_eq!(
        (job.current.version, job.rollout, &job.failed_version),
        (4, Rollout::Complete, &None)
    );
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn a_stop_first_version_is_refused_before_any_replica_is_stopped() {
    let fields = format!("{FIELDS}; volumes = ['data']");
    let mut world = serving_as(ENCRYPTED, ENCRYPTED, &fields);
    let Outcome::Refused(refusal) = world.request(submit(&format!("web v2; {fields}"))) else {
        panic!("accepted")
    };
    assert!(refusal.to_string().contains("allow_unverified"), "{refusal}");
    world.accept(&format!("web v2; {fields}; allow_unverified = true"));
    world.run(20);
    assert_eq!(programs(&world), ["v2"]);
}
