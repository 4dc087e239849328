//! Carries a task's stdout and stderr to its log.
//!
//! The two share a FIFO that the task holds open for reading as well as writing. So it never gets
//! SIGPIPE when its keeper is killed, and the next keeper picks up the stream by name.

use std::{io, os::fd::OwnedFd, path::Path, time::Duration};

use rustix::fs::{CWD, Mode, OFlags};
use tailbound_model::Secret;
use tokio::net::unix::pipe;

use crate::logs::{Redactor, Writer};

const READ_BYTES: usize = 32 << 10;
/// Room for a service's output while the keeper is away.
const SERVICE_PIPE_BYTES: usize = 1 << 20;
/// Copying a log costs the keeper CPU and disk that no throttle reaches, so best-effort tasks wait
/// this long for each full read: 16 MiB a second at most.
const BEST_EFFORT_PAUSE: Duration = Duration::from_millis(2);

/// Makes a fresh FIFO at `path`, and opens the task's end.
pub fn create(path: &Path, user: Option<u32>, committed: bool) -> io::Result<OwnedFd> {
    let _ = std::fs::remove_file(path);
    rustix::fs::mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR)?;
    let end = rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    // Programs that log to /dev/stdout open the FIFO anew, as their own user.
    std::os::unix::fs::fchown(&end, user, user)?;
    if committed {
        // A user over the kernel's pipe allowance keeps the default size.
        let _ = rustix::pipe::fcntl_setpipe_size(&end, SERVICE_PIPE_BYTES);
    }
    Ok(end)
}

/// Copies from `source` until every process of the task has closed it.
pub async fn copy(source: pipe::Receiver, mut log: Writer, secrets: &[Secret], paced: bool) {
    let mut redactor = Redactor::new(secrets.iter().map(Secret::expose));
    // On a full disk output is dropped: blocking the task would be worse.
    while source.readable().await.is_ok() {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        match source.try_read_buf(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
            Ok(0) | Err(_) => break,
            Ok(_) => drop(log.append(&redactor.feed(&bytes))),
        }
        if paced && bytes.len() >= READ_BYTES {
            tokio::time::sleep(BEST_EFFORT_PAUSE).await;
        }
        tokio::task::yield_now().await;
    }
    drop(log.append(&redactor.finish()));
}
