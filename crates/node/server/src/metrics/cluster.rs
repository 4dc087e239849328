//! Metrics of this server's place in the cluster, and of the fleet.

use std::{fmt, sync::Arc};

use prometheus_client::{collector::Collector, encoding::DescriptorEncoder};
use tailbound_api::Fleet;
use tailbound_ledger::Ledger;
use tailbound_model::{MAX_MEASUREMENT_AGE, Millicores};
use tailbound_planner::Survey;
use tailbound_wire::{Digest, Throttle};

use super::{
    services, teams,
    writer::{Writer, by},
};
use crate::{fleet, http::Scope, replica::Replica};

/// Two windows over a target, and then the five seconds within which the floor is due.
const FLOOR_OVERDUE: u8 = 7;

/// Everything that one scrape reads.
pub struct Scrape {
    pub replica: Arc<Replica>,
    /// Absent without a quorum, so that old figures never pass for the present ones.
    pub ledger: Option<Arc<Ledger>>,
    pub scope: Scope,
}

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Scrape").finish_non_exhaustive()
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (mut out, replica) = (Writer::new(encoder, self.scope.clone()), &*self.replica);
        server(&mut out, replica)?;
        let help = "1 if this server reached a majority during this scrape.";
        out.gauge("server_has_quorum", help, self.ledger.is_some().into())?;
        let Some(ledger) = &self.ledger else { return Ok(()) };
        replica.measurements.survey(ledger, |survey| {
            let fleet = fleet::summarise(replica, &survey, &Default::default());
            hosts(&mut out, &fleet, &survey)?;
            work(&mut out, &fleet, survey.ledger)?;
            teams::write(&mut out, survey.ledger)?;
            super::schedules::write(&mut out, &survey)?;
            services::write(&mut out, &fleet, survey.ledger, replica.history.totals())
        })
    }
}

fn server(out: &mut Writer, replica: &Replica) -> fmt::Result {
    let (status, feed) = (replica.consensus.status(), replica.hub.stats());
    let voters = replica.consensus.members().iter().filter(|seat| seat.voter).count();
    let expiry = replica.identity.expires().seconds();
    let files = replica.history.folder();
    let specs = replica.applied().spec_bytes() as f64;
    for (name, help, value) in [
        ("server_is_leader", "1 if this server leads.", status.is_leader.into()),
        ("server_held", "1 while this server stands aside.", status.hold.is_some().into()),
        ("server_voters", "Voting servers in the cluster.", voters as f64),
        ("server_applied_index", "The last log entry applied.", status.applied_index as f64),
        ("server_snapshot_bytes", "The size of the last snapshot.", status.snapshot_bytes as f64),
        ("server_history_stored_bytes", "The latency history on disk.", files.bytes() as f64),
        (
            "server_history_unwritten",
            "1 while it cannot be written.",
            files.trouble().is_some().into(),
        ),
        ("server_job_spec_bytes", "Job specifications, as counted against their limit.", specs),
        ("server_disk_free_bytes", "Room left for the log.", status.free_bytes as f64),
        ("server_relays", "Relays attached to this server.", feed.relays as f64),
        ("server_certificate_expiry_seconds", "When its certificate ends, in Unix time.", expiry),
    ] {
        out.gauge(name, help, value)?;
    }
    out.counter("server_elections", "Leaderships seen.", status.elections)?;
    out.counter(
        "server_dropped_messages",
        "Feed messages that found a queue full.",
        feed.dropped_messages,
    )
}

fn hosts(out: &mut Writer, fleet: &Fleet, survey: &Survey) -> fmt::Result {
    let fresh = survey
        .ledger
        .hosts_after("")
        .filter(|host| survey.age(host).is_some_and(|age| age <= MAX_MEASUREMENT_AGE));
    let overdue =
        fresh.filter_map(|host| survey.digest(host)).filter(|digest| floor_is_overdue(digest));
    let hosts = &fleet.hosts;
    out.gauge("hosts", "Registered hosts.", hosts.total.into())?;
    let conditions = [
        ("stale", hosts.stale),
        ("lost", hosts.lost),
        ("draining", hosts.draining),
        ("throttled", hosts.throttled),
        ("throttle_overdue", overdue.count() as u32),
    ];
    let conditions =
        conditions.map(|(condition, count)| (by("condition", condition), count.into()));
    out.gauges("host_conditions", "Hosts in each condition.", conditions)?;
    let cores = [
        ("budget", fleet.budget.cpu),
        ("committed", fleet.committed.cpu),
        ("committed_used", fleet.harvest.committed_cpu),
        ("leftover", fleet.harvest.leftover_cpu),
        ("best_effort_used", fleet.harvest.best_effort_cpu),
    ];
    out.gauges(
        "cpu_cores",
        "The fleet's CPU.",
        cores.map(|(kind, cores)| (by("kind", kind), cores)),
    )?;
    let bytes = [("budget", fleet.budget.memory), ("committed", fleet.committed.memory)];
    let bytes = bytes.map(|(kind, bytes)| (by("kind", kind), bytes as f64));
    out.gauges("memory_bytes", "The fleet's memory.", bytes)
}

fn floor_is_overdue(digest: &Digest) -> bool {
    digest.throttle != Throttle::Floor
        && digest.best_effort_cpu > Millicores(0)
        && digest.residents.iter().any(|task| task.budget.bad_for >= FLOOR_OVERDUE)
}

fn work(out: &mut Writer, fleet: &Fleet, ledger: &Ledger) -> fmt::Result {
    let tasks = &fleet.tasks;
    let live = [("queued", tasks.queued), ("placed", tasks.placed), ("running", tasks.running)];
    out.gauges(
        "tasks",
        "Tasks in each state.",
        live.map(|(state, count)| (by("state", state), count as f64)),
    )?;
    let ended = [("succeeded", tasks.succeeded), ("failed", tasks.failed)];
    let ended = ended.map(|(state, count)| (by("state", state), count));
    out.counters("tasks_finished", "Batch tasks that ran to their end.", ended)?;
    let starved = ledger
        .waiting()
        .iter()
        .filter_map(|job| ledger.job(*job))
        .filter_map(|job| ledger.starved_since(job));
    let longest = starved.map(|since| ledger.stamp().steady.since(since)).max();
    let help = "The longest wait of a job that has queued tasks and none placed.";
    out.gauge("batch_starved_seconds", help, longest.unwrap_or_default().as_secs_f64())
}
