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

/// A machine that is later than this would put its requests in the wrong windows.
const MAX_LATENESS: Duration = Duration::from_millis(500);
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// Waits that a stop signal cuts short.
pub struct Clock {
    interrupted: Arc<AtomicBool>,
}

impl Clock {
    /// From here on, a stop signal makes every wait fail, so that the rig is taken down in order.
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

    /// Waits for a Unix second, and fails if it has passed.
    pub fn meet(&self, second: u64) -> Result<()> {
        let time = Duration::from_secs(second);
        self.wait_until(time)?;
        let late = Self::now().saturating_sub(time);
        ensure!(late <= MAX_LATENESS, "this machine is {late:.1?} behind the timetable");
        Ok(())
    }

    /// Waits for a Unix second, or for a later one if it has passed. Says how many seconds later.
    pub fn meet_or_put_off(&self, second: u64) -> Result<u64> {
        let mut met = second;
        while self.meet(met).is_err() {
            self.check()?;
            met = second.max(Self::now().as_secs() + 1);
        }
        Ok(met - second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_that_has_passed_is_put_off_to_one_that_is_met() {
        let (clock, now) = (Clock { interrupted: Arc::default() }, Clock::now().as_secs());
        assert!(clock.meet(now - 10).is_err());
        let met = now - 10 + clock.meet_or_put_off(now - 10).unwrap();
        assert!(now < met && met <= Clock::now().as_secs());
    }
}
