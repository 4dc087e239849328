//! Decides which replica gets each request, and when a request is sent again.
//!
//! A router keeps one [`Balancer`] for each service that it calls. The balancer knows its own
//! open requests, how long the answers took, which attempts failed, and what a [`Witness`] warns of.
//! A [`Meter`] beside it counts the same requests for the servers, and [`Shares`] says whether the proxy
//! has a place for a request at all. A [`Dispatcher`] refuses a surge, and gets the replicas' true loads from
//! a [`Coordinator`]. journal/router.md and journal/surges.md give the reasons.

mod admission;
mod balancer;
mod budget;
mod contact;
mod coordinator;
mod dispatcher;
mod limiter;
mod meter;
mod recent;
mod replica;
mod witness;

pub use admission::{Claim, ClientKey, Jobs, Place, Refusal, Shares};
pub use balancer::{Attempt, Balancer, Candidate, Counts, Ending, Loads, Pick, Policy, Ticket};
pub use coordinator::{Advice, Ask, Coordinator, GroupKey, Notice};
pub use dispatcher::{Callers, Dispatcher, Letter, Turn};
pub use limiter::{Outcome, Surplus};
pub use meter::{Counting, Meter, RouterReport, Wait};
pub use witness::{SUBSCRIPTION_LASTS, Testimony, Warning, Witness};
