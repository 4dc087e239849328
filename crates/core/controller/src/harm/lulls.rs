//! Telling a service that waits for a stopped job from one whose traffic comes in bursts.

use crate::windows::{Window, Windows};

/// It is not by chance that a second with no request follows one with so many.
const BUSY: u64 = 10;
/// After so many seconds in a row with requests, traffic no longer comes in bursts.
const STEADY: u32 = 5;
/// A longer lull counts as this many seconds, which bounds the wait of a service that is stuck.
const LONGEST: u32 = 15;

/// What became of the stopped jobs lately.
#[derive(Clone, Copy)]
pub(super) struct Jobs {
    /// Whether one was stopped in the last few seconds.
    pub is_sudden: bool,
    /// Whether all ran in the last second.
    pub has_run: bool,
}

/// One task's seconds without requests.
#[derive(Debug, Default)]
pub(super) struct Lulls {
    /// The seconds of the longest that no stopped job can have caused.
    usual: u32,
    /// The seconds since the last one.
    served: u32,
    present: Option<Lull>,
}

#[derive(Debug)]
struct Lull {
    seconds: u32,
    /// Whether it began while the jobs ran.
    began_freely: bool,
    /// Whether it cut off busy traffic just after one was stopped.
    is_suspect: bool,
}

impl Lulls {
    /// Takes a newly judged second. Says whether the task fell silent when a job was stopped, and has
    /// been so for over twice as long as is usual for it.
    pub fn observe(&mut self, windows: &Windows, jobs: Jobs) -> bool {
        let [requests, before] = [0, 1].map(|it| windows.get(it).map_or(0, |it| it.spans.count()));
        if requests == 0 {
            let (began_freely, is_suspect) = (jobs.has_run, jobs.is_sudden && before >= BUSY);
            let lull = self.present.get_or_insert(Lull { seconds: 0, began_freely, is_suspect });
            (lull.seconds, self.served) = (lull.seconds.saturating_add(1), 0);
            return lull.is_suspect && lull.seconds > 2 * self.usual;
        }
        if let Some(lull) = self.present.take() {
            let ended_unaided = !jobs.is_sudden && !jobs.has_run;
            // Next to a late request, it may have been a wait.
            let is_bad = |back| windows.get(back).is_some_and(Window::is_bad);
            let was_idle = !is_bad(0) && !is_bad(i64::from(lull.seconds) + 1);
            if was_idle && (lull.began_freely || ended_unaided) {
                self.usual = self.usual.max(lull.seconds.min(LONGEST));
            } else if lull.seconds > 2 * self.usual {
                // It did wait for them, it seems, and should not wait so long again.
                self.usual = 0;
            }
        }
        self.served = self.served.saturating_add(1);
        if self.served >= STEADY {
            self.usual = 0;
        }
        false
    }
}
