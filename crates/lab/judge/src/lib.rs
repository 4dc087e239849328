//! Scores the host controller on modelled hosts, by the harvest benchmark's rules.
//!
//! A `host` runs the `service`s and `batch` jobs of one of the `cases` for ten minutes, under the
//! real controller (`controlled`) or one of its `rivals`. `scorecard.txt` has the outcome, so that a
//! change of policy is a readable diff.

mod batch;
mod cases;
mod controlled;
mod host;
mod recorded;
mod rivals;
pub mod scorecard;
mod service;

/// The model advances by this many seconds at a time.
const STEP: f64 = 0.01;
