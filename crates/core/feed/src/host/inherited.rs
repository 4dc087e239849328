//! The deltas that an earlier start of the agent had not brought to every server.
//!
//! They keep their names, so a server that has one already refuses it, and they need receipts of their own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailbound_model::{Incarnation, Mono};

use super::{
    allowance::Allowance,
    outbox::{Outbox, RETENTION},
    replicas::Replicas,
};
use crate::{Bundle, FleetClock, Up};

/// One delta, as it is kept for the agent's next start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unsent(#[serde(with = "tailbound_codec::bytes")] pub(super) Box<[u8]>);

impl From<Bundle> for Unsent {
    fn from(bundle: Bundle) -> Self {
        Self(tailbound_codec::encode(&bundle).into())
    }
}

/// What to do with the copy of a host's deltas that its next start would find.
#[derive(Debug, PartialEq)]
pub struct Spill {
    /// The copy so far is no longer needed.
    pub afresh: bool,
    /// To be added to it.
    pub deltas: Vec<Unsent>,
    /// The last sequence that it then has, or 0.
    pub through: u64,
}

#[derive(Debug)]
pub(super) struct Inherited {
    pub incarnation: Incarnation,
    pub replicas: Replicas,
    /// The seconds that its deltas close.
    pub closed: Range<u64>,
    outbox: Outbox,
    /// The fleet second of the last delta.
    made: u64,
    /// The last second that the host's own clock dated a delta by, until fleet time has corrected those.
    guessed: Option<u64>,
}

impl Inherited {
    /// Takes the deltas up to the first that is damaged or out of turn.
    pub fn new(incarnation: Incarnation, deltas: Vec<Unsent>) -> Option<Self> {
        let decoded = deltas.iter().map_while(|it| tailbound_codec::decode::<Bundle>(&it.0).ok());
        let mut next = None;
        let mut bundles = Vec::from_iter(decoded.take_while(|bundle| {
            let [name] = &bundle.contributors[..] else { return false };
            let expected = next.replace(name.sequence.wrapping_add(1));
            name.incarnation == incarnation && expected.is_none_or(|it| it == name.sequence)
        }));
        let made = bundles.last()?.contributors[0].made;
        let guessed = bundles.iter().rfind(|it| it.dated == 0).map(|it| it.contributors[0].made);
        // Requests that came late for the last second would have gone up with the next.
        let closed = |bundle: &Bundle| Some(bundle.contributors[0].closes.as_ref()?.0);
        let mut seconds = bundles.iter().find_map(closed).map_or(0..0, |first| first..first);
        if let Some((last, bundle)) =
            bundles.iter_mut().rev().find_map(|it| Some((closed(it)?, it)))
        {
            seconds.end = last.saturating_add(1);
            let cells = bundle.cells.iter_mut().filter(|((second, _), _)| *second == last);
            cells.for_each(|(_, cell)| (cell.measured, cell.spans_measured) = (0, 0));
        }
        Some(Self {
            incarnation,
            replicas: Replicas::default(),
            closed: seconds,
            outbox: Outbox::of(bundles),
            made,
            guessed,
        })
    }

    /// Resends what is due, and returns whether anything is left. The `clock` has learned fleet time.
    pub fn poll(
        &mut self,
        now: Mono,
        clock: &FleetClock,
        allowance: &mut Allowance,
        out: &mut Vec<Up>,
    ) -> bool {
        let second = clock.time().second(now);
        if let Some(guessed) = self.guessed.take() {
            // The host's clock may have been set since, but no delta was made in the future.
            let by = clock.time().seconds_ahead_of(clock.own()).min(second as i64 - guessed as i64);
            self.outbox.move_undated(|_| by);
            let moved = |second: u64| second.saturating_add_signed(by);
            if guessed == self.made {
                self.made = moved(self.made);
                self.closed = moved(self.closed.start)..moved(self.closed.end);
            }
        }
        self.outbox.poll(now, &mut self.replicas, allowance, out);
        let knows_the_time = !self.replicas.each.is_empty();
        let expired = knows_the_time && second.saturating_sub(self.made) > RETENTION.as_secs();
        self.outbox.len() > 0 && !expired
    }
}
