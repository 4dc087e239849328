//! Bodies that come over HTTP/2, and the memory that their windows hold.

use std::{
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use h2::{FlowControl, RecvStream};
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};

use crate::gate::{Pass, Seat};

/// So much of a stream may wait as part of its request's place.
const SMALL_BYTES: usize = 32 << 10;
/// A connection's streams are looked at each time that it has read this much.
const LOOK_BYTES: usize = 64 << 10;

/// One stream's window.
struct Window {
    flow: FlowControl,
    pass: Arc<Pass>,
    cover: Mutex<Option<Seat>>,
}

impl Window {
    fn look(&self) {
        let mut cover = self.cover.lock();
        if cover.is_none() && self.flow.used_capacity() > SMALL_BYTES {
            *cover = self.pass.cover_window();
        }
    }
}

/// Those of one connection.
#[derive(Default)]
pub(crate) struct Windows {
    open: Mutex<Vec<Weak<Window>>>,
    read_bytes: AtomicUsize,
}

impl Windows {
    /// The connection must read through the returned stream.
    pub fn on<S: AsyncRead + AsyncWrite + Unpin>(
        stream: S,
    ) -> (Arc<Self>, impl AsyncRead + AsyncWrite + Unpin) {
        let windows = Arc::new(Self::default());
        let counted = windows.clone();
        let count = move |read: &[u8]| _ = counted.read_bytes.fetch_add(read.len(), Relaxed);
        (windows, InspectReader::new(stream, count))
    }

    /// Call it after each poll of the connection.
    pub fn look(&self) {
        if self.read_bytes.load(Relaxed) >= LOOK_BYTES {
            self.read_bytes.store(0, Relaxed);
            self.open.lock().retain(|it| it.upgrade().inspect(|it| it.look()).is_some());
        }
    }

    /// The body of one of its streams, with the `length` that a request has declared.
    pub fn body(&self, mut stream: RecvStream, length: Option<u64>, pass: &Arc<Pass>) -> Inflow {
        let window = (!stream.is_end_stream()).then(|| {
            let (flow, pass) = (stream.flow_control().clone(), pass.clone());
            let (window, mut open) =
                (Arc::new(Window { flow, pass, cover: Mutex::new(None) }), self.open.lock());
            if open.len() == open.capacity() {
                open.retain(|it| it.strong_count() > 0);
            }
            open.push(Arc::downgrade(&window));
            window
        });
        Inflow { stream, window, length, upload: None }
    }
}

/// To drop an answer's before its end cancels the stream.
pub(crate) struct Inflow {
    stream: RecvStream,
    window: Option<Arc<Window>>,
    length: Option<u64>,
    /// An answer's request, while that is still being sent.
    pub upload: Option<AbortOnDropHandle<Option<()>>>,
}

impl Inflow {
    /// Covers what had come before its request was admitted, or its head was taken.
    pub fn cover(&self) {
        self.window.iter().for_each(|it| it.look());
    }
}

impl Body for Inflow {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Poll::Ready(next) = self.stream.poll_data(context)? else {
            self.window.iter().for_each(|it| *it.cover.lock() = None);
            return Poll::Pending;
        };
        let Some(data) = next else {
            let trailers = ready!(self.stream.poll_trailers(context)?);
            return Poll::Ready(trailers.map(Frame::trailers).map(Ok));
        };
        let _has_closed = self.stream.flow_control().release_capacity(data.len());
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map(SizeHint::with_exact).unwrap_or_default()
    }
}

impl Drop for Inflow {
    fn drop(&mut self) {
        // A replica may answer first, and read the rest afterwards.
        if self.stream.is_end_stream() {
            drop(self.upload.take().map(AbortOnDropHandle::detach));
        }
    }
}
