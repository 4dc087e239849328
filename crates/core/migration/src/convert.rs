//! Where today's types differ from those of format 3. There is one function for each type.
//!
//! A function gets the old value as a tree of named fields (`format3` has the types), and leaves it in
//! the shape of today's type. Every server must reach the same result.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{HostId, Outgoing, Reason, Replacement, Stage, Steady};
use tailbound_model::{JobId, TaskId};

use crate::tree::{Edit, Value};

/// `Ledger`, without its events, keys and records. Format 3 stored it as a pair.
pub fn ledger(pair: &mut Value) {
    let [mut ledger, mut added] =
        <[Value; 2]>::try_from(std::mem::take(pair.as_array_mut().expect("it is a pair")))
            .expect("it is a pair");
    fold_into_jobs(ledger.field("jobs"), &mut added);
    let mut volume_notes = added.remove("volumes");
    crate::volumes::fold_notes(&mut ledger, &volume_notes.read());
    for name in ["credentials", "users", "vouched", "event_numbers", "bystanders", "progress"] {
        ledger.set(name, added.remove(name));
    }
    ledger.set("spec_bytes", 0);
    let last_task = ledger.field("last_task").clone();
    ledger.set("last_task_of_format_3", last_task);

    count_strays(&mut ledger, &mut volume_notes);
    ledger.field("hosts").items().into_iter().for_each(host);
    ledger.field("jobs").items().into_iter().for_each(job);
    fold_into_versions(&mut ledger);
    for track in ledger.field("progress").field("tracks").items() {
        track.remove("reporter");
    }
    ledger.field("access").field("tokens").items().into_iter().for_each(token);
    drains_into_replacements(ledger.field("progress"));
    *pair = ledger;
}

/// Format 3 had no teams. Its admins manage the cell, and its other tokens are of the default team.
fn token(token: &mut Value) {
    let is_admin = token.field("role").as_text() == Some("Admin");
    token.set("team", (!is_admin).then_some(tailbound_model::DEFAULT_TEAM));
}

/// Format 3 kept the places that drains waited for, without their tasks.
fn drains_into_replacements(progress: &mut Value) {
    let owed: Vec<(JobId, u32, HostId)> = progress.remove("owed").read();
    let (reason, stage) = (Reason::Draining, Stage::Vacated);
    let replacement = Replacement { reason, stage, since: Steady(0), holds_drain: true };
    let outgoing =
        |(job, index, host)| (Outgoing { job, index, host, task: TaskId(0) }, replacement);
    progress.set("replacements", BTreeMap::from_iter(owed.into_iter().map(outgoing)));
}

/// Format 3 kept these fields of a job in tables beside the jobs.
fn fold_into_jobs(jobs: &mut Value, added: &mut Value) {
    let mut runs = added.remove("runs");
    let mut tables: [(&str, BTreeMap<u64, Value>); 3] = [
        ("past_runs", runs.remove("past").read()),
        ("emptied", runs.remove("emptied").read()),
        ("mishaps", added.remove("mishaps").read()),
    ];
    let cut: BTreeSet<u64> = added.remove("cut_runs").read();
    for job in jobs.items() {
        let id = job.field("id").read();
        job.set("run_cut_short", cut.contains(&id));
        for (name, table) in &mut tables {
            table.remove(&id).into_iter().for_each(|value| job.set(name, value));
        }
    }
}

/// Format 3 only noted which hosts were stopping a task that the servers did not know.
fn count_strays(ledger: &mut Value, volume_notes: &mut Value) {
    let stopping: BTreeSet<u64> = volume_notes.remove("stopping_forgotten").read();
    let under = ledger.field("version").clone();
    for host in ledger.field("hosts").items() {
        let count = u32::from(stopping.contains(&host.field("id").read())).into();
        host.set("strays", BTreeMap::from([("under", under.clone()), ("count", count)]));
    }
}

/// Format 3 kept the versions' hidden `max_replicas` beside the jobs, and the version before a program
/// that was scaled or restarted just after its rollout.
fn fold_into_versions(ledger: &mut Value) {
    let mut progress = ledger.remove("progress");
    let mut fallbacks: BTreeMap<u64, (Value, Value)> = progress.remove("fallbacks").read();
    let mut courses: BTreeMap<u64, Value> = progress.remove("courses").read();
    let mut ceilings = BTreeMap::new();
    for (id, course) in &mut courses {
        ceilings.insert(*id, ["ceiling", "stable_ceiling"].map(|name| course.remove(name)));
        course.set("prolonged", fallbacks.get(id).map(|(_, since)| since));
    }
    for job in ledger.field("jobs").items() {
        let id = job.field("id").read();
        if let Some([ceiling, stable_ceiling]) = ceilings.remove(&id) {
            job.field("current").set("ceiling", ceiling);
            job.field("good").items().into_iter().for_each(|it| it.set("ceiling", &stable_ceiling));
        }
        if let Some((mut earlier, _)) = fallbacks.remove(&id) {
            release(&mut earlier);
            job.field("good").as_array_mut().expect("it is a list").insert(0, earlier);
        }
    }
    progress.set("courses", courses);
    ledger.set("progress", progress);
}

/// `Host`.
fn host(host: &mut Value) {
    host.field("tasks").items().into_iter().for_each(task);
}

/// `Task`.
fn task(_task: &mut Value) {}

/// `Job`, in the ledger or in the record of an ended job.
fn job(job: &mut Value) {
    release(job.field("current"));
    let mut stable = job.remove("stable");
    job.set("good", Vec::from_iter(stable.some()));
    job.field("good").items().into_iter().for_each(release);
    job.field("templates").items().into_iter().for_each(template);
}

/// `Release`.
fn release(release: &mut Value) {
    job_spec(release.field("spec"));
}

/// `JobSpec`. It may also be of format 1, which lacks some fields.
pub fn job_spec(spec: &mut Value) {
    template(spec.field("template"));
}

/// `Template`. It may also be of format 1, which lacks some fields.
fn template(_template: &mut Value) {}

/// The `Record` of an ended job.
pub fn job_record(record: &mut Value) {
    job(record.field("job"));
}

/// `Event`.
pub fn event(_event: &mut Value) {}

/// The `Outcome` that an idempotency key stands for.
pub fn outcome(_outcome: &mut Value) {}

/// The agent's `Record` of a task. It may also be of format 1 or 2, which lack some fields.
pub fn task_record(record: &mut Value) {
    let assignment = record.field("memo").field("assignment");
    template(assignment.field("template"));
    if assignment.variant("callers").is_some() {
        let callers = assignment.remove("callers");
        assignment.set("despite", callers);
    }
    assignment
        .variant("volume")
        .and_then(Edit::some)
        .into_iter()
        .for_each(crate::volumes::volume_use);
}

/// The `Record` that a server keeps about itself.
pub fn server_record(_record: &mut Value) {}

/// The `Header` of a latency history.
pub fn history_header(header: &mut Value) {
    let mut added = header.remove("added");
    let books = header.field("books");
    books.set("before_gaps", vec![added.remove("before_gap")]);
    books.set("is_newcomer", added.remove("is_newcomer"));
    let dedup = books.field("dedup");
    dedup.set("marks", added.remove("marks"));
    let mut last_attempts = added.remove("last_attempts").read::<Vec<u64>>().into_iter();
    for seen in dedup.field("seen").items() {
        seen.set("last_attempts", last_attempts.next().unwrap_or(0));
    }
}

/// The history's `Stored`: one job's second, minute or hour.
pub fn history_cell(stored: &mut Value) {
    cell(stored.field("cell"));
}

/// A `Bundle` that an agent had yet to send.
pub fn bundle(bundle: &mut Value) {
    bundle.field("cells").items().into_iter().for_each(cell);
}

/// The feed's `Cell`.
fn cell(_cell: &mut Value) {}

/// The agent's `Setup`.
pub fn setup(_setup: &mut Value) {}

/// What a keeper stored about a task's latest launch.
pub fn run(_run: &mut Value) {}
