//! A body on its way out, which gets no further ahead of its reader than its request's share allows.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll},
};

use bytes::Buf;
use futures::task::AtomicWaker;
use hyper::body::{Body, Frame, SizeHint};

use crate::gate::{Pass, SMALL_READ};

/// What a body has handed over, and its connection has yet to write.
struct Backlog {
    bytes: AtomicUsize,
    body: AtomicWaker,
    /// Its place stays taken until the last part is written, which may be long after the body's end.
    pass: Arc<Pass>,
    _counted: Option<Arc<()>>,
}

pub(crate) struct Paced<B> {
    body: B,
    backlog: Arc<Backlog>,
}

impl<B> Paced<B> {
    /// It keeps `counted` for as long as any of it is unwritten.
    pub fn new(body: B, pass: Arc<Pass>, counted: Option<Arc<()>>) -> Self {
        let (bytes, waker) = Default::default();
        Self { body, backlog: Arc::new(Backlog { bytes, body: waker, pass, _counted: counted }) }
    }
}

impl<B: Body + Unpin> Body for Paced<B> {
    type Data = Part<B::Data>;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Self::Data>, B::Error>>> {
        let Self { body, backlog } = self.get_mut();
        let is_ahead = || backlog.bytes.load(SeqCst) >= SMALL_READ;
        if is_ahead() && !backlog.pass.has_large_buffers() {
            backlog.body.register(context.waker());
            if is_ahead() {
                return Poll::Pending;
            }
        }
        let count = |data: B::Data| {
            let bytes = data.remaining();
            backlog.bytes.fetch_add(bytes, SeqCst);
            Part { data, bytes, backlog: Some(backlog.clone()) }
        };
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(count))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// It counts in its body's backlog until it is dropped.
#[derive(Default)]
pub(crate) struct Part<D> {
    data: D,
    bytes: usize,
    backlog: Option<Arc<Backlog>>,
}

impl<D: Buf> Buf for Part<D> {
    fn remaining(&self) -> usize {
        self.data.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.data.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.data.advance(count);
    }
}

impl<D> Drop for Part<D> {
    fn drop(&mut self) {
        if let Some(backlog) = &self.backlog {
            backlog.bytes.fetch_sub(self.bytes, SeqCst);
            backlog.body.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::{FutureExt, stream};
    use http_body_util::{BodyExt, StreamBody};
    use tailbound_routing::Claim;

    use super::*;
    use crate::gate::Gate;

    #[test]
    fn only_so_many_bodies_run_ahead_and_the_rest_go_on_as_they_are_written() {
        let gate = Gate::new(0, 10_000);
        let bodies = (0..300).map(|_| {
            let pass = Pass::new(Default::default());
            pass.admit(&gate, Claim { job: 1, is_guaranteed: false, client: None }).unwrap();
            let part = || Ok::<_, ()>(Frame::data(Bytes::from_static(&[0; SMALL_READ])));
            let mut body = Paced::new(StreamBody::new(stream::repeat_with(part)), pass, None);
            let first = body.frame().now_or_never().unwrap();
            let runs_ahead = body.frame().now_or_never().is_some();
            drop(first);
            assert!(body.frame().now_or_never().is_some());
            (body, runs_ahead)
        });
        assert_eq!(Vec::from_iter(bodies).iter().filter(|it| it.1).count(), 240);
    }
}
