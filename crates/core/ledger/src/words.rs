//! What a task runs, as a set of words.
//!
//! No list of shells, interpreters and wrappers could be complete, so none is parsed. A command is
//! like another as far as they share words, wherever those stand. Numbers are kept apart, since they
//! mostly name an input, a seed or a date, and only sometimes say how much to do.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tailbound_model::{DEFAULT_TEAM, Template};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// Of a longer command, this many words are kept from each end, where its program and its
/// arguments are. Numbers likewise.
const FROM_EACH_END: usize = 20;

/// The hashed words of an image, an environment and a command. They are stored, so what goes into
/// them can change only at the cost of what has been learned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Words {
    /// Of all the text.
    id: u64,
    /// Of all the words in their order, without the numbers.
    outline: u32,
    /// Both sorted.
    words: Vec<u32>,
    numbers: Vec<u32>,
    /// The product of the numbers that could be counts.
    amount: f64,
}

/// How alike two commands are. The greater is the more alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Likeness {
    pub(crate) same_words: bool,
    /// The words that they share, as a percentage of the words that they have on average.
    shared: usize,
}

impl Likeness {
    /// Whether one says anything about the other.
    pub(crate) fn is_kin(self) -> bool {
        self.same_words || self.shared >= 50
    }
}

fn ends(mut all: Vec<u32>) -> Vec<u32> {
    if all.len() > 2 * FROM_EACH_END {
        all.drain(FROM_EACH_END..all.len() - FROM_EACH_END);
    }
    all.sort_unstable();
    all.dedup();
    all
}

fn shared(mut ours: &[u32], mut theirs: &[u32]) -> usize {
    let mut count = 0;
    while let ([a, our_rest @ ..], [b, their_rest @ ..]) = (ours, theirs) {
        (ours, theirs, count) = match a.cmp(b) {
            Ordering::Less => (our_rest, theirs, count),
            Ordering::Greater => (ours, their_rest, count),
            Ordering::Equal => (our_rest, their_rest, count + 1),
        };
    }
    count
}

impl Words {
    /// The words of what `job` runs. Secrets are left out. No two teams have a word in common, so
    /// none learns from another's runs, or can mislead it.
    pub fn of(job: &crate::Job) -> Self {
        let team = job.name().team();
        let seed = if team == DEFAULT_TEAM { 0 } else { xxh3_64_with_seed(team.as_bytes(), 0) };
        Self::seeded(&job.spec().template, seed)
    }

    pub(crate) fn seeded(template: &Template, seed: u64) -> Self {
        let env = template.env.iter().flat_map(|(name, value)| [name, value]);
        let (mut id, mut outline, mut last_word) = (Xxh3::with_seed(seed), seed, seed);
        let (mut words, mut numbers, mut amount) = (Vec::new(), Vec::new(), 1.0);
        for text in template.image.iter().chain(&template.command).chain(env) {
            id.update(text.as_bytes());
            id.update(&[0]);
            for token in text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()) {
                let has_digit = token.bytes().any(|byte| byte.is_ascii_digit());
                let is_hex = token.bytes().all(|byte| byte.is_ascii_hexdigit());
                // Of `bzip2` and `part17` the letters are a word, and the whole is a number.
                let letters = token.split(|c: char| c.is_ascii_digit()).next().unwrap_or_default();
                if !(letters.is_empty() || has_digit && is_hex) {
                    last_word = xxh3_64_with_seed(letters.as_bytes(), seed);
                    outline = xxh3_64_with_seed(letters.as_bytes(), outline);
                    words.push(last_word as u32);
                }
                if has_digit {
                    numbers.push(xxh3_64_with_seed(token.as_bytes(), last_word) as u32);
                }
                if has_digit && numbers.len() <= FROM_EACH_END {
                    amount *= f64::from(token.parse().unwrap_or(1_u32).max(1));
                }
            }
        }
        // A command of one word would otherwise have that word as its outline.
        let outline = !outline as u32;
        Self { id: id.digest(), outline, words: ends(words), numbers: ends(numbers), amount }
    }

    pub(crate) fn id(&self) -> u64 {
        self.id
    }

    /// The same for commands that differ only in their numbers.
    pub fn outline(&self) -> u32 {
        self.outline
    }

    /// What it can be found under.
    pub(crate) fn names(&self) -> impl Iterator<Item = u32> {
        self.words.iter().copied().chain([self.outline])
    }

    pub(crate) fn likeness(&self, other: &Self) -> Likeness {
        let all = (self.words.len() + other.words.len()).max(1);
        let shared = 200 * shared(&self.words, &other.words) / all;
        Likeness { same_words: self.outline == other.outline, shared }
    }

    /// How many times as much as `other` this does, if their numbers say how much to do.
    pub(crate) fn scale(&self, other: &Self) -> f64 {
        self.amount / other.amount
    }

    pub(crate) fn other_numbers(&self, other: &Self) -> usize {
        self.numbers.len() + other.numbers.len() - 2 * shared(&self.numbers, &other.numbers)
    }
}
