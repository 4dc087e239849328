//! HTTP/1.0 and 1.1.

use std::{collections::VecDeque, mem::MaybeUninit};

use httparse::{Header, ParserConfig, Status};

use super::{
    Framing, line, number,
    reader::{Lost, NONSENSE, Step},
};
use crate::{
    Names, is_http_failure,
    port::{Data, End, Sight, Talk},
};

/// Those that are enough to go by when the first line is cut.
const METHODS: [&[u8]; 9] =
    [b"GET", b"POST", b"PUT", b"HEAD", b"DELETE", b"PATCH", b"OPTIONS", b"CONNECT", b"QUERY"];
const MAX_HEADERS: usize = 128;
/// No more requests than this are remembered as waiting for their replies' heads.
const MAX_PIPELINED: usize = 16_384;

pub(super) fn recognises(bytes: &[u8]) -> bool {
    let (method, rest) =
        bytes.split_at(bytes.iter().take_while(|it| it.is_ascii_uppercase()).count());
    let target = rest.strip_prefix(b" ").filter(|_| !method.is_empty());
    target.is_some_and(|target| match line(target) {
        Some((line, _)) => line.ends_with(b" HTTP/1.1") || line.ends_with(b" HTTP/1.0"),
        None => METHODS.contains(&method) && target.starts_with(b"/"),
    })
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
    /// More of a message whose end cannot be seen.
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
            _ if data.is_cut() => {
                *self = Self::Rest;
                Step::Take(data.length as u64)
            }
            _ => Step::Need,
        }
    }
}

fn header<'a>(headers: &[Header<'a>], name: &str) -> Option<&'a [u8]> {
    headers.iter().find(|header| header.name.eq_ignore_ascii_case(name)).map(|it| it.value)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Method {
    Head,
    Connect,
    Other,
}

#[derive(Debug, Default)]
pub(super) struct Http1 {
    request: Part,
    reply: Part,
    methods: VecDeque<Method>,
}

impl Http1 {
    fn request_head(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut []);
        let (next, used) = match request.parse_with_uninit_headers(data.seen, &mut headers) {
            Ok(Status::Complete(used)) => {
                let (next, body) = Part::after(request.headers).unwrap_or((Part::Done, 0));
                (next, used as u64 + body)
            }
            Ok(Status::Partial) if data.is_cut() => (Part::Rest, data.length as u64),
            Ok(Status::Partial) => return Step::Need,
            Err(_) => return NONSENSE,
        };
        if self.methods.len() >= MAX_PIPELINED {
            return NONSENSE;
        }
        if self.reply == Part::Rest && talk.queue().front().is_none_or(|ask| ask.may_be_over()) {
            talk.finish(0);
            self.reply = Part::Head;
        }
        let [method, path] = [request.method, request.path].map(|it| it.unwrap_or("").as_bytes());
        self.methods.push_back(match method {
            b"HEAD" => Method::Head,
            b"CONNECT" => Method::Connect,
            _ => Method::Other,
        });
        let ask = talk.open(Sight::Plain, Some(Names { method, path, ..Names::default() }));
        ask.complete = next == Part::Rest || header(request.headers, "expect").is_some();
        self.request = next;
        Step::Take(used)
    }

    fn reply_head(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let mut reply = httparse::Response::new(&mut []);
        let parsed = ParserConfig::default().parse_response_with_uninit_headers(
            &mut reply,
            data.seen,
            &mut headers,
        );
        let (used, whole) = match parsed {
            Ok(Status::Complete(used)) => (used as u64, true),
            Ok(Status::Partial) if data.is_cut() => (data.length as u64, false),
            Ok(Status::Partial) => return Step::Need,
            Err(_) => return NONSENSE,
        };
        let status = reply.code.unwrap_or(200);
        if status < 200 && status != 101 {
            if let Some(ask) = talk.queue().front_mut() {
                ask.replied = None;
                ask.complete &= status != 100 || self.request == Part::Head;
            }
            return Step::Take(used);
        }
        let method = self.methods.pop_front();
        if is_http_failure(status.into()) {
            talk.mark_failed(0);
        }
        if status == 101 || (method == Some(Method::Connect) && status < 300) {
            talk.finish(0);
            // HTTP/2 is recognised anew, by the client's preface.
            let to_http2 = header(reply.headers, "upgrade") == Some(b"h2c");
            return if to_http2 { NONSENSE } else { Step::Stop(Lost::Mute) };
        }
        if self.request == Part::Rest {
            self.request = Part::Head;
        }
        if header(reply.headers, "content-type").is_some_and(is_event_stream) {
            talk.count(0, talk.at);
        }
        let (next, body, end) = match Part::after(reply.headers) {
            _ if !whole => (Part::Rest, 0, End::Silence),
            _ if method == Some(Method::Head) || matches!(status, 204 | 304) => {
                (Part::Done, 0, End::Marked)
            }
            Some((next, body)) => (next, body, End::Marked),
            None => (Part::Rest, 0, End::Close),
        };
        talk.queue().front_mut().into_iter().for_each(|ask| ask.end = end);
        self.reply = next;
        Step::Take(used + body)
    }
}

/// Such a reply is meant to go on, and has been given once its head has.
pub(super) fn is_event_stream(content_type: &[u8]) -> bool {
    content_type.starts_with(b"text/event-stream")
}

impl Framing for Http1 {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        match self.request {
            Part::Head if data.length == 0 => Step::Need,
            Part::Head => self.request_head(data, talk),
            Part::Done => {
                talk.more_of_last(true);
                self.request = Part::Head;
                Step::Take(0)
            }
            _ => {
                let step = self.request.follow_body(data);
                if data.length > 0 {
                    talk.more_of_last(self.request == Part::Rest);
                }
                step
            }
        }
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        match self.reply {
            Part::Head if data.length == 0 => Step::Need,
            Part::Head => self.reply_head(data, talk),
            Part::Done => {
                talk.finish(0);
                self.reply = Part::Head;
                Step::Take(0)
            }
            // Where a reply ends among pipelined ones cannot be found again.
            Part::Rest if !self.methods.is_empty() => Step::Stop(Lost::Uncopied),
            before => {
                let step = self.reply.follow_body(data);
                if self.reply == Part::Rest && before != Part::Rest {
                    talk.queue().front_mut().into_iter().for_each(|ask| ask.end = End::Silence);
                }
                step
            }
        }
    }
}
