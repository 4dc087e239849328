//! Undoes a replica's `Transfer-Encoding: gzip`, for callers whose version of HTTP has no such field.

use std::{
    io::Write,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use http::{HeaderMap, header::TRANSFER_ENCODING};
use hyper::body::{Body, Frame};

use crate::{headers::words, tape::Error};

pub(crate) struct Gunzip {
    decoder: MultiGzDecoder<Vec<u8>>,
    coded: Bytes,
}

impl Gunzip {
    /// Takes the codings out of an answer's head. It fails if one is neither `chunked` nor `gzip`.
    pub fn take_from(fields: &mut HeaderMap) -> Result<Option<Box<Self>>, &'static str> {
        let codings = words(fields, TRANSFER_ENCODING).map(str::to_ascii_lowercase);
        let codings = Vec::from_iter(codings.filter(|it| it != "chunked" && it != "identity"));
        fields.remove(TRANSFER_ENCODING);
        match &codings[..] {
            [] => Ok(None),
            [only] if only == "gzip" || only == "x-gzip" => Ok(Some(Box::new(Self {
                decoder: MultiGzDecoder::new(vec![]),
                coded: Bytes::new(),
            }))),
            _ => Err("the replica's Transfer-Encoding cannot be passed on; use Content-Encoding"),
        }
    }

    /// Each write decodes at most one buffer, however well the body was compressed.
    pub fn poll_frame(
        &mut self,
        body: &mut (impl Body<Data = Bytes, Error = Error> + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        while self.decoder.get_ref().is_empty() {
            if !self.coded.is_empty() {
                match self.decoder.write(&self.coded)? {
                    0 => return Poll::Ready(Some(Err("the replica's gzip is damaged".into()))),
                    taken => self.coded.advance(taken),
                }
                self.decoder.flush()?;
                continue;
            }
            match ready!(Pin::new(&mut *body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(coded)) => self.coded = coded,
                last => {
                    self.decoder.try_finish()?;
                    return Poll::Ready(last.and_then(Result::err).map(Ok));
                }
            }
        }
        Poll::Ready(Some(Ok(Frame::data(std::mem::take(self.decoder.get_mut()).into()))))
    }
}
