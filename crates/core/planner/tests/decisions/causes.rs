//! The likely cause of an incident.

use tailbound_model::Resource;
use tailbound_planner::{Blame, Causes, Request, Trouble};
use tailbound_wire::{Harm, Notice, NoticeKind};

use crate::world::{HEALTHY, World};

const WEB: &str = "promise; calls = ['store']; require = { zone = 'a' }";
const STORE: &str = "promise; require = { zone = 'b' }";

fn settled() -> World {
    let mut world = World::new(6, 4.0);
    world.programs.extend(["v1", "v2"].map(|it| (it, HEALTHY)));
    world.accept(&format!("store v1; {STORE}"));
    world.accept(&format!("web v1; {WEB}"));
    world.run(200);
    world
}

fn now(world: &World) -> u64 {
    world.ledger.stamp().wall.0 / 1000
}

/// Of an incident of `web` from `start` until now, with late requests at `rate`.
fn explain(world: &World, start: u64, rate: f64) -> (Blame, String) {
    let (job, end) = (world.job("web").name(), now(world));
    let trouble = Trouble { job, start, end, rate, is_mostly_late: true };
    Causes::of(&world.ledger, &[trouble]).explain(&trouble)
}

fn after(event: impl FnOnce(&mut World)) -> (Blame, String) {
    let mut world = settled();
    event(&mut world);
    world.run(2);
    let start = now(&world);
    world.run(40);
    explain(&world, start, 100.0)
}

#[test]
fn a_deploy_of_the_job_or_of_its_dependency_is_named_and_a_scale_is_not() {
    let own = after(|it| drop(it.accept(&format!("web v2; {WEB}"))));
    assert_eq!(own, (Blame::Deploy, "web got version 2, 2 s before it began".into()));
    let theirs = after(|it| drop(it.accept(&format!("store v2; {STORE}"))));
    let text = "store, which it waits for, got version 2, 2 s before it began";
    assert_eq!(theirs, (Blame::DependencyDeploy, text.into()));
    let job = || "store".parse().unwrap();
    assert_eq!(
        after(|it| drop(it.request(Request::Stop { job: job() }))).0,
        Blame::DependencyDeploy
    );
    let scale = Request::Scale { job: job(), replicas: 2 };
    assert_eq!(after(|it| drop(it.request(scale))).0, Blame::NoneFound);
}

#[test]
fn an_earlier_failed_rollout_or_a_later_deploy_is_no_cause() {
    let mut world = settled();
    world.programs.insert("bad", crate::trials::FAILING);
    world.accept(&format!("web bad; {WEB}"));
    world.run(200);
    let start = now(&world);
    world.run(10);
    world.accept(&format!("store v2; {STORE}"));
    world.run(10);
    let (blame, text) = explain(&world, start, 100.0);
    assert_eq!(blame, Blame::NoneFound);
    assert!(
        text.contains("store, which it waits for, got version 2, 10 s after it began"),
        "{text}"
    );
}

#[test]
fn a_surge_is_named_with_its_rate() {
    let world = settled();
    let text = "400 requests a second arrived, and 100 were promised";
    assert_eq!(explain(&world, now(&world) - 5, 400.0), (Blame::Surge, text.into()));
    assert_eq!(explain(&world, now(&world) - 5, 110.0).0, Blame::NoneFound);
}

#[test]
fn a_lost_host_is_named_only_if_it_ran_the_job_or_its_dependency() {
    for job in ["web", "store"] {
        let (blame, text) = after(|it| it.silent.extend(it.ready(job)));
        assert_eq!(blame, Blame::LostHost);
        assert!(text.contains(&format!("ran a replica of {job}, was declared lost")), "{text}");
    }
    let unrelated = after(|world| {
        let empty = world.heard().find(|it| it.tasks.is_empty()).unwrap().name().to_string();
        world.silent.insert(empty);
    });
    assert_eq!(unrelated.0, Blame::NoneFound);
}

#[test]
fn batch_work_is_named_unless_its_host_acquits_it() {
    for (is_shown, is_acquitted, expected) in
        [(true, false, Blame::Batch), (false, false, Blame::Batch), (false, true, Blame::NoneFound)]
    {
        let (blame, text) = after(|world| {
            world.accept("zip zip; tasks = 1");
            let (culprit, victim) = (world.job("zip").id, world.job("web").id);
            let harm = Harm { culprit, victim, resource: Resource::Cpu, kept: 0.5 };
            let kind =
                if is_shown { NoticeKind::Harm(harm) } else { NoticeKind::Throttled(Some(victim)) };
            let (host, evidence) = (world.ready("web").remove(0), "it was late".to_owned());
            world.notice(&host, Notice { kind, job: Some(culprit), evidence: evidence.clone() });
            if is_acquitted {
                world.notice(
                    &host,
                    Notice { kind: NoticeKind::NotBatch, job: Some(victim), evidence },
                );
            }
        });
        assert_eq!(blame, expected);
        assert_eq!(text.contains("best-effort job zip"), blame == Blame::Batch, "{text}");
    }
}

#[test]
fn a_version_that_has_not_started_is_no_cause() {
    for is_dropped in [false, true] {
        let (blame, text) = after(|world| {
            world.accept("migrate slow; tasks = 1");
            world.accept(&format!("web v2; {WEB}; after = ['migrate']"));
            if is_dropped {
                world.run(5);
                world.request(Request::Stop { job: "migrate".parse().unwrap() });
            }
        });
        assert!(blame == Blame::NoneFound && !text.contains("waits for run"), "{text}");
    }
}
