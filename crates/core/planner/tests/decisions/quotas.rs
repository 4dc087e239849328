//! What a team's quota refuses, and what it never does; and what teams do not learn of each other.

use tailbound_ledger::{
    Afterwards, Change, Conflict, JobChange, Outcome, Refusal, Rollout, Setting, TeamChange,
};
use tailbound_model::{Memory, Millicores};
use tailbound_planner::Request;
use tailbound_wire::{Notice, NoticeKind};

use crate::world::{HEALTHY, IDLE, Program, World, submit};

impl World {
    pub fn set_team(&mut self, name: &str, settings: &[Setting]) {
        let change = TeamChange::Set(name.parse().unwrap(), settings.to_vec());
        assert!(matches!(self.request(Request::Team(change)), Outcome::Accepted(_)));
    }

    #[track_caller]
    fn allow(&mut self, request: Request) {
        let outcome = self.request(request);
        assert!(matches!(outcome, Outcome::Accepted(_)), "{outcome:?}");
    }

    #[track_caller]
    fn over_quota(&mut self, request: Request) -> String {
        match self.request(request) {
            Outcome::Refused(Refusal::OverQuota(text)) => text,
            other => panic!("{other:?}"),
        }
    }
}

fn cores(count: u32) -> Setting {
    Setting::Cpu(Some(Millicores(count * 1000)))
}

fn reserved(name: &str, replicas: u32, cpu: u32) -> String {
    format!("{name}; team = 'pay'; class = 'reserved'; replicas = {replicas}; cpu = {cpu}")
}

/// The team `pay` has three replicas of two cores, which is all that it may.
fn at_quota() -> World {
    let mut world = World::new(4, 8.0);
    world.set_team("pay", &[cores(6)]);
    world.accept(&reserved("db v1", 3, 2));
    world.run(5);
    world
}

#[test]
fn a_refusal_gives_the_numbers_and_a_stop_frees_the_quota() {
    let mut world = at_quota();
    let text = world.over_quota(submit(&reserved("api v1", 1, 1)));
    assert!(text.contains("needs 1 core, but its team's quota is 6 cores"), "{text}");
    world.over_quota(Request::Scale { job: "pay/db".parse().unwrap(), replicas: 4 });
    world.accept("api v1; class = 'reserved'; cpu = 4");
    world.accept("scrap v1; team = 'pay'; cpu = 4");

    world.request(Request::Stop { job: "pay/db".parse().unwrap() });
    world.run(1);
    world.set_team("pay", &[Setting::Memory(Some(Memory::mib(1024)))]);
    let text = world.over_quota(submit(&reserved("api v1", 3, 1)));
    assert!(text.contains("needs 1.5 GiB, but its team's quota is 1 GiB"), "{text}");
    world.accept(&reserved("api v1", 2, 3));
}

#[test]
fn two_plans_that_each_fit_cannot_both_be_committed() {
    let mut world = World::new(4, 8.0);
    world.set_team("pay", &[cores(6)]);
    for name in ["a v1", "b v1"] {
        world.accept(&reserved(name, 1, 2));
    }
    let plans = ["a v1", "b v1"].map(|name| world.plan(&submit(&reserved(name, 2, 2))));
    let [first, second] = plans.map(|plan| world.commit(plan));
    assert!(matches!(first, Outcome::Accepted(_)), "{first:?}");
    assert!(matches!(second, Outcome::Refused(Refusal::OverQuota(_))), "{second:?}");
}

#[test]
fn a_team_over_a_lowered_quota_keeps_running_deploying_and_replacing() {
    let mut world = at_quota();
    world.set_team("pay", &[cores(1)]);
    world.accept(&(reserved("db v2", 3, 2) + "; replace = 'start-first'"));
    world.run_checking(30, |world| assert!(world.ready("pay/db").len() >= 3));
    assert_eq!(world.job("pay/db").rollout, Rollout::Complete);

    let lost = world.ready("pay/db").remove(0);
    world.silent.insert(lost.clone());
    world.run(120);
    let ready = world.ready("pay/db");
    assert!(ready.len() == 3 && !ready.contains(&lost), "{ready:?}");
    world.over_quota(submit(&reserved("db v2", 4, 2)));
}

#[test]
fn replicas_can_be_split_within_the_quota() {
    let mut world = at_quota();
    world.accept(&reserved("db v1", 6, 1));
    world.run(5);
    assert_eq!(world.ready("pay/db").len(), 6);
}

#[test]
fn a_rollout_to_a_smaller_version_keeps_the_room_to_go_back() {
    let mut world = at_quota();
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept(&reserved("db bad", 3, 1));
    world.over_quota(submit(&reserved("api v1", 1, 1)));
    world.run(60);
    assert_eq!((world.job("pay/db").current.version, world.ready("pay/db").len()), (3, 3));

    world.accept(&reserved("db small", 1, 1));
    world.run(600);
    world.accept(&reserved("api v1", 1, 5));
    world.over_quota(Request::Rollback { job: "pay/db".parse().unwrap(), to: None });
}

#[test]
fn measured_growth_stops_at_the_quota_and_says_so() {
    let mut world = World::new(2, 8.0);
    world.set_team("pay", &[cores(1)]);
    world.programs.insert("web", Program { cores: 1.76, ..HEALTHY });
    world.accept("web web; team = 'pay'; promise; cpu = 0.4; max_replicas = 9");
    world.run_checking(200, |world| {
        let held: Millicores = world.tasks("pay/web").iter().map(|task| task.size.cpu).sum();
        assert!(held <= Millicores(1000), "{held}");
    });
    let blocked = world.job("pay/web").blocked.clone().unwrap();
    assert!(blocked.contains("quota is 1 core"), "{blocked}");
    world.set_team("pay", &[Setting::Cpu(None)]);
    world.run(60);
    assert_eq!(world.tasks("pay/web")[0].size.cpu, Millicores(2000));
}

#[test]
fn a_teams_queue_is_bounded_and_a_new_version_replaces_its_own_tasks() {
    let mut world = World::new(0, 8.0);
    world.set_team("pay", &[Setting::MaxQueued(Some(100))]);
    world.accept("a v1; team = 'pay'; tasks = 80");
    let text = world.over_quota(submit("b v1; team = 'pay'; tasks = 21"));
    assert!(text.contains("80 tasks queued, and 21 more would pass its limit of 100"), "{text}");
    world.accept("a v2; team = 'pay'; tasks = 100");
    world.accept("b v1; tasks = 500");
}

#[test]
fn a_team_learns_from_its_own_jobs_alone() {
    let mut world = World::new(3, 8.0);
    world.set_team("pay", &[]);
    world.programs.insert("web", Program { cores: 1.76, ..HEALTHY });
    world.accept("first web; promise; cpu = 0.4");
    world.accept("scan web; tasks = 1");
    world.run(120);
    for (team, learns) in [("default", true), ("pay", false)] {
        let [service, batch] = ["a web; promise; cpu = 0.4", "b web; tasks = 1"]
            .map(|job| world.accept(&format!("{job}; team = '{team}'")).job.unwrap());
        assert_eq!(world.ledger.job(service).unwrap().current.cpu > Millicores(400), learns);
        let words = tailbound_ledger::Words::of(world.ledger.job(batch).unwrap());
        assert_eq!(world.ledger.programs().get(&words).is_some(), learns);
    }
}

#[test]
fn neither_side_of_a_throttle_is_told_the_others_name() {
    let mut world = World::new(1, 8.0);
    world.set_team("pay", &[]);
    let victim = world.accept("till web; promise").job;
    let job = world.accept("miner scan; team = 'pay'").job;
    let evidence = "till was over its target at 5 MB/s, so it is cut for till.".into();
    world.notice("h1", Notice { kind: NoticeKind::Throttled(victim), job, evidence });
    let told = |team| {
        let last = world.ledger.events_from(0, |it| it.owner() == Some(team)).next_back();
        world.ledger.as_told_to(team, |_| false, &last.unwrap().reason.unwrap())
    };
    assert_eq!(
        told("pay"),
        "(another team's job) was over its target at 5 MB/s, so it is cut for (another team's job)."
    );
    assert!(told("default").starts_with("best-effort job (another team's job): default/till was"));
}

/// `api` has the quota of two replicas of `db`. The third is down, so the last good version has all three.
fn after_an_unsettled_scale_down() -> World {
    after_an_unsettled_cut(1, 2)
}

fn after_an_unsettled_cut(replicas: u32, cpu: u32) -> World {
    let mut world = at_quota();
    world.run(60);
    world.accept(&reserved("db v1", replicas, cpu));
    for task in world.tasks("pay/db") {
        let host = world.ledger.host(task.host).name().to_string();
        let (task, afterwards) = (task.reference(), Afterwards::Nothing);
        world.commit(Change::Job(JobChange::StopTask { task, afterwards, reason: String::new() }));
        world.hear_from(&host);
    }
    world.accept(&reserved("api v1", 6 / cpu - replicas, cpu));
    assert_eq!(world.job("pay/db").rollout, Rollout::Rolling);
    world
}

#[test]
fn a_rollback_cannot_take_back_the_quota_that_a_scale_down_freed() {
    let mut world = after_an_unsettled_scale_down();
    world.over_quota(Request::Rollback { job: "pay/db".parse().unwrap(), to: Some(1) });
}

#[test]
fn nor_can_the_rollback_of_a_best_effort_version() {
    let mut world = after_an_unsettled_scale_down();
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept("db bad; team = 'pay'");
    world.run_checking(60, |world| {
        let claimed: Millicores = world.ledger.claims(|_| true).map(|it| it.1.cpu).sum();
        assert!(claimed <= Millicores(6000), "{claimed}");
    });
    assert!(world.job("pay/db").undone_failure().is_some());
    assert_eq!(sizes(&world), [2]);
}

fn scale(replicas: u32) -> Request {
    Request::Scale { job: "pay/db".parse().unwrap(), replicas }
}

fn stop() -> Request {
    Request::Stop { job: "pay/db".parse().unwrap() }
}

/// One replica of two cores, with a canary of one core that is to have `replicas`.
fn with_a_smaller_canary(quota: u32, replicas: u32) -> World {
    let mut world = World::new(4, 8.0);
    world.set_team("pay", &[cores(quota)]);
    world.accept(&(reserved("db v1", 1, 2) + "; replace = 'start-first'"));
    world.run(60);
    world.accept(
        &(reserved("db v2", replicas, 1) + "; replace = 'start-first'; canary.replicas = 1"),
    );
    world.run(5);
    world
}

fn sizes(world: &World) -> Vec<u32> {
    let mut sizes = Vec::from_iter(world.tasks("pay/db").iter().map(|it| it.size.cpu.0 / 1000));
    sizes.sort_unstable();
    sizes
}

#[test]
fn replicas_that_are_added_during_a_canary_count_at_the_old_size() {
    let mut world = with_a_smaller_canary(6, 1);
    world.over_quota(scale(4));
    world.allow(scale(3));
    world.run(5);
    assert_eq!(sizes(&world), [1, 2, 2, 2]);
    world.over_quota(submit(&reserved("api v1", 1, 1)));
    world.allow(Request::Promote { job: "pay/db".parse().unwrap() });
    world.run(120);
    world.accept(&reserved("api v1", 1, 3));
}

#[test]
fn a_place_that_a_canary_of_fewer_and_larger_replicas_gives_up_is_refilled_at_the_quota() {
    let mut world = World::new(5, 8.0);
    world.set_team("pay", &[cores(4)]);
    world.accept(&(reserved("db v1", 4, 1) + "; replace = 'start-first'"));
    world.run(60);
    world.accept(&(reserved("db v2", 2, 2) + "; replace = 'start-first'; canary.replicas = 1"));
    world.run(5);
    let last = world.tasks("pay/db").into_iter().find(|it| it.index == 3).unwrap();
    let host = world.ledger.host(last.host).name().to_string();
    crate::turns::drain(&mut world, &host);
    world.run(30);
    assert_eq!(sizes(&world), [1, 1, 1, 1, 2]);
    world.allow(Request::Promote { job: "pay/db".parse().unwrap() });
    world.run(60);
    assert_eq!(sizes(&world), [2, 2]);
}

#[test]
fn more_and_smaller_replicas_wait_for_the_promotion_if_old_ones_would_pass_the_quota() {
    for (quota, during) in [(5, vec![1, 2]), (8, vec![1, 2, 2, 2, 2])] {
        let mut world = with_a_smaller_canary(quota, 4);
        world.run(60);
        assert_eq!(sizes(&world), during);
        world.over_quota(submit(&reserved("api v1", 1, 2)));
        world.allow(Request::Promote { job: "pay/db".parse().unwrap() });
        world.run(120);
        assert_eq!((sizes(&world), world.job("pay/db").rollout), (vec![1; 4], Rollout::Complete));
    }
}

#[test]
fn unwanted_replicas_count_until_they_end() {
    for request in [stop(), scale(1), submit("db v2; team = 'pay'; tasks = 1")] {
        let mut world = at_quota();
        world.lingering = true;
        world.allow(request);
        for _ in 0..2 {
            world.over_quota(submit(&reserved("api v1", 1, 1)));
            world.run(60);
        }
        world.lingering = false;
        world.run(1);
        world.accept(&reserved("api v1", 1, 4));
    }
}

#[test]
fn a_jobs_own_stopping_replicas_do_not_hold_up_its_next_version() {
    for next in [reserved("db v1", 3, 2), reserved("db v2", 3, 2), reserved("db v1", 2, 3)] {
        let mut world = at_quota();
        world.lingering = true;
        world.allow(stop());
        world.accept(&next);
        at_quota().accept(&next);
    }
}

#[test]
fn a_stopping_replica_no_longer_counts_once_its_host_is_lost() {
    let mut world = at_quota();
    world.silent.insert(world.ready("pay/db").remove(0));
    world.allow(stop());
    world.run(2);
    world.over_quota(submit(&reserved("api v1", 3, 2)));
    world.run(120);
    world.accept(&reserved("api v1", 3, 2));
}

#[test]
fn stopping_replicas_count_from_the_entry_that_raises_the_cluster_version() {
    let mut world = World::at_version(1, 4, 8.0);
    world.set_team("pay", &[cores(6)]);
    world.accept(&reserved("db v1", 3, 2));
    world.allow(stop());
    world.accept(&reserved("api v1", 1, 1));
    world.raise(2);
    world.over_quota(submit(&reserved("web v1", 1, 1)));
}

#[test]
fn a_full_queue_refuses_a_service_only_the_replicas_that_it_would_queue() {
    let mut world = World::new(2, 8.0);
    world.set_team("pay", &[Setting::MaxQueued(Some(10))]);
    world.accept("db v1; team = 'pay'; replicas = 6");
    world.run(60);
    world.accept("scan v1; team = 'pay'; tasks = 9; require.gpu = 'yes'");
    world.over_quota(scale(8));
    world.over_quota(submit("db v2; team = 'pay'; replicas = 6"));
    world.allow(scale(7));
    world.set_team("pay", &[Setting::MaxQueued(Some(1))]);
    world.allow(scale(3));
}

#[test]
fn a_rollback_after_a_finished_version_cannot_pass_the_queues_limit() {
    for (count, later) in [("tasks", 1), ("replicas", 10)] {
        let mut world = World::new(2, 8.0);
        world.set_team("pay", &[Setting::MaxQueued(Some(10))]);
        for version in [format!("v1; {count} = 10"), format!("v2; {count} = {later}")] {
            world.accept(&format!("db {version}; team = 'pay'"));
            world.run(120);
        }
        world.accept("scan v1; team = 'pay'; tasks = 5; require.gpu = 'yes'");
        let back = Request::Rollback { job: "pay/db".parse().unwrap(), to: None };
        world.over_quota(back.clone());
        world.set_team("pay", &[Setting::MaxQueued(Some(15))]);
        world.allow(back);
    }
}

#[test]
fn a_program_that_cannot_start_is_not_taken_for_another_teams_job() {
    let mut world = World::new(0, 8.0);
    world.set_team("data", &[]);
    let text = "cannot start data/run.sh: no such file; it waits for data/run.sh";
    assert_eq!(
        world.ledger.as_told_to("default", |_| false, text),
        "cannot start data/run.sh: no such file; it waits for (another team's job)"
    );
}

#[test]
fn a_scale_down_is_done_only_once_its_quota_is_free() {
    use tailbound_planner::{Awaited, Fate};
    let mut world = at_quota();
    world.run(20);
    world.allow(Request::Scale { job: "pay/db".parse().unwrap(), replicas: 1 });
    let is_done = |_| {
        world.run(1);
        let job = world.job("pay/db");
        matches!(world.survey().outcome(job, Awaited::latest(job), ""), Fate::Done(_))
    };
    assert!((0..60).any(is_done));
    world.accept(&reserved("other v1", 2, 2));
}

#[test]
fn a_failed_version_does_not_undo_a_scale_down_that_had_yet_to_finish() {
    let mut world = after_an_unsettled_scale_down();
    world.set_team("pay", &[Setting::Cpu(None)]);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept(&reserved("db bad", 1, 2));
    world.run(60);
    assert_eq!((world.job("pay/db").current.version, sizes(&world)), (4, vec![2]));
}

fn start_first(program: &str, cpu: u32, stop_timeout: &str) -> String {
    let job = reserved(&format!("db {program}"), 1, cpu);
    format!("{job}; replace = 'start-first'; stop_timeout = '{stop_timeout}'")
}

/// One replica of two cores, which will not end when it is stopped.
fn lingering(quota: u32, stop_timeout: &str) -> World {
    let mut world = World::new(4, 8.0);
    world.set_team("pay", &[cores(quota)]);
    world.accept(&start_first("v1", 2, stop_timeout));
    world.run(15);
    world.lingering = true;
    world
}

#[test]
fn stopping_replicas_cannot_be_piled_up_past_the_quota() {
    for (quota, stops, timeout, most) in [
        (2, true, "1h", 2),
        (2, true, "10s", 2),
        (4, true, "1h", 3),
        (2, false, "1h", 2),
        (2, false, "10s", 3),
    ] {
        let mut world = lingering(quota, timeout);
        let again = |world: &mut World| match stops {
            true => {
                world.allow(stop());
                submit(&start_first("v1", 2, timeout))
            }
            false => Request::Restart { job: "pay/db".parse().unwrap() },
        };
        for _ in 1..most {
            let request = again(&mut world);
            world.allow(request);
            world.run(5);
        }
        let request = again(&mut world);
        assert!(world.over_quota(request.clone()).starts_with("until its stopping replicas"));
        world.over_quota(submit(&reserved("api v1", 1, 1)));
        assert_eq!(sizes(&world).len(), most);
        world.lingering = false;
        world.run(1);
        world.allow(request);
    }
}

#[test]
fn slow_stops_hold_up_neither_a_rollback_nor_the_version_that_follows_a_failed_one() {
    let mut world = lingering(2, "1h");
    world.accept(&start_first("v2", 2, "1h"));
    world.run(5);
    world.allow(Request::Rollback { job: "pay/db".parse().unwrap(), to: None });

    let mut world = lingering(2, "1h");
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept(&start_first("bad", 2, "1h"));
    world.run(5);
    world.accept(&start_first("v2", 2, "1h"));
}

#[test]
fn a_rollout_waits_for_its_old_replicas_only_if_their_quota_is_needed() {
    use tailbound_planner::{Awaited, Fate};
    let is_done = |world: &World| {
        matches!(
            world.survey().outcome(world.job("pay/db"), Awaited::Version(2), ""),
            Fate::Done(_)
        )
    };
    for (quota, cpu, timeout, waits) in
        [(2, 1, "10s", true), (2, 2, "10s", false), (2, 2, "1h", true), (4, 2, "1h", false)]
    {
        let mut world = lingering(quota, timeout);
        world.accept(&start_first("v2", cpu, timeout));
        world.run(30);
        assert_eq!(is_done(&world), !waits, "{quota}, {cpu}, {timeout}");
        world.lingering = false;
        world.run_until(1, is_done);
    }
}

#[test]
fn a_count_that_waits_for_the_promotion_keeps_its_canaries_and_can_be_lowered() {
    let mut world = lingering(5, "10s");
    world.lingering = false;
    world.accept(&(reserved("db v2", 4, 1) + "; replace = 'start-first'; canary.replicas = 2"));
    world.run(20);
    assert_eq!(sizes(&world), [1, 1, 2]);
    let standing = world.survey().canary_standing(world.job("pay/db")).unwrap().reason;
    assert!(standing.contains("2 of its 4 replicas until the promotion"), "{standing}");
    world.allow(scale(3));
    world.run(20);
    assert_eq!(sizes(&world), [1, 1, 2, 2]);
    world.allow(Request::Promote { job: "pay/db".parse().unwrap() });
    world.run(120);
    assert_eq!(sizes(&world), [1; 3]);
}

#[test]
fn a_change_to_best_effort_is_done_only_once_its_quota_is_free() {
    use tailbound_planner::{Awaited, Fate};
    let fate = |world: &World| world.survey().outcome(world.job("pay/db"), Awaited::Version(2), "");
    let mut world = lingering(2, "10s");
    world.accept("db v1; team = 'pay'");
    world.run_checking(30, |world| assert!(matches!(fate(world), Fate::Going(_))));
    world.lingering = false;
    world.run_until(1, |world| matches!(fate(world), Fate::Done(_)));
    world.accept(&reserved("api v1", 1, 2));
}

#[test]
fn a_best_effort_version_is_refused_while_its_way_back_is_over_the_quota() {
    let mut world = after_an_unsettled_cut(3, 1);
    world.over_quota(submit("db v2; team = 'pay'"));
    world.run(60);
    world.accept("db v2; team = 'pay'");
}

#[test]
fn a_rollout_waits_for_no_resource_that_has_no_quota() {
    use tailbound_planner::{Awaited, Fate};
    let only_memory = [Setting::Cpu(None), Setting::Memory(Some(Memory::mib(100_000)))];
    for (limits, cpu, memory, waits) in [
        (&only_memory[..], 1, "", false),
        (&only_memory, 2, "memory = '32MiB'", true),
        (&[cores(2)], 2, "memory = '32MiB'", false),
    ] {
        let mut world = lingering(2, "10s");
        world.set_team("pay", limits);
        world.accept(&format!("{}; {memory}", start_first("v2", cpu, "10s")));
        world.run(30);
        let fate = world.survey().outcome(world.job("pay/db"), Awaited::Version(2), "");
        assert_eq!(matches!(fate, Fate::Done(_)), !waits, "{limits:?}, {cpu}, {memory}");
    }
}

#[test]
fn a_file_that_is_refused_leaves_one_event_whatever_the_cause() {
    let refusals = |world: &World| {
        let all = world.ledger.events_from(0, |it| it.kind == tailbound_ledger::EventKind::Refused);
        Vec::from_iter(all.map(|it| format!("{}: {}", it.job.unwrap(), it.reason.unwrap())))
    };
    let files = [
        ("scan v1; tasks = 11", "pay/scan: ", "its limit of 10"),
        ("db v1; replicas = 11", "pay/db: ", "its limit of 10"),
        ("web v1; expose = { host = 'shop' }", "pay/web: ", "shop belongs to another team"),
        ("tls v1; expose = { host = 'till', tls = 'cert' }", "pay/tls: ", "no secret named cert"),
    ];
    // A server of the last release must end up with the same events.
    for (version, count) in [(3, files.len()), (2, 0)] {
        let mut world = World::at_version(version, 2, 8.0);
        world.set_team("pay", &[Setting::MaxQueued(Some(10))]);
        world.accept("shop v1; expose = { host = 'shop' }");
        files.iter().for_each(|it| drop(world.request(submit(&format!("{}; team = 'pay'", it.0)))));
        let mistake = world.request(Request::Promote { job: "shop".parse().unwrap() });
        assert!(matches!(mistake, Outcome::Refused(_)), "{mistake:?}");
        let told = refusals(&world);
        assert_eq!(told.len(), count, "{told:?}");
        for (text, (_, job, cause)) in told.iter().zip(files) {
            assert!(text.starts_with(job) && text.contains(cause), "{text}");
        }
    }
}

#[test]
fn a_refusal_that_the_teams_own_release_has_overtaken_is_planned_again() {
    let mut world = World::new(1, 8.0);
    world.set_team("pay", &[cores(2)]);
    world.accept(&reserved("db v1", 1, 2));
    world.accept("other v1; class = 'reserved'");
    world.run(5);
    let cache = submit(&reserved("cache v1", 1, 2));

    world.request(Request::Stop { job: "other".parse().unwrap() });
    let refusal = world.plan(&cache);
    world.hear_from("h1");
    assert!(matches!(world.commit(refusal), Outcome::Refused(Refusal::OverQuota(_))));

    world.request(Request::Stop { job: "pay/db".parse().unwrap() });
    let refusal = world.plan(&cache);
    world.hear_from("h1");
    assert_eq!(world.commit(refusal), Outcome::Conflict(Conflict::Premise));
    world.allow(cache);
}
