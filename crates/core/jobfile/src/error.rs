//! What is wrong with a job, and where.

use std::{fmt, ops::Range};

/// The most of a user's text that an error repeats.
const QUOTED_CHARS: usize = 60;

/// A job that cannot be accepted as written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The field at fault, such as `ready.interval`; empty if it is the file as a whole.
    pub field: String,
    /// The cause and the fix.
    pub message: String,
    /// Where the fault is written. A missing field is nowhere.
    pub location: Option<Box<Location>>,
    span: Option<Range<usize>>,
}

/// A place in a job file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// From 1.
    pub line: usize,
    /// From 1, in characters.
    pub column: usize,
    /// How many characters of the line are at fault.
    pub width: usize,
    /// The whole line.
    pub text: String,
}

impl Error {
    pub(crate) fn new(field: &str, span: Option<Range<usize>>, message: impl Into<String>) -> Self {
        let field = field.chars().take(QUOTED_CHARS).flat_map(char::escape_debug).collect();
        // It may repeat a user's text, which must not drive a terminal.
        let shown =
            |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.into() };
        Self { field, message: message.into().chars().map(shown).collect(), location: None, span }
    }

    pub(crate) fn locate(mut self, source: &str) -> Self {
        self.location = self.span.take().map(|span| Box::new(Location::new(source, span)));
        self
    }
}

impl Location {
    pub(crate) fn new(source: &str, span: Range<usize>) -> Self {
        let start = source.floor_char_boundary(span.start);
        let line_start = source[..start].rfind('\n').map_or(0, |newline| newline + 1);
        let line_end = source[start..].find('\n').map_or(source.len(), |length| start + length);
        let end = source.floor_char_boundary(span.end).clamp(start, line_end);
        Self {
            line: source[..start].matches('\n').count() + 1,
            column: source[line_start..start].chars().count() + 1,
            width: source[start..end].chars().count().max(1),
            text: source[line_start..line_end].to_owned(),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(location) = &self.location {
            write!(f, "line {}: ", location.line)?;
        }
        if !self.field.is_empty() {
            write!(f, "`{}`: ", self.field)?;
        }
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

/// A user's text as an error repeats it: in quotes, shortened, with control codes escaped.
pub(crate) fn quoted(text: &str) -> String {
    match text.char_indices().nth(QUOTED_CHARS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
