use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Footprint, Words};
const MAX_PROGRAMS: usize = 10_000;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Known {
    words: Words,
    footprint: Footprint,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<Known>>", into = "Vec<Arc<Known>>")]
pub struct Programs {
    known: OrdMap<u64, (u64, Arc<Known>)>,
    order: OrdMap<u64, u64>,
    by_word: OrdSet<(u32, u64)>,
}
#[derive(Clone, Copy, Debug)]
pub struct Relative<'a> {
    pub footprint: &'a Footprint,
    pub same_words: bool,
    pub outline: u32,
    pub other_numbers: usize,
    pub scale: f64,
}

impl Programs {
    pub const MAX_ALIKE: usize = 12;
    pub fn count(&self) -> usize {
        self.known.len()
    }
    pub fn get(&self, words: &Words) -> Option<&Footprint> {
        self.known.get(&words.id()).map(|(_, known)| &known.footprint)
    }
    pub fn relatives(&self, words: &Words) -> Vec<Relative<'_>> {
        let mut places: Vec<u64> =
            words.names().flat_map(|word| self.with_word(word).take(Self::MAX_ALIKE)).collect();
        places.sort_unstable();
        places.dedup();
        let others = places.iter().map(|place| self.order[place]).filter(|id| *id != words.id());
        let others = others.map(|id| &*self.known[&id].1);
        let others: Vec<_> = others.map(|known| (words.likeness(&known.words), known)).collect();
        let most = others.iter().map(|(likeness, _)| *likeness).max().unwrap_or_default();
        let nearest = others.into_iter().filter(|(likeness, _)| *likeness == most && most.is_kin());
        let relatives = nearest.map(|(likeness, known)| Relative {
            footprint: &known.footprint,
            same_words: likeness.same_words,
            outline: known.words.outline(),
            other_numbers: words.other_numbers(&known.words),
            scale: words.scale(&known.words),
        });
        relatives.collect()
    }
    fn with_word(&self, word: u32) -> impl Iterator<Item = u64> {
        self.by_word.range((word, 0)..=(word, u64::MAX)).rev().map(|(_, place)| *place)
    }

    pub(crate) fn learn(&mut self, words: Words, footprint: Footprint) {
        self.remove(words.id());
        let oldest_alike = self.with_word(words.outline()).nth(Self::MAX_ALIKE - 1);
        let oldest = self.order.get_min().filter(|_| self.known.len() >= MAX_PROGRAMS);
        if let Some(place) = oldest_alike.or(oldest.map(|(place, _)| *place)) {
            self.remove(self.order[&place]);
        }
        self.add(Arc::new(Known { words, footprint }));
    }

    fn add(&mut self, known: Arc<Known>) {
        let place = self.order.get_max().map_or(0, |(place, _)| place + 1);
        self.order.insert(place, known.words.id());
        self.by_word.extend(known.words.names().map(|word| (word, place)));
        self.known.insert(known.words.id(), (place, known));
    }

    fn remove(&mut self, id: u64) {
        let Some((place, known)) = self.known.remove(&id) else { return };
        self.order.remove(&place);
        for word in known.words.names() {
            self.by_word.remove(&(word, place));
        }
    }

    fn in_order(&self) -> impl Iterator<Item = &Arc<Known>> {
        self.order.values().map(|id| &self.known[id].1)
    }
}
impl PartialEq for Programs {
    fn eq(&self, other: &Self) -> bool {
        self.in_order().eq(other.in_order())
    }
}

impl From<Vec<Arc<Known>>> for Programs {
    fn from(all: Vec<Arc<Known>>) -> Self {
        let mut programs = Self::default();
        all.into_iter().for_each(|known| programs.add(known));
        programs
    }
}

impl From<Programs> for Vec<Arc<Known>> {
    fn from(programs: Programs) -> Self {
        programs.in_order().cloned().collect()
    }
}
