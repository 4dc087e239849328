//! Following a port's connections, to find where data that came in was answered.
//!
//! No protocol is understood. An exchange runs from the last data in to the first data out, so a slow
//! upload, a slow reader and a stream add nothing to it.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use super::{Segment, Stalls, stalls::Reply};

/// Past this many on one port, new connections are not followed.
const MAX_CONNECTIONS: usize = 8192;
/// A connection is forgotten after this long in silence. One that has had its answer is remembered
/// only to recognise a packet that is sent again.
const FORGET_WAITING: Duration = Duration::from_secs(60);
const FORGET_ANSWERED: Duration = Duration::from_secs(2);
/// A port is stuck when this many connections have asked since it last answered any.
const STUCK_CONNECTIONS: usize = 3;

/// Data in, and the answer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// When the first data came in. A handler may start from then on.
    pub opened: Duration,
    /// When the answer began to leave the machine, or the connection ended without one.
    pub answered: Duration,
    /// How long the client was kept waiting by this host.
    pub took: Duration,
}

#[derive(Debug, Default)]
struct Connection {
    /// The first and the latest data that are unanswered.
    asked: Option<(Duration, Duration)>,
    /// When the client first tried to connect, until it is answered.
    knocked: Option<Duration>,
    /// How long that took, which the first exchange includes.
    handshake: Duration,
    /// The sequence number of the latest data in, and of the latest data out.
    latest: [Option<u32>; 2],
    seen: Duration,
    reply: Reply,
}

impl Connection {
    /// Whether it is not a retransmission, or the same packet on a second interface.
    fn is_new(&mut self, segment: &Segment) -> bool {
        let latest = &mut self.latest[usize::from(segment.outgoing)];
        let new = latest.is_none_or(|seen| segment.sequence.wrapping_sub(seen).cast_signed() > 0);
        *latest = if new { Some(segment.sequence) } else { *latest };
        new
    }

    fn answer(&mut self, answered: Duration) -> Option<Exchange> {
        let (opened, complete) = self.asked.take()?;
        let took = answered.saturating_sub(complete) + std::mem::take(&mut self.handshake);
        Some(Exchange { opened, answered, took })
    }
}

/// The connections of one port.
#[derive(Debug, Default)]
pub struct Exchanges {
    connections: HashMap<SocketAddr, Connection>,
    /// When each of the first few connections asked, since the last reply on any.
    unanswered: Vec<Duration>,
    overlaps: usize,
    /// The replies that paused after their first packet.
    pub stalls: Stalls,
}

impl Exchanges {
    /// Takes the port's next packet, and returns the exchange that it ends.
    pub fn follow(&mut self, at: Duration, segment: &Segment) -> Option<Exchange> {
        let starts = !segment.outgoing && (segment.opens || segment.has_data);
        let connection = if starts && !self.is_full() {
            self.connections.entry(segment.client).or_default()
        } else {
            self.connections.get_mut(&segment.client)?
        };
        connection.seen = at;
        let mut ended = None;
        if segment.opens && segment.outgoing {
            connection.handshake += at.saturating_sub(connection.knocked.take().unwrap_or(at));
        } else if segment.opens {
            // A full accept queue ignores the first tries.
            let knocked = connection.knocked.or(Some(at));
            *connection = Connection { knocked, seen: at, ..Connection::default() };
        } else if segment.has_data && connection.is_new(segment) {
            if segment.outgoing {
                self.unanswered.clear();
                ended = connection.answer(at);
            } else if let Some((_, complete)) = &mut connection.asked {
                *complete = at;
                self.overlaps += 1;
            } else {
                connection.asked = Some((at, at));
                self.unanswered.extend((self.unanswered.len() < STUCK_CONNECTIONS).then_some(at));
            }
            let reply = self.stalls.follow(connection.reply, at, segment, ended);
            connection.reply = reply.unwrap_or_default();
        }
        // A client that has finished sending may still be waiting.
        if segment.resets || (segment.finishes && segment.outgoing) {
            self.stalls.end(connection.reply);
            ended = ended.or(self.connections.remove(&segment.client)?.answer(at));
        }
        ended
    }

    /// Whether new connections go unseen.
    pub fn is_full(&self) -> bool {
        self.connections.len() >= MAX_CONNECTIONS
    }

    /// Since when several requests have waited with no reply to any, if they have.
    pub fn stuck_since(&self) -> Option<Duration> {
        self.unanswered.get(STUCK_CONNECTIONS - 1).copied()
    }

    /// How often, since the last call, a client sent more before it had an answer.
    pub fn take_overlaps(&mut self) -> usize {
        std::mem::take(&mut self.overlaps)
    }

    /// Forgets connections that have fallen silent.
    pub fn sweep(&mut self, now: Duration) {
        self.connections.retain(|_, connection| {
            let waiting = connection.asked.or(connection.knocked.map(|at| (at, at))).is_some();
            now.abs_diff(connection.seen) < if waiting { FORGET_WAITING } else { FORGET_ANSWERED }
        });
        if self.connections.is_empty() {
            self.unanswered.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each packet is a time in ms, and its direction, kind and sequence number, such as ">D1".
    fn took(packets: &[(u64, &str)]) -> Vec<u128> {
        let mut exchanges = Exchanges::default();
        let follow = |&(at, text): &(u64, &str)| {
            exchanges.follow(Duration::from_millis(at), &segment(1, text))
        };
        packets.iter().filter_map(follow).map(|exchange| exchange.took.as_millis()).collect()
    }

    fn segment(client: u16, text: &str) -> Segment {
        Segment {
            port: 80,
            client: ([10, 0, 0, 1], client).into(),
            outgoing: text.starts_with('<'),
            sequence: text[2..].parse().unwrap_or(0),
            client_clock: None,
            has_data: text.contains('D'),
            opens: text.contains('S'),
            finishes: text.contains('F'),
            resets: text.contains('R'),
        }
    }

    #[test]
    fn idle_time_uploads_and_streams_are_not_the_hosts_delay() {
        let upload = [(0, ">D1"), (500, ">D2"), (503, "<D1")];
        let stream = [(900, ">D3"), (901, "<D2"), (950, "<D3"), (2000, "<D4"), (2001, "<F")];
        assert_eq!(took(&[&upload[..], &stream].concat()), [3, 1]);
    }

    #[test]
    fn a_packet_that_is_sent_again_neither_restarts_nor_stops_the_clock() {
        let packets = [(0, ">D4294967295"), (1, "<D1"), (10, ">D7"), (20, "<D1"), (210, ">D7")];
        assert_eq!(
            took(&[&packets[..], &[(300, "<D2"), (301, ">D7"), (400, "<F")]].concat()),
            [1, 290]
        );
    }

    #[test]
    fn an_ignored_handshake_and_a_client_that_gives_up_both_count() {
        assert_eq!(
            took(&[(0, ">S"), (1000, ">S"), (1000, "<S"), (1050, ">D1"), (1052, "<D1")]),
            [1002]
        );
        assert_eq!(took(&[(0, ">D1"), (1, ">F"), (700, "<F")]), [700]);
        assert_eq!(took(&[(0, ">S"), (0, "<S"), (1, ">F"), (2, "<F")]), [0; 0]);
    }

    #[test]
    fn a_port_is_stuck_while_several_ask_and_none_is_answered() {
        let (mut exchanges, at) = (Exchanges::default(), Duration::from_secs);
        for client in 1..=4 {
            exchanges.follow(at(client.into()), &segment(client, ">D1"));
            assert_eq!(exchanges.stuck_since(), (client >= 3).then_some(at(3)));
        }
        exchanges.follow(at(5), &segment(2, "<D1"));
        assert_eq!(exchanges.stuck_since(), None);
    }
}
