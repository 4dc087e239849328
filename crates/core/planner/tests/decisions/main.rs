//! The planner's and the ledger's decisions, against hosts that do as they are told.

mod admission;
mod bad_versions;
mod batch;
mod books;
mod capacity;
mod crowding;
mod dependencies;
mod deploys;
mod harm;
mod hosts;
mod load_tests;
mod overpacked;
mod prepared;
mod random;
mod records;
mod resizes;
mod silence;
mod sizing;
mod states;
mod trickles;
mod turns;
mod volume_disks;
mod volume_orders;
mod volumes;
mod world;
