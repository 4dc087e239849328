//! What this agent has counted and the servers could still lose, in a file that outlives the agent's crash.
//!
//! The file is in memory, so a busy disk delays no write, and each write comes before its effect: an export is
//! answered, and a delta sent, only once the file has it. One entry moves requests from the open windows to a
//! delta, so the next agent finds each of them once, wherever this one was killed.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use tailbound_coverage::Open;
use tailbound_hierarchy::{JobWindow, Spill, Unsent, Uplink};
use tailbound_model::{Incarnation, Mono};
use tailbound_transport::clock;

/// The file is written anew once it has doubled and grown by this much, and this often so that it shrinks
/// after an outage of the servers.
const SLACK_BYTES: usize = 64 << 10;
const REWRITE_EVERY: Duration = Duration::from_secs(60);
/// How long after a write that failed the file is made again.
const RETRY: Duration = Duration::from_secs(2);
/// More exports than come before the receiver's own list of them is on the disk.
const EXPORTS_KEPT: usize = 1024;

/// What no delta holds yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Loose {
    windows: Vec<Open>,
    /// Whether each batch attempt succeeded, and its CPU time.
    attempts: Vec<(bool, Duration)>,
}

impl Loose {
    fn add(&mut self, mut more: Self) {
        self.windows.append(&mut more.windows);
        self.attempts.append(&mut more.attempts);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Entry {
    loose: Loose,
    /// Whether that replaces what came before it.
    is_all: bool,
    deltas: Vec<Unsent>,
    /// The fingerprints of exports of spans that have counted.
    exports: Vec<u64>,
}

/// What the last agent had stashed when it ended.
#[derive(Debug, Default)]
pub struct Stashed {
    /// Without one, nothing is stashed.
    path: Option<PathBuf>,
    /// Its start and its deltas, which the caller must keep and send.
    pub deltas: Option<(Incarnation, Vec<Unsent>)>,
    loose: Loose,
    pub(crate) exports: Vec<u64>,
}

impl Stashed {
    /// Nothing, unless the file is this user's. Anybody may make one where it is.
    pub fn read(path: &Path) -> Self {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let is_own = |file: &File| {
            file.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
        };
        let mut bytes = Vec::new();
        let file = File::options().read(true).custom_flags(flags).open(path).ok().filter(is_own);
        file.and_then(|mut file| io::copy(&mut file, &mut bytes).ok());
        Self { path: Some(path.into()), ..Self::decode(&bytes).unwrap_or_default() }
    }

    /// Reads up to an entry that a crash has cut short, whose effect never came.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (start, mut rest) = tailbound_codec::take::<Incarnation>(bytes).ok()?;
        let (mut this, mut deltas) = (Self::default(), Vec::new());
        while let Ok((mut entry, after)) = tailbound_codec::take::<Entry>(rest) {
            if entry.is_all {
                this.loose = Loose::default();
            }
            this.loose.add(entry.loose);
            this.exports.append(&mut entry.exports);
            deltas.append(&mut entry.deltas);
            rest = after;
        }
        Some(Self { deltas: (!deltas.is_empty()).then_some((start, deltas)), ..this })
    }

    pub(crate) fn windows(&self) -> &[Open] {
        &self.loose.windows
    }
}

struct Writer {
    path: Option<PathBuf>,
    start: Incarnation,
    /// `None` until it is next written anew.
    file: Option<File>,
    is_failing: bool,
    /// When that last happened and to what length, and its length now.
    rewritten: (Mono, usize),
    length: usize,
    /// The last delta that it has.
    saved: u64,
    loose: Loose,
    exports: VecDeque<u64>,
}

impl Writer {
    fn new(start: Incarnation, earlier: Stashed) -> Self {
        let mut this = Self {
            path: earlier.path,
            start,
            file: None,
            is_failing: false,
            rewritten: (Mono(0), 0),
            length: 0,
            saved: 0,
            loose: Loose::default(),
            exports: earlier.exports.into(),
        };
        this.replace(earlier.loose, None, true);
        this
    }

    fn add(&mut self, loose: Loose, export: Option<u64>) {
        let entry = Entry { loose, exports: Vec::from_iter(export), ..Entry::default() };
        let written = self.append(&entry);
        self.exports.extend(export);
        self.exports.drain(..self.exports.len().saturating_sub(EXPORTS_KEPT));
        self.loose.add(entry.loose);
        written.unwrap_or_else(|error| self.give_up(&error));
    }

    fn is_due(&self) -> bool {
        let (at, length) = self.rewritten;
        let age = clock::now().since(at);
        match self.file {
            Some(_) => self.length > 2 * length + SLACK_BYTES || age > REWRITE_EVERY,
            None => self.path.is_some() && age > RETRY,
        }
    }

    /// Stores what is `loose` now, with the deltas that have taken the rest.
    fn replace(&mut self, loose: Loose, spill: Option<Spill>, is_due: bool) {
        let afresh = is_due || spill.as_ref().is_some_and(|it| it.afresh);
        if !afresh && spill.is_none() && loose == self.loose {
            return;
        }
        self.saved = spill.as_ref().map_or(if afresh { 0 } else { self.saved }, |it| it.through);
        let deltas = spill.map(|it| it.deltas).unwrap_or_default();
        let exports = if afresh { self.exports.iter().copied().collect() } else { Vec::new() };
        let entry = Entry { loose, is_all: true, deltas, exports };
        let written = if afresh { self.rewrite(&entry) } else { self.append(&entry) };
        self.loose = entry.loose;
        written.unwrap_or_else(|error| self.give_up(&error));
    }

    fn append(&mut self, entry: &Entry) -> io::Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        let bytes = tailbound_codec::encode(entry);
        self.length += bytes.len();
        file.write_all(&bytes)
    }

    fn rewrite(&mut self, entry: &Entry) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let bytes = tailbound_codec::append(entry, tailbound_codec::encode(&self.start));
        let draft = draft_of(path);
        let _mostly_absent = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&bytes)?;
        fs::rename(draft, path)?;
        (self.rewritten, self.length) = ((clock::now(), bytes.len()), bytes.len());
        (self.file, self.is_failing) = (Some(file), false);
        Ok(())
    }

    /// A file that is out of date would have the next agent send again what has since gone up.
    fn give_up(&mut self, error: &io::Error) {
        (self.file, self.rewritten) = (None, (clock::now(), 0));
        self.path.iter().for_each(|path| remove_stash(path));
        if !std::mem::replace(&mut self.is_failing, true) {
            tracing::warn!(%error, "cannot keep the latest counts in memory, so a crash would lose them");
        }
    }
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("new")
}

/// Deletes the file, for a host that is torn down.
pub fn remove_stash(path: &Path) {
    let _may_be_absent = [draft_of(path), path.into()].map(fs::remove_file);
}

/// Every count goes up through this.
#[derive(Clone)]
pub struct Stash {
    uplink: Uplink,
    writer: Arc<Mutex<Writer>>,
}

impl Stash {
    /// Takes over what the `earlier` agent had put in no delta. The caller must count its windows as open.
    pub fn new(start: Incarnation, uplink: Uplink, earlier: Stashed) -> Self {
        earlier.loose.attempts.iter().for_each(|&(succeeded, cpu)| uplink.attempt(succeeded, cpu));
        let writer = Writer::new(start, earlier);
        Self { uplink, writer: Arc::new(Mutex::new(writer)) }
    }

    /// Keeps the `windows` of an `export`. `hand_on` must give its spans to whatever [`Stash::send`] will ask.
    pub(crate) fn add_spans(&self, export: u64, windows: Vec<Open>, hand_on: impl FnOnce()) {
        let mut writer = self.writer.lock();
        hand_on();
        writer.add(Loose { windows, attempts: Vec::new() }, Some(export));
    }

    /// Counts an attempt at a batch task. It goes up with the next sketches.
    pub fn add_attempt(&self, succeeded: bool, cpu: Duration) {
        let mut writer = self.writer.lock();
        writer.add(Loose { windows: Vec::new(), attempts: vec![(succeeded, cpu)] }, None);
        self.uplink.attempt(succeeded, cpu);
    }

    /// Sends the attempts that wait for the next sketches, when no more of those will come.
    pub fn send_attempts(&self) {
        self.send(vec![(None, Vec::new())], || None);
    }

    /// Sends `sketches`, if there are any. `open` gives all that has been counted and is in none so far, or
    /// `None` if that has not changed.
    pub(crate) fn send(
        &self,
        sketches: Vec<(Option<u64>, Vec<JobWindow>)>,
        open: impl FnOnce() -> Option<Vec<Open>>,
    ) {
        let mut writer = self.writer.lock();
        let windows = open().unwrap_or_else(|| writer.loose.windows.clone());
        let attempts = if sketches.is_empty() { writer.loose.attempts.clone() } else { Vec::new() };
        let is_due = writer.is_due();
        let saved = if is_due { 0 } else { writer.saved };
        let keep = |spill| writer.replace(Loose { windows, attempts }, spill, is_due);
        self.uplink.keep_sketches(sketches, saved, keep);
    }
}

#[cfg(test)]
mod tests;
