//! Freezing and thawing, without the control thread ever being held up for long.
//!
//! In the v2 tree either takes the kernel's lock on all cgroups, which a busy machine can hold for
//! many seconds. Meanwhile the control thread must go on setting the other limits, and reporting.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use tailbound_isolation::Result;
use tailbound_model::JobId;

/// A write usually takes microseconds, and is awaited so that the limits change in order.
const PATIENCE: Duration = Duration::from_millis(20);

/// A handle on the thread that writes. It ends when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Freezer {
    shared: Arc<Shared>,
    wake: mpsc::SyncSender<()>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    done: Condvar,
}

#[derive(Default)]
struct State {
    /// Only the latest order for each job counts. `None` is all best-effort work.
    orders: BTreeMap<Option<JobId>, bool>,
    writing: bool,
    outcome: Option<Result<()>>,
}

impl State {
    fn is_busy(&self) -> bool {
        self.writing || !self.orders.is_empty()
    }
}

impl Freezer {
    pub fn start(
        write: impl Fn(Option<JobId>, bool) -> Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (shared, (wake, woken)) = (Arc::new(Shared::default()), mpsc::sync_channel(1));
        let own = shared.clone();
        thread::Builder::new().name("freezer".into()).spawn(move || {
            crate::control::raise_priority();
            let mut failing = false;
            for () in woken {
                let mut state = own.state.lock();
                while let Some((job, frozen)) = state.orders.pop_first() {
                    state.writing = true;
                    drop(state);
                    let outcome = write(job, frozen);
                    // Nobody may be waiting for the outcome any more.
                    let error = outcome.as_ref().err().filter(|error| !error.is_gone());
                    if let Some(error) = error.filter(|_| !failing) {
                        tracing::warn!(%error, frozen, "cannot freeze or thaw best-effort work");
                    }
                    failing = error.is_some();
                    state = own.state.lock();
                    (state.writing, state.outcome) = (false, Some(outcome));
                }
                drop(state);
                own.done.notify_one();
            }
        })?;
        Ok(Self { shared, wake })
    }

    /// Freezes or thaws one job, or all. If the kernel makes that wait, it is done when it can be.
    pub fn set(&self, job: Option<JobId>, frozen: bool) -> Result<()> {
        let mut state = self.shared.state.lock();
        let was_stuck = state.is_busy();
        state.orders.insert(job, frozen);
        state.outcome = None;
        drop(state);
        let _awake_already = self.wake.try_send(());
        let mut state = self.shared.state.lock();
        if !was_stuck {
            self.shared.done.wait_while_for(&mut state, |state| state.is_busy(), PATIENCE);
        }
        state.outcome.take().filter(|_| !was_stuck).unwrap_or(Ok(()))
    }

    /// Withdraws a freeze that is still waiting, which could otherwise hit the job's next tasks.
    pub fn forget(&self, job: JobId) {
        self.shared.state.lock().orders.retain(|other, frozen| !(*other == Some(job) && *frozen));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_write_holds_nobody_up_and_the_latest_orders_follow_it() {
        let ((began, writes), (release, lock)) = (mpsc::channel(), mpsc::channel::<()>());
        let freezer = Freezer::start(move |job, frozen| {
            began.send((job, frozen)).unwrap();
            let _released = lock.recv();
            Ok(())
        })
        .unwrap();
        let [one, two, gone] = [1, 2, 3].map(|id| Some(JobId(id)));
        freezer.set(one, true).unwrap();
        assert_eq!(writes.recv(), Ok((one, true)));

        for (job, frozen) in [(two, false), (one, false), (gone, true), (two, true)] {
            freezer.set(job, frozen).unwrap();
        }
        freezer.forget(JobId(3));
        drop((release, freezer));
        assert_eq!(Vec::from_iter(writes), [(one, false), (two, true)]);
    }
}
