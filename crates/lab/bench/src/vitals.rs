//! Watches the machine itself: how busy it is, and what other tenants take.

use std::{fs, io, thread, time::Duration};

use tailbound_isolation::CpuSet;

use crate::{clock::Clock, record::Vital, trial::Run};

/// The CPUs' time since the machine started.
pub(crate) fn read(cpus: &CpuSet) -> io::Result<Vital> {
    let mut total = Vital::default();
    for line in fs::read_to_string("/proc/stat")?.lines().flat_map(|it| it.strip_prefix("cpu")) {
        let fields: Vec<u64> = line.split(' ').map_while(|field| field.parse().ok()).collect();
        if let [cpu, user, nice, system, _idle, _wait, irq, soft, stolen, ..] = fields[..]
            && cpus.iter().any(|ours| ours as u64 == cpu)
        {
            total.busy += user + nice + system + irq + soft;
            total.stolen += stolen;
        }
    }
    Ok(total)
}

/// Each scored second. It returns at the end of the run.
pub(crate) fn sample(run: &Run, cpus: &CpuSet) -> io::Result<Vec<Vital>> {
    let totals = (0..=run.setting.seconds).map(|second| {
        thread::sleep((run.zero() + Duration::from_secs(second)).saturating_sub(Clock::now()));
        read(cpus)
    });
    let change = |pair: &[Vital]| Vital {
        busy: pair[1].busy.saturating_sub(pair[0].busy),
        stolen: pair[1].stolen.saturating_sub(pair[0].stolen),
    };
    Ok(totals.collect::<io::Result<Vec<_>>>()?.windows(2).map(change).collect())
}

/// For this thread and whatever it starts.
pub(crate) fn confine(cpus: impl IntoIterator<Item = usize>) -> io::Result<()> {
    let mut mask = rustix::thread::CpuSet::new();
    cpus.into_iter().for_each(|cpu| mask.set(cpu));
    Ok(rustix::thread::sched_setaffinity(None, &mask)?)
}

/// For this thread and whatever it starts.
pub(crate) fn schedule(policy: i32, sched_priority: i32) -> io::Result<()> {
    // SAFETY: the parameter outlives the call.
    match unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority }) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
