//! What jobs' users have written on the task disk outside the task folder.
//!
//! The kernel counts no `fallocate` against a process, so this goes by the files' owners.

use std::{
    collections::VecDeque,
    fs,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, SeekFrom, Statx, StatxFlags},
    io::Errno,
};

use crate::launch::is_jobs_user;

/// The supervisor waits for a search. It begins with the folders that are open to jobs, and with
/// those near the top, so on a large disk it is the least likely places that go unseen.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);

/// Smaller files are not opened.
const LARGE: u64 = 1 << 20;

/// A file or folder that a job's user owns.
pub struct Piece {
    pub user: u32,
    /// In seconds since 1970. Where the file system does not keep that, its last change stands in.
    pub made: i64,
    pub bytes: u64,
    pub changed: i64,
    /// Those of its bytes that lie after all its data, as `fallocate` leaves them.
    pub unfilled: u64,
}

/// Searches the disk that holds `task_folder`.
pub fn find(task_folder: &Path) -> Vec<Piece> {
    let task_folder = task_folder.canonicalize().unwrap_or_default();
    let device = |found: &Statx| (found.stx_dev_major, found.stx_dev_minor);
    let own = look_at(&task_folder).as_ref().map(device);
    let on_disk = |path: &Path| look_at(path).filter(|found| Some(device(found)) == own);
    let top = task_folder.ancestors().map_while(|it| Some((it.to_owned(), on_disk(it)?))).last();
    let (mut folders, mut pieces) = (VecDeque::<(PathBuf, Statx)>::from_iter(top), Vec::new());
    let began = Instant::now();
    let has_time = || began.elapsed() < SEARCH_LIMIT;
    while let Some((path, folder)) = folders.pop_front().filter(|_| has_time()) {
        let entries = fs::read_dir(path).into_iter().flatten().map_while(Result::ok);
        for entry in entries.take_while(|_| has_time()) {
            let (path, is_folder) = (entry.path(), entry.file_type().is_ok_and(|it| it.is_dir()));
            let matters = (is_folder || is_open(&folder)) && path != task_folder;
            let Some(found) = matters.then(|| on_disk(&path)).flatten() else { continue };
            if is_jobs_user(found.stx_uid) {
                let has_birth = found.stx_mask & StatxFlags::BTIME.bits() != 0;
                let made = if has_birth { found.stx_btime } else { found.stx_ctime }.tv_sec;
                let (bytes, changed) = (found.stx_blocks * 512, found.stx_ctime.tv_sec);
                let is_worth_a_look = bytes >= LARGE && changed > made;
                let unfilled = is_worth_a_look.then(|| unfilled(&path, has_time)).flatten();
                let unfilled = unfilled.unwrap_or(0);
                pieces.push(Piece { user: found.stx_uid, made, bytes, changed, unfilled });
            }
            match (is_folder, is_open(&found)) {
                (true, true) => folders.push_front((path, found)),
                (true, false) => folders.push_back((path, found)),
                (false, _) => {}
            }
        }
    }
    pieces
}

/// The room that a plain file has on the disk between the last of its data and its end.
fn unfilled(path: &Path, has_time: impl Fn() -> bool) -> Option<u64> {
    // Its owner may have put something else in its place, or hold a lease on it.
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let place = fs::File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
    let found = place.metadata().ok().filter(|it| it.is_file() && is_jobs_user(it.uid()))?;
    let again = format!("/proc/self/fd/{}", place.as_raw_fd());
    let file = rustix::fs::open(again, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let (mut data, mut end) = (0, 0);
    loop {
        let start = match rustix::fs::seek(&file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            start => start.ok().filter(|_| has_time())?,
        };
        end = rustix::fs::seek(&file, SeekFrom::Hole(start)).ok()?;
        data += end.saturating_sub(start);
    }
    Some(found.len().saturating_sub(end).min((found.blocks() * 512).saturating_sub(data)))
}

/// Whether a job may be able to write there. An ACL that lets it shows as the group's permission.
fn is_open(folder: &Statx) -> bool {
    is_jobs_user(folder.stx_uid) || folder.stx_mode & 0o022 != 0
}

/// Asks no file server, which may be dead.
fn look_at(path: &Path) -> Option<Statx> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME).ok()
}
