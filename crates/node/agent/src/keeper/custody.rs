//! Gives the reaper a descriptor of each task's FIFO, stage and mount namespace before the task starts.
//!
//! What a FIFO holds goes with its last descriptor. Once a task has ended, that would be its keeper's.
//! The descriptors travel over a socket that is the keeper's stdout, which no task inherits. Each comes
//! with a number: that of a process in the namespace, or 0 for a FIFO.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::Path,
    sync::mpsc,
    thread::JoinHandle,
    time::Duration,
};

use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags,
    },
};
use tailbound_transport::vital;

use super::mounts::{self, Held};

/// How often deleted FIFOs are let go of while no task starts.
const SWEEP: Duration = Duration::from_secs(1);

/// Keeps the FIFOs open until the keeper has gone and this is dropped.
pub struct Custody {
    _outputs: JoinHandle<Vec<File>>,
}

impl Custody {
    /// Also returns the keeper's stdout.
    pub fn start() -> io::Result<(Self, OwnedFd)> {
        let (own, keepers) = UnixStream::pair()?;
        own.set_read_timeout(Some(SWEEP))?;
        let namespaces = mounts::start()?;
        let _outputs = vital::thread("custody", move || hold(&own, &namespaces))?;
        Ok((Self { _outputs }, keepers.into()))
    }
}

fn hold(keeper: &UnixStream, namespaces: &mpsc::Sender<Held>) -> Vec<File> {
    let mut outputs = Vec::new();
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut number, mut control) = ([0; 4], RecvAncillaryBuffer::new(&mut space));
        let data = &mut [IoSliceMut::new(&mut number)];
        match rustix::net::recvmsg(keeper, data, &mut control, RecvFlags::CMSG_CLOEXEC) {
            Ok(received) if received.bytes > 0 => {}
            Err(Errno::AGAIN | Errno::INTR) => {}
            _ => return outputs,
        }
        for message in control.drain() {
            let RecvAncillaryMessage::ScmRights(files) = message else { continue };
            let files = files.map(File::from);
            match u32::from_ne_bytes(number) {
                0 => outputs.extend(files),
                member => (files.flat_map(|namespace| Held::new(namespace, member)))
                    .for_each(|held| drop(namespaces.send(held))),
            }
        }
        outputs.retain(is_in_use);
    }
}

pub fn hand_over(fifo: &Path) -> io::Result<()> {
    send(&open(fifo)?, 0)
}

pub fn hand_over_mounts(process: u32) -> io::Result<()> {
    send(&File::open(mounts::path(process))?, process)
}

/// The keeper's side. It never waits, since a descriptor that is on its way keeps its file open too.
fn send(file: &File, number: u32) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (files, mut control) = ([file.as_fd()], SendAncillaryBuffer::new(&mut space));
    control.push(SendAncillaryMessage::ScmRights(&files));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    rustix::net::sendmsg(
        io::stdout(),
        &[IoSlice::new(&number.to_ne_bytes())],
        &mut control,
        flags,
    )?;
    Ok(())
}

/// Opens a FIFO only to keep it. This does not put off its reader's end of file.
pub fn open(fifo: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(fifo, flags, Mode::empty())?.into())
}

pub fn is_in_use(fifo: &File) -> bool {
    fifo.metadata().is_ok_and(|found| found.nlink() > 0)
}
