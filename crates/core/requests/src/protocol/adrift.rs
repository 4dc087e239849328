//! Counting the requests on a connection whose protocol is known, but cannot be followed.
//!
//! Their outcomes are unknown, and their number is an estimate: one for each turn of the client's, or
//! as many as its bytes would hold if it had several in flight.

use std::time::Duration;

use tailbound_model::Mono;

use crate::port::{LEAST_PAUSE, Talk};

/// A connection that has had several requests in flight is taken up again in a pause, when none is
/// likely to be left. One that is too busy to pause is taken up after this long.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Adrift {
    since: Mono,
    /// When either side last spoke.
    spoke: Mono,
    /// Whether the client has spoken since the service did.
    has_asked: bool,
    is_one_sided: bool,
    /// The mean size of a request, if there were several in flight, and the bytes towards the next.
    size: Option<usize>,
    bytes: usize,
}

impl Adrift {
    /// The client's turn has been counted if it `has_asked`.
    pub(super) fn new(at: Mono, size: Option<usize>, has_asked: bool) -> Self {
        Self { since: at, spoke: at, has_asked, size, ..Self::default() }
    }

    pub(super) fn one_sided() -> Self {
        Self { is_one_sided: true, ..Self::default() }
    }

    pub(super) fn client_wrote(&mut self, bytes: usize, talk: &mut Talk<'_>) {
        let pause = talk.at.since(std::mem::replace(&mut self.spoke, talk.at));
        let is_turn = !std::mem::replace(&mut self.has_asked, true);
        let mut requests = usize::from(is_turn || (self.is_one_sided && pause >= LEAST_PAUSE));
        if let Some(size) = self.size.map(|size| size.max(1)) {
            self.bytes += bytes;
            requests = requests.max(self.bytes / size);
            self.bytes = self.bytes.saturating_sub(requests * size);
        }
        talk.count_unknown(requests);
    }

    pub(super) fn service_wrote(&mut self, at: Mono) {
        (self.spoke, self.has_asked, self.is_one_sided) = (at, false, false);
    }

    /// Whether a request that comes now can be matched to its reply, as it always can if it `is_named`.
    pub(super) fn may_resume(&self, at: Mono, is_named: bool) -> bool {
        let has_drained = at.since(self.spoke) >= LEAST_PAUSE || at.since(self.since) >= PATIENCE;
        !self.is_one_sided
            && (is_named || (!self.has_asked && (self.size.is_none() || has_drained)))
    }
}
