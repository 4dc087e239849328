//! The leader's way through its inbox: several threads decode the bundles, and one counts them in their order.

use std::{collections::VecDeque, future::pending, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{FutureExt, maybe_done},
    stream::{self, BoxStream},
};
use tailbound_feed::{Bundle, Up};
use tailbound_history::Sealer;
use tailbound_transport::{clock, decode_frame};
use tokio::time::{Instant, sleep_until};

use crate::{Intake, aside};

/// A new leader finds most of its inbox counted already, and decoding is then most of its work.
const DECODERS: usize = 4;

/// Bundles, each with the number after its own. One that does not decode is `None`.
type Batch = VecDeque<(Option<Bundle>, u64)>;

/// Gives one sealer the inbox's bundles.
pub(crate) struct Counter {
    intake: Arc<Intake>,
    batches: BoxStream<'static, Batch>,
    /// The rest of a batch, for which the sealer had no room.
    waiting: Batch,
    counted: u64,
}

fn decode(frames: Vec<(Bytes, u64)>) -> Batch {
    let bundle = |frame: Bytes| decode_frame(&frame).ok().and_then(Up::into_bundle);
    frames.into_iter().map(|(frame, after)| (bundle(frame), after)).collect()
}

impl Counter {
    /// One that begins at the bundle with this `number`.
    pub fn new(intake: Arc<Intake>, number: u64) -> Self {
        intake.handle_counted(number);
        let frames = stream::unfold((intake.clone(), number), |(intake, number)| async move {
            let frames = intake.batch(number).await;
            let (_, after) = *frames.last()?;
            Some((frames, (intake, after)))
        });
        let batches = frames.map(|frames| aside(|| decode(frames))).buffered(DECODERS).boxed();
        Self { intake, batches, waiting: Batch::new(), counted: number }
    }

    /// The sealer has had every bundle before this number that the inbox kept for long enough.
    pub fn counted(&self) -> u64 {
        self.counted
    }

    /// Counts until the sealer is full, or a seal is `due` and nothing is left. What is left gets the `overtime`,
    /// however late the seal is already.
    pub async fn until(&mut self, due: Instant, overtime: Duration, mut sealer: Sealer) -> Sealer {
        let latest = due.max(Instant::now()) + overtime;
        while sealer.has_room() {
            let is_idle = self.intake.next(self.counted).is_none();
            let end = if is_idle { due } else { latest };
            if Instant::now() >= end {
                break;
            }
            tokio::select! {
                () = sleep_until(end) => {}
                () = self.fill() => sealer = self.count(sealer).await,
            }
        }
        sealer
    }

    /// Counts for as long as `work` takes, and the sealer has room.
    pub async fn during<T>(
        &mut self,
        work: impl Future<Output = T>,
        mut sealer: Sealer,
    ) -> (T, Sealer) {
        let mut work = pin!(maybe_done(work));
        loop {
            tokio::select! {
                biased;
                () = &mut work => return (work.take_output().expect("it is done"), sealer),
                () = self.fill(), if sealer.has_room() => {}
            }
            sealer = tokio::select! {
                sealer = self.count(sealer) => sealer,
                sealer = work.as_mut().then(|()| pending()) => sealer,
            };
        }
    }

    /// Returns once bundles are waiting. Nothing is lost if it is cancelled.
    async fn fill(&mut self) {
        if self.waiting.is_empty() {
            self.waiting = self.batches.next().await.expect("the inbox has no end");
        }
    }

    async fn count(&mut self, mut sealer: Sealer) -> Sealer {
        let (mut waiting, mut counted) = (std::mem::take(&mut self.waiting), self.counted);
        let counting = aside(move || {
            while let Some((bundle, after)) = waiting.pop_front_if(|_| sealer.has_room()) {
                if let Some(bundle) = bundle {
                    sealer.handle_bundle(clock::now(), bundle);
                }
                counted = after;
            }
            (sealer, waiting, counted)
        });
        (sealer, self.waiting, self.counted) = counting.await;
        self.intake.handle_counted(self.counted);
        sealer
    }
}

#[cfg(test)]
mod tests {
    use tailbound_history::Manifest;

    use super::*;
    use crate::Folder;

    #[tokio::test]
    async fn a_seal_that_is_long_overdue_still_waits_for_the_bundles_that_have_arrived() {
        let (intake, data) = (Arc::<Intake>::default(), tempfile::tempdir().unwrap());
        let folder = Folder::open(data.path()).unwrap();
        let sealer = Sealer::open((clock::now(), 1), &Manifest::default(), &folder).unwrap();
        let frame = Bytes::from(tailbound_codec::encode(&Up::Bundle(Bundle::default())));
        (0..3).for_each(|_| intake.push(frame.clone()));
        let (mut counter, overtime) = (Counter::new(intake, 0), Duration::from_secs(20));
        let sealer = counter.until(Instant::now() - 2 * overtime, overtime, sealer).await;
        assert_eq!((counter.counted(), sealer.is_idle()), (3, false));
    }
}
