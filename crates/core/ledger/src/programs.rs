//! What is known of programs, kept under what they run and not under a job's name.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{Footprint, Words};

/// About 10 MB. The one that was learned from longest ago makes way.
const MAX_PROGRAMS: usize = 10_000;

/// One program's entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Known {
    words: Words,
    footprint: Footprint,
}

/// Footprints by command, with the commands that are most like a new one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<Known>>", into = "Vec<Arc<Known>>")]
pub struct Programs {
    /// Each with its place in `order`.
    known: OrdMap<u64, (u64, Arc<Known>)>,
    /// From the least to the most recently learned from.
    order: OrdMap<u64, u64>,
    /// Each word of each program, with that program's place in `order`.
    by_word: OrdSet<(u32, u64)>,
}

/// Another command's footprint, and how that command differs.
#[derive(Clone, Copy, Debug)]
pub struct Relative<'a> {
    /// What it was measured to do.
    pub footprint: &'a Footprint,
    /// Whether only numbers differ.
    pub same_words: bool,
    /// The same for relatives that differ from each other only in numbers.
    pub outline: u32,
    /// How many numbers one of the two has and the other lacks.
    pub other_numbers: usize,
    /// How many times as much the new command does, if their numbers say how much to do.
    pub scale: f64,
}

impl Programs {
    /// Runs that are kept of commands that differ only in their numbers, and so the most relatives that
    /// are found through one word.
    pub const MAX_ALIKE: usize = 12;

    /// How many are kept.
    pub fn count(&self) -> usize {
        self.known.len()
    }

    /// The footprint of exactly this command.
    pub fn get(&self, words: &Words) -> Option<&Footprint> {
        self.known.get(&words.id()).map(|(_, known)| &known.footprint)
    }

    /// The other commands that share the most words with this one, if that is most of them.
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

    /// The places of the programs that have `word`, latest first.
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

/// Only the order of the places counts, and a snapshot numbers them anew.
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

#[cfg(test)]
mod tests {
    use tailbound_model::Template;

    use super::*;

    fn words(command: &str) -> Words {
        Words::seeded(&Template::new(command.split('|').map(String::from).collect()), 0)
    }

    /// Each command's footprint carries its position, as its `cores`.
    fn knowing(commands: &[&str]) -> Programs {
        let mut programs = Programs::default();
        for (position, command) in commands.iter().enumerate() {
            programs.learn(
                words(command),
                Footprint { cores: position as f32, ..Footprint::default() },
            );
        }
        programs
    }

    fn relatives(programs: &Programs, command: &str) -> Vec<usize> {
        programs.relatives(&words(command)).iter().map(|it| it.footprint.cores as usize).collect()
    }

    #[test]
    fn a_new_command_finds_those_that_do_the_same() {
        let programs = knowing(&[
            "sh|-c|dd if=/dev/zero of=/tmp/out-17 bs=1M count=128",
            "sh|-c|xz -6 /data/monday.tar",
            "python3|train.py|--seed|1",
            "python3|export.py|--seed|2",
            "/opt/batch.sh|load|30",
            "/opt/batch.sh|sort|45",
        ]);
        for (command, expected) in [
            ("sh|-c|dd if=/dev/zero of=/tmp/out-9f3a61 bs=1M count=64", vec![0]),
            ("bash|-c|nice xz -6 /data/friday.tar", vec![1]),
            ("python3|train.py|--seed|2", vec![2]),
            ("/opt/batch.sh|load|45", vec![4]),
            ("/opt/batch.sh|render|45", vec![4, 5]),
            ("sh|-c|make -C /src/linux bzImage modules", vec![]),
        ] {
            assert_eq!(relatives(&programs, command), expected, "{command}");
        }
    }

    #[test]
    fn a_flood_of_one_program_pushes_out_no_other_and_the_whole_is_bounded() {
        let mut programs = knowing(&["backup|--all"]);
        (0..20_000)
            .for_each(|n| programs.learn(words(&format!("resize|{n}.jpg")), Footprint::default()));
        assert_eq!(
            (programs.count(), relatives(&programs, "backup|--all|7")),
            (1 + Programs::MAX_ALIKE, vec![0])
        );
        for n in 0..11_000 {
            let name: String = n.to_string().bytes().map(|digit| (digit + 56) as char).collect();
            programs.learn(words(&name), Footprint::default());
        }
        assert_eq!(programs.count(), MAX_PROGRAMS);
        let copy: Programs = tailbound_codec::decode(&tailbound_codec::encode(&programs)).unwrap();
        assert!(copy == programs && copy.by_word.len() == programs.by_word.len());
    }
}
