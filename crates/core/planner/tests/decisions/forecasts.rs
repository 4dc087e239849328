//! Forecasts in hosts, checked against what the planner then does. And the pools that savings compare with.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Outcome, Rollout, Setting, TeamChange};
use tailbound_model::{Millicores, UnixMillis};
use tailbound_planner::{Basis, Outlook, Pools, Request, Shortage, Traffic, Unanswered, WhatIf};

use crate::world::{HEALTHY, IDLE, Program, World, submit};

/// Half a millisecond a request, and up to 2,000 a second.
const TESTED: Program = Program { tested: Some((0.000_5, 2000.0)), ..IDLE };

fn tested(name: &str, rate: u64, more: &str) -> String {
    format!(
        "{name} tested; promise = 'p99 under 25 ms at {rate} rps'; load_test = {{ http = '/' }}; cpu = 0.3; {more}"
    )
}

/// A cell in which each job has been rolled out before the next came.
fn cell(hosts: u32, cores: f64, jobs: impl IntoIterator<Item = impl AsRef<str>>) -> World {
    let mut world = World::new(hosts, cores);
    world.programs.insert("tested", TESTED);
    for job in jobs {
        world.accept(job.as_ref());
        world.run(4);
        let job = world.job(job.as_ref().split(' ').next().unwrap());
        assert_eq!(job.rollout, Rollout::Complete, "{:?} on {hosts} hosts", job.failed_version);
    }
    world
}

fn all(world: &World, times: f32) -> WhatIf {
    WhatIf {
        others: world.ledger.jobs_after("").map(|it| (it.id, times)).collect(),
        ..<_>::default()
    }
}

fn losing(world: &World, hosts: &[&str]) -> WhatIf {
    WhatIf { lost: hosts.iter().map(|it| world.host(it).id).collect(), ..WhatIf::default() }
}

fn ask(world: &World, what_if: &WhatIf) -> Outlook {
    world.survey().forecast(what_if, &|| true).unwrap()
}

/// The hosts to add, and those to spare.
fn change(outlook: &Outlook) -> (u32, usize) {
    (outlook.added.values().sum(), outlook.spare.len())
}

fn shortages(outlook: &Outlook) -> Vec<Shortage> {
    outlook.bottlenecks.iter().map(|it| it.shortage.clone()).collect()
}

fn rates(seed: u64, count: usize) -> Vec<u64> {
    let mut rng = SmallRng::seed_from_u64(seed);
    (0..count).map(|_| rng.random_range(300..5000)).collect()
}

fn elastic(rates: &[u64]) -> Vec<String> {
    let each = rates.iter().enumerate();
    each.map(|(at, rate)| tested(&format!("s{at}"), *rate, "replicas = 3; max_replicas = 40"))
        .collect()
}

/// The cores that `jobs` reserve on so many hosts, if the planner takes them all and can then restart each.
fn reserved_on(hosts: u32, jobs: &[String]) -> Option<f64> {
    let mut world = cell(hosts, 4.0, [""; 0]);
    for job in jobs {
        matches!(world.request(submit(job)), Outcome::Accepted(_)).then_some(())?;
        world.run(4);
    }
    let all = Vec::from_iter(world.ledger.jobs_after("").cloned());
    all.iter().all(|job| job.rollout == Rollout::Complete && !job.stopped).then_some(())?;
    for job in all {
        let restart = world.plan(&Request::Restart { job: job.name().clone() });
        matches!(world.draft().push(restart), Outcome::Accepted(_)).then_some(())?;
    }
    Some(world.ledger.hosts_after("").map(|it| it.committed.cpu.cores()).sum())
}

#[test]
fn a_cell_of_the_size_that_it_names_takes_the_new_promises_and_two_hosts_fewer_do_not() {
    for seed in 0..8 {
        let today = cell(8, 4.0, elastic(&rates(seed, 6)));
        let mut outlook = ask(&today, &all(&today, 4.0));
        assert_eq!(shortages(&outlook), [Shortage::Hosts]);
        let hosts = 8 + change(&outlook).0;
        outlook.services.sort_by_key(|it| std::cmp::Reverse(it.reserved.cpu.0 / it.replicas));
        let jobs = Vec::from_iter(outlook.services.iter().map(|it| {
            let name = today.ledger.job(it.job).unwrap().name().as_str();
            tested(name, it.rate.unwrap(), &format!("replicas = {}", it.replicas))
        }));
        let foreseen: f64 = outlook.services.iter().map(|it| it.reserved.cpu.cores()).sum();
        let reserved = reserved_on(hosts, &jobs).unwrap();
        assert!((reserved / foreseen - 1.0).abs() < 0.02, "{reserved} cores for {foreseen}");
        assert_eq!(reserved_on(hosts - 2, &jobs), None, "seed {seed}");
    }
}

#[test]
fn the_hosts_that_it_spares_can_be_drained() {
    for seed in 0..8 {
        let mut world = cell(16, 4.0, elastic(&rates(seed, 6)));
        let spare = ask(&world, &WhatIf::default()).spare;
        assert!(spare.len() >= 8, "{spare:?}");
        for id in &spare {
            world.request(Request::Drain { host: world.ledger.host(*id).name().clone() });
        }
        world.run(120);
        assert!(spare.iter().all(|id| world.ledger.host(*id).tasks.is_empty()), "seed {seed}");
        assert!(world.ledger.jobs_after("").all(|job| job.blocked.is_none()), "seed {seed}");
        assert_eq!(change(&ask(&world, &WhatIf::default())).0, 0);
    }
}

#[test]
fn a_large_cell_that_holds_its_services_is_never_told_to_grow() {
    let sizes = [("a", 1.2), ("b", 1.2), ("c", 1.6)];
    let jobs = sizes
        .map(|(name, cpu)| format!("{name} x; class = 'reserved'; cpu = {cpu}; replicas = 80"));
    let world = cell(80, 4.0, jobs);
    assert_eq!(change(&ask(&world, &WhatIf::default())), (0, 0));
    let fewer = ask(&world, &WhatIf { removed: 10, ..WhatIf::default() });
    assert_eq!((fewer.gone.len(), fewer.left.0, change(&fewer)), (10, 70, (10, 0)));
    let reason = "the services would reserve 320 cores, against 280 cores on 70 hosts";
    assert_eq!(fewer.bottlenecks[0].reason, reason);
}

#[test]
fn a_cell_that_is_too_full_for_a_deploy_needs_another_host() {
    let web = "web v1; class = 'reserved'; cpu = 3; replicas = 3; replace = 'start-first'";
    let mut world = cell(3, 4.0, [web]);
    let outlook = ask(&world, &WhatIf::default());
    assert_eq!(change(&outlook), (1, 0));
    assert!(outlook.bottlenecks[0].reason.contains("during a deploy: 3 hosts short of CPU"));
    world.refuse(&web.replace("v1", "v2"));
    world.register(4, 4.0, 1);
    world.run(1);
    assert_eq!(change(&ask(&world, &WhatIf::default())), (0, 0));
    world.accept(&web.replace("v1", "v2"));
}

#[test]
fn memory_and_ports_take_hosts_as_cpu_does() {
    for (fields, cause) in
        [("memory = '5GiB'", "short of memory"), ("ports = { http = 80 }", "port taken")]
    {
        let world = cell(
            4,
            8.0,
            [
                format!("web x; class = 'reserved'; replicas = 2; {fields}"),
                format!("api x; class = 'reserved'; replicas = 2; {fields}"),
            ],
        );
        let outlook = ask(&world, &losing(&world, &["h1"]));
        assert_eq!(change(&outlook), (1, 0));
        assert!(outlook.bottlenecks[0].reason.contains(cause), "{:?}", outlook.bottlenecks);
    }
}

#[test]
fn a_full_link_takes_hosts_though_the_cpu_is_idle() {
    let mut world = World::new(2, 32.0);
    world.link_rate = Some(12_500_000);
    world.programs.insert("big", Program { reply_bytes: 40_000, ..HEALTHY });
    ["a", "b", "c"].iter().for_each(|name| {
        drop(world.accept(&format!("{name} big; promise; replace = 'stop-first'")))
    });
    world.run(40);
    assert_eq!([1.0, 2.0].map(|times| change(&ask(&world, &all(&world, times)))), [(0, 0), (1, 0)]);
}

#[test]
fn a_lost_zone_names_what_more_hosts_would_not_mend() {
    let jobs = [
        "db x; class = 'reserved'; volumes = ['data']; require.host = 'h1'",
        "local x; class = 'reserved'; require.zone = 'a'",
        "web x; class = 'reserved'; cpu = 2; replicas = 4",
    ];
    let world = cell(4, 3.0, jobs);
    let outlook = ask(&world, &losing(&world, &["h1", "h3"]));
    let [db, local] = ["db", "local"].map(|name| world.job(name).name().clone());
    let expected = [
        Shortage::NoHost(db.clone()),
        Shortage::NoHost(local),
        Shortage::Volumes(db),
        Shortage::Hosts,
    ];
    assert_eq!((shortages(&outlook), change(&outlook)), (expected.into(), (2, 0)));
    let everything = losing(&world, &["h1", "h2", "h3", "h4"]);
    assert_eq!(world.survey().forecast(&everything, &|| true), Err(Unanswered::NoHosts));
    assert_eq!(world.survey().forecast(&WhatIf::default(), &|| false), Err(Unanswered::Abandoned));
}

#[test]
fn it_spares_no_host_with_volumes_no_last_host_of_a_zone_and_never_the_last_two() {
    let spared = |jobs: &[&str]| {
        let world = cell(6, 8.0, jobs);
        let spare = ask(&world, &WhatIf::default()).spare;
        let kept = world.ledger.hosts_after("").filter(|it| !spare.contains(&it.id));
        Vec::from_iter(kept.map(|it| (it.tasks.len(), it.hello.labels["zone"].clone())))
    };
    assert_eq!(spared(&["web x; class = 'reserved'"]).len(), 2);
    let homes = spared(&["db x; class = 'reserved'; volumes = ['data']; replicas = 4"]);
    assert_eq!(Vec::from_iter(homes.iter().map(|it| it.0)), [1; 4]);
    let zones = spared(&[
        "big x; class = 'reserved'; cpu = 3; replicas = 2; require.zone = 'a'",
        "web x; class = 'reserved'; spread = 'zone'; require.zone = 'a'",
    ]);
    assert!(zones.iter().any(|it| it.1 == "b"), "{zones:?}");
}

#[test]
fn hosts_are_added_of_the_kind_that_is_short() {
    let world =
        cell(8, 2.0, [tested("web", 3000, "replicas = 3; max_replicas = 30; require.zone = 'b'")]);
    let outlook = ask(&world, &all(&world, 8.0));
    let zone = |id| world.ledger.host(id).hello.labels["zone"].as_str();
    assert_eq!(Vec::from_iter(outlook.added.keys().map(|it| zone(*it))), ["b"]);
    assert!(
        outlook.spare.len() >= 3 && outlook.spare.iter().all(|it| zone(*it) == "a"),
        "{outlook:?}"
    );
}

#[test]
fn the_first_bottleneck_is_the_one_that_covers_the_least() {
    let mut world = cell(3, 2.0, [tested("web", 1500, "max_replicas = 2")]);
    let first = |world: &World| shortages(&ask(world, &all(world, 8.0)));
    let limit = Shortage::MaxReplicas(world.job("web").name().clone());
    assert_eq!(first(&world), [limit.clone(), Shortage::Hosts]);
    let quota = vec![Setting::Cpu(Some(Millicores(1000)))];
    world.request(Request::Team(TeamChange::Set(Default::default(), quota)));
    assert_eq!(first(&world), [Shortage::Quota(Default::default()), limit, Shortage::Hosts]);
}

#[test]
fn what_a_service_calls_grows_with_it_unless_it_is_named_too() {
    let mut world = World::new(4, 8.0);
    world.programs.extend([("tested", TESTED), ("sql", Program { cores: 0.66, ..IDLE })]);
    world.accept("db sql; class = 'reserved'");
    world.accept(&tested("other", 500, ""));
    world.accept(&tested("web", 500, "depends_on = ['db']"));
    world.run(20);
    let [web, db] = ["web", "db"].map(|name| world.job(name).id);
    let of = |named: &[_]| {
        let outlook =
            ask(&world, &WhatIf { named: named.iter().copied().collect(), ..WhatIf::default() });
        Vec::from_iter(outlook.services.iter().map(|it| (it.times, it.follows, it.reserved.cpu.0)))
    };
    let grown = of(&[(web, Traffic::Rate(1500))]);
    assert_eq!(grown, [(3.0, Some(web), 2250), (1.0, None, 280), (3.0, None, 850)]);
    assert_eq!(of(&[(web, Traffic::Times(3.0)), (db, Traffic::Times(1.0))])[0], (1.0, None, 1000));
}

#[test]
fn only_a_rate_that_has_held_is_called_proven() {
    let mut world = World::new(8, 4.0);
    world.programs.extend([("tested", TESTED), ("busy", Program { cores: 0.1, ..HEALTHY })]);
    world.accept("idle idle; promise");
    world.accept("busy busy; promise");
    world.accept(&tested("web", 1000, "max_replicas = 8"));
    world.accept(&tested("front", 1000, "max_replicas = 8; depends_on = ['idle']"));
    world.run(60);
    let bases =
        |times| Vec::from_iter(ask(&world, &all(&world, times)).services.iter().map(|it| it.basis));
    assert_eq!(bases(1.0), [Basis::Declared, Basis::Proven, Basis::Proven, Basis::Proven]);
    assert_eq!(
        bases(3.0),
        [Basis::Declared, Basis::Estimated, Basis::PerReplica, Basis::Estimated]
    );
}

#[test]
fn a_passing_spike_or_silence_changes_no_answer() {
    let mut world = World::new(6, 4.0);
    world.programs.insert("web", HEALTHY);
    (0..4).for_each(|at| drop(world.accept(&format!("s{at} web; promise"))));
    world.run(40);
    let calm = change(&ask(&world, &all(&world, 3.0)));
    world.programs.insert("web", Program { worst: 3.0, tail: 0.95, ..HEALTHY });
    world.run(1);
    world.now = world.now + std::time::Duration::from_secs(4);
    assert_eq!(change(&ask(&world, &all(&world, 3.0))), calm);
}

#[test]
fn separate_pools_get_the_peak_of_reservations_and_only_the_batch_work_that_finished() {
    let mut world = World::new(5, 4.0);
    world.programs.extend([
        ("web", Program { cores: 0.5, ..IDLE }),
        ("crunch", Program { cores: 1.0, ..IDLE }),
    ]);
    world.accept("web web; class = 'reserved'; cpu = 2; replicas = 5");
    world.accept("crunch crunch; tasks = 9");
    world.run(20);
    let busy = world.survey().cell_use(UnixMillis(10_000), 10.0);
    assert_eq!((busy.capacity, busy.committed, busy.best_effort), (200.0, 25.0, 90.0));
    let pools = |used, finished| Pools::new(used, finished);
    let batch = [0.0, 4.0, 9.0, 900.0].map(|finished| pools(busy, finished).batch);
    assert_eq!((pools(busy, 0.0).services, batch), (3, [0, 1, 3, 3]));

    ["web", "crunch"]
        .iter()
        .for_each(|job| drop(world.request(Request::Stop { job: job.parse().unwrap() })));
    world.run(5);
    let both = busy.then(world.survey().cell_use(UnixMillis(30_000), 20.0));
    assert_eq!(pools(both, 3.0), Pools { services: 3, batch: 1 });

    // A host that is not heard is not idle.
    world.silent.insert("h1".into());
    world.run(4);
    let sample = world.survey().cell_use(UnixMillis(31_000), 1.0);
    assert_eq!((sample.hosts, sample.capacity), (5, 16.0));
}

#[test]
fn a_job_on_every_host_is_a_cost_of_each_host_and_no_reason_to_keep_one() {
    let ship = "ship x; every_host = true; cpu = 2";
    let web = |replicas| {
        format!("web x; class = 'reserved'; cpu = 1; replicas = {replicas}; replace = 'stop-first'")
    };
    let answer = |world: &World, removed| {
        let outlook = ask(world, &WhatIf { removed, ..WhatIf::default() });
        assert!(shortages(&outlook).iter().all(|it| *it == Shortage::Hosts), "{outlook:?}");
        (change(&outlook), outlook.services[0].replicas)
    };
    let small = cell(10, 4.0, [ship, &web(8)]);
    assert_eq!([0, 3, 8].map(|it| answer(&small, it)), [((0, 6), 4), ((0, 3), 4), ((2, 0), 4)]);
    let large = cell(80, 4.0, [ship, &web(160)]);
    assert_eq!(answer(&large, 10), ((10, 0), 80));
}

#[test]
fn hosts_that_are_added_for_traffic_get_a_replica_of_a_job_on_every_host() {
    let web = tested("web", 3000, "replicas = 3; max_replicas = 900");
    let [bare, shipped] = [vec![&*web], vec!["ship x; every_host = true; cpu = 1", &web]];
    let [bare, shipped] = [bare, shipped].map(|jobs| cell(4, 4.0, jobs));
    for times in [10.0, 100.0] {
        let outlook = ask(&shipped, &all(&shipped, times));
        assert_eq!(shortages(&outlook), [Shortage::Hosts]);
        let (added, ship) = (change(&outlook).0, &outlook.services[0]);
        assert_eq!((ship.replicas, ship.reserved.cpu.0), (4 + added, 1000 * (4 + added)));
        assert!(added > change(&ask(&bare, &all(&bare, times))).0);
    }
}
