//! Keeps a task's secrets out of its log.

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};

const MASK: &[u8] = b"[secret]";

/// Masks secrets in a stream, wherever the reads happen to split it.
pub struct Redactor {
    secrets: Vec<String>,
    finder: AhoCorasick,
    /// The end of the stream so far, which may turn out to begin a secret.
    held: Vec<u8>,
}

impl Redactor {
    pub fn new<'a>(secrets: impl Iterator<Item = &'a str>) -> Self {
        // A secret read from a file often ends in a newline that the program trims.
        let secrets: Vec<String> =
            secrets.map(str::trim).filter(|secret| !secret.is_empty()).map(Into::into).collect();
        // The default kind takes hundreds of bytes of memory for each byte of a secret.
        let finder = AhoCorasick::builder()
            .kind(Some(AhoCorasickKind::ContiguousNFA))
            .match_kind(MatchKind::LeftmostLongest)
            .build(&secrets);
        Self { secrets, finder: finder.expect("secrets are short"), held: Vec::new() }
    }

    /// Takes more of the stream, and returns as much as is safe to show.
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.held.extend_from_slice(bytes);
        let longest = self.secrets.iter().map(String::len).max().unwrap_or(0);
        let begins_secret = |start: &usize| {
            let tail = &self.held[*start..];
            let mut secrets = self.secrets.iter().map(String::as_bytes);
            secrets.any(|secret| secret.len() > tail.len() && secret.starts_with(tail))
        };
        let mut starts = self.held.len().saturating_sub(longest)..self.held.len();
        self.release(starts.find(begins_secret).unwrap_or(self.held.len()))
    }

    /// Returns what was held back, once the stream has ended.
    pub fn finish(&mut self) -> Vec<u8> {
        self.release(self.held.len())
    }

    fn release(&mut self, until: usize) -> Vec<u8> {
        let (mut shown, mut done) = (Vec::with_capacity(until), 0);
        for found in self.finder.find_iter(&self.held).take_while(|found| found.start() < until) {
            shown.extend_from_slice(&self.held[done..found.start()]);
            shown.extend_from_slice(MASK);
            done = found.end();
        }
        let until = until.max(done);
        shown.extend_from_slice(&self.held[done..until]);
        self.held.drain(..until);
        shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_masked_wherever_the_stream_is_split() {
        let text = b"a hunter2 b hunter2-long c abab d hunt";
        for size in 1..=text.len() {
            let mut redactor = Redactor::new(["hunter2\n", "hunter2-long", "abab", ""].into_iter());
            let mut shown: Vec<u8> =
                text.chunks(size).flat_map(|part| redactor.feed(part)).collect();
            shown.extend(redactor.finish());
            assert_eq!(shown, b"a [secret] b [secret] c [secret] d hunt", "{size}");
        }
    }

    #[test]
    fn a_finished_line_is_not_held_back() {
        assert_eq!(Redactor::new(["hunter2"].into_iter()).feed(b"ready\n"), b"ready\n");
        assert_eq!(Redactor::new([].into_iter()).feed(b"rea"), b"rea");
    }
}
