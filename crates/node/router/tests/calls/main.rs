//! A router between real sockets.

mod admission;
mod damage;
mod declined;
mod direct;
mod failures;
mod front;
mod passing;
mod reports;
mod rig;
mod sharing;
mod surges;
