//! Keeps on the disk the measurements that a server lacks, for the next start of an agent or gateway to send.
//!
//! A node whose servers all keep up writes nothing. Each start has one file, named by its incarnation.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use rustix::fs::FallocateFlags;
use tailbound_feed::{Spill, Unsent};
use tailbound_model::Incarnation;
use tailbound_transport::vital;

use crate::Uplink;

/// Leads each delta.
const FORMAT: u8 = 4;
/// A receipt takes about half a second. A second is closed 1.25 s after it begins, so with
/// [`INTERVAL`] each request is with the servers or on the disk within 3 s.
const LATE: Duration = Duration::from_millis(1200);
const INTERVAL: Duration = Duration::from_millis(200);
/// Twice what a host keeps in memory. A longer file is written anew, and older starts' files are dropped.
const MAX_BYTES: u64 = 32 << 20;
/// Minutes of a host's deltas. Only so much can be written on a full disk.
const SPARE_BYTES: u64 = 1 << 20;

/// Reads the deltas in a file that has an earlier release's format.
type Earlier = fn(&[u8]) -> Vec<Unsent>;

/// A cheap handle on this start's file.
#[derive(Clone)]
pub struct Spool {
    uplink: Uplink,
    path: PathBuf,
    saved: Arc<Mutex<Saved>>,
}

#[derive(Default)]
struct Saved {
    /// The last sequence in the file and where that ends, or zeros.
    end: (u64, u64),
    is_failing: bool,
}

impl Spool {
    /// Hands what earlier starts left in `folder` to the uplink, and keeps the folder up to date.
    /// The deltas that the last start had `stashed` include all of its own that a server could lack.
    /// Its thread does the `chores` a few times a second.
    pub fn start(
        folder: PathBuf,
        uplink: Uplink,
        (stashed, format): (Option<(Incarnation, Vec<Unsent>)>, Earlier),
        mut chores: impl FnMut() + Send + 'static,
    ) -> io::Result<Self> {
        let last = stashed.as_ref().map(|(start, _)| folder.join(start.0.to_string()));
        let mut earlier = inherit(&folder, &uplink, stashed, format);
        let path = folder.join(uplink.incarnation().0.to_string());
        let spool = Self { uplink, path, saved: Arc::default() };
        let this = spool.clone();
        let keep = move || {
            for path in last.iter().flat_map(|path| path.ancestors().take(3)) {
                let synced = File::open(path).and_then(|it| it.sync_all());
                if let Some(error) = synced.err().filter(|it| it.kind() != io::ErrorKind::NotFound)
                {
                    tracing::warn!(%error, "a power cut may undo changes to {}", path.display());
                }
            }
            loop {
                this.save(LATE);
                chores();
                let sent = earlier.extract_if(.., |(start, _)| !this.uplink.is_resending(*start));
                sent.for_each(|(_, path)| retire(&path));
                let _no_room = keep_spares(&this.path);
                std::thread::sleep(INTERVAL);
            }
        };
        vital::thread("unsent", keep)?;
        Ok(spool)
    }

    /// Saves every delta that has no receipt, if the oldest of them is so `late`.
    pub fn save(&self, late: Duration) {
        let mut saved = self.saved.lock().expect("no writer panics");
        let (through, length) = saved.end;
        let Some(spill) = self.uplink.spill(late, through) else { return };
        let written = write(&self.path, length, &spill);
        let written = written.and_then(|end| sync(&self.path, &spill).map(|()| end));
        if !std::mem::replace(&mut saved.is_failing, written.is_err())
            && let Err(error) = &written
        {
            tracing::warn!(%error, "cannot keep on the disk the measurements that a server lacks");
        }
        // After a write that failed, as on a full disk, the next begins again.
        saved.end = match written {
            Ok(length) if length <= MAX_BYTES => (spill.through, length),
            _ => (0, 0),
        };
    }
}

/// Writes after the first `length` bytes, or afresh, and returns the new length.
fn write(path: &Path, length: u64, spill: &Spill) -> io::Result<u64> {
    let mut bytes = spill.deltas.iter().fold(Vec::new(), |mut bytes, delta| {
        bytes.push(FORMAT);
        tailbound_codec::append(delta, bytes)
    });
    if spill.afresh && length > 0 {
        retire(path);
    }
    if bytes.is_empty() {
        return Ok(0);
    }
    let start = if spill.afresh { 0 } else { length };
    let end = start + bytes.len() as u64;
    // No frame begins with this, so it hides what a spare held before.
    bytes.push(0);
    let write_to =
        |path: &Path| File::options().write(true).open(path)?.write_all_at(&bytes, start);
    if spill.afresh {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let draft = path.with_file_name("new");
        let written = match fs::write(&draft, &bytes) {
            Ok(()) => draft,
            Err(error) => spares(path).find(|spare| write_to(spare).is_ok()).ok_or(error)?,
        };
        fs::rename(written, path)?;
    } else {
        write_to(path)?;
    }
    Ok(end)
}

/// For a power cut, with the names that lead to a new file.
fn sync(path: &Path, written: &Spill) -> io::Result<()> {
    let changed = path.ancestors().take(if written.afresh { 3 } else { 1 });
    changed.filter(|_| !written.deltas.is_empty()).try_for_each(|it| File::open(it)?.sync_all())
}

/// One for this start, and one for the next if that also finds the disk full.
fn spares(of: &Path) -> impl Iterator<Item = PathBuf> {
    let folder = of.parent().unwrap_or(of);
    ["spare-1", "spare-2"].map(|name| folder.with_extension(name)).into_iter()
}

/// Sets room aside for a full disk, unless it is there.
fn keep_spares(of: &Path) -> io::Result<()> {
    let is_short = |spare: &PathBuf| !spare.metadata().is_ok_and(|it| it.len() >= SPARE_BYTES);
    for spare in spares(of).filter(is_short) {
        of.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = File::options().create(true).truncate(false).write(true).open(spare)?;
        rustix::fs::fallocate(file, FallocateFlags::empty(), 0, SPARE_BYTES)?;
    }
    Ok(())
}

/// Deletes a file that is no longer needed, unless its room must stand in for a spare that was used.
fn retire(path: &Path) {
    let length = |path: &Path| path.metadata().map_or(0, |it| it.len());
    let _gone = match spares(path).find(|spare| length(spare) < length(path).min(SPARE_BYTES)) {
        Some(spare) => fs::rename(path, spare),
        None => fs::remove_file(path),
    };
}

/// Reads up to the first frame that a crash has cut short.
fn read(path: &Path, earlier: Earlier) -> Vec<Unsent> {
    let (bytes, mut deltas) = (fs::read(path).unwrap_or_default(), Vec::new());
    let mut rest = &bytes[..];
    while let [FORMAT, frame @ ..] = rest
        && let Ok((delta, after)) = tailbound_codec::take(frame)
    {
        deltas.push(delta);
        rest = after;
    }
    deltas.extend(earlier(&bytes));
    deltas
}

/// Returns every earlier start's file, whether or not the uplink was given it.
fn inherit(
    folder: &Path,
    uplink: &Uplink,
    stashed: Option<(Incarnation, Vec<Unsent>)>,
    earlier: Earlier,
) -> Vec<(Incarnation, PathBuf)> {
    let file = |start: u64| (Incarnation(start), folder.join(start.to_string()));
    let last = stashed.as_ref().map(|(start, _)| *start);
    if let Some((start, deltas)) = stashed {
        let spill = Spill { afresh: true, deltas, through: 0 };
        let _sent_from_memory = write(&file(start.0).1, 0, &spill);
        uplink.inherit(start, spill.deltas);
    }
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let starts = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let mut files = Vec::from_iter(starts.map(file));
    files.sort_by_cached_key(|(_, path)| path.metadata().and_then(|it| it.modified()).ok());
    let mut bytes = 0;
    for (start, path) in files.iter().rev().filter(|(start, _)| Some(*start) != last) {
        if bytes < MAX_BYTES {
            bytes += path.metadata().map_or(0, |it| it.len());
            uplink.inherit(*start, read(path, earlier));
        }
    }
    files
}

#[cfg(test)]
mod tests {
    use tailbound_feed::{Bundle, JobWindow};
    use tailbound_model::JobId;
    use tailbound_transport::{Role, testing::TestAuthority};
    use tokio::time::sleep;

    use super::*;

    const NONE: Earlier = |_| Vec::new();

    /// Its relay never answers.
    fn cut_off(relay: &std::net::TcpListener) -> Uplink {
        let identity = TestAuthority::default().identity(Role::Gateway, "gateway");
        Uplink::start_for_gateway(identity, vec![relay.local_addr().unwrap().to_string()]).unwrap()
    }

    fn scratch() -> (tempfile::TempDir, std::net::TcpListener) {
        (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap())
    }

    #[tokio::test]
    async fn a_second_that_no_server_confirms_is_on_the_disk_within_three_of_its_start() {
        let (data, relay) = scratch();
        let spool =
            Spool::start(data.path().join("unsent"), cut_off(&relay), (None, NONE), || ()).unwrap();
        spool.uplink.sketches(Some(1000), vec![JobWindow::empty(JobId(1), 1000)]);
        // It was closed 1.25 s after it began. This is the earliest that its last turn can come.
        sleep(Duration::from_millis(3000 - 1250) - INTERVAL).await;
        spool.save(LATE);
        assert_eq!(read(&spool.path, NONE).len(), 1);
    }

    #[tokio::test]
    async fn the_seconds_of_every_start_in_a_long_crash_loop_are_inherited() {
        #[derive(serde::Deserialize)]
        struct Encoded(#[serde(with = "tailbound_codec::bytes")] Box<[u8]>);

        let (data, relay) = scratch();
        let first = cut_off(&relay);
        first.sketches(Some(1000), vec![JobWindow::empty(JobId(1), 1000)]);
        let delta = tailbound_codec::encode(&first.spill(Duration::ZERO, 0).unwrap().deltas[0]);
        let Encoded(encoded) = tailbound_codec::decode(&delta).unwrap();
        let mut bundle: Bundle = tailbound_codec::decode(&encoded).unwrap();
        let starts = Vec::from_iter((2..302).map(Incarnation));
        for start in &starts {
            bundle.contributors[0].incarnation = *start;
            let bytes = tailbound_codec::append(&Unsent::from(bundle.clone()), vec![FORMAT]);
            fs::write(data.path().join(start.0.to_string()), bytes).unwrap();
        }
        let last = cut_off(&relay);
        inherit(data.path(), &last, None, NONE);
        assert_eq!(starts.iter().filter(|start| last.is_resending(**start)).count(), 300);
    }

    #[tokio::test]
    async fn a_write_that_fails_is_noted_and_made_again() {
        let (data, relay) = scratch();
        let folder = data.path().join("unsent");
        fs::write(&folder, "in the way").unwrap();
        let spool =
            Spool { uplink: cut_off(&relay), path: folder.join("1"), saved: Arc::default() };
        spool.uplink.sketches(Some(1000), vec![JobWindow::empty(JobId(1), 1000)]);
        let save = || {
            spool.save(Duration::ZERO);
            (spool.saved.lock().unwrap().is_failing, read(&spool.path, NONE).len())
        };
        assert_eq!(save(), (true, 0));
        fs::remove_file(folder).unwrap();
        assert_eq!(save(), (false, 1));
    }

    #[tokio::test]
    async fn two_starts_in_a_row_keep_their_seconds_when_no_new_file_finds_room() {
        let (data, relay) = scratch();
        let folder = data.path().join("unsent");
        keep_spares(&folder.join("0")).unwrap();
        std::os::unix::fs::symlink("/dev/full", folder.join("new")).unwrap();
        let kept = ["1", "2"].map(|start| {
            let (uplink, path) = (cut_off(&relay), folder.join(start));
            let spool = Spool { uplink, path, saved: Arc::default() };
            for second in 1000..1005 {
                spool.uplink.sketches(Some(second), vec![JobWindow::empty(JobId(1), second)]);
                spool.save(Duration::ZERO);
            }
            read(&spool.path, NONE).len()
        });
        assert_eq!(kept, [5, 5]);
    }
}
