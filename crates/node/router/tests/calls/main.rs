//! A router between real sockets.

mod damage;
mod declined;
mod failures;
mod front;
mod passing;
mod reports;
mod rig;
mod sharing;
