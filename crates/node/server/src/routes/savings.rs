//! The savings in `GET /v1/report`.

use tailbound_api::{Amount, BusyStep, Report, Savings, TeamShare};
use tailbound_ledger::{CellUse, Ledger};
use tailbound_model::{Millicores, UnixMillis, counted, grouped};
use tailbound_planner::Pools;

const GIB: f64 = (1_u64 << 30) as f64;

/// Nothing if the cell's use is not on record for any of the report's period.
pub fn of(ledger: &Ledger, report: &Report) -> Option<Savings> {
    let period = UnixMillis(report.from * 1000)..UnixMillis(report.to * 1000);
    let steps = Vec::from_iter(ledger.cell_use(period).filter(|_| report.from < report.to));
    let used = steps.iter().copied().reduce(CellUse::then)?;
    let finished = report.batch.finished_core_hours * 3600.0 / (report.to - report.from) as f64;
    let pools = Pools::new(used, finished);
    let promises_missed = report.promises.iter().filter(|it| it.kept == Some(false)).count();
    let BusyStep { busy_without_batch, busy, .. } = step(used);
    let hosts_saved = (pools.services + pools.batch).saturating_sub(used.hosts);
    Some(Savings {
        from: used.start.seconds(),
        to: used.end.seconds(),
        busy_without_batch,
        busy,
        hosts: used.hosts,
        service_pool_hosts: pools.services,
        batch_pool_hosts: pools.batch,
        hosts_saved,
        promises_missed,
        summary: summary(pools, used.hosts, hosts_saved, promises_missed),
        steps: steps.into_iter().map(step).collect(),
        teams: teams(ledger, used),
    })
}

fn step(used: CellUse) -> BusyStep {
    BusyStep {
        start: used.start.seconds(),
        seconds: used.end.seconds() - used.start.seconds(),
        busy_without_batch: (used.committed / used.capacity).min(1.0),
        busy: ((used.committed + used.best_effort) / used.capacity).min(1.0),
    }
}

fn summary(Pools { services, batch }: Pools, hosts: u32, saved: u32, missed: usize) -> String {
    let all = counted(services + batch, "host");
    let [services, batch, hosts] = [services, batch, hosts].map(|it| grouped(it.into()));
    let outcome = match (saved, missed) {
        (0, _) => "so it saved none".into(),
        (_, 0) => format!("so it saved {}", grouped(saved.into())),
        _ => format!(
            "which is {} fewer, but it missed {} that separate pools might have kept",
            grouped(saved.into()),
            counted(missed, "promise")
        ),
    };
    format!(
        "Separate pools would have needed {all}: {services} for services and {batch} for batch work. \
         The cell had {hosts}, {outcome}."
    )
}

fn teams(ledger: &Ledger, CellUse { start, end, .. }: CellUse) -> Vec<TeamShare> {
    let seconds = (end.seconds() - start.seconds()).max(1.0);
    let shares = ledger.teams().map(|(name, team)| {
        let used = ledger.use_in(team, start.max(team.origin.time).min(end)..end);
        let memory = (used.committed_memory * GIB / seconds) as u64;
        TeamShare {
            team: name.clone(),
            reserved: Amount { cpu: used.committed_cpu / seconds, memory },
            cpu_quota: team.limits.cpu.map(Millicores::cores),
            memory_quota: team.limits.memory.map(|it| it.0),
            best_effort_cpu: used.best_effort_cpu / seconds,
        }
    });
    shares.collect()
}
