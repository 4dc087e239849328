//! One stretch of a trial on one machine: start the tasks, send the load, and measure.

use std::{io, time::Duration};

use anyhow::{Context, Result};
use tailbound_model::JobSpec;
use tailbound_workloads::load::{Client, Plan};

use crate::{
    record::{Measured, Part},
    rig::{Clock, Rig},
    rivals::placement::arrivals,
    scenario::{Scenario, Service},
    scheduler::Scheduler,
};

const TICK: Duration = Duration::from_millis(5);
/// How far into each second the one before it is looked at, by when its answers are mostly in.
const OBSERVE_AFTER: Duration = Duration::from_millis(50);

/// A segment's place in the timetable, in Unix seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Times {
    /// The scheduler and the services start.
    pub setup: u64,
    /// The load starts, or the batch jobs if there are no services.
    pub settle: u64,
    /// Measuring starts, and batch jobs arrive beside the services.
    pub measure: u64,
    pub end: u64,
}

impl Times {
    pub fn later_by(self, seconds: u64) -> Self {
        let [setup, settle, measure, end] =
            [self.setup, self.settle, self.measure, self.end].map(|time| time + seconds);
        Self { setup, settle, measure, end }
    }
}

pub(crate) struct Segment<'a> {
    pub rig: &'a Rig,
    pub scenario: &'a Scenario,
    pub part: &'a Part,
    /// A batch job to leave out.
    pub without: Option<usize>,
    pub seed: u64,
    pub times: Times,
}

struct Progress {
    /// How many of each client's windows the scheduler has been shown.
    seen: Vec<usize>,
    streams: Vec<Stream>,
}

/// Short jobs that keep arriving.
struct Stream {
    job: usize,
    /// Counted on from the meter's total at its start.
    submitted: u64,
}

impl Segment<'_> {
    /// A lone machine that is late puts off its `times`, since it has no other to keep in step with.
    pub fn run(&mut self, scheduler: &mut dyn Scheduler) -> Result<Measured> {
        let rig = self.rig;
        let services =
            if *self.part == Part::Reference { &[] } else { &self.scenario.services[..] };
        let specs = services.iter().map(|service| service.spec(&rig.program, rig.programs.path()));
        let specs = specs.collect::<Result<Vec<_>>>()?;
        let refusals = scheduler.start_services(&specs)?;

        match self.scenario.hosts {
            1 => self.times = self.times.later_by(rig.clock.meet_or_put_off(self.times.settle)?),
            _ => rig.clock.meet(self.times.settle)?,
        }
        let times = self.times;
        let clients = self.start_clients(services, &specs, scheduler)?;
        refusals.keys().for_each(|&service| clients[service].end_after(Duration::ZERO));
        let mut progress = Progress { seen: vec![0; clients.len()], streams: Vec::new() };
        if *self.part == Part::Reference {
            progress.streams = self.start_batch(scheduler)?;
        }
        self.drive(scheduler, &clients, &mut progress, times.settle..times.measure)?;

        let (mut totals, cpu_before) = (self.totals(), scheduler.service_cpu_time()?);
        let stolen_before = stolen_time();
        if matches!(self.part, Part::Shared(_)) {
            progress.streams = self.start_batch(scheduler)?;
        }
        let mut work = vec![Vec::new(); totals.len()];
        for second in times.measure..times.end {
            self.drive(scheduler, &clients, &mut progress, second..second + 1)?;
            let before = std::mem::replace(&mut totals, self.totals());
            work.iter_mut()
                .enumerate()
                .for_each(|(job, work)| work.push(totals[job] - before[job]));
        }
        let seconds = (times.end - times.measure) as usize;
        let service_cores =
            (scheduler.service_cpu_time()? - cpu_before).as_secs_f64() / seconds as f64;

        let stolen = stolen_time().zip(stolen_before).map(|(after, before)| after - before);

        let settling = (times.measure - times.settle) as usize;
        let measured =
            |client: Client| client.finish().into_iter().skip(settling).take(seconds).collect();
        Ok(Measured {
            windows: clients.into_iter().map(measured).collect(),
            work,
            service_cores,
            refusals,
            stolen_cores: stolen.map(|time| time / seconds as f64),
        })
    }

    /// Submits the batch jobs that never end, and returns the streams.
    fn start_batch(&self, scheduler: &mut dyn Scheduler) -> Result<Vec<Stream>> {
        let (jobs, wiring, totals) = (&self.scenario.jobs, self.rig.wiring(), self.totals());
        let spec = |job: usize| match self.part {
            Part::Reference => jobs[job].reference_spec(wiring),
            _ => jobs[job].spec(wiring, self.times.measure),
        };
        let order = arrivals(jobs.len(), self.seed).into_iter();
        let (streams, endless): (Vec<_>, Vec<_>) =
            order.filter(|&job| Some(job) != self.without).partition(|&job| jobs[job].stream);
        scheduler.start_batch(&endless.into_iter().map(spec).collect::<Result<Vec<_>>>()?)?;
        Ok(streams.into_iter().map(|job| Stream { job, submitted: totals[job] }).collect())
    }

    /// Submits a job in place of each of the stream's that has ended.
    fn top_up(&self, scheduler: &mut dyn Scheduler, stream: &mut Stream) -> Result<()> {
        let job = &self.scenario.jobs[stream.job];
        while stream.submitted < self.rig.meter.total(job.name.as_str()) + u64::from(job.copies) {
            stream.submitted += 1;
            scheduler.start_batch(&[job.streamed_spec(self.rig.wiring(), stream.submitted)?])?;
        }
        Ok(())
    }

    fn totals(&self) -> Vec<u64> {
        self.scenario.jobs.iter().map(|job| self.rig.meter.total(job.name.as_str())).collect()
    }

    fn start_clients(
        &self,
        services: &[Service],
        specs: &[JobSpec],
        scheduler: &dyn Scheduler,
    ) -> Result<Vec<Client>> {
        let mut plans = Vec::new();
        for (index, (service, spec)) in services.iter().zip(specs).enumerate() {
            let promise = spec.template.promise.clone().context("a service has no promise")?;
            let seed = self.seed << 32 | (index << 16 | self.rig.host) as u64;
            let steady = Plan::steady(promise.rate as f64, promise.targets);
            plans.push((
                Plan { shape: service.shape()?, seed, ..steady },
                scheduler.replicas(index),
            ));
        }
        self.rig.link.outside(|| {
            outrank_everything().context("giving the clients real-time priority")?;
            Ok(plans
                .into_iter()
                .map(|(plan, replicas)| Client::start_share(plan, replicas))
                .collect())
        })?
    }

    /// Keeps the scheduler and the clients informed through these Unix seconds.
    fn drive(
        &self,
        scheduler: &mut dyn Scheduler,
        clients: &[Client],
        Progress { seen, streams }: &mut Progress,
        seconds: std::ops::Range<u64>,
    ) -> Result<()> {
        for second in seconds.map(Duration::from_secs) {
            let mut observed = false;
            while let Some(left) = (second + Duration::from_secs(1)).checked_sub(Clock::now()) {
                let now = Clock::now();
                if !observed && now >= second + OBSERVE_AFTER {
                    observed = true;
                    let fresh = clients.iter().zip(&mut *seen).map(|(client, seen)| {
                        let windows = client.windows_from(*seen);
                        *seen += windows.len();
                        windows
                    });
                    scheduler.observe(fresh.collect())?;
                }
                streams.iter_mut().try_for_each(|stream| self.top_up(scheduler, stream))?;
                scheduler.tick(now)?;
                clients
                    .iter()
                    .enumerate()
                    .for_each(|(i, client)| client.set_share(scheduler.replicas(i)));
                self.rig.clock.wait_until(now + left.min(TICK))?;
            }
        }
        Ok(())
    }
}

/// Lets this thread, and those that it starts, preempt the sink, the server and all else on their CPU.
/// At any nice value, a client may wait out another thread's time slice, and count that as latency.
fn outrank_everything() -> io::Result<()> {
    // SAFETY: `sched_param` is plain data, for which zeroes are valid, and it outlives the call.
    let result = unsafe {
        let mut lowest: libc::sched_param = std::mem::zeroed();
        lowest.sched_priority = 1;
        libc::sched_setscheduler(0, libc::SCHED_FIFO, &lowest)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Seconds since boot in which a hypervisor ran something else on this machine's CPUs.
fn stolen_time() -> Option<f64> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks: f64 = stat.split_whitespace().nth(8)?.parse().ok()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}
