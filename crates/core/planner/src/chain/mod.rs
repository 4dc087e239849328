//! Carries each promise down its job's `calls`.
//!
//! `fanout` learns how many calls a request makes, `demand` adds up what all callers ask of a job, and
//! `verdict` compares that with the job's own promise and with the model of its capacity.

mod demand;
mod fanout;
mod verdict;

pub(crate) use fanout::Fanouts;
pub use verdict::{Link, LinkVerdict};
