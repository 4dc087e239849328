//! A large cell's leader, on one thread and with its files in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, rngs::SmallRng};
use tailbound_feed::{Bundle, Cell, Contributor, Vouch, WindowQuery, called};
use tailbound_history::{Draft, File, Files, Life, Manifest, Outcome, Sealer, Unreadable};
use tailbound_model::{
    HostName, Incarnation, JobId, Mono, Quantile, Target, cluster_version::LATEST,
};
use tailbound_sketch::{Recorder, Series};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const EPOCH: u64 = 1_800_000_000;
const TASKS_PER_HOST: usize = 15;
/// The services that each host's router calls.
const CALLS_PER_HOST: usize = 20;
/// Each task's, in each second.
const REQUESTS: u64 = 400;

/// Hosts that one relay merges.
pub struct Group {
    /// Each with the jobs of its tasks, and then of its calls.
    hosts: Vec<(HostName, Vec<JobId>)>,
    cells: BTreeMap<JobId, Cell>,
}

impl Group {
    pub fn new(hosts: Range<usize>, services: u64, random: &mut SmallRng) -> Self {
        // A few services have thousands of replicas, and most have under fifty.
        let mut job = || JobId(1 + (services as f64 * random.random::<f64>().powi(2)) as u64);
        let host = |at| {
            let tasks = Vec::from_iter((0..TASKS_PER_HOST).map(|_| job()));
            // Half of the services are called.
            let calls = (0..CALLS_PER_HOST).map(|_| called(JobId(job().0.next_multiple_of(2))));
            let roster = tasks.into_iter().chain(BTreeSet::from_iter(calls));
            (format!("host-{at:06}").parse().unwrap(), roster.collect())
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
            cells.insert(job, Cell { series, tasks, measured: 1000 * tasks, ..Cell::default() });
        }
        Self { hosts, cells }
    }

    /// Each delta vouches for the second before its own for a third of its tasks, by which nothing changes.
    fn bundle(&self, second: u64) -> Bundle {
        let vouch =
            |&job: &JobId| Vouch { second: second - 1, job, measured: 0, spans_measured: 0 };
        let name = |(host, jobs): &(HostName, Vec<JobId>)| Contributor {
            host: host.clone(),
            incarnation: Incarnation(xxhash_rust::xxh3::xxh3_64(host.as_str().as_bytes())),
            sequence: second - EPOCH + 1,
            kept_from: 1,
            made: second + 1,
            closes: Some((second, jobs.clone())),
            bad: Vec::new(),
            vouches: jobs[..TASKS_PER_HOST / 3].iter().map(vouch).collect(),
            holds: Some(Vec::new()),
        };
        let cells = self.cells.iter().map(|(job, cell)| ((second, *job), cell.clone())).collect();
        let contributors = self.hosts.iter().map(name).collect();
        Bundle { contributors, cells, dated: second + 1, ..Bundle::default() }
    }
}

#[derive(Default)]
pub struct Memory(pub BTreeMap<File, Bytes>);

impl Files for Memory {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        Ok(self.0[&file].slice(bytes.start as usize..bytes.end as usize))
    }
}

/// This thread's, which other work on the machine disturbs less than it does the wall's.
fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The CPU time that each step has taken, and the bytes of each kind, since the last report.
#[derive(Default)]
pub struct Costs(BTreeMap<&'static str, Duration>, BTreeMap<&'static str, u64>);

impl Costs {
    pub fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, done) = (cpu_time(), work());
        *self.0.entry(step).or_default() += cpu_time() - began;
        done
    }

    pub fn add(&mut self, kind: &'static str, bytes: u64) {
        *self.1.entry(kind).or_default() += bytes;
    }

    pub fn report(&mut self, what: &str, times: u32) {
        let Self(steps, bytes) = std::mem::take(self);
        let steps = steps.iter().map(|(step, all)| format!("{step} {:.1?}", *all / times));
        let megabytes = |all: u64| all as f64 / 1e6 / f64::from(times);
        let bytes = bytes.iter().map(|(kind, all)| format!("{kind} {:.2} MB", megabytes(*all)));
        println!("{what}: {}", Vec::from_iter(steps.chain(bytes)).join(", "));
    }
}

pub struct Leader<'a> {
    pub groups: &'a [Group],
    pub second: u64,
    pub manifest: Manifest,
    pub files: Memory,
    sealer: Sealer,
    pub costs: Costs,
    /// Whether it decodes what it counts, and keeps the history up.
    does_all: bool,
}

impl<'a> Leader<'a> {
    pub fn new(groups: &'a [Group], does_all: bool) -> Self {
        let (manifest, files, costs) = (Manifest::default(), Memory::default(), Costs::default());
        let mut sealer = Sealer::open((Mono(0), 1), &manifest, &files).unwrap();
        sealer.handle_cluster_version(LATEST);
        Self { groups, second: EPOCH, manifest, files, sealer, costs, does_all }
    }

    fn now(&self) -> Mono {
        Mono(0) + Duration::from_secs(self.second - EPOCH)
    }

    pub fn count(&mut self, group: usize, second: u64) {
        let (mut bundle, now) = (self.groups[group].bundle(second), self.now());
        if self.does_all {
            let frame = tailbound_codec::encode(&bundle);
            bundle = self.costs.time("decode", || tailbound_codec::decode(&frame).unwrap());
        }
        assert!(self.costs.time("count", || self.sealer.handle_bundle(now, bundle)));
    }

    fn commit(&mut self, mut draft: Draft) {
        let (server, files) =
            ("server".parse().unwrap(), Vec::from_iter(draft.files().iter().map(|it| it.0)));
        let check = || draft.files().iter().all(|(file, it)| file.is(it));
        assert!(!self.does_all || self.costs.time("follower's check", check));
        self.costs.add("written", files.iter().map(|file| file.bytes).sum());
        self.files.0.extend(draft.files().iter().cloned());
        draft.handle_stored(&server, &files);
        self.manifest.apply(draft.proposal(&[server]).unwrap()).unwrap();
        let garbage = self.manifest.garbage(&self.files.0.keys().copied().collect());
        garbage.iter().for_each(|file| drop(self.files.0.remove(file)));
    }

    /// A second passes, in which the `reporting` groups are on time.
    pub fn step(&mut self, reporting: Range<usize>) {
        self.second += 1;
        reporting.for_each(|group| self.count(group, self.second - 1));
        let life = |job: &JobId| Life { job: *job, seconds: EPOCH..u64::MAX };
        let hosts = self
            .groups
            .iter()
            .flat_map(|it| &it.hosts)
            .map(|(host, jobs)| (host, jobs[..TASKS_PER_HOST].iter().map(life)));
        let now = (self.now(), self.second);
        let draft = self.costs.time("seal", || self.sealer.seal(now, hosts).unwrap());
        self.commit(draft);
        self.costs.add("of which books", self.manifest.files().next().unwrap().bytes);
        let Outcome::Committed(receipts) = self.sealer.handle_manifest(&self.manifest) else {
            panic!("the seal was not committed")
        };
        let done = receipts.iter().map(|it| tailbound_codec::encode(&it.done).len() as u64);
        self.costs.add("receipts", done.sum());
        while let Some(chore) = self.manifest.next_chore(u64::MAX).filter(|_| self.does_all) {
            let draft =
                self.costs.time("upkeep", || chore.draft(1, &self.manifest, &self.files).unwrap());
            self.commit(draft);
        }
    }

    /// Another server takes over.
    pub fn fail_over(&mut self) {
        let open = || Sealer::open((self.now(), 1), &self.manifest, &self.files).unwrap();
        let mut costs = Costs::default();
        self.sealer = costs.time("open", open);
        self.sealer.handle_cluster_version(LATEST);
        costs.add("the manifest", tailbound_codec::encode(&self.manifest).len() as u64);
        costs.report("a new leader", 1);
    }

    /// Every service must have all of its requests in these `seconds`, and say so.
    pub fn check(&mut self, seconds: Range<u64>) {
        self.costs = Costs::default();
        let mut tasks = BTreeMap::<JobId, u64>::new();
        let cells = self.groups.iter().flat_map(|group| &group.cells);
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
