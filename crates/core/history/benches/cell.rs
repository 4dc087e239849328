//! What the history costs a server, on one thread and with its files in memory.
//!
//! `cargo bench -p tailbound-history -- [HOSTS] [SERVICES]`. It checks every service's count and coverage at the end.
#![expect(clippy::disallowed_methods, reason = "it times the core")]

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_feed::{Bundle, Cell, Contributor, WindowQuery, called};
use tailbound_history::{Draft, File, Files, Life, Manifest, Outcome, Sealer, Unreadable};
use tailbound_model::{HostName, Incarnation, JobId, Mono, Quantile, Target};
use tailbound_sketch::{Recorder, Series};

const EPOCH: u64 = 1_800_000_000;
const TASKS_PER_HOST: usize = 15;
const TOP_RELAYS: usize = 3;
/// Each task's, in each second.
const REQUESTS: u64 = 400;

/// Hosts that one relay merges.
struct Group {
    hosts: Vec<(HostName, Vec<JobId>)>,
    cells: BTreeMap<JobId, Cell>,
}

impl Group {
    fn new(hosts: Range<usize>, services: u64, random: &mut SmallRng) -> Self {
        // A few services have thousands of replicas, and most have under fifty.
        let mut job = || JobId(1 + (services as f64 * random.random::<f64>().powi(2)) as u64);
        let host = |at| {
            (format!("host-{at:06}").parse().unwrap(), (0..TASKS_PER_HOST).map(|_| job()).collect())
        };
        let hosts: Vec<(HostName, Vec<JobId>)> = hosts.map(host).collect();
        let mut tasks = BTreeMap::<JobId, u64>::new();
        hosts
            .iter()
            .flat_map(|(_, jobs)| jobs)
            .for_each(|job| *tasks.entry(*job).or_default() += 1);
        let mut cells = BTreeMap::new();
        for (job, tasks) in tasks {
            let target =
                Target { quantile: Quantile::P99, latency: Duration::from_millis(5 + job.0 % 200) };
            let mut recorder = Recorder::new(&[target]);
            for _ in 0..REQUESTS {
                let octaves = 1.0 + 2.5 * (random.random::<f64>() + random.random::<f64>());
                recorder.record_many(target.latency.div_f64(octaves.exp2()), false, tasks);
            }
            let series = Series::of_spans(recorder.summary());
            if job.0.is_multiple_of(2) {
                cells.insert(called(job), Cell { series: series.clone(), ..Cell::default() });
            }
            cells.insert(job, Cell { series, tasks, measured: 1000 * tasks, ..Cell::default() });
        }
        Self { hosts, cells }
    }

    fn frame(&self, second: u64) -> Vec<u8> {
        let name = |(host, jobs): &(HostName, Vec<JobId>)| Contributor {
            host: host.clone(),
            incarnation: Incarnation(xxhash_rust::xxh3::xxh3_64(host.as_str().as_bytes())),
            sequence: second - EPOCH + 2,
            kept_from: 1,
            made: second + 1,
            closes: Some((second, jobs.clone())),
            bad: Vec::new(),
            vouches: Vec::new(),
            holds: None,
        };
        let cells = self.cells.iter().map(|(job, cell)| ((second, *job), cell.clone())).collect();
        let contributors = self.hosts.iter().map(name).collect();
        tailbound_codec::encode(&Bundle {
            contributors,
            cells,
            dated: second + 1,
            ..Bundle::default()
        })
    }
}

#[derive(Default)]
struct Memory(BTreeMap<File, Bytes>);

impl Files for Memory {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        Ok(self.0[&file].slice(bytes.start as usize..bytes.end as usize))
    }
}

/// The time that each step has taken, and the bytes that have been written, since the last report.
#[derive(Default)]
struct Costs(BTreeMap<&'static str, Duration>, u64);

impl Costs {
    fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, done) = (Instant::now(), work());
        *self.0.entry(step).or_default() += began.elapsed();
        done
    }

    fn report(&mut self, what: &str, times: u32) {
        let Self(steps, bytes) = std::mem::take(self);
        let each =
            Vec::from_iter(steps.iter().map(|(step, all)| format!("{step} {:.1?}", *all / times)));
        println!("{what}: {}; {:.1} MB", each.join(", "), bytes as f64 / 1e6 / f64::from(times));
    }
}

struct Leader<'a> {
    groups: &'a [Group],
    second: u64,
    manifest: Manifest,
    files: Memory,
    sealer: Sealer,
    costs: Costs,
}

impl Leader<'_> {
    fn now(&self) -> Mono {
        Mono(0) + Duration::from_secs(self.second - EPOCH)
    }

    fn count(&mut self, group: usize, second: u64) {
        let (frame, now) = (self.groups[group].frame(second), self.now());
        let bundle = self.costs.time("decode", || tailbound_codec::decode(&frame).unwrap());
        assert!(self.costs.time("count", || self.sealer.handle_bundle(now, bundle)));
    }

    fn commit(&mut self, mut draft: Draft) {
        let (server, files) =
            ("server".parse().unwrap(), Vec::from_iter(draft.files().iter().map(|it| it.0)));
        assert!(
            self.costs
                .time("follower's check", || draft.files().iter().all(|(file, it)| file.is(it)))
        );
        self.costs.1 += files.iter().map(|file| file.bytes).sum::<u64>();
        self.files.0.extend(draft.files().iter().cloned());
        draft.handle_stored(&server, &files);
        self.manifest.apply(draft.proposal(&[server]).unwrap()).unwrap();
        let garbage = self.manifest.garbage(&self.files.0.keys().copied().collect());
        garbage.iter().for_each(|file| drop(self.files.0.remove(file)));
    }

    /// A second passes, in which the `reporting` groups are on time.
    fn step(&mut self, reporting: Range<usize>) {
        self.second += 1;
        reporting.for_each(|group| self.count(group, self.second - 1));
        let life = |job: &JobId| Life { job: *job, seconds: EPOCH..u64::MAX };
        let hosts = self
            .groups
            .iter()
            .flat_map(|it| &it.hosts)
            .map(|(host, jobs)| (host, jobs.iter().map(life)));
        let now = (self.now(), self.second);
        let draft = self.costs.time("seal", || self.sealer.seal(now, hosts).unwrap());
        self.commit(draft);
        assert!(matches!(self.sealer.handle_manifest(&self.manifest), Outcome::Committed(_)));
        while let Some(chore) = self.manifest.next_chore(u64::MAX) {
            let (began, name) = (Instant::now(), format!("{chore:?}"));
            let draft =
                self.costs.time("upkeep", || chore.draft(1, &self.manifest, &self.files).unwrap());
            if name.contains("RollMinute") {
                println!("  {name} took {:.1?}", began.elapsed());
            }
            self.commit(draft);
        }
    }

    fn run(&mut self, seconds: u32, reporting: Range<usize>, what: &str) {
        (0..seconds).for_each(|_| self.step(reporting.clone()));
        self.costs.report(what, seconds);
    }

    fn check(&mut self, seconds: Range<u64>) {
        let mut tasks = BTreeMap::<JobId, u64>::new();
        let cells = self.groups.iter().flat_map(|group| &group.cells).filter(|it| it.1.tasks > 0);
        cells.for_each(|(job, cell)| *tasks.entry(*job).or_default() += cell.tasks);
        let query = WindowQuery::requests(JobId(7), seconds.clone(), 1);
        self.costs.time("one service by seconds", || {
            self.manifest.windows((&query, 0), &self.files).unwrap()
        });
        let length = seconds.end - seconds.start;
        let all = self
            .costs
            .time("all services", || self.manifest.excerpt(seconds, None, &self.files).unwrap());
        for (job, recent) in all.0 {
            let served = tasks.remove(&job).map(|tasks| (tasks * REQUESTS * length, 1.0));
            assert!(
                served.is_none_or(|it| it == (recent.series.requests().count(), recent.coverage)),
                "{job:?}"
            );
        }
        assert!(tasks.is_empty());
        self.costs.report(&format!("reading {length} s"), 1);
    }
}

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse::<usize>().ok());
    let (hosts, services) = (numbers.next().unwrap_or(50_000), numbers.next().unwrap_or(10_000));
    // The last group is one host.
    let edges =
        Vec::from_iter((0..=TOP_RELAYS).map(|at| (hosts - 1) * at / TOP_RELAYS).chain([hosts]));
    let mut random = SmallRng::seed_from_u64(1);
    let groups = Vec::from_iter(
        edges.windows(2).map(|it| Group::new(it[0]..it[1], services as u64, &mut random)),
    );
    let (manifest, files, all) = (Manifest::default(), Memory::default(), 0..groups.len());
    let sealer = Sealer::open((Mono(0), 1), &manifest, &files).unwrap();
    let mut leader =
        Leader { groups: &groups, second: EPOCH, manifest, files, sealer, costs: Costs::default() };

    println!("{hosts} hosts and {services} services, for each second of the fleet");
    (0..60).for_each(|_| leader.step(all.clone()));
    (0..60).for_each(|_| leader.step(0..TOP_RELAYS));
    leader.costs = Costs::default();
    leader.run(60, all.clone(), "steady");
    (0..20).for_each(|_| leader.step(all.clone()));
    leader.costs = Costs::default();
    (EPOCH + 60..EPOCH + 120).for_each(|second| leader.count(TOP_RELAYS, second));
    leader.run(1, 0..0, "a seal of one host's late minute");
    leader.run(9, 0..0, "no host is heard");
    for second in EPOCH + 200..EPOCH + 210 {
        all.clone().for_each(|group| leader.count(group, second));
        leader.step(all.clone());
    }
    leader.costs.report("resent after that outage, or new", 20);
    (0..70).for_each(|_| leader.step(all.clone()));
    leader.costs = Costs::default();
    leader.check(EPOCH + 60..EPOCH + 240);

    let Leader { manifest, files, mut costs, .. } = leader;
    costs.time("open", || Sealer::open((Mono(0), 2), &manifest, &files).unwrap());
    costs.1 = tailbound_codec::encode(&manifest).len() as u64;
    costs.report("a new leader, and the manifest", 1);
    assert!(costs.time("check", || manifest.files().all(|file| file.is(&files.0[&file]))));
    costs.1 = manifest.room();
    costs.report("a server with an empty disk", 290);
}
