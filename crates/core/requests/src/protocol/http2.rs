//! HTTP/2 without TLS, and gRPC on it.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Framing,
    call::{self, Call, MESSAGE_PREFIX},
    hpack::{Decoder, Name, Table},
    http1::is_event_stream,
    number,
    reader::{NONSENSE, Step},
};
use crate::{
    Names, is_grpc_failure, is_http_failure,
    port::{Ask, Data, End, Expects, Hold, Sight, Talk},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
/// The most bytes of one request's or reply's headers.
const MAX_BLOCK: usize = 64 << 10;
/// What each side may send on a stream, and on all together, until it is told otherwise.
const FIRST_WINDOW: i32 = 65_535;
const MAX_CONCURRENT_STREAMS: [u8; 2] = [0, 3];
const INITIAL_WINDOW_SIZE: [u8; 2] = [0, 4];
const NO_ERROR: [u8; 4] = [0; 4];
const REFUSED_STREAM: [u8; 4] = [0, 0, 0, 7];
const CANCEL: [u8; 4] = [0, 0, 0, 8];
const DEADLINE_EXCEEDED: u64 = 4;

/// The sides, by who sends.
const CLIENT: usize = 0;
const SERVICE: usize = 1;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

#[derive(Clone, Copy, Debug)]
struct Frame {
    length: usize,
    kind: u8,
    flags: u8,
    stream: u32,
}

impl Frame {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let &[a, b, c, kind, flags, ref stream @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
        let (length, stream) = (u32::from_be_bytes([0, a, b, c]), u32::from_be_bytes(*stream));
        Some(Self { length: length as usize, kind, flags, stream: stream & !(1 << 31) })
    }

    fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Whether it could be a frame at all.
    fn is_possible(self) -> bool {
        match self.kind {
            DATA | HEADERS | CONTINUATION | PUSH_PROMISE => self.stream != 0,
            PING | SETTINGS | WINDOW_UPDATE | RST_STREAM => self.is_typical(),
            // Kinds above these are not in use.
            kind => kind < 0x20 && self.length <= 1 << 14,
        }
    }

    /// Whether it is surely a frame, and not bytes from the middle of one.
    fn is_typical(self) -> bool {
        match self.kind {
            HEADERS => self.stream % 2 == 1 && self.has(END_HEADERS) && self.length < 1 << 14,
            PING => self.stream == 0 && self.length == 8,
            SETTINGS => self.stream == 0 && self.length.is_multiple_of(6),
            WINDOW_UPDATE | RST_STREAM => self.length == 4 && self.flags == 0,
            _ => false,
        }
    }
}

pub(super) fn recognises(bytes: &[u8]) -> bool {
    bytes.starts_with(PREFACE) || Frame::parse(bytes).is_some_and(Frame::is_typical)
}

/// What one side has sent.
#[derive(Debug, Default)]
struct Side {
    decoder: Decoder,
    /// The frame that began a block of headers, and the block so far.
    first: Option<Frame>,
    block: Vec<u8>,
    /// The frame of data that is being passed over.
    passing: Option<Frame>,
    /// Whether its bytes are known to have been read from the start of a frame.
    is_aligned: bool,
    /// By how much it has been allowed to send more than [`FIRST_WINDOW`], on each stream and on all.
    stream_window: i32,
    window: i32,
}

impl Side {
    /// Adds a frame of headers. Gives the frame that began their block, once that is whole.
    fn add(&mut self, frame: Frame, data: Data<'_>) -> Result<Option<Frame>, Step> {
        let body = body(frame, data)?;
        let (mut start, mut padding) = (0, 0);
        if frame.kind != CONTINUATION {
            if frame.has(PADDED) {
                (start, padding) = (1, usize::from(*body.first().ok_or(NONSENSE)?));
            }
            start +=
                if frame.kind == PUSH_PROMISE { 4 } else { 5 * usize::from(frame.has(PRIORITY)) };
            self.first = Some(frame);
            self.block.clear();
        }
        self.block.extend(body.get(start..body.len().saturating_sub(padding)).ok_or(NONSENSE)?);
        if self.block.len() > MAX_BLOCK {
            return Err(NONSENSE);
        }
        Ok(self.first.take_if(|_| frame.has(END_HEADERS)))
    }

    fn decode(&mut self, each: impl FnMut(Name, &[u8])) -> Result<(), Step> {
        self.decoder.decode(&std::mem::take(&mut self.block), each).ok_or(NONSENSE)
    }
}

#[derive(Debug, Default)]
pub(super) struct Http2 {
    sides: [Side; 2],
    latest_stream: u32,
    /// The last stream that the service will process, once it has begun to retire the connection.
    last_taken: Option<u32>,
    /// How many streams the service allows at once.
    max_streams: Option<usize>,
    /// Whether it has been seen from its start, so that its windows are known.
    is_whole: bool,
    /// Whether any call has looked like gRPC's, for those whose type cannot be read.
    grpc: bool,
    /// The latest request's method and path.
    names: [Vec<u8>; 2],
}

/// A connection's tables of headers, as they were at some stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Channel {
    latest_stream: u32,
    tables: [Option<Table>; 2],
}

fn place_of(stream: u32, talk: &mut Talk<'_>) -> usize {
    talk.queue().binary_search_by_key(&stream, |ask| ask.id).unwrap_or(usize::MAX)
}

/// Whether the caller's own deadline has come. The service's timer races the caller's to end such a call.
fn is_expired(place: usize, talk: &mut Talk<'_>) -> bool {
    let (at, loosest) = (talk.at, talk.port.limit);
    talk.queue().get(place).is_some_and(|ask| {
        // A stream that has been answered may be meant to last until then.
        let limit = if ask.may_be_over() { Duration::MAX } else { loosest };
        ask.call.is_expired(at.since(ask.record.opened), limit)
    })
}

/// Takes a timeout as the service's failure, unless it may be a short deadline that could not be read.
fn mark_timed_out(place: usize, talk: &mut Talk<'_>) {
    let (at, loosest) = (talk.at, talk.port.limit);
    match talk.queue().get_mut(place) {
        Some(ask) if ask.call.may_have_timeout && at.since(ask.record.opened) < loosest => {
            ask.may_be_bad = true;
        }
        _ => talk.mark_failed(place),
    }
}

/// A frame's body, once all of it has come.
fn body(frame: Frame, data: Data<'_>) -> Result<&[u8], Step> {
    data.seen.get(HEADER_BYTES..HEADER_BYTES + frame.length).ok_or(Step::Need)
}

impl Http2 {
    /// For a connection that began as HTTP/1 with `ask`, which becomes its first stream.
    pub fn upgraded(ask: &mut Ask) -> Self {
        (ask.id, ask.is_interleaved) = (1, true);
        Self { latest_stream: 1, ..Self::default() }
    }

    fn read(&mut self, side: usize, data: Data<'_>, talk: &mut Talk<'_>) -> Result<usize, Step> {
        if let Some(frame) = self.sides[side].passing.take() {
            self.end_data(side, frame, talk);
        }
        let frame = Frame::parse(data.seen).ok_or(Step::Need)?;
        let is_known =
            side == CLIENT || self.sides[side].is_aligned || frame.stream <= self.latest_stream;
        if !frame.is_possible() || !is_known {
            return Err(NONSENSE);
        }
        self.sides[side].is_aligned = true;
        let place = place_of(frame.stream, talk);
        match frame.kind {
            HEADERS | CONTINUATION | PUSH_PROMISE => match self.sides[side].add(frame, data)? {
                Some(first) if side == CLIENT => self.request_headers(first, talk)?,
                Some(first) => self.reply_headers(first, talk)?,
                None => {}
            },
            DATA => self.begin_data(side, frame, data, talk)?,
            RST_STREAM if side == CLIENT || is_expired(place, talk) => talk.abandon(place),
            RST_STREAM if self.is_excess(place) && body(frame, data)? == REFUSED_STREAM => {
                talk.decline(place)
            }
            RST_STREAM if body(frame, data)? == CANCEL => {
                mark_timed_out(place, talk);
                talk.finish(place);
            }
            RST_STREAM => talk.fail(place),
            GOAWAY if side == SERVICE => self.go_away(frame, data, talk)?,
            SETTINGS | WINDOW_UPDATE => self.widen(1 - side, frame, body(frame, data)?, talk),
            _ => {}
        }
        Ok(HEADER_BYTES + frame.length)
    }

    /// Whether the stream at `place` is over the limit of a connection that does take streams. Its client
    /// had not heard of the limit, and sends it again. Any other refusal sheds load, as a 503 does.
    fn is_excess(&self, place: usize) -> bool {
        self.max_streams.is_some_and(|most| (1..=place).contains(&most))
    }

    /// The client sends the streams above the last one again, on another connection (RFC 9113, section 6.8).
    /// That is routine, unless the service gives an error or has taken no stream at all.
    fn go_away(&mut self, frame: Frame, data: Data<'_>, talk: &mut Talk<'_>) -> Result<(), Step> {
        let body = body(Frame { length: frame.length.min(8), ..frame }, data)?;
        if let &[last, NO_ERROR] = body.as_chunks().0
            && let last @ 1.. = u32::from_be_bytes(last) & !(1 << 31)
        {
            self.last_taken = Some(last);
            let taken = talk.queue().partition_point(|ask| ask.id <= last);
            (taken..talk.queue().len()).rev().for_each(|place| talk.decline(place));
        }
        Ok(())
    }

    fn request_headers(&mut self, first: Frame, talk: &mut Talk<'_>) -> Result<(), Step> {
        // A later connection from the same port would have begun its streams again.
        let is_same = |it: &Channel| !self.is_whole && it.latest_stream < first.stream;
        if let Some(channel) = talk.take_inherited().filter(|it| is_same(it)) {
            for (side, table) in self.sides.iter_mut().zip(channel.tables) {
                side.decoder.inherit(table);
            }
        }
        let ([method, path], mut grpc, mut timeout) = (&mut self.names, None, None);
        method.clear();
        path.clear();
        let (mut is_read, mut is_hedge, mut is_first_copy) = (true, false, false);
        self.sides[CLIENT].decode(|name, value| match name {
            Name::Method => method.extend(value),
            Name::Path => path.extend(value),
            Name::ContentType => grpc = Some(value.starts_with(b"application/grpc")),
            Name::GrpcTimeout => timeout = call::timeout(value),
            Name::Hedge => is_hedge = talk.is_marked(number(value)),
            Name::FirstCopy => is_first_copy = talk.is_marked(number(value)),
            name => is_read &= !matches!(name, Name::Unknown(_)),
        })?;
        if first.stream <= self.latest_stream {
            let place = place_of(first.stream, talk);
            self.more_of_request(place, true, talk);
            return Ok(());
        }
        self.latest_stream = first.stream;
        if self.last_taken.is_some_and(|last| first.stream > last) {
            return Ok(());
        }
        let names = (!path.is_empty()).then_some(Names { method, path, ..Names::default() });
        let may_be_excluded =
            !is_read && (path.is_empty() || method.is_empty()) && talk.port.has_filter();
        let ask = talk.open(Sight::Plain, names);
        (ask.id, ask.complete) = (first.stream, first.has(END_STREAM));
        (ask.call, ask.may_be_excluded) = (Call::new(grpc, timeout), may_be_excluded);
        (ask.is_interleaved, ask.is_hedge, ask.is_first_copy) = (true, is_hedge, is_first_copy);
        ask.call.may_have_timeout = !is_read && timeout.is_none() && grpc != Some(false);
        Ok(())
    }

    /// More has come of the request at `place`, and `ends` it or not.
    fn more_of_request(&self, place: usize, ends: bool, talk: &mut Talk<'_>) {
        let at = talk.at;
        if let Some(ask) = talk.queue().get_mut(place).filter(|ask| ask.replied.is_none()) {
            // A stream's client may wait for the answer to a message, or may have more to send first.
            let may_wait = !ends && ask.call.is_grpc(self.grpc) && ask.call.has_message(CLIENT);
            ask.more(at, ends || may_wait);
            ask.expects = match (may_wait, ask.call.has_more(CLIENT)) {
                (false, _) => Expects::Yes,
                (true, false) => Expects::IfItGivesUp,
                // It did not wait for an answer to its first, so its cancel shows nothing.
                (true, true) => Expects::Maybe,
            };
        }
    }

    fn reply_headers(&mut self, first: Frame, talk: &mut Talk<'_>) -> Result<(), Step> {
        let (mut failed, mut stream, mut has_status, mut has_grpc_status) = Default::default();
        let (mut unread, mut timed_out) = (false, false);
        self.sides[SERVICE].decode(|name, value| match name {
            Name::Status => {
                (has_status, failed) = (true, number(value).is_some_and(is_http_failure))
            }
            Name::GrpcStatus => {
                (has_grpc_status, failed) =
                    (true, failed || number(value).is_some_and(is_grpc_failure));
                timed_out = number(value) == Some(DEADLINE_EXCEEDED);
            }
            Name::ContentType => stream = is_event_stream(value),
            Name::Unknown(_) => unread = true,
            _ => {}
        })?;
        let place = place_of(first.stream, talk);
        let Some(ask) = talk.queue().get_mut(place).filter(|_| first.kind == HEADERS) else {
            return Ok(());
        };
        if unread && ask.call.is_grpc(self.grpc) {
            ask.may_be_bad |= first.has(END_STREAM) && !has_grpc_status;
        } else if unread && !has_status && ask.bytes == 0 {
            ask.record.sight = Sight::Opaque;
        }
        if timed_out && is_expired(place, talk) {
            talk.abandon(place);
            return Ok(());
        }
        if timed_out {
            mark_timed_out(place, talk);
        } else if failed {
            talk.mark_failed(place);
        }
        if first.has(END_STREAM) || stream {
            talk.reply(place, 0);
            talk.finish(place);
        }
        Ok(())
    }

    fn begin_data(
        &mut self,
        side: usize,
        frame: Frame,
        data: Data<'_>,
        talk: &mut Talk<'_>,
    ) -> Result<(), Step> {
        let padded = usize::from(frame.has(PADDED));
        let start = HEADER_BYTES..HEADER_BYTES + frame.length.min(padded + MESSAGE_PREFIX);
        let (padding, start) =
            data.seen.get(start).ok_or(Step::Need)?.split_at_checked(padded).ok_or(NONSENSE)?;
        let padding = padding.first().map_or(0, |&bytes| 1 + usize::from(bytes));
        let length = frame.length.checked_sub(padding).ok_or(NONSENSE)?;
        self.sides[side].passing = Some(frame);
        let place = place_of(frame.stream, talk);
        let Some(ask) = talk.queue().get_mut(place) else { return Ok(()) };
        // A second message makes it a stream, which was answered by the first.
        if side == SERVICE && ask.may_be_over() && length > 0 {
            ask.is_streaming = true;
        } else {
            ask.call.add(side, &start[..length.min(start.len())], length);
            self.grpc |= side == CLIENT && ask.call.looks_like_grpc();
            if side == SERVICE && !ask.may_be_over() {
                talk.reply(place, 0);
            }
        }
        Ok(())
    }

    fn end_data(&mut self, side: usize, frame: Frame, talk: &mut Talk<'_>) {
        let place = place_of(frame.stream, talk);
        if side == CLIENT {
            self.more_of_request(place, frame.has(END_STREAM), talk);
        } else {
            talk.reply(place, frame.length);
            if frame.has(END_STREAM) {
                talk.finish(place);
            } else if let Some(ask) = talk.queue().get_mut(place)
                && ask.call.is_grpc(self.grpc)
                && ask.call.has_message(SERVICE)
            {
                ask.end = End::Silence;
            }
        }
        self.add_room(side, Some(frame.stream), true, -(frame.length as i32), talk);
    }

    /// Takes a frame that may give `side` more room to send in.
    fn widen(&mut self, side: usize, frame: Frame, body: &[u8], talk: &mut Talk<'_>) {
        let value =
            |bytes: &[u8]| bytes.last_chunk().map_or(0, |&it| i32::from_be_bytes(it) & i32::MAX);
        if frame.kind == WINDOW_UPDATE {
            let stream = (frame.stream != 0).then_some(frame.stream);
            return self.add_room(side, stream, stream.is_none(), value(body), talk);
        }
        let setting = |name| body.chunks(6).rfind(|it| it.starts_with(name)).map(value);
        if let Some(most) = setting(&MAX_CONCURRENT_STREAMS).filter(|_| side == CLIENT) {
            self.max_streams = Some(most as usize);
        }
        if let Some(window) = setting(&INITIAL_WINDOW_SIZE) {
            self.sides[side].stream_window = window - FIRST_WINDOW;
            self.note_room(side, 0..talk.queue().len(), talk);
        }
    }

    /// Gives `side` room for more `bytes` on a `stream`, on `all` together, or on both.
    fn add_room(
        &mut self,
        side: usize,
        stream: Option<u32>,
        all: bool,
        bytes: i32,
        talk: &mut Talk<'_>,
    ) {
        let place = stream.map_or(usize::MAX, |stream| place_of(stream, talk));
        if let Some(ask) = talk.queue().get_mut(place) {
            ask.call.room[side] = ask.call.room[side].saturating_add(bytes);
        }
        let (window, was_shut) = (self.sides[side].window, self.is_shut(side));
        self.sides[side].window = window.saturating_add(if all { bytes } else { 0 });
        let waiting = talk.queue().len();
        let own = place.min(waiting)..place.saturating_add(1).min(waiting);
        self.note_room(side, if self.is_shut(side) == was_shut { own } else { 0..waiting }, talk);
    }

    fn is_shut(&self, side: usize) -> bool {
        self.is_whole && self.sides[side].window <= -FIRST_WINDOW
    }

    /// Tells the requests at `places` whether `side` has room to send.
    fn note_room(&self, side: usize, places: Range<usize>, talk: &mut Talk<'_>) {
        let at = talk.at;
        for ask in talk.queue().range_mut(places) {
            let room = ask.call.room[side].saturating_add(self.sides[side].stream_window);
            let is_shut = self.is_shut(side) || (self.is_whole && room <= -FIRST_WINDOW);
            if side == CLIENT {
                ask.hold(at, Hold::Credit, is_shut && !ask.complete);
            } else if self.is_whole {
                ask.starve(at, is_shut);
            } else {
                // Its window is not known, and may be as small as any is at first.
                ask.may_starve = room <= -FIRST_WINDOW;
            }
        }
    }
}

impl Framing for Http2 {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        // One packet holds the frames of many requests.
        talk.port.copying.is_needed = true;
        if !self.sides[CLIENT].is_aligned && PREFACE.starts_with(data.seen) && data.seen != PREFACE
        {
            return Step::Need;
        }
        if data.seen.starts_with(PREFACE) {
            self.is_whole = true;
            return Step::Take(PREFACE.len() as u64);
        }
        self.read(CLIENT, data, talk).map_or_else(|step| step, |bytes| Step::Take(bytes as u64))
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        self.read(SERVICE, data, talk).map_or_else(|step| step, |bytes| Step::Take(bytes as u64))
    }

    fn is_ordered(&self) -> bool {
        false
    }

    fn answering(&self, talk: &mut Talk<'_>) -> Option<usize> {
        self.sides[SERVICE].passing.map(|frame| place_of(frame.stream, talk))
    }

    fn channel(&self) -> Option<Channel> {
        let tables = self.sides.each_ref().map(|side| side.decoder.table());
        let is_any = tables.iter().any(Option::is_some);
        is_any.then_some(Channel { latest_stream: self.latest_stream, tables })
    }

    fn weight(&self) -> usize {
        let sides = self.sides.iter().map(|side| side.decoder.weight() + side.block.capacity());
        sides.chain(self.names.iter().map(Vec::capacity)).sum()
    }
}
