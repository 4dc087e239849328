//! The host controller: it judges guaranteed tasks and decides how far to hold back batch work.
//!
//! Call [`Controller::tick`] every [`TICK`] with what was measured, and apply the [`Limits`] that
//! it returns. Two mechanisms set them, and the stricter wins:
//!
//! - The **floor** (`floor`) is the promise: after two bad windows in a row, every best-effort job
//!   is held to under half of its unthrottled use. It needs no judgement and has no exceptions.
//! - The **search** (`search`) acts sooner and more narrowly. On significant harm it freezes the
//!   suspects, checks that this helped, then lets them back one at a time and step by step. A job
//!   that brings the harm back keeps a cap on the resource that it hurts through.
//!
//! `service` and `windows` turn requests and kernel queues into
//! evidence; `job` and `cap` hold what is
//! known about each best-effort job; `pacer` enforces a rate by freezing where no knob can.

mod budget;
mod cap;
mod controller;
mod evidence;
mod floor;
mod halver;
mod job;
mod notices;
mod pacer;
mod pieces;
mod reading;
mod recurring;
mod search;
mod service;
mod spikes;
mod windows;

use std::time::Duration;

pub use controller::{Controller, Decision, Health};
pub use halver::Halver;
pub use reading::{Guaranteed, Limits, PortReading, Reading, ServiceReading, Use, Waits};
pub use tailbound_coverage::Flow;
pub use tailbound_requests::{CLOSE_WAIT, Clocks, Intake, Piece};

/// How often the controller is told the counters and decides.
pub const TICK: Duration = Duration::from_millis(100);

/// An exporter outwaits a pause of the agent this long, which is half its usual timeout.
pub const BRIEF_PAUSE: Duration = Duration::from_secs(5);

/// How long after its end a window is first judged: an SDK's export delay, and some slack.
pub const GRACE: Duration = Duration::from_millis(250);
