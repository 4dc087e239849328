//! Metrics of each team: its limits, what it holds, and what it has used.

use std::fmt;

use tailbound_ledger::{Ledger, Team, Usage};

use super::writer::{Writer, by};

pub fn write(out: &mut Writer, ledger: &Ledger) -> fmt::Result {
    let mut gauge = |name, help, value: fn(&Team) -> Option<f64>| {
        let values =
            ledger.teams().filter_map(|(name, team)| Some((by("team", name), value(team)?)));
        out.gauges(name, help, values)
    };
    gauge("team_quota_cores", "Its quota of committed CPU.", |it| Some(it.limits.cpu?.cores()))?;
    gauge("team_quota_bytes", "Its quota of committed memory.", |it| {
        Some(it.limits.memory?.0 as f64)
    })?;
    gauge("team_committed_cores", "CPU that its replicas reserve.", |it| {
        Some(it.meter.committed.cpu.cores())
    })?;
    gauge("team_committed_bytes", "Memory that its replicas reserve.", |it| {
        Some(it.meter.committed.memory.0 as f64)
    })?;
    gauge("team_queued_tasks", "Its tasks that wait for a host.", |it| Some(it.queued as f64))?;

    let mut counter = |name, help, values: fn(Usage) -> [f64; 2]| {
        let series = ledger.teams().flat_map(|(name, team)| {
            let classes =
                ["committed", "best_effort"].into_iter().zip(values(ledger.total_use(team)));
            classes.map(move |(class, value)| {
                ([by("team", name), by("class", class)].concat(), value as u64)
            })
        });
        out.counters(name, help, series)
    };
    counter("team_core_seconds", "CPU reserved, or used by best-effort tasks.", |it| {
        [it.committed_cpu, it.best_effort_cpu]
    })?;
    counter("team_gib_seconds", "Memory given to its tasks.", |it| {
        [it.committed_memory, it.best_effort_memory]
    })
}
