//! What is admitted, where it lands, and what a refusal says.

use tailbound_ledger::{Obstacle, Outcome, Refusal};
use tailbound_model::{Millicores, PromiseState};
use tailbound_wire::Doubt;

use crate::world::{HEALTHY, Program, SHAKY, World, submit};

#[test]
fn replicas_spread_where_they_can_and_share_where_they_must() {
    let mut world = World::new(3, 4.0);
    assert_eq!(world.accept("web web; promise; replicas = 5").placements.len(), 5);
    let mut loads: Vec<_> = world.ledger.hosts_after("").map(|host| host.tasks.len()).collect();
    loads.sort_unstable();
    assert_eq!(loads, [1, 2, 2]);
}

#[test]
fn spread_balances_zones_of_unequal_size() {
    let mut world = World::new(1, 8.0);
    for number in [2, 4, 6, 8] {
        world.register(number, 8.0, 1);
    }
    world.run(1);
    world.accept("web web; promise; replicas = 4; spread = 'zone'");
    assert_eq!(world.host("h1").tasks.len(), 2);
}

#[test]
fn a_refusal_grants_nothing_and_says_what_would_fit() {
    let mut world = World::new(2, 4.0);
    let refusal = world.refuse("web web; promise; replicas = 4; cpu = 3");
    assert_eq!(
        refusal.to_string(),
        "2 of 4 replicas fit, at 3 cores and 512 MiB each: 2 hosts short of CPU (closest is h1: \
         1 core free, 2 cores short). Try replicas = 2 at 50 requests per second, or cpu = 2; or add \
         hosts, or stop other committed work."
    );
    assert!(world.ledger.job_named("web").is_none());
    assert_eq!(world.host("h1").committed.cpu, Millicores(0));
}

#[test]
fn the_size_that_a_refusal_suggests_is_admitted() {
    for (asked, suggested) in [
        ("replicas = 3; cpu = 64", "cpu = 2"),
        ("replicas = 5; cpu = 64", "cpu = 1.3"),
        ("replicas = 2; memory = '9TiB'", "memory = "),
        ("cpu = 64; memory = '9TiB'", "cpu = 4 with memory = "),
    ] {
        let mut world = World::new(2, 4.0);
        let advice = world.refuse(&format!("web web; promise; {asked}")).advice;
        let fields = advice.strip_prefix("Try ").unwrap().split(';').next().unwrap();
        assert!(fields.starts_with(suggested), "{advice}");
        let kept = asked.split("; ").filter(|field| field.starts_with("replicas"));
        let fields: Vec<_> = kept.chain(fields.split(" with ")).collect();
        world.accept(&format!("web web; promise; {}", fields.join("; ")));
    }
}

#[test]
fn a_refused_scale_up_names_the_most_replicas_that_fit() {
    let mut world = World::new(2, 4.0);
    world.accept("web web; class = 'reserved'; replicas = 2");
    world.run(2);
    let advice = world.refuse("web web; class = 'reserved'; replicas = 20").advice;
    assert!(advice.starts_with("Try replicas = 8"), "{advice}");
    world.accept("web web; class = 'reserved'; replicas = 8");
}

#[test]
fn a_stale_host_takes_only_best_effort_work_until_it_reports() {
    let mut world = World::new(1, 4.0);
    world.silent.insert("h1".into());
    world.run(4);
    assert_eq!(world.refuse("web web; promise").exclusions[0].obstacle, Obstacle::Stale);
    world.accept("crunch crunch; tasks = 1");
    world.run(1);
    assert_eq!(world.tasks("crunch").len(), 1);
    world.silent.clear();
    world.run(1);
    assert!(world.accept("web web; promise").placements[0].measurement_age_ms <= 3000);
}

#[test]
fn residents_without_slack_bar_newcomers_but_not_their_own_fix() {
    for (program, obstacle) in [
        (Program { tail: 0.95, ..HEALTHY }, Obstacle::Tail),
        (Program { worst: 4.0, ..HEALTHY }, Obstacle::Spike),
        (Program { cores: 2.5, ..HEALTHY }, Obstacle::Load),
    ] {
        let mut world = World::new(1, 3.0);
        world.programs.insert("old", program);
        world.accept("web old; promise");
        world.run(3);
        assert_eq!(world.refuse("other other; promise").exclusions[0].obstacle, obstacle);
        assert_eq!(world.accept("web new; promise").version, 2);
    }
}

#[test]
fn a_busy_service_without_spans_bars_newcomers_but_not_while_it_starts() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("python", Program { cores: 1.0, requests: 0, ..HEALTHY });
    world.accept("first python; promise");
    world.run(4);
    world.accept("second other; promise");
    world.run(6);
    assert_eq!(world.refuse("third other; promise").exclusions[0].obstacle, Obstacle::Unmeasured);
}

#[test]
fn the_tail_of_a_services_first_few_requests_bars_nobody() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("cold", Program { cores: 0.04, requests: 20, tail: 0.98, ..HEALTHY });
    world.accept("first cold; promise");
    world.run(4);
    world.accept("second other; promise");
    world.run(8);
    assert_eq!(world.refuse("third other; promise").exclusions[0].obstacle, Obstacle::Tail);
}

#[test]
fn the_cpu_that_a_router_uses_is_not_promised_to_a_new_job() {
    let mut world = World::new(1, 3.0);
    world.accept("web old; promise");
    world.router_cpu = tailbound_model::Millicores(1500);
    world.run(3);
    assert_eq!(world.refuse("other other; promise").exclusions[0].obstacle, Obstacle::Load);
    assert_eq!(world.accept("web new; promise").version, 2);
}

#[test]
fn a_quiet_service_counts_at_its_promised_rate() {
    let mut world = World::new(1, 3.0);
    world.programs.insert("web", Program { cores: 0.9, requests: 30, ..HEALTHY });
    world.accept("web web; promise");
    world.run(3);
    assert_eq!(world.refuse("other other; promise").exclusions[0].obstacle, Obstacle::Load);
}

#[test]
fn a_burst_between_two_digests_spreads_evenly_and_fills_every_host() {
    let mut world = World::new(50, 4.9);
    for number in 0..200 {
        world.accept(&format!("s{number} web; promise"));
        let most = world.ledger.hosts_after("").map(|host| host.tasks.len()).max().unwrap();
        assert!(most <= number / 50 + 2, "{most} on one host after {number}");
    }
    assert_eq!(world.refuse("last web; promise").exclusions[0].hosts, 50);
}

#[test]
fn unmeasured_services_leave_headroom_until_they_are_measured() {
    let mut world = World::new(1, 3.0);
    world.accept("web web; promise = 'p99 under 100 ms at 100 rps'; cpu = 0.3; replicas = 7");
    assert_eq!(
        world.refuse("eighth web; promise; cpu = 0.3").exclusions[0].obstacle,
        Obstacle::Load
    );
    world.programs.insert("web", Program { cores: 0.22, requests: 14, ..HEALTHY });
    world.run(2);
    world.accept("eighth web; promise; cpu = 0.3");
    World::new(1, 3.0).accept("alone web; promise; cpu = 3");
}

/// How many idle services of one kind are admitted.
fn packed(world: &mut World, fields: &str) -> usize {
    let request = |number| submit(&format!("s{number} web; {fields}"));
    (0..).take_while(|n| matches!(world.request(request(*n)), Outcome::Accepted(_))).count()
}

#[test]
fn headroom_follows_the_weight_of_a_request_whether_or_not_cores_are_whole() {
    for (fields, admitted) in [
        ("cpu = 0.5; promise = 'p99 under 25 ms at 800 rps'", 7),
        ("cpu = 0.5; promise = 'p99 under 25 ms at 200 rps'", 6),
        ("cpu = 1; promise = 'p99 under 25 ms at 8000 rps'", 3),
        ("cpu = 2; promise = 'p99 under 25 ms at 8000 rps'", 1),
        // Each request would have to compute for four times its target.
        ("cpu = 1; promise = 'p99 under 25 ms at 10 rps'", 4),
    ] {
        assert_eq!(packed(&mut World::new(1, 4.0), fields), admitted, "{fields}");
    }
}

#[test]
fn a_host_of_two_cores_takes_two_services_of_the_default_size_or_less() {
    for fields in ["promise", "promise; cpu = 0.95"] {
        assert_eq!(packed(&mut World::new(1, 2.0), fields), 2);
    }
}

#[test]
fn replies_at_the_promised_rates_must_fit_a_link_whose_rate_is_known() {
    for (link_rate, admitted) in [(Some(12_500_000), 2), (None, 15)] {
        let mut world = World::new(1, 32.0);
        world.link_rate = link_rate;
        let trickle = Program { cores: 0.085, requests: 10, reply_bytes: 25_000, ..HEALTHY };
        world.programs.insert("pilot", trickle);
        world.accept("pilot web; promise");
        world.run(6);
        assert_eq!(packed(&mut world, "promise"), admitted);
    }
}

#[test]
fn a_refusal_for_the_link_gives_its_figures_and_bars_no_replacement() {
    let mut world = World::new(1, 8.0);
    world.link_rate = Some(12_500_000);
    world.programs.insert("web", Program { reply_bytes: 60_000, ..HEALTHY });
    world.accept("web web; promise");
    world.run(3);
    assert_eq!(
        world.refuse("twin web; promise").exclusions[0].detail,
        "at the promised rates its services send 48 Mbit/s and a replica 48, and the limit is 70% of \
         its 100 Mbit/s link"
    );
    world.accept("web web; promise; memory = '1GiB'");
}

#[test]
fn measured_requests_that_take_much_of_their_target_get_more_idle_cpu() {
    for (target_ms, admitted) in [(100, 7), (20, 5)] {
        let mut world = World::new(1, 4.0);
        let fields = format!("cpu = 2; promise = 'p99 under {target_ms} ms at 100 rps'");
        world.programs.insert("pilot", Program { cores: 0.425, ..HEALTHY });
        world.accept(&format!("pilot web; {fields}"));
        world.run(50);
        assert_eq!(packed(&mut world, &fields), admitted);
    }
}

#[test]
fn a_host_whose_reports_lag_is_picked_last_although_it_looks_emptier() {
    let mut world = World::new(2, 4.0);
    world.accept("cache c; class = 'reserved'; require = { host = 'h2' }");
    world.silent.insert("h1".into());
    world.run(3);
    assert_eq!(world.accept("web web; promise").placements[0].host.as_str(), "h2");
    world.accept("pinned web; promise; require = { host = 'h1' }");
}

#[test]
fn an_identical_submission_changes_nothing() {
    let mut world = World::new(2, 4.0);
    let first = world.accept("web web; promise; replicas = 2");
    world.run(2);
    let again = world.accept("web web; promise; replicas = 2");
    assert!(again.unchanged);
    assert_eq!((again.index, again.placements), (first.index, first.placements));
}

#[test]
fn a_fixed_port_is_given_out_once_per_host() {
    let mut world = World::new(2, 4.0);
    let refusal = world.refuse("proxy p; class = 'reserved'; replicas = 3; ports = { web = 8080 }");
    assert_eq!((refusal.fitting, refusal.exclusions[0].obstacle), (2, Obstacle::Port));
}

#[test]
fn a_target_that_the_measured_program_cannot_meet_is_refused() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise");
    world.run(6);
    let outcome = world.request(submit("web web; promise = 'p99 under 1 ms at 100 rps'"));
    let Outcome::Refused(Refusal::Impossible(evidence)) = outcome else { panic!("{outcome:?}") };
    assert!(evidence.contains("p99 at 10.0 ms"), "{evidence}");
}

#[test]
fn a_promise_shows_each_of_its_states() {
    let mut world = World::new(1, 4.0);
    world.accept("web web; promise");
    for (program, seconds, state) in [
        (HEALTHY, 2, PromiseState::Probation),
        (HEALTHY, 8, PromiseState::Holding),
        (Program { doubt: Some(Doubt::Overdue), ..HEALTHY }, 1, PromiseState::AtRisk),
        (HEALTHY, 1, PromiseState::Holding),
        (Program { budget: SHAKY, ..HEALTHY }, 1, PromiseState::AtRisk),
        (Program { tail: 0.95, ..HEALTHY }, 1, PromiseState::AtRisk),
        (Program { tail: 3.0, ..HEALTHY }, 1, PromiseState::Broken),
        (Program { requests: 200, ..HEALTHY }, 1, PromiseState::OverRate),
    ] {
        world.programs.insert("web", program);
        world.run(seconds);
        assert_eq!(world.survey().assess(world.job("web")).state, Some(state));
    }
    world.silent.insert("h1".into());
    world.run(4);
    assert_eq!(world.survey().assess(world.job("web")).state, Some(PromiseState::AtRisk));
}

#[test]
fn a_promise_that_has_just_rolled_out_is_broken_once_no_replica_is_ready() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise");
    let state = |world: &World| world.survey().assess(world.job("web")).state;
    assert_eq!(state(&world), Some(PromiseState::Probation));
    world.run(20);
    assert_eq!(state(&world), Some(PromiseState::Holding));
    world.crashing.insert("h1".into());
    world.run(3);
    assert_eq!((world.ready("web").len(), state(&world)), (0, Some(PromiseState::Broken)));
}

#[test]
fn a_refusal_does_not_visit_every_host_of_a_stale_fleet() {
    let mut world = World::new(1100, 4.0);
    world.silent.extend((1..=1100).map(|number| format!("h{number}")));
    world.run(4);
    let stale = &world.refuse("web web; promise").exclusions[0];
    assert_eq!((stale.obstacle, stale.hosts), (Obstacle::Stale, 1024));
}
