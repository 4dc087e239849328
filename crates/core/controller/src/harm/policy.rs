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

            /// Whether an experiment may go on with this `credit`, if batch work has this `blame`.
            pub(super) fn affords(&self, credit: f64, blame: f64) -> bool {
                blame > self.likely || credit > -self.debt * blame
            }
        }
    };
}

policy! {
    /// A sample holds this many requests,
    sample_requests = 200.0,
    /// but lasts at least this long,
    shortest_sample = 0.2,
    /// and at most this long.
    longest_sample = 1.5,
    /// An alarm is this many standard deviations more misses than a service can afford.
    sigmas = 2.2,
    /// A tail that has used up this share of its slack is strained. Both are trouble.
    strain = 0.65,
    /// An alarm at this many times the target is severe, which the service's own may seldom be.
    severe = 5.0,
    /// For this long after an alarm, the cause of strain is sought too.
    unease = 18.0,
    /// How long a freeze may take to help, before batch work is taken not to be the cause.
    patience = 1.1,
    /// By how long harm through the disk may trail its use.
    lag = 0.8,

    /// The prior odds that a host's batch work harms a service through some one resource.
    prior = 0.04,
    /// The same for a disk or link that the service is seen to wait for.
    exposed = 1.0,
    /// What each job that has been found adds to the odds for the others.
    lesson = 0.15,
    /// How long a spell of a service's own trouble or calm lasts. A cause is sought for as long.
    spell = 18.0,
    /// How soon a job that has proved harmless may have changed.
    change = 60.0,
    /// How long a service's habits are remembered, and a finding after its term.
    memory = 170.0,
    /// How fast the latency that a sample is compared with follows the samples.
    follow = 0.33,
    /// The chance that a sample belies the right explanation.
    outliers = 0.04,
    /// Graded harm matters if it is this many times the noise.
    matters = 1.2,

    /// Where harm is more probable than this, use may only grow by steps.
    caution = 0.035,
    /// Above this, suspects are stopped by lot.
    risk = 0.25,
    /// Above this, both go on when the credit is spent.
    likely = 0.75,
    /// Above this, there is a finding.
    certain = 0.88,
    /// The share of batch work that experiments may cost,
    doubt = 0.015,
    /// and the seconds of it that they may save up, or owe in proportion to the blame.
    debt = 9.0,
    /// The first step, as a multiple of the least that a job can be held to.
    start = 4.0,
    /// The factor of the largest step.
    growth = 3.5,
    /// The share of its use that a cause keeps after strain.
    trim = 0.8,
    /// How long a first finding stands,
    term = 55.0,
    /// and how many times longer each later one.
    backoff = 4.2,
    /// A job that findings have all but frozen for this long gives its memory back, and queues for a host.
    evict_after = 300.0,

    /// A service is granted this many standard deviations more bad windows than it was seen to have alone.
    benefit = 1.0,
    /// Once suspects have spent this share of the bad windows that a promise allows, none is tried again.
    wary = 0.45,
    /// All work may be halted when no more than this many are left.
    spare = 2.5,
    /// It comes back by steps, each after this many times the calm between its bad windows.
    probation = 3.0,
    /// The share of its CPU that batch work keeps, on a virtual machine that stalls when full.
    crowd = 0.65,
}
