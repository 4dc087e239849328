//! A file system of its own for each server and the depot, which can fill, and lose what was never synced.

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{execute, output, scratch};

const RELEASE_PATIENCE: Duration = Duration::from_secs(30);
const IMAGE_BYTES: u64 = 1 << 30;
/// From the kernel's `include/uapi/linux/ext4.h`.
const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

/// Gives a host a task folder on a disk of its own, so that its writer does not sync the machine's.
pub fn for_tasks(host: &str) -> Result<String> {
    // Not under `/dev/shm`, of which each task has its own.
    let folder = format!("/run/tailbound-{host}");
    Disk::create(&format!("{host}-tasks"), folder.as_ref())?;
    Ok(folder)
}

pub struct Disk {
    image: String,
    folder: String,
}

impl Disk {
    /// Mounts an empty file system at `folder`.
    pub fn create(server: &str, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let image = scratch(&format!("{server}.ext4"));
        let disk = Self { image, folder: folder.display().to_string() };
        disk.format()?;
        Ok(disk)
    }

    fn format(&self) -> Result<()> {
        let image = File::create_new(&self.image)?;
        image.set_len(IMAGE_BYTES)?;
        execute("mkfs.ext4", ["-q", &self.image])?;
        self.mount()
    }

    fn mount(&self) -> Result<()> {
        execute("mount", ["-o", "loop", &self.image, &self.folder])
    }

    fn unmount(&self) -> Result<()> {
        execute("umount", [self.folder.as_str()])?;
        // A task that is just ending holds its copy of the mount a little longer, and a new mount
        // would get that same file system, shut down as it is.
        let began = Instant::now();
        while !output(Command::new("losetup").args(["--associated", &self.image]))?.is_empty() {
            ensure!(began.elapsed() < RELEASE_PATIENCE, "{} is still in use", self.image);
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn old_image(&self) -> String {
        format!("{}.old", self.image)
    }

    /// Stops all writing at once, flushing nothing.
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.folder)?;
        let flags = EXT4_GOING_FLAGS_NOLOGFLUSH;
        // SAFETY: this request reads one `u32` through the pointer, and `flags` outlives the call.
        let status = unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &flags) };
        ensure!(status == 0, "shutting {} down: {}", self.folder, io::Error::last_os_error());
        Ok(())
    }

    /// Takes every free block, root's too, until the file is dropped.
    pub fn fill(&self) -> Result<File> {
        let path = Path::new(&self.folder).join("ballast");
        let ballast = File::create_new(&path)?;
        fs::remove_file(path)?;
        Self::top_up(&ballast)?;
        Ok(ballast)
    }

    /// Takes what has come free since [`Self::fill`].
    pub fn top_up(ballast: &File) -> Result<()> {
        match fallocate(ballast, FallocateFlags::empty(), 0, IMAGE_BYTES) {
            Err(Errno::NOSPC) => Ok(()),
            other => anyhow::bail!("filling a disk gave {other:?}"),
        }
    }

    /// Comes back with what had reached the device. Here and below, the server must be dead.
    pub fn restore_power(&self) -> Result<()> {
        self.unmount()?;
        self.mount()
    }

    /// Takes the copy that [`Self::roll_back`] returns to. The server must be paused.
    pub fn copy(&self) -> Result<()> {
        rustix::fs::syncfs(File::open(&self.folder)?)?;
        execute("cp", ["--sparse=always", &self.image, &self.old_image()])
    }

    pub fn roll_back(&self) -> Result<()> {
        self.unmount()?;
        fs::rename(self.old_image(), &self.image).context("putting the old disk back")?;
        self.mount()
    }

    pub fn replace(&self) -> Result<()> {
        self.unmount()?;
        fs::remove_file(&self.image)?;
        self.format()
    }
}
