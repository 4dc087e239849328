//! Avoids stalls that a process causes itself, which would pass for interference.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const DESCRIPTORS: u64 = 4096;

/// Grows this process's table of file descriptors now, as far as it is allowed.
///
/// In a process with threads, each doubling of the table waits for an RCU grace period. Left until
/// a burst of connections, that stalls every request for about 100 ms.
pub(crate) fn reserve_descriptors() {
    let limit = getrlimit(Resource::Nofile);
    let wanted = limit.maximum.map_or(DESCRIPTORS, |maximum| maximum.min(DESCRIPTORS));
    // Failing here only brings the stall back.
    if limit.current.is_some_and(|current| current < wanted) {
        let _ = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), ..limit });
    }
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), wanted as i32 - 1);
}

/// Turns transparent huge pages on or off for this process and those that it starts.
///
/// The allocator gives a new thread a fresh huge page. On a virtual machine whose memory is backed
/// on demand, touching it can stall the process for hundreds of milliseconds.
///
/// This is one system call, so it may be made between `fork` and `exec`.
pub fn set_huge_pages(allowed: bool) -> io::Result<()> {
    Ok(rustix::thread::disable_transparent_huge_pages(!allowed)?)
}
