//! What a reader is told of a task's log.

use std::{fs, io, path::Path};

use tailbound_hierarchy::LogChunk;
use tailbound_model::TaskId;

use crate::{
    folder::{Folder, numbered, sync_or_warn},
    keeper,
};

/// Reads as [`super::read`] does. The reader's next offset is good after a power cut too, and an ended
/// task's log closes with the note that the disk had no room for.
pub fn answer(
    folder: &Folder,
    task: TaskId,
    (known, from): (Option<u16>, Option<u64>),
    limit: u64,
) -> io::Result<LogChunk> {
    let logs = folder.logs(task);
    // The others were mended as the agent started.
    if !folder.task(task).exists() {
        super::mend(&logs);
    }
    let log = id_of(&logs);
    // The reader's log was lost with its disk, and this one may have outgrown it.
    let from = from.map(|from| if known.is_some() && known != log { 0 } else { from });
    let mut chunk = LogChunk { log, ..super::read(&logs, from, limit)? };
    let lost = keeper::lost_output(&folder.last_bookmark(task));
    if lost > 0 {
        let (note, written) = (super::note_of(lost), chunk.end);
        chunk.end += note.len() as u64;
        chunk.from = chunk.from.max(from.unwrap_or(0).min(chunk.end));
        if let Some(told) = (chunk.from + chunk.bytes.len() as u64).checked_sub(written) {
            let room = limit as usize - chunk.bytes.len();
            chunk.bytes.extend(note.bytes().skip(told as usize).take(room));
        }
    } else if !chunk.bytes.is_empty() && folder.record(task).exists() {
        persist(folder, task);
    }
    // Such an offset is of a log that was lost with its disk.
    if from > Some(chunk.end) { answer(folder, task, (None, Some(0)), limit) } else { Ok(chunk) }
}

/// A log gets its id when it is first read. A link is made in one step, and needs no block.
fn id_of(logs: &Path) -> Option<u16> {
    let link = logs.join("id");
    if std::os::unix::fs::symlink(rand::random::<u16>().to_string(), &link).is_ok() {
        sync_or_warn(logs);
    }
    fs::read_link(link).ok()?.to_str()?.parse().ok()
}

/// After a power cut the log goes on from what reached the disk, or begins anew if the task's record
/// did not. Either would give other bytes the offsets that a reader has passed.
fn persist(folder: &Folder, task: TaskId) {
    let logs = folder.logs(task);
    let segments = numbered(&logs).into_iter().map(|start| logs.join(start.to_string()));
    let segments = segments.flat_map(|segment| [super::nuls::list_of(&segment), segment]);
    let others = [folder.record(task), folder.task(task), folder.tasks(), folder.all_logs()];
    for path in segments.chain(others).chain([logs.clone()]) {
        // The log of a task on a failing disk is wanted all the more.
        sync_or_warn(&path);
    }
}
