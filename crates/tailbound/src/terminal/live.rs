//! A block of lines that is redrawn in place.

use std::io::{self, IsTerminal};

use super::{Text, write_out};

/// Draws below whatever was printed before, and changes no mode that a crash could leave set.
pub struct Live {
    drawn: usize,
}

impl Live {
    /// Gives nothing if standard output is not a terminal that can move its cursor.
    pub fn open() -> Option<Self> {
        let is_dumb = std::env::var_os("TERM").is_none_or(|name| name == "dumb");
        (io::stdout().is_terminal() && !is_dumb).then_some(Self { drawn: 0 })
    }

    /// The columns and rows that can be drawn on without wrapping or scrolling.
    pub fn size() -> (usize, usize) {
        match rustix::termios::tcgetwinsize(io::stdout()) {
            Ok(size) if size.ws_col > 0 && size.ws_row > 0 => {
                (usize::from(size.ws_col) - 1, usize::from(size.ws_row) - 1)
            }
            _ => (79, 23),
        }
    }

    /// Replaces the last drawing.
    pub fn draw(&mut self, lines: Vec<Text>) {
        let (columns, rows) = Self::size();
        let up = if self.drawn > 0 { format!("\x1b[{}A", self.drawn) } else { String::new() };
        // Not through `write_out`, which under NO_COLOR would strip these codes too.
        let control = |codes: &str| drop(io::Write::write_all(&mut io::stdout(), codes.as_bytes()));
        control(&up);
        self.drawn = lines.len().min(rows);
        for line in lines.into_iter().take(rows) {
            control("\r\x1b[K");
            write_out(&line.one_line(columns).render());
        }
        control("\x1b[J");
    }
}
