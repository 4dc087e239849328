//! Whatever starts and protects a segment's tasks.

mod agent;
mod handover;
mod plain;
mod tailbound;

use std::{net::SocketAddr, time::Duration};

use anyhow::Result;
pub use handover::{Invitation, Meeting};
pub(crate) use plain::Plain;
pub(crate) use tailbound::Tailbound;
use tailbound_model::JobSpec;
use tailbound_sketch::Summary;

use crate::record::Refusals;

/// Every machine makes the same calls at the same times. Dropping it removes all that it started.
pub(crate) trait Scheduler {
    fn start_services(&mut self, services: &[JobSpec]) -> Result<Refusals>;

    fn start_batch(&mut self, jobs: &[JobSpec]) -> Result<()>;

    /// A service's ready replicas, with `None` for those on other hosts.
    fn replicas(&self, service: usize) -> Vec<Option<SocketAddr>>;

    /// Called once a second with each service's new windows, which only rivals may look at.
    fn observe(&mut self, _windows: Vec<Vec<Summary>>) -> Result<()> {
        Ok(())
    }

    /// Called every few milliseconds.
    fn tick(&mut self, _now: Duration) -> Result<()> {
        Ok(())
    }

    /// The CPU time of this host's services so far, where it is known.
    fn service_cpu_time(&self) -> Result<Duration> {
        Ok(Duration::ZERO)
    }
}
