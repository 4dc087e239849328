//! Who a node is, and how it talks to other nodes.
//!
//! Every cluster has one [`Authority`], which the ledger holds. A node trades a join token for a
//! certificate ([`enrol`]), and keeps the resulting [`Identity`] in its [`DataDir`]. With that it
//! can [`connect`] to another node's [`Listener`]. Both ends of a [`Connection`] know the other's
//! role and name from its certificate, so nothing that a peer says about itself needs trusting.

mod attestation;
mod authority;
mod certificate;
pub mod clock;
mod connection;
pub mod crowd;
pub mod daemon;
mod data_dir;
pub mod enrol;
mod frame;
mod handshakes;
pub mod https;
mod identity;
mod labels;
mod listener;
pub mod log;
pub mod names;
mod peer;
mod register;
pub mod revocation;
mod signing;
mod site;
mod summary;
pub mod testing;
mod trust;
pub mod vital;
mod witness;

pub use authority::Authority;
pub use connection::{
    Connection, Receiver, Sender, WIRE_FORMAT, connect, connect_impatiently, handshake,
};
pub use data_dir::{DataDir, write_private};
pub use frame::{FrameReader, FrameWriter, MAX_FRAME_BYTES, decode_frame};
pub use identity::Identity;
pub use labels::{Labels, parse_label};
pub use listener::{Listener, tcp_info};
pub use peer::{NodeName, Peer, Role};
pub use register::{Register, RegisterFeed, Roster};
pub use signing::{Signature, Verifier};
pub use site::SiteCertificate;
pub use trust::provider;
