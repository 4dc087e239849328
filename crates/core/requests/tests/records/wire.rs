//! Made-up connections to one port, as packets.

use std::{sync::Arc, time::Duration};

use tailbound_model::{Mono, SpanFilter};
use tailbound_requests::{Exchange, Limits, Outcome, Patterns, Ports, Segment, Traffic};

pub const MS: Duration = Duration::from_millis(1);
pub const LIMIT: Duration = Duration::from_millis(50);
pub const START: Mono = Mono(1_000_000_000_000);

pub const FIN: u8 = 1;
pub const SYN: u8 = 2;
pub const RST: u8 = 4;
pub const ACK: u8 = 0x10;

pub fn only(target: Duration) -> Limits {
    Limits { tightest: target, loosest: target }
}

/// One connection. Each step takes the time in milliseconds.
pub struct Wire {
    pub ports: Ports,
    /// How many bytes a packet holds at most, and how many of those are copied.
    pub packet: usize,
    pub copied: usize,
    pub hop_limit: u8,
    pub client_port: u16,
    pub service_address: [u8; 4],
    /// The next sequence numbers of the client and of the service.
    pub sequences: [u32; 2],
    /// The client's clock, as its latest packet or acknowledgement gave it.
    pub clock: u32,
    pub has_timestamps: bool,
    /// The windows of the client and of the service.
    pub windows: [u16; 2],
    /// Whether no more than the start of a packet is copied unless its task asks for that.
    pub obeys: bool,
    pub may_be_own: bool,
    limits: Limits,
    untold: Traffic,
}

impl Wire {
    /// One that is already open, as if it were older than the agent.
    pub fn excluding(exclude: &[&str]) -> Self {
        let exclude = exclude.iter().map(|&pattern| pattern.into()).collect();
        let patterns = Arc::new(Patterns::new(&SpanFilter { exclude, ..SpanFilter::default() }));
        let (ports, sequences) = (Ports::new(only(LIMIT), patterns), [u32::MAX - 20, 7]);
        Self {
            ports,
            packet: 60_000,
            copied: 2000,
            hop_limit: 64,
            client_port: 1000,
            service_address: [10, 0, 0, 2],
            sequences,
            clock: 0,
            has_timestamps: true,
            windows: [u16::MAX; 2],
            obeys: false,
            may_be_own: false,
            limits: only(LIMIT),
            untold: Traffic::default(),
        }
    }

    /// The same, seen from its start.
    pub fn opened(mut self) -> Self {
        self.flag(0, false, SYN).flag(0, true, SYN);
        self
    }

    pub fn old() -> Self {
        Self::excluding(&[])
    }

    pub fn open() -> Self {
        Self::old().opened()
    }

    /// One whose task has had so much traffic that only the starts of its packets are copied.
    pub fn busy() -> Self {
        let mut wire = Self::open();
        (0..5000).for_each(|_| wire.send(0, true, ACK, &[]));
        assert!(!wire.ports.wants_whole_packets());
        wire.obeys = true;
        wire
    }

    pub fn promise(&mut self, limits: Limits) {
        self.limits = limits;
        self.ports.renew(limits, Arc::default());
    }

    /// Goes on with a new connection to the same task.
    pub fn reopen(&mut self, at: u32) -> &mut Self {
        self.client_port += 1;
        self.flag(at, false, SYN).flag(at, true, SYN)
    }

    /// A bare acknowledgement, with this `window`.
    pub fn acknowledge(&mut self, at: u32, outgoing: bool, window: u16) -> &mut Self {
        self.windows[usize::from(outgoing)] = window;
        self.clock = if outgoing { self.clock } else { at };
        self.flag(at, outgoing, ACK)
    }

    pub fn ask(&mut self, at: u32, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.clock = at;
        self.write(at, false, bytes.as_ref())
    }

    pub fn reply(&mut self, at: u32, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.write(at, true, bytes.as_ref())
    }

    fn write(&mut self, at: u32, outgoing: bool, bytes: &[u8]) -> &mut Self {
        for data in bytes.chunks(self.packet) {
            // As on a bond, each is seen twice.
            (0..2).for_each(|_| self.send(at, outgoing, ACK, data));
            let sequence = &mut self.sequences[usize::from(outgoing)];
            *sequence = sequence.wrapping_add(data.len() as u32);
        }
        self
    }

    pub fn flag(&mut self, at: u32, outgoing: bool, flags: u8) -> &mut Self {
        let (side, opens) = (usize::from(outgoing), u32::from(flags == SYN));
        self.sequences[side] = self.sequences[side].wrapping_sub(opens);
        (0..2).for_each(|_| self.send(at, outgoing, flags, &[]));
        self.sequences[side] = self.sequences[side].wrapping_add(opens);
        self
    }

    pub fn send(&mut self, at: u32, outgoing: bool, flags: u8, data: &[u8]) {
        let (mut ends, mut ports) =
            ([[10, 0, 0, 1], self.service_address], [self.client_port.to_be_bytes(), [0, 80]]);
        if outgoing {
            ends.reverse();
            ports.reverse();
        }
        let [high, low] = (52 + data.len() as u16).to_be_bytes();
        let (sequence, clock) = (self.sequences[usize::from(outgoing)], self.clock.to_be_bytes());
        let [window_high, window_low] = self.windows[usize::from(outgoing)].to_be_bytes();
        let options = if self.has_timestamps { [1, 1, 8, 10] } else { [0; 4] };
        let is_whole = self.obeys && self.ports.wants_whole_packets();
        let packet = [
            &[0x45, 0, high, low, 0, 0, 0, 0, self.hop_limit, 6, 0, 0][..],
            ends.as_flattened(),
            ports.as_flattened(),
            &sequence.to_be_bytes(),
            &self.sequences[usize::from(!outgoing)].to_be_bytes(),
            &[0x80, flags, window_high, window_low, 0, 0, 0, 0],
            &options,
            &clock,
            &clock,
            if is_whole { data } else { &data[..data.len().min(self.copied)] },
        ];
        let packet = packet.concat();
        let mut segment = Segment::parse(&packet, 52 + data.len(), outgoing).unwrap();
        segment.may_be_own = self.may_be_own;
        self.ports.follow(START + MS * at, &segment);
    }

    pub fn take(&mut self, at: u32) -> Traffic {
        let mut traffic = self.ports.take(START + MS * at);
        traffic.exchanges.splice(..0, std::mem::take(&mut self.untold.exchanges));
        traffic.unknown += std::mem::take(&mut self.untold.unknown);
        traffic.resumed += std::mem::take(&mut self.untold.resumed);
        traffic.belated_failures += std::mem::take(&mut self.untold.belated_failures);
        traffic
    }

    /// How many requests are found overdue. Those that have ended are left for the next call.
    pub fn take_overdue(&mut self, at: u32) -> usize {
        self.untold = self.take(at);
        self.untold.overdue.len()
    }

    /// The requests up to `at`, such as `3 5! 80?`: each one's most milliseconds, or its least if it has
    /// no most, and whether it failed or went unanswered. Then comes a `~` for each that is unknown, and a
    /// `!` for each that has failed after it was given.
    pub fn requests(&mut self, at: u32) -> String {
        let describe = |exchange: &Exchange| {
            let mark = match exchange.outcome {
                Outcome::Answered => "",
                Outcome::Failed => "!",
                Outcome::Unanswered => "?",
                Outcome::Left | Outcome::Withdrawn => return None,
            };
            let time = Some(exchange.longest).filter(|it| *it != Duration::MAX);
            Some(format!("{}{mark}", time.unwrap_or(exchange.took).as_millis()))
        };
        let Traffic { exchanges, unknown, belated_failures, resumed, .. } = self.take(at);
        let (unsure, sure): (Vec<_>, Vec<_>) = exchanges.iter().partition(|it| {
            let bounds = it.took..it.longest;
            it.outcome == Outcome::Answered && bounds.contains(&self.limits.tightest)
        });
        let marks = [(unknown + resumed + unsure.len() as u64, "~"), (belated_failures, "!")];
        let marks = marks.into_iter().flat_map(|(count, mark)| (0..count).map(|_| mark.into()));
        sure.into_iter().filter_map(describe).chain(marks).collect::<Vec<_>>().join(" ")
    }
}
