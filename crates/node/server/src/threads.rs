//! Tells the kernel which threads a write waits for. Neither kind gets a larger share of the CPUs,
//! so neither can starve the other, and no privilege is needed.

use std::{io, time::Duration};

/// The shortest that Linux allows. Before 6.12 it ignores the request.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// Lets this thread, and those that it starts, take a core at once when they wake.
pub fn go_first() {
    schedule(libc::SCHED_OTHER, SHORT_SLICE);
}

/// Keeps this thread, and those that it starts, from interrupting another when they wake.
pub fn give_way() {
    schedule(libc::SCHED_BATCH, Duration::ZERO);
}

/// Keeps the niceness that the server was started with, and any policy but these two.
fn schedule(policy: libc::c_int, slice: Duration) {
    // SAFETY: zeroes are a valid `sched_attr`, and the kernel touches no more than its size.
    let failed = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) != 0
            || matches!(attributes.sched_policy as _, libc::SCHED_OTHER | libc::SCHED_BATCH) && {
                attributes.sched_policy = policy as u32;
                attributes.sched_runtime = slice.as_nanos() as u64;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) != 0
            }
    };
    if failed {
        tracing::debug!("cannot set a thread's scheduling: {}", io::Error::last_os_error());
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// The niceness and the policy: fields 19 and 41 of proc_pid_stat(5).
    fn own_scheduling() -> [i32; 2] {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let fields: Vec<_> = stat.rsplit_once(") ").unwrap().1.split(' ').collect();
        [19, 41].map(|number| fields[number - 3].parse().unwrap())
    }

    #[test]
    fn new_threads_inherit_the_choice_and_niceness_is_kept() {
        rustix::process::setpriority_process(None, 19).unwrap();
        let inherited = || thread::spawn(own_scheduling).join().unwrap();
        give_way();
        assert_eq!(inherited(), [19, libc::SCHED_BATCH]);
        go_first();
        assert_eq!(inherited(), [19, libc::SCHED_OTHER]);
    }
}
