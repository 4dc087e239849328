//! The hosts that the services would need, if traffic changed or hosts were lost.

use tailbound_model::{HostName, JobKey, TeamName};

use crate::Amount;

inputs! {
    /// The query of `GET /v1/forecast`. With none of these, it is about the cell as it is.
    #[derive(Default)]
    pub struct ForecastQuery {
        /// Changes of traffic, between commas: `2x` or `+50%` for every service, and `web=3x` or
        /// `web=4000rps` for one.
        pub traffic: Option<String>,
        /// The hosts that are lost, between commas: each a name, or a label such as `zone=a`.
        pub lose: Option<String>,
        /// How many more hosts are taken away, the emptiest first.
        pub remove: Option<u32>,
    }
}

bodies! {
    /// The answer to `GET /v1/forecast`. It counts guaranteed and reserved services, and no batch work.
    pub struct Forecast {
        /// When it was made.
        pub time: f64,
        /// The answer in a few words, such as "Add 3 hosts".
        pub summary: String,
        /// The hosts that take work today.
        pub hosts: u32,
        /// Those of them that the question takes away.
        pub hosts_gone: u32,
        /// The hosts on which every replica was placed: those that are left, less the spare ones, and those to add.
        pub hosts_needed: u32,
        /// How many to add.
        pub hosts_to_add: u32,
        /// The same by kind.
        pub add: Vec<HostsToAdd>,
        /// The hosts that the services could do without, the emptiest first.
        pub spare: Vec<HostName>,
        /// What the hosts that are left have.
        pub capacity: Amount,
        /// What the services would reserve.
        pub reserved: Amount,
        /// What gives out, the first to do so first.
        pub bottlenecks: Vec<Bottleneck>,
        /// The cores that the services would reserve, by what their sizes rest on. The strongest comes first.
        pub evidence: Vec<Evidence>,
        /// The services, the one that grows most first.
        pub services: Vec<ServiceForecast>,
    }

    /// Hosts of one kind.
    pub struct HostsToAdd {
        /// How many.
        pub count: u32,
        /// A present host with the size and the labels that they should have.
        pub like: HostName,
        /// What tasks may use on each.
        pub size: Amount,
    }

    /// Something that gives out before the services have what they need.
    pub struct Bottleneck {
        /// What it is.
        pub kind: BottleneckKind,
        /// The service, unless it is the hosts or a quota.
        pub job: Option<JobKey>,
        /// The team, if it is a quota.
        pub team: Option<TeamName>,
        /// The share of the need that it covers.
        pub covers: f64,
        /// With the numbers, as a clause.
        pub reason: String,
    }

    /// Adding hosts mends only the first of these.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum BottleneckKind {
        /// The hosts that are left.
        Hosts,
        /// A service's `max_replicas`.
        MaxReplicas,
        /// A team's quota.
        Quota,
        /// The host of a replica's volumes.
        Volumes,
        /// No host that is left, nor one like it, could take a replica.
        NoHost,
    }

    /// What a size rests on.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum Basis {
        /// The whole service has held that rate.
        Proven,
        /// One replica has held its part of it.
        PerReplica,
        /// Its measured cost, beyond what has held.
        Estimated,
        /// Its job file, since nothing was measured near that rate.
        Declared,
    }

    /// The services whose sizes have one basis.
    #[derive(Copy)]
    pub struct Evidence {
        /// That basis.
        pub basis: Basis,
        /// The cores that they would reserve.
        pub cpu: f64,
    }

    /// One service, as it is and as it would be.
    pub struct ServiceForecast {
        /// The service.
        pub job: JobKey,
        /// How many times its promised rate it would get, or with no promise, its present traffic.
        pub times: f64,
        /// That in requests a second, if it has a promise.
        pub rate: Option<u64>,
        /// The caller whose growth it follows.
        pub follows: Option<JobKey>,
        /// Its replicas today.
        pub replicas_now: u32,
        /// Those that it would have.
        pub replicas: u32,
        /// The cores that all its replicas reserve today.
        pub cpu_now: f64,
        /// Those that they would reserve.
        pub cpu: f64,
        /// What that rests on.
        pub basis: Basis,
    }
}
