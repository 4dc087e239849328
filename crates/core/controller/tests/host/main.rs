//! The controller's behaviour on a modelled host.

mod floor;
mod measuring;
mod search;
mod world;
