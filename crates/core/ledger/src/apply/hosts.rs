//! Hosts joining, falling silent, draining and leaving.

use std::{collections::BTreeMap, sync::Arc};

use tailbound_model::{TaskId, TaskState};
use tailbound_wire::{Alive, Hello, Phase, TaskStatus};

use crate::{
    Afterwards, Conflict, Event, EventKind, Host, HostId, Intent, Ledger, Missed, Refusal,
    Standing, Task,
};

/// Five times the largest cell, since a forgotten host keeps its place.
const MAX_HOSTS: u32 = 100_000;

impl Ledger {
    pub(crate) fn register(&mut self, hello: &Hello) -> Result<(), Refusal> {
        if self.access.revocation(&hello.host).is_some_and(|revocation| revocation.barred) {
            return Err(Refusal::Invalid(format!(
                "{} was forgotten, which revoked its certificate; to add it again, remove tls/ from \
                 its data folder and start it with a new join token",
                hello.host
            )));
        }
        let mut hello = hello.clone();
        hello.labels.insert("host".into(), hello.host.to_string());
        let alive = hello.alive.take().unwrap_or_default();
        let hello = Arc::new(hello);
        let id = match self.host_ids.get(&hello.host).map(|id| self.host(*id)) {
            Some(host) if host.hello.incarnation != hello.incarnation => host.id,
            Some(host) if host.standing == Standing::Forgotten => return Err(Refusal::Fenced),
            Some(_) => return Ok(()),
            None => self.add_host(&hello)?,
        };
        self.note_exposure(&hello);
        self.review_removals(id);
        // A shutdown sends its replicas elsewhere, even if it is back before it is lost.
        let tasks = &self.host(id).tasks;
        let was_declined = |task: &Arc<Task>| matches!(task.phase, Some(Phase::Declined { .. }));
        if tasks.is_empty() || tasks.values().any(was_declined) {
            self.host_mut(id).opened = self.stamp.steady;
        }
        self.set_standing(id, Standing::Present);
        self.record(Event::new(EventKind::HostJoined).host(&hello.host));
        let (index, now) = (self.version.index, self.stamp.steady);
        let host = self.host_mut(id);
        (host.hello, host.report_sequence) = (hello, 0);
        (host.registered_index, host.registered) = (index, now);
        self.take_alive(id, &alive);
        self.call_roll(id);
        self.fit_budget(id);
        Ok(())
    }

    /// A replica keeps its phase only if the new agent has found the process that it was said to have.
    fn take_alive(&mut self, id: HostId, alive: &BTreeMap<TaskId, Alive>) {
        for task in self.tasks_on(id).iter().filter(|task| !task.batch) {
            let Some(Phase::Running { pid, ready, .. }) = task.phase else { continue };
            if !alive.get(&task.id).is_some_and(|it| it.pid == pid && (it.ready || !ready)) {
                let (phase, restarts) = (Phase::Starting, task.restarts);
                self.status(id, &TaskStatus { task: task.id, phase, restarts });
            }
        }
    }

    /// Has the host report everything again. That also mends what a late hello has spoilt.
    fn call_roll(&mut self, id: HostId) {
        let index = self.version.index;
        let host = self.host_mut(id);
        (host.roll_call, host.strays) = (index, None);
        self.reassign(id);
    }

    fn add_host(&mut self, hello: &Arc<Hello>) -> Result<HostId, Refusal> {
        let id = HostId(self.host_slots());
        if id.0 >= MAX_HOSTS {
            return Err(Refusal::Limit(format!("a cluster knows at most {MAX_HOSTS} host names")));
        }
        self.host_ids.insert(hello.host.clone(), id);
        self.assignment_order.insert((0, id));
        self.hosts.push_back(Arc::new(Host::new(id, hello.clone(), self.stamp.steady)));
        Ok(id)
    }

    /// Moves the budget to the host's capacity, but never below what is committed.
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
        let tasks = self.tasks_on(id);
        tasks.iter().for_each(|task| self.meter(task, false));
        let host = Arc::make_mut(&mut self.hosts[id.0 as usize]);
        host.tasks.values().for_each(|task| self.counts.tally(task.state(host), -1));
        if host.standing != Standing::Present {
            host.opened = self.stamp.steady;
        }
        host.standing = standing;
        host.tasks.values().for_each(|task| self.counts.tally(task.state(host), 1));
        tasks.iter().for_each(|task| self.meter(task, true));
        let committed = tasks.iter().filter(|task| task.class.is_committed());
        if self.counts_teams_tasks() {
            committed.for_each(|task| self.recount_claim(task.job));
        }
        self.host_mut(id).missed.take_if(|_| standing != Standing::Lost);
        self.touch_services_on(id);
    }

    pub(crate) fn set_missed(
        &mut self,
        id: HostId,
        missed: Option<Missed>,
    ) -> Result<(), Conflict> {
        self.known_host(id)?;
        self.host_mut(id).missed = missed;
        self.touch_services_on(id);
        Ok(())
    }

    /// The host's tasks, newest first, so that an heir comes before its predecessor.
    fn tasks_on(&self, id: HostId) -> Vec<Arc<Task>> {
        self.host(id).tasks.values().rev().cloned().collect()
    }

    /// Writes a task off without word from its host.
    fn abandon(&mut self, task: &Task, reason: &str) {
        self.abandon_standby(task.host);
        if !task.class.is_committed() && task.intent != Intent::Stop(Afterwards::Nothing) {
            self.requeue(task, task.failures, None);
        }
        self.finish_task(task.reference(), TaskState::Lost, Some(reason));
    }

    pub(crate) fn set_lost(&mut self, id: HostId, lost: bool) -> Result<(), Conflict> {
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
            // It may still have a process there.
            self.call_roll(id);
            if self.cluster_version() >= 2 {
                self.host_mut(id).written_off.insert(task.job);
            }
        }
        // A successor on the same host is given up on with it.
        for task in
            self.tasks_on(id).iter().filter(|task| task.successor.is_some_and(|it| it.host != id))
        {
            self.release_successor(task);
        }
        Ok(())
    }

    pub(crate) fn set_draining(&mut self, id: HostId, draining: bool) -> Result<(), Conflict> {
        let kind = if draining { EventKind::HostDraining } else { EventKind::HostUndrained };
        self.record(Event::new(kind).host(self.known_host(id)?.name()));
        // An operator who has mended a host need not wait for it to show that.
        if !draining {
            self.set_health(id, &Default::default())?;
        }
        if std::mem::replace(&mut self.host_mut(id).draining, draining) {
            self.host_mut(id).opened = self.stamp.steady;
        }
        self.note_drain(id);
        self.touch_services_on(id);
        for task in self.tasks_on(id).iter().filter(|task| draining && !task.class.is_committed()) {
            if self.starts_successor_first(task) {
                continue;
            }
            let reason = Some("its host is being drained");
            self.stop_task(task.reference(), Afterwards::Requeue(None), reason);
        }
        Ok(())
    }

    pub(crate) fn forget(&mut self, id: HostId) -> Result<(), Conflict> {
        self.record(Event::new(EventKind::HostForgotten).host(self.known_host(id)?.name()));
        for task in self.tasks_on(id) {
            self.abandon(&task, "its host was forgotten");
        }
        self.access.revoke_host(&self.host(id).name().clone(), self.version);
        self.note_revoked(&format!("agent/{}", self.host(id).name()));
        self.set_standing(id, Standing::Forgotten);
        self.host_mut(id).draining = false;
        self.host_mut(id).health = None;
        self.ailing.remove(&id);
        self.note_drain(id);
        self.reassign(id);
        self.fit_budget(id);
        Ok(())
    }
}
