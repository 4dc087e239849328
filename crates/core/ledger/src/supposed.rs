//! A cell that is only supposed, on which a forecast tries placements. It cannot be committed.

use std::sync::Arc;

use tailbound_model::{JobId, JobSpec, Millicores, Resources, TaskId};
use tailbound_wire::Hello;

use crate::{Host, HostId, Job, Ledger, Release, Rollout, Standing, Task, TaskRef};

/// Services at rest on their present versions, with no batch work. It keeps only the books that placement reads.
pub struct Supposed(Ledger);

impl Supposed {
    /// The hosts of `real` under the same ids, all closed and empty, and no job.
    pub fn new(real: &Ledger) -> Self {
        let hosts = real.hosts.iter().map(|host| blank(host.id, host.hello.clone()));
        Self(Ledger {
            version: real.version,
            stamp: real.stamp,
            last_task: real.last_task,
            cluster_version: real.cluster_version,
            hosts: hosts.collect(),
            host_ids: real.host_ids.clone(),
            access: real.access.clone(),
            vouched: real.vouched.clone(),
            teams: real.teams.clone(),
            ..Ledger::default()
        })
    }

    /// For reading.
    pub fn ledger(&self) -> &Ledger {
        &self.0
    }

    /// Lets a host take replicas.
    pub fn open(&mut self, host: HostId) {
        self.0.host_mut(host).standing = Standing::Present;
    }

    /// Adds a closed host with the size and the labels of `model`.
    pub fn add_host(&mut self, model: HostId) -> HostId {
        let (ledger, id) = (self.0.clone(), HostId(self.0.host_slots()));
        let model = ledger.host(model);
        let mut names = (0..).map(|clash| format!("added-{}-{clash}", id.0));
        let name = names.find(|it| !ledger.host_ids.contains_key(it.as_str())).expect("endless");
        let mut hello = Hello::clone(&model.hello);
        hello.host = name.parse().expect("it is a valid name");
        hello.labels.insert("host".into(), name.clone());
        let [old, new] = [model.name().as_str(), &name].map(|it| format!("agent/{it}"));
        if let Some(labels) = ledger.vouched.get(&old) {
            self.0.vouched.insert(new, labels.clone());
        }
        self.0.host_ids.insert(hello.host.clone(), id);
        self.0.hosts.push_back(blank(id, hello.into()));
        id
    }

    /// Takes away every job, and keeps the hosts.
    pub fn clear(&mut self) {
        self.0.jobs.clear();
        for host in self.0.hosts.iter_mut().filter(|host| !host.tasks.is_empty()) {
            let host = Arc::make_mut(host);
            (host.tasks, host.committed) = Default::default();
        }
    }

    /// Adds `real` as `spec`, with this many replicas of `cpu`, none of which is placed.
    pub fn add_job(&mut self, real: &Job, spec: Arc<JobSpec>, cpu: Millicores, replicas: u32) {
        let job = Job {
            templates: [(real.current.revision, spec.template.clone())].into(),
            current: Release { spec, cpu, replicas, ..real.current.clone() },
            good: Vec::new(),
            rollout: Rollout::Complete,
            live: Default::default(),
            canary: None,
            // Services gather only to leave hosts for batch work.
            exposure: None,
            ..real.clone()
        };
        self.0.jobs.insert(real.id, Arc::new(job));
    }

    /// Books a replica of `cpu`, if the host has that much free. One that exists keeps its `id`.
    pub fn place(
        &mut self,
        job: JobId,
        id: Option<TaskId>,
        host: HostId,
        cpu: Millicores,
    ) -> Option<TaskRef> {
        let size = Resources { cpu, ..self.0.jobs[&job].size() };
        if !size.fits(self.0.host(host).free()) {
            return None;
        }
        let id = id.unwrap_or_else(|| self.0.new_task_ids(1));
        let task = Task { size, charge: size, ..self.0.new_task(id, job, 0, host) };
        self.0.job_mut(job).live.insert(id, host);
        let books = self.0.host_mut(host);
        books.committed += size;
        books.tasks.insert(id, Arc::new(task));
        Some(TaskRef { host, task: id })
    }

    /// Undoes [`Self::place`].
    pub fn remove(&mut self, replica: TaskRef) {
        let host = self.0.host_mut(replica.host);
        let Some(task) = host.tasks.remove(&replica.task) else { return };
        host.committed -= task.charge;
        self.0.job_mut(task.job).live.remove(&task.id);
    }
}

fn blank(id: HostId, hello: Arc<Hello>) -> Arc<Host> {
    let budget = hello.capacity;
    Arc::new(Host { standing: Standing::Forgotten, budget, ..Host::new(id, hello, <_>::default()) })
}
