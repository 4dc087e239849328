use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::format3::model::{JobId, JobName, TaskState, UnixMillis};
use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Conflict, Finished, HostId, Job, Ledger, Steady, history::Chains};
pub const RECORD_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
pub const MAX_RECORDS: usize = 250_000;
const MAX_BYTES: usize = 512 << 20;
const FAILURES_LISTED: usize = 16;
const TASKS_LISTED: usize = 64;

const ENCODED: &str = "a record holds what `archive` wrote";
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub ended: Option<UnixMillis>,
    pub hosts: Vec<HostId>,
    failed: Vec<u64>,
    failures: Vec<Finished>,
}

impl Run {
    fn has_failed(&self, index: u32) -> bool {
        self.failed.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }
}

impl Job {
    pub(crate) fn note_failed(&mut self, index: u32) {
        let (failed, word) = (&mut Arc::make_mut(&mut self.run).failed, index as usize / 64);
        failed.resize(failed.len().max(word + 1), 0);
        failed[word] |= 1 << (index % 64);
    }
    pub(crate) fn note_finished(&mut self, task: &Finished) {
        if let Err(at) = self.run.hosts.binary_search(&task.host) {
            Arc::make_mut(&mut self.run).hosts.insert(at, task.host);
        }
        if task.state == TaskState::Failed
            && self.run.has_failed(task.index)
            && self.run.failures.len() < FAILURES_LISTED
        {
            Arc::make_mut(&mut self.run).failures.push(task.clone());
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    job: Job,
    tasks: Vec<Finished>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Records {
    by_name: OrdMap<JobName, (u64, Bytes)>,
    by_age: OrdMap<u64, (Steady, JobName)>,
    written: u64,
    bytes: usize,
}

impl Records {
    fn read(&self, name: &str) -> Option<Record> {
        Some(postcard::from_bytes(&self.by_name.get(name)?.1).expect(ENCODED))
    }

    fn write(&mut self, now: Steady, record: &Record) {
        let encoded = postcard::to_stdvec(record).expect("a record can be encoded");
        let name = record.job.name();
        self.remove(name);
        self.written += 1;
        self.bytes += encoded.len();
        self.by_age.insert(self.written, (now, name.clone()));
        self.by_name.insert(name.clone(), (self.written, Bytes::copy_from_slice(&encoded)));
    }

    pub(crate) fn remove(&mut self, name: &JobName) {
        // Checked first, because even an idle write copies a path of the shared tree.
        if self.by_name.contains_key(name)
            && let Some((number, encoded)) = self.by_name.remove(name)
        {
            self.by_age.remove(&number);
            self.bytes -= encoded.len();
        }
    }

    pub(crate) fn expire(&mut self, now: Steady) {
        while let Some((_, (at, name))) = self.by_age.get_min()
            && (now.since(*at) > RECORD_RETENTION
                || self.by_name.len() > MAX_RECORDS
                || self.bytes > MAX_BYTES)
        {
            self.remove(&name.clone());
        }
    }
}

impl Ledger {
    pub(crate) fn archive(&mut self, id: JobId) {
        let job = &*self.jobs[&id];
        let tasks = self.records.read(job.name().as_str()).map_or_else(
            || {
                let failures = &job.run.failures;
                let others =
                    self.finished_of(job).filter(|task| failures.iter().all(|it| it.id != task.id));
                others.take(TASKS_LISTED - failures.len()).cloned().collect()
            },
            |earlier| earlier.tasks,
        );
        let finished = if self.replays_format_2 { Chains::default() } else { job.finished.clone() };
        let job = Job { stable: None, templates: BTreeMap::new(), finished, ..job.clone() };
        self.records.write(self.stamp.steady, &Record { job, tasks });
    }
    pub(crate) fn revive(&mut self, name: &str) -> Result<(), Conflict> {
        if self.job_ids.contains_key(name) {
            return Ok(());
        }
        let (record, now) = (self.records.read(name).ok_or(Conflict::Job)?, self.stamp.steady);
        self.records.write(now, &record);
        let Record { mut job, mut tasks } = record;
        job.templates.insert(job.current.revision, job.spec().template.clone());
        job.ended = Some(now);
        tasks.extend_from_slice(&job.run.failures);
        tasks.sort_unstable_by_key(|task| (task.at, task.id));
        tasks.retain(|task| !self.history.has(&job.finished, task.id));
        for task in tasks {
            self.history.push(Finished { at: now, back: 0, ..task }, &mut job.finished);
        }
        self.hold_user(job.name());
        self.spec_bytes += job.spec_bytes();
        self.ended.push_back((now, job.id));
        self.job_ids.insert(job.name().clone(), job.id);
        self.jobs.insert(job.id, Arc::new(job));
        Ok(())
    }
    pub(crate) fn begin_records(&mut self) {
        for before in self.jobs.clone().values() {
            let mut job = Job::clone(before);
            let mut seen = std::collections::BTreeSet::new();
            seen.extend(self.tasks_of(before).map(|(task, _)| task.index));
            let mut uncounted = before.failed;
            for task in self.finished_of(before).filter(|task| task.at >= before.declared) {
                if seen.insert(task.index) && task.state == TaskState::Failed && uncounted > 0 {
                    uncounted -= 1;
                    job.note_failed(task.index);
                }
                job.note_finished(task);
            }
            let ago = job.ended.map(|at| self.stamp.steady.since(at).as_millis() as u64);
            Arc::make_mut(&mut job.run).ended =
                ago.map(|ago| UnixMillis(self.stamp.wall.0.saturating_sub(ago)));
            self.jobs.insert(job.id, Arc::new(job));
            if ago.is_some() {
                self.archive(before.id);
            }
        }
    }
}

impl Records {
    /// Each record with its time, oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Steady, impl Serialize)> {
        self.by_age.values().map(|(at, name)| (*at, self.read(name.as_str()).expect(ENCODED)))
    }
}
