//! How explanations name neighbours, so that other teams' names can be taken out of them.
//!
//! In a shared cell a text writes a neighbour as `TEAM/NAME`, even one of the default team, whose bare
//! name could not be told from a word. Operators read the whole text, and a team reads it through
//! [`Ledger::as_told_to`].

use std::{borrow::Cow, collections::BTreeSet};

use tailbound_model::{DEFAULT_TEAM, JobId, JobKey};

use crate::{HostId, Ledger};

/// Stands for a name that the reader may not know.
pub const ANOTHER_TEAMS_JOB: &str = "(another team's job)";

/// What follows this in a task's failure is the program from the task's own `command`.
const BEFORE_A_PROGRAM: &str = "cannot start ";

impl Ledger {
    /// The name of `job`, for a text about some other job.
    pub fn mention<'a>(&self, job: &'a JobKey) -> Cow<'a, str> {
        match self.is_shared() && job.team() == DEFAULT_TEAM {
            true => format!("{DEFAULT_TEAM}/{job}").into(),
            false => job.as_str().into(),
        }
    }

    /// A text that `host` wrote, with its services named as [`Self::mention`] names them.
    pub(crate) fn with_mentions(&self, host: HostId, text: &str) -> String {
        if !self.is_shared() {
            return text.into();
        }
        let services = self.host(host).tasks.values().filter(|task| task.class.is_committed());
        let names = Vec::from_iter(services.map(|task| self.jobs[&task.job].name()));
        replace_words(text, |_, word| {
            names.iter().find(|name| name.as_str() == word).map(|name| self.mention(name))
        })
    }

    /// The jobs that the services of `team` name in `calls` or `depends_on`, as [`Self::mention`] names them.
    pub fn named_by(&self, team: &str) -> BTreeSet<String> {
        let own = self.tended_from(JobId(0)).filter(|job| job.name().team() == team);
        let named = own.flat_map(|job| {
            let names = job.spec().template.calling.calls.iter().chain(&job.spec().depends_on);
            names.map(|name| self.mention(&job.name().resolve(name)).into_owned())
        });
        named.collect()
    }

    /// `text` without the names of jobs that are not of `team`, but for those that it `knows`.
    pub fn as_told_to(&self, team: &str, knows: impl Fn(&str) -> bool, text: &str) -> String {
        replace_words(text, |before, word| {
            let (owner, name) = word.split_once('/')?;
            let is_foreign = owner != team && !name.contains('/') && self.has_had_team(owner);
            (is_foreign && !before.ends_with(BEFORE_A_PROGRAM) && !knows(word))
                .then_some(ANOTHER_TEAMS_JOB.into())
        })
    }
}

/// A word is made of the characters of a key, and a full stop after it is no part of it. `replace` is
/// given the text before the word, and the word.
fn replace_words<'a>(text: &str, replace: impl Fn(&str, &str) -> Option<Cow<'a, str>>) -> String {
    let ends_word = |it: char| !it.is_ascii_alphanumeric() && !"-_./".contains(it);
    text.split_inclusive(ends_word).fold(String::with_capacity(text.len()), |told, piece| {
        let word = piece.trim_end_matches(ends_word).trim_end_matches('.');
        let replaced = replace(&told, word);
        told + replaced.as_deref().unwrap_or(word) + &piece[word.len()..]
    })
}
