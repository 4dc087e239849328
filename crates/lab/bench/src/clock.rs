//! The wall clock, which is all that keeps the machines of a trial in step.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// Waits that a stop signal cuts short.
pub(crate) struct Clock {
    interrupted: Arc<AtomicBool>,
}

impl Clock {
    /// From here on, a stop signal makes every wait fail, so that everything is taken down in order.
    pub fn new() -> Result<Self> {
        let interrupted = Arc::default();
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
        }
        Ok(Self { interrupted })
    }

    /// The time since 1970.
    pub fn now() -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Fails once a stop signal has come.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// Waits for a time since 1970.
    pub fn wait_until(&self, time: Duration) -> Result<()> {
        while let Some(left) = time.checked_sub(Self::now()) {
            self.check()?;
            thread::sleep(left.min(LONGEST_SLEEP));
        }
        self.check()
    }
}
