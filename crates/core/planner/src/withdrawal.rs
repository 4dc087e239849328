//! Which endpoints of silent hosts get no more traffic.
//!
//! Every server decides this for itself, from what it hears, so it needs no leader and no log entry.

use std::collections::BTreeSet;

use tailbound_ledger::{Host, HostId, Job, Standing, Task};
use tailbound_model::{HostName, Incarnation, JobId, TaskId};
use tailbound_wire::{Absence, Absences};

use crate::{Survey, capacity::Losses};

/// How a server's endpoints differ from the tasks that the ledger calls ready.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Withdrawals {
    /// Tasks on hosts that are not lost yet, which get no traffic.
    withdrawn: BTreeSet<TaskId>,
    /// Tasks that keep it even if their hosts are lost, since the fault may be the relays' and they are needed.
    retained: BTreeSet<TaskId>,
}

impl Withdrawals {
    /// Whether the task is one of its job's endpoints.
    pub fn lists(&self, task: &Task, host: &Host) -> bool {
        match host.standing {
            Standing::Present => task.was_ready() && !self.withdrawn.contains(&task.id),
            Standing::Lost => task.was_ready() && self.retained.contains(&task.id),
            Standing::Forgotten => false,
        }
    }
}

impl<'a> Survey<'a> {
    /// Withdraws the endpoints of absent hosts, as far as each service can spare them. On a host that
    /// is `back`, that is only those of which its agent has not spoken. The `late` hosts may soon be absent too.
    pub fn withdrawals(
        &self,
        absences: &Absences,
        back: &BTreeSet<HostId>,
        late: &BTreeSet<HostName>,
    ) -> Withdrawals {
        let hosts = absences.keys().filter_map(|name| self.ledger.host_named(name.as_str()));
        let all = (0..self.ledger.host_slots()).map(|id| self.ledger.host(HostId(id)));
        let hosts = hosts.chain(all.filter(|host| self.is_lost_to_others(host)));
        let tasks = hosts.flat_map(|host| host.tasks.values()).filter(|task| !task.batch);
        let jobs: BTreeSet<JobId> = tasks.map(|task| task.job).collect();
        let mut withdrawals = Withdrawals::default();
        for job in jobs.into_iter().filter_map(|id| self.ledger.job(id)) {
            self.withdraw(job, absences, back, late, &mut withdrawals);
        }
        withdrawals
    }

    /// Prolongs each absence of `before` until the ledger knows what has become of its host's endpoints, since
    /// a host that returns may have rebooted. `heard` gives the start of its agent that this server or a peer hears.
    /// Returns those that are back: their agents have registered, but have yet to speak of some endpoint.
    pub fn prolong(
        &self,
        before: &Absences,
        absences: &mut Absences,
        heard: impl Fn(&HostName) -> Option<Incarnation>,
    ) -> BTreeSet<HostId> {
        let mut back = BTreeSet::new();
        for (name, absence) in before.iter().filter(|(_, absence)| **absence != Absence::Over) {
            if matches!(absences.get(name), None | Some(Absence::Over))
                && let Some(host) = self.ledger.host_named(name.as_str())
                && let Some(start) = heard(name)
            {
                let is_registered = start == host.hello.incarnation;
                let mut ready = host.tasks.values().filter(|task| !task.batch && task.was_ready());
                if !(is_registered && ready.all(|task| self.ledger.is_reported(task))) {
                    absences.insert(name.clone(), *absence);
                    back.extend(is_registered.then_some(host.id));
                }
            }
        }
        back
    }

    /// Whether a leader has given up a host that this server hears.
    fn is_lost_to_others(&self, host: &Host) -> bool {
        host.standing == Standing::Lost && self.fresh(host).is_some()
    }

    fn withdraw(
        &self,
        job: &'a Job,
        absences: &Absences,
        back: &BTreeSet<HostId>,
        late: &BTreeSet<HostName>,
        out: &mut Withdrawals,
    ) {
        let (mut heard, mut unclear, mut dead) = (Vec::new(), Vec::new(), Vec::new());
        for replica in self.ledger.tasks_of(job).filter(|(task, _)| task.was_ready()) {
            let is_back = back.contains(&replica.1.id) && self.ledger.is_reported(replica.0);
            match (replica.1.standing, absences.get(replica.1.name()).filter(|_| !is_back)) {
                (Standing::Present, None | Some(Absence::Over)) => heard.push(replica),
                (Standing::Present, Some(Absence::Own)) => dead.push(replica),
                (_, Some(Absence::Unclear | Absence::Over)) => unclear.push(replica),
                (_, None) if self.is_lost_to_others(replica.1) => unclear.push(replica),
                _ => {}
            }
        }
        let (safe, least) = self.needed(job, &heard, &dead);
        // With none heard there is no telling which would be the ones to keep. A silence of all
        // begins and ends one host at a time, so the last to go and the first to return tell no more.
        let is_steady = |name| !absences.contains_key(name) && !late.contains(name);
        let can_tell = heard.iter().any(|(_, host)| is_steady(host.name()));
        let safe = if heard.is_empty() { unclear.len() } else { safe };
        let present = unclear.iter().filter(|(_, host)| host.standing == Standing::Present);
        let safe = if can_tell { safe } else { safe.max(heard.len() + present.count()) };
        unclear.sort_by_key(|(_, host)| host.standing != Standing::Present);
        let spare = unclear.split_off(safe.saturating_sub(heard.len()).min(unclear.len()));
        let serving = heard.len() + unclear.len();
        let spared = if serving == 0 { dead.len() } else { least.saturating_sub(serving) };
        out.withdrawn.extend(dead.iter().skip(spared).chain(&spare).map(|(task, _)| task.id));
        out.retained.extend(unclear.iter().map(|(task, _)| task.id));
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
        let safe = count(peak, model.rate(room.low).low, replicas.max(1));
        let survivors = Losses::among(job, self.ledger.tasks_of(job)).survivors(replicas);
        let least = count(load, model.rate(room.high).high, survivors);
        (safe as usize, least as usize)
    }
}
