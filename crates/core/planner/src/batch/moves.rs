//! What every move of a running best-effort task has in common.

use std::time::Duration;

use rand::rngs::SmallRng;
use tailbound_ledger::{Afterwards, Change, HostId, Job, Task};

use super::room::Room;
use crate::{Survey, placement::eligible_hosts};

/// Measurements must have caught up with a move before its hosts take part in another.
const SETTLING: Duration = Duration::from_secs(3);
/// Destinations compared for one task.
const SAMPLE: usize = 64;

/// One patrol's moves. Each host takes part in one at most.
#[derive(Default)]
pub(super) struct Moves {
    pub changes: Vec<Change>,
    busy: Vec<HostId>,
}

impl Moves {
    /// Evicts `task` towards `to`, and the `swap` task there, with its own reason, the other way.
    pub fn start(
        &mut self,
        task: &Task,
        to: HostId,
        reason: String,
        swap: Option<(&Task, String)>,
    ) {
        let evict = |task: &Task, to, reason| Change::StopTask {
            task: task.reference(),
            afterwards: Afterwards::Requeue(Some(to)),
            reason,
        };
        self.changes.push(evict(task, to, reason));
        self.changes.extend(swap.map(|(other, reason)| evict(other, task.host, reason)));
        self.busy.extend([task.host, to]);
    }
}

/// A sample of the other hosts that `task` may go to in this patrol.
pub(super) fn destinations<'a>(
    survey: &Survey<'a>,
    task: &Task,
    job: &'a Job,
    moves: &Moves,
    rng: &mut SmallRng,
) -> Vec<Room<'a>> {
    if moves.busy.contains(&task.host) {
        return Vec::new();
    }
    let hosts = eligible_hosts(survey.ledger, &job.spec().require, rng).filter(|host| {
        host.id != task.host
            && !moves.busy.contains(&host.id)
            && survey.suits(host, job).and_then(|()| survey.port_room(host, job, None)).is_ok()
    });
    hosts.take(SAMPLE).map(|host| Room::measure(survey, host)).collect()
}

/// Doubles a wait for each move after a task's first, so that wrong guesses cannot keep it from finishing.
pub(super) fn backed_off(wait: Duration, task: &Task) -> Duration {
    wait * 2_u32.pow(task.moves.saturating_sub(1).min(9).into())
}

/// Whether the host's digest describes the best-effort jobs that it has now.
pub(super) fn is_settled(survey: &Survey, room: &Room) -> bool {
    let mut tasks = room.host.tasks.values().filter(|task| !task.class.is_committed());
    let mut listed = room.view.iter().flat_map(|view| &view.allowances);
    tasks.all(|task| !task.is_stopping() && survey.since(task.assigned) >= SETTLING)
        && listed.all(|listed| room.host.tasks.values().any(|task| task.job == listed.job))
}
