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

/// Which replies have waited for their client in a gap between two of the service's packets.
#[derive(Clone, Copy, Debug)]
pub(super) enum Excuse {
    Any,
    Large,
    /// Those that have done so before.
    Paced,
}

/// The sums of such gaps for each [`Excuse`], in microseconds that wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excused([u32; 3]);

impl Excused {
    /// The time that has been added since `earlier` for a reply with this `excuse`.
    pub fn since(self, earlier: Self, excuse: Excuse) -> Duration {
        let index = excuse as usize;
        Duration::from_micros(self.0[index].wrapping_sub(earlier.0[index]).into())
    }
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
    sent: Mono,
    pub was_full: bool,
    /// When the service's latest burst began, and its bytes and packets.
    burst: (Mono, usize, usize),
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
        if !segment.resets {
            self.is_blocked = segment.window == 0;
            self.was_shut |= self.is_blocked;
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
        let gap = at.since(std::mem::replace(&mut self.sent, at));
        if let Some(excuse) = self.excuse(at, gap) {
            for sum in &mut self.excused.0[excuse as usize..] {
                *sum = sum.wrapping_add(gap.as_micros() as u32);
            }
        }
        let (began, bytes, packets) = if gap < LEAST_PAUSE { self.burst } else { (at, 0, 0) };
        self.burst = (began, bytes + segment.data.length, packets + 1);
        let options = if segment.client_clock.is_some() { TIMESTAMPS_BYTES } else { 0 };
        self.was_full =
            segment.data.length.is_multiple_of(self.segment.saturating_sub(options).into());
        self.was_shut = false;
    }

    /// A `gap` is the client's if TCP had more to send, and an acknowledgement let it go on. An
    /// acknowledgement alone shows nothing: a delayed one may fall just before the service's next write.
    fn excuse(&self, at: Mono, gap: Duration) -> Option<Excuse> {
        let (began, bytes, packets) = self.burst;
        let follows = |share| self.was_heard_within(at, AT_ONCE.max(gap / share));
        let was_limited = self.was_shut || bytes >= FLIGHT.0.min(self.room) || packets >= FLIGHT.1;
        match (gap >= LEAST_PAUSE, self.was_full) {
            (true, true) if follows(16) => Some(Excuse::Any),
            (true, true) if follows(4) => Some(Excuse::Large),
            (true, true) => (gap < LONGEST_SPACING).then_some(Excuse::Paced),
            (true, false) => (was_limited && follows(16)).then_some(Excuse::Large),
            (false, true) if at.since(began) > BURST && self.was_heard_within(at, BURST) => {
                Some(Excuse::Large)
            }
            (false, true) => Some(Excuse::Paced),
            (false, false) => was_limited.then_some(Excuse::Paced),
        }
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
