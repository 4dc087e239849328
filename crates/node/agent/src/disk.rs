//! Keeps best-effort tasks from filling the disk that committed tasks also work on.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use rustix::fs::{FileType, Stat};
use tailbound_model::{JobId, Memory, TaskId, counted};

use crate::{litter::Piece, tree};

/// Each margin is this share of the disk, or the amount below if that is less.
const SHARE: u64 = 20;
/// Best-effort output may not take this last part of what a full disk has left.
const DIRE_PART: u64 = 8;
/// A task that holds less than this part of what a job may be blamed for is a bystander.
const TRIFLING_PART: u64 = 64;

/// What a disk can run out of.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
enum Unit {
    Bytes,
    Files,
}

impl Unit {
    /// With less free than this, best-effort tasks that hold much are ended.
    fn reserve(self) -> u64 {
        match self {
            Self::Bytes => 4 << 30,
            Self::Files => 100_000,
        }
    }

    /// With less free than this the disk is full, and the host takes no new task.
    fn least_free(self) -> u64 {
        self.reserve() / 16
    }

    /// Ending a job that holds less would not help.
    fn least_blamed(self) -> u64 {
        self.reserve() / 64
    }

    fn of(self, file: &Stat) -> u64 {
        match self {
            Self::Bytes => file.st_blocks as u64 * 512,
            Self::Files => 1,
        }
    }

    fn text(self, amount: u64) -> String {
        match self {
            Self::Bytes => Memory(amount).to_string(),
            Self::Files => counted(amount, "file"),
        }
    }
}

/// A disk that is nearly full.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Shortage {
    device: u64,
    unit: Unit,
    free: u64,
    total: u64,
}

/// Where one best-effort task keeps what its end would free.
pub struct Holder {
    pub task: TaskId,
    pub job: JobId,
    pub folders: Vec<PathBuf>,
    pub processes: Vec<u32>,
}

/// A task that must end for room.
pub struct Culprit {
    pub task: TaskId,
    pub reason: String,
    /// Whether the disk would have its reserve without what best-effort tasks of this job hold.
    pub is_to_blame: bool,
}

/// What a disk had free at some moment.
pub struct Growth(Option<[Shortage; 2]>);

impl Growth {
    pub fn from_now(path: &Path) -> Self {
        Self(Shortage::stocks(path))
    }

    /// The bytes that the disk has lost since, if it has lost enough bytes or files to blame a job for.
    pub fn notable(&self, path: &Path) -> Option<u64> {
        let (then, now) = (self.0?, Shortage::stocks(path)?);
        let lost = [0, 1].map(|at| then[at].free.saturating_sub(now[at].free));
        let is_notable = |(it, lost): (&Shortage, u64)| lost > it.margin(it.unit.least_blamed());
        now.iter().zip(lost).any(is_notable).then_some(lost[0])
    }
}

impl Shortage {
    /// What the disk that holds `path` is short of, if anything.
    pub fn at(path: &Path) -> Option<Self> {
        let short = Self::stocks(path)?.into_iter().filter(|it| it.lack() > 0);
        let worst = short.max_by_key(Self::is_full)?;
        Some(Self { device: rustix::fs::stat(path).ok()?.st_dev, ..worst })
    }

    /// Whether the disk that holds `path` is full, or a little more would make it so.
    pub fn looms_at(path: &Path) -> bool {
        let least = |it: &Self| it.margin(it.unit.least_free()) + it.margin(it.unit.least_blamed());
        Self::stocks(path).is_some_and(|stocks| stocks.iter().any(|it| it.free < least(it)))
    }

    /// Whether the disk that holds `path` has only the bytes left that are kept for committed tasks' output.
    pub fn is_dire_at(path: &Path) -> bool {
        Self::stocks(path).is_some_and(|[bytes, _]| {
            bytes.free < bytes.margin(bytes.unit.least_free()) / DIRE_PART
        })
    }

    fn stocks(path: &Path) -> Option<[Self; 2]> {
        let disk = rustix::fs::statvfs(path).ok()?;
        let stocks = [
            (Unit::Bytes, disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize),
            (Unit::Files, disk.f_favail, disk.f_files),
        ];
        Some(stocks.map(|(unit, free, total)| Self { device: 0, unit, free, total }))
    }

    /// Why the host can take no new task, if the disk is that full.
    pub fn obstacle(&self) -> Option<String> {
        let left = self.unit.text(self.free);
        self.is_full().then(|| format!("the host's disk is full, with room for {left}"))
    }

    /// Whether that many bytes of logs are worth deleting.
    pub fn is_eased_by(&self, bytes: u64) -> bool {
        self.unit == Unit::Bytes && bytes >= self.margin(self.unit.least_blamed())
    }

    /// Whether a task that has ended can have had no real part in this, given the bytes that it
    /// wrote anywhere. This may take long if it has many files.
    pub fn spares(&self, holder: &Holder, written: u64) -> bool {
        let little = self.margin(self.unit.least_blamed());
        (self.unit == Unit::Files || written < little) && self.held_by(holder) < little
    }

    /// Whether the disk would have its reserve without what these have gained `since` then. What was
    /// written to an older file is left out, since the kernel counts that against its writer.
    pub fn is_due_to<'a>(&self, pieces: impl Iterator<Item = &'a Piece>, since: i64) -> bool {
        let amounts = pieces.map(|piece| match (self.unit, piece.made >= since) {
            (Unit::Files, is_new) => is_new.into(),
            (Unit::Bytes, true) => piece.bytes,
            (Unit::Bytes, false) if piece.changed >= since => piece.unfilled,
            (Unit::Bytes, false) => 0,
        });
        amounts.sum::<u64>() >= self.lack()
    }

    /// The tasks that must end: the largest of the job that holds the most,
    /// until the disk has its reserve again. Jobs that each hold little count as one, which is not to
    /// blame and loses its newest tasks, so that the oldest finish. What `leaving` holds counts as free.
    /// This may take long.
    ///
    /// `look` gives the shortage afresh, since files are written and deleted while they are measured.
    pub fn culprits(
        &self,
        holders: &[Holder],
        leaving: &[Holder],
        look: impl FnOnce() -> Option<Self>,
    ) -> Vec<Culprit> {
        let freed = leaving.iter().map(|holder| self.held_by(holder)).sum();
        let mut jobs = BTreeMap::<JobId, Vec<(u64, TaskId)>>::new();
        for holder in holders {
            jobs.entry(holder.job).or_default().push((self.held_by(holder), holder.task));
        }
        let sum = |tasks: &[(u64, TaskId)]| tasks.iter().map(|it| it.0).sum::<u64>();
        let large = jobs.values().filter(|it| sum(it) >= self.margin(self.unit.least_blamed()));
        let worst = large.max_by_key(|it| sum(it)).cloned();
        let (is_one_job, whose) =
            (worst.is_some(), worst.as_ref().map_or("all best-effort work", |_| "its job"));
        let mut tasks = worst.unwrap_or_else(|| jobs.into_values().flatten().collect());
        let total = sum(&tasks);
        tasks.sort_unstable();
        if !is_one_job {
            let trifle = self.margin(self.unit.least_blamed() / TRIFLING_PART);
            tasks.sort_unstable_by_key(|&(held, task)| (held >= trifle, task));
        }
        let Some(latest) = look() else { return Vec::new() };
        let lack_now = if latest.unit == self.unit { latest.lack() } else { self.lack() };
        let mut lack = self.lack().min(lack_now).saturating_sub(freed);
        let is_to_blame = is_one_job && total >= self.lack().max(lack_now);
        let (mut culprits, mut remaining) = (Vec::new(), total);
        while let Some((held, task)) = tasks.pop()
            && lack > 0
            && remaining >= self.margin(self.unit.least_blamed())
        {
            (lack, remaining) = (lack.saturating_sub(held), remaining - held);
            let [held, total, free] = [held, total, self.free].map(|it| self.unit.text(it));
            let reason = format!(
                "it held {held}, and {whose} {total}, when the host's disk had room for {free}"
            );
            culprits.push(Culprit { task, reason, is_to_blame });
        }
        culprits
    }

    fn margin(&self, most: u64) -> u64 {
        most.min(self.total / SHARE)
    }

    fn lack(&self) -> u64 {
        self.margin(self.unit.reserve()).saturating_sub(self.free)
    }

    pub fn is_full(&self) -> bool {
        self.free < self.margin(self.unit.least_free())
    }

    /// In its folders, and in files that it keeps open or mapped after deleting them.
    fn held_by(&self, holder: &Holder) -> u64 {
        let (mut held, mut seen) = (0, BTreeSet::new());
        let mut count = |file: &Stat| {
            let is_new = file.st_nlink == 1 || seen.insert(file.st_ino);
            if file.st_dev == self.device && is_new {
                held += self.unit.of(file);
            }
        };
        holder.folders.iter().for_each(|folder| tree::survey(folder, &mut count));
        let lists = holder.processes.iter().flat_map(|pid| {
            ["fd", "map_files"].map(|list| fs::read_dir(format!("/proc/{pid}/{list}")))
        });
        let open = lists.flatten().flatten().flatten();
        let files = open.filter_map(|link| rustix::fs::stat(link.path()).ok());
        let is_plain = |file: &Stat| FileType::from_raw_mode(file.st_mode) == FileType::RegularFile;
        files.filter(|file| file.st_nlink == 0 && is_plain(file)).for_each(|file| count(&file));
        held
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::FallocateFlags;

    use super::*;

    const MIB: u64 = 1 << 20;

    struct Disk(tempfile::TempDir);

    impl Disk {
        /// It lacks 5 MiB of its reserve, and blames no job that holds less.
        fn full(&self) -> Shortage {
            let device = rustix::fs::stat(self.0.path()).unwrap().st_dev;
            Shortage { device, unit: Unit::Bytes, free: 0, total: 100 * MIB }
        }

        fn holder(&self, task: u64, job: u64, bytes: u64) -> (Holder, fs::File) {
            let folder = self.0.path().join(task.to_string());
            fs::create_dir_all(folder.join("deep")).unwrap();
            let file = fs::File::create(folder.join("deep/file")).unwrap();
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes).unwrap();
            let (task, job) = (TaskId(task), JobId(job));
            (Holder { task, job, folders: vec![folder], processes: Vec::new() }, file)
        }

        fn blamed(&self, holders: &[Holder], leaving: &[Holder]) -> Vec<u64> {
            self.full()
                .culprits(holders, leaving, || Some(self.full()))
                .into_iter()
                .map(|it| it.task.0)
                .collect()
        }
    }

    #[test]
    fn only_a_task_that_really_holds_much_is_blamed() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let ((sparse, file), (large, _)) = (disk.holder(1, 1, 1), disk.holder(2, 2, 6 * MIB));
        file.set_len(1 << 30).unwrap();
        std::os::unix::fs::symlink(&large.folders[0], sparse.folders[0].join("link")).unwrap();
        let holders = [sparse, large];
        assert_eq!(disk.blamed(&holders[..1], &[]), [0; 0]);
        assert_eq!(disk.blamed(&holders, &[]), [2]);
        assert_eq!(disk.blamed(&holders, &[disk.holder(3, 3, 5 * MIB).0]), [0; 0]);
        let spared = |holder, written| disk.full().spares(holder, written);
        assert!(
            spared(&holders[0], MIB) && !spared(&holders[0], 9 * MIB) && !spared(&holders[1], 0)
        );
    }

    #[test]
    fn a_job_is_not_to_blame_for_a_disk_that_would_be_short_without_it() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let holders = [disk.holder(1, 1, 80 * MIB).0];
        // Its reserve is 400 MiB.
        let with = |free: u64| Shortage { free: free * MIB, total: 8000 * MIB, ..disk.full() };
        let is_to_blame =
            |first, then| with(first).culprits(&holders, &[], || Some(with(then)))[0].is_to_blame;
        assert!(is_to_blame(330, 330));
        assert!(!is_to_blame(250, 250) && !is_to_blame(330, 250));
    }

    #[test]
    fn many_small_tasks_count_together_and_only_enough_of_them_end() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let small = (1..=6).map(|task| disk.holder(task, 1, 2 * MIB).0);
        let holders: Vec<_> = small.chain([disk.holder(7, 2, 4 * MIB).0]).collect();
        assert_eq!(disk.blamed(&holders, &[]), [6, 5, 4]);
    }

    #[test]
    fn many_small_jobs_count_together_and_none_is_to_blame() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let holders = Vec::from_iter((1..=6).map(|task| disk.holder(task, task, 2 * MIB).0));
        let culprits = disk.full().culprits(&holders, &[], || Some(disk.full()));
        let culprits = Vec::from_iter(culprits.iter().map(|it| (it.task.0, it.is_to_blame)));
        assert_eq!(culprits, [(6, false), (5, false), (4, false)]);
    }

    #[test]
    fn small_jobs_lose_their_newest_tasks_but_no_bystander() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let holders = [(1, 4 * MIB), (2, 3 * MIB), (3, 2 * MIB), (4, 1)];
        let holders = holders.map(|(task, bytes)| disk.holder(task, task, bytes).0);
        assert_eq!(disk.blamed(&holders, &[]), [3, 2]);
    }

    #[test]
    fn room_that_is_freed_during_the_survey_costs_no_task() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let holders = [1, 2, 3].map(|task| disk.holder(task, 1, 3 * MIB).0);
        let ended = |latest| disk.full().culprits(&holders, &[], || latest).len();
        let eased = Shortage { free: 4 * MIB, ..disk.full() };
        assert_eq!([Some(disk.full()), Some(eased), None].map(ended), [2, 1, 0]);
    }

    #[test]
    fn a_deleted_file_counts_while_it_is_open() {
        let disk = Disk(tempfile::tempdir().unwrap());
        let (mut holder, file) = disk.holder(1, 1, 6 * MIB);
        fs::remove_file(holder.folders[0].join("deep/file")).unwrap();
        let mut reader = std::process::Command::new("sleep").arg("60").stdin(file).spawn().unwrap();
        holder.processes.push(reader.id());
        let blamed = disk.blamed(&[holder], &[]);
        reader.kill().and_then(|()| reader.wait()).unwrap();
        assert_eq!(blamed, [1]);
    }
}
