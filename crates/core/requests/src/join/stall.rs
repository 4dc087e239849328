//! Waits on this host before the kernel takes a packet, and so before a request's clock starts.
//!
//! A client's clock shows that its request was held up, and not where. The kernel shows that its threads
//! for receiving waited for a CPU, and not for whose packets. Only what both show is suspected.

use std::time::Duration;

use tailbound_model::Mono;

use crate::Exchange;

/// A request that such a wait held up has been answered, and has found its span, within this long.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Stall {
    /// The longest wait of those threads in this stretch and in the last, and when this one began.
    longest: [Duration; 2],
    began: Mono,
}

impl Stall {
    pub fn follow(&mut self, now: Mono, wait: Duration) {
        if now.since(self.began) >= MEMORY {
            (self.longest, self.began) = ([Duration::ZERO, self.longest[0]], now);
        }
        self.longest[0] = self.longest[0].max(wait);
    }

    pub fn may_have_added(&self, exchange: &Exchange) -> Duration {
        self.longest[0].max(self.longest[1]).min(Duration::from_millis(exchange.delayed.into()))
    }
}
