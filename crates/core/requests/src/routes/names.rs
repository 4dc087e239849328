//! Names a request's route, without its ids or its query.
//!
//! A request carries only a hash of that name. The threads that read requests announce each name once.

use std::sync::{
    Mutex, PoisonError,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use crate::{Names, filter::hash};

const MAX_SEGMENTS: usize = 10;
const MAX_NAME_CHARS: usize = 160;
/// How many names may wait for the next tick, and how many are remembered as announced.
const ANNOUNCED: usize = 256;

/// Stands for a route's name. The default is that of a request whose name could not be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RouteId(u32);

/// The names that one task's requests have had.
#[derive(Debug)]
pub struct RouteNames {
    announced: [AtomicU32; ANNOUNCED],
    waiting: Mutex<Vec<(RouteId, String)>>,
}

impl Default for RouteNames {
    fn default() -> Self {
        Self { announced: [const { AtomicU32::new(0) }; ANNOUNCED], waiting: Mutex::default() }
    }
}

/// Whether a segment looks like a number, a hash, a token or an address, and unlike `v2` or `oauth2`.
fn is_id(segment: &[u8]) -> bool {
    let (mut digits, mut letters, mut has_dot) = (0, 0, false);
    for byte in segment {
        match byte {
            b'0'..=b'9' => digits += 1,
            b'@' | b'%' | b'=' => return true,
            b'.' => has_dot = true,
            _ => letters += 1,
        }
    }
    let is_token = digits > 0 && digits + letters >= 16 && !has_dot;
    digits >= 3 || segment.first().is_some_and(u8::is_ascii_digit) || is_token || letters > 64
}

/// Gives the name in pieces.
fn spell(names: &Names<'_>, mut write: impl FnMut(&[u8])) {
    let has_path = !(names.route.is_empty() && names.path.is_empty());
    if has_path && !names.method.is_empty() {
        write(names.method);
        write(b" ");
    }
    if !names.route.is_empty() {
        return write(names.route);
    }
    let text = if has_path { names.bare_path() } else { names.name };
    let text = &text[..memchr::memchr3(b'?', b'#', b';', text).unwrap_or(text.len())];
    let is_end = |byte: &u8| matches!(byte, b'/' | b' ');
    for piece in text.split_inclusive(is_end).take(MAX_SEGMENTS) {
        let (segment, end) =
            piece.split_at(piece.len() - usize::from(piece.last().is_some_and(is_end)));
        write(if is_id(segment) { b":id" } else { segment });
        write(end);
    }
}

/// Anyone who can reach a service chooses its paths, so nothing that could end a quotation, a line or
/// a label is kept.
fn printable(name: &[u8]) -> String {
    let is_plain =
        |it: char| it.is_alphanumeric() || matches!(it, ' '..='~') && !matches!(it, '"' | '\\');
    let name = String::from_utf8_lossy(&name[..name.len().min(4 * MAX_NAME_CHARS)]);
    name.chars()
        .take(MAX_NAME_CHARS)
        .map(|it| if is_plain(it) { it } else { char::REPLACEMENT_CHARACTER })
        .collect()
}

impl RouteNames {
    /// The route of a request.
    pub fn identify(&self, names: &Names<'_>) -> RouteId {
        let mut id = 0;
        spell(names, |piece| id = hash(id, piece));
        let slot = &self.announced[(id ^ id >> 16) as usize % ANNOUNCED];
        if id != 0 && slot.load(Relaxed) != id {
            let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
            // Two busy routes may share a slot, and must not crowd out the rest.
            if waiting.len() < ANNOUNCED && waiting.iter().all(|it| it.0 != RouteId(id)) {
                let mut name = Vec::new();
                spell(names, |piece| name.extend(piece));
                waiting.push((RouteId(id), printable(&name)));
                slot.store(id, Relaxed);
            }
        }
        RouteId(id)
    }

    pub(super) fn take(&self) -> Vec<(RouteId, String)> {
        std::mem::take(&mut self.waiting.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Has each name announced again when it next comes.
    pub(super) fn forget(&self) {
        self.announced.iter().for_each(|slot| slot.store(0, Relaxed));
    }
}
