//! Which tasks a host has no room for, when it has come back smaller than what is committed on it.

use tailbound_ledger::{Host, Task};
use tailbound_model::Resources;

/// Whether `task` is among those that should leave. Those with volumes stay first, then the oldest.
pub(crate) fn is_excess(host: &Host, task: &Task) -> bool {
    let capacity = host.hello.capacity;
    if host.committed.fits(capacity) {
        return false;
    }
    let staying = host.tasks.values().filter(|it| !it.leaving && !it.is_stopping());
    let mut staying = Vec::from_iter(staying);
    staying.sort_by_key(|it| (it.volume.is_none(), it.id));
    let mut kept = Resources::default();
    for other in staying {
        let fits = (kept + other.charge).fits(capacity);
        if other.id == task.id {
            return !fits;
        }
        kept = if fits { kept + other.charge } else { kept };
    }
    true
}
