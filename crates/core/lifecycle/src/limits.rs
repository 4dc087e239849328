//! What a task's limits have done to it, in words for users.

use tailbound_model::{Template, counted, grouped};

/// The kernel's counts for one launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    /// Processes that were killed for want of memory.
    pub killed: u64,
    /// Processes and threads that could not start.
    pub refused: u64,
}

impl Reached {
    /// Takes newer counts, but only as they double: each change is an entry in the log.
    pub(crate) fn update(&mut self, newer: Self) {
        for (held, newer) in [(&mut self.killed, newer.killed), (&mut self.refused, newer.refused)]
        {
            if newer >= held.saturating_mul(2) {
                *held = newer;
            }
        }
    }

    /// What a task that lives on, or ended in another way, has met with.
    pub(crate) fn describe(self, template: &Template) -> impl Iterator<Item = String> {
        let killed = (self.killed > 0).then(|| {
            let (workers, limit) = (counted(self.killed, "worker"), template.memory);
            format!(
                "out of memory: {workers} or more killed at its limit of {limit}; raise `memory`"
            )
        });
        let refused = (self.refused > 0).then(|| {
            let limit = grouped(template.max_processes.into());
            let shared = match template.class.is_committed() {
                true => "",
                false => ", unless it met the host's lower limit for best-effort work",
            };
            format!("it reached its limit of {limit} processes and threads; raise `max_processes`{shared}")
        });
        killed.into_iter().chain(refused)
    }
}

/// Why a task ended that was killed for want of memory.
pub(crate) fn out_of_memory(template: &Template) -> String {
    format!("out of memory: killed at its limit of {}; raise `memory`", template.memory)
}
