//! Checks what a server would list as each service's endpoints.

use std::collections::BTreeSet;

use tailbound_ledger::Standing;
use tailbound_model::{Incarnation, JobId, TaskId};
use tailbound_planner::{Silences, Survey};

use super::Oracle;

/// The tasks that have really had a live process under each start of an agent.
pub type Lives = BTreeSet<(Incarnation, TaskId)>;

impl Oracle {
    /// No replica is listed that had died before its host's registered agent started. And a service
    /// with a ready replica has an endpoint.
    pub fn check_endpoints(&mut self, survey: &Survey, silences: &Silences) {
        for job in survey.ledger.tended_from(JobId(0)).filter(|job| !job.spec().shape.is_batch()) {
            let listed = survey.endpoints(job, silences);
            for (task, host) in &listed {
                self.require(self.lives.contains(&(host.hello.incarnation, task.id)), || {
                    format!(
                        "endpoints: task {} is listed, and died before its agent started",
                        task.id
                    )
                });
            }
            let tasks = survey.ledger.tasks_of(job);
            let ready = tasks.filter(|(task, host)| task.is_ready(host)).count();
            self.require(ready == 0 || !listed.is_empty(), || {
                format!("endpoints: {} has {ready} ready replicas, and none is listed", job.name())
            });
            if listed.iter().filter(|(_, host)| host.standing == Standing::Present).count() < ready
            {
                self.tally.count("lists without a silent host's endpoints");
            }
        }
    }
}
