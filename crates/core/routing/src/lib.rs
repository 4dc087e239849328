//! Decides which replica gets each request, and when a request is sent again.
//!
//! A router keeps one [`Balancer`] for each service that it calls. The balancer knows its own
//! open requests, how long the answers took, which attempts failed, and what a [`Witness`] warns of.
//! A [`Meter`] beside it counts the same requests for the servers, and [`Shares`] says whether the proxy
//! has a place for a request at all. journal/router.md gives the reasons.

mod admission;
mod balancer;
mod budget;
mod contact;
mod meter;
mod recent;
mod replica;
mod witness;

pub use admission::{Claim, ClientKey, Jobs, Place, Refusal, Shares};
pub use balancer::{Attempt, Balancer, Candidate, Counts, Ending, Pick, Policy, Ticket};
pub use meter::{Counting, Meter, RouterReport, Wait};
pub use witness::{SUBSCRIPTION_LASTS, Testimony, Warning, Witness};
