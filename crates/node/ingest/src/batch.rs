//! Deciding which spans of an export are requests.

use std::{sync::Arc, time::Duration};

use tailbound_model::{SpanFilter, SpanKind};
use tailbound_requests::{Patterns, Role, Span, Status, Verdict};

use crate::{
    callees::Callees,
    decode::RawSpan,
    nesting::{Awaited, Family},
};

/// A trace's randomness and a sampler's threshold are both numbers below this.
pub(crate) const SAMPLING_RANGE: u64 = 1 << 56;

/// The span that the agent's health checks name as their caller.
const CHECK_SPAN: u64 = u64::from_be_bytes(*b"tb-check");

/// Their `User-Agent`, which gives them away to an SDK that does not read `traceparent`, as Go's.
pub const CHECK_AGENT: &str = "tailbound-check";

/// A `traceparent` header for a health check. An SDK copies its span ID into the check's own span,
/// which is then not taken for a request. Calls that the check causes have other parents, and count.
pub fn check_traceparent() -> String {
    format!("00-{:032x}-{CHECK_SPAN:016x}-00", rand::random::<u128>().max(1))
}

/// One task's choice of spans.
#[derive(Debug)]
pub(crate) struct Filter {
    kinds: Vec<SpanKind>,
    pub patterns: Arc<Patterns>,
}

impl From<SpanFilter> for Filter {
    fn from(filter: SpanFilter) -> Self {
        Self { patterns: Arc::new(Patterns::new(&filter)), kinds: filter.kinds }
    }
}

/// What one export holds.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Those that count, and the SERVER spans that are left out, which show how far the exporter has come.
    pub requests: Vec<Span>,
    /// How many of them count.
    pub counted: u64,
    family: Family,
    pub callees: Callees,
    /// Sound spans that the filter left out.
    pub ignored: u64,
    /// Spans that end before they start, or have no start. Counting them as instant would flatter
    /// the tail, and a missing start would count as a request that began in 1970.
    pub reversed: u64,
    /// How many more requests the sampled ones stand for.
    pub unsampled: f64,
}

impl Batch {
    pub fn add(&mut self, filter: &Filter, span: RawSpan<'_>) {
        let RawSpan { start_unix_nanos, end_unix_nanos, .. } = span;
        if start_unix_nanos == 0 || end_unix_nanos < start_unix_nanos {
            self.reversed += 1;
            return;
        }
        let kind = kind(&span);
        if matches!(kind, SpanKind::Client | SpanKind::Producer) {
            self.callees.note(&span);
        }
        let verdict = filter.kinds.contains(&kind).then(|| {
            match span.is_check || span.parent == CHECK_SPAN {
                true => Verdict::Excluded,
                false => filter.patterns.verdict(&span.names),
            }
        });
        let (counts, is_served) = (verdict == Some(Verdict::Counts), kind == SpanKind::Server);
        if is_served || kind == SpanKind::Internal {
            let is_request = is_served && verdict.is_some_and(|it| it != Verdict::Unlisted);
            self.family.add(
                &span,
                is_request,
                (is_served && counts).then_some(self.requests.len()),
            );
        }
        *(if counts { &mut self.counted } else { &mut self.ignored }) += 1;
        let role = match (counts, is_served) {
            (true, true) => Role::Served,
            (true, false) => Role::Other,
            (false, true) if verdict.is_some() => Role::LeftOut,
            (false, _) => return,
        };
        let duration = Duration::from_nanos(end_unix_nanos - start_unix_nanos);
        let status = match (span.bad_answer, span.failed) {
            (true, _) => Status::BadAnswer,
            (false, true) => Status::Error,
            (false, false) => Status::Good,
        };
        let route =
            if counts { filter.patterns.routes.identify(&span.names) } else { Default::default() };
        self.requests.push(Span { end_unix_nanos, duration, status, role, route });
        if let Some(threshold) = sampling_threshold(span.trace_state).filter(|_| counts) {
            self.unsampled += threshold as f64 / (SAMPLING_RANGE - threshold) as f64;
        }
    }

    /// Leaves one span of each request.
    pub fn drop_nested(&mut self, awaited: &mut Awaited) {
        let before = self.requests.len() as u64;
        std::mem::take(&mut self.family).drop_nested(&mut self.requests, awaited);
        let counted = self.counted + self.requests.len() as u64 - before;
        self.unsampled *= counted as f64 / self.counted.max(1) as f64;
        self.ignored += self.counted.saturating_sub(counted);
        self.counted = counted;
    }
}

fn kind(span: &RawSpan<'_>) -> SpanKind {
    match span.kind {
        2 => SpanKind::Server,
        3 => SpanKind::Client,
        4 => SpanKind::Producer,
        5 => SpanKind::Consumer,
        // OTLP lets a receiver take an unspecified kind as internal.
        _ => SpanKind::Internal,
    }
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
    use tailbound_requests::Names;

    use super::*;

    fn server(name: &str) -> RawSpan<'_> {
        let names = Names { name: name.as_bytes(), ..Names::default() };
        RawSpan { names, kind: 2, start_unix_nanos: 5, end_unix_nanos: 5, ..RawSpan::default() }
    }

    #[test]
    fn a_filter_picks_by_kind_and_name_and_exclusion_wins() {
        let filter = SpanFilter {
            include: vec!["GET /*".into(), "pay".into()],
            exclude: vec!["GET /health".into()],
            ..SpanFilter::default()
        };
        let is_request = |span| {
            let mut batch = Batch::default();
            batch.add(&filter.clone().into(), span);
            batch.counted == 1
        };
        let names = ["GET /", "GET /health", "GET /healthy", "pay", "payment", ""];
        let counted = names.map(|name| is_request(server(name)));
        assert_eq!(counted, [true, false, true, true, false, false]);
        assert!(!is_request(RawSpan { kind: 3, ..server("pay") }));
    }

    /// Each span is a kind, an id, a parent and flags. Gives the ids of those that count.
    fn outermost(exports: &[&[(i32, u64, u64, u32)]]) -> Vec<u64> {
        let (filter, mut awaited) = (SpanFilter::default().into(), Awaited::default());
        let counted = |spans: &&[(i32, u64, u64, u32)]| {
            let mut batch = Batch::default();
            for &(kind, id, parent, flags) in *spans {
                let end_unix_nanos = 100 + id;
                batch.add(
                    &filter,
                    RawSpan { kind, id, parent, flags, end_unix_nanos, ..server("") },
                );
            }
            batch.drop_nested(&mut awaited);
            assert_eq!(batch.counted, batch.requests.len() as u64);
            batch.requests.into_iter().map(|span| span.end_unix_nanos - 100)
        };
        exports.iter().flat_map(counted).collect()
    }

    #[test]
    fn a_request_with_several_server_spans_counts_once() {
        assert_eq!(outermost(&[&[(2, 3, 2, 0), (1, 2, 1, 0), (2, 1, 9, 0), (2, 4, 9, 0)]]), [1, 4]);
        assert_eq!(outermost(&[&[(2, 2, 1, 0x100)], &[(2, 1, 9, 0x300), (2, 3, 3, 0)]]), [2, 3]);
        // A service that calls itself serves two requests.
        assert_eq!(outermost(&[&[(2, 3, 2, 0), (3, 2, 1, 0), (2, 1, 0, 0)]]), [3, 1]);
        assert_eq!(outermost(&[&[(2, 2, 1, 0x300), (2, 1, 0, 0x100)]]), [2, 1]);
    }

    #[test]
    fn the_outer_span_decides_though_it_comes_in_a_later_export() {
        let (local, remote) = (0x100, 0x300);
        let whole = [(2, 2, 1, local), (2, 1, 9, remote)];
        assert_eq!(outermost(&[&whole, &[(2, 4, 3, local)], &[(2, 3, 9, remote)]]), [1, 3]);
        let (inner, between) = ([(2, 5, 4, local)], [(1, 4, 3, local)]);
        assert_eq!(outermost(&[&whole, &inner, &between, &[(2, 3, 9, remote)]]), [1, 3]);
        // Before any nesting has been seen, an inner span stands for an outer one that is like it,
        assert_eq!(outermost(&[&inner, &between, &[(2, 3, 9, remote)]]), [5]);
        // but not for one that is far slower. It then stands for the next that is like it.
        let slow = 400_000_000;
        assert_eq!(
            outermost(&[
                &[(2, 5, slow, local)],
                &[(2, slow, 9, remote)],
                &whole,
                &[(2, 7, 9, remote)]
            ]),
            [5, slow, 7]
        );
    }

    #[test]
    fn an_inner_span_whose_parent_may_be_remote_stands_for_its_outer_one() {
        let whole = [(2, 2, 1, 0), (2, 1, 9, 0)];
        assert_eq!(outermost(&[&whole, &[(2, 4, 3, 0)], &[(2, 3, 8, 0), (2, 5, 7, 0)]]), [1, 4, 5]);
    }

    #[test]
    fn a_span_whose_parent_is_no_request_counts_in_the_end() {
        let (whole, inner) = ([(2, 2, 1, 0x100), (2, 1, 9, 0x300)], [(2, 5, 4, 0x100)]);
        assert_eq!(outermost(&[&whole, &inner, &[(1, 4, 0, 0x100)]]), [1, 5]);
        assert_eq!(
            outermost(&[&whole, &inner, &[(2, 6, 4, 0x100), (2, 7, 4, 0x100)]]),
            [1, 6, 7, 5]
        );
        let later = 11_000_000_000;
        assert_eq!(outermost(&[&whole, &inner, &[(2, later, 0, 0x100)]]), [1, later, 5]);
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
            batch.add(&SpanFilter::default().into(), span);
            assert_eq!((batch.requests.len(), batch.unsampled), (1, unsampled), "{trace_state}");
        }
    }
}
