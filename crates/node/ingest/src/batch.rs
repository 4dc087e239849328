//! Deciding which spans of an export are requests.

use std::time::Duration;

use tailbound_model::{SpanFilter, SpanKind};

use crate::decode::RawSpan;

/// A trace's randomness and a sampler's threshold are both numbers below this.
pub(crate) const SAMPLING_RANGE: u64 = 1 << 56;

/// The span that the agent's health checks name as their caller, as bytes and in hex.
pub(crate) const CHECK_SPAN: (&[u8], &str) = (b"tb-check", "74622d636865636b");

/// A `traceparent` header for a health check. An SDK copies its span ID into the check's own span,
/// which is then not taken for a request. Calls that the check causes have other parents, and count.
pub fn check_traceparent() -> String {
    format!("00-{:032x}-{}-00", rand::random::<u128>().max(1), CHECK_SPAN.1)
}

/// One request that a task served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// When it ended, on the task's wall clock. It may be anything: the task chose it.
    pub end_unix_nanos: u64,
    /// How long it took.
    pub duration: Duration,
    /// Whether its status is an error.
    pub failed: bool,
}

/// What one export holds.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub requests: Vec<Span>,
    /// Sound spans that the filter left out.
    pub ignored: u64,
    /// Spans that end before they start, or have no start. Counting them as instant would flatter
    /// the tail, and a missing start would count as a request that began in 1970.
    pub reversed: u64,
    /// How many more requests the sampled ones stand for.
    pub unsampled: f64,
}

impl Batch {
    pub fn add(&mut self, filter: &SpanFilter, span: RawSpan<'_>) {
        let RawSpan { start_unix_nanos, end_unix_nanos, failed, .. } = span;
        if start_unix_nanos == 0 || end_unix_nanos < start_unix_nanos {
            self.reversed += 1;
        } else if is_request(filter, &span) {
            let duration = Duration::from_nanos(end_unix_nanos - start_unix_nanos);
            self.requests.push(Span { end_unix_nanos, duration, failed });
            if let Some(threshold) = sampling_threshold(span.trace_state) {
                self.unsampled += threshold as f64 / (SAMPLING_RANGE - threshold) as f64;
            }
        } else {
            self.ignored += 1;
        }
    }
}

fn is_request(filter: &SpanFilter, span: &RawSpan<'_>) -> bool {
    let kind = match span.kind {
        2 => SpanKind::Server,
        3 => SpanKind::Client,
        4 => SpanKind::Producer,
        5 => SpanKind::Consumer,
        // OTLP lets a receiver take an unspecified kind as internal.
        _ => SpanKind::Internal,
    };
    let matches = |pattern: &String| match pattern.strip_suffix('*') {
        Some(start) => span.name.starts_with(start.as_bytes()),
        None => span.name == pattern.as_bytes(),
    };
    filter.kinds.contains(&kind)
        && !span.is_check
        && (filter.include.is_empty() || filter.include.iter().any(matches))
        && !filter.exclude.iter().any(matches)
}

/// The `th` value of a trace state's `ot` entry: up to 14 hex digits, padded on the right. A
/// sampler that wrote it dropped that many out of every [`SAMPLING_RANGE`] traces.
fn sampling_threshold(trace_state: &[u8]) -> Option<u64> {
    if trace_state.is_empty() {
        return None;
    }
    let mut entries = str::from_utf8(trace_state).ok()?.split(',');
    let values = entries.find_map(|entry| entry.trim().strip_prefix("ot="))?;
    let digits = values.split(';').find_map(|value| value.strip_prefix("th:"))?;
    let padding = 14usize.checked_sub(digits.len())?;
    Some(u64::from_str_radix(digits, 16).ok()? << (4 * padding))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(name: &str) -> RawSpan<'_> {
        let name = name.as_bytes();
        RawSpan { name, kind: 2, start_unix_nanos: 5, end_unix_nanos: 5, ..RawSpan::default() }
    }

    #[test]
    fn a_filter_picks_by_kind_and_name_and_exclusion_wins() {
        let filter = SpanFilter {
            include: vec!["GET /*".into(), "pay".into()],
            exclude: vec!["GET /health".into()],
            ..SpanFilter::default()
        };
        let names = ["GET /", "GET /health", "GET /healthy", "pay", "payment", ""];
        let counted = names.map(|name| is_request(&filter, &server(name)));
        assert_eq!(counted, [true, false, true, true, false, false]);
        assert!(!is_request(&filter, &RawSpan { kind: 3, ..server("pay") }));
    }

    #[test]
    fn a_threshold_tells_how_many_requests_were_not_sent() {
        for (trace_state, unsampled) in [
            ("ot=th:c", 3.0),
            ("a=b, ot=rv:00000000000000;th:8", 1.0),
            ("ot=th:0", 0.0),
            ("ot=th:", 0.0),
            ("ot=th:fffffffffffffff", 0.0),
            ("not=th:8", 0.0),
        ] {
            let mut batch = Batch::default();
            let span = RawSpan { trace_state: trace_state.as_bytes(), ..server("") };
            batch.add(&SpanFilter::default(), span);
            assert_eq!((batch.requests.len(), batch.unsampled), (1, unsampled), "{trace_state}");
        }
    }
}
