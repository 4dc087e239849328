//! Sends a large assignment in pieces, each once the host has the one before.
//!
//! No message is then too large for a frame, and none keeps a link so long that the pulses behind
//! it are missed. What is published meanwhile follows in order.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use tailbound_feed::{Piece, Position, ToHost};
use tailbound_model::{HostName, Incarnation, Mono};

/// It takes 26 ms on a link of 10 Mbit/s.
const PIECE_BYTES: usize = 32 << 10;
/// A piece is taken for lost after this long.
const IN_FLIGHT: Duration = Duration::from_secs(1);
/// A transfer that has not moved for this long is dropped. The host asks again if it is still there.
const GIVE_UP: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Transfer {
    start: Incarnation,
    /// Of the first byte in `rest`.
    at: Position,
    /// Encoded messages, less what the host has. It is never empty.
    rest: VecDeque<Bytes>,
    sent: Mono,
    moved: Mono,
}

impl Transfer {
    fn piece(&mut self, now: Mono) -> Piece {
        self.sent = now;
        let message = &self.rest[0];
        let bytes = message.slice(..message.len().min(PIECE_BYTES));
        Piece { at: self.at, ends_message: bytes.len() == message.len(), bytes }
    }
}

/// A server's transfers, at most one for each host.
#[derive(Debug, Default)]
pub(crate) struct Outgoing(HashMap<HostName, Transfer>);

/// What goes to the host now.
#[derive(Debug)]
pub(crate) enum Next {
    Whole(Bytes),
    Piece(Piece),
    Nothing,
}

impl Outgoing {
    /// Whether a transfer to this start of the host is under way.
    pub fn is_sending(&self, host: &HostName, start: Incarnation) -> bool {
        self.0.get(host).is_some_and(|transfer| transfer.start == start)
    }

    /// The host has asked for its assignment again. Gives the piece that it lacks, if that is overdue.
    pub fn repeat(&mut self, now: Mono, host: &HostName) -> Next {
        let overdue = self.0.get_mut(host).filter(|it| now.since(it.sent) >= IN_FLIGHT);
        overdue.map_or(Next::Nothing, |transfer| Next::Piece(transfer.piece(now)))
    }

    /// Takes an encoded assignment or diff.
    pub fn push(&mut self, now: Mono, host: &HostName, start: Incarnation, message: Bytes) -> Next {
        if let Some(transfer) = self.0.get_mut(host).filter(|it| it.start == start) {
            transfer.rest.push_back(message);
            return self.repeat(now, host);
        }
        if message.len() <= PIECE_BYTES {
            return Next::Whole(message);
        }
        let at = Position { transfer: rand::random(), offset: 0 };
        let mut transfer = Transfer { start, at, rest: [message].into(), sent: now, moved: now };
        let first = transfer.piece(now);
        self.0.insert(host.clone(), transfer);
        Next::Piece(first)
    }

    /// The host has everything before `at`. Gives the next piece, if there is one.
    pub fn handle_received(&mut self, now: Mono, host: &HostName, at: Position) -> Option<Piece> {
        let transfer = self.0.get_mut(host).filter(|it| it.at.transfer == at.transfer)?;
        if at == transfer.at {
            return None;
        }
        let piece = transfer.piece(now);
        // Any other position means that another server's transfer has displaced this one.
        let is_next = at.offset == transfer.at.offset + piece.bytes.len() as u64;
        match piece.ends_message {
            true => drop(transfer.rest.pop_front()),
            false => transfer.rest[0] = transfer.rest[0].slice(piece.bytes.len()..),
        }
        if !is_next || transfer.rest.is_empty() {
            self.0.remove(host);
            return None;
        }
        (transfer.at, transfer.moved) = (at, now);
        Some(transfer.piece(now))
    }

    /// Drops the transfers of hosts that have gone.
    pub fn sweep(&mut self, now: Mono) {
        self.0.retain(|_, transfer| now.since(transfer.moved) < GIVE_UP);
    }
}

/// The transfer that a host is receiving.
#[derive(Debug, Default)]
pub(crate) struct Incoming {
    at: Position,
    message: Vec<u8>,
}

impl Incoming {
    /// Gives the position to report, and the message that `piece` completes.
    pub fn handle(&mut self, piece: &Piece) -> (Position, Option<tailbound_codec::Result<ToHost>>) {
        if piece.at.transfer != self.at.transfer {
            *self = Self { at: Position { offset: 0, ..piece.at }, message: Vec::new() };
        }
        if piece.at != self.at {
            return (self.at, None);
        }
        self.message.extend(&piece.bytes);
        self.at.offset += piece.bytes.len() as u64;
        let whole = piece.ends_message.then(|| std::mem::take(&mut self.message));
        (self.at, whole.map(|bytes| tailbound_codec::decode(&bytes)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn messages_arrive_whole_and_in_order_though_pieces_and_answers_are_lost_or_repeated() {
        let (host, start) = ("host".parse().unwrap(), Incarnation(1));
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let sizes = [random.random_range(PIECE_BYTES..9 * PIECE_BYTES), 5, PIECE_BYTES - 4];
            let sent = sizes.map(|size| ToHost::Refused("x".repeat(size)));
            let (mut out, mut host_end, mut now) =
                (Outgoing::default(), Incoming::default(), Mono(0));
            for message in &sent {
                out.push(now, &host, start, tailbound_codec::encode(message).into());
            }
            let (mut got, mut link) = (Vec::new(), VecDeque::new());
            while out.is_sending(&host, start) {
                let Some(piece) = link.pop_front() else {
                    now = now + IN_FLIGHT;
                    let Next::Piece(again) = out.repeat(now, &host) else { panic!("it stalls") };
                    link.push_back(again);
                    continue;
                };
                for _ in 0..random.random_range(0..3) {
                    let (at, message) = host_end.handle(&piece);
                    got.extend(message.map(Result::unwrap));
                    if random.random_bool(0.7) {
                        link.extend(out.handle_received(now, &host, at));
                    }
                }
            }
            assert!(got == sent, "seed {seed}");
        }
    }

    #[test]
    fn a_transfer_that_another_displaced_ends_so_that_it_can_begin_again() {
        let (host, start, now) = ("host".parse().unwrap(), Incarnation(1), Mono(0));
        let (mut servers, mut host_end) = (<[Outgoing; 2]>::default(), Incoming::default());
        let mut second_pieces = Vec::new();
        for server in &mut servers {
            let message = vec![0; 3 * PIECE_BYTES].into();
            let Next::Piece(first) = server.push(now, &host, start, message) else { panic!() };
            second_pieces.extend(server.handle_received(now, &host, host_end.handle(&first).0));
        }
        let (at, _) = host_end.handle(&second_pieces[0]);
        assert_eq!(servers[0].handle_received(now, &host, at), None);
        assert!(!servers[0].is_sending(&host, start));
    }
}
