//! What is kept of a job after it has ended.
//!
//! An ended job stays among the others for ten minutes, and its record for a week. A batch job that
//! succeeded keeps a brief record after that, so that its file is not run again. A record is the job
//! itself, encoded, with a few of its tasks. Whoever names a job that has only a record *revives* it,
//! and then treats it like one that has just ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{
    JobId, JobKey, JobSpec, RunState, SecretKey, TaskId, TaskState, Template, UnixMillis,
};
use tailbound_wire::UserNumber;

use crate::{Conflict, Finished, HostId, Job, Ledger, Steady};

/// How long the record of an ended job is kept, unless there are too many.
pub const RECORD_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// The most that are kept. The oldest make way.
pub const MAX_RECORDS: usize = 250_000;
/// Room for that many with 2 KiB each, ten times the usual.
const MAX_BYTES: usize = 512 << 20;
/// Looking for followed records visits every service, so it is done once for this many that make way.
const RENEWAL: u64 = 4096;
/// The failed tasks that a record lists with their reasons. It has the indexes of all.
const FAILURES_LISTED: usize = 16;
/// The tasks that it lists in all.
const TASKS_LISTED: usize = 64;

/// How a job has fared since it last had nothing to do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// When it ran out of tasks for good.
    pub ended: Option<UnixMillis>,
    /// The hosts on which its tasks ended, in order of id.
    pub hosts: Vec<HostId>,
    /// A bit for each index that failed with no retry left.
    failed: Vec<u64>,
    /// The first few of those.
    failures: Vec<Finished>,
    /// Tasks with lower ids are of earlier runs.
    pub first_task: Option<TaskId>,
    /// Whether a run was skipped.
    #[serde(default)]
    pub(crate) skipped: bool,
}

impl Run {
    /// The indexes that failed with no retry left, as in `1,4-7`.
    pub fn failed_ranges(&self) -> String {
        let indexes: Vec<_> =
            (0..self.failed.len() as u32 * 64).filter(|at| self.has_failed(*at)).collect();
        let ranges = indexes.chunk_by(|a, b| a + 1 == *b).map(|range| match range {
            [first, .., last] => format!("{first}-{last}"),
            _ => range[0].to_string(),
        });
        ranges.collect::<Vec<_>>().join(",")
    }

    /// The first few tasks that did so.
    pub fn failures(&self) -> &[Finished] {
        &self.failures
    }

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

    /// A run is shared with readers and may be large, so it is copied only for what is new.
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

/// An ended job, as it is kept.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Without a second copy of its templates.
    job: Job,
    /// Those besides its run's failures.
    tasks: Vec<Finished>,
    /// Absent if the job's user did not come from the counter.
    #[serde(default)]
    user: Option<UserNumber>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Records {
    by_name: OrdMap<JobKey, (u64, Bytes)>,
    /// Under the numbers in `by_name`.
    by_age: OrdMap<u64, (Steady, JobKey)>,
    written: u64,
    bytes: usize,
    /// Those up to this number are over a week old, and brief.
    #[serde(default)]
    aged: u64,
    /// No service or schedule followed any record up to this number, when that was last looked at.
    #[serde(default)]
    renewed: u64,
}

impl Records {
    /// One that does not decode is as if it had expired. Every server would stop on it otherwise.
    fn read(&self, name: &str) -> Option<Record> {
        tailbound_codec::decode(&self.by_name.get(name)?.1).ok()
    }

    pub(crate) fn write(&mut self, now: Steady, record: &Record) {
        let encoded = tailbound_codec::encode(record);
        let name = record.job.name();
        self.remove(name);
        self.written += 1;
        self.bytes += encoded.len();
        self.by_age.insert(self.written, (now, name.clone()));
        self.by_name.insert(name.clone(), (self.written, Bytes::copy_from_slice(&encoded)));
    }

    /// The team's records, without those in which `text` is nowhere.
    fn with(&self, team: &str, text: &str) -> impl Iterator<Item = Record> {
        let finder = memchr::memmem::Finder::new(text);
        let found = self.by_name.iter().filter(move |(name, (_, encoded))| {
            name.team() == team && finder.find(encoded).is_some()
        });
        found.filter_map(|(name, _)| self.read(name.as_str()))
    }

    /// Changes a record, which expires when it would have.
    fn rewrite(&mut self, record: &Record) {
        if let Some((_, encoded)) = self.by_name.get_mut(record.job.name()) {
            self.bytes -= encoded.len();
            *encoded = Bytes::copy_from_slice(&tailbound_codec::encode(record));
            self.bytes += encoded.len();
        }
    }

    pub(crate) fn remove(&mut self, name: &JobKey) {
        // Checked first, because even an idle write copies a path of the shared tree.
        if self.by_name.contains_key(name)
            && let Some((number, encoded)) = self.by_name.remove(name)
        {
            self.by_age.remove(&number);
            self.bytes -= encoded.len();
        }
    }

    pub(crate) fn remove_team(&mut self, team: &str) {
        let names = self.by_name.keys().filter(|name| name.team() == team);
        Vec::from_iter(names.cloned()).iter().for_each(|name| self.remove(name));
    }

    fn is_over_limits(&self) -> bool {
        self.by_name.len() > MAX_RECORDS || self.bytes > MAX_BYTES
    }

    /// Makes a record the last to make way.
    fn renew(&mut self, name: &JobKey) {
        if let Some((number, _)) = self.by_name.get_mut(name)
            && let Some(entry) = self.by_age.remove(number)
        {
            self.written += 1;
            *number = self.written;
            self.by_age.insert(self.written, entry);
        }
    }
}

impl Record {
    /// What is kept after a week, if the job's file has succeeded and applying it must not run it again.
    fn brief(self) -> Option<Self> {
        let Self { job, user, .. } = self;
        let runs = job.runs();
        let last = runs.iter().rfind(|run| !run.is_apart).or(runs.last());
        let has_succeeded = last.is_some_and(|run| run.state == RunState::Succeeded);
        (has_succeeded && !job.stopped).then(|| {
            let run =
                Arc::new(Run { hosts: Vec::new(), failures: Vec::new(), ..Run::clone(&job.run) });
            Self { job: Job { good: Vec::new(), run, ..job }, tasks: Vec::new(), user }
        })
    }
}

impl Ledger {
    pub(crate) fn expire_records(&mut self, now: Steady) {
        let keeps_successes = self.cluster_version() >= 4;
        while let Some((&number, (at, name))) =
            self.records.by_age.range(self.records.aged + 1..).next()
            && now.since(*at) > RECORD_RETENTION
        {
            let name = name.clone();
            let record = keeps_successes.then(|| self.records.read(name.as_str())).flatten();
            match record.and_then(Record::brief) {
                Some(brief) => {
                    self.records.rewrite(&brief);
                    self.records.aged = number;
                }
                None => self.records.remove(&name),
            }
        }
        let Some(&(oldest, _)) = self.records.by_age.get_min() else { return };
        let last_to_go = oldest + self.records.by_name.len().saturating_sub(MAX_RECORDS) as u64;
        if keeps_successes && self.records.is_over_limits() && last_to_go > self.records.renewed {
            self.records.renewed = last_to_go + RENEWAL;
            self.renew_followed_records();
        }
        while self.records.is_over_limits()
            && let Some((_, (_, name))) = self.records.by_age.get_min()
        {
            self.records.remove(&name.clone());
        }
    }

    /// Keeps a flood of other jobs from pushing out a migration's record.
    fn renew_followed_records(&mut self) {
        let mut names = Vec::new();
        for job in self.tended.iter().chain(&self.pending).map(|id| &self.jobs[id]) {
            let specs = [job.spec()].into_iter().chain(job.waiting().map(|it| &*it.spec));
            names.extend(specs.flat_map(JobSpec::predecessors));
        }
        let mut seen = BTreeSet::new();
        while let Some(name) = names.pop() {
            if seen.insert(name.clone()) {
                let earlier = self.with_job(&name, |job| Vec::from_iter(job.spec().predecessors()));
                names.extend(earlier.unwrap_or_default());
                self.records.renew(&name);
            }
        }
    }

    /// How many records are kept.
    pub fn record_count(&self) -> usize {
        self.records.by_name.len()
    }

    /// Their encoded size, as counted against the limit.
    pub fn record_bytes(&self) -> usize {
        self.records.bytes
    }

    /// Whether a record is all that is left of the job with this name.
    pub fn has_only_record(&self, name: &str) -> bool {
        !self.job_ids.contains_key(name) && self.records.read(name).is_some()
    }

    pub(crate) fn recorded(&self, name: &JobKey) -> Option<Job> {
        Some(self.records.read(name.as_str())?.job)
    }

    pub(crate) fn recorded_user(&self, name: &JobKey) -> Option<Option<UserNumber>> {
        Some(self.records.read(name.as_str())?.user)
    }

    /// A copy in which the job with this name is revived, if it has only a record.
    pub fn revived(&self, name: &str) -> Option<Self> {
        let mut copy = self.has_only_record(name).then(|| self.clone())?;
        copy.revive(name).ok().map(|()| copy)
    }

    /// The `wanted` jobs that have only a record and whose names sort after `name`, in that order.
    pub fn recorded_after<'a>(
        &'a self,
        name: &'a str,
        wanted: impl Fn(&JobKey) -> bool + 'a,
    ) -> impl Iterator<Item = Job> + 'a {
        let names = self.records.by_name.range::<_, str>((Bound::Excluded(name), Bound::Unbounded));
        let gone = names.filter(move |(name, _)| wanted(name) && !self.job_ids.contains_key(*name));
        gone.filter_map(|(name, _)| Some(self.records.read(name.as_str())?.job))
    }

    /// The team's jobs that have only a record, without those in which `text` is nowhere.
    pub(crate) fn recorded_with(&self, team: &str, text: &str) -> impl Iterator<Item = Job> {
        let jobs = self.records.with(team, text).map(|record| record.job);
        jobs.filter(|job| !self.job_ids.contains_key(job.name()))
    }

    /// Has the team's ended jobs, and their records, forget each good version that `uses` a deleted secret.
    pub(crate) fn forget_versions_of_ended_jobs(
        &mut self,
        secret: &SecretKey,
        uses: impl Fn(&Template) -> bool,
    ) {
        let used = |job: &Job| job.good.iter().any(|it| uses(&it.spec.template));
        let ended = self
            .jobs
            .values()
            .filter(|job| job.ended.is_some() && job.name().team() == secret.team() && used(job));
        for id in Vec::from_iter(ended.map(|job| job.id)) {
            self.forget_versions_through(id, &uses);
        }
        let records = self.records.with(secret.team(), secret.name());
        for mut record in Vec::from_iter(records.filter(|it| used(&it.job))) {
            record.job.forget_versions_through(&uses);
            self.records.rewrite(&record);
        }
    }

    /// Writes the record of a job that has ended, or has been stopped since.
    pub(crate) fn archive(&mut self, id: JobId) {
        let job = &*self.jobs[&id];
        let tasks = self.records.read(job.name().as_str()).map_or_else(
            || {
                let failures = &job.run.failures;
                let others =
                    self.finished_of(job).filter(|task| failures.iter().all(|it| it.id != task.id));
                others.take(TASKS_LISTED - failures.len()).collect()
            },
            |earlier| earlier.tasks,
        );
        let (runs, notes, can_roll_back) = match self.cluster_version() {
            1 => (crate::pipeline::RUNS_IN_A_RECORD, 1, false),
            _ => (job.runs.len(), job.notes.len(), !job.stopped),
        };
        let job = Job {
            good: if can_roll_back { job.good.clone() } else { Vec::new() },
            templates: BTreeMap::new(),
            past_runs: Arc::default(),
            emptied: Steady::default(),
            blocked_at: Steady::default(),
            queued_since: Steady::default(),
            scheduled: UnixMillis(0),
            modified_index: 0,
            mishaps: Arc::default(),
            notes: job.notes[job.notes.len().saturating_sub(notes)..].into(),
            runs: job.runs[job.runs.len().saturating_sub(runs)..].into(),
            ..job.clone()
        };
        let user = self.counted_user(job.name());
        self.records.write(self.stamp.steady, &Record { job, tasks, user });
    }

    /// Puts a job back for another ten minutes. Its record's week begins again, so a file that keeps
    /// being applied is never run a second time.
    pub(crate) fn revive(&mut self, name: &str) -> Result<(), Conflict> {
        if self.job_ids.contains_key(name) {
            return Ok(());
        }
        let (record, now) = (self.records.read(name).ok_or(Conflict::Job)?, self.stamp.steady);
        self.records.write(now, &record);
        let Record { mut job, mut tasks, .. } = record;
        job.ended = Some(now);
        if !job.good.is_empty() {
            let releases = job.good.iter().chain([job.file(), &job.current]);
            job.templates = releases.map(|it| (it.revision, it.spec.template.clone())).collect();
        }
        tasks.extend_from_slice(&job.run.failures);
        tasks.sort_unstable_by_key(|task| (task.at, task.id));
        tasks.retain(|task| !self.history.has(&job.finished, task.id));
        for task in tasks {
            self.history.push(Finished { at: now, back: 0, ..task }, &mut job.finished);
        }
        self.hold_user(job.name(), false);
        self.spec_bytes += job.spec_bytes();
        self.ended.push_back((now, job.id));
        self.job_ids.insert(job.name().clone(), job.id);
        self.jobs.insert(job.id, Arc::new(job));
        Ok(())
    }
}

#[test]
fn a_record_that_does_not_decode_is_as_if_it_had_expired() {
    let (mut ledger, name): (_, JobKey) = (Ledger::default(), "web".parse().unwrap());
    ledger.records.by_name.insert(name.clone(), (1, Bytes::from_static(b"\xff web")));
    assert!(!ledger.has_only_record("web") && ledger.revived("web").is_none());
    assert_eq!(ledger.recorded_after("", |_| true).count(), 0);
    assert_eq!(ledger.recorded_with(name.team(), "web").count(), 0);
}
