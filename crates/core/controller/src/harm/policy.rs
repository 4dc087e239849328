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
    /// The share of windows that batch work may break,
    budget = 0.005,
    /// and how many times the share that the service breaks by itself.
    leniency = 2.0,
    /// This many windows beyond that start a survey.
    overspent = 1.7,
    /// The share of a service's slack that one job may take.
    comfort = 0.44,
    /// A slowdown of less than this share is never held against a job.
    least_effect = 0.08,

    /// A sample holds this many requests, and a trial's slice half as many,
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
    disk_lag = 0.6,
    /// A service whose level changes by this much from sample to sample must recover in two freezes.
    restless = 0.2,

    /// The most often that a trial finds harm where jobs have no effect.
    false_alarms = 0.05,
    /// A trial that is undecided after this many pairs of slices goes on to the next rate.
    most_pairs = 5.0,
    /// A survey makes little of a difference in strain that is smaller than this.
    least_strain = 0.002,
    /// The longest that a trial may wait for bad windows to stay away.
    longest_wait = 30.0,
    /// The share of batch work that may go on experiments which find no harm,
    trial_share = 0.025,
    /// and the seconds of it beyond which they become rare.
    savings = 4.0,

    /// The share of its use at which a stopped job comes back.
    first_step = 0.125,
    /// The bytes a second at which a writer starts, beside a service that waits for the disk.
    first_disk = 12e6,
    /// The most by which a cap rises in one step.
    growth = 4.0,
    /// The share of its cap that a harmful job keeps when the service suffers again.
    cut = 0.35,
    /// How long a cap stands before it is tried again. That doubles with each strike.
    probation = 40.0,
    /// How long a lesson takes to fade.
    memory = 400.0,
    /// A job that has been stopped for this long gives its memory back, and queues for a host.
    evict_after = 300.0,
}

impl Policy {
    /// The log likelihood ratio at which a trial finds harm.
    pub(crate) fn proof(&self) -> f64 {
        -self.false_alarms.ln()
    }

    /// The share of a lesson that is left after `time`.
    pub(crate) fn kept(&self, time: std::time::Duration) -> f64 {
        (-time.as_secs_f64() / self.memory).exp()
    }
}
