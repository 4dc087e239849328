//! Styled text that cannot carry control codes.

use std::fmt::{Display, Write};

use anstyle::{AnsiColor, Style};

pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const GOOD: Style = AnsiColor::Green.on_default();
pub const WARN: Style = AnsiColor::Yellow.on_default();
pub const BAD: Style = AnsiColor::Red.on_default().bold();

/// Pieces of text, each with its style.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Text(Vec<(Style, String)>);

impl Text {
    pub fn styled(style: Style, text: impl Display) -> Self {
        Self(vec![(style, harmless(&text.to_string()))])
    }

    pub fn then(mut self, more: impl Into<Text>) -> Self {
        self.0.extend(more.into().0);
        self
    }

    /// In characters, which are columns for all but users' own text.
    pub fn width(&self) -> usize {
        self.0.iter().map(|(_, piece)| piece.chars().count()).sum()
    }

    /// Pads the text to `width`.
    pub fn padded(self, width: usize) -> Self {
        let missing = width.saturating_sub(self.width());
        self.then(" ".repeat(missing))
    }

    /// The text on one line of at most `width` characters.
    pub fn one_line(mut self, mut width: usize) -> Self {
        for (_, piece) in &mut self.0 {
            *piece = piece.replace(['\n', '\t'], " ").chars().take(width).collect();
            width -= piece.chars().count();
        }
        self
    }

    pub(super) fn render(&self) -> String {
        self.0.iter().map(|(style, piece)| format!("{style}{piece}{style:#}")).collect()
    }
}

impl<T: Display> From<T> for Text {
    fn from(text: T) -> Self {
        Self::styled(Style::new(), text)
    }
}

/// Control codes move the cursor or talk to the terminal, and direction marks reorder a line.
fn is_harmful(character: char) -> bool {
    (character.is_control() && !matches!(character, '\n' | '\t'))
        || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn harmless(text: &str) -> String {
    escape(text, |out, character| write!(out, "{}", character.escape_default()))
}

/// JSON's own escaping lets DEL and the 8-bit control codes through.
pub(super) fn harmless_json(json: &str) -> String {
    escape(json, |out, character| write!(out, "\\u{:04x}", u32::from(character)))
}

fn escape(text: &str, spell: fn(&mut String, char) -> std::fmt::Result) -> String {
    let mut out = String::with_capacity(text.len());
    for character in text.chars() {
        if is_harmful(character) {
            spell(&mut out, character).expect("a string takes any text");
        } else {
            out.push(character);
        }
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_codes_are_spelt_out() {
        let text = Text::from("a\x1b[2J\rb\u{9b}\u{202e}é\n");
        assert_eq!(text.render(), "a\\u{1b}[2J\\rb\\u{9b}\\u{202e}é\n");
    }

    #[test]
    fn escaped_json_means_the_same() {
        let value = serde_json::json!("\x1b\x7f\u{9b}\u{202e}");
        let json = harmless_json(&value.to_string());
        assert!(json.is_ascii() && !json.contains('\x7f'));
        assert_eq!(serde_json::from_str::<serde_json::Value>(&json).unwrap(), value);
    }
}
