//! Hosts, relays and replicas, joined by a seeded network that loses, repeats and reorders.

mod ages;
mod assignments;
mod bounds;
mod coverage;
mod damage;
mod fleet;
mod overload;
mod proxies;
mod reboots;
mod splits;
mod times;
mod windows;
