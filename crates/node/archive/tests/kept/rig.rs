//! One server's history and its disk in simulated time, fed by hosts that keep what is not stored.

use std::{collections::BTreeMap, ops::Range, path::PathBuf, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::*;
use tailbound_model::*;
use tailbound_sketch::{Recorder, Series};

/// A whole hour.
pub const EPOCH: u64 = 1_800_000_000;
pub const HOSTS: usize = 2;
pub const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };

/// What one host serves of one job in a second: 100 requests, of which 10 fail in each hour's first 3 s.
pub fn served(second: u64) -> Series {
    let (mut recorder, failed) = (Recorder::new(&[TARGET]), if second % 3600 < 3 { 10 } else { 0 });
    recorder.record_many(Duration::from_millis(2), false, 100 - failed);
    recorder.record_many(Duration::from_millis(1), true, failed);
    Series::of_spans(recorder.summary())
}

fn host_name(host: usize) -> HostName {
    format!("host-{host}").parse().unwrap()
}

pub struct Rig {
    pub now: u64,
    /// How far the server's clock is ahead of the hosts'.
    pub server_ahead: i64,
    pub history: History,
    pub archive: Archive,
    pub jobs: u64,
    /// Of each job on each host.
    pub replicas: u64,
    pub serve: Box<dyn FnMut(u64, u64) -> Series>,
    /// Hosts that make deltas but cannot send them.
    pub cut_off: Vec<usize>,
    pub writes: bool,
    pub folder: tempfile::TempDir,
    max_bytes: u64,
    sequence: u64,
    /// Each host's deltas by sequence, with whether this start of the server has been sent them.
    kept: [BTreeMap<u64, (Bundle, bool)>; HOSTS],
}

impl Rig {
    pub fn new(jobs: u64, max_bytes: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self {
            now: EPOCH,
            server_ahead: 0,
            history: History::resume(Incarnation(0), EPOCH, None),
            archive: Archive::new(folder.path(), max_bytes),
            jobs,
            replicas: 1,
            serve: Box::new(|second, _| served(second)),
            cut_off: Vec::new(),
            writes: true,
            folder,
            max_bytes,
            sequence: 0,
            kept: Default::default(),
        }
    }

    pub fn file(&self) -> PathBuf {
        self.folder.path().join("history.redb")
    }

    fn server_now(&self) -> u64 {
        self.now.saturating_add_signed(self.server_ahead)
    }

    /// As after kill -9: only the disk remains.
    pub fn restart(&mut self) {
        self.archive = Archive::new(self.folder.path(), self.max_bytes);
        self.history = History::resume(
            Incarnation(self.now),
            self.server_now(),
            self.archive.load().ok().flatten(),
        );
        self.kept.iter_mut().flat_map(BTreeMap::values_mut).for_each(|(_, sent)| *sent = false);
    }

    fn delta(&mut self, host: usize) -> Bundle {
        let (second, jobs) = (self.now, (1..=self.jobs).map(JobId));
        let tasks = self.replicas;
        let mut cell = |job: JobId| {
            let series = (self.serve)(second, job.0);
            let measured = 1000 * tasks;
            Cell { series, tasks, measured, spans_measured: measured, ..Cell::default() }
        };
        let mut cells: BTreeMap<_, _> =
            jobs.clone().map(|job| ((second, job), cell(job))).collect();
        let attempts = Attempts::one(host == 0, Duration::from_secs(1));
        cells.insert((second, ALL_BATCH), Cell { attempts, ..Cell::default() });
        let name = Contributor {
            host: host_name(host),
            incarnation: Incarnation(1),
            sequence: self.sequence,
            kept_from: 1,
            made: second,
            closes: Some((second, Vec::from_iter(jobs).repeat(tasks as usize))),
            bad: Vec::new(),
            vouches: Vec::new(),
        };
        Bundle { contributors: vec![name], cells, dated: second, ..Bundle::default() }
    }

    /// Time passes for the hosts alone.
    pub fn stay_down(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.sequence += 1;
            for host in 0..HOSTS {
                let delta = self.delta(host);
                self.kept[host].insert(self.sequence, (delta, false));
            }
            self.now += 1;
        }
    }

    pub fn run(&mut self, seconds: u64) {
        let names: Vec<JobKey> =
            (1..=self.jobs).map(|job| format!("job-{job}").parse().unwrap()).collect();
        let hosts: Vec<_> = (0..HOSTS).map(host_name).collect();
        let promise = Promise { targets: vec![TARGET], rate: 200 };
        for _ in 0..seconds {
            self.stay_down(1);
            let now = self.server_now();
            self.history.handle_services(
                now,
                (1..).map(JobId).zip(&names).map(|(job, name)| (job, name, &promise)),
            );
            for host in (0..HOSTS).filter(|host| !self.cut_off.contains(host)) {
                let (kept, mut stored_through) = (&mut self.kept[host], 0);
                let kept_from = *kept.keys().next().unwrap();
                for (delta, sent) in kept.values_mut().filter(|(_, sent)| !*sent) {
                    delta.contributors[0].kept_from = kept_from;
                    for receipt in self.history.handle_bundle(now, delta.clone()) {
                        let Down::Host(_, _, ToHost::Receipt { stored, .. }) = receipt else {
                            panic!()
                        };
                        (stored_through, *sent) = (stored, true);
                    }
                }
                kept.retain(|sequence, _| *sequence > stored_through);
            }
            let ledger = hosts.iter().map(|host| (host, (1..=self.jobs).map(JobId)));
            self.history.handle_ledger(now, ledger);
            self.history.poll(now);
            if self.writes && self.now.is_multiple_of(20) {
                self.write();
            }
        }
    }

    pub fn write(&mut self) {
        let checkpoint = self.history.checkpoint();
        self.archive.write(&checkpoint).unwrap();
        self.history.handle_written(checkpoint.header);
    }

    pub fn windows(&self, job: u64, range: Range<u64>, step: u64) -> Vec<Window> {
        let reading = self.history.read(self.now, range.clone(), Some(JobId(job)));
        reading.windows(&WindowQuery::requests(JobId(job), range, step), &self.archive.view())
    }

    pub fn account(&self, range: Range<u64>) -> Account {
        self.account_of(range, None)
    }

    pub fn account_of(&self, range: Range<u64>, only: Option<&JobKey>) -> Account {
        let reading = self.history.read(self.now, range.clone(), None);
        reading.account(range, only, &BTreeMap::new(), &self.archive.view())
    }
}
