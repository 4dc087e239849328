//! Reading the few fields of a span that measurement needs, and skipping the rest.
//!
//! Spans are handed over one at a time and borrow from the body, so the memory that an export needs
//! does not depend on what is in it.

mod attributes;
pub(crate) mod json;
pub(crate) mod protobuf;
#[cfg(test)]
mod tests;

use tailbound_requests::Names;

use crate::request::{Encoding, Signal};

/// `STATUS_CODE_ERROR` in OTLP's `Status.code`.
const STATUS_ERROR: i32 = 2;

/// The fields of one span, before any check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RawSpan<'a> {
    pub names: Names<'a>,
    /// Its own id and its parent's, or 0, and a digest of its trace's.
    pub id: u64,
    pub parent: u64,
    pub trace: u64,
    pub flags: u32,
    pub trace_state: &'a [u8],
    pub kind: i32,
    pub start_unix_nanos: u64,
    pub end_unix_nanos: u64,
    /// Whether its status is an error, and whether its attributes say that its answer was one.
    pub failed: bool,
    pub bad_answer: bool,
    /// Whether it is of the agent's health check.
    pub is_check: bool,
    /// The server that it names and the peer that it reached, each with its port; and its URL.
    pub peers: [(&'a [u8], u16); 2],
    pub url: &'a [u8],
}

/// Why a body is not an OTLP export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Malformed(pub String);

/// Calls `visit` with each span of a trace export. On an error, some may have been visited.
pub(crate) fn spans(
    encoding: Encoding,
    body: &[u8],
    visit: impl FnMut(RawSpan<'_>),
) -> Result<(), Malformed> {
    match encoding {
        Encoding::Protobuf => protobuf::spans(body, visit),
        Encoding::Json => json::spans(body, visit),
    }
}

/// Checks the outline of an export whose items are not read, and counts them.
pub(crate) fn check(encoding: Encoding, signal: Signal, body: &[u8]) -> Result<u64, Malformed> {
    let mut count = 0;
    match encoding {
        Encoding::Protobuf => protobuf::items(body, |_| {
            count += 1;
            Ok(())
        }),
        Encoding::Json => json::check(signal, body, || count += 1),
    }?;
    Ok(count)
}
