//! Which replicas get traffic.
//!
//! [`Survey::endpoints`] alone decides that, from one ledger and what one server hears. So it needs no
//! leader and no log entry, and no answer joins a verdict on one ledger to the tasks of another.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{Host, Job, Standing, Task};
use tailbound_model::{HostName, Incarnation, JobId, TaskId};
use tailbound_wire::{Absence, Absences};

use crate::{Survey, capacity::Losses};

type ByHost = BTreeMap<HostName, BTreeSet<TaskId>>;

/// What one server knows of the hosts that it does not hear.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Silences {
    /// The hosts that are silent, or whose return the ledger does not reflect yet.
    pub absences: Absences,
    /// The hosts that may soon be absent too.
    pub late: BTreeSet<HostName>,
    /// The hosts that came back from their own silence with news that the ledger lacks. Each has the start
    /// of its agent that the ledger had then, and the one that was heard.
    returned: BTreeMap<HostName, [Incarnation; 2]>,
    /// The replicas on lost hosts that their jobs have already done without.
    given_up: BTreeSet<TaskId>,
    /// The replicas on silent hosts that callers still reach.
    reached: BTreeSet<TaskId>,
    /// Those on silent or late hosts that several callers have failed on. They stay so until heard
    /// or reached, since nobody calls a replica that is withdrawn.
    unreachable: ByHost,
}

impl<'a> Survey<'a> {
    /// What follows `before`, now that the server misses the hosts in `absences`. `heard` gives the start
    /// of a host's agent that this server or a peer hears.
    pub fn silences(
        &self,
        before: &Silences,
        mut absences: Absences,
        late: BTreeSet<HostName>,
        heard: impl Fn(&HostName) -> Option<Incarnation>,
    ) -> Silences {
        let host = |name: &HostName| self.ledger.host_named(name.as_str());
        let has_news = |host: &Host| heard(host.name()).is_some_and(|it| self.has_news(host, it));
        // A host that returns may have rebooted, or lost a replica in its silence.
        let returned = self.returned(before, &heard);
        absences.extend(returned.keys().map(|name| (name.clone(), Absence::Own)));
        for (name, absence) in before.absences.iter().filter(|(_, it)| **it != Absence::Over) {
            let is_lost = |host: &Host| host.standing == Standing::Lost && *absence == Absence::Own;
            if matches!(absences.get(name), None | Some(Absence::Over))
                && host(name).is_some_and(|host| is_lost(host) || has_news(host))
            {
                absences.insert(name.clone(), *absence);
            }
        }
        // The same holds for a lost host whose silence this server did not witness.
        for (name, absence) in absences.iter_mut().filter(|(_, it)| **it == Absence::Over) {
            if host(name).is_some_and(|host| host.standing == Standing::Lost && has_news(host)) {
                *absence = Absence::Own;
            }
        }
        let silent = absences.iter().filter(|(_, it)| **it == Absence::Unclear);
        let lost = silent.filter_map(|(name, _)| host(name));
        let lost = lost.filter(|host| host.standing == Standing::Lost);
        let tasks = lost.flat_map(|host| host.tasks.values()).filter(|task| task.was_ready());
        let (mut given_up, jobs): (BTreeSet<TaskId>, BTreeSet<JobId>) =
            tasks.map(|task| (task.id, task.job)).unzip();
        let (reached, unreachable) = self.ask_callers(before, &absences, &late);
        // It matters only beside an absence, and each change wakes every watcher.
        let late = if absences.is_empty() { BTreeSet::new() } else { late };
        let now = Silences {
            absences,
            late,
            returned,
            given_up: &before.given_up & &given_up,
            reached,
            unreachable,
        };
        for job in jobs.into_iter().filter_map(|id| self.ledger.job(id)) {
            for (task, _) in self.endpoints(job, &now) {
                if !now.given_up.contains(&task.id) {
                    given_up.remove(&task.id);
                }
            }
        }
        Silences { given_up, ..now }
    }

    /// [`Silences::returned`]. A further silence does not take back what a host has said.
    fn returned(
        &self,
        before: &Silences,
        heard: impl Fn(&HostName) -> Option<Incarnation>,
    ) -> BTreeMap<HostName, [Incarnation; 2]> {
        let news = |(name, _): (&HostName, _)| {
            let host = self.ledger.host_named(name.as_str())?;
            let registered = host.hello.incarnation;
            let earlier = before.returned.get(name).filter(|starts| starts.contains(&registered));
            let start = heard(name).or(earlier.map(|[_, start]| *start))?;
            self.has_news(host, start).then(|| (name.clone(), [registered, start]))
        };
        before.absences.iter().filter(|(_, it)| **it == Absence::Own).filter_map(news).collect()
    }

    /// [`Silences::reached`] and [`Silences::unreachable`].
    fn ask_callers(
        &self,
        before: &Silences,
        absences: &Absences,
        late: &BTreeSet<HostName>,
    ) -> (BTreeSet<TaskId>, ByHost) {
        let silent = absences.iter().filter(|(_, it)| **it != Absence::Over).map(|(name, _)| name);
        let (mut reached, mut unreachable) = (BTreeSet::new(), ByHost::new());
        for name in silent.chain(late) {
            let Some(host) = self.ledger.host_named(name.as_str()) else { continue };
            let of_host = self.callers_of_host(host);
            if of_host.is_none() && !before.unreachable.contains_key(name) {
                continue;
            }
            for task in host.tasks.values() {
                // Healthy replicas are only sampled, so its neighbours speak for one that routers call.
                let seen = self
                    .callers_of_task(task)
                    .or(of_host.filter(|_| self.is_called(task.job)))
                    .unwrap_or_default();
                if seen.reached_by > seen.failing_for {
                    reached.extend(absences.contains_key(name).then_some(task.id));
                } else if seen.is_unreachable() || before.is_unreachable((task, host)) {
                    unreachable.entry(name.clone()).or_default().insert(task.id);
                }
            }
        }
        (reached, unreachable)
    }

    /// Whether this `start` of the host's agent has said something of its tasks that the ledger lacks.
    fn has_news(&self, host: &Host, start: Incarnation) -> bool {
        start != host.hello.incarnation
            || self.digest(host).is_some_and(|it| it.awaited_report > host.report_sequence)
    }

    /// The job's ready replicas, oldest first, less those on silent hosts that it can spare or that callers
    /// fail on. Those that callers still reach stay. If any
    /// ready replica is on a host that is not lost, the list is not empty.
    pub fn endpoints(&self, job: &'a Job, silences: &Silences) -> Vec<(&'a Task, &'a Host)> {
        let Silences { absences, late, given_up, reached, .. } = silences;
        let [mut heard, mut unclear, mut lost, mut dead, mut failing] = [const { Vec::new() }; 5];
        for replica in self.ledger.tasks_of(job).filter(|(task, _)| task.was_ready()) {
            let id = &replica.0.id;
            match (replica.1.standing, absences.get(replica.1.name())) {
                (Standing::Present, _) if reached.contains(id) => heard.push(replica),
                (Standing::Lost, _) if reached.contains(id) => lost.push(replica),
                (Standing::Present, _) | (Standing::Lost, Some(Absence::Unclear))
                    if silences.is_unreachable(replica) =>
                {
                    failing.push(replica)
                }
                (Standing::Present, None | Some(Absence::Over)) => heard.push(replica),
                (Standing::Present, Some(Absence::Unclear)) => unclear.push(replica),
                (Standing::Present, Some(Absence::Own)) => dead.push(replica),
                (Standing::Lost, Some(Absence::Unclear | Absence::Over)) => lost.push(replica),
                // A leader has given up a host that this server hears.
                (Standing::Lost, None) if self.fresh(replica.1).is_some() => lost.push(replica),
                (Standing::Lost | Standing::Forgotten, _) => {}
            }
        }
        if unclear.is_empty() && lost.is_empty() && dead.is_empty() {
            return if heard.is_empty() { failing } else { heard };
        }
        let (safe, least) = self.needed(job, &heard, &dead);
        // With none heard there is no telling which would be the ones to keep. A silence of all
        // begins and ends one host at a time, so the last to go and the first to return tell no more.
        let is_steady = |name| !absences.contains_key(name) && !late.contains(name);
        let can_tell = heard.iter().any(|(_, host)| is_steady(host.name()));
        let wanted = if heard.is_empty() { usize::MAX } else { safe };
        let mut listed = heard;
        let lacking = |listed: &[_], wanted: usize| wanted.saturating_sub(listed.len());
        unclear.truncate(if can_tell { lacking(&listed, wanted) } else { usize::MAX });
        listed.append(&mut unclear);
        let kept = lost.iter().filter(|(task, _)| !given_up.contains(&task.id));
        listed.extend(kept.take(lacking(&listed, wanted)));
        let spared = if listed.is_empty() { usize::MAX } else { lacking(&listed, least) };
        listed.extend(dead.iter().take(spared));
        if listed.is_empty() {
            listed = if lost.is_empty() { failing } else { lost };
        }
        listed.sort_unstable_by_key(|(task, _)| task.id);
        listed
    }

    /// The replicas that are proven to be enough for the promise, and those without which the present
    /// load is known to be too much. The first is for a doubtful silence, where a mistake would
    /// break a promise that holds. The second is for a dead host, whose requests fail anyway.
    fn needed(
        &self,
        job: &'a Job,
        heard: &[(&Task, &Host)],
        dead: &[(&Task, &Host)],
    ) -> (usize, usize) {
        let replicas = job.current.replicas;
        let promise = job.spec().template.promise.as_ref();
        let Some((promise, model)) = promise.zip(self.model(job)) else {
            return (replicas as usize, 1);
        };
        let rate = |(task, host): &(&Task, &Host)| {
            let measured = self.view(host).and_then(|view| view.resident(task.id));
            measured.map_or(0.0, |(_, usage)| usage.recent.rate)
        };
        let peak = heard.iter().map(rate).sum::<f32>().max(promise.rate as f32);
        // The others' rates rise with a withdrawal, and would undo it. A silent replica's stand still.
        let load = dead.iter().map(rate).sum::<f32>() / dead.len().max(1) as f32 * replicas as f32;
        let room = self.room(job);
        let count = |load: f32, each: f32, most: u32| ((load / each).ceil() as u32).clamp(1, most);
        let is_enough = |count: &u32| model.served(room.low, *count).is_some_and(|it| it >= peak);
        let safe = (1..replicas).find(is_enough).filter(|_| !self.may_fail_unseen(job));
        let safe = safe.unwrap_or(replicas.max(1));
        let survivors = Losses::among(job, self.ledger.tasks_of(job)).survivors(replicas);
        let least = count(load, model.rate(room.high).high, survivors);
        (safe as usize, least as usize)
    }
}

impl Silences {
    /// The hosts whose replicas [`Survey::endpoints`] may leave out, though the ledger has them present.
    pub(crate) fn doubted(&self) -> impl Iterator<Item = &HostName> {
        let Self { absences, late: _, returned: _, given_up: _, reached: _, unreachable } = self;
        absences.keys().chain(unreachable.keys())
    }

    /// Whether it is one of those.
    pub(crate) fn doubts(&self, host: &HostName) -> bool {
        self.absences.contains_key(host) || self.unreachable.contains_key(host)
    }

    fn is_unreachable(&self, (task, host): (&Task, &Host)) -> bool {
        self.unreachable.get(host.name()).is_some_and(|tasks| tasks.contains(&task.id))
    }
}
