//! One model of each program's capacity, from which sizes, headroom, replica counts and refusals come.
//!
//! The evidence is a [`Profile`](tailbound_model::Profile) in the ledger: what one replica did at a
//! few rates. `learn` keeps it up to date, `inherit` passes it to the next version or to another job,
//! and `model` reads ranges off it with the formulas of `queue`. `demand` turns those into what a
//! job needs of its hosts, `scaling` and `full_hosts` into its number of replicas, and `report` into what its owner is told.

mod demand;
mod failures;
mod full_hosts;
mod inherit;
mod learn;
mod model;
mod queue;
mod report;
mod scaling;

pub(crate) use demand::{FULLNESS, Losses, even_rate, reservation};
pub(crate) use inherit::{Start, is_same_program, twins};
pub(crate) use learn::merged;
pub(crate) use model::Model;
pub use model::{Limit, Range};
pub use report::Capacity;
pub(crate) use report::NO_ROOM;
pub(crate) use scaling::Overload;
