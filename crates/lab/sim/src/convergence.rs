//! What must be true once the faults have ended.

use std::{collections::BTreeSet, sync::Arc};

use tailbound_ledger::{Host, Intent, Job, Ledger, Rollout, Standing, Task};
use tailbound_model::{MAX_MEASUREMENT_AGE, Shape, TaskId};
use tailbound_planner::Survey;

use crate::{
    host::{Machine, host_name},
    network::START_SECOND,
    world::World,
};

/// Which batch tasks need not have finished.
type Excuse = fn(&Machine, &TaskId) -> bool;

fn ensure(holds: bool, lack: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(lack()) }
}

impl World {
    /// Says what is not yet as it should be.
    pub fn check_converged(&self, excuse: Excuse) -> Result<(), String> {
        let (io, ledger) = (&self.io, &self.io.oracle.ledger);
        let healed = io.cuts.is_empty() && io.flaky.is_empty() && io.slow.is_empty();
        let awake = self.paused.values().all(|&until| until < io.now);
        ensure(healed && awake && self.agents.iter().all(Option::is_some), || {
            "a fault remains".into()
        })?;
        ensure(self.clients.are_answered(), || "a write is unanswered".into())?;
        ensure(self.leader().is_some(), || "nobody leads".into())?;
        for (index, slot) in self.servers.iter().enumerate() {
            let server = slot.running.as_ref().filter(|server| server.raft.gate.is_caught_up());
            let view = &server.ok_or_else(|| format!("server {index} is not taking part"))?.view;
            // The leader never stops committing, so a follower may lack the very latest entries.
            ensure(view.ledger.version().index + 2 >= ledger.version().index, || {
                format!("server {index} is behind")
            })?;
            let survey = Survey { ledger, fleet: &view.fleet, now: view.clock.mono(io.now) };
            for host in ledger.hosts_after("") {
                let fresh = survey.age(host).is_some_and(|age| age <= MAX_MEASUREMENT_AGE);
                ensure(fresh, || format!("server {index} has no fresh digest of {}", host.name()))?;
            }
        }
        for machine in &self.machines {
            let name = host_name(machine.index);
            let host =
                ledger.host_named(name.as_str()).filter(|host| host.standing == Standing::Present);
            let host = host.ok_or_else(|| format!("{name} is not present"))?;
            // A rollout that lacks room may wait for it, as long as the job says so.
            let unblocked =
                |task: &&Arc<Task>| ledger.job(task.job).is_none_or(|job| job.blocked.is_none());
            let unsettled = host.tasks.values().filter(unblocked).find(|task| {
                task.intent != Intent::Run || task.leaving || !task.batch && !task.is_ready(host)
            });
            if let Some(task) = unsettled {
                return Err(format!(
                    "task {} on {name} is {:?} and {:?}",
                    task.id, task.intent, task.phase
                ));
            }
            let running: BTreeSet<_> = machine.living().map(|(id, _)| id).collect();
            let wanted = host.tasks.values().filter(|task| task.intent == Intent::Run);
            let wanted: BTreeSet<_> = wanted.map(|task| &task.id).collect();
            ensure(running == wanted, || format!("{name} runs {running:?}, not {wanted:?}"))?;
        }
        let mut jobs = ledger.jobs_after("");
        jobs.try_for_each(|job| self.check_job(ledger, job, excuse))
    }

    fn check_job(&self, ledger: &Ledger, job: &Job, excuse: Excuse) -> Result<(), String> {
        let (name, live) = (job.name(), job.live.len());
        match job.spec().shape {
            _ if job.stopped => ensure(live == 0, || format!("{name} is stopped, but has tasks")),
            // A service that lacks room must say so.
            Shape::Service { .. } if job.blocked.is_some() => {
                let idle = |host: &&Host| host.is_open() && host.tasks.is_empty();
                let room = ledger
                    .hosts_after("")
                    .filter(idle)
                    .filter(|host| (job.size() + job.size()).fits(host.free()))
                    .count();
                ensure(room < job.current.replicas as usize, || {
                    format!("{name} is blocked beside empty hosts")
                })
            }
            Shape::Service { .. }
                if matches!(job.rollout, Rollout::Rolling | Rollout::RollingBack) =>
            {
                Err(format!("{name} is still {:?}", job.rollout))
            }
            Shape::Service { .. } => {
                let indexes: BTreeSet<_> =
                    ledger.tasks_of(job).map(|(task, _)| task.index).collect();
                let whole =
                    live == indexes.len() && indexes.into_iter().eq(0..job.current.replicas);
                ensure(whole, || format!("{name} has {live} of {} replicas", job.current.replicas))
            }
            Shape::Batch { tasks, .. } => {
                let accounted = job.succeeded + job.unplaced() + live as u64;
                ensure(accounted == u64::from(tasks), || {
                    format!("{name} accounts for {accounted} of {tasks} tasks")
                })?;
                let may_be_held = |task| self.machines.iter().any(|host| excuse(host, task));
                ensure(job.live.keys().all(may_be_held), || {
                    format!("{name} has not finished on {:?}", job.live)
                })?;
                let memory = job.spec().template.memory;
                let fits = ledger.hosts_after("").any(|host| {
                    host.is_open() && host.tasks.is_empty() && host.spare_memory() >= memory
                });
                ensure(job.queued() == 0 || !fits, || {
                    format!("{name} is queued beside an empty host")
                })
            }
        }
    }

    /// Checks that are worth making once, on a cluster that has converged.
    pub fn check_end(&self) -> Result<(), String> {
        let oracle = &self.io.oracle;
        let snapshot = tailbound_codec::encode(&oracle.ledger);
        let restored =
            tailbound_codec::decode::<Ledger>(&snapshot).map_err(|error| error.to_string())?;
        ensure(restored == oracle.ledger, || "the ledger changes in a snapshot".into())?;
        for server in self.servers.iter().filter_map(|slot| slot.running.as_ref()) {
            let totals = server.totals.cells();
            for (&job, &served) in &oracle.requests {
                let query = tailbound_feed::WindowQuery::requests(
                    job,
                    START_SECOND - 3600..START_SECOND + 3600,
                    3600,
                );
                let windows = self
                    .io
                    .history
                    .manifest
                    .windows((&query, 0), &self.io.history)
                    .map_err(|error| error.to_string())?;
                let in_windows = windows.iter().map(|window| window.sketch.count()).sum();
                let in_total = totals
                    .iter()
                    .find(|(other, _)| *other == job)
                    .map_or(0, |(_, total)| total.series.requests().count());
                for (place, counted) in [("windows", in_windows), ("total", in_total)] {
                    ensure(counted <= served, || {
                        format!(
                            "the {place} of job {job} came to {counted} of its {served} requests"
                        )
                    })?;
                }
            }
        }
        Ok(())
    }
}
