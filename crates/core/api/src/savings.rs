//! What sharing hosts between services and batch work has saved.

use tailbound_model::TeamName;

use crate::Amount;

bodies! {
    /// The whole cell over a report's period, against separate pools for services and for batch work.
    pub struct Savings {
        /// When the first measurement that it rests on began.
        pub from: f64,
        /// When the last one ended.
        pub to: f64,
        /// The share of the hosts' CPU that guaranteed and reserved tasks used.
        pub busy_without_batch: f64,
        /// The same with best-effort tasks.
        pub busy: f64,
        /// The most hosts that the cell had.
        pub hosts: u32,
        /// The hosts of a pool for the most that services reserved.
        pub service_pool_hosts: u32,
        /// Those of a pool for the batch work that finished.
        pub batch_pool_hosts: u32,
        /// How many more both pools have than the cell had, or 0.
        pub hosts_saved: u32,
        /// The promises of all teams that were missed. Hosts that were saved at their cost are no saving.
        pub promises_missed: usize,
        /// The comparison with separate pools, as sentences.
        pub summary: String,
        /// The shares over time, oldest first.
        pub steps: Vec<BusyStep>,
        /// Each team's mean use.
        pub teams: Vec<TeamShare>,
    }

    /// How busy the hosts were in one stretch of time.
    #[derive(Copy)]
    pub struct BusyStep {
        /// When it began.
        pub start: f64,
        /// Its length.
        pub seconds: f64,
        /// As for the whole period.
        pub busy_without_batch: f64,
        /// The same with best-effort tasks.
        pub busy: f64,
    }

    /// What one team had on average.
    pub struct TeamShare {
        /// The team.
        pub team: TeamName,
        /// What its guaranteed and reserved tasks reserved.
        pub reserved: Amount,
        /// Its present quota of cores for that, if it has one.
        pub cpu_quota: Option<f64>,
        /// The same in bytes.
        pub memory_quota: Option<u64>,
        /// The cores that its best-effort tasks used, which no quota limits.
        pub best_effort_cpu: f64,
    }
}
