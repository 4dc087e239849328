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
    pub vitals: Vec<Vital>,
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
}

/// One scored second of a machine, in hundredths of a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vital {
    pub busy: u64,
    pub stolen: u64,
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
