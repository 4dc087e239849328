//! A modelled cell, in which the real planner and ledger place finite batch work beside services.
//!
//! The hosts, their controllers and the programs are arithmetic, so ten minutes of a cell take under
//! a second. It compares designs and shows a change of policy as a diff of `scorecard.txt`. It is no
//! evidence about real machines.

mod cases;
mod cell;
mod host;
mod programs;
mod rivals;
mod score;
mod tailbound;

pub use cases::{Case, Load, cases};
pub use cell::Policy;
pub use score::{Score, score};
