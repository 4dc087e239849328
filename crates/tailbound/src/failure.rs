//! How a command fails, and the exit code that tells a script.

use std::process::ExitCode;

use tailbound_client::{Error, api};

use crate::terminal::{self, BAD, Text};

const LOCAL_FAULT: &str = "local";
const UNAVAILABLE: &str = "unavailable";
/// The code of a wait that reached its `--timeout`.
pub const TIMEOUT: &str = "timeout";

/// The exit codes besides 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Refused = 1,
    BadInput = 2,
    Unknown = 3,
    /// The write was committed, but the rollout or run that it started failed, or no relay stored a revocation.
    Failed = 4,
    /// The command was carried out, but its output could not be written.
    OutputLost = 5,
}

#[derive(Debug)]
pub struct Failure {
    pub exit: Exit,
    /// As the API gives errors, for `--json`.
    pub error: Box<api::Error>,
}

pub type Outcome<T = ()> = Result<T, Failure>;

impl Failure {
    pub fn new(exit: Exit, code: &str, message: impl Into<String>) -> Self {
        let (code, message) = (code.to_owned(), message.into());
        let error = api::Error { code, message, field: None, reasons: Vec::new(), would_fit: None };
        Self { exit, error: Box::new(error) }
    }

    /// The first of the failures, if there is any, with the messages of all.
    pub fn of_all(failures: Vec<Self>) -> Outcome {
        let merged = failures.into_iter().reduce(|mut first, next| {
            first.error.message += &format!("\n\n{}", next.error.message);
            first
        });
        merged.map_or(Ok(()), Err)
    }

    pub fn bad_input(message: impl Into<String>) -> Self {
        Self::new(Exit::BadInput, "bad_input", message)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid(message) => Self::bad_input(message),
            Error::Rejected { status: 401 | 403 | 409 | 412, error } => {
                Self { exit: Exit::Refused, error }
            }
            Error::Rejected { error, .. } => Self { exit: Exit::BadInput, error },
            Error::Unavailable(message) => Self::new(Exit::Refused, UNAVAILABLE, message),
            Error::Unknown { key, cause } => {
                let advice = format!(
                    "It may yet take effect. To settle it, repeat the command with --key {key}"
                );
                Self::new(Exit::Unknown, "unknown", format!("{cause}\n{advice}"))
            }
        }
    }
}

/// A fault of this machine, such as a node that will not start, or else a backup that is no good.
impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        if error.is::<tailbound_server::BadBackup>() {
            return Self::bad_input(format!("{error:#}"));
        }
        Self::new(Exit::Refused, LOCAL_FAULT, format!("{error:#}"))
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        anyhow::Error::from(error).into()
    }
}

/// Reports a command's failure, if any, and gives its exit code.
pub fn conclude(outcome: Outcome, json: bool) -> ExitCode {
    let lost = terminal::lost_output().map(|cause| {
        Failure::new(Exit::OutputLost, "output", format!("cannot write the output: {cause}"))
    });
    let Some(Failure { exit, error }) = outcome.err().or(lost) else { return ExitCode::SUCCESS };
    let label = match exit {
        Exit::Refused if error.code == LOCAL_FAULT => "error",
        Exit::Refused if error.code == UNAVAILABLE => UNAVAILABLE,
        Exit::Refused => "refused",
        Exit::BadInput | Exit::OutputLost => "error",
        Exit::Unknown if error.code == TIMEOUT => "stopped waiting",
        Exit::Unknown => "outcome unknown",
        Exit::Failed => "failed",
    };
    let repeats_label = error.message.to_lowercase().starts_with(label);
    let label = if repeats_label { String::new() } else { format!("{label}: ") };
    terminal::note(Text::styled(BAD, label).then(&error.message));
    // A second document after the command's own would break its reader.
    if json && !terminal::has_said() {
        terminal::say_json(&api::ErrorBody { error: *error });
    }
    ExitCode::from(exit as u8)
}
