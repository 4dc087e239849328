//! The process that puts every limit back when the one that set them dies or stops.
//!
//! It reads a socket, on which a byte comes at each tick. It has a session and a name of its own, so that
//! neither a terminal's signals nor `pkill tailbound` take both processes.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    path::Path,
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

use tailbound_isolation::Undo;

/// After this long with no tick, nobody is pacing the work, and it must not stay frozen.
const LEASE: Duration = Duration::from_secs(2);
const NAME: &std::ffi::CStr = c"limits-warden";

/// The watching process's end.
pub(crate) struct Warden {
    undo: Arc<Undo>,
    ticks: UnixStream,
    process: Child,
}

impl Warden {
    pub fn start(undo: Arc<Undo>) -> io::Result<Self> {
        let ((ticks, theirs), (dir, lock)) = (UnixStream::pair()?, undo.share()?);
        ticks.set_nonblocking(true)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(&*NAME.to_string_lossy()).args(["unthrottle", "--as-warden"]);
        command.current_dir(dir).stdin(OwnedFd::from(theirs)).stdout(lock);
        // SAFETY: both calls are async-signal-safe.
        unsafe {
            command.pre_exec(|| {
                for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM] {
                    libc::signal(signal, libc::SIG_IGN);
                }
                Ok(rustix::process::setsid().map(drop)?)
            })
        };
        Ok(Self { process: command.spawn()?, undo, ticks })
    }

    /// Renews the lease, with a new warden if this one has died.
    pub fn tick(&mut self) -> io::Result<()> {
        if self.process.try_wait()?.is_some() {
            *self = Self::start(self.undo.clone())?;
        }
        let _full_or_just_dead = self.ticks.write(&[0]);
        Ok(())
    }

    /// Lets it go, and waits until it has.
    pub fn dismiss(mut self) {
        drop(self.ticks);
        let _reaped = self.process.wait();
    }
}

/// What the warden does. Its working folder is the record's.
pub fn stand_guard() -> anyhow::Result<()> {
    let _only_a_name = rustix::thread::set_name(NAME);
    let mut ticks = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    ticks.set_read_timeout(Some(LEASE))?;
    loop {
        match ticks.read(&mut [0; 256]).map_err(|error| error.kind()) {
            Ok(1..) | Err(ErrorKind::Interrupted) => {}
            Err(ErrorKind::WouldBlock) => drop(Undo::lift(Path::new("."))),
            Ok(0) | Err(_) => break,
        }
    }
    // The folder has gone if its owner has undone everything.
    Ok(std::env::current_dir().map_or(Ok(()), |dir| Undo::finish(&dir))?)
}
