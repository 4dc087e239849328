//! The only place where Tailbound reads the time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tailbound_model::{Mono, UnixMillis};

/// The time on `CLOCK_BOOTTIME`. Unlike `Instant` it runs through a suspend, so a measurement
/// cannot look younger than it is.
pub fn now() -> Mono {
    let time = clock_gettime(ClockId::Boottime);
    Mono(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The wall clock, which may step and may disagree with other machines by minutes.
pub fn wall() -> UnixMillis {
    UnixMillis(wall_nanos() / 1_000_000)
}

/// The wall clock in nanoseconds since 1970, as spans give it.
pub fn wall_nanos() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
}

/// [`now`] and [`wall_nanos`] at the same moment. Read one after the other, they are as far apart as
/// the thread happened to wait for a core in between.
pub fn now_and_wall_nanos() -> (Mono, u64) {
    loop {
        let (before, wall) = (now(), wall_nanos());
        if now().since(before) < Duration::from_micros(200) {
            return (before, wall);
        }
    }
}

/// The CPU time that the calling thread has used. It stands still while the thread waits or is paused.
pub fn thread_cpu() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
