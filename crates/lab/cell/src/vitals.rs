//! Watches the machine itself: how busy it is, what other tenants take, and when it stands still.

use std::{
    fs, io,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use tailbound_bench::Clock;
use tailbound_isolation::CpuSet;

use crate::{
    record::{Stall, Vital},
    trial::Run,
};

/// Rare enough to cost nothing, and frequent enough to catch every stall of 15 ms.
const TICK: Duration = Duration::from_millis(5);
const LEAST_STALL: Duration = Duration::from_millis(10);

pub(crate) struct Vitals {
    seconds: JoinHandle<io::Result<Vec<Vital>>>,
    tickers: Vec<JoinHandle<io::Result<Vec<Stall>>>>,
}

impl Vitals {
    pub fn start(run: &Run, cpus: &CpuSet) -> Self {
        let ticker = |cpu| {
            let run = run.clone();
            thread::spawn(move || tick(&run, cpu))
        };
        let tickers = cpus.iter().map(ticker).collect();
        let (run, cpus) = (run.clone(), cpus.clone());
        Self { seconds: thread::spawn(move || sample(&run, &cpus)), tickers }
    }

    /// Waits for the end of the run.
    pub fn finish(self) -> Result<(Vec<Vital>, Vec<Stall>)> {
        let mut stalls = Vec::new();
        for ticker in self.tickers {
            stalls.extend(ticker.join().expect("it does not panic")?);
        }
        Ok((self.seconds.join().expect("it does not panic")?, stalls))
    }
}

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

fn sample(run: &Run, cpus: &CpuSet) -> io::Result<Vec<Vital>> {
    let totals = (0..=run.seconds).map(|second| {
        thread::sleep((run.zero() + Duration::from_secs(second)).saturating_sub(Clock::now()));
        read(cpus)
    });
    let change = |pair: &[Vital]| Vital {
        busy: pair[1].busy.saturating_sub(pair[0].busy),
        stolen: pair[1].stolen.saturating_sub(pair[0].stolen),
    };
    Ok(totals.collect::<io::Result<Vec<_>>>()?.windows(2).map(change).collect())
}

fn tick(run: &Run, cpu: usize) -> io::Result<Vec<Stall>> {
    confine([cpu])?;
    // Above the clients, so that their own work is not taken for a stall.
    use_real_time(2)?;
    thread::sleep(run.zero().saturating_sub(Clock::now()));
    let mut stalls = Vec::new();
    while Clock::now() < run.end() {
        let (at, before) = (run.now(), Instant::now());
        thread::sleep(TICK);
        let late = before.elapsed().saturating_sub(TICK);
        if late >= LEAST_STALL {
            stalls.push(Stall { at, cpu, ms: late.as_millis() as u64 });
        }
    }
    Ok(stalls)
}

/// For this thread and whatever it starts.
pub(crate) fn confine(cpus: impl IntoIterator<Item = usize>) -> io::Result<()> {
    let mut mask = rustix::thread::CpuSet::new();
    cpus.into_iter().for_each(|cpu| mask.set(cpu));
    Ok(rustix::thread::sched_setaffinity(None, &mask)?)
}

/// For this thread and whatever it starts.
pub(crate) fn use_real_time(sched_priority: i32) -> io::Result<()> {
    // SAFETY: the parameter outlives the call.
    match unsafe {
        libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority })
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
