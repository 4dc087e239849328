//! HTTP/2 without TLS, and gRPC on it.

use super::{
    Framing,
    hpack::{Decoder, Name},
    http1::is_event_stream,
    number,
    reader::{NONSENSE, Step},
};
use crate::{
    Names, is_grpc_failure, is_http_failure,
    port::{Data, End, Sight, Talk},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
/// The most bytes of one request's or reply's headers.
const MAX_BLOCK: usize = 64 << 10;
/// The bytes before each gRPC message: whether it is compressed, and its length.
const MESSAGE_PREFIX: usize = 5;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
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

/// One side's headers.
#[derive(Debug, Default)]
struct Side {
    decoder: Decoder,
    /// The frame that began a block, and the block so far.
    first: Option<Frame>,
    block: Vec<u8>,
}

impl Side {
    /// Adds a frame of headers. Gives the frame that began their block, once that is whole.
    fn add(&mut self, frame: Frame, data: Data<'_>) -> Result<Option<Frame>, Step> {
        let body = data.seen.get(HEADER_BYTES..HEADER_BYTES + frame.length).ok_or(Step::Need)?;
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
        self.decoder.decode(&self.block, each).ok_or(NONSENSE)
    }
}

#[derive(Debug, Default)]
pub(super) struct Http2 {
    client: Side,
    service: Side,
    latest_stream: u32,
    /// Whether any gRPC message has been seen.
    grpc: bool,
    /// The latest request's method and path.
    names: [Vec<u8>; 2],
}

fn place_of(stream: u32, talk: &mut Talk<'_>) -> usize {
    talk.queue().binary_search_by_key(&stream, |ask| ask.id).unwrap_or(usize::MAX)
}

/// Whether a frame of data starts with a gRPC message, and if so whether it holds all of it.
fn message(frame: Frame, data: Data<'_>) -> Option<bool> {
    let &[..=1, ref length @ ..] = data.after(HEADER_BYTES).seen.first_chunk::<MESSAGE_PREFIX>()?
    else {
        return None;
    };
    let length = MESSAGE_PREFIX + u32::from_be_bytes(*length) as usize;
    (frame.length >= MESSAGE_PREFIX).then_some(length <= frame.length)
}

impl Http2 {
    fn request_frame(
        &mut self,
        frame: Frame,
        data: Data<'_>,
        talk: &mut Talk<'_>,
    ) -> Result<(), Step> {
        let place = place_of(frame.stream, talk);
        match frame.kind {
            HEADERS | CONTINUATION => {
                let Some(first) = self.client.add(frame, data)? else { return Ok(()) };
                let [method, path] = &mut self.names;
                method.clear();
                path.clear();
                self.client.decode(|name, value| match name {
                    Name::Method => method.extend(value),
                    Name::Path => path.extend(value),
                    _ => {}
                })?;
                if first.stream <= self.latest_stream {
                    talk.more(place, true);
                    return Ok(());
                }
                self.latest_stream = first.stream;
                let names =
                    (!path.is_empty()).then_some(Names { method, path, ..Names::default() });
                let ask = talk.open(Sight::Plain, names);
                (ask.id, ask.complete) = (first.stream, first.has(END_STREAM));
            }
            DATA => {
                self.grpc |= message(frame, data).is_some();
                if talk.queue().get(place).is_some_and(|ask| ask.replied.is_none()) {
                    talk.more(place, frame.has(END_STREAM));
                }
            }
            RST_STREAM => talk.abandon(place),
            _ => {}
        }
        Ok(())
    }

    fn reply_frame(
        &mut self,
        frame: Frame,
        data: Data<'_>,
        talk: &mut Talk<'_>,
    ) -> Result<(), Step> {
        let place = place_of(frame.stream, talk);
        match frame.kind {
            HEADERS | CONTINUATION | PUSH_PROMISE => {
                let Some(first) = self.service.add(frame, data)? else { return Ok(()) };
                let (mut failed, mut stream, mut unknown, mut has_status) = Default::default();
                let mut is_read = false;
                self.service.decode(|name, value| match name {
                    Name::Status => {
                        (is_read, failed) = (true, number(value).is_some_and(is_http_failure));
                    }
                    Name::GrpcStatus => {
                        (has_status, failed) =
                            (true, failed || number(value).is_some_and(is_grpc_failure));
                    }
                    Name::ContentType => stream = is_event_stream(value),
                    _ => unknown |= name == Name::Unknown,
                })?;
                let Some(ask) = talk.queue().get_mut(place).filter(|_| first.kind == HEADERS)
                else {
                    return Ok(());
                };
                // A gRPC call that ends without a message is an error, though which cannot be read.
                let bare = self.grpc && first.has(END_STREAM) && ask.record.bytes == 0;
                if unknown && !is_read && !self.grpc && ask.record.bytes == 0 {
                    ask.record.sight = Sight::Opaque;
                }
                if failed || (bare && unknown && !has_status) {
                    talk.mark_failed(place);
                }
                if first.has(END_STREAM) || stream {
                    talk.reply(place, 0);
                    talk.finish(place);
                }
            }
            DATA => self.reply_data(frame, message(frame, data), place, talk),
            RST_STREAM => match talk.queue().get(place) {
                Some(ask) if ask.may_be_over() => talk.finish(place),
                _ => talk.fail(place),
            },
            _ => {}
        }
        Ok(())
    }

    fn reply_data(&self, frame: Frame, message: Option<bool>, place: usize, talk: &mut Talk<'_>) {
        let Some(ask) = talk.queue().get_mut(place) else { return };
        // A second message makes it a stream, which was answered by the first.
        if ask.may_be_over() {
            return talk.finish(place);
        }
        if self.grpc && message == Some(true) && ask.record.bytes == 0 {
            ask.end = End::Silence;
        }
        talk.reply(place, frame.length);
        if frame.has(END_STREAM) {
            talk.finish(place);
        }
    }
}

/// The next frame, once its header and the start of any message have come.
fn next_frame(data: Data<'_>) -> Result<Frame, Step> {
    let frame = Frame::parse(data.seen).ok_or(Step::Need)?;
    // Kinds that are this high are not in use, so these bytes are no frame.
    if frame.kind >= 0x20 {
        return Err(NONSENSE);
    }
    let whole = data.seen.len() >= HEADER_BYTES + frame.length.min(MESSAGE_PREFIX);
    if whole { Ok(frame) } else { Err(Step::Need) }
}

fn past(frame: Frame) -> Step {
    Step::Take((HEADER_BYTES + frame.length) as u64)
}

impl Framing for Http2 {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        // One packet holds the frames of many requests.
        talk.port.wants_whole_packets = true;
        if data.seen.starts_with(PREFACE) {
            return Step::Take(PREFACE.len() as u64);
        }
        let read = |frame| self.request_frame(frame, data, talk).map(|()| past(frame));
        next_frame(data).and_then(read).unwrap_or_else(|step| step)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        let read = |frame| self.reply_frame(frame, data, talk).map(|()| past(frame));
        next_frame(data).and_then(read).unwrap_or_else(|step| step)
    }

    fn is_ordered(&self) -> bool {
        false
    }
}
