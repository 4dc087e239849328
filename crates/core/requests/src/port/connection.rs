//! One TCP connection, from its first packet to its last.

use std::{net::SocketAddr, time::Duration};

use tailbound_model::Mono;

use super::{
    Segment, Shared, Sight,
    asks::{Asks, GIVE_UP, ROOM, Talk},
    stream::{Next, Stream},
};
use crate::protocol::Protocol;

/// A connection that the service closes this soon, before any request, was turned away.
const TURNED_AWAY: Duration = Duration::from_secs(1);

/// A closed connection is remembered only to recognise its packets on a second interface, and a
/// request that crossed the close.
const FORGET_CLOSED: Duration = Duration::from_secs(1);
/// Every gap between two tries to connect is shorter than this, until the request has been given up.
const FORGET_KNOCKING: Duration = GIVE_UP.saturating_add(Duration::from_secs(2));
const FORGET_IDLE: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Connection {
    /// From the client, and from the service.
    streams: [Stream; 2],
    protocol: Protocol,
    asks: Asks,
    /// When the client first tried to connect, and with which sequence number.
    knocked: Option<(Mono, u32)>,
    knocking: bool,
    closed: bool,
    /// Whether this machine opened it, from a declared port that nothing listens on.
    outbound: bool,
    /// Whether data that comes after the close is a request that failed.
    unwelcome: bool,
    seen: Mono,
    /// The service's end, if its client may be on the same machine.
    local_end: Option<SocketAddr>,
    /// Whether it is on its port's list of those with requests.
    pub listed: bool,
}

impl Connection {
    pub fn new(segment: &Segment<'_>) -> Self {
        let client = segment.client.ip();
        let is_local = client.is_loopback() || client == segment.service.ip();
        let mut connection =
            Self { local_end: is_local.then_some(segment.service), ..Self::default() };
        connection.outbound = segment.opens && segment.acknowledges;
        connection.asks.is_check = segment.is_check;
        let window = if segment.opens { usize::from(segment.window) / 2 } else { ROOM };
        connection.asks.room = window.clamp(1, ROOM);
        connection
    }

    pub fn is_read(&self) -> bool {
        self.protocol.is_read()
    }

    /// Takes its next packet. Others at the same port have been read if it `is_readable`.
    pub fn follow(
        &mut self,
        at: Mono,
        segment: &Segment<'_>,
        is_readable: bool,
        port: &mut Shared,
    ) {
        let opens_another = self.knocked.is_none_or(|(_, first)| first != segment.sequence);
        if segment.opens && !segment.outgoing && opens_another {
            // A client that gives up on connecting says nothing, and may use the port again.
            Talk { asks: &mut self.asks, port, at, clock: None }.close(false);
            *self = Self { listed: self.listed, ..Self::new(segment) };
        }
        self.seen = at;
        if self.outbound {
            self.closed |= segment.finishes || segment.resets;
            return;
        }
        let mut talk = Talk { asks: &mut self.asks, port, at, clock: segment.client_clock };
        let side = usize::from(segment.outgoing);
        if segment.opens {
            self.streams[side].open(segment.sequence);
            if segment.outgoing {
                talk.port.has_listened = true;
                if std::mem::take(&mut self.knocking) {
                    talk.finish_prelude();
                }
            } else if opens_another {
                // A full accept queue ignores the first tries.
                (self.knocked, self.knocking) = (Some((at, segment.sequence)), true);
                talk.open_prelude();
            }
        }
        let (client_had_finished, mut ends) = (self.streams[0].ended, segment.resets);
        if !segment.resets && (segment.data.length > 0 || segment.finishes) {
            let first = segment.sequence.wrapping_add(segment.opens.into());
            self.streams[side].take(first, segment.data, segment.finishes, |next| match next {
                Next::Data(_) if self.closed => {
                    if !segment.outgoing && std::mem::take(&mut self.unwelcome) {
                        talk.open(Sight::Plain, None);
                        talk.fail(0);
                    }
                }
                Next::Data(data) if segment.outgoing => {
                    talk.port.has_listened = true;
                    talk.port.traffic.sent += data.length as u64;
                    self.protocol.service_sent(data, &mut talk);
                }
                // It is older than the agent, and may have become a websocket or a subscription.
                Next::Data(data)
                    if is_readable && self.knocked.is_none() && self.protocol.is_strange(data) => {}
                Next::Data(data) => self.protocol.client_sent(data, &mut talk),
                Next::Hole => self.protocol.lose_track(&mut talk),
                Next::End if segment.outgoing => ends = true,
                Next::End => talk.client_finished(),
            });
        }
        if ends && !std::mem::replace(&mut self.closed, true) {
            // Until a task first listens it is still starting, and has not been published.
            if self.knocking && !talk.port.has_listened {
                talk.queue().clear();
            }
            let by_service = segment.outgoing && !client_had_finished;
            let fresh = self.knocked.is_some_and(|(knocked, _)| at.since(knocked) < TURNED_AWAY);
            self.unwelcome = by_service && fresh && !talk.has_been_used() && talk.asks.is_empty();
            talk.close(by_service);
            self.protocol = Protocol::Mute;
        }
    }

    pub fn has_requests(&self) -> bool {
        !self.asks.is_empty()
    }

    pub fn review(&mut self, now: Mono, client: SocketAddr, port: &mut Shared) {
        Talk { asks: &mut self.asks, port, at: now, clock: None }.review();
        if self.asks.is_served() {
            port.traffic.served += 1;
            port.traffic.served_locally.extend(self.local_end.map(|service| (client, service)));
        }
    }

    pub fn finish_replies(&mut self, now: Mono, port: &mut Shared) {
        Talk { asks: &mut self.asks, port, at: now, clock: None }.finish_replies();
    }

    /// Whether it can be forgotten. In a `crowded` table, an idle one soon makes way.
    pub fn is_over(&self, now: Mono, crowded: bool) -> bool {
        let patience = match self.has_requests() {
            false if self.closed || crowded => FORGET_CLOSED,
            _ if self.knocking => FORGET_KNOCKING,
            _ => FORGET_IDLE,
        };
        now.since(self.seen) > patience
    }
}
