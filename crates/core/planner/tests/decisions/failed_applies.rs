//! `apply --wait || rollback`, when the `apply` leaves no version to undo.

use tailbound_ledger::{Attempt, Command, Outcome, Rollout};
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

fn web(program: &str) -> String {
    format!("web {program}; class = 'reserved'; replicas = 4; replace = 'stop-first'")
}

fn after_two_deploys() -> World {
    let mut world = World::new(3, 4.0);
    for program in ["one", "two"] {
        world.accept(&web(program));
        world.run(60);
    }
    world
}

fn ask(world: &mut World, token: &str, request: Request) -> Outcome {
    let command = Command { by: Some(token.into()), ..world.plan(&request) };
    world.commit(command)
}

fn back(to: Option<u32>) -> Request {
    Request::Rollback { job: "web".parse().unwrap(), to }
}

fn failed(attempts: &[(Option<u32>, bool)]) -> Request {
    let attempt = |&(version, changed)| Attempt { job: "web".parse().unwrap(), version, changed };
    Request::FailedApply { team: None, attempts: attempts.iter().map(attempt).collect() }
}

fn program(world: &World) -> &str {
    &world.job("web").spec().template.command[0]
}

#[track_caller]
fn assert_names_the_command(outcome: Outcome) {
    let is_it =
        matches!(&outcome, Outcome::Refused(it) if it.to_string().contains("rollback web --to 1`"));
    assert!(is_it, "{outcome:?}");
}

#[test]
fn a_rollback_after_an_apply_that_made_no_version_must_name_one() {
    for apply in [
        submit(&format!("{}; memory = '900GiB'", web("three"))),
        submit(&format!("{}; secrets.KEY = 'missing'", web("three"))),
        failed(&[]),
        failed(&[(None, false)]),
        failed(&[(Some(2), false)]),
    ] {
        let mut world = after_two_deploys();
        ask(&mut world, "ci", apply);
        assert_names_the_command(ask(&mut world, "ci", back(None)));
        assert_eq!(program(&world), "two");

        ask(&mut world, "ci", submit(&web("three")));
        world.run(60);
        ask(&mut world, "ci", back(None));
        assert_eq!(program(&world), "two");
        ask(&mut world, "ci", failed(&[]));
        ask(&mut world, "ci", back(Some(1)));
        assert_eq!(program(&world), "one");
    }
}

#[test]
fn a_failed_apply_that_changed_only_the_count_leaves_no_deploy_to_undo() {
    let mut world = after_two_deploys();
    world.accept(&web("two").replace("replicas = 4", "replicas = 3"));
    ask(&mut world, "ci", failed(&[(Some(3), true)]));
    let outcome = ask(&mut world, "ci", back(None));
    assert!(matches!(outcome, Outcome::Refused(it) if it.to_string().contains("web --to 2`")));
    assert_eq!(program(&world), "two");
}

#[test]
fn an_unreadable_file_holds_up_only_its_own_tokens_rollback() {
    let mut world = after_two_deploys();
    ask(&mut world, "laptop", failed(&[]));
    ask(&mut world, "ci", back(None));
    assert_eq!(program(&world), "one");
}

#[test]
fn a_rollback_undoes_the_deploy_that_an_apply_gave_up_waiting_for() {
    for changed in [true, false] {
        let mut world = after_two_deploys();
        world.accept(&web("three"));
        ask(&mut world, "ci", failed(&[(Some(3), changed)]));
        ask(&mut world, "ci", back(None));
        assert_eq!(program(&world), "two");
    }
}

#[test]
fn a_rollback_does_not_follow_another_clients_rollback_of_the_same_deploy() {
    let mut world = after_two_deploys();
    world.accept(&web("three"));
    ask(&mut world, "operator", back(None));
    ask(&mut world, "ci", failed(&[(Some(3), true)]));
    assert_names_the_command(ask(&mut world, "ci", back(None)));
}

#[test]
fn a_refused_migration_does_not_bring_the_one_before_back() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    for version in 1..=2 {
        world.accept(&format!("web ok; tasks = 1; env.V = {version}"));
        world.run(5);
    }
    world.skip(3600);
    world.request(submit("web ok; tasks = 1; secrets.KEY = 'missing'"));
    world.skip(3600);
    assert_names_the_command(world.request(back(None)));
}

#[test]
fn a_rollback_does_not_pass_over_a_version_that_shared_the_job() {
    for has_served in [true, false] {
        let mut world = World::new(3, 4.0);
        world.accept(&web("one"));
        world.run(60);
        world.accept(&web("two"));
        if has_served {
            let is_half_out = |world: &World| {
                world.tasks("web").iter().filter(|it| it.revision == 2 && it.was_ready()).count()
                    == 2
            };
            world.run_until(60, is_half_out);
        }
        assert_eq!(world.job("web").rollout, Rollout::Rolling);
        world.accept(&web("three"));
        world.run(90);
        let outcome = world.request(back(None));
        match has_served {
            true => assert_names_the_command(outcome),
            false => assert_eq!(program(&world), "one"),
        }
    }
}
