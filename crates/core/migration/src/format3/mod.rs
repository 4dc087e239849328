//! The stored types and the state machine of disk formats 2 and 3 (releases 0.2 and 0.3).
//!
//! Format 3 kept what it added in `ledger::added`, and the rules of format 2 under `replays_format_2`.

pub mod agent;
pub mod history;
pub mod ledger;
pub mod model;
pub mod raft;
pub mod wire;

/// Decodes a value that may end early. Releases added fields at the end that are all zeros when empty.
pub fn decode_padded<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(&[bytes, &[0; 8]].concat())
}
