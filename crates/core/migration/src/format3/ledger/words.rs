use std::cmp::Ordering;

use crate::format3::model::Template;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};
const FROM_EACH_END: usize = 20;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Words {
    id: u64,
    outline: u32,
    words: Vec<u32>,
    numbers: Vec<u32>,
    amount: f64,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Likeness {
    pub(crate) same_words: bool,
    shared: usize,
}

impl Likeness {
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
    pub fn of(template: &Template) -> Self {
        let env = template.env.iter().flat_map(|(name, value)| [name, value]);
        let (mut id, mut outline, mut last_word) = (Xxh3::new(), 0, 0);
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
                    last_word = xxh3_64_with_seed(letters.as_bytes(), 0);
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

    pub(crate) fn outline(&self) -> u32 {
        self.outline
    }
    pub(crate) fn names(&self) -> impl Iterator<Item = u32> {
        self.words.iter().copied().chain([self.outline])
    }

    pub(crate) fn likeness(&self, other: &Self) -> Likeness {
        let all = (self.words.len() + other.words.len()).max(1);
        let shared = 200 * shared(&self.words, &other.words) / all;
        Likeness { same_words: self.outline == other.outline, shared }
    }
    pub(crate) fn scale(&self, other: &Self) -> f64 {
        self.amount / other.amount
    }

    pub(crate) fn other_numbers(&self, other: &Self) -> usize {
        self.numbers.len() + other.numbers.len() - 2 * shared(&self.numbers, &other.numbers)
    }
}
