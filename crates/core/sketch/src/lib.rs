//! Mergeable latency histograms.
//!
//! A [`Recorder`] takes requests one at a time and yields a [`Summary`], the packed form that is
//! stored, sent and merged. Merging is exact and gives the same result in any order. Quantiles come
//! from the summary's [`Histogram`] and are within 1.1%; verdicts come from its [`Tally`] for each
//! target and have no error at all. [`Bounds`] adds what was not seen, and says whether a promise was kept.

mod bounds;
mod bucket;
mod histogram;
mod recorder;
mod routes;
mod series;
mod summary;

pub use bounds::{Bounds, Gap, Seen, Spending};
pub use bucket::{Bucket, SCALE};
pub use histogram::Histogram;
pub use recorder::Recorder;
pub use routes::{MAX_ROUTES, OTHER_ROUTES, RouteRequests, Routes, Suspects};
pub use series::{Series, SeriesSum, Source, Which};
pub use summary::{MAX_TALLIES, Summary, Tally};

/// Why decoded bytes are not a histogram or a summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// A number is cut short, padded or too large.
    #[error("a histogram holds a malformed number")]
    Number,
    /// A bucket lies past the overflow bucket, or the empty buckets are not written as one run.
    #[error("a histogram's buckets are out of range or badly packed")]
    Buckets,
    /// The counts could not come from any set of requests.
    #[error("a summary's counts contradict each other")]
    Counts,
    /// The tallies are too many, repeated or out of order.
    #[error("a summary's targets are too many, repeated or out of order")]
    Targets,
}
