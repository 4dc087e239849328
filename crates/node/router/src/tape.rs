//! A request's body, which streams to the replica and can be played again while it is small.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::{Duration, Instant},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;

use crate::{front::Exchange, gate::Pass, inbound::Upload};

/// The largest body that is kept for another attempt.
pub(crate) const REPLAY_BYTES: usize = 64 << 10;
/// What each kept frame is charged beside its data, so that tiny frames are bounded too.
const FRAME_BYTES: usize = 64;

pub(crate) type Error = Box<dyn std::error::Error + Send + Sync>;

struct Reel {
    source: Upload,
    /// Told when the caller keeps a gateway waiting.
    exchange: Option<Arc<Exchange>>,
    pass: Arc<Pass>,
    size: SizeHint,
    frames: VecDeque<Frame<Bytes>>,
    /// How much more may be kept.
    room: usize,
    players: usize,
    /// The one that read past the room. The start is gone, so no other can go on.
    sole_player: Option<usize>,
    /// The source wakes only the last to poll it, which wakes these.
    waiting: Vec<Waker>,
    /// For how long the caller has held the body back, and since when it does so now.
    held_back: (Duration, Option<Instant>),
    has_ended: bool,
    has_failed: bool,
}

/// A body and what has been read of it. A request with no body needs nothing.
pub(crate) struct Tape(Option<Arc<Mutex<Reel>>>);

impl Tape {
    pub fn new(
        source: Upload,
        may_replay: bool,
        exchange: Option<Arc<Exchange>>,
        pass: &Arc<Pass>,
    ) -> Self {
        let size = source.size_hint();
        let fits = may_replay && size.lower() <= REPLAY_BYTES as u64;
        Self((!source.is_end_stream()).then(|| {
            Arc::new(Mutex::new(Reel {
                source,
                exchange,
                pass: pass.clone(),
                size,
                frames: VecDeque::new(),
                room: if fits { REPLAY_BYTES + 64 * FRAME_BYTES } else { 0 },
                players: 0,
                sole_player: None,
                waiting: Vec::new(),
                held_back: (Duration::ZERO, None),
                has_ended: false,
                has_failed: false,
            }))
        }))
    }

    /// Its length, or 0 if the caller has given none.
    pub fn declared_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |reel| reel.lock().size.lower())
    }

    /// Whether a second attempt could send all of it.
    pub fn can_replay(&self) -> bool {
        self.0.as_ref().map(|it| it.lock()).is_none_or(|it| it.room > 0 && !it.has_failed)
    }

    /// Whether the caller broke off, which is no fault of a replica.
    pub fn has_failed(&self) -> bool {
        self.0.as_ref().is_some_and(|reel| reel.lock().has_failed)
    }

    /// For how long attempts have waited for the caller to send more.
    pub fn held_back(&self) -> Duration {
        let (earlier, since) = self.0.as_ref().map(|it| it.lock().held_back).unwrap_or_default();
        earlier + since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn play(&self) -> Playback {
        let player = self.0.as_ref().map_or(0, |reel| {
            let mut reel = reel.lock();
            reel.players += 1;
            reel.players
        });
        Playback { reel: self.0.clone(), player, position: 0 }
    }
}

/// One attempt's view of a [`Tape`].
pub(crate) struct Playback {
    reel: Option<Arc<Mutex<Reel>>>,
    player: usize,
    position: usize,
}

fn copy(frame: &Frame<Bytes>) -> Frame<Bytes> {
    match frame.data_ref() {
        Some(data) => Frame::data(data.clone()),
        None => Frame::trailers(frame.trailers_ref().cloned().unwrap_or_default()),
    }
}

impl Body for Playback {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { reel: Some(reel), player, position } = &mut *self else {
            return Poll::Ready(None);
        };
        let reel = &mut *reel.lock();
        if reel.has_failed || reel.sole_player.is_some_and(|sole| sole != *player) {
            return Poll::Ready(Some(Err("the request's body cannot be read again".into())));
        }
        if let Some(frame) = reel.frames.get(*position) {
            *position += 1;
            return Poll::Ready(Some(Ok(copy(frame))));
        }
        if reel.has_ended {
            return Poll::Ready(None);
        }
        let polled = Pin::new(&mut reel.source).poll_frame(context);
        reel.exchange.iter().for_each(|it| it.upload.set_waiting(polled.is_pending()));
        if polled.is_pending() && !reel.waiting.iter().any(|it| it.will_wake(context.waker())) {
            reel.waiting.push(context.waker().clone());
        }
        let (held_back, since) = &mut reel.held_back;
        match polled {
            Poll::Pending => _ = since.get_or_insert_with(Instant::now),
            Poll::Ready(_) => *held_back += since.take().map_or(Duration::ZERO, |it| it.elapsed()),
        }
        let next = ready!(polled);
        reel.pass.set_stalled(false);
        reel.waiting.drain(..).filter(|it| !it.will_wake(context.waker())).for_each(Waker::wake);
        reel.has_failed = matches!(next, Some(Err(_)));
        reel.has_ended = next.is_none() || reel.source.is_end_stream();
        if let Some(Ok(frame)) = &next {
            let bytes = FRAME_BYTES + frame.data_ref().map_or(0, Bytes::len);
            reel.room = reel.room.saturating_sub(bytes);
            if reel.room > 0 {
                reel.frames.push_back(copy(frame));
                *position += 1;
            } else {
                (reel.frames, reel.sole_player) = (VecDeque::new(), Some(*player));
            }
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.reel.as_ref().map(|reel| reel.lock()).is_none_or(|reel| {
            let is_whole = reel.sole_player.is_none_or(|sole| sole == self.player);
            reel.has_ended && !reel.has_failed && is_whole && self.position >= reel.frames.len()
        })
    }

    /// That of the whole body, which is all that an attempt's head needs.
    fn size_hint(&self) -> SizeHint {
        self.reel.as_ref().map_or(SizeHint::with_exact(0), |reel| reel.lock().size)
    }
}

impl Drop for Playback {
    fn drop(&mut self) {
        self.reel.iter().for_each(|reel| reel.lock().waiting.drain(..).for_each(Waker::wake));
    }
}
