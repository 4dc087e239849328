//! Services with one replica on each host.
//!
//! Such a service has as many places as there are hosts that suit it, and the planner puts no two of its
//! replicas on one host. The rest is the work of any stop-first service. Places are numbered without gaps,
//! so when a host leaves, another's replica takes its number. Hosts are not told the numbers.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_model::JobId;

use crate::{Afterwards, Conflict, Event, EventKind, Host, HostId, Job, Ledger, Task};

impl Ledger {
    fn is_wanted_on(&self, job: &Job, host: &Host) -> bool {
        host.is_open() && self.missing_label(host, job.spec()).is_none()
    }

    /// With no host to run on, it keeps one empty place, and so says what it lacks.
    fn places_on_hosts(&self, job: &Job) -> u32 {
        (self.hosts_after("").filter(|host| self.is_wanted_on(job, host)).count() as u32).max(1)
    }

    /// Whether the service has a place for each host that suits it, and no replica on another.
    pub fn follows_hosts(&self, job: &Job) -> bool {
        let places = self.places_on_hosts(job);
        let is_right = |(task, host): (&Task, &Host)| {
            task.is_stopping() || task.index < places && self.is_wanted_on(job, host)
        };
        job.current.replicas == places && self.tasks_of(job).all(is_right)
    }

    pub(crate) fn follow_hosts(&mut self, id: JobId) -> Result<(), Conflict> {
        let job = self.active_job(id)?;
        if !job.spec().template.every_host {
            return Err(Conflict::Job);
        }
        let places = self.places_on_hosts(job);
        self.check_size(job, job.current.cpu, places).map_err(|_| Conflict::OverQuota)?;
        let reason = format!("one replica on each host makes {places}");
        self.record(Event::new(EventKind::Sized).job(job.name()).because(&*reason));
        self.fit_places_to_hosts(id);
        self.recount_claim(id);
        Ok(())
    }

    /// Stops the replicas on hosts that no longer suit the service, and numbers the others' places anew.
    pub(crate) fn fit_places_to_hosts(&mut self, id: JobId) {
        if !self.jobs[&id].spec().template.every_host {
            return;
        }
        let job = self.jobs[&id].clone();
        let places = self.places_on_hosts(&job);
        let (staying, leaving): (Vec<_>, Vec<_>) =
            self.tasks_of(&job).partition(|(_, host)| self.is_wanted_on(&job, host));
        let (mut numbers, mut taken) = (BTreeMap::<HostId, u32>::new(), BTreeSet::new());
        for (task, host) in &staying {
            if task.index < places && !numbers.contains_key(&host.id) && taken.insert(task.index) {
                numbers.insert(host.id, task.index);
            }
        }
        let mut free = (0..).filter(|index| !taken.contains(index));
        let mut moves = Vec::new();
        for (task, host) in staying {
            let number = numbers.entry(host.id).or_insert_with(|| free.next().unwrap_or(places));
            moves.extend((task.index != *number).then_some((task.reference(), *number)));
        }
        let mut leaving = Vec::from_iter(leaving.into_iter().map(|(task, _)| task.reference()));
        for task in &leaving {
            self.stop_task(
                *task,
                Afterwards::Nothing,
                Some("its host is drained, lost or relabelled"),
            );
        }
        // These end outside the places, so that none is taken for another's predecessor.
        leaving.retain(|task| self.task(*task).is_some_and(|it| it.index < places));
        moves.extend(leaving.into_iter().zip(places..));
        if !moves.is_empty() {
            self.end_replacements(id);
        }
        for (task, index) in moves {
            self.edit_task(task, |task| task.index = index);
        }
        self.job_mut(id).current.replicas = places;
    }
}
