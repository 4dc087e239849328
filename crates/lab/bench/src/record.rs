//! What one machine saw of one run. Times are in seconds from the start of scoring.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::trial::{Role, Run};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub run: Run,
    pub role: Role,
    pub cpus: usize,
    pub watched: Watched,
    pub seen: Seen,
}

/// What only some roles see.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// For each kind of batch work.
    pub references: Vec<Reference>,
    pub attempts: Vec<Attempt>,
    pub services: Vec<Served>,
    pub silences: Vec<Silence>,
    pub refusals: Vec<String>,
    /// Tailbound's decisions about batch jobs and hosts.
    pub events: Vec<Event>,
    /// When a host started its agent, or the first client began to submit the services.
    pub began: Option<f64>,
    /// When each of a block's services first had its declared replicas, under Tailbound.
    pub ready: Vec<Option<f64>>,
}

/// Where a machine's CPU time went.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Watched {
    pub seconds: Vec<Vital>,
    pub tasks: Vec<Spent>,
    /// The CPU seconds of the policy's own processes and of the benchmark, by name.
    pub processes: BTreeMap<String, f64>,
}

/// One scored second of a machine, in CPU seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vital {
    /// It includes the next five.
    pub busy: f64,
    pub services: f64,
    pub batch: f64,
    /// Tailbound's processes, or a rival's proxies.
    pub own: f64,
    pub benchmark: f64,
    /// The kernel also charges these to whatever they interrupt.
    pub interrupts: f64,
    /// Idle, while a batch task that had a limit was not running.
    pub throttled: f64,
    /// Otherwise idle, while some process waited for the disk.
    pub disk: f64,
    /// Otherwise idle.
    pub vacant: f64,
    pub stolen: f64,
}

impl Vital {
    /// To the millisecond, which keeps records short.
    pub fn rounded(mut self) -> Self {
        let Self { busy, services, batch, own, benchmark, .. } = &mut self;
        let working = [busy, services, batch, own, benchmark];
        working.into_iter().for_each(round);
        let Self { interrupts, throttled, disk, vacant, stolen, .. } = &mut self;
        [interrupts, throttled, disk, vacant, stolen].into_iter().for_each(round);
        self
    }
}

fn round(seconds: &mut f64) {
    *seconds = (*seconds * 1e3).round() / 1e3;
}

/// What one attempt at a batch task got, in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spent {
    /// Its job and index.
    pub task: Option<(String, usize)>,
    pub cpu: f64,
    /// Its part of [`Vital::throttled`].
    pub throttled: f64,
}

/// A unit of work on a host that runs nothing else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub result: String,
}

/// One start of a batch task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub job: String,
    pub index: usize,
    pub start: f64,
    /// When its latest unit was done.
    pub last: f64,
    pub units: u32,
    /// What its units gave, each once.
    pub results: Vec<String>,
}

/// One service of one block, as its client saw it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Served {
    pub service: usize,
    pub seconds: Vec<Second>,
    /// Over all the scored requests.
    pub p50_us: u64,
    pub p99_us: u64,
    /// How many were ready, on average.
    pub replicas: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub count: u64,
    /// Slow or failed, for each slack.
    pub late: Vec<u64>,
    pub failed: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    /// The longest that the client itself was late with a request.
    pub lag_us: u64,
}

/// A time in which a client heard nothing from a machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Silence {
    pub of: Role,
    pub from: f64,
    pub until: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    pub at: f64,
    pub kind: String,
    pub job: String,
    pub host: String,
    pub reason: String,
}

/// All the records of one part's run.
pub(crate) struct Gathered {
    pub run: Run,
    pub records: Vec<Record>,
}

/// The runs in a folder and beneath it, oldest first.
pub(crate) fn gather(folder: &Path) -> Result<Vec<Gathered>> {
    let (mut runs, mut paths) = (BTreeMap::new(), vec![folder.to_owned()]);
    while let Some(path) = paths.pop() {
        let reading = || format!("reading {}", path.display());
        if path.is_dir() || path == folder {
            for entry in fs::read_dir(&path).with_context(reading)? {
                paths.push(entry?.path());
            }
        } else if path.extension().is_some_and(|ending| ending == "json") {
            let record: Record = serde_json::from_slice(&fs::read(&path)?).with_context(reading)?;
            let run = record.run.clone();
            let Gathered { records, .. } =
                runs.entry((run.start, run.position)).or_insert(Gathered { run, records: vec![] });
            records.retain(|known| known.role != record.role);
            records.push(record);
        }
    }
    Ok(runs.into_values().collect())
}

impl Gathered {
    pub fn hosts(&self) -> impl Iterator<Item = &Record> + Clone {
        self.records.iter().filter(|record| matches!(record.role, Role::Host(_)))
    }

    pub fn clients(&self) -> impl Iterator<Item = &Record> + Clone {
        self.records.iter().filter(|record| matches!(record.role, Role::Client(_)))
    }

    pub fn all<'a, T: 'a>(
        &'a self,
        list: fn(&Seen) -> &Vec<T>,
    ) -> impl Iterator<Item = &'a T> + Clone {
        self.records.iter().flat_map(move |record| list(&record.seen))
    }

    /// One service, in each block.
    pub fn served(&self, service: usize) -> impl Iterator<Item = &Served> + Clone {
        self.all(|seen| &seen.services).filter(move |served| served.service == service)
    }
}
