//! The rate that can be promised: what is refused, what is proven, and what passes to the next version.

use tailbound_ledger::{Outcome, Refusal};
use tailbound_model::PromiseState;
use tailbound_planner::{Fleet, Limit, Request};

use crate::world::{HEALTHY, Program, SHAKY, World, submit};

/// Two milliseconds a request on one thread, so about 400 a second at its target.
const NODE: Program =
    Program { cores: 0.55, requests: 280, in_spans: 1.6, workers: Some(1), ..HEALTHY };

fn promising(rate: u32, more: &str) -> String {
    format!("web web; promise = 'p99 under 25 ms at {rate} rps'; {more};").replace("; ;", ";")
}

fn measured(hosts: u32, cores: f64, program: Program) -> World {
    let mut world = World::new(hosts, cores);
    world.programs.insert("web", program);
    world.accept(&promising(300, ""));
    world.run(40);
    world
}

fn state(world: &World) -> PromiseState {
    world.survey().assess(world.job("web")).state.unwrap()
}

fn refusal(world: &mut World, job: &str) -> String {
    match world.request(submit(job)) {
        Outcome::Refused(Refusal::Impossible(reason)) => reason,
        Outcome::Refused(Refusal::NoRoom(no_room)) => no_room.to_string(),
        other => panic!("{other:?}"),
    }
}

fn number_after(text: &str, words: &str) -> u32 {
    let rest = text.split_once(words).unwrap_or_else(|| panic!("{text}")).1;
    rest.split([' ', '.']).next().unwrap().replace(',', "").parse().unwrap()
}

#[test]
fn a_rate_beyond_one_thread_is_refused_on_any_host_and_what_it_offers_is_accepted() {
    for rate in [1000, 5000, 50_000] {
        let mut world = measured(200, 32.0, NODE);
        let reason = refusal(&mut world, &promising(rate, ""));
        assert!(reason.contains("one thread"), "{reason}");
        assert_eq!((world.job("web").current.version, state(&world)), (1, PromiseState::Holding));
        let offered = number_after(&reason, "a rate of ");
        assert!((280..450).contains(&offered), "{reason}");
        world.accept(&promising(offered, ""));
        let replicas = number_after(&reason, "replicas = ");
        assert!((rate / 450..=rate / 280 + 2).contains(&replicas), "{reason}");
        world.accept(&promising(rate, &format!("replicas = {replicas}")));
    }
}

#[test]
fn a_rate_beyond_the_hosts_cpu_is_refused_and_one_within_it_is_sized_for() {
    let mut world = measured(1, 4.0, Program { workers: None, ..NODE });
    let reason = refusal(&mut world, &promising(5000, ""));
    assert!(reason.contains("0.55 cores for 280 requests"), "{reason}");
    assert!(number_after(&reason, "a rate of ") >= 280);
    world.accept(&promising(1000, ""));
    assert_eq!(world.job("web").current.cpu.0, 2230);
}

#[test]
fn max_replicas_lets_a_higher_rate_start_with_the_replicas_that_it_needs() {
    let mut world = measured(8, 4.0, NODE);
    let placed = world.accept(&promising(1200, "max_replicas = 8")).placements.len();
    assert!((4..=6).contains(&placed), "{placed}");
}

#[test]
fn a_promise_holds_only_once_the_evidence_supports_its_rate() {
    let waits = Program { cores: 0.02, requests: 50, in_spans: 12.0, ..HEALTHY };
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", waits);
    world.accept(&promising(1000, ""));
    world.run(60);
    let assessment = world.survey().assess(world.job("web"));
    assert_eq!(assessment.state, Some(PromiseState::Probation));
    assert!(assessment.reason.contains("proven up to 50 requests a second"), "{assessment:?}");
    world.programs.insert("web", Program { cores: 0.4, requests: 950, ..waits });
    world.run(12);
    assert_eq!(state(&world), PromiseState::Holding);
    world.programs.insert("web", waits);
    world.run(600);
    assert_eq!(state(&world), PromiseState::Holding);
}

#[test]
fn light_traffic_supports_a_rate_that_even_one_worker_would_serve() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", Program { cores: 0.01, requests: 50, ..HEALTHY });
    world.accept(&promising(1000, ""));
    world.run(8);
    assert_eq!(state(&world), PromiseState::Holding);
}

#[test]
fn an_accepted_rate_that_turns_out_to_be_beyond_it_is_broken_and_can_still_be_deployed() {
    let mut world = World::new(1, 32.0);
    world.programs.insert("web", NODE);
    world.accept(&promising(5000, ""));
    world.run(40);
    let assessment = world.survey().assess(world.job("web"));
    assert_eq!((assessment.state, assessment.over_target), (Some(PromiseState::Broken), false));
    assert!(assessment.reason.contains("out of reach"), "{assessment:?}");
    assert!(world.tasks("web")[0].size.cpu.0 <= 1500, "it cannot use more");
    world.accept(&promising(5000, "memory = '1GiB'"));
}

#[test]
fn a_pool_that_broke_at_a_new_height_limits_the_rate_and_a_slow_spell_does_not() {
    let pool = Program { cores: 0.1, requests: 280, in_spans: 20.0, ..HEALTHY };
    for (requests, limit) in [(500, Some(Limit::Missed(500.0))), (280, None)] {
        let mut world = measured(1, 8.0, pool);
        world.programs.insert("web", Program { requests, tail: 4.0, ..pool });
        world.run(15);
        world.programs.insert("web", Program { requests: 150, cores: 0.06, ..pool });
        world.run(15);
        assert_eq!(world.survey().capacity(world.job("web")).unwrap().limit, limit);
        assert_eq!(state(&world), PromiseState::AtRisk);
        world.run(5);
        assert_eq!(state(&world), PromiseState::Holding);
        let outcome = world.request(submit(&promising(495, "")));
        assert_eq!(matches!(outcome, Outcome::Accepted(_)), limit.is_none());
    }
}

#[test]
fn a_limit_is_named_only_once_the_range_is_narrow() {
    let light = Program { cores: 0.01, requests: 100, in_spans: 0.01, workers: None, ..NODE };
    for (program, limit) in [(light, None), (NODE, Some(Limit::Workers(1)))] {
        let world = measured(1, 32.0, program);
        let capacity = world.survey().capacity(world.job("web")).unwrap();
        assert!(capacity.each.high.is_finite(), "{capacity:?}");
        assert_eq!(capacity.limit, limit, "{:?}", capacity.each);
    }
}

#[test]
fn the_model_outlives_every_servers_memory() {
    let mut world = measured(1, 32.0, NODE);
    let before = world.survey().capacity(world.job("web"));
    world.fleet = Fleet::default();
    world.programs.clear();
    world.run(5);
    assert_eq!(world.survey().capacity(world.job("web")), before);
    refusal(&mut world, &promising(5000, ""));
}

#[test]
fn no_rate_is_called_proven_on_answers_that_cannot_be_read() {
    for (doubt, is_proven) in [(None, true), (Some(tailbound_wire::Doubt::Unread), false)] {
        let mut world = World::new(1, 4.0);
        let waits = Program { cores: 0.02, requests: 50, in_spans: 12.0, doubt, ..HEALTHY };
        world.programs.insert("web", waits);
        world.accept(&promising(1000, ""));
        world.run(60);
        let (survey, job) = (world.survey(), world.job("web"));
        assert_eq!(survey.assess(job).reason.contains("proven up to"), is_proven);
        assert_eq!(survey.capacity(job).unwrap().proven.is_some(), is_proven);
    }
}

#[test]
fn traffic_that_goes_to_one_replica_after_another_is_not_added_up() {
    let mut world = World::new(2, 4.0);
    let busy = Program { cores: 0.1, ..HEALTHY };
    world.accept(&promising(1000, "replicas = 2"));
    let proven = |world: &World| world.survey().capacity(world.job("web"))?.proven;
    for host in ["h1", "h2", "h1"] {
        world.on_host = [(host.into(), busy)].into();
        world
            .run_checking(40, |world| assert!(proven(world) <= Some(100.0), "{:?}", proven(world)));
    }
    assert_eq!(proven(&world), Some(100.0));
    world.on_host.insert("h2".into(), busy);
    world.run(20);
    assert_eq!(proven(&world), Some(200.0));
}

#[test]
fn traffic_from_before_a_hosts_silence_is_not_added_to_what_took_its_place() {
    for silence in 1..12 {
        let mut world = World::new(2, 4.0);
        let busy = Program { cores: 0.1, ..HEALTHY };
        world.accept(&promising(1000, "replicas = 2"));
        let proven = |world: &World| world.survey().capacity(world.job("web"))?.proven;
        let is_true = |world: &World| {
            assert!(proven(world) <= Some(100.0), "{:?} after {silence} s", proven(world));
        };
        for host in ["h2", "h1"] {
            world.on_host = [(host.into(), busy)].into();
            world.run_checking(40, is_true);
        }
        world.on_host = [("h2".into(), busy)].into();
        world.silent.insert("h1".into());
        world.run_checking(silence, is_true);
        world.silent.clear();
        world.run_checking(20, is_true);
        assert_eq!(proven(&world), Some(100.0));
    }
}

#[test]
fn a_changed_program_is_sized_by_the_old_one_but_neither_refused_nor_proven_by_it() {
    let mut world = measured(1, 32.0, NODE);
    world.programs.clear();
    world.accept(&promising(1000, "env = { WORKERS = '4' }"));
    world.run(20);
    assert_eq!(world.tasks("web")[0].size.cpu.0, 2230);
    let capacity = world.survey().capacity(world.job("web")).unwrap();
    assert_eq!((capacity.proven, capacity.each.low, capacity.limit), (None, 0.0, None));
}

#[test]
fn the_range_narrows_as_traffic_nears_the_limit() {
    let mut world = World::new(1, 4.0);
    world.accept(&promising(300, ""));
    let widths = [20, 100, 350].map(|requests| {
        let cores = f64::from(requests) * 0.002;
        world.programs.insert("web", Program { cores, requests, in_spans: 1.0 + cores, ..NODE });
        world.run(45);
        let each = world.survey().capacity(world.job("web")).unwrap().each;
        assert!(each.low < 450.0 && each.high > 420.0, "{each:?}");
        each.high / each.low
    });
    assert!(widths[0] > widths[1] && widths[1] > widths[2] && widths[2] < 2.0, "{widths:?}");
}

#[test]
fn two_sibling_threads_are_not_two_cores_and_are_not_charged_for_twice() {
    let (quiet, beside_batch) = ((1.76, 0.0), (1.76 / 0.625, 8.0));
    for (cores, batch) in [quiet, beside_batch] {
        let mut world = World::new(0, 8.0);
        world.threads_per_core = Some(2.0);
        world.register(1, 8.0, 1);
        world.run(1);
        world.programs.insert("web", Program { cores, requests: 3000, ..HEALTHY });
        world.programs.insert("crunch", Program { cores: batch, ..HEALTHY });
        world.accept("crunch crunch; tasks = 1");
        world.accept(&promising(3000, ""));
        world.run(45);
        assert!(world.tasks("web")[0].size.cpu.0.abs_diff(3200) < 160, "{:?}", world.tasks("web"));
        let low = world.survey().capacity(world.job("web")).unwrap().each.low;
        assert!(low < 3000.0 * 5.0 / 1.76, "{low}");
    }
}

#[test]
fn a_service_that_has_never_held_is_still_refused_a_rate_that_its_cpu_rules_out() {
    let mut world = measured(1, 32.0, Program { budget: SHAKY, ..NODE });
    let reason = refusal(&mut world, &promising(5000, ""));
    assert!(reason.contains("one thread") && number_after(&reason, "a rate of ") < 450, "{reason}");
}

#[test]
fn a_collapse_adds_a_replica_and_teaches_neither_a_cost_nor_a_limit() {
    let mut world = World::new(2, 8.0);
    world.programs.insert("web", NODE);
    world.accept(&promising(300, "max_replicas = 2"));
    world.run(40);
    let before = world.job("web").current.profile.clone();
    world.programs.insert("web", Program { requests: 7, cores: 1.0, tail: 50.0, ..NODE });
    world.run(40);
    assert_eq!((&world.job("web").current.profile, world.ready("web").len()), (&before, 2));
}

#[test]
fn a_target_that_the_measurements_rule_out_is_refused_at_any_quantile_and_its_advice_is_accepted() {
    for (targets, named) in [
        ("p99 under 2 ms", "p99"),
        ("p99.9 under 2 ms", "p99"),
        ("p95 under 1 ms", "p90"),
        ("p90 under 1 ms", "p90"),
        ("p50 under 0.5 ms", "p50"),
        ("p50 under 0.5 ms and p99 under 25 ms", "p50"),
        ("p50 under 4 ms and p99 under 5 ms", "p99"),
    ] {
        let mut world = measured(1, 32.0, NODE);
        let job = |targets: &str| format!("web web; promise = '{targets} at 280 rps'");
        let reason = refusal(&mut world, &job(targets));
        let advice = reason.split_once("Try ").unwrap().1.split_once(" at ").unwrap().0;
        assert!(advice.starts_with(&format!("{named} under")), "{reason}");
        world.accept(&job(advice));
    }
}

#[test]
fn a_second_target_keeps_what_is_known_and_is_judged_at_its_own_quantile() {
    let mut world = measured(1, 32.0, NODE);
    let job =
        |rate| format!("web web; promise = 'p50 under 5 ms and p99 under 25 ms at {rate} rps'");
    assert!(refusal(&mut world, &job(5000)).contains("one thread"));
    world.accept(&job(400));
    assert_eq!(world.survey().capacity(world.job("web")).unwrap().proven, Some(280.0));
}

#[test]
fn stopping_a_job_forgets_neither_its_size_nor_what_is_ruled_out() {
    let mut world = measured(1, 32.0, NODE);
    world.run(30);
    let size = world.job("web").current.cpu;
    world.request(Request::Stop { job: "web".parse().unwrap() });
    world.run(5);
    assert!(refusal(&mut world, &promising(5000, "")).contains("one thread"));
    world.accept(&promising(300, ""));
    assert!(size.0 < 700 && world.job("web").current.cpu == size, "{size}");
}

#[test]
fn a_breach_is_held_against_its_rate_for_a_day() {
    let pool = Program { cores: 0.1, requests: 280, in_spans: 20.0, ..HEALTHY };
    let mut world = measured(1, 8.0, pool);
    world.programs.insert("web", Program { requests: 500, tail: 4.0, ..pool });
    world.run(15);
    world.programs.insert("web", pool);
    for (hours, limit) in [(20, Some(Limit::Missed(500.0))), (5, None)] {
        world.skip(hours * 3600);
        world.run(30);
        assert_eq!(world.survey().capacity(world.job("web")).unwrap().limit, limit);
    }
}

#[test]
fn a_restart_at_night_with_dearer_requests_resizes_for_the_day_and_may_void_its_proof() {
    for (factor, proven) in [(1.5, 280.0), (3.0, 70.0)] {
        let night = Program { cores: 0.14, requests: 70, workers: None, ..NODE };
        let mut world = measured(1, 8.0, Program { workers: None, ..NODE });
        for cores in [0.14, 0.14 * factor] {
            world.programs.insert("web", Program { cores, ..night });
            world.request(Request::Restart { job: "web".parse().unwrap() });
            world.run(200);
        }
        let size = world.job("web").current.cpu.cores();
        assert!(size > 0.55 * factor, "{size} for {factor}");
        assert_eq!(world.survey().capacity(world.job("web")).unwrap().proven, Some(proven));
    }
}

#[test]
fn a_promise_that_grew_to_fill_its_host_can_be_lowered_again() {
    let mut world = World::new(1, 3.0);
    let job = |rate| promising(rate, "replicas = 2");
    world.programs.insert("web", Program { workers: None, ..NODE });
    for rate in [600, 1300] {
        world.accept(&job(rate));
        world.run(80);
    }
    assert!(world.host("h1").free().cpu.0 < 200);
    world.accept(&job(600));
    world.run_checking(40, |world| assert!(world.ready("web").len() >= 2));
    let (job, tasks) = (world.job("web"), world.tasks("web"));
    assert!(tasks.iter().all(|it| it.size.cpu.0 < 700 && job.is_current(it)), "{tasks:?}");
}

#[test]
fn background_work_is_not_scaled_with_the_promised_rate() {
    // Requests that compute, and requests that mostly wait. Neither takes longer meanwhile.
    for (cores, in_spans) in [(0.01, 1.0), (0.01, 4.0), (0.04, 1.0)] {
        let light = Program { cores, requests: 20, in_spans, tail: 0.02, worst: 0.02, ..HEALTHY };
        let mut world = World::new(3, 2.0);
        world.programs.insert("web", light);
        world.accept("web web; promise = 'p99 under 200 ms at 300 rps'; max_replicas = 6");
        world.run(45);
        assert_eq!(state(&world), PromiseState::Holding);
        let before = world.tasks("web")[0].size.cpu.0;
        let busy = cores + 0.8;
        let in_spans = in_spans * cores / busy;
        for program in [Program { cores: busy, in_spans, workers: Some(1), ..light }, light] {
            world.programs.insert("web", program);
            world.run_checking(90, |world| {
                assert_eq!((state(world), world.tasks("web").len()), (PromiseState::Holding, 1));
            });
            let size = world.tasks("web")[0].size.cpu.0;
            assert!(size < before + 1100 && (program.cores < busy || size > 600), "{size}");
        }
    }
}

#[test]
fn a_silence_is_told_at_its_true_length() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise = 'p99 under 25 ms at 100 rps'");
    world.run(20);
    world.silent.insert("h1".into());
    world.run(12);
    let survey = world.survey();
    let age = survey.age(world.host("h1")).unwrap().as_secs_f32();
    let reason = survey.assess(world.job("web")).reason;
    assert!(age > 11.0 && reason.contains(&format!("not been heard for {age:.0} s")), "{reason}");
}
