//! Requests whose outcomes the port could not see, until it is known whether spans have shown them.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

/// How far apart the port may give up on a request and its span may come.
const PATIENCE: Duration = Duration::from_millis(1500);

/// So many at each moment, oldest first.
type Counts = VecDeque<(Mono, u64)>;

#[derive(Debug, Default)]
pub(super) struct Unknown {
    requests: Counts,
    /// Served spans that found no exchange, and so counted by themselves.
    spans: Counts,
}

impl Unknown {
    pub fn add(&mut self, now: Mono, requests: u64, spans: u64) {
        self.requests.extend((requests > 0).then_some((now, requests)));
        self.spans.extend((spans > 0).then_some((now, spans)));
        while self.spans.pop_front_if(|(at, _)| now.since(*at) > PATIENCE).is_some() {}
        while let (Some((_, requests)), Some((_, spans))) =
            (self.requests.front_mut(), self.spans.front_mut())
        {
            let shown = (*requests).min(*spans);
            (*requests, *spans) = (*requests - shown, *spans - shown);
            self.requests.pop_front_if(|(_, count)| *count == 0);
            self.spans.pop_front_if(|(_, count)| *count == 0);
        }
    }

    /// Takes those that no span has shown in time, or all unless it `waits` for spans.
    pub fn take(&mut self, now: Mono, waits: bool) -> Counts {
        let due = self.requests.partition_point(|(at, _)| !waits || now.since(*at) > PATIENCE);
        self.requests.drain(..due).collect()
    }

    pub fn oldest(&self) -> Option<Mono> {
        self.requests.front().map(|(at, _)| *at)
    }
}
