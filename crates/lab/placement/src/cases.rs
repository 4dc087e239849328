//! The cells and workloads that are scored.

use crate::programs::*;

/// How much batch work comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// At random, for two thirds of the CPU that the services leave.
    TwoThirds,
    /// More than the hosts could do even with no services.
    Backlog,
}

/// One cell with its workload.
#[derive(Clone, Debug)]
pub struct Case {
    /// Its name in the scorecard.
    pub name: &'static str,
    /// Whether it is for final figures only, and not for tuning.
    pub kept_back: bool,
    pub(crate) hosts: usize,
    pub(crate) cores: f64,
    pub(crate) services: Vec<Service>,
    pub(crate) programs: Vec<Program>,
    /// Whether disk work stalls every service of its host, unseen by that host.
    pub(crate) virtio: bool,
    /// Whether its hosts do what the cell benchmark's were measured to: see [`Host::true_to_life`].
    ///
    /// [`Host::true_to_life`]: crate::host::Host::true_to_life
    pub(crate) true_to_life: bool,
    /// The most tasks in one job.
    pub(crate) widest: f64,
}

/// Every case.
pub fn cases() -> Vec<Case> {
    let mixed = Case {
        name: "mixed",
        kept_back: false,
        hosts: 24,
        cores: 4.0,
        services: vec![WEB, API, FEED, SEARCH, ORDERS, LEDGER],
        programs: vec![COMPILE, COMPRESS, MATRIX, PRIMES, LOAD],
        virtio: false,
        true_to_life: false,
        widest: 40.0,
    };
    let varied = vec![COMPILE, ENCODE, MATRIX, SORT, LOAD, FETCH, LINT];
    let like_mixed = |name| Case { name, ..mixed.clone() };
    let kept_back = |name| Case { kept_back: true, ..like_mixed(name) };
    vec![
        like_mixed("mixed"),
        Case { programs: varied.clone(), ..like_mixed("varied") },
        Case { programs: vec![COMPILE, COMPRESS, PRIMES], ..like_mixed("harmless") },
        Case { widest: 1.0, ..like_mixed("singles") },
        Case { hosts: 6, widest: 12.0, ..like_mixed("small") },
        Case { programs: [&OPAQUE[..], &[COMPILE, PRIMES]].concat(), ..like_mixed("opaque") },
        Case {
            services: vec![
                WEB,
                Service { replicas: 10, ..SEARCH },
                Service { replicas: 9, ..ORDERS },
                Service { target_ms: 4, name: "quotes", ..SEARCH },
            ],
            ..like_mixed("delicate")
        },
        Case {
            hosts: 12,
            cores: 2.0,
            widest: 24.0,
            programs: IN_ONE_FOLDER.into(),
            ..like_mixed("two-cores")
        },
        Case { virtio: true, ..like_mixed("virtual") },
        Case {
            hosts: 12,
            cores: 2.0,
            widest: 24.0,
            services: MARKET_SERVICES.into(),
            programs: MARKET_PROGRAMS.into(),
            virtio: true,
            true_to_life: true,
            ..like_mixed("market")
        },
        Case { hosts: 12, cores: 16.0, programs: varied, ..kept_back("large-hosts") },
        Case { services: vec![WEB, API, IMAGES, SEARCH, ORDERS], ..kept_back("hidden-victim") },
        Case {
            programs: vec![RENDER, COMPRESS, SORT, MATRIX, LINT],
            ..kept_back("long-and-short")
        },
        Case { hosts: 100, widest: 200.0, ..kept_back("hundred") },
    ]
}

impl Case {
    pub(crate) fn replicas(&self, service: &Service) -> usize {
        (service.replicas * self.hosts).div_ceil(24)
    }

    pub(crate) fn replica_cores(&self, service: &Service) -> f64 {
        service.cores * self.cores / 4.0
    }

    /// The cores that the services leave, on average.
    pub(crate) fn leftover(&self) -> f64 {
        let used = self.services.iter().map(|it| self.replicas(it) as f64 * self.replica_cores(it));
        self.hosts as f64 * self.cores - used.sum::<f64>()
    }
}
