//! Starts a standby in the room of a task of its job that has ended, before the servers know of that.

use std::collections::BTreeMap;

use tailbound_model::{JobId, TaskId};
use tailbound_wire::{Desired, Ending};

use crate::task::Task;

/// Gives each job's free room to its standbys, the lowest id first, as the ledger will.
///
/// A task that the servers list to run stands for one room, until they pass it on. A standby that has
/// come and gone in the meantime leaves that room free again.
pub fn pass_room_on(tasks: &mut BTreeMap<TaskId, Task>) {
    let mut free = BTreeMap::<JobId, i32>::new();
    for task in tasks.values().filter(|task| task.listed) {
        let passes = task.memo.verdict.as_ref().is_some_and(Ending::passes_room_on);
        let change = match (task.memo.assignment.desired, task.has_ended() && passes) {
            (Desired::Run, true) => 1,
            (Desired::Standby | Desired::Recalled, false) if !task.lacks_room => -1,
            _ => continue,
        };
        *free.entry(task.memo.assignment.job).or_default() += change;
    }
    for task in tasks.values_mut().filter(|task| task.lacks_room && task.is_wanted()) {
        let assignment = &task.memo.assignment;
        match (assignment.desired, free.get_mut(&assignment.job)) {
            (Desired::Standby, Some(rooms @ 1..)) => *rooms -= 1,
            (Desired::Run, _) => {}
            _ => continue,
        }
        task.lacks_room = false;
    }
}

/// The standbys to launch ahead, so that each running task has one that needs only to run its command.
pub fn next_in_line(tasks: &BTreeMap<TaskId, Task>) -> Vec<TaskId> {
    let mut running = BTreeMap::<JobId, i32>::new();
    for task in tasks.values().filter(|task| task.is_running()) {
        *running.entry(task.memo.assignment.job).or_default() += 1;
    }
    let waiting = tasks.iter().filter(|(_, task)| task.lacks_room && task.is_wanted());
    let next = waiting.filter_map(|(id, task)| {
        *running.get_mut(&task.memo.assignment.job).filter(|left| **left > 0)? -= 1;
        Some(*id)
    });
    next.collect()
}
