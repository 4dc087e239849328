//! What TCP's windows and acknowledgements show of which end holds a connection's bytes up.
//!
//! The tap passes the service's bare acknowledgements. Of the client's it passes those that shut its
//! window or have no timestamp. The time of any other is echoed in the service's next packet.

use std::time::Duration;

use tailbound_model::Mono;

use super::Segment;

/// After this many bytes, a message may have to wait for its reader or for a long way.
pub(super) const ROOM: usize = 32 << 10;
/// The largest packet's data, where the handshake was not seen.
const USUAL_SEGMENT: u16 = 1460;
/// A packet that is sent again after this long has not just met a delayed acknowledgement.
const LOST_AFTER: Duration = Duration::from_millis(500);

/// Within this long, TCP shows a reader that has stopped, or a way that is cut, by trying again.
pub(super) const PROBED: Duration = Duration::from_secs(2);
/// A shorter gap between two packets is no pause.
pub(crate) const LEAST_PAUSE: Duration = Duration::from_millis(5);
/// The client's clock counts in milliseconds, and the network's delay varies.
pub(super) const AT_ONCE: Duration = Duration::from_millis(2);
/// A burst of fewer bytes and packets than these has not used up what TCP lets it send.
const FLIGHT: (usize, usize) = (8 << 10, 8);
/// TCP spaces packets by less than this, and a corked socket holds its last bytes for longer.
const LONGEST_SPACING: Duration = Duration::from_millis(150);
/// A burst that goes on for longer than this, amid acknowledgements, goes at the pace of the way.
const BURST: Duration = Duration::from_millis(10);
const TIMESTAMPS_BYTES: u16 = 12;

/// Whether a reply waited for its client in a gap between two of the service's packets.
#[derive(Clone, Copy, Debug)]
enum Excuse {
    /// The client's window was shut, or a full packet awaited its acknowledgement.
    Sure,
    /// TCP may have been pacing it, or holding the rest back.
    Possible,
    /// Likewise, but the gap is too short to hold up the replies behind it.
    Brief,
}

/// The sums of such gaps, in microseconds that wrap around. Each pair is of those that are sure, and of all.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excused {
    own: [u32; 2],
    /// The gaps in which TCP held bytes back, so that no other reply could leave either.
    backlog: [u32; 2],
}

impl Excused {
    /// The least and the most that a reply has waited for its client since `earlier`.
    pub fn since(self, earlier: Self) -> [Duration; 2] {
        added(self.own, earlier.own)
    }

    /// Likewise for a reply that was behind others.
    pub fn backlog_since(self, earlier: Self) -> [Duration; 2] {
        added(self.backlog, earlier.backlog)
    }
}

fn add(sums: &mut [u32; 2], gap: Duration, is_sure: bool) {
    for sum in &mut sums[usize::from(!is_sure)..] {
        *sum = sum.wrapping_add(gap.as_micros() as u32);
    }
}

fn added(sums: [u32; 2], earlier: [u32; 2]) -> [Duration; 2] {
    [0, 1].map(|it| Duration::from_micros(sums[it].wrapping_sub(earlier[it]).into()))
}

#[derive(Debug, Default)]
pub(super) struct Flow {
    /// As [`ROOM`] for a reply, or less if the client has a small buffer.
    pub room: usize,
    pub excused: Excused,
    /// Whether the client has shut its window, or has stopped acknowledging.
    pub is_blocked: bool,
    /// Whether the client's latest packet acknowledged everything, and had room for more.
    pub is_drained: bool,
    /// The bytes that the client has sent since the service last sent any.
    pub uploaded: usize,
    /// When the client's latest acknowledgement came.
    heard: Option<Mono>,
    /// When a packet of the client's came, and what the client's clock said in it.
    clock: Option<(Mono, u32)>,
    /// When the service last sent data, and whether that filled its last packet, as it does while more
    /// waits to be sent.
    pub sent: Mono,
    pub was_full: bool,
    /// When it sent data before that.
    pub sent_before: Mono,
    /// When the client was first seen to have all of it, and room for more.
    drained: Option<Mono>,
    /// When the latest gap ended in which TCP may have held bytes back, and the latest pause in which it had none.
    pub backlog_ended: Mono,
    pub idle_ended: Mono,
    /// Whether that pause may yet turn out to be a wait to fill the last of the client's window.
    may_have_probed: bool,
    /// When the service's latest burst began, and its bytes and packets.
    burst: (Mono, usize, usize),
    /// Whether TCP has run out of bytes in the midst of that burst, so that the service may set its pace.
    ran_dry: bool,
    /// Whether the client has shut its window since.
    was_shut: bool,
    /// The sequence numbers after the last bytes of the client and of the service.
    ends: [Option<u32>; 2],
    /// The service's window: where it ends, the widest that it has been, and its unit as a power of 2.
    edge: Option<u32>,
    widest: u32,
    pub scale: Option<u8>,
    segment: u16,
}

impl Flow {
    /// For a connection whose `first` packet this is. Its service's windows may be known to have `scale`.
    pub fn new(first: &Segment<'_>, scale: Option<u8>) -> Self {
        let room = if first.opens { usize::from(first.window) / 2 } else { ROOM };
        let segment = first.largest.unwrap_or(USUAL_SEGMENT);
        Self { room: room.clamp(1, ROOM), scale, segment, ..Self::default() }
    }

    pub fn follow(&mut self, at: Mono, segment: &Segment<'_>) {
        let length = segment.data.length as u32 + u32::from(segment.opens);
        let (end, known) =
            (segment.sequence.wrapping_add(length), &mut self.ends[usize::from(segment.outgoing)]);
        let is_new = length > 0 && known.is_none_or(|known| is_after(end, known));
        if is_new {
            *known = Some(end);
        }
        if segment.outgoing {
            self.follow_service(at, segment, is_new);
            return;
        }
        self.uploaded += if is_new { segment.data.length } else { 0 };
        self.heard = Some(at);
        self.clock = segment.client_clock.map(|clock| (at, clock)).or(self.clock);
        let has_all = self.ends[1].is_some_and(|end| !is_after(end, segment.acknowledged));
        // A reset gives no window, and is what a client sends that leaves bytes unread.
        self.is_drained = has_all && segment.window > 0 && !segment.resets;
        self.drained = self.drained.or(self.is_drained.then_some(at));
        if !segment.resets {
            self.is_blocked = segment.window == 0;
            self.was_shut |= self.is_blocked;
        }
        if self.is_blocked && std::mem::take(&mut self.may_have_probed) {
            self.add_backlog(self.sent, self.was_sliver());
        }
    }

    fn follow_service(&mut self, at: Mono, segment: &Segment<'_>, is_new: bool) {
        if let Some(((then, clock), echo)) = self.clock.zip(segment.client_clock) {
            let later = echo.wrapping_sub(clock).cast_signed().max(0).unsigned_abs();
            self.heard = Some(then + Duration::from_millis(later.into()));
        }
        if is_new {
            self.follow_data(at, segment);
            (self.is_blocked, self.is_drained, self.uploaded) = (false, false, 0);
        } else if segment.data.length > 0 {
            self.is_blocked |= at.since(self.sent) >= LOST_AFTER;
        }
        if segment.opens {
            self.scale = Some(segment.scale.unwrap_or(0));
            self.segment = self.segment.min(segment.largest.unwrap_or(u16::MAX));
        }
        if segment.acknowledges && !segment.resets {
            let scale = if segment.opens { Some(0) } else { self.scale };
            let window = scale.or((segment.window == 0).then_some(0));
            let window = window.map(|scale| u32::from(segment.window) << scale);
            self.widest = self.widest.max(window.unwrap_or(0));
            self.edge = window.map(|window| segment.acknowledged.wrapping_add(window));
        }
    }

    /// Takes new data from the service, and judges the gap before it.
    fn follow_data(&mut self, at: Mono, segment: &Segment<'_>) {
        self.sent_before = std::mem::replace(&mut self.sent, at);
        let gap = at.since(self.sent_before);
        let excuse = self.excuse(at, gap);
        if let Some(excuse) = excuse {
            add(&mut self.excused.own, gap, matches!(excuse, Excuse::Sure));
        }
        let drained = self.drained.take().filter(|_| !self.was_shut).unwrap_or(at);
        let had_room = at.since(drained) > AT_ONCE;
        self.may_have_probed = false;
        // A gap that follows the last of what was written, and in which the client speaks, is what
        // comes before any answer.
        let may_be_backlog = !had_room && (self.was_full || self.uploaded == 0);
        match excuse.filter(|_| self.was_shut || may_be_backlog) {
            Some(Excuse::Sure) => self.add_backlog(drained, true),
            Some(Excuse::Possible) => self.add_backlog(drained, false),
            _ if gap < LEAST_PAUSE => {}
            _ => {
                self.idle_ended = at;
                self.may_have_probed = !had_room && self.was_limited();
            }
        }
        let (began, bytes, packets) = if gap < LEAST_PAUSE { self.burst } else { (at, 0, 0) };
        self.ran_dry |= !self.was_full && !self.was_shut && at.since(began) > BURST;
        self.ran_dry &= gap < LEAST_PAUSE && self.uploaded == 0;
        self.burst = (began, bytes + segment.data.length, packets + 1);
        let options = if segment.client_clock.is_some() { TIMESTAMPS_BYTES } else { 0 };
        self.was_full = !segment.opens
            && segment.data.length.is_multiple_of(self.segment.saturating_sub(options).into());
        self.was_shut = false;
    }

    /// A `gap` is the client's if TCP had more to send, and an acknowledgement let it go on. An
    /// acknowledgement alone shows nothing: a delayed one may fall just before the service's next write.
    fn excuse(&self, at: Mono, gap: Duration) -> Option<Excuse> {
        let follows = |share| self.was_heard_within(at, AT_ONCE.max(gap / share));
        let is_clocked = at.since(self.burst.0) > BURST && self.was_heard_within(at, BURST);
        match (gap >= LEAST_PAUSE, self.was_full) {
            (is_pause, _) if self.was_shut && (!is_pause || follows(4)) => Some(Excuse::Sure),
            (true, true) if follows(4) => Some(Excuse::Sure),
            (false, true) if is_clocked && !self.ran_dry => Some(Excuse::Sure),
            (_, true) => (gap < LONGEST_SPACING).then_some(Excuse::Possible),
            (true, false) => (self.was_limited() && follows(16)).then_some(Excuse::Possible),
            (false, false) => (self.was_limited() && follows(16)).then_some(Excuse::Brief),
        }
    }

    /// Whether the latest burst was less than a full packet, as one is that fills the last of a window.
    pub fn was_sliver(&self) -> bool {
        self.burst.1 < self.segment.into()
    }

    /// Whether the latest burst may have used up what TCP lets the service send.
    fn was_limited(&self) -> bool {
        let (_, bytes, packets) = self.burst;
        self.was_shut || bytes >= FLIGHT.0.min(self.room) || packets >= FLIGHT.1
    }

    /// Takes the gap before the latest packet as one in which TCP may have held bytes back `until` then.
    fn add_backlog(&mut self, until: Mono, is_sure: bool) {
        add(&mut self.excused.backlog, until.since(self.sent_before), is_sure);
        self.backlog_ended = until;
    }

    /// Whether TCP seems to hold bytes back `at` this time, which only its next packet will show.
    pub fn may_have_backlog(&self, at: Mono) -> bool {
        self.is_blocked || (self.was_full && self.drained.is_none() && at.since(self.sent) < PROBED)
    }

    /// Whether the service has left the client less room than TCP would send a packet into.
    pub fn is_shut(&self) -> bool {
        let least = u32::from(self.segment).min(self.widest / 2).max(1);
        (self.edge.zip(self.ends[0]))
            .is_some_and(|(edge, end)| is_after(end.wrapping_add(least), edge))
    }

    pub fn was_heard_within(&self, at: Mono, slack: Duration) -> bool {
        self.heard.is_some_and(|heard| at.since(heard) <= slack)
    }
}

fn is_after(sequence: u32, other: u32) -> bool {
    sequence.wrapping_sub(other).cast_signed() > 0
}
