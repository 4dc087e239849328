//! Real agents running real tasks: their life, their hosts' failures and deploys.

mod addresses;
mod capacity;
#[path = "../common/mod.rs"]
mod common;
mod crowds;
mod dependencies;
mod deploys;
mod explanations;
mod failures;
mod hindrances;
mod logs;
mod programs;
mod reports;
mod restores;
mod separation;
mod silence;
mod spans;
mod stalls;
mod support;
mod tasks;
mod volume_orders;
mod volume_safety;
mod volumes;
mod weights;
