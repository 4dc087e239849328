//! Made-up connections to one port, as packets.

use std::{sync::Arc, time::Duration};

use tailbound_model::{Mono, SpanFilter};
use tailbound_requests::{Exchange, Outcome, Patterns, Ports, Segment, Traffic, Verdict};

pub const MS: Duration = Duration::from_millis(1);
pub const LIMIT: Duration = Duration::from_millis(50);
pub const START: Mono = Mono(1_000_000_000_000);

pub const FIN: u8 = 1;
pub const SYN: u8 = 2;
pub const RST: u8 = 4;
pub const ACK: u8 = 0x10;

/// One connection. Each step takes the time in milliseconds.
pub struct Wire {
    pub ports: Ports,
    /// How many bytes a packet holds at most, and how many of those are copied.
    pub packet: usize,
    pub copied: usize,
    pub hop_limit: u8,
    /// The next sequence numbers of the client and of the service.
    pub sequences: [u32; 2],
    /// The client's clock, as its latest packet or acknowledgement gave it.
    pub clock: u32,
}

impl Wire {
    /// One that is already open, as if it were older than the agent.
    pub fn excluding(exclude: &[&str]) -> Self {
        let exclude = exclude.iter().map(|&pattern| pattern.into()).collect();
        let patterns = Arc::new(Patterns::new(&SpanFilter { exclude, ..SpanFilter::default() }));
        let (ports, sequences) = (Ports::new(LIMIT, patterns), [u32::MAX - 20, 7]);
        Self { ports, packet: 60_000, copied: 2000, hop_limit: 64, sequences, clock: 0 }
    }

    pub fn old() -> Self {
        Self::excluding(&[])
    }

    pub fn open() -> Self {
        let mut wire = Self::old();
        wire.flag(0, false, SYN).flag(0, true, SYN);
        wire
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
            (0..2).for_each(|_| self.send(at, outgoing, 0, data));
            let sequence = &mut self.sequences[usize::from(outgoing)];
            *sequence = sequence.wrapping_add(data.len() as u32);
        }
        self
    }

    pub fn flag(&mut self, at: u32, outgoing: bool, flags: u8) -> &mut Self {
        self.sequences[usize::from(outgoing)] -= u32::from(flags == SYN);
        (0..2).for_each(|_| self.send(at, outgoing, flags, &[]));
        self.sequences[usize::from(outgoing)] += u32::from(flags == SYN);
        self
    }

    pub fn send(&mut self, at: u32, outgoing: bool, flags: u8, data: &[u8]) {
        let (mut ends, mut ports) = ([[10, 0, 0, 1], [10, 0, 0, 2]], [[156, 64], [0, 80]]);
        if outgoing {
            ends.reverse();
            ports.reverse();
        }
        let [high, low] = (52 + data.len() as u16).to_be_bytes();
        let (sequence, clock) = (self.sequences[usize::from(outgoing)], self.clock.to_be_bytes());
        let packet = [
            &[0x45, 0, high, low, 0, 0, 0, 0, self.hop_limit, 6, 0, 0][..],
            ends.as_flattened(),
            ports.as_flattened(),
            &sequence.to_be_bytes(),
            &[0, 0, 0, 0, 0x80, flags, 255, 255, 0, 0, 0, 0, 1, 1, 8, 10],
            &clock,
            &clock,
            &data[..data.len().min(self.copied)],
        ];
        let packet = packet.concat();
        let segment = Segment::parse(&packet, 52 + data.len(), outgoing).unwrap();
        self.ports.follow(START + MS * at, &segment);
    }

    pub fn take(&mut self, at: u32) -> Traffic {
        self.ports.take(START + MS * at)
    }

    /// The requests up to `at`, such as `3 5! 80?`: each one's milliseconds, and whether it failed
    /// or went unanswered.
    pub fn requests(&mut self, at: u32) -> String {
        let describe = |exchange: &Exchange| {
            let mark = match exchange.outcome {
                Outcome::Answered => "",
                Outcome::Failed => "!",
                Outcome::Unanswered => "?",
            };
            format!("{}{mark}", exchange.took.as_millis())
        };
        let exchanges = self.take(at).exchanges;
        let counted = exchanges.iter().filter(|it| it.verdict == Verdict::Counts && !it.counted);
        counted.map(describe).collect::<Vec<_>>().join(" ")
    }
}
