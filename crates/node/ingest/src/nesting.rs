//! Finding SERVER spans inside other SERVER spans, as where two layers of a framework each record one.

use std::{collections::HashMap, time::Duration};

use tailbound_requests::Span;

use crate::decode::RawSpan;

/// The most spans that lie between an inner SERVER span and the outer.
const MAX_DEPTH: usize = 16;
/// At least this many outer spans that are still to come are remembered.
const REMEMBERED: usize = 3584;
/// An inner span counts by itself once spans have ended this long after it, and its outer one has not.
const PATIENCE: Duration = Duration::from_secs(10);
/// An outer span that lasts this much longer than an inner one which has counted is not hidden by it.
const MUCH_LONGER: Duration = Duration::from_millis(50);

/// Spans that differ in time by no more than this may stand for each other.
const ALIKE: Duration = Duration::from_millis(1);

/// A span's flags say whether its parent is in another process, and whether that is known.
const REMOTE: u32 = 0x200;
const KNOWN: u32 = 0x100;

#[derive(Clone, Copy, Debug)]
struct Link {
    id: u64,
    /// 0 if it has none in this process.
    parent: u64,
    /// Whether it stands for a request, counted or excluded, and is not just part of one.
    is_request: bool,
}

/// One export's spans and their parents.
#[derive(Debug, Default)]
pub(crate) struct Family {
    links: Vec<Link>,
    /// The SERVER spans that count: each one's place, its link and whether its parent is surely local.
    served: Vec<(usize, Link, bool)>,
}

impl Family {
    /// Takes a SERVER or INTERNAL span, and its `place` if it is a SERVER span that counts.
    pub fn add(&mut self, span: &RawSpan<'_>, is_request: bool, place: Option<usize>) {
        if span.id == 0 {
            return;
        }
        let has_parent = span.parent != 0 && span.flags & REMOTE == 0;
        let parent = if has_parent { span.parent ^ span.trace } else { 0 };
        let link = Link { id: span.id ^ span.trace, parent, is_request };
        self.links.push(link);
        self.served.extend(place.map(|place| (place, link, span.flags & KNOWN != 0)));
    }

    fn find(&self, id: u64) -> Option<Link> {
        self.links.binary_search_by_key(&id, |link| link.id).ok().map(|at| self.links[at])
    }

    /// Follows the parents from the span `id` outwards.
    fn climb(&self, mut id: u64) -> Above {
        for _ in 0..MAX_DEPTH {
            match self.find(id) {
                _ if id == 0 => break,
                Some(outer) if outer.is_request => return Above::Request(id),
                Some(outer) => id = outer.parent,
                None => return Above::Missing(id),
            }
        }
        Above::Nothing
    }

    /// Leaves one of each request in `spans`. Once a task is known to nest its spans, an inner one
    /// waits for the outer, whose time and status decide.
    pub fn drop_nested(mut self, spans: &mut Vec<Span>, awaited: &mut Awaited) {
        if awaited.is_empty() && self.served.iter().all(|(_, link, _)| link.parent == 0) {
            return;
        }
        self.links.sort_unstable_by_key(|link| link.id);
        let (mut counted, mut freed) = (HashMap::new(), Vec::new());
        for link in &self.links {
            let Some(inner) = awaited.take(link.id) else { continue };
            match self.climb(link.id) {
                Above::Request(outer) => {
                    awaited.nests = true;
                    counted.extend(inner.has_counted.then_some((outer, inner.span)));
                }
                Above::Missing(id) => freed.extend(awaited.add(id, inner)),
                Above::Nothing => freed.extend(inner.uncounted()),
            }
        }
        let mut dropped = Vec::new();
        for &(place, link, is_local) in &self.served {
            let span = spans[place];
            let is_told = counted.get(&link.id).is_some_and(|inner| {
                span.duration < inner.duration + MUCH_LONGER
                    && (inner.has_failed() || !span.has_failed())
            });
            let stays = match self.climb(link.parent) {
                Above::Request(outer) if outer != link.id => {
                    awaited.nests = true;
                    false
                }
                Above::Missing(id) if is_local || awaited.nests => {
                    // A parent that may be in another process may never come.
                    let has_counted =
                        is_told || !is_local || !awaited.nests || awaited.has_outlasted(id);
                    freed.extend(awaited.add(id, Inner { span, has_counted }));
                    has_counted && !is_told
                }
                _ => !is_told,
            };
            let is_again = counted.get(&link.id).filter(|_| !is_told);
            let stays = stays && (is_again.is_some() || !awaited.has_stood_in_for(&span));
            awaited.surplus.extend(is_again.filter(|_| awaited.surplus.len() < REMEMBERED));
            dropped.extend((!stays).then_some(place));
        }
        let latest = spans.iter().map(|span| span.end_unix_nanos).max().unwrap_or(0);
        let (mut places, mut dropped) = (0.., dropped.into_iter().peekable());
        spans.retain(|_| places.next().and_then(|place| dropped.next_if_eq(&place)).is_none());
        spans.extend(freed);
        awaited.give_up(latest, spans);
    }
}

/// What a span lies in.
enum Above {
    Request(u64),
    /// A span that is not in this export.
    Missing(u64),
    Nothing,
}

/// A SERVER span whose parent has not been exported yet.
#[derive(Clone, Copy, Debug)]
struct Inner {
    span: Span,
    has_counted: bool,
}

impl Inner {
    fn uncounted(self) -> Option<Span> {
        (!self.has_counted).then_some(self.span)
    }
}

/// One task's inner spans, by the parents that are still to come.
#[derive(Debug, Default)]
pub(crate) struct Awaited {
    /// The newer and the older.
    inner: [HashMap<u64, Inner>; 2],
    /// Whether any SERVER span of the task has lain in another.
    nests: bool,
    /// The end of the latest span when they were last searched for those that have waited too long.
    searched: u64,
    /// Inner spans that have counted, though their outer ones then had to.
    surplus: Vec<Span>,
}

impl Awaited {
    fn is_empty(&self) -> bool {
        self.inner.iter().all(HashMap::is_empty) && self.surplus.is_empty()
    }

    /// Whether one that counted too many can take the place of `span`, which is no worse.
    fn has_stood_in_for(&mut self, span: &Span) -> bool {
        let is_like = |it: &mut Span| {
            it.has_failed() == span.has_failed() && span.duration <= it.duration + ALIKE
        };
        self.surplus.pop_if(is_like).is_some()
    }

    /// Returns the spans that must now count, as there is no room for them to wait.
    fn add(&mut self, id: u64, inner: Inner) -> Vec<Span> {
        let mut displaced = Vec::from_iter(self.take(id));
        if self.inner[0].len() >= REMEMBERED {
            self.inner.swap(0, 1);
            displaced.extend(self.inner[0].drain().map(|(_, inner)| inner));
        }
        self.inner[0].insert(id, inner);
        displaced.into_iter().filter_map(Inner::uncounted).collect()
    }

    fn take(&mut self, id: u64) -> Option<Inner> {
        self.inner.iter_mut().filter(|all| !all.is_empty()).find_map(|all| all.remove(&id))
    }

    /// Whether an earlier span has waited for the same parent, which is then no request but, say, a
    /// connection or the program's whole run.
    fn has_outlasted(&self, id: u64) -> bool {
        self.inner.iter().any(|all| all.contains_key(&id))
    }

    /// Adds those to `spans` that have waited too long, now that one has ended at `latest`.
    fn give_up(&mut self, latest: u64, spans: &mut Vec<Span>) {
        let patience = PATIENCE.as_nanos() as u64;
        if latest.abs_diff(self.searched) < patience / 10 {
            return;
        }
        self.searched = latest;
        for inner in self.inner.iter_mut().flat_map(HashMap::values_mut) {
            if latest.saturating_sub(inner.span.end_unix_nanos) > patience {
                spans.extend(inner.uncounted());
                inner.has_counted = true;
            }
        }
    }
}
