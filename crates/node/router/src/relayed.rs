//! An answer's body, and what its course says of the replica.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue, Version,
    header::{CONTENT_LENGTH, CONTENT_TYPE},
};
use hyper::body::{Body, Frame, SizeHint};
use percent_encoding::utf8_percent_encode;
use tailbound_model::Mono;
use tailbound_routing::Ending;
use tailbound_transport::clock;

use crate::{
    coding::Gunzip,
    gate::Pass,
    http::{Call, GRPC_ESCAPED, GRPC_TIMEOUT, has_failed_grpc, is_grpc},
    http2,
    service::Chosen,
    tape::Error,
    upstream::{Download, Lease},
};

/// Whether a body of this type is meant to go on, and may be quiet meanwhile.
fn is_stream_type(content_type: &HeaderValue) -> bool {
    let text = content_type.to_str().unwrap_or_default().to_ascii_lowercase();
    let marks = ["stream", "ndjson", "jsonl", "json-seq", "x-mixed-replace", "grpc", "connect+"];
    marks.iter().any(|it| text.contains(it)) && !text.contains("octet-stream")
}

fn says_deadline_exceeded(fields: &HeaderMap) -> bool {
    fields.get("grpc-status").is_some_and(|it| it == "4")
}

/// An answer's body on its way to the caller. Its attempt stays open, and keeps its connection, as
/// long as this does.
pub(crate) struct Relayed {
    body: Download,
    lease: Option<Lease>,
    chosen: Chosen,
    pass: Arc<Pass>,
    pub gunzip: Option<Box<Gunzip>>,
    /// Present in a gRPC answer.
    messages: Option<Messages>,
    timeout: Option<HeaderValue>,
    owed: Owed,
}

/// What a caller surely waits for after an answer's head.
enum Owed {
    /// A stream may be quiet for any time.
    Nothing,
    /// A gRPC server may send its headers before it works on the call. The first message is the answer.
    Message { call: Arc<Call>, since: Mono },
    /// The rest of a body that is no stream, or of a gRPC message.
    Rest { paused: Option<Mono> },
}

/// Follows gRPC's messages, each of which has a flag, four bytes of length, and that many more.
#[derive(Default)]
struct Messages {
    prefix_bytes: u8,
    left: u32,
}

impl Messages {
    /// Whether a message is unfinished after `data`.
    fn pass(&mut self, mut data: &[u8]) -> bool {
        while let [byte, rest @ ..] = data {
            if self.prefix_bytes < 5 {
                // The flag is shifted out again.
                self.left = self.left << 8 | u32::from(*byte);
                (self.prefix_bytes, data) = (self.prefix_bytes + 1, rest);
            } else {
                let count = data.len().min(self.left as usize);
                (self.left, data) = (self.left - count as u32, &data[count..]);
            }
            if self.prefix_bytes == 5 && self.left == 0 {
                self.prefix_bytes = 0;
            }
        }
        self.prefix_bytes > 0
    }
}

impl Relayed {
    /// The body after these `fields`, for a caller that has `spoken` that version.
    pub fn new(
        fields: &HeaderMap,
        body: Download,
        lease: Option<Lease>,
        mut chosen: Chosen,
        call: &Arc<Call>,
        spoken: Version,
    ) -> Self {
        let content_type = fields.get(CONTENT_TYPE);
        let is_grpc = spoken == Version::HTTP_2 && content_type.is_some_and(is_grpc);
        let timeout = is_grpc.then(|| call.head.headers.get(GRPC_TIMEOUT).cloned()).flatten();
        if says_deadline_exceeded(fields) && chosen.is_expired(timeout.as_ref(), false) {
            (chosen.ending, chosen.has_expired) = (Ending::Cancelled, true);
        }
        let is_stream =
            !fields.contains_key(CONTENT_LENGTH) && content_type.is_some_and(is_stream_type);
        let owed = if is_grpc && !body.is_end_stream() {
            Owed::Message { since: call.replicas_clock(), call: call.clone() }
        } else if is_stream {
            Owed::Nothing
        } else {
            Owed::Rest { paused: None }
        };
        let messages = is_grpc.then(Messages::default);
        Self { body, lease, chosen, pass: call.pass.clone(), gunzip: None, messages, timeout, owed }
    }

    /// It cannot be passed on.
    pub fn fail(mut self) {
        self.chosen.ending = Ending::Failed;
    }
}

impl Body for Relayed {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, chosen, owed, gunzip, messages, .. } = &mut *self;
        let polled = match gunzip {
            Some(gunzip) => gunzip.poll_frame(body, context),
            None => Pin::new(body).poll_frame(context),
        };
        let is_answered = matches!(owed, Owed::Nothing);
        match owed {
            Owed::Message { call, since } if polled.is_ready() => {
                chosen.add_wait(call.replicas_clock().since(*since));
                *owed = Owed::Nothing;
            }
            Owed::Rest { paused } => {
                // A deadline that ends a message midway was waited for.
                if let (Some(at), Some(_), Poll::Ready(Some(next))) = (*paused, &messages, &polled)
                    && !next.as_ref().is_ok_and(Frame::is_data)
                {
                    chosen.add_wait(clock::now().since(at));
                }
                *paused = polled.is_pending().then(|| paused.unwrap_or_else(clock::now));
            }
            Owed::Message { .. } | Owed::Nothing => {}
        }
        let next = ready!(polled);
        if let (Some(messages), Some(Ok(frame))) = (messages, &next)
            && frame.data_ref().is_some_and(|data| messages.pass(data))
        {
            *owed = Owed::Rest { paused: None };
        } else if self.messages.is_some() {
            self.owed = Owed::Nothing;
        }
        let has_failed = |it: &Result<Frame<_>, _>| {
            it.as_ref().map_or(true, |frame| frame.trailers_ref().is_some_and(has_failed_grpc))
        };
        let may_be_deadline = |it: &Result<Frame<_>, _>| match it {
            Ok(frame) => frame.trailers_ref().is_some_and(says_deadline_exceeded),
            Err(error) => http2::reset_reason(error).is_some(),
        };
        if next.as_ref().is_some_and(may_be_deadline)
            && self.chosen.is_expired(self.timeout.as_ref(), is_answered)
        {
            self.chosen.has_expired = !is_answered;
        } else if next.as_ref().is_some_and(has_failed) {
            self.chosen.ending = Ending::Failed;
        }
        Poll::Ready(match next {
            // A reset would reach the program as INTERNAL, on which gRPC clients do not call again.
            Some(Err(error))
                if self.messages.is_some() && http2::reset_reason(&error).is_none() =>
            {
                let why = format!("tailbound: the replica's answer broke off: {error}");
                let why = utf8_percent_encode(&why, GRPC_ESCAPED).to_string();
                let mut status = HeaderMap::new();
                status.insert("grpc-status", HeaderValue::from_static("14"));
                status.insert("grpc-message", why.try_into().expect("it is percent-encoded"));
                Some(Ok(Frame::trailers(status)))
            }
            next => next,
        })
    }

    fn is_end_stream(&self) -> bool {
        self.gunzip.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Relayed {
    fn drop(&mut self) {
        match &self.owed {
            _ if self.pass.is_cut() => self.chosen.is_cut = true,
            Owed::Message { call, since } => {
                self.chosen.add_wait(call.replicas_clock().since(*since));
                self.chosen.is_abandoned = true;
            }
            Owed::Rest { paused: Some(at) } => self.chosen.note_leaving(clock::now().since(*at)),
            _ => {}
        }
        // hyper closes a connection whose answer was not read to its end.
        self.lease.take().into_iter().for_each(|lease| self.chosen.upstream.give_back(lease));
    }
}
