//! A task's `record` file, in which one agent leaves it to the next.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tailbound_lifecycle::{Memo, Ports};
use tailbound_model::{Secret, TaskId};

use crate::folder::{self, Folder};

/// Leads the file. The fields after it are numbered, so adding one does not change it.
const FORMAT: u8 = 4;

/// It is stored before each launch, so no process is ever without one.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub memo: Memo,
    /// Chosen at the first launch, and kept across restarts.
    pub ports: Option<Ports>,
    /// Names the task to the span receiver.
    pub token: Secret,
    /// The number of the sum to which this launch's CPU time is added. See [`crate::spent::Spent::sum`].
    #[serde(default)]
    pub sum: u32,
}

impl Record {
    /// Every task's record. A task without one is killed, so one that cannot be read is an error.
    pub fn load_all(folder: &Folder) -> anyhow::Result<BTreeMap<TaskId, Self>> {
        let mut records = BTreeMap::new();
        let tasks = folder::try_numbered(&folder.tasks())
            .with_context(|| format!("cannot adopt the tasks in {}", folder.tasks().display()))?;
        for task in tasks.into_iter().map(TaskId) {
            let path = folder.record(task);
            let record = Self::load(&path)
                .with_context(|| format!("cannot adopt the task of {}", path.display()))?;
            records.extend(record.map(|record| (task, record)));
        }
        Ok(records)
    }

    /// The record, unless it was never written or a power cut has damaged it.
    pub fn load(path: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let record = match bytes.first() {
            Some(&FORMAT) => tailbound_codec::decode(&bytes[1..]).ok(),
            Some(&later) if later > FORMAT => {
                return Err(io::Error::other(format!(
                    "a later release wrote it in format {later}, and this one reads up to \
                     {FORMAT}; run that release, or end its tasks with its `agent-teardown`"
                )));
            }
            _ => match tailbound_migration::agent::task_record(&bytes) {
                Err(error @ tailbound_migration::Error::Convert(..)) => {
                    return Err(io::Error::other(error));
                }
                record => record.ok(),
            },
        };
        Ok(record)
    }

    /// Leaves the secret files out. No agent launches a task before it has heard them again.
    pub fn store(&mut self, path: &Path) -> io::Result<()> {
        let secret_files = std::mem::take(&mut self.memo.assignment.secret_files);
        let bytes = tailbound_codec::append(self, vec![FORMAT]);
        self.memo.assignment.secret_files = secret_files;
        folder::replace(path, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::Setup;

    /// Written by an agent of version 0.1.0. A task that is not recognised is started a second time.
    #[test]
    fn a_record_and_a_setup_of_format_1_are_read_whole() {
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
        let Record { memo, ports, .. } = Record::load(&stored.join("record")).unwrap().unwrap();
        let job = r#"
            name = "web"
            command = ["tailbound", "lab", "service"]
            promise = "p99 under 500 ms at 10 rps"
            ready = { http = "/ready" }
            ports = { admin = 0 }
            env = { MODE = "live" }
            secrets = { WORD = "word" }"#;
        assert_eq!(memo.assignment.template, tailbound_jobfile::from_toml(job).unwrap().template);
        assert_eq!(memo.assignment.secrets["WORD"].expose(), "hunter22");
        assert_eq!((memo.attempt, memo.ready, memo.verdict), (1, true, None));
        assert_eq!(ports.unwrap().main, 26950);

        let setup: Setup = folder::load(&stored.join("setup")).unwrap();
        assert!(setup.cluster.starts_with("-----BEGIN") && setup.otlp_port >= 20_000);
    }

    #[test]
    fn records_of_format_2_are_read_whole() {
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-2");
        let load = |name| Record::load(&stored.join(name)).unwrap().unwrap();
        let Record { memo, ports, .. } = load("record");
        let job = r#"
            name = "db"
            command = ["/bin/sh", "-c", 'echo precious > "$VOLUME_DATA/rows"; exec sleep 999']
            volumes = ["data", "spool"]
            cpu = 0.1
            memory = "64MiB"
            ports = { admin = 0 }
            secrets = { WORD = "word" }"#;
        assert_eq!(memo.assignment.template, tailbound_jobfile::from_toml(job).unwrap().template);
        assert_eq!(memo.assignment.secrets["WORD"].expose(), "hunter22");
        let volume = memo.assignment.volume.unwrap();
        assert!(volume.must_exist && volume.id.to_string() == "db.0.1799324649351");
        assert_eq!((memo.attempt, memo.ready, memo.verdict), (1, true, None));
        assert_eq!(ports.unwrap(), Ports { main: 21188, named: [("admin".into(), 26048)].into() });

        let memo = load("record-stopping").memo;
        assert_eq!((memo.verdict, memo.asked), (Some(tailbound_wire::Ending::Stopped), None));
        assert_eq!(memo.assignment.timeout.unwrap().as_secs(), 3600);
    }

    #[test]
    fn a_record_of_format_3_is_read_whole() {
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-3/record");
        let Record { memo, ports, .. } = Record::load(&stored).unwrap().unwrap();
        let job = r#"
            name = "web"
            command = ["/bin/sleep", "999"]
            promise = "p99 under 500 ms at 10 rps""#;
        assert_eq!(memo.assignment.template, tailbound_jobfile::from_toml(job).unwrap().template);
        assert_eq!(ports.unwrap().main, 22888);
    }

    #[test]
    fn a_folder_that_cannot_be_listed_does_not_pass_for_one_with_no_tasks() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::at(scratch.path().into());
        fs::create_dir(folder.private()).unwrap();
        std::os::unix::fs::symlink(folder.tasks(), folder.tasks()).unwrap();
        assert!(Record::load_all(&folder).is_err());
    }

    #[test]
    fn a_record_of_a_later_format_is_an_error_and_a_damaged_one_is_no_record() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::at(scratch.path().into());
        fs::create_dir_all(folder.task(TaskId(1))).unwrap();
        assert!(Record::load_all(&folder).unwrap().is_empty());
        for damaged in [&[][..], &[0; 4096], &[FORMAT]] {
            fs::write(folder.record(TaskId(1)), damaged).unwrap();
            assert!(Record::load_all(&folder).unwrap().is_empty());
        }
        fs::write(folder.record(TaskId(1)), [FORMAT + 1, 7, 7]).unwrap();
        let error = Record::load_all(&folder).err().unwrap();
        assert!(format!("{error:#}").contains("a later release wrote it"), "{error:#}");
    }
}
