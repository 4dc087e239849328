//! Random requests and faults, after which every job must come to rest as it was declared.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tailbound_ledger::{AccessChange, Job, JobState, Outcome, Refusal, Rollout, VolumeOrder};
use tailbound_model::Memory;
use tailbound_planner::Request;

use crate::world::{HEALTHY, IDLE, Program, World, submit};

const SEEDS: u64 = 300;
const HOSTS: u32 = 5;
const JOBS: [&str; 3] = ["a", "b", "c"];

fn random_job(rng: &mut SmallRng, name: &str) -> String {
    let count = rng.random_range(1..=5);
    let (programs, shape): (&[_], _) = match rng.random_range(0..11) {
        0 => (&["ok", "fails"], format!("tasks = {count}; retries = 1")),
        1 | 2 => (&["v1", "v2", "typo"], format!("replicas = {count}")),
        3 | 4 => (&["v1", "v2", "typo"], format!("class = 'reserved'; replicas = {count}")),
        5 | 6 => (&["v1", "v2", "typo"], format!("volumes = ['data']; replicas = {count}")),
        7 => (&["v1", "typo", "heavy"], format!("promise; volumes = ['data']; replicas = {count}")),
        _ => (&["v1", "v2", "typo", "slow", "heavy"], format!("promise; replicas = {count}")),
    };
    let extras = [
        "cpu = 1",
        "cpu = 0.5",
        "cpu = 1.5",
        "memory = '3GiB'",
        "require = { zone = 'a' }",
        "require = { zone = 'b' }",
        "ports = { admin = 9000 }",
    ];
    format!("{name} {}; {shape}; {}", programs.choose(rng).unwrap(), extras.choose(rng).unwrap())
}

/// Services get `more` fields.
fn disturb(world: &mut World, rng: &mut SmallRng, more: &str) {
    let (name, number) = (*JOBS.choose(rng).unwrap(), rng.random_range(1..=HOSTS));
    let (job, host) = (name.parse().unwrap(), format!("h{number}"));
    let request = match rng.random_range(0..25) {
        0 | 1 => Request::Scale { job, replicas: rng.random_range(1..=5) },
        2 => Request::Restart { job },
        3 | 4 => Request::Rollback { job, to: None },
        5 => Request::Stop { job },
        6 => Request::Drain { host: host.parse().unwrap() },
        7 => Request::Undrain { host: host.parse().unwrap() },
        8 => Request::Forget { host: host.parse().unwrap() },
        9 => return world.silent.extend([host]),
        10 => return world.silent.clear(),
        11 => return start_agent(world, number, rng.random_range(2.0..6.0), rng.random()),
        12 => return world.run(20),
        13 => return world.crashing = [host].into(),
        14 => return world.crashing.clear(),
        15..18 => {
            let replica = rng.random_range(0..3);
            let orders = [
                VolumeOrder::Abandon { replica },
                VolumeOrder::Move {
                    replica,
                    to: host.parse().unwrap(),
                    serial: None,
                    unverified: false,
                },
                VolumeOrder::Remove { replica: None, unused: rng.random() },
            ];
            Request::Volumes { job, order: orders.choose(rng).unwrap().clone() }
        }
        _ => submit(&random_job(rng, name).replace("; replicas", &format!("{more}; replicas"))),
    };
    let command = world.plan(&request);
    // The other lane may commit in between.
    if rng.random_bool(0.3) {
        world.run_batch_lane();
    }
    world.commit(command);
}

fn start_agent(world: &mut World, number: u32, cores: f64, incarnation: u64) {
    let node = format!("agent/h{number}");
    world.request(Request::Access(AccessChange::Enrol { node, key: "key".into() }));
    world.register(number, cores, incarnation);
}

/// A replica waits for its home for as long as it takes, so this is the operator's part.
fn give_up_homes_without_room(world: &mut World) {
    for name in JOBS {
        let Some(job) = world.ledger.job_named(name) else {
            continue;
        };
        let undoing = job.rollout == Rollout::Failed && job.stable().is_some();
        let stuck = if job.blocked.is_some() || undoing { 5 } else { 0 };
        for replica in 0..stuck {
            let order = VolumeOrder::Abandon { replica };
            world.request(Request::Volumes { job: name.parse().unwrap(), order });
        }
    }
}

/// What is still wrong with a job, now that it has had the room and the time.
fn unrest(world: &World, job: &Job) -> Option<String> {
    let tasks = world.tasks(job.name().as_str());
    let places: BTreeSet<_> =
        tasks.iter().filter(|task| job.is_current(task)).map(|task| task.index).collect();
    let wanted = job.current.replicas as usize;
    let at_rest = match job.state() {
        JobState::Stopped => true,
        JobState::Succeeded | JobState::Failed if job.spec().shape.is_batch() => {
            job.succeeded + job.failed == wanted as u64
        }
        JobState::Failed => {
            places.len() == wanted
                && job.stable().is_none_or(|stable| stable.revision == job.current.revision)
        }
        JobState::Running => {
            job.rollout == Rollout::Complete && (places.len(), tasks.len()) == (wanted, wanted)
        }
        _ => false,
    };
    (!at_rest).then(|| format!("{job:#?}\n{tasks:#?}"))
}

fn after_a_storm(seed: u64, step: fn(&mut World, &mut SmallRng)) -> World {
    let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), World::new(HOSTS, 4.0));
    // The ledger keeps and audits a team's claims only while it has a quota.
    let ample = tailbound_model::Millicores::from_cores(1e6);
    world.set_team("default", &[tailbound_ledger::Setting::Cpu(Some(ample))]);
    let light = Program { cores: 0.2, requests: 20, ..HEALTHY };
    world.programs.extend([
        ("v1", light),
        ("v2", light),
        ("slow", Program { tail: 3.0, ..light }),
        ("heavy", Program { cores: 1.5, requests: 100, ..light }),
        ("typo", Program { starts: false, ..IDLE }),
        ("ok", Program { exit: Some(true), ..IDLE }),
        ("fails", Program { exit: Some(false), ..IDLE }),
    ]);
    for _ in 0..40 {
        step(&mut world, &mut rng);
        world.run(rng.random_range(0..3));
    }
    world.silent.clear();
    world.crashing.clear();
    // Enough for every replica to have a host of its own in either zone.
    for number in HOSTS + 1..=HOSTS + 60 {
        start_agent(&mut world, number, 4.0, 1);
    }
    world.run(50);
    give_up_homes_without_room(&mut world);
    world
}

#[test]
fn every_job_comes_to_rest_after_random_requests_and_faults() {
    for seed in 0..SEEDS {
        let mut world = after_a_storm(seed, |world, rng| disturb(world, rng, ""));
        // Only a job with volumes may have waited for that order, and so gets more time.
        for may_have_waited in [false, true] {
            world.run(50);
            for job in JOBS.iter().filter_map(|name| world.ledger.job_named(name)) {
                let is_due = may_have_waited || job.spec().template.volumes.is_empty();
                let unrest = unrest(&world, job).filter(|_| is_due);
                assert!(unrest.is_none(), "seed {seed}: {}", unrest.unwrap());
            }
        }
    }
}

fn disturb_canaries(world: &mut World, rng: &mut SmallRng) {
    let canaries = ["; canary = {}", "; canary.replicas = 2", "; canary.hold = '5s'"];
    let canary = canaries.choose(rng).unwrap();
    disturb(world, rng, canary);
    // Most random changes are of a kind that starts no canary.
    if let Some(job) =
        world.ledger.job_named(JOBS.choose(rng).unwrap()).filter(|_| rng.random_bool(0.3))
    {
        let mut spec = job.spec().clone();
        Arc::make_mut(&mut spec.template).command = vec![format!("v{}", rng.random_range(1..=2))];
        Arc::make_mut(&mut spec.template).memory = Memory::mib(rng.random_range(500..3000));
        world.request(Request::Submit { spec: Arc::new(spec) });
    }
    if rng.random_bool(0.1) {
        world.request(Request::Promote { job: JOBS.choose(rng).unwrap().parse().unwrap() });
    }
    world.run_checking(rng.random_range(0..6), |world| {
        for job in JOBS.iter().filter_map(|name| world.ledger.job_named(name)) {
            let mut new = world.ledger.tasks_of(job).filter(|(task, _)| job.is_canary(task));
            assert!(!new.any(|(task, _)| task.index >= job.canary.as_ref().unwrap().replicas
                && task.assigned_index >= job.declared_index));
        }
    });
}

#[test]
fn canaries_keep_to_their_places_through_the_same_and_every_place_is_served() {
    let mut promoted = 0;
    for seed in (0..SEEDS / 2).chain(3700..3750).chain([11061]) {
        let mut world = after_a_storm(seed, disturb_canaries);
        world.run(50);
        // A promotion may displace another job's best-effort replicas.
        let held = world.ledger.clone();
        for name in JOBS {
            let Some(job) = held.job_named(name).filter(|job| job.canary.is_some()) else {
                continue;
            };
            let serving = held
                .tasks_of(job)
                .filter(|(task, host)| job.is_current(task) && task.is_ready(host));
            assert_eq!(
                serving.count(),
                job.current.replicas as usize,
                "seed {seed}: {}",
                unrest(&world, job).unwrap()
            );
            let (has_homes, job) = (job.has_volumes(), job.name().clone());
            match world.request(Request::Promote { job: job.clone() }) {
                Outcome::Accepted(_) => promoted += 1,
                Outcome::Refused(Refusal::NoRoom(_)) if has_homes => {
                    drop(world.request(Request::Stop { job }))
                }
                other => panic!("seed {seed}: {other:?}"),
            }
        }
        world.run(80);
        for job in JOBS.iter().filter_map(|name| world.ledger.job_named(name)) {
            unrest(&world, job).inspect(|unrest| panic!("seed {seed}: {unrest}"));
        }
    }
    assert!(promoted >= 50, "{promoted}");
}
