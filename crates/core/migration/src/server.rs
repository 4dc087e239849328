//! A server's Raft files, in formats 1 to 3.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, convert,
    format3::{decode_padded, raft},
    tree::hand_over,
};

/// Reads the body of a server's `record`.
pub fn record<Record: Serialize + DeserializeOwned>(body: &[u8]) -> Result<Record, Error> {
    let record: raft::Record = decode_padded(body)?;
    hand_over(&record, convert::server_record)
}

/// Reads the marks of a log.
pub fn log_marks<Marks: Serialize + DeserializeOwned>(row: &[u8]) -> Result<Marks, Error> {
    match postcard::from_bytes::<(u32, raft::Marks)>(row)? {
        (1..=3, marks) => hand_over(&marks, |_| ()),
        _ => Err(Error::Format),
    }
}

/// Reads a log entry. Its command stays as it was encoded.
pub fn log_entry<Entry: Serialize + DeserializeOwned>(row: &[u8]) -> Result<Entry, Error> {
    hand_over(&postcard::from_bytes::<raft::Entry>(row)?, |_| ())
}

/// Reads the start of a snapshot's body, and returns the state that follows it too.
pub fn snapshot_header<Header: Serialize + DeserializeOwned>(
    body: &[u8],
) -> Result<(Header, &[u8]), Error> {
    let (header, state) = postcard::take_from_bytes::<raft::SnapshotHeader>(body)?;
    Ok((hand_over(&header, |_| ())?, state))
}
