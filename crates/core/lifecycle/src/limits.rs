//! What a task's limits have done to it, in words for users.

use tailbound_model::{Template, counted, grouped};
use tailbound_wire::Ending;

/// The kernel's counts for one launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    /// Processes that were killed for want of memory.
    pub killed: u64,
    /// Whose lack that was.
    pub lack: Lack,
    /// Processes and threads that could not start.
    pub refused: u64,
}

/// Whose memory ran out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lack {
    /// The task needed more than its limit.
    #[default]
    Own,
    /// The task was within its limit.
    Hosts,
    /// The kernel tells only an agent that is there at the time.
    Unknown,
}

impl Reached {
    /// Takes newer counts, but only as they double: each change is an entry in the log.
    pub(crate) fn update(&mut self, newer: Self) {
        if newer.killed > 0 {
            self.lack = newer.lack;
        }
        for (held, newer) in [(&mut self.killed, newer.killed), (&mut self.refused, newer.refused)]
        {
            if newer >= held.saturating_mul(2) {
                *held = newer;
            }
        }
    }

    /// What a task that lives on, or ended in another way, has met with.
    pub(crate) fn describe(self, template: &Template) -> impl Iterator<Item = String> {
        let workers = || format!("{} or more killed", counted(self.killed, "worker"));
        let killed = (self.killed > 0).then(|| self.out_of_memory(&workers(), template));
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

    /// Says whose lack of memory got the task, or part of it, `killed`.
    pub(crate) fn out_of_memory(self, killed: &str, template: &Template) -> String {
        let limit = template.memory;
        match self.lack {
            Lack::Unknown => format!(
                "out of memory: {killed} while its agent was down, at its limit of {limit} or for its host's lack"
            ),
            Lack::Hosts => {
                format!("its host ran out of memory: {killed} within its own limit of {limit}")
            }
            Lack::Own => format!("out of memory: {killed} at its limit of {limit}; raise `memory`"),
        }
    }

    /// The end of a batch task that lost a process for want of memory. Only its own lack costs a retry.
    pub(crate) fn verdict(self, template: &Template) -> Ending {
        let verdict = if self.lack == Lack::Own { Ending::Failed } else { Ending::Evicted };
        verdict(self.out_of_memory("killed", template))
    }
}
