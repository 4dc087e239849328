//! A job's requests beside its spans.
//!
//! A task's requests are counted at its port where that can be read, and else by its spans. Where every request
//! was timed by its span, the two series are the same, and only one is kept, sent and merged.

use serde::{Deserialize, Serialize};

use crate::{Recorder, Summary};

/// What timed a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// From its arrival at the host to its answer.
    Port,
    /// Its outermost span, which leaves out any wait for the handler.
    Spans,
}

/// One of the two series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Which {
    /// What a promise is judged by.
    Requests,
    /// Span durations.
    Spans,
}

/// The requests and the spans of one window, or of many merged. The default holds none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    requests: Summary,
    at_port: u64,
    unread: u64,
    /// `None` while they are the requests.
    spans: Option<Box<Summary>>,
    #[serde(default)]
    refused: u64,
    #[serde(default)]
    failed_answers: u64,
}

impl Series {
    /// Spans that are also the requests.
    pub fn of_spans(spans: Summary) -> Self {
        Self { requests: spans, ..Self::default() }
    }

    /// Adds spans that are also the requests. This costs half of adding them to each series.
    pub fn add_both(&mut self, spans: &Summary) {
        self.requests.merge(spans);
        if let Some(own) = &mut self.spans {
            own.merge(spans);
        }
    }

    /// Adds to the requests alone.
    pub fn add_requests(&mut self, requests: &Summary, source: Source) {
        if requests.is_empty() {
            return;
        }
        self.part();
        self.requests.merge(requests);
        if source == Source::Port {
            self.at_port = self.at_port.saturating_add(requests.count());
        }
    }

    /// Says of so many requests that they may have missed unseen, whether or not they are counted.
    pub fn add_unread(&mut self, count: u64) {
        self.unread = self.unread.saturating_add(count);
    }

    /// Adds requests that a proxy refused as a surge. They are in no other count.
    pub fn add_refused(&mut self, count: u64) {
        self.refused = self.refused.saturating_add(count);
    }

    /// Says of so many requests that failed at a proxy that a replica had answered them.
    pub fn add_failed_answers(&mut self, count: u64) {
        self.failed_answers = self.failed_answers.saturating_add(count);
    }

    /// Adds to the spans alone, since their requests are counted otherwise.
    pub fn add_spans(&mut self, spans: &Summary) {
        if !spans.is_empty() {
            self.part().merge(spans);
        }
    }

    /// Adds each series of `other` to the same one here.
    pub fn merge(&mut self, other: &Self) {
        if self.spans.is_some() || other.spans.is_some() {
            self.part().merge(other.spans());
        }
        self.requests.merge(&other.requests);
        self.at_port = self.at_port.saturating_add(other.at_port);
        self.add_unread(other.unread);
        self.add_refused(other.refused);
        self.add_failed_answers(other.failed_answers);
    }

    /// Gives the spans a summary of their own.
    fn part(&mut self) -> &mut Summary {
        self.spans.get_or_insert_with(|| Box::new(self.requests.clone()))
    }

    /// Each request once: good, late or failed.
    pub fn requests(&self) -> &Summary {
        &self.requests
    }

    /// How many of the requests were timed at the port. The rest were timed by their spans.
    pub fn at_port(&self) -> u64 {
        self.at_port.min(self.requests.count())
    }

    /// How many requests may have missed unseen, whether or not they are counted.
    pub fn unread(&self) -> u64 {
        self.unread
    }

    /// How many further requests proxies refused as a surge.
    pub fn refused(&self) -> u64 {
        self.refused
    }

    /// How many of the requests that failed at proxies are known to have been answered by a replica.
    pub fn failed_answers(&self) -> u64 {
        self.failed_answers
    }

    /// Each counted span once.
    pub fn spans(&self) -> &Summary {
        self.spans.as_deref().unwrap_or(&self.requests)
    }

    /// Whether there were neither requests nor spans.
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.spans().is_empty() && (self.unread, self.refused) == (0, 0)
    }
}

/// Merges many [`Series`] faster than [`Series::merge`] does.
#[derive(Clone, Debug, Default)]
pub struct SeriesSum {
    requests: Recorder,
    at_port: u64,
    unread: u64,
    spans: Option<Recorder>,
    refused: u64,
    failed_answers: u64,
}

impl SeriesSum {
    /// Adds both series.
    pub fn add(&mut self, series: &Series) {
        if self.spans.is_some() || series.spans.is_some() {
            self.spans.get_or_insert_with(|| self.requests.clone()).merge(series.spans());
        }
        self.requests.merge(&series.requests);
        self.at_port = self.at_port.saturating_add(series.at_port);
        self.unread = self.unread.saturating_add(series.unread);
        self.refused = self.refused.saturating_add(series.refused);
        self.failed_answers = self.failed_answers.saturating_add(series.failed_answers);
    }

    /// Packs the sum.
    pub fn series(&self) -> Series {
        let spans = self.spans.as_ref().map(|spans| Box::new(spans.summary()));
        Series {
            requests: self.requests.summary(),
            at_port: self.at_port,
            unread: self.unread,
            spans,
            refused: self.refused,
            failed_answers: self.failed_answers,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn each_series_holds_what_was_added_to_it_however_it_is_merged(
            hosts in vec(vec((0..4u8, 1..50u64), 0..4), 0..6),
        ) {
            let (mut merged, mut sum) = (Series::default(), SeriesSum::default());
            let (mut requests, mut spans, mut at_port) = (Summary::default(), Summary::default(), 0);
            for host in &hosts {
                let mut series = Series::default();
                for &(kind, millis) in host {
                    let mut recorder = Recorder::default();
                    recorder.record_many(Duration::from_millis(millis), false, millis);
                    let some = recorder.summary();
                    match kind {
                        0 => series.add_both(&some),
                        1 => series.add_spans(&some),
                        2 => series.add_requests(&some, Source::Spans),
                        _ => series.add_requests(&some, Source::Port),
                    }
                    if kind != 1 { requests.merge(&some); }
                    if kind <= 1 { spans.merge(&some); }
                    if kind == 3 { at_port += millis; series.add_unread(millis); series.add_failed_answers(millis); }
                }
                merged.merge(&series);
                sum.add(&series);
            }
            prop_assert_eq!(&sum.series(), &merged);
            prop_assert_eq!((merged.requests(), merged.spans()), (&requests, &spans));
            prop_assert_eq!([merged.at_port(), merged.unread(), merged.failed_answers()], [at_port; 3]);
            let all_the_same = hosts.iter().flatten().all(|(kind, _)| *kind == 0);
            prop_assert_eq!(merged.spans.is_none(), all_the_same);
        }
    }
}
