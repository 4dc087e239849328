//! Carries a task's stdout and stderr to its log.
//!
//! The two share a FIFO that the task holds open for reading as well as writing. So it never gets
//! SIGPIPE when its keeper is killed, and the next keeper picks up the stream by name.

use std::{
    cell::{Cell, RefCell},
    io,
    os::fd::OwnedFd,
    path::Path,
    time::Duration,
};

use rustix::fs::{CWD, Mode, OFlags};
use tailbound_model::{Mono, Secret};
use tailbound_transport::clock;
use tokio::net::unix::pipe;

use super::bookmark::{self, Bookmark};
use crate::logs::{Redactor, Writer, note_of};

const READ_BYTES: usize = 32 << 10;
/// Room for a service's output while the keeper is away.
const SERVICE_PIPE_BYTES: usize = 1 << 20;
/// Copying a log costs the keeper CPU and disk that no throttle reaches, so all best-effort tasks
/// together get one full read in this time: 16 MiB a second.
const FULL_READ: Duration = Duration::from_millis(2);
/// A short read costs nearly as much CPU.
const SHORT_READ: Duration = Duration::from_micros(500);
/// However many tasks print, none waits longer for its turn.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// How often the note of dropped output is tried, for a task that has fallen silent.
const NOTE_RETRY: Duration = Duration::from_secs(1);

/// Makes a fresh FIFO at `path`, and opens the task's end.
pub fn create(path: &Path, user: Option<u32>, committed: bool) -> io::Result<OwnedFd> {
    let draft = path.with_extension("new");
    let _ = std::fs::remove_file(&draft);
    let made = rustix::fs::mkfifoat(CWD, &draft, Mode::RUSR | Mode::WUSR)
        .and_then(|()| rustix::fs::rename(&draft, path));
    // On a full disk, the last launch's will do.
    made.or_else(|error| if path.exists() { Ok(()) } else { Err(error) })?;
    let end = rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    // Programs that log to /dev/stdout open the FIFO anew, as their own user.
    std::os::unix::fs::fchown(&end, user, user)?;
    if committed {
        // A user over the kernel's pipe allowance keeps the default size.
        let _ = rustix::pipe::fcntl_setpipe_size(&end, SERVICE_PIPE_BYTES);
    }
    Ok(end)
}

/// Gives best-effort tasks their turns, first come first served.
#[derive(Default)]
pub struct Pace {
    free_at: Cell<Mono>,
}

impl Pace {
    /// How long a task must wait after reading so many bytes.
    fn charge(&self, now: Mono, bytes: usize) -> Duration {
        let cost = (FULL_READ * bytes as u32 / READ_BYTES as u32).max(SHORT_READ);
        let wait = (self.free_at.get().since(now) + cost).min(LONGEST_WAIT);
        self.free_at.set(now + wait);
        wait
    }
}

/// The way from one launch's FIFO to the log.
pub struct Copier {
    source: pipe::Receiver,
    sink: RefCell<Sink>,
}

struct Sink {
    redactor: Redactor,
    log: Writer,
    /// Bytes that the disk had no room for, and that the log does not mention yet.
    lost: u64,
    bookmark: Bookmark,
}

impl Copier {
    /// `is_adopted` says that another keeper has copied from this launch.
    pub fn open(
        fifo: &Path,
        log: Writer,
        secrets: &[Secret],
        is_adopted: bool,
    ) -> io::Result<Self> {
        let source = pipe::OpenOptions::new().open_receiver(fifo)?;
        let mut redactor = Redactor::new(secrets.iter().map(Secret::expose));
        let (bookmark, lost, held) = Bookmark::open(&bookmark::beside(fifo));
        if is_adopted {
            redactor.resume(held);
        }
        bookmark.set(lost, redactor.held());
        Ok(Self { source, sink: RefCell::new(Sink { redactor, log, lost, bookmark }) })
    }

    /// Copies until every process of the task has closed the FIFO.
    pub async fn run(&self, pace: Option<&Pace>) {
        loop {
            let owes_a_note = self.sink.borrow().lost > 0;
            tokio::select! {
                readable = self.source.readable() => if readable.is_err() {
                    return;
                },
                () = tokio::time::sleep(NOTE_RETRY), if owes_a_note => {
                    let sink = &mut *self.sink.borrow_mut();
                    sink.append(&[]);
                    sink.bookmark.set(sink.lost, sink.redactor.held());
                    continue;
                }
            }
            let bytes = match self.source.try_io(|| self.copy()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                Ok(0) | Err(_) => return,
                Ok(bytes) => bytes,
            };
            match pace {
                Some(pace) => tokio::time::sleep(pace.charge(clock::now(), bytes)).await,
                None => tokio::task::yield_now().await,
            }
        }
    }

    /// Copies at once all that has been written, so that the log is whole when an exit is told.
    pub fn drain(&self) {
        for _ in 0..=SERVICE_PIPE_BYTES / READ_BYTES {
            let Ok(1..) = self.copy() else { return };
        }
    }

    fn copy(&self) -> io::Result<usize> {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        let sink = &mut *self.sink.borrow_mut();
        let (has_secrets, lost) = (sink.redactor.has_secrets(), sink.lost);
        if has_secrets {
            sink.bookmark.spoil();
        }
        let length = rustix::io::read(&self.source, rustix::buffer::spare_capacity(&mut bytes));
        if let Ok(length) = length {
            let shown =
                if length == 0 { sink.redactor.finish() } else { sink.redactor.feed(&bytes) };
            sink.append(&shown);
        }
        if has_secrets || sink.lost != lost {
            sink.bookmark.set(sink.lost, sink.redactor.held());
        }
        Ok(length?)
    }
}

impl Sink {
    /// On a full disk output is dropped: blocking the task would be worse.
    fn append(&mut self, bytes: &[u8]) {
        if self.lost > 0 && self.log.append(note_of(self.lost).as_bytes()).is_ok() {
            self.lost = 0;
        }
        if self.lost > 0 || self.log.append(bytes).is_err() {
            self.lost += bytes.len() as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_next_keeper_and_the_next_launch_go_on_where_the_last_left_off() {
        let scratch = tempfile::tempdir().unwrap();
        let (fifo, logs) = (scratch.path().join("output"), scratch.path().join("logs"));
        let task = create(&fifo, None, false).unwrap();
        let copy = |text: &str, logs: &Path, is_adopted| {
            let (log, secrets) = (Writer::new(logs.into()), [Secret::new("hunter22")]);
            let copier = Copier::open(&fifo, log, &secrets, is_adopted).unwrap();
            rustix::io::write(&task, text.as_bytes()).unwrap();
            copier.drain();
        };
        copy("a hun", &logs, false);
        copy("ter22 b hun", &logs, true);
        std::fs::remove_file(fifo.with_extension("bookmark")).unwrap();
        copy("ter22 c", &logs, true);
        copy("12345", &scratch.path().join("no/room"), false);
        copy("d", &logs, false);
        assert_eq!(
            String::from_utf8(crate::logs::read(&logs, None, 999).unwrap().bytes).unwrap(),
            "a [secret] b [secret] c\n[up to 5 B of output did not fit on the host's disk]\nd"
        );
    }

    #[test]
    fn thirty_floods_share_what_one_would_get() {
        for tasks in [1, 30] {
            let (pace, mut due, mut bytes) = (Pace::default(), vec![Mono(0); tasks], 0);
            while let Some(next) = due.iter_mut().min().filter(|next| next.0 < 10_000_000_000) {
                *next = *next + pace.charge(*next, READ_BYTES);
                bytes += READ_BYTES;
            }
            assert!((150 << 20..=160 << 20).contains(&bytes), "{tasks} tasks: {bytes} in 10 s");
        }
    }
}
