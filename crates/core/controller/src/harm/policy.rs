//! Every tunable of the search for harm, in one value that a sweep can vary.

macro_rules! policy {
    ($($(#[$doc:meta])* $name:ident = $default:expr,)*) => {
        /// How a host trades bad windows for batch work. Times are in seconds.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub struct Policy {
            $($(#[$doc])* pub $name: f64,)*
        }

        impl Default for Policy {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Policy {
            /// Each tunable, by name.
            pub fn tunables(&mut self) -> Vec<(&'static str, &mut f64)> {
                vec![$((stringify!($name), &mut self.$name),)*]
            }
        }
    };
}

policy! {
    /// The share of windows that batch work may break. A job that would break more is harmful.
    budget = 0.004,
    /// With the budget unspent, the greatest probability that the caps are harmful.
    risk = 0.6,
    /// How many times each window that is spent halves both of those. Once a cause is certain there is
    /// little left to gain by taking a risk, and it counts three times.
    thrift = 0.4,
    /// The most windows that count as spent.
    debt = 4.0,
    /// Where harm is more probable than this, a cap rises only in steps from the use last seen.
    caution = 0.05,
    /// The factor of one such step.
    growth = 2.0,
    /// The share of its target above which a service's tail is measured afresh at each freeze.
    comfort = 0.5,
    /// Jobs that cannot yet be told apart take turns of this many samples.
    turn = 2.0,

    /// A sample holds this many requests,
    sample_requests = 200.0,
    /// but lasts at least this long,
    shortest_sample = 0.2,
    /// and at most this long.
    longest_sample = 2.5,
    /// An alarm is this many standard deviations more misses than a service can afford.
    sigmas = 2.2,
    /// How long a freeze may take to help, before batch work is taken not to be the cause.
    patience = 1.2,
    /// How long that stands. A service with no requests is also protected for this long.
    retry = 20.0,
    /// By how long harm through the disk may trail its use.
    disk_lag = 0.8,

    /// The prior odds that a host's batch work harms a service through some one resource.
    prior = 0.02,
    /// The same for a disk or link that the service is seen to wait for.
    exposed = 1.0,
    /// The weight of a departing job's record in the prior for the next.
    lesson = 0.25,
    /// The prior for a service's alarms a second with no job to blame.
    own_alarms = 0.025,
    /// How many such alarms that guess is worth.
    own_weight = 0.7,
    /// Beside batch work, at most this many times its alarms alone are taken for its own.
    own_most = 5.0,
    /// How fast the expected tail follows the samples.
    gain = 0.2,
    /// How long evidence takes to fade.
    memory = 500.0,
    /// How soon a job that has proved harmless may have changed.
    change = 60.0,
    /// With the budget unspent, how long the cap of a job that has done harm takes to double.
    probation = 20.0,
    /// How steeply bad windows grow as the tail nears the target, for each unit of its noise.
    steepness = 2.3,

    /// Above this probability a cause is certain: its cap rises slowly, and takes no turns.
    certain = 0.85,
    /// A job is reported as harmful at this probability.
    report = 0.7,
    /// One that has then been frozen for this long gives its memory back, and queues for a host.
    evict_after = 300.0,
}
