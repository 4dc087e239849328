//! Everything that the commands print.
//!
//! Log lines, labels and reasons are written by users, so all text is made harmless here, on its
//! way out. The only control codes that reach a terminal are our own styles.

mod live;
mod table;
mod text;
pub mod words;

use std::{
    io::{self, Write},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

pub use live::Live;
use serde::Serialize;
pub use table::Table;
pub use text::{BAD, BOLD, DIM, GOOD, Text, WARN};

static HAS_SAID: AtomicBool = AtomicBool::new(false);
static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Prints a result on standard output.
pub fn say(text: impl Into<Text>) {
    write_out(&text.into().render());
}

/// Prints progress, advice or an error on standard error.
pub fn note(text: impl Into<Text>) {
    // There is nowhere left to report a failure to.
    let _ = writeln!(anstream::stderr().lock(), "{}", text.into().render());
}

/// Tells of a likely mistake that does not stop the command.
pub fn warn(text: String) {
    note(Text::styled(WARN, "warning: ").then(text));
}

/// Prints JSON for people and programs.
pub fn say_json(value: &impl Serialize) {
    write_out(&text::harmless_json(
        &serde_json::to_string_pretty(value).expect("keys are strings"),
    ));
}

/// Prints JSON on one line, as part of a stream.
pub fn say_json_line(value: &impl Serialize) {
    write_out(&text::harmless_json(&serde_json::to_string(value).expect("keys are strings")));
}

fn write_out(line: &str) {
    HAS_SAID.store(true, Ordering::Relaxed);
    if let Err(error) = writeln!(anstream::stdout().lock(), "{line}") {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Whether anything has gone to standard output.
pub fn has_said() -> bool {
    HAS_SAID.load(Ordering::Relaxed)
}

/// Whether there is no point in printing more.
pub fn is_closed() -> bool {
    OUTPUT_ERROR.get().is_some()
}

/// Why output was lost, unless it was only that its reader had seen enough.
pub fn lost_output() -> Option<&'static io::Error> {
    OUTPUT_ERROR.get().filter(|error| error.kind() != io::ErrorKind::BrokenPipe)
}
