//! Learning what a task's clients mean when they close their side before the answer.
//!
//! One that has left resets the reply, and so does one that waited for it and gave up. Only the others
//! like it tell them apart.

/// So many clients in a row turn the verdict.
const SURE: i8 = 16;

/// When a client closed its side. One sort says nothing about the other.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Closed {
    #[default]
    WithRequest,
    Later,
}

#[derive(Debug, Default)]
pub(super) struct HalfClosers {
    /// For each sort, how many more of the latest took their reply than had left. `None` while none is
    /// known to take it.
    leads: [Option<i8>; 2],
    /// Whether that lead has been sure since it was last forgotten.
    was_sure: [bool; 2],
    /// Whether a client that kept its side open has been answered in time since one left a late reply.
    pub are_others_served: bool,
}

impl HalfClosers {
    pub fn lead(&self, closed: Closed) -> Option<i8> {
        self.leads[closed as usize]
    }

    /// A stall makes even clients that wait leave, so a late reply that is left shows nothing unless
    /// others are being served. Even then only one route may have stalled, so it cannot undo a sure lead.
    pub fn note(&mut self, closed: Closed, had_left: bool, is_late: bool) {
        let (lead, was_sure) =
            (&mut self.leads[closed as usize], &mut self.was_sure[closed as usize]);
        let may_be_stall = *was_sure && *lead <= Some(0);
        if !had_left {
            *lead = Some((lead.unwrap_or(0) + 1).min(SURE));
        } else if !is_late || (std::mem::take(&mut self.are_others_served) && !may_be_stall) {
            *lead = lead.map(|lead| lead - 1).filter(|&lead| lead > -SURE);
        }
        *was_sure = lead.is_some_and(|lead| *was_sure || lead == SURE);
    }
}
