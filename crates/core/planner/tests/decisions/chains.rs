//! Admission and sizing carry a promise down its `calls`.

use std::collections::BTreeMap;

use tailbound_ledger::{Outcome, Refusal};
use tailbound_model::PromiseState;
use tailbound_planner::{Link, LinkVerdict, Request};
use tailbound_wire::{CallCounts, CallReport, Caller, Reach};

use crate::world::{HEALTHY, Program, World, submit};

/// Each replica gets 100 requests a second.
const LIGHT: Program = Program { cores: 0.1, ..HEALTHY };

fn file(name: &str, rate: u32, rest: &str) -> String {
    format!("{name} {name}; promise = 'p99 under 25 ms at {rate} rps'; {rest}")
}

fn with(files: &[String]) -> World {
    let mut world = World::new(2, 16.0);
    world.programs.extend(["edge", "web", "admin", "store"].map(|it| (it, LIGHT)));
    files.iter().for_each(|it| drop(world.accept(it)));
    world
}

/// Routers report that each request of the first job makes so many calls to the second.
fn call(world: &mut World, seconds: u32, calls: &[(&str, &str, f32)]) {
    for _ in 0..seconds {
        let mut sent = BTreeMap::<_, f32>::new();
        for (from, to, each) in calls {
            for task in world.tasks(from) {
                let host = world.ledger.host(task.host).name().clone();
                *sent.entry((host, world.job(to).id)).or_default() += 100.0 * each;
            }
        }
        for ((host, job), requests) in sent {
            let counts = CallCounts { requests: requests as u64, ..CallCounts::default() };
            let stats = Caller { id: (&host).into(), reach: Reach::Reached, counts }.into();
            let report = CallReport { services: [(job, stats)].into(), ..CallReport::default() };
            world.fleet.observe_calls(&report, world.now);
        }
        world.run(1);
    }
}

fn plan(world: &World, file: &str) -> Vec<Link> {
    let Request::Submit { spec } = submit(file) else { unreachable!() };
    world.survey().chain(&spec)
}

fn totals(links: &[Link]) -> Vec<(&str, Option<f32>, LinkVerdict)> {
    links.iter().map(|it| (it.to.as_str(), it.total, it.verdict)).collect()
}

#[track_caller]
fn refusal(world: &mut World, file: &str) -> String {
    match world.request(submit(file)) {
        Outcome::Refused(Refusal::Impossible(text)) => text,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_promise_is_carried_down_the_chain_once_its_calls_are_counted() {
    let edge = |rate| file("edge", rate, "calls = ['web']");
    let mut world =
        with(&[edge(100), file("web", 200, "calls = ['store']"), file("store", 600, "")]);
    world.run(30);
    let unseen = plan(&world, &edge(1600));
    let unknown = ["web", "store"].map(|it| (it, None, LinkVerdict::NotKnown));
    assert_eq!(totals(&unseen), unknown);
    assert!(unseen[0].message.ends_with("it would get 1,600 a second, and it promises 200"));
    call(&mut world, 40, &[("edge", "web", 0.5), ("web", "store", 3.0)]);
    let fits = [("web", Some(50.0), LinkVerdict::Fits), ("store", Some(600.0), LinkVerdict::Fits)];
    assert_eq!(totals(&plan(&world, &edge(100))), fits);
    let over =
        [("web", 800.0), ("store", 2400.0)].map(|it| (it.0, Some(it.1), LinkVerdict::OverPromise));
    assert_eq!(totals(&plan(&world, &edge(1600))), over);
    crate::trials::change_leader(&mut world);
    assert_eq!(totals(&plan(&world, &edge(1600))), over);
}

#[test]
fn callers_add_up_and_are_not_proven_above_what_their_dependency_promises() {
    let web = file("web", 200, "calls = ['store']; replicas = 2");
    let mut world = with(&[web.clone(), file("store", 300, "")]);
    call(&mut world, 60, &[("web", "store", 1.0)]);
    let state = |world: &World| world.survey().assess(world.job("web"));
    assert_eq!(state(&world).state, Some(PromiseState::Holding));
    // It shares both hosts, and so both routers.
    world.accept(&file("admin", 200, "calls = ['store']; replicas = 2"));
    call(&mut world, 40, &[("web", "store", 1.0), ("admin", "store", 2.0)]);
    let message = "1 call for each request, so 200 a second, and 600 with its other callers; it promises only 300";
    assert_eq!(plan(&world, &web)[0].message, message);
    assert_eq!(state(&world).state, Some(PromiseState::Probation));
    assert!(
        state(&world).reason.contains("not proven above 100 requests a second, because of store")
    );
    assert_eq!(world.survey().capacity(world.job("web")).unwrap().proven, Some(100.0));
    world.request(Request::Stop { job: "admin".parse().unwrap() });
    assert_eq!(state(&world).state, Some(PromiseState::Holding));
}

#[test]
fn a_rate_that_a_dependency_rules_out_is_refused_and_an_accepted_one_can_be_deployed_again() {
    let web = |rate, more| file("web", rate, &format!("calls = ['store']; {more}"));
    let mut world = with(&[web(200, ""), file("store", 150, "")]);
    // Its one thread is half busy at 100 requests a second.
    world.programs.insert("store", Program { cores: 0.5, workers: Some(1), ..HEALTHY });
    call(&mut world, 60, &[("web", "store", 2.0)]);
    assert_eq!(plan(&world, &web(200, ""))[0].verdict, LinkVerdict::RuledOut);
    let text = refusal(&mut world, &web(1600, ""));
    let figures = "because of store: 2 calls for each request, so 3,200 a second; 1 replica can serve at most";
    assert!(text.contains(figures), "{text}");
    world.accept(&web(200, "env.A = 'b'"));
    world.accept(&web(50, ""));
}

#[test]
fn calls_that_cannot_be_told_apart_are_an_estimate_which_refuses_nothing() {
    let caller = |name, rate| file(name, rate, "calls = ['store']; replicas = 2");
    let mut world = with(&[caller("web", 100), caller("admin", 100), file("store", 100, "")]);
    world.programs.insert("store", Program { cores: 0.5, workers: Some(1), ..HEALTHY });
    call(&mut world, 60, &[("web", "store", 1.0), ("admin", "store", 3.0)]);
    let link = plan(&world, &caller("web", 300)).remove(0);
    assert!(link.message.starts_with("an estimated 2 calls"), "{}", link.message);
    assert_eq!((link.total, link.verdict), (Some(800.0), LinkVerdict::OverPromise));
    world.accept(&caller("web", 300));
}

#[test]
fn calls_beside_those_of_a_job_that_is_not_measured_are_not_known() {
    let web = file("web", 100, "calls = ['store']; replicas = 2");
    let admin = "admin admin; class = 'reserved'; replicas = 2; calls = ['store']".into();
    let mut world = with(&[web.clone(), admin, file("store", 100, "")]);
    call(&mut world, 60, &[("web", "store", 1.0), ("admin", "store", 3.0)]);
    assert_eq!(totals(&plan(&world, &web)), [("store", None, LinkVerdict::NotKnown)]);
}

#[test]
fn a_target_below_what_a_dependency_takes_is_refused_if_requests_wait_for_it() {
    let web = |ms| format!("web web; promise = 'p99 under {ms} ms at 100 rps'; calls = ['store']");
    for (own_tail, is_refused) in [(0.9, true), (0.05, false)] {
        let store = "store store; promise = 'p99 under 100 ms at 100 rps'".into();
        let mut world = with(&[web(100), store]);
        world.programs.insert("store", Program { tail: 0.8, ..LIGHT });
        world.programs.insert("web", Program { tail: own_tail, ..LIGHT });
        call(&mut world, 60, &[("web", "store", 1.0)]);
        if is_refused {
            let text = refusal(&mut world, &web(20));
            assert!(
                text.contains("store: every request calls it, and at best it measures p99 at 80"),
                "{text}"
            );
        } else {
            world.accept(&web(20));
        }
    }
}

#[test]
fn a_dependency_that_may_grow_follows_its_callers_promises_up_and_down() {
    let web = |rate| file("web", rate, "calls = ['store']");
    let mut world = with(&[web(100), file("store", 100, "max_replicas = 6")]);
    let mut replicas_at = |rate, seconds| {
        world.accept(&web(rate));
        for _ in 0..seconds {
            let requests = 100 / world.job("store").current.replicas;
            let cores = f64::from(requests) * 0.005;
            world
                .programs
                .insert("store", Program { cores, requests, workers: Some(1), ..HEALTHY });
            call(&mut world, 1, &[("web", "store", 1.0)]);
        }
        world.job("store").current.replicas
    };
    let counts = [replicas_at(100, 60), replicas_at(200, 100), replicas_at(100, 200)];
    assert_eq!(counts, [1, 2, 1]);
}

#[test]
fn a_cycle_counts_each_promise_once() {
    let web = file("web", 100, "calls = ['store', 'web']");
    let mut world = with(&[web.clone(), file("store", 200, "calls = ['web']")]);
    call(&mut world, 40, &[("web", "store", 2.0), ("store", "web", 0.25)]);
    let links = plan(&world, &web);
    assert_eq!(totals(&links), [("store", Some(200.0), LinkVerdict::Fits)]);
    assert!(links[0].message.contains("it calls back up the chain"));
}

#[test]
fn a_forecast_sizes_a_dependency_for_what_its_callers_promise() {
    use tailbound_planner::{Traffic, WhatIf};
    let store = file("store", 200, "max_replicas = 40");
    let mut world = with(&[file("web", 400, "calls = ['store']"), store]);
    call(&mut world, 90, &[("web", "store", 2.0)]);
    let of_store = |traffic| {
        let what_if = WhatIf { named: [(world.job("web").id, traffic)].into(), ..<_>::default() };
        world.survey().forecast(&what_if, &|| true).unwrap().services.remove(1)
    };
    let asked = [Traffic::Times(1.0), Traffic::Times(2.0), Traffic::Rate(4000)].map(of_store);
    let rates = asked.each_ref().map(|it| it.rate.unwrap());
    assert_eq!(rates, [800, 1600, 8000]);
    assert_eq!(asked[0].replicas, world.job("store").current.replicas);
}
