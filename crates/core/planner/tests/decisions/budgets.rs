//! Each service's budget of bad windows, and the rations that place batch work.

use std::collections::BTreeMap;

use tailbound_planner::Survey;
use tailbound_sketch::{Recorder, Series};
use tailbound_wire::{Reach, Tail};

use crate::world::{HEALTHY, IDLE, Program, World};

const BUSY: Program = Program { requests: 1000, ..HEALTHY };
const PROMISE: &str = "promise = 'p99 under 25 ms at 1000 rps'";

impl World {
    /// Enters a second in which every request took as long as its replica's tail.
    pub fn keep_budgets(&mut self) {
        let mut merged = BTreeMap::new();
        let survey = Survey { ledger: &self.ledger, fleet: &self.fleet, now: self.now };
        let digests = self.heard().filter_map(|host| survey.digest(host));
        for replica in digests.flat_map(|digest| &digest.residents) {
            let job = self.ledger.job(replica.job);
            if let Some(promise) = job.and_then(|job| job.spec().template.promise.as_ref())
                && let Tail::Measured { recent, .. } = replica.tail
            {
                let targets = &promise.targets;
                let all = merged.entry(replica.job).or_insert_with(|| Recorder::new(targets));
                all.record_many(targets[0].latency.mul_f32(recent), false, replica.requests.into());
            }
        }
        let requests =
            |job| merged.get(&job).map(|it| Series::of_spans(it.summary())).unwrap_or_default();
        self.budgets.enter(&survey, requests);
        self.fleet.rations = self.budgets.rations().into();
    }

    fn batch_on(&self, host: &str) -> usize {
        self.host(host).tasks.values().filter(|task| task.batch).count()
    }

    fn left(&self) -> f32 {
        self.budgets.left(self.job("web").id).unwrap()
    }
}

/// `web` on h1, and any other hosts empty.
fn beside(hosts: u32, web: Program) -> World {
    let mut world = World::new(hosts, 8.0);
    let hog = Program { cores: 1.0, ..IDLE };
    let finite = Program { lasts: Some((8, 8)), ..hog };
    world.programs.extend([("web", web), ("finite", finite), ("endless", hog)]);
    world.accept(&format!("web web; {PROMISE}; require.host = 'h1'"));
    world.run(20);
    world
}

#[test]
fn a_backlog_fills_a_services_slack_and_never_breaks_a_window() {
    let mut world = beside(2, Program { tail: 0.7, slowed: 0.07, ..BUSY });
    world.accept("work finite; tasks = 500");
    let (mut beside_web, mut alone) = (0, 0);
    world.run_checking(100, |world| {
        assert!(world.batch_on("h1") <= 4, "five tasks break the promise");
        (beside_web, alone) = (beside_web + world.batch_on("h1"), alone + world.batch_on("h2"));
    });
    assert!(beside_web >= 3 * 400 && alone >= 7 * 400, "{beside_web} and {alone}");
}

#[test]
fn a_service_near_its_target_that_batch_work_does_not_slow_gets_full_hosts() {
    let mut world = beside(2, Program { tail: 0.85, ..BUSY });
    world.accept("work finite; tasks = 500");
    world.run(1);
    assert!(world.batch_on("h1") <= 2);
    world.run(90);
    assert!(world.batch_on("h1") >= 7);
}

#[test]
fn tasks_wait_in_the_queue_for_a_host_with_slack_and_say_so() {
    let mut world = beside(2, Program { tail: 0.98, slowed: 0.2, ..BUSY });
    world.accept("work finite; tasks = 500");
    world.run_checking(60, |world| assert_eq!(world.batch_on("h1"), 0));
    let why = world.survey().explain_queue(world.job("work")).unwrap();
    assert!(why.contains("1 host with room, but with a service that is too near"), "{why}");
}

#[test]
fn a_job_that_has_no_other_host_to_wait_for_still_starts() {
    let mut world = beside(2, Program { tail: 0.98, slowed: 0.2, ..BUSY });
    world.accept("tied endless; tasks = 3; require.host = 'h1'");
    world.run(2);
    assert_eq!(world.batch_on("h1"), 3);
}

#[test]
fn best_effort_replicas_go_beyond_a_ration_once_the_other_hosts_are_full_for_good() {
    let mut world = beside(2, Program { tail: 0.98, slowed: 0.2, ..BUSY });
    world.accept("workers endless; replicas = 14; class = 'best-effort'");
    world.run(20);
    assert_eq!((world.tasks("workers").len(), world.host("h2").tasks.len()), (14, 8));
}

/// `web` on a host of 24 cores. It bears 7.5 cores of usual batch work.
fn one_large_host() -> World {
    let mut world = World::new(1, 24.0);
    let finite = Program { cores: 1.0, lasts: Some((5, 8)), ..IDLE };
    world.programs.extend([
        ("web", Program { tail: 0.85, slowed: 0.02, ..BUSY }),
        ("usual", finite),
        ("light", Program { weight: 0.3, ..finite }),
        ("heavy", Program { weight: 4.0, ..finite }),
    ]);
    world.accept(&format!("web web; {PROMISE}; replicas = 3; require.host = 'h1'"));
    world.run(20);
    world
}

#[test]
fn a_program_that_slows_services_more_takes_more_of_the_ration_and_is_not_starved() {
    let mut world = one_large_host();
    world.accept("first heavy; tasks = 20");
    world.run(200);
    world.accept("light light; tasks = 900; memory = '64MiB'");
    world.run(60);
    assert!(world.tasks("light").len() >= 18);
    world.accept("heavy heavy; tasks = 100");
    world.run_checking(90, |world| assert!(world.tasks("heavy").len() <= 1));
    assert!(world.job("heavy").lengths.count >= 2);
}

/// `web` on three hosts, and batch work on the first.
fn one_of_three_shares() -> World {
    let mut world = World::new(3, 8.0);
    world.programs.extend([("web", BUSY), ("endless", Program { cores: 1.0, ..IDLE })]);
    world.accept(&format!("web web; {PROMISE}; replicas = 3"));
    world.accept("tied endless; tasks = 1; require.host = 'h1'");
    world.run(30);
    assert_eq!(world.left(), 1.0);
    world
}

#[test]
fn bad_windows_spend_the_budget_unless_replicas_with_no_batch_work_have_them_too() {
    let left_after = |web: Program| {
        let mut world = one_of_three_shares();
        world.programs.insert("web", web);
        world.run(3);
        world.left()
    };
    assert!((left_after(Program { slowed: 1.0, ..BUSY }) - 0.5).abs() < 0.05);
    assert!(left_after(Program { tail: 1.4, ..BUSY }) > 0.99);
}

#[test]
fn what_only_callers_see_spends_the_budget_unless_it_is_one_callers_own_trouble() {
    let left_after = |late_callers| {
        let mut world = one_of_three_shares();
        for _ in 0..3 {
            world.call_service("web", 0..late_callers, Reach::Late);
            world.call_service("web", late_callers..12, Reach::Reached);
            world.run(1);
        }
        world.left()
    };
    assert!(left_after(6) < 0.5);
    assert_eq!(left_after(1), 1.0);
}
