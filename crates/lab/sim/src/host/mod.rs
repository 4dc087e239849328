//! A host: a modelled machine, and an agent's loop around the real cores.

mod agent;
mod guard;
mod machine;
pub mod volumes;

pub use agent::Agent;
pub use machine::Machine;
use tailbound_model::HostName;

pub fn host_name(index: usize) -> HostName {
    format!("host-{index}").parse().expect("the name is valid")
}
