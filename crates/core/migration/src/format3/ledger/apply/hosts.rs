use std::{collections::BTreeMap, sync::Arc};

use crate::format3::model::{Resources, TaskState};
use crate::format3::wire::{Hello, Phase};

use crate::format3::ledger::{
    Afterwards, Conflict, Event, EventKind, Host, HostId, Intent, Ledger, Refusal, Standing, Task,
};
const MAX_HOSTS: u32 = 100_000;

impl Ledger {
    pub(super) fn register(&mut self, hello: &Hello) -> Result<(), Refusal> {
        if self.access.revocation(&hello.host).is_some_and(|revocation| revocation.barred) {
            return Err(Refusal::Invalid(format!(
                "{} was forgotten, which revoked its certificate; to add it again, remove tls/ from \
                 its data folder and start it with a new join token",
                hello.host
            )));
        }
        let mut hello = hello.clone();
        hello.labels.insert("host".into(), hello.host.to_string());
        let hello = Arc::new(hello);
        let id = match self.host_ids.get(&hello.host).map(|id| self.host(*id)) {
            Some(host) if host.hello.incarnation != hello.incarnation => host.id,
            Some(host) if host.standing == Standing::Forgotten => return Err(Refusal::Fenced),
            Some(_) => return Ok(()),
            None => self.add_host(&hello)?,
        };
        if !self.replays_format_2 {
            self.review_removals(id);
            // A shutdown sends its replicas elsewhere, even if it is back before it is lost.
            let tasks = &self.host(id).tasks;
            let was_declined =
                |task: &Arc<Task>| matches!(task.phase, Some(Phase::Declined { .. }));
            if tasks.is_empty() || tasks.values().any(was_declined) {
                self.host_mut(id).opened = self.stamp.steady;
            }
        }
        self.set_standing(id, Standing::Present);
        self.record(Event::new(EventKind::HostJoined).host(&hello.host));
        let (index, now) = (self.version.index, self.stamp.steady);
        let host = self.host_mut(id);
        (host.hello, host.report_sequence) = (hello, 0);
        (host.registered_index, host.registered) = (index, now);
        self.reassign(id);
        self.fit_budget(id);
        Ok(())
    }

    fn add_host(&mut self, hello: &Arc<Hello>) -> Result<HostId, Refusal> {
        let id = HostId(self.host_slots());
        if id.0 >= MAX_HOSTS {
            return Err(Refusal::Limit(format!("a cluster knows at most {MAX_HOSTS} host names")));
        }
        self.host_ids.insert(hello.host.clone(), id);
        self.assignment_order.insert((0, id));
        self.hosts.push_back(Arc::new(Host {
            id,
            hello: hello.clone(),
            registered_index: 0,
            registered: self.stamp.steady,
            standing: Standing::Present,
            draining: false,
            opened: self.stamp.steady,
            budget: Resources::default(),
            committed: Resources::default(),
            best_effort: Resources::default(),
            rearranged: self.stamp.steady,
            tasks: BTreeMap::new(),
            assignment_index: 0,
            report_sequence: 0,
        }));
        Ok(id)
    }
    pub(super) fn fit_budget(&mut self, id: HostId) {
        let host = self.host(id);
        let budget = match host.standing {
            Standing::Forgotten => host.committed,
            Standing::Present | Standing::Lost => host.hello.capacity.at_least(host.committed),
        };
        if budget != host.budget {
            self.record(Event::new(EventKind::Budget).host(host.name()).amount(budget));
            self.host_mut(id).budget = budget;
        }
    }

    fn set_standing(&mut self, id: HostId, standing: Standing) {
        let host = Arc::make_mut(&mut self.hosts[id.0 as usize]);
        host.tasks.values().for_each(|task| self.counts.tally(task.state(host), -1));
        if host.standing != Standing::Present {
            host.opened = self.stamp.steady;
        }
        host.standing = standing;
        host.tasks.values().for_each(|task| self.counts.tally(task.state(host), 1));
        if standing != Standing::Present {
            self.take_count(id, None);
        }
    }
    fn tasks_on(&self, id: HostId) -> Vec<Arc<Task>> {
        self.host(id).tasks.values().rev().cloned().collect()
    }
    fn abandon(&mut self, task: &Task, reason: &str) {
        if !task.class.is_committed() && task.intent != Intent::Stop(Afterwards::Nothing) {
            self.requeue(task, task.failures, None);
        }
        self.finish_task(task.reference(), TaskState::Lost, Some(reason));
    }

    pub(super) fn set_lost(&mut self, id: HostId, lost: bool) -> Result<(), Conflict> {
        let event = Event::new(EventKind::HostReturned).host(self.known_host(id)?.name());
        if !lost {
            self.set_standing(id, Standing::Present);
            self.record(event);
            return Ok(());
        }
        self.set_standing(id, Standing::Lost);
        self.record(Event { kind: EventKind::HostLost, ..event });
        for task in self.tasks_on(id).iter().filter(|task| !task.class.is_committed()) {
            self.abandon(task, "its host went silent");
        }
        // A successor on the same host is given up on with it.
        for task in
            self.tasks_on(id).iter().filter(|task| task.successor.is_some_and(|it| it.host != id))
        {
            self.release_successor(task);
        }
        Ok(())
    }

    pub(super) fn set_draining(&mut self, id: HostId, draining: bool) -> Result<(), Conflict> {
        let kind = if draining { EventKind::HostDraining } else { EventKind::HostUndrained };
        self.record(Event::new(kind).host(self.known_host(id)?.name()));
        if std::mem::replace(&mut self.host_mut(id).draining, draining) {
            self.host_mut(id).opened = self.stamp.steady;
        }
        self.note_drain(id);
        for task in self.tasks_on(id).iter().filter(|task| draining && !task.class.is_committed()) {
            let reason = Some("its host is being drained");
            self.stop_task(task.reference(), Afterwards::Requeue(None), reason);
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, id: HostId) -> Result<(), Conflict> {
        self.record(Event::new(EventKind::HostForgotten).host(self.known_host(id)?.name()));
        for task in self.tasks_on(id) {
            self.abandon(&task, "its host was forgotten");
        }
        self.access.revoke_host(&self.host(id).name().clone(), self.version);
        self.note_revoked(&format!("agent/{}", self.host(id).name()));
        self.set_standing(id, Standing::Forgotten);
        self.host_mut(id).draining = false;
        self.note_drain(id);
        self.reassign(id);
        self.fit_budget(id);
        Ok(())
    }
}
