//! A command that runs inside a task, for `tailbound exec`.
//!
//! Every step names offsets or totals, so repeating one does nothing.

use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, TaskId};

/// One step of a session, from any server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecQuery {
    /// The job for which the caller was authorized.
    pub job: JobKey,
    /// Known only to the caller and the host.
    pub session: u128,
    /// What to do.
    pub step: ExecStep,
}

/// What a caller wants of its session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum ExecStep {
    /// Starts `command` in `task`, with a `terminal` or else with pipes.
    Start { task: TaskId, command: Vec<String>, terminal: Option<Terminal> },
    /// Gives it input.
    Write(ExecInput),
    /// Waits a while for output from these offsets on. All before them has arrived.
    Read { stdout: u64, stderr: u64 },
}

/// The caller's terminal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terminal {
    /// The value of `TERM`.
    pub term: String,
    /// Its height.
    pub rows: u16,
    /// Its width.
    pub columns: u16,
}

/// What the caller has typed or piped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecInput {
    /// The offset of the first of `bytes`.
    pub from: u64,
    /// For standard input.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// Whether the input ends after them.
    pub ends: bool,
    /// The terminal's present size.
    pub terminal: Option<Terminal>,
    /// How many times the command should have had SIGINT by now.
    pub interrupts: u32,
    /// Whether to kill it.
    pub kill: bool,
}

/// The answer to any step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecProgress {
    /// The bytes of input that the host has taken.
    pub taken: u64,
    /// For a read.
    #[serde(with = "serde_bytes")]
    pub stdout: Vec<u8>,
    /// The same.
    #[serde(with = "serde_bytes")]
    pub stderr: Vec<u8>,
    /// Comes with the last of the output.
    pub exit_code: Option<u8>,
}
