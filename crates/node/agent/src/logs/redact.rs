//! Keeps a task's secrets out of its log, and out of the reasons for which it did not start.

use std::{
    cell::RefCell,
    rc::{Rc, Weak},
};

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use serde::{Deserialize, Serialize};
use tailbound_model::Secret;

const MASK: &[u8] = b"[secret]";
/// So much of each secret is in the search table, which takes about 18 bytes for each of those.
const HEAD_BYTES: usize = 64;

/// Bytes that may begin a secret, named by their place among the secrets so that they can be written down.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Held {
    secret: usize,
    start: usize,
    length: usize,
}

/// One set of secrets. The tasks that have the same set share it.
struct Secrets {
    texts: Vec<String>,
    heads: AhoCorasick,
}

impl Secrets {
    fn shared(texts: Vec<String>) -> Rc<Self> {
        thread_local!(static IN_USE: RefCell<Vec<Weak<Secrets>>> = RefCell::default());
        IN_USE.with_borrow_mut(|in_use| {
            in_use.retain(|it| it.strong_count() > 0);
            let known = in_use.iter().filter_map(Weak::upgrade).find(|it| it.texts == texts);
            known.unwrap_or_else(|| {
                let new = Rc::new(Self::new(texts));
                in_use.push(Rc::downgrade(&new));
                new
            })
        })
    }

    fn new(texts: Vec<String>) -> Self {
        let heads = texts.iter().map(|text| &text.as_bytes()[..text.len().min(HEAD_BYTES)]);
        // The default kind takes hundreds of bytes of memory for each byte of a secret.
        let heads = AhoCorasick::builder().kind(Some(AhoCorasickKind::ContiguousNFA)).build(heads);
        Self { heads: heads.expect("heads are short"), texts }
    }

    /// The start and the end of every secret in `bytes`.
    fn find(&self, bytes: &[u8]) -> impl Iterator<Item = (usize, usize)> {
        self.heads.find_overlapping_iter(bytes).filter_map(|head| {
            let (start, text) = (head.start(), self.texts[head.pattern().as_usize()].as_bytes());
            bytes[start..].starts_with(text).then_some((start, start + text.len()))
        })
    }
}

/// Each secret, and the form that it has between quotes if that is another, as in runc's errors.
pub fn with_quoted<'a>(secrets: impl Iterator<Item = &'a Secret>) -> Vec<Secret> {
    let forms = secrets.flat_map(|secret| {
        let (plain, quoted) = (secret.expose().trim(), format!("{:?}", secret.expose().trim()));
        let inner = Some(&quoted[1..quoted.len() - 1]).filter(|it| *it != plain);
        [Some(secret.clone()), inner.map(Secret::new)]
    });
    forms.flatten().collect()
}

/// Masks `secrets` in a text that others may read.
pub fn masked<'a>(text: &str, secrets: impl Iterator<Item = &'a Secret>) -> String {
    let mut redactor = Redactor::new(with_quoted(secrets).iter().map(Secret::expose));
    String::from_utf8_lossy(&[redactor.feed(text.as_bytes()), redactor.finish()].concat()).into()
}

/// Masks secrets in a stream, wherever the reads happen to split it.
pub struct Redactor {
    secrets: Rc<Secrets>,
    /// The end of the stream so far, which may turn out to begin a secret.
    held: Vec<u8>,
    /// Whether the stream may begin with the rest of a secret, and has yet to show that.
    torn: bool,
    /// So many of the held bytes have their mask already.
    hidden: usize,
}

impl Redactor {
    pub fn new<'a>(secrets: impl Iterator<Item = &'a str>) -> Self {
        // A secret read from a file often ends in a newline that the program trims.
        let secrets: Vec<String> =
            secrets.map(str::trim).filter(|secret| !secret.is_empty()).map(Into::into).collect();
        Self { secrets: Secrets::shared(secrets), held: Vec::new(), torn: false, hidden: 0 }
    }

    /// Goes on from the bytes that another [held](Self::held). Without that, the stream may begin anywhere.
    pub fn resume(&mut self, held: Option<Vec<u8>>) {
        (self.torn, self.held) = (held.is_none() && self.has_secrets(), held.unwrap_or_default());
    }

    fn has_secrets(&self) -> bool {
        !self.secrets.texts.is_empty()
    }

    /// What it has taken and not returned, if it knows all that came before.
    pub fn held(&self) -> Option<Held> {
        let length = Some(self.held.len()).filter(|_| !self.torn && self.hidden == 0)?;
        if length == 0 {
            return Some(Held::default());
        }
        self.secrets.texts.iter().enumerate().find_map(|(secret, text)| {
            let start = text.as_bytes().windows(length).position(|part| part == self.held)?;
            Some(Held { secret, start, length })
        })
    }

    /// The bytes that another with the same secrets held.
    pub fn bytes_of(&self, Held { secret, start, length }: Held) -> Option<Vec<u8>> {
        let secret = self.secrets.texts.get(secret).map_or(&[][..], String::as_bytes);
        Some(secret.get(start..)?.get(..length)?.to_vec())
    }

    fn rests(&self) -> impl Iterator<Item = &[u8]> {
        self.secrets.texts.iter().flat_map(|it| (1..it.len()).map(|start| &it.as_bytes()[start..]))
    }

    /// Takes more of the stream, and returns as much as is safe to show.
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.held.extend_from_slice(bytes);
        let may_go_on = |rest: &[u8]| rest.len() > self.held.len() && rest.starts_with(&self.held);
        if self.torn && self.rests().any(may_go_on) {
            return Vec::new();
        }
        let longest = self.secrets.texts.iter().map(String::len).max().unwrap_or(0);
        let begins_secret = |start: &usize| {
            let tail = &self.held[*start..];
            let mut secrets = self.secrets.texts.iter().map(String::as_bytes);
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
        let mut shown = Vec::with_capacity(until);
        if std::mem::take(&mut self.torn) {
            let rests = self.rests().filter(|rest| self.held.starts_with(rest));
            self.hidden = rests.map(<[u8]>::len).max().unwrap_or(0);
            shown.extend_from_slice(if self.hidden > 0 { MASK } else { b"" });
        }
        let found = self.secrets.find(&self.held);
        let mut found = Vec::from_iter(found.filter(|(start, _)| *start < until));
        found.sort_unstable();
        let mut done = self.hidden;
        for (start, end) in found {
            if start >= done {
                shown.extend_from_slice(&self.held[done..start]);
                shown.extend_from_slice(MASK);
            }
            done = done.max(end);
        }
        shown.extend_from_slice(&self.held[done.min(until)..until]);
        // The end of one secret may begin another, so it stays held.
        self.hidden = done.saturating_sub(until);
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
    fn secrets_that_overlap_share_one_mask() {
        let text = b"a ONE-ab-TWO b xyxyxy c ONE-ab-T d ONE-abONE-ab";
        for size in 1..=text.len() {
            let mut redactor = Redactor::new(["ONE-ab", "ab-TWO", "xyxy"].into_iter());
            let mut shown = Vec::from_iter(text.chunks(size).flat_map(|part| redactor.feed(part)));
            shown.extend(redactor.finish());
            let masked = "a [secret] b [secret] c [secret]-T d [secret][secret]";
            assert_eq!(String::from_utf8(shown).unwrap(), masked, "{size}");
        }
    }

    #[test]
    fn no_part_of_a_secret_shows_wherever_another_takes_over() {
        let (text, secrets) = (b"a HUNTER2 b 2XYZ c\n", ["HUNTER2", "2XYZ"]);
        for (cut, size) in (0..text.len()).flat_map(|cut| [(cut, 1), (cut, 3), (cut, 99)]) {
            let mut first = Redactor::new(secrets.into_iter());
            let before = first.feed(&text[..cut]);
            let [told, untold] =
                [first.held().and_then(|it| first.bytes_of(it)), None].map(|held| {
                    let mut next = Redactor::new(secrets.into_iter());
                    next.resume(held);
                    let after = text[cut..].chunks(size).flat_map(|part| next.feed(part));
                    String::from_utf8(before.iter().copied().chain(after).collect()).unwrap()
                });
            assert_eq!(told, "a [secret] b [secret] c\n", "{cut}");
            assert_eq!(untold.replace("[secret]", ""), "a  b  c\n", "{cut} {size}");
        }
    }

    #[test]
    fn a_large_secret_is_kept_once_with_a_small_table_and_only_the_whole_is_masked() {
        let secret = String::from_iter((0..12_000).map(|number| format!("{number},")));
        let [mut one, other] = [(); 2].map(|()| Redactor::new([&*secret].into_iter()));
        assert!(Rc::ptr_eq(&one.secrets, &other.secrets));
        assert!(one.secrets.heads.memory_usage() < 8 << 10);
        let shown = one.feed(format!("{} a {secret} b", &secret[..100]).as_bytes());
        assert_eq!(String::from_utf8(shown).unwrap(), format!("{} a [secret] b", &secret[..100]));
    }

    #[test]
    fn a_finished_line_is_not_held_back() {
        assert_eq!(Redactor::new(["hunter2"].into_iter()).feed(b"ready\n"), b"ready\n");
        assert_eq!(Redactor::new([].into_iter()).feed(b"rea"), b"rea");
    }
}
