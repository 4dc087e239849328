//! Follows every task that ever filled a place in a service: why it was placed and stopped, by the
//! cluster's events, and which seconds it sent, by its own log.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::{StreamExt, stream};
use tailbound_client::{
    Client,
    api::{Event, EventQuery, LogQuery},
};
use tailbound_model::{HostName, JobKey, TaskId, TaskState};
use tailbound_transport::clock;
use tailbound_workloads::spans::Sent;

use super::Service;
use crate::bench::Findings;

const LOGS_AT_ONCE: usize = 32;
/// A replica that moves runs twice until the new one has warmed up and shown good windows.
const MOVE_SECONDS: f64 = 60.0;
/// A host lists its tasks just after each second, and a source exits just after its last.
const EDGE_SECONDS: u64 = 2;

/// Why a task was placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    Submission,
    /// In place of one on a host that was cut off.
    Replacement,
    /// To spread the replicas over hosts that came back.
    Move,
    /// In place of one that its host never started.
    Retry,
    Unexplained,
}

#[derive(Debug)]
struct Instance {
    host: HostName,
    origin: Origin,
    placed: Event,
    stopped: Option<Event>,
    /// Whether its host has reported its end.
    released: bool,
    sent: Option<Sent>,
    /// Whether its log has been read since it was released, and so has no more to tell.
    closed: bool,
}

pub(super) struct Instances {
    cursor: u64,
    /// The hosts that the run means to cut off.
    cut_off: BTreeSet<HostName>,
    services: BTreeMap<JobKey, BTreeMap<TaskId, Instance>>,
}

impl Instance {
    fn sends(&self, second: u64) -> Option<u64> {
        let sent = self.sent?;
        (sent.from..sent.to.unwrap_or(u64::MAX)).contains(&second).then_some(sent.seed)
    }

    fn has_more_to_tell(&self) -> bool {
        let unfinished = |sent: Sent| sent.to.is_none() && self.stopped.is_some();
        !self.closed && self.sent.is_none_or(unfinished)
    }
}

impl Instances {
    /// Begins with the cluster's next event.
    pub async fn new(client: &Client, cut_off: BTreeSet<HostName>) -> Result<Self> {
        let cursor =
            client.events(EventQuery { last: Some(1), ..Default::default() }).await?.cursor;
        Ok(Self { cursor, cut_off, services: BTreeMap::new() })
    }

    /// Catches up with the events, and reads the logs of the tasks that have started or stopped.
    pub async fn follow(
        &mut self,
        client: &Client,
        services: &[Service],
        findings: &Findings,
    ) -> Result<()> {
        let query = EventQuery { after: Some(self.cursor), ..Default::default() };
        let news = client.events(query).await?;
        self.cursor = news.cursor;
        news.events.into_iter().for_each(|event| self.handle(event, services, findings));

        let all = self.services.iter_mut();
        let all = all.flat_map(|(job, tasks)| tasks.iter_mut().map(move |task| (job, task)));
        let read = async |(job, (&task, instance)): (&JobKey, (&TaskId, &mut Instance))| {
            let query = LogQuery { task: Some(task), ..LogQuery::default() };
            let log = client.logs(job.as_str(), query).await.ok().and_then(|mut it| it.logs.pop());
            let Some(log) = log.filter(|log| log.error.is_none()) else {
                return findings.count("logs_unanswered", 1);
            };
            instance.closed = instance.released;
            instance.sent = Sent::last_in(&log.text);
        };
        let unknown = all.filter(|(_, (_, instance))| instance.has_more_to_tell());
        stream::iter(unknown).for_each_concurrent(LOGS_AT_ONCE, read).await;
        Ok(())
    }

    fn handle(&mut self, event: Event, services: &[Service], findings: &Findings) {
        let Some(host) = event.host.clone() else { return };
        if event.kind == "host_lost" && !self.cut_off.contains(&host) {
            findings.wrong("host_given_up", format_args!("{event:?}"));
        }
        let service = services.iter().find(|it| Some(&it.spec.name) == event.job.as_ref());
        let Some((service, task)) = service.zip(event.task) else { return };
        let tasks = self.services.entry(service.spec.name.clone()).or_default();
        if event.kind == "reserved" {
            let origin = match service.placed.contains_key(&task) {
                true => Origin::Submission,
                false => origin(event.reason.as_deref().unwrap_or(""), tasks, &self.cut_off),
            };
            let (stopped, released, sent, closed) = Default::default();
            let instance =
                Instance { host, origin, placed: event, stopped, released, sent, closed };
            tasks.insert(task, instance);
        } else if let Some(instance) = tasks.get_mut(&task)
            && matches!(event.kind.as_str(), "stopping" | "evicted" | "released")
        {
            instance.released |= event.kind == "released";
            instance.stopped.get_or_insert(event);
        }
    }

    /// The first second by which every submitted task sends, once all of them have said so.
    pub fn all_sending(&self) -> Option<u64> {
        let all = self.services.values().flat_map(BTreeMap::values);
        let mut awaited = all.filter(|instance| instance.stopped.is_none());
        awaited.try_fold(0, |latest, instance| Some(instance.sent?.from.max(latest)))
    }

    /// The seed of each task of `job` that sent in `second`, in order. A place that two tasks
    /// filled is there twice.
    pub fn seeds(&self, job: &JobKey, second: u64) -> Vec<u64> {
        let tasks = self.services.get(job).into_iter().flat_map(BTreeMap::values);
        let mut seeds: Vec<_> = tasks.filter_map(|instance| instance.sends(second)).collect();
        seeds.sort_unstable();
        seeds
    }

    /// How many tasks of `job` its hosts may have counted in `second`, whether or not they sent in it.
    pub fn most_running(&self, job: &JobKey, second: u64) -> usize {
        let may_run = |instance: &&Instance| {
            let ended = instance.sent.and_then(|sent| sent.to);
            instance.placed.time < (second + EDGE_SECONDS) as f64
                && ended.is_none_or(|ended| second < ended + EDGE_SECONDS)
        };
        self.services.get(job).into_iter().flat_map(BTreeMap::values).filter(may_run).count()
    }

    /// No task was placed or stopped without a good reason, and none before its successor ran.
    pub fn check_history(&self, findings: &Findings) {
        for tasks in self.services.values() {
            for instance in tasks.values() {
                match instance.origin {
                    Origin::Submission => {}
                    Origin::Replacement => findings.count("tasks_replaced", 1),
                    Origin::Move => findings.count("tasks_moved", 1),
                    Origin::Retry => findings.count("tasks_declined", 1),
                    Origin::Unexplained => {
                        findings.wrong("task_placed_without_cause", format_args!("{instance:?}"))
                    }
                }
                if let Err(kind) = self.judge_stop(instance, tasks) {
                    findings.wrong(kind, format_args!("{instance:?}"));
                }
            }
        }
    }

    fn judge_stop(
        &self,
        instance: &Instance,
        siblings: &BTreeMap<TaskId, Instance>,
    ) -> Result<(), &'static str> {
        let Some(stopped) = &instance.stopped else { return Ok(()) };
        if instance.origin == Origin::Submission && !self.cut_off.contains(&instance.host) {
            return Err("task_disturbed");
        }
        let Some(sent) = instance.sent else { return Ok(()) };
        if stopped.kind != "stopping" || stopped.reason.is_none() {
            return Err("task_stopped_without_reason");
        }
        let Some(to) = sent.to else {
            return if instance.closed { Err("task_killed") } else { Ok(()) };
        };
        let takes_over = |other: &Instance| other.sends(to) == Some(sent.seed);
        if siblings.values().any(takes_over) { Ok(()) } else { Err("task_stopped_first") }
    }

    /// One task runs in each place and has never been restarted. There are two only in mid-move.
    pub async fn check_places(&self, client: &Client, findings: &Findings) -> Result<()> {
        for (name, tasks) in &self.services {
            let job = client.job(name.as_str()).await?;
            let is_moving = |id: &TaskId| {
                // One that is newer than the last event that was read has only just been placed.
                tasks.get(id).is_none_or(|task| {
                    matches!(task.origin, Origin::Move | Origin::Retry)
                        && clock::wall().seconds() - task.placed.time < MOVE_SECONDS
                })
            };
            let mut places = vec![Vec::new(); job.summary.wanted as usize];
            for task in job.tasks.iter().filter(|task| task.state == TaskState::Running) {
                if task.restarts > 0 {
                    findings.wrong("task_restarted", format_args!("{name}: {task:?}"));
                }
                places.get_mut(task.index as usize).into_iter().for_each(|it| it.push(task.id));
            }
            for (index, running) in places.iter().enumerate() {
                if running.is_empty() || running.iter().filter(|id| !is_moving(id)).count() > 1 {
                    findings.wrong("replica_count", format_args!("{name}[{index}]: {running:?}"));
                }
            }
        }
        Ok(())
    }
}

/// What the `reason` of a placement comes to, given the service's earlier tasks.
fn origin(
    reason: &str,
    earlier: &BTreeMap<TaskId, Instance>,
    cut_off: &BTreeSet<HostName>,
) -> Origin {
    let replaced = || {
        let (task, cause) = reason.strip_prefix("replaces task ")?.split_once(": ")?;
        Some((earlier.get(&TaskId(task.parse().ok()?))?, cause))
    };
    match replaced() {
        Some((old, cause)) if cause.contains("went silent") && cut_off.contains(&old.host) => {
            Origin::Replacement
        }
        Some((old, cause)) if cause.contains("declined it") && old.sent.is_none() => Origin::Retry,
        None if reason.starts_with("spreads the replicas") && !cut_off.is_empty() => Origin::Move,
        _ => Origin::Unexplained,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(kind: &str, reason: &str) -> Event {
        let event = serde_json::json!({"sequence": 1, "index": 1, "time": 0, "kind": kind, "reason": reason});
        serde_json::from_value(event).unwrap()
    }

    fn instance(host: &str, origin: Origin, from: u64, to: Option<u64>) -> Instance {
        Instance {
            host: host.parse().unwrap(),
            origin,
            placed: event("reserved", ""),
            stopped: to.map(|_| event("stopping", "it was moved to another host")),
            released: to.is_some(),
            sent: Some(Sent { seed: 3, from, to }),
            closed: to.is_some(),
        }
    }

    #[test]
    fn a_stop_is_excused_only_after_a_fault_and_behind_its_successor() {
        let cut_off = BTreeSet::from(["far".parse().unwrap()]);
        let all = Instances { cursor: 0, cut_off, services: BTreeMap::new() };
        let judge = |old: Instance, successor_from| {
            let successor = instance("new", Origin::Move, successor_from, None);
            all.judge_stop(&old, &BTreeMap::from([(TaskId(2), successor)]))
        };
        let ended = |host, origin| instance(host, origin, 10, Some(20));
        assert_eq!(judge(ended("far", Origin::Submission), 20), Ok(()));
        assert_eq!(judge(ended("near", Origin::Replacement), 15), Ok(()));
        assert_eq!(judge(ended("near", Origin::Submission), 15), Err("task_disturbed"));
        assert_eq!(judge(ended("near", Origin::Replacement), 21), Err("task_stopped_first"));
        let sent = Some(Sent { seed: 3, from: 10, to: None });
        let killed = Instance { sent, ..ended("near", Origin::Move) };
        assert_eq!(judge(killed, 15), Err("task_killed"));
    }

    #[test]
    fn only_the_tasks_of_hosts_that_were_cut_off_may_be_replaced() {
        let cut_off = BTreeSet::from(["far".parse().unwrap()]);
        let running = |host| instance(host, Origin::Submission, 10, None);
        let earlier = BTreeMap::from([(TaskId(1), running("far")), (TaskId(2), running("near"))]);
        for (reason, expected) in [
            ("replaces task 1: far went silent; measurements 9 ms old", Origin::Replacement),
            ("replaces task 2: near went silent", Origin::Unexplained),
            ("replaces task 2: near declined it: it is busy", Origin::Unexplained),
            ("spreads the replicas: near has 2, and far has 0", Origin::Move),
            ("its place was empty", Origin::Unexplained),
        ] {
            assert_eq!(origin(reason, &earlier, &cut_off), expected, "{reason}");
        }
    }
}
