//! Finds committed room: which hosts may take a replica, which of them should, and the grants.

mod choose;
mod control;
mod excess;
mod fit;
mod headroom;
mod in_turn;
mod link;
mod neighbours;
mod staff;
mod walk;

pub(crate) use choose::{Query, choose_hosts};
pub(crate) use control::grant_control;
pub(crate) use excess::is_excess;
pub(crate) use fit::{USE_TOLERANCE, Urgency, fixed_ports};
pub(crate) use headroom::Bursts;
pub(crate) use neighbours::Spikes;
pub(crate) use staff::{Opening, SURGE_DIVISOR, grant_on, grant_openings, staff_version};
pub(crate) use walk::{eligible_hosts, shuffled};
