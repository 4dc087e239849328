//! Tests against real outside programs, which `.ci/run` installs.
//!
//! Run them with `cargo test -p tailbound --features peers --test peers`.

#[path = "../common/mod.rs"]
mod common;

mod calls;
mod checks;
mod confinement;
mod container_ends;
mod container_store;
mod containers;
mod dashboard;
mod databases;
mod discovery;
mod frozen_disk;
mod full_disk;
mod gateway;
mod generated;
mod importing;
mod knobs;
mod matrix;
mod name_servers;
mod no_threads;
mod otel;
mod ports;
mod power_cut;
mod python;
mod queueing;
mod routes;
mod shown_history;
mod stale_copy;
mod tap;
mod unknown;
mod watch;
mod watching;
