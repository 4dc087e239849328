//! HTTP/1.0 and 1.1.

use std::mem::MaybeUninit;

use httparse::{Header, ParserConfig, Status};

use super::{
    Framing,
    http2::Http2,
    line, number,
    reader::{Lost, NONSENSE, Step},
};
use crate::{
    FIRST_COPY_HEADER, HEDGE_HEADER, Names, is_http_failure,
    port::{Data, End, Hold, START, Sight, Talk},
};

/// Those that are enough to go by when the first line is cut.
pub(crate) const METHODS: [&[u8]; 9] =
    [b"GET", b"POST", b"PUT", b"HEAD", b"DELETE", b"PATCH", b"OPTIONS", b"CONNECT", b"QUERY"];
const MAX_HEADERS: usize = 512;
/// A request's `id`, if its method changes what follows its reply's head.
const HEAD: u32 = 1;
const CONNECT: u32 = 2;
const REQUEST_TIMEOUT: u16 = 408;

pub(super) fn recognises(bytes: &[u8]) -> bool {
    let (method, rest) =
        bytes.split_at(bytes.iter().take_while(|it| it.is_ascii_uppercase()).count());
    let target = rest.strip_prefix(b" ").filter(|_| !method.is_empty());
    target.is_some_and(|target| match line(target) {
        Some((line, _)) => line.ends_with(b" HTTP/1.1") || line.ends_with(b" HTTP/1.0"),
        None => METHODS.contains(&method) && target.starts_with(b"/"),
    })
}

/// Whether `data` is exactly one masked frame of a websocket.
pub(super) fn is_websocket_message(data: Data<'_>) -> bool {
    let &[0x81 | 0x82 | 0x88..=0x8a | 0xc1 | 0xc2, length @ 0x80..=0xff, a, b, ..] = data.seen
    else {
        return false;
    };
    match length & 0x7f {
        126 => data.length == 8 + usize::from(u16::from_be_bytes([a, b])),
        length => data.length == 6 + usize::from(length),
    }
}

/// What one side sends next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Part {
    #[default]
    Head,
    Chunk,
    Trailer,
    /// Nothing: its message is whole.
    Done,
    /// More of a reply that ends with its connection.
    Rest,
}

impl Part {
    /// The part after a head with these `headers`, and the bytes before it, if they say.
    fn after(headers: &[Header<'_>]) -> Option<(Self, u64)> {
        if header(headers, "transfer-encoding").is_some() {
            return Some((Self::Chunk, 0));
        }
        Some((Self::Done, number(header(headers, "content-length")?)?))
    }

    fn follow_body(&mut self, data: Data<'_>) -> Step {
        match (*self, line(data.seen)) {
            (Self::Chunk, Some(_)) => {
                let Ok(Status::Complete((used, size @ ..0x1_0000_0000))) =
                    httparse::parse_chunk_size(data.seen)
                else {
                    return NONSENSE;
                };
                *self = if size == 0 { Self::Trailer } else { Self::Chunk };
                Step::Take(used as u64 + if size == 0 { 0 } else { size + 2 })
            }
            (Self::Trailer, Some((line, used))) => {
                *self = if line.is_empty() { Self::Done } else { Self::Trailer };
                Step::Take(used as u64)
            }
            (Self::Rest, _) if data.length > 0 => Step::Take(data.length as u64),
            _ => Step::Need,
        }
    }
}

fn header<'a>(headers: &[Header<'a>], name: &str) -> Option<&'a [u8]> {
    headers.iter().find(|header| header.name.eq_ignore_ascii_case(name)).map(|it| it.value)
}

#[derive(Debug, Default)]
pub(super) struct Http1 {
    request: Part,
    /// The bytes of the request's body, or of its chunk, that are still to come.
    body: u64,
    reply: Part,
    /// Whether the client may be waiting for a `100 Continue`.
    expects_word: bool,
    upgraded: Option<Box<Http2>>,
}

impl Http1 {
    fn request_head(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut []);
        let used = match request.parse_with_uninit_headers(data.seen, &mut headers) {
            Ok(Status::Complete(used)) => used,
            Ok(Status::Partial) => return Step::Need,
            Err(_) => return NONSENSE,
        };
        talk.port.copying.is_needed |= used > START;
        let (next, body) = Part::after(request.headers).unwrap_or((Part::Done, 0));
        let [is_hedge, is_first_copy] = [HEDGE_HEADER, FIRST_COPY_HEADER]
            .map(|name| talk.is_marked(header(request.headers, name).and_then(number)));
        let [method, path] = [request.method, request.path].map(|it| it.unwrap_or("").as_bytes());
        let ask = talk.open(Sight::Plain, Some(Names { method, path, ..Names::default() }));
        ask.complete = false;
        (ask.is_hedge, ask.is_first_copy) = (is_hedge, is_first_copy);
        ask.id = match method {
            b"HEAD" => HEAD,
            b"CONNECT" => CONNECT,
            _ => 0,
        };
        self.expects_word = header(request.headers, "expect").is_some();
        talk.hold_last(Hold::Word, self.expects_word);
        (self.request, self.body) = (next, body);
        Step::Take(used as u64)
    }

    /// The client goes on with its request, whether or not it has been told to.
    fn go_on(&mut self, talk: &mut Talk<'_>) {
        if std::mem::take(&mut self.expects_word) {
            talk.hold_last(Hold::Word, false);
        }
    }

    fn reply_head(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let mut reply = httparse::Response::new(&mut []);
        let parsed = ParserConfig::default().parse_response_with_uninit_headers(
            &mut reply,
            data.seen,
            &mut headers,
        );
        if reply.code.is_some_and(|status| is_http_failure(status.into())) {
            talk.mark_failed(0);
        }
        let (used, status) = match (parsed, reply.code) {
            (Ok(Status::Complete(used)), Some(status)) => (used, status),
            (Ok(_), _) => return Step::Need,
            (Err(_), _) => return NONSENSE,
        };
        talk.port.copying.is_needed |= used > START;
        let Some(ask) = talk.queue().front_mut() else {
            // Some servers say so before they close an idle connection.
            return if status == REQUEST_TIMEOUT {
                Step::Stop(Lost::Mute)
            } else {
                self.body_of(&reply, 0, used, talk)
            };
        };
        let method = ask.id;
        if status == 101 && header(reply.headers, "upgrade") == Some(b"h2c") {
            self.upgraded = Some(Box::new(Http2::upgraded(ask)));
        } else if status == 101 || (method == CONNECT && (200..300).contains(&status)) {
            talk.finish(0);
            return Step::Stop(Lost::Mute);
        } else if status >= 200 {
            return self.body_of(&reply, method, used, talk);
        }
        (ask.replied, ask.bytes) = (None, 0);
        if status == 100 && talk.queue().len() == 1 {
            self.go_on(talk);
        }
        Step::Take(used as u64)
    }

    /// Goes on past a final `reply`'s head, of `used` bytes.
    fn body_of(
        &mut self,
        reply: &httparse::Response<'_, '_>,
        method: u32,
        used: usize,
        talk: &mut Talk<'_>,
    ) -> Step {
        if header(reply.headers, "content-type").is_some_and(is_event_stream) {
            talk.count(0, talk.at);
        }
        let (next, body, end) = match Part::after(reply.headers) {
            _ if method == HEAD || matches!(reply.code, Some(..200 | 204 | 304)) => {
                (Part::Done, 0, End::Marked)
            }
            Some((next, body)) => (next, body, End::Marked),
            None => (Part::Rest, 0, End::Close),
        };
        talk.queue().front_mut().into_iter().for_each(|ask| ask.end = end);
        self.reply = next;
        Step::Take(used as u64 + body)
    }
}

/// Such a reply is meant to go on, and has been given once its head has.
pub(super) fn is_event_stream(content_type: &[u8]) -> bool {
    content_type.starts_with(b"text/event-stream")
}

impl Framing for Http1 {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        match (self.request, &mut self.upgraded) {
            _ if self.body > 0 && data.length == 0 => Step::Need,
            _ if self.body > 0 => {
                self.go_on(talk);
                talk.more_of_last(false);
                let bytes = self.body.min(data.length as u64);
                self.body -= bytes;
                Step::Take(bytes)
            }
            (Part::Head, Some(http2)) => http2.request(data, talk),
            (Part::Done, _) => {
                self.go_on(talk);
                talk.more_of_last(true);
                self.request = Part::Head;
                Step::Take(0)
            }
            _ if data.length == 0 => Step::Need,
            (Part::Head, None) => self.request_head(data, talk),
            _ => {
                self.go_on(talk);
                talk.more_of_last(false);
                match self.request.follow_body(data) {
                    Step::Take(bytes) => {
                        self.body = bytes;
                        Step::Take(0)
                    }
                    step => step,
                }
            }
        }
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        match (self.reply, &mut self.upgraded) {
            (_, Some(http2)) => http2.reply(data, talk),
            (Part::Head, _) if data.length == 0 => Step::Need,
            (Part::Head, _) => self.reply_head(data, talk),
            (Part::Done, _) => {
                talk.finish_next();
                self.reply = Part::Head;
                Step::Take(0)
            }
            _ => self.reply.follow_body(data),
        }
    }

    fn is_ordered(&self) -> bool {
        self.upgraded.is_none()
    }

    fn answering(&self, talk: &mut Talk<'_>) -> Option<usize> {
        self.upgraded.as_ref().map_or(Some(0), |http2| http2.answering(talk))
    }

    fn weight(&self) -> usize {
        self.upgraded.as_ref().map_or(0, |http2| http2.weight())
    }
}
