//! Turning the kernel's running totals into rates.

use std::time::Duration;

use tailbound_controller::Use;
use tailbound_isolation::{DiskCounter, JobGroup, Result};

/// The growth of a total since it was last read.
#[derive(Debug, Default)]
pub(crate) struct Growth(Option<Duration>);

impl Growth {
    /// Zero at the first reading, at a failed one, and when a group was made anew.
    pub fn take(&mut self, total: Result<Duration>) -> Duration {
        let before = std::mem::replace(&mut self.0, total.ok());
        self.0.zip(before).map_or(Duration::ZERO, |(now, before)| now.saturating_sub(before))
    }
}

/// The CPU and disk use of a task or a job.
#[derive(Debug, Default)]
pub(crate) struct UseMeter {
    cpu: Growth,
    pub disk: DiskCounter,
    sent: Option<u64>,
}

impl UseMeter {
    /// The bytes that the job has sent since the last call, where the kernel counts them.
    pub fn sent(&mut self, job: &JobGroup) -> Option<u64> {
        let total = job.sent()?;
        Some(self.sent.replace(total).map_or(0, |before| total.saturating_sub(before)))
    }

    pub fn take(&mut self, cpu_time: Result<Duration>, sent: u64, elapsed: Duration) -> Use {
        let seconds = elapsed.as_secs_f64().max(1e-3);
        Use {
            cpu: self.cpu.take(cpu_time).as_secs_f64() / seconds,
            disk: self.disk.take() as f64 / seconds,
            network: sent as f64 / seconds,
        }
    }
}
