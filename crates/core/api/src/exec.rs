//! Commands that run inside a task.

use tailbound_model::{HostName, TaskId};

/// The most input that one request carries.
pub const MAX_EXEC_INPUT_BYTES: usize = 64 << 10;

inputs! {
    /// The body of `POST /v1/jobs/NAME/exec`.
    pub struct NewExec {
        /// The program and its arguments. No shell is involved.
        pub command: Vec<String>,
        /// The task to run it in. By default the first that is ready, or else that runs.
        pub task: Option<TaskId>,
        /// Gives the command a terminal, whose output all comes as `stdout`.
        pub terminal: Option<Terminal>,
    }

    /// The caller's terminal.
    pub struct Terminal {
        /// The value of `TERM`.
        pub term: String,
        /// Its height.
        pub rows: u16,
        /// Its width.
        pub columns: u16,
    }

    /// The body of `POST /v1/jobs/NAME/exec/input`. Repeating one changes nothing.
    #[derive(Default)]
    pub struct ExecInput {
        /// From the answer that started the command.
        pub session: String,
        /// The bytes of input that came before `stdin`.
        #[serde(default)]
        pub offset: u64,
        /// Up to 64 KiB, in base64.
        #[serde(default, with = "in_base64")]
        #[schemars(with = "String")]
        pub stdin: Vec<u8>,
        /// Whether the input ends after that.
        #[serde(default)]
        pub end: bool,
        /// The terminal's new size.
        pub terminal: Option<Terminal>,
        /// How many times in all the command should have had SIGINT.
        #[serde(default)]
        pub interrupts: u32,
        /// Kills the command, and discards its output.
        #[serde(default)]
        pub kill: bool,
    }

    /// The body of `POST /v1/jobs/NAME/exec/output`, which waits up to 2 s for news.
    pub struct ExecRead {
        /// From the answer that started the command.
        pub session: String,
        /// The bytes of standard output that the caller has had.
        #[serde(default)]
        pub stdout_offset: u64,
        /// The same of standard error.
        #[serde(default)]
        pub stderr_offset: u64,
    }
}

bodies! {
    /// A command that has been started.
    pub struct Exec {
        /// Names it in later requests. It is killed after 30 s without one.
        pub session: String,
        /// The task that it runs in.
        pub task: TaskId,
        /// That task's host.
        pub host: HostName,
    }

    /// The answer to input.
    pub struct ExecTaken {
        /// The bytes of input that the host has taken in all. Send the rest again.
        pub offset: u64,
    }

    /// What a command has printed.
    pub struct ExecOutput {
        /// In base64.
        #[serde(with = "in_base64")]
        #[schemars(with = "String")]
        pub stdout: Vec<u8>,
        /// In base64.
        #[serde(with = "in_base64")]
        #[schemars(with = "String")]
        pub stderr: Vec<u8>,
        /// Comes with the last of the output. A signal gives 128 plus its number.
        pub exit_code: Option<u8>,
    }
}

mod in_base64 {
    use base64::{Engine, engine::general_purpose::STANDARD};
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        let text = String::from_iter(String::deserialize(deserializer)?.split_whitespace());
        STANDARD.decode(text).map_err(|_| D::Error::custom("expected base64"))
    }
}
