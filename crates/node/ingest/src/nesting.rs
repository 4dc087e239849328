//! Finding SERVER spans inside other SERVER spans, as where two layers of a framework each record one.

use std::collections::HashSet;

use crate::decode::RawSpan;

/// The most spans that lie between an inner SERVER span and the outer.
const MAX_DEPTH: usize = 16;
/// At least this many outer spans that are still to come are remembered.
const REMEMBERED: usize = 3584;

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

    /// The places of the spans whose requests are counted by other spans. Where an inner span is
    /// exported before the outer one, the inner one counts.
    pub fn nested(mut self, awaited: &mut Awaited) -> Vec<usize> {
        if self.served.iter().any(|(_, link, _)| link.parent != 0) {
            self.links.sort_unstable_by_key(|link| link.id);
        }
        let find =
            |id| self.links.binary_search_by_key(&id, |link| link.id).ok().map(|at| self.links[at]);
        let is_nested = |&&(_, link, is_local): &&(usize, Link, bool)| {
            let mut parent = link.parent;
            for _ in 0..MAX_DEPTH {
                if parent == 0 || parent == link.id {
                    break;
                }
                match find(parent) {
                    Some(outer) if outer.is_request => return true,
                    Some(outer) => parent = outer.parent,
                    None => {
                        is_local.then(|| awaited.add(parent));
                        break;
                    }
                }
            }
            awaited.take(link.id)
        };
        self.served.iter().filter(is_nested).map(|(place, ..)| *place).collect()
    }
}

/// The parents that one task's counted spans have named, and that have not been exported yet.
#[derive(Debug, Default)]
pub(crate) struct Awaited([HashSet<u64>; 2]);

impl Awaited {
    fn add(&mut self, id: u64) {
        if self.0[0].len() >= REMEMBERED {
            self.0 = [HashSet::new(), std::mem::take(&mut self.0[0])];
        }
        self.0[0].insert(id);
    }

    fn take(&mut self, id: u64) -> bool {
        self.0.iter_mut().any(|ids| !ids.is_empty() && ids.remove(&id))
    }
}
