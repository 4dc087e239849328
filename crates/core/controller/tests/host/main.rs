//! The controller's behaviour on a modelled host.

mod churn;
mod floor;
mod measuring;
mod port;
mod search;
mod slack;
mod stalls;
mod world;
