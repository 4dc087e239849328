//! What routers' reports say of replicas, hosts and services.

use std::ops::Range;

use tailbound_ledger::{AccessChange, Change, HostChange};
use tailbound_model::{HostName, PromiseState, TaskId, cluster_version::LATEST};
use tailbound_planner::{Request, Silences};
use tailbound_wire::{Absence, CallCounts, CallReport, CallStats, Caller, CallerId, Reach};

use crate::world::{HEALTHY, World};

const WEB: &str = "web web; promise = 'p99 under 25 ms at 300 rps'; replicas = 3";

/// One second in which each of `callers` sent 100 requests, which all fared as `reach` says.
fn stats(callers: Range<u32>, reach: Reach) -> CallStats {
    let all_if = |it| if reach == it { 100 } else { 0 };
    let (failed, late) = (all_if(Reach::Failing), vec![all_if(Reach::Late)]);
    let (counts, mut stats) =
        (CallCounts { requests: 100, failed, late, ..CallCounts::default() }, CallStats::default());
    for id in callers.map(CallerId) {
        stats.merge(&Caller { id, reach, counts: counts.clone() }.into());
    }
    stats
}

impl World {
    /// Each of `callers` reports on one replica.
    pub fn call_replica(&mut self, task: TaskId, callers: Range<u32>, reach: Reach) {
        let replicas = [(task, stats(callers, reach))].into();
        self.fleet.observe_calls(&CallReport { replicas, ..CallReport::default() }, self.now);
    }

    /// Each of `callers` reports on a whole service.
    pub fn call_service(&mut self, job: &str, callers: Range<u32>, reach: Reach) {
        let services = [(self.job(job).id, stats(callers, reach))].into();
        self.fleet.observe_calls(&CallReport { services, ..CallReport::default() }, self.now);
    }
}

fn serving() -> World {
    let mut world = World::new(3, 8.0);
    world.programs.insert("web", HEALTHY);
    world.accept(WEB);
    world.run(60);
    world
}

#[test]
fn a_replica_is_unreachable_once_several_callers_fail_and_not_for_one() {
    let mut world = serving();
    let task = world.tasks("web").remove(0);
    assert_eq!(world.survey().callers_of_task(&task), None);
    for _ in 0..3 {
        world.call_replica(task.id, 0..1, Reach::Failing);
        world.call_replica(task.id, 1..200, Reach::Reached);
        world.run(1);
    }
    let seen = world.survey().callers_of_task(&task).unwrap();
    assert!(seen.is_reached() && !seen.is_unreachable() && seen.failing_for == 1, "{seen:?}");

    world.call_replica(task.id, 100..102, Reach::Failing);
    assert!(world.survey().callers_of_task(&task).unwrap().is_unreachable());
    let (_, host) = world.ledger.tasks_of(world.job("web")).find(|it| it.0.id == task.id).unwrap();
    assert!(world.survey().callers_of_host(host).unwrap().is_unreachable());

    world.run(4);
    assert_eq!(world.survey().callers_of_task(&task), None);
}

#[test]
fn a_services_rate_and_late_share_count_every_caller() {
    let mut world = serving();
    for _ in 0..5 {
        world.run(1);
        world.call_service("web", 0..20, Reach::Late);
        world.call_service("web", 20..200, Reach::Reached);
    }
    let seen = world.survey().callers_of_job(world.job("web")).unwrap();
    assert_eq!((seen.rate, seen.missed_share()), (20_000.0, 0.1));
}

/// For `seconds`, the first `suffering` of four callers find it late.
fn state_after(world: &mut World, seconds: u32, suffering: u32) -> PromiseState {
    for _ in 0..seconds {
        world.run(1);
        world.call_service("web", 0..suffering, Reach::Late);
        world.call_service("web", suffering..4, Reach::Reached);
    }
    world.survey().assess(world.job("web")).state.unwrap()
}

#[test]
fn a_promise_holds_only_while_its_callers_agree_but_one_caller_cannot_break_it() {
    let world = &mut serving();
    assert_eq!(state_after(world, 12, 0), PromiseState::Holding);
    assert_eq!(state_after(world, 12, 1), PromiseState::AtRisk);
    assert_eq!(state_after(world, 1, 2), PromiseState::AtRisk);
    assert_eq!(state_after(world, 3, 2), PromiseState::Broken);
    let reason = world.survey().assess(world.job("web")).reason;
    assert!(reason.contains("of its callers' requests were late"), "{reason}");
    assert_eq!(state_after(world, 5, 0), PromiseState::AtRisk);
    assert_eq!(state_after(world, 7, 0), PromiseState::Holding);
}

#[test]
fn a_sole_caller_is_believed() {
    let mut world = serving();
    for _ in 0..4 {
        world.run(1);
        world.call_service("web", 0..1, Reach::Failing);
    }
    assert_eq!(world.survey().assess(world.job("web")).state, Some(PromiseState::Broken));
}

#[test]
fn a_silent_hosts_endpoint_stays_while_callers_reach_it_and_goes_when_they_fail() {
    for absence in [Absence::Own, Absence::Unclear] {
        let mut world = serving();
        let (task, host) = world.ledger.tasks_of(world.job("web")).next().unwrap();
        let (task, host, mut silences) = (task.id, host.name().clone(), Silences::default());
        let mut is_listed = |world: &World, absence: Option<Absence>, is_late: bool| {
            let absences = absence.map(|it| (host.clone(), it)).into_iter().collect();
            let late = is_late.then(|| host.clone()).into_iter().collect();
            silences = world.survey().silences(&silences, absences, late, |_| None);
            world.survey().endpoints(world.job("web"), &silences).iter().any(|it| it.0.id == task)
        };
        world.call_replica(task, 0..1, Reach::Reached);
        assert!(is_listed(&world, Some(absence), true));
        world.run(1);
        world.call_replica(task, 0..2, Reach::Failing);
        assert!(is_listed(&world, None, false), "callers alone withdraw nothing");
        assert!(!is_listed(&world, None, true));
        world.run(5);
        assert!(!is_listed(&world, Some(absence), true), "nobody has tried it since");
        assert!(is_listed(&world, None, false));
    }
}

#[test]
fn callers_blame_a_version_only_if_several_find_it_worse_than_the_last() {
    let mut world = serving();
    world.accept(&format!("{WEB}; env = {{ V = '2' }}"));
    let mut is_blamed = Vec::new();
    world.run(3);
    let ids = || world.tasks("web").into_iter().map(|task| task.id);
    let (old, new) = (ids().min().unwrap(), ids().max().unwrap());
    let calm = world.fleet.clone();
    for (suffering, at_old) in [(4, Reach::Reached), (1, Reach::Reached), (4, Reach::Late)] {
        world.fleet = calm.clone();
        world.call_service("web", 0..4, Reach::Reached);
        world.call_replica(old, 0..4, at_old);
        world.call_replica(new, 0..suffering, Reach::Late);
        world.call_replica(new, suffering..4, Reach::Reached);
        is_blamed.push(world.survey().callers_blame_version(world.job("web")).is_some());
    }
    assert_eq!(is_blamed, [true, false, false]);
}

#[test]
fn a_version_that_only_its_callers_find_late_is_rolled_back_unless_one_alone_says_so() {
    for (suffering, is_undone) in [(4, true), (1, false)] {
        let mut world = serving();
        let old = world.tasks("web")[0].revision;
        world.accept(&format!("{WEB}; env = {{ V = '2' }}"));
        for _ in 0..40 {
            let mut most = 0;
            for task in world.tasks("web") {
                let late = if task.revision == old { 0 } else { suffering };
                world.call_replica(task.id, 0..late, Reach::Late);
                world.call_replica(task.id, late..4, Reach::Reached);
                most = late.max(most);
            }
            state_after(&mut world, 1, most);
        }
        assert_eq!(world.job("web").failed_version.is_some(), is_undone);
    }
}

#[test]
fn calls_to_a_stopped_job_are_held_to_no_promise() {
    let (mut world, name) = (World::new(3, 8.0), || "web".parse().unwrap());
    let targets = |world: &World| world.survey().callee(&name(), &Silences::default()).targets;
    world.accept(WEB);
    world.run(120);
    assert_eq!(targets(&world).len(), 1);
    world.request(Request::Stop { job: name() });
    assert_eq!(targets(&world), []);
}

#[test]
fn a_version_that_its_callers_avoid_for_want_of_answers_is_undone_unless_it_recovers() {
    let failed = CallCounts { requests: 3, failed: 3, ..CallCounts::default() };
    for counts in [failed, CallCounts { overtaken: 3, ..CallCounts::default() }] {
        for recovers in [false, true] {
            let mut world = crate::turns::serving(2, "promise");
            world.accept("web idle; promise");
            world.run(1);
            let new = world.tasks("web")[1].id;
            let caller = Caller { id: CallerId(0), reach: Reach::Failing, counts: counts.clone() };
            let report =
                CallReport { replicas: [(new, caller.into())].into(), ..CallReport::default() };
            world.fleet.observe_calls(&report, world.now);
            for second in 0..80 {
                world.call_service("web", 0..1, Reach::Reached);
                if recovers && second == 20 {
                    world.call_replica(new, 0..1, Reach::Reached);
                }
                world.run(1);
            }
            assert_eq!(crate::turns::programs(&world), [if recovers { "idle" } else { "v1" }]);
        }
    }
}

#[test]
fn routers_are_told_which_replicas_of_a_new_version_have_yet_to_prove_themselves() {
    let mut world = crate::turns::serving(2, "promise");
    let on_trial = |world: &World| {
        world.survey().callee(&"web".parse().unwrap(), &Silences::default()).on_trial
    };
    assert_eq!(on_trial(&world), []);
    world.accept("web v2; promise");
    world.run_until(5, |world| world.ready("web").len() == 2);
    let new = world.tasks("web").into_iter().find(|it| it.revision == 2).unwrap();
    assert_eq!(on_trial(&world), [new.id]);
    world.run(30);
    assert_eq!(on_trial(&world), []);
}

/// One second of one caller.
fn hanging(failed: u64, requests: u64) -> CallStats {
    let counts = CallCounts { requests, failed, ..CallCounts::default() };
    Caller { id: CallerId(0), reach: Reach::Reached, counts }.into()
}

/// Its hosts count 300 requests a second.
fn filtered(filter: &str) -> (World, String) {
    let (mut world, job) = (World::new(3, 8.0), format!("{WEB}; spans = {{ {filter} }}"));
    world.programs.insert("web", HEALTHY);
    world.accept(&job);
    world.run(60);
    (world, job)
}

#[test]
fn calls_that_a_spans_name_leaves_out_do_not_keep_a_promise_holding() {
    for (filter, hung, state) in [
        ("include = ['page']", 150, PromiseState::AtRisk),
        ("exclude = ['ping']", 150, PromiseState::AtRisk),
        ("include = ['page']", 1, PromiseState::Holding),
        ("include = ['/page']", 150, PromiseState::Holding),
    ] {
        let (mut world, _) = filtered(filter);
        for _ in 0..12 {
            world.run(1);
            let services = [(world.job("web").id, hanging(hung, 30_000))].into();
            world.fleet.observe_calls(&CallReport { services, ..CallReport::default() }, world.now);
        }
        assert_eq!(world.survey().assess(world.job("web")).state, Some(state), "{filter} {hung}");
    }
}

#[test]
fn calls_that_a_spans_name_leaves_out_do_not_prove_a_version_that_hangs() {
    for (at_old, at_new, is_undone) in [(0, 50, true), (0, 1, false), (50, 50, false)] {
        let (mut world, job) = filtered("include = ['page']");
        let old = world.tasks("web")[0].revision;
        world.accept(&format!("{job}; env = {{ V = '2' }}"));
        for _ in 0..120 {
            let mut report = CallReport::default();
            for task in world.tasks("web") {
                let seen = hanging(if task.revision == old { at_old } else { at_new }, 10_000);
                report.services.entry(task.job).or_default().merge(&seen);
                report.replicas.insert(task.id, seen);
            }
            world.fleet.observe_calls(&report, world.now);
            world.run(1);
        }
        assert_eq!(world.job("web").failed_version.is_some(), is_undone, "{at_old} {at_new}");
        assert!(world.tasks("web").iter().all(|it| (it.revision == old) == is_undone));
    }
}

/// As a leader does.
fn hear(world: &mut World, report: CallReport) {
    world.fleet.observe_calls(&report, world.now);
    world.fleet.resolve_calls(&world.ledger, world.now);
    while let Some(news) = world.survey().gateway_news() {
        world.commit(Change::Cluster(news));
    }
}

/// The jobs for which the history expects each gateway from now on.
fn expected(world: &World) -> Vec<usize> {
    let each = world.ledger.gateway_lives().map(|(_, lives)| lives);
    each.map(|lives| lives.filter(|it| it.seconds.end == u64::MAX).count()).collect()
}

/// For `seconds`, only these proxies report. Returns the state and its reason.
fn heard_from(world: &mut World, seconds: u32, proxies: &[&HostName]) -> (PromiseState, String) {
    for _ in 0..seconds {
        let jobs = vec![world.job("web").id];
        let proxies = proxies.iter().map(|&name| (name.clone(), jobs.clone())).collect();
        hear(world, CallReport { proxies, ..CallReport::default() });
        world.run(1);
    }
    let assessment = world.survey().assess(world.job("web"));
    (assessment.state.unwrap(), assessment.reason)
}

fn exposed(version: u32) -> (World, [HostName; 2]) {
    let mut world = World::at_version(version, 3, 8.0);
    world.programs.insert("web", HEALTHY);
    world.accept(&format!("{WEB}; expose = {{ host = 'web.example' }}"));
    world.run(60);
    (world, ["one", "two"].map(|it| it.parse::<HostName>().unwrap().of_gateway().unwrap()))
}

#[test]
fn a_silent_gateway_puts_a_promise_at_risk_until_it_is_heard_or_revoked() {
    let (mut world, [one, two]) = exposed(LATEST);
    let world = &mut world;
    assert_eq!(heard_from(world, 5, &[&one, &two]).0, PromiseState::Holding);
    assert_eq!(heard_from(world, 1, &[&two]).0, PromiseState::Holding, "one report may be lost");
    let (state, reason) = heard_from(world, 1, &[&two]);
    assert!(state == PromiseState::AtRisk && reason.starts_with("the gateway one is silent"));
    assert_eq!(world.job("web").silent_proxies(), std::slice::from_ref(&one));
    assert_eq!(heard_from(world, 2, &[&one, &two]).0, PromiseState::Holding);
    assert_eq!(world.job("web").silent_proxies(), []);

    assert_eq!(heard_from(world, 310, &[]).0, PromiseState::AtRisk);
    // A server that has never heard them goes by the log.
    world.fleet = Default::default();
    assert_eq!(heard_from(world, 20, &[]).0, PromiseState::AtRisk);
    let (state, reason) = heard_from(world, 310, &[&two]);
    assert!(state == PromiseState::AtRisk && reason.contains("`tailbound revoke gateway one`"));
    world.commit(Change::Access(AccessChange::RevokeNode("gateway/one".into())));
    assert_eq!(heard_from(world, 2, &[&two]).0, PromiseState::Holding);
    assert_eq!((world.job("web").silent_proxies(), expected(world)), (&[][..], vec![0, 1]));
}

#[test]
fn a_gateway_that_died_unnoticed_is_missed_by_a_new_server_and_by_a_new_job() {
    let (mut world, [one, two]) = exposed(LATEST);
    let world = &mut world;
    heard_from(world, 1, &[&one, &two]);
    world.fleet = Default::default();
    heard_from(world, 2, &[&two]);
    world.accept(
        "new web; promise = 'p99 under 25 ms at 100 rps'; expose = { host = 'new.example' }",
    );
    assert_eq!(heard_from(world, 60, &[&two]).0, PromiseState::AtRisk);
    for job in ["web", "new"] {
        assert_eq!(world.job(job).silent_proxies(), std::slice::from_ref(&one));
    }
    assert_eq!(expected(world), [2, 2]);
}

#[test]
fn a_gateway_that_its_clients_have_left_is_not_missed_unless_it_was_the_last() {
    let (mut world, [one, two]) = exposed(LATEST);
    let world = &mut world;
    let leave = |world: &mut World, name: &HostName| {
        let (proxies, leaving) = ([(name.clone(), Vec::new())].into(), [name.clone()].into());
        hear(world, CallReport { proxies, leaving, ..CallReport::default() });
    };
    heard_from(world, 5, &[&one, &two]);
    leave(world, &one);
    assert_eq!(
        (heard_from(world, 9, &[&two]).0, expected(world)),
        (PromiseState::Holding, vec![0, 1])
    );
    leave(world, &two);
    assert_eq!((heard_from(world, 9, &[]).0, expected(world)), (PromiseState::AtRisk, vec![0, 1]));
    assert_eq!(
        (heard_from(world, 9, &[&one]).0, expected(world)),
        (PromiseState::Holding, vec![1, 0])
    );
}

#[test]
fn a_silent_gateway_is_shown_but_not_logged_while_older_servers_remain() {
    let (mut world, [one, _]) = exposed(2);
    heard_from(&mut world, 2, &[&one]);
    assert_eq!(heard_from(&mut world, 5, &[]).0, PromiseState::AtRisk);
    assert_eq!(world.job("web").silent_proxies(), []);
}

/// `web` serves on hosts that have routers.
fn routed(hosts: u32) -> World {
    let mut world = World::new(hosts, 8.0);
    for host in Vec::from_iter(world.ledger.hosts_after("").map(|it| (*it.hello).clone())) {
        let (router_port, incarnation) = (1, tailbound_model::Incarnation(host.incarnation.0 + 1));
        let hello = tailbound_wire::Hello { router_port, incarnation, ..host };
        world.commit(Change::Host(HostChange::Register(hello)));
    }
    world.run(2);
    world.programs.insert("web", HEALTHY);
    world.accept(WEB);
    world.run(60);
    world
}

#[test]
fn a_router_is_not_missed_for_a_task_whose_own_version_calls_nothing() {
    let world = &mut routed(4);
    world.programs.insert("told", crate::turns::TOLD);
    world.accept("front idle; class = 'reserved'; replicas = 4");
    world.run(30);
    world.accept(
        "front told; class = 'reserved'; replicas = 4; replace = 'start-first'; calls = ['web']",
    );
    world.run(10);
    assert!(world.ready("front").len() >= 3, "the old version still runs");
    assert_eq!(heard_from(world, 9, &[]).0, PromiseState::Holding);
    for task in world.tasks("front").iter().filter(|it| it.revision == 2) {
        crate::turns::tell(world, task, false, 0);
    }
    assert_eq!(heard_from(world, 9, &[]).0, PromiseState::AtRisk);
}

#[test]
fn a_silent_router_matters_while_its_host_has_a_caller_and_by_its_share() {
    let world = &mut routed(100);
    world.accept("front idle; calls = ['web']; every_host = true");
    let all = Vec::from_iter(world.ledger.hosts_after("").map(|it| it.name().clone()));
    let router = &all[0];
    assert_eq!(heard_from(world, 9, &Vec::from_iter(&all)).0, PromiseState::Holding);
    // A server that has never heard a router misses it too.
    world.fleet = Default::default();
    assert_eq!(heard_from(world, 30, &Vec::from_iter(&all[2..])).0, PromiseState::AtRisk);
    assert_eq!(world.job("web").silent_proxies(), &all[..2]);

    let (state, reason) = heard_from(world, 1, &Vec::from_iter(&all[1..]));
    assert_eq!(state, PromiseState::Holding);
    assert!(reason.contains(&format!("the router on {router} is silent")), "{reason}");

    world.request(Request::Stop { job: "front".parse().unwrap() });
    let (state, reason) = heard_from(world, 5, &[]);
    assert!(state == PromiseState::Holding && !reason.contains("silent"), "{reason}");
}

#[test]
fn refused_requests_are_demand_and_no_misses() {
    let mut world = serving();
    let counts = CallCounts { requests: 300, refused: 900, ..CallCounts::default() };
    let stats = CallStats::from(Caller { id: CallerId(0), reach: Reach::Reached, counts });
    let report =
        CallReport { services: [(world.job("web").id, stats)].into(), ..Default::default() };
    for _ in 0..3 {
        world.fleet.observe_calls(&report, world.now);
        world.run(1);
    }
    let seen = world.survey().callers_of_job(world.job("web")).unwrap();
    assert_eq!((seen.rate, seen.refused_rate, seen.missed_share()), (300.0, 900.0, 0.0));
}

/// The state after some seconds in which one gateway had 100 requests answered in time, and `more`.
fn state_with(more: CallCounts) -> PromiseState {
    let mut world = serving();
    for _ in 0..12 {
        world.run(1);
        let counts = CallCounts { requests: 100, ..more.clone() };
        let caller = Caller { id: CallerId(0), reach: Reach::Reached, counts };
        let services = [(world.job("web").id, caller.into())].into();
        world.fleet.observe_calls(&CallReport { services, ..CallReport::default() }, world.now);
    }
    world.survey().assess(world.job("web")).state.unwrap()
}

#[test]
fn a_promise_does_not_hold_while_its_callers_leave_more_requests_than_may_miss() {
    let left = |unknown| state_with(CallCounts { unknown, ..CallCounts::default() });
    assert_eq!(
        [0, 1, 25].map(left),
        [PromiseState::Holding, PromiseState::Holding, PromiseState::Unmeasured]
    );
}

#[test]
fn a_surge_that_proxies_refuse_is_over_the_rate() {
    let shed = |refused| state_with(CallCounts { refused, ..CallCounts::default() });
    assert_eq!([1, 900].map(shed), [PromiseState::Holding, PromiseState::OverRate]);
}
