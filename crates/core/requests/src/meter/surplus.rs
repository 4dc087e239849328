//! Counting the spans in excess of the port's requests. They show requests that the port has not seen.

use std::time::Duration;

use tailbound_model::Mono;

use super::counts::Counts;

/// How long after its request a span may come, as that of a stream does.
const MEMORY: Duration = Duration::from_secs(300);
/// How long a span waits for the port to count a request, which may be sending a reply's last bytes.
const PATIENCE: Duration = Duration::from_millis(1500);
/// How long after a health check its span may come, from an SDK that exports every 5 s and retries.
const CHECK_MEMORY: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(super) struct Surplus {
    /// At most one of the two holds any.
    requests: Counts,
    spans: Counts,
    /// The agent's own checks. A span that records neither their parent nor their agent looks like a request's.
    checks: Counts,
    /// The requests that the port has yet to count.
    open: u64,
}

impl Surplus {
    pub fn add(&mut self, now: Mono, requests: u64, open: u64, spans: u64) {
        self.open = open;
        self.spans.add(now, spans - self.requests.take(spans));
        // The oldest are left, so that a small surplus grows old beside busy traffic.
        self.requests.add(now, requests - self.spans.take_newest(requests));
        if self.spans.total() <= open {
            let awaited = self.spans.take(open);
            self.spans.add(now, awaited);
        }
        self.requests.expire(now - MEMORY);
    }

    /// Takes so many `checks`, and puts down to them the spans that nothing else accounts for. Says how many.
    pub fn add_checks(&mut self, now: Mono, checks: u64) -> u64 {
        self.checks.add(now, checks);
        self.checks.expire(now - CHECK_MEMORY);
        self.spans.take(self.checks.take(self.spans.total().saturating_sub(self.open)))
    }

    /// A span that was left out may be a check's.
    pub fn add_left_out(&mut self) {
        self.checks.take_one();
    }

    /// Since when there have been more spans than the port can account for.
    pub fn since(&self) -> Option<Mono> {
        self.spans.oldest().filter(|_| self.spans.total() > self.open)
    }

    /// Takes those of them that have waited long enough `by` then.
    pub fn take(&mut self, by: Mono) -> u64 {
        self.spans.take_older(by - PATIENCE, self.spans.total().saturating_sub(self.open))
    }
}
