//! What a collector's answer means, by the OTLP specification.

use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use http::{HeaderValue, header};
use prost::Message;
use serde_json::Value;

use crate::{reply::ExportResponse, request::Encoding};

const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(60);

/// An answer holds a count and a message. The rest of a longer one is read and not kept.
const KEPT_BYTES: usize = 64 << 10;

pub struct Failure {
    pub reason: anyhow::Error,
    /// The least wait before another try, if one could succeed.
    pub retry_after: Option<Duration>,
}

/// Succeeds if the collector took all of an export that was sent in this `encoding`.
pub async fn read(
    encoding: Encoding,
    answer: reqwest::Result<reqwest::Response>,
) -> Result<(), Failure> {
    let mut answer = answer.map_err(|error| Failure {
        reason: error.without_url().into(),
        retry_after: Some(Duration::ZERO),
    })?;
    // A connection is reused only if its answer was read to the end.
    let mut body = Vec::new();
    while let Ok(Some(chunk)) = answer.chunk().await {
        body.extend(chunk.iter().take(KEPT_BYTES - body.len()));
    }
    let status = answer.status();
    if !status.is_success() {
        let asked = answer.headers().get(header::RETRY_AFTER).and_then(wait).unwrap_or_default();
        return Err(Failure {
            reason: anyhow!("the collector answered {status}"),
            retry_after: matches!(status.as_u16(), 429 | 502..=504).then_some(asked),
        });
    }
    match rejected_items(encoding, &body) {
        None | Some(0) => Ok(()),
        Some(items) => Err(Failure {
            reason: anyhow!("the collector rejected {items} items of an export"),
            retry_after: None,
        }),
    }
}

/// Reads `Retry-After`, which is a number of seconds or a date.
fn wait(retry_after: &HeaderValue) -> Option<Duration> {
    let text = retry_after.to_str().ok()?;
    let until_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    let wait = text.parse().ok().map(Duration::from_secs).or_else(until_date)?;
    Some(wait.min(LONGEST_RETRY_AFTER))
}

/// The count in an answer's `partial_success`, whose name differs for each signal.
fn rejected_items(encoding: Encoding, body: &[u8]) -> Option<u64> {
    if encoding == Encoding::Protobuf {
        return Some(ExportResponse::decode(body).ok()?.partial_success?.rejected);
    }
    let answer: Value = serde_json::from_slice(body).ok()?;
    let partial = answer.get("partialSuccess")?.as_object()?;
    let (_, count) = partial.iter().find(|(name, _)| name.starts_with("rejected"))?;
    count.as_u64().or_else(|| count.as_str()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejected_items_are_read_in_both_encodings() {
        let json = |text: &str| rejected_items(Encoding::Json, text.as_bytes());
        assert_eq!(json(r#"{"partialSuccess": {"rejectedSpans": 3}}"#), Some(3));
        assert_eq!(json(r#"{"partialSuccess": {"rejectedDataPoints": "4"}}"#), Some(4));
        assert_eq!([json(r#"{"partialSuccess": {}}"#), json("")], [None; 2]);
        assert_eq!(rejected_items(Encoding::Protobuf, &[0x0a, 2, 0x08, 5]), Some(5));
        assert_eq!(rejected_items(Encoding::Protobuf, &[]), None);
    }
}
