//! A disk of its own for each host of a local cell.
//!
//! On the machine's one real disk, a writer would harm the services of every host, and no placement
//! could help. So each host gets ext4 on a loop device, whose file is served from memory through FUSE
//! at the speed of a cloud volume. The page cache, the journal and the block layer are the kernel's own.
//! Only the device is modelled: it serves one request at a time, in order of arrival. Hosts that
//! share a disk keep their own file systems, and the device takes their requests in turn.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, INodeNo, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite, Request, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};

use super::execute;

/// Only what has been written takes memory.
const BYTES: u64 = 3 << 30;
const BYTES_PER_SECOND: f64 = 400e6;
/// What any request takes, a flush included.
const LEAST_SERVICE: Duration = Duration::from_micros(100);
/// As deep as a loop device's own queue, so that FUSE holds nothing back.
const QUEUE_DEPTH: u16 = 1024;

/// When a device will have served the requests that it has.
type BusyUntil = Arc<Mutex<Instant>>;

struct Device {
    memory: File,
    busy: Mutex<BusyUntil>,
}

impl Device {
    /// Does `work`, and returns when the device would have moved that many bytes.
    fn serve<T>(&self, bytes: usize, work: impl FnOnce() -> io::Result<T>) -> Result<T, Errno> {
        let takes = LEAST_SERVICE + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let done_at = {
            let busy = self.busy.lock();
            let mut until = busy.lock();
            *until = until.max(Instant::now()) + takes;
            *until
        };
        let outcome = work();
        thread::sleep(done_at.saturating_duration_since(Instant::now()));
        outcome.map_err(|_| Errno::EIO)
    }
}

struct Served(Arc<Device>);

impl Filesystem for Served {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let deepened = config.set_max_background(QUEUE_DEPTH);
        deepened.map(drop).map_err(|_| io::Error::other("FUSE refuses a deep queue"))
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: BYTES,
            blocks: BYTES / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(86_400), &attributes);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut data = vec![0; size as usize];
        match self.0.serve(data.len(), || self.0.memory.read_at(&mut data, offset)) {
            Ok(length) => reply.data(&data[..length]),
            Err(error) => reply.error(error),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.serve(data.len(), || self.0.memory.write_all_at(data, offset)) {
            Ok(()) => reply.written(data.len() as u32),
            Err(error) => reply.error(error),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let _ = self.0.serve(0, || Ok(()));
        reply.ok();
    }
}

/// A mounted disk. Its thread has the CPUs and the priority of the one that made it.
pub(super) struct Disk {
    pub root: PathBuf,
    device: Arc<Device>,
    _session: BackgroundSession,
}

impl Disk {
    /// Makes it in a new `folder`.
    pub fn new(folder: &Path) -> Result<Self> {
        let (image, root) = (folder.join("image"), folder.join("root"));
        fs::create_dir_all(&root)?;
        File::create(&image)?;
        let memory = File::from(memfd_create("disk", MemfdFlags::CLOEXEC)?);
        memory.set_len(BYTES)?;
        let device = Arc::new(Device { memory, busy: Arc::new(Mutex::new(Instant::now())).into() });
        let _session =
            fuser::spawn_mount(Served(device.clone()), &image, &fuser::Config::default())
                .context("serving a disk, which needs /dev/fuse")?;
        // Otherwise the kernel would write the inode tables during the first run.
        let whole = "nodiscard,lazy_itable_init=0,lazy_journal_init=0";
        execute(
            Command::new("mkfs.ext4")
                .args(["-qF", "-b", "4096", "-N", "65536", "-E", whole])
                .arg(&image),
        )?;
        execute(Command::new("mount").args(["-o", "loop"]).arg(&image).arg(&root))?;
        let disk = Self { root, device, _session };
        let device = execute(Command::new("findmnt").args(["-no", "SOURCE"]).arg(&disk.root))?;
        execute(Command::new("losetup").args(["--direct-io=on", device.trim()]))?;
        fs::set_permissions(&disk.root, Permissions::from_mode(0o755))?;
        Ok(disk)
    }

    /// From now on, it waits for the same device as `other`.
    pub fn share(&self, other: &Self) {
        let busy = other.device.busy.lock().clone();
        *self.device.busy.lock() = busy;
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Err(error) = execute(Command::new("umount").arg(&self.root)) {
            tracing::warn!("{error:#}");
        }
    }
}
