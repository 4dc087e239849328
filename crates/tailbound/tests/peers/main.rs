//! Tests against real outside programs, which `.ci/run` installs.
//!
//! Run them with `cargo test -p tailbound --features peers --test peers`.

#[path = "../common/mod.rs"]
mod common;

mod confinement;
mod container_ends;
mod containers;
mod dashboard;
mod databases;
mod discovery;
mod full_disk;
mod knobs;
mod matrix;
mod otel;
mod ports;
mod power_cut;
mod python;
mod queueing;
mod tap;
mod watching;
