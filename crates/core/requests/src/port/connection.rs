//! One TCP connection, from its first packet to its last.

use std::{net::SocketAddr, time::Duration};

use tailbound_model::Mono;

use super::{
    Segment, Shared,
    ask::{End, Hold},
    asks::{Asks, Talk},
    endings::{Closer, GIVE_UP},
    flow::{Flow, ROOM},
    order::Order,
    stream::{Next, Stream},
};
use crate::protocol::{Channel, Protocol};

/// A closed connection is remembered only to recognise its packets on a second interface, a request
/// that crossed the close, and the reset of a client that had left.
const FORGET_CLOSED: Duration = Duration::from_secs(1);
/// Every gap between two tries to connect is shorter than this, until the request has been given up.
const FORGET_KNOCKING: Duration = GIVE_UP.saturating_add(Duration::from_secs(2));
const FORGET_IDLE: Duration = Duration::from_secs(600);
/// For one that could not be read as well again if it were forgotten.
const FORGET_KNOWN: Duration = Duration::from_secs(7 * 24 * 3600);

/// A task with no `ready` check is published before it listens. For as long as a rollout would wait for it,
/// its refusals are unknown, and so fail no slow starter's deploy. Before it is published they are nothing.
const SLOW_START: Duration = Duration::from_secs(60);

/// What one task's connections may hold in waiting requests, unfinished heads, tables of headers and
/// packets that came early. Each pair is a total, and the most that a connection may grow to beyond it.
/// So the greedy go first, and one plain request always has room.
const BUDGET: [(usize, usize); 2] = [(32 << 20, 32 << 10), (48 << 20, 512)];

#[derive(Debug, Default)]
pub(super) struct Connection {
    /// From the client, and from the service.
    streams: [Stream; 2],
    protocol: Protocol,
    asks: Asks,
    /// The sequence number with which the client first tried to connect.
    knocked: Option<u32>,
    knocking: bool,
    /// What the client first acknowledged, until any packet of the service's is seen.
    unheard: Option<u32>,
    closed: bool,
    /// Whether this machine opened it, from a declared port that nothing listens on.
    outbound: bool,
    /// Whether a request that comes after the close counts.
    unwelcome: bool,
    /// Whether the service has sent anything, and whether it then closed in good order between requests.
    has_spoken: bool,
    closed_idle: bool,
    seen: Mono,
    /// The service's end, if its client may be on the same machine.
    local_end: Option<SocketAddr>,
    /// Whether it is on its port's list of those with requests.
    pub listed: bool,
    /// Its part of its task's budget.
    pub weight: usize,
}

impl Connection {
    pub fn new(segment: &Segment<'_>, port: &Shared) -> Self {
        let client = segment.client.ip();
        let is_local = client.is_loopback() || client == segment.service.ip();
        let mut connection = Self {
            local_end: is_local.then_some(segment.service),
            outbound: segment.opens && segment.acknowledges,
            unheard: Some(segment.acknowledged),
            protocol: Protocol::new(!segment.opens),
            ..Self::default()
        };
        (connection.asks.is_check, connection.asks.is_local) = (segment.is_check, is_local);
        connection.asks.client_port = segment.client.port();
        connection.asks.may_be_own = segment.may_be_own;
        connection.asks.order = if segment.opens { Order::Known } else { Order::Presumed };
        connection.asks.may_be_one_sided = port.has_one_sided;
        connection.asks.flow = Flow::new(segment, port.scale);
        connection
    }

    /// What the next agent could not learn from the middle of it.
    pub fn channel(&self) -> Option<Channel> {
        let unused = self.asks.inherited.as_deref().cloned();
        unused.or_else(|| self.protocol.channel()).filter(|_| !self.closed)
    }

    pub fn inherit(&mut self, channel: Channel) {
        self.asks.inherited = Some(channel.into());
    }

    /// Whether its client always has several requests in flight.
    pub fn is_deep(&self) -> bool {
        self.asks.order.is_deep() && !self.closed
    }

    /// It was so before a gap in the watch.
    pub fn was_deep(&mut self) {
        self.asks.order = if self.knocked.is_none() { Order::Deep } else { self.asks.order };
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
        if self.is_stale(segment) {
            return;
        }
        let side = usize::from(segment.outgoing);
        let opens_another = segment.opens && self.knocked != Some(segment.sequence) && side == 0;
        if opens_another || self.streams[side].has_missed(segment) {
            // A client that gives up on connecting says nothing, and may use the port again.
            let mut talk = Talk { asks: &mut self.asks, port, at };
            if opens_another {
                talk.close(Closer::Client, false)
            } else {
                talk.lose_all()
            }
            talk.settle_unclaimed(false);
            let is_deep = self.is_deep() && !opens_another;
            *self = Self { listed: self.listed, weight: self.weight, ..Self::new(segment, port) };
            is_deep.then(|| self.was_deep());
        }
        let last_seen = std::mem::replace(&mut self.seen, at);
        if self.outbound {
            self.closed |= segment.finishes || segment.resets;
            return;
        }
        if last_seen > Mono(0) && at.since(last_seen) > port.limit && self.asks.is_empty() {
            self.asks.order.rest();
        }
        self.asks.flow.follow(at, segment);
        self.follow_handshake(segment, at.since(last_seen), port);
        let client_had_finished = self.streams[0].ended;
        let finishes = !segment.resets && self.follow_data(segment, is_readable, port);
        let mut talk = Talk { asks: &mut self.asks, port, at };
        follow_windows(segment, &mut talk);
        if (finishes || segment.resets) && !std::mem::replace(&mut self.closed, true) {
            let published = talk.port.published;
            let is_starting = published.is_none_or(|published| at.since(published) < SLOW_START);
            if self.knocking && !talk.port.has_listened && is_starting {
                talk.count_unknown(published.is_some().into());
                talk.queue().clear();
            }
            // Where requests cannot be told apart, what follows may be the rest of one that was counted.
            let is_between = self.protocol.is_read() || talk.queue().is_empty();
            self.unwelcome = segment.outgoing && !client_had_finished && is_between;
            let closer = match (segment.outgoing, finishes) {
                (false, _) => Closer::Client,
                (true, true) => Closer::Service,
                (true, false) => Closer::ServiceReset,
            };
            self.closed_idle =
                closer == Closer::Service && self.has_spoken && talk.queue().is_empty();
            talk.close(closer, client_had_finished);
            if !self.unwelcome {
                self.protocol = Protocol::Mute;
            }
        }
        if segment.resets && !segment.outgoing {
            talk.settle_unclaimed(true);
        }
        self.keep_budget(at, port);
    }

    /// Whether a packet belongs to an earlier connection between the same ports. A kernel that still has
    /// one answers a SYN with that one's numbers. The client resets it, and sends the same SYN again.
    fn is_stale(&self, segment: &Segment<'_>) -> bool {
        let own = &self.streams[usize::from(segment.outgoing)];
        match (self.knocking, segment.outgoing, segment.resets) {
            (false, _, false) => false,
            (false, _, true) if !segment.is_refusal() => !own.may_have_reached(segment.sequence),
            (_, true, _) => !self.streams[0].has_reached(segment.acknowledged),
            (_, false, true) => !own.has_reached(segment.sequence),
            (true, false, false) => {
                let is_bare = !segment.opens && segment.data.length == 0;
                is_bare && !own.may_have_reached(segment.sequence)
            }
        }
    }

    /// Takes what a packet says of the handshake, after so long a `silence`.
    fn follow_handshake(&mut self, segment: &Segment<'_>, silence: Duration, port: &mut Shared) {
        let mut talk = Talk { asks: &mut self.asks, port, at: self.seen };
        if segment.opens {
            self.streams[usize::from(segment.outgoing)].open(segment.sequence);
        }
        if segment.outgoing {
            (self.unheard, talk.asks.may_be_one_sided) = (None, false);
            if segment.opens {
                talk.port.has_listened = true;
                talk.port.scale = segment.scale.or(talk.port.scale);
                if std::mem::take(&mut self.knocking) {
                    talk.finish_prelude();
                    // Some clients repeat a SYN that was refused.
                    if std::mem::take(&mut self.closed) {
                        self.protocol = Protocol::new(false);
                    }
                }
            }
        } else if segment.opens {
            if self.knocked.replace(segment.sequence).is_none() {
                self.knocking = true;
                talk.open_prelude();
            } else if silence >= FORGET_CLOSED / 2 {
                // A full accept queue ignores the first tries.
                talk.asks.may_be_one_sided = false;
            }
        } else if segment.acknowledges && self.unheard.is_some_and(|it| it != segment.acknowledged)
        {
            // The client has had what the tap has not seen, as when an address is translated.
            (self.unheard, self.knocking, talk.port.has_one_sided) = (None, false, true);
            talk.asks.may_be_one_sided = true;
            talk.lose_all();
            self.protocol = Protocol::one_sided();
        }
    }

    /// Returns whether the service has sent its last byte.
    fn follow_data(&mut self, segment: &Segment<'_>, is_readable: bool, port: &mut Shared) -> bool {
        if segment.data.length == 0 && !segment.finishes {
            return false;
        }
        let mut talk = Talk { asks: &mut self.asks, port, at: self.seen };
        let (first, mut ends) = (segment.sequence.wrapping_add(segment.opens.into()), false);
        let stream = &mut self.streams[usize::from(segment.outgoing)];
        stream.take(first, segment.data, segment.finishes, |next| match next {
            Next::Data(_) if self.closed && (segment.outgoing || !self.unwelcome) => {}
            Next::Data(data) if segment.outgoing => {
                (talk.port.has_listened, self.has_spoken) = (true, true);
                talk.port.traffic.sent += data.length as u64;
                self.protocol.service_sent(data, &mut talk);
            }
            Next::Data(data) => {
                self.protocol.client_sent(data, is_readable, &mut talk);
                if self.closed {
                    self.unwelcome = self.protocol.is_read() || talk.queue().is_empty();
                    talk.close(
                        if self.closed_idle { Closer::Idle } else { Closer::ServiceReset },
                        false,
                    );
                }
            }
            Next::End if segment.outgoing => ends = true,
            Next::End => talk.client_finished(),
        });
        ends
    }

    /// Gives up what it holds, if that has grown when its task has no room. Its requests are then unknown.
    fn keep_budget(&mut self, at: Mono, port: &mut Shared) {
        let before = self.weight;
        self.weigh(port);
        let is_over = |&(total, most): &(usize, usize)| port.weight > total && self.weight > most;
        if self.weight > before && BUDGET.iter().any(is_over) {
            let [had_more, _] = self.streams.each_mut().map(Stream::shed);
            let unseen = usize::from(had_more && self.asks.is_empty());
            let mut talk = Talk { asks: &mut self.asks, port, at };
            talk.count_unknown(unseen);
            self.protocol.lose_track(&mut talk);
            self.asks.shrink();
            self.weigh(port);
        }
    }

    fn weigh(&mut self, port: &mut Shared) {
        let held = self.streams[0].weight() + self.streams[1].weight();
        let weight = held + self.asks.weight() + self.protocol.weight();
        port.weight = port.weight + weight - std::mem::replace(&mut self.weight, weight);
    }

    /// Some packets may not have been seen. Returns whether it is worth keeping in case none was its own.
    pub fn survives_loss(&mut self, port: &mut Shared) -> bool {
        self.asks.queue.clear();
        self.asks.unclaimed.clear();
        self.asks.shrink();
        self.streams.iter_mut().for_each(Stream::doubt);
        self.listed = false;
        self.weigh(port);
        self.protocol.needs_its_start() && !self.closed
    }

    pub fn has_requests(&self) -> bool {
        !self.asks.is_empty()
    }

    pub fn review(&mut self, now: Mono, client: SocketAddr, port: &mut Shared) {
        Talk { asks: &mut self.asks, port, at: now }.review();
        if self.asks.is_served() {
            port.traffic.served += 1;
            port.traffic.served_locally.extend(self.local_end.map(|service| (client, service)));
        }
        self.asks.shrink();
        self.weigh(port);
    }

    pub fn finish_replies(&mut self, now: Mono, port: &mut Shared) {
        Talk { asks: &mut self.asks, port, at: now }.finish_replies();
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    /// Whether it can be forgotten. In a `crowded` table, an idle one soon makes way.
    pub fn is_over(&self, now: Mono, crowded: bool) -> bool {
        let patience = match self.has_requests() {
            false if self.closed || crowded => FORGET_CLOSED,
            _ if self.protocol.needs_its_start() => FORGET_KNOWN,
            _ if self.knocking => FORGET_KNOCKING,
            _ => FORGET_IDLE,
        };
        now.since(self.seen) > patience
    }
}

/// Tells the requests of a window that a packet has shut or opened.
fn follow_windows(segment: &Segment<'_>, talk: &mut Talk<'_>) {
    let (at, limit, Asks { queue, flow, .. }) = (talk.at, talk.port.limit, &mut *talk.asks);
    if segment.window == 0 && !segment.outgoing && !segment.resets {
        let begun = queue.iter_mut().take_while(|ask| ask.replied.is_some() || ask.is_interleaved);
        begun.for_each(|ask| ask.meet_shut_window(flow));
    }
    if let Some(ask) = queue.back_mut() {
        let may_go_on = !ask.complete || (ask.end == End::Silence && ask.replied.is_none());
        ask.hold(at, Hold::Window, may_go_on && flow.is_shut());
        // A window of unknown size may have held an upload up.
        let is_long = flow.uploaded > ROOM && at.since(ask.record.opened) > limit;
        ask.may_be_bad |= is_long && flow.scale.is_none() && segment.data.length > 0;
    }
}
