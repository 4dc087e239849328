//! Fills in the `${NAME}` variables that `--set` gives.
//!
//! A value goes into a string that has been parsed already, so no quote or newline in it can change the
//! job. The same syntax is a shell's and the host's, so a name that is not set stays as it is.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Error,
    limits::MAX_FILE_BYTES,
    tree::{Node, Value},
};

/// What a host sets for a task, and also fills in. A final `_` matches any ending.
pub(crate) const FILLED_BY_HOSTS: &[&str] = &["PORT", "PORT_", "VOLUME_", "ADDRESS_"];
/// What it only sets.
pub(crate) const SET_BY_HOSTS: &[&str] =
    &["TAILBOUND_", "OTEL_", "HOME", "PATH", "USER", "TMPDIR", "LANG"];
const SET_BY_SHELLS: &[&str] =
    &["PWD", "OLDPWD", "PPID", "UID", "HOSTNAME", "RANDOM", "SECONDS", "IFS", "BASH_"];

/// A job's `env` as it is written, and its `secrets` with no value.
pub(crate) type Own = BTreeMap<String, String>;

pub(crate) fn is_among(names: &[&str], name: &str) -> bool {
    names.iter().any(|it| *it == name || it.ends_with('_') && name.starts_with(it))
}

/// Reads the argument of `--set`.
pub fn parse_setting(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=').map(|(name, value)| (name.trim(), value)) {
        Some(("PORT", _)) => Err("PORT is set for each task by its host; choose another name"),
        Some((name, value)) if is_name(name) => Ok((name.into(), value.into())),
        _ => Err("write NAME=VALUE, where NAME has letters, digits and '_'"),
    }
}

pub(crate) fn is_in_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn is_name(text: &str) -> bool {
    text.chars().all(is_in_name) && text.starts_with(|first: char| !first.is_ascii_digit())
}

/// The names to which a script may assign. Those stand without a `$`, as in `for day in`, but not in a
/// comment, nor beside their own use, as the key does in `HOST=${HOST}`.
fn assigned_in(text: &str) -> BTreeSet<&str> {
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let mut assigned = BTreeSet::new();
    for statement in lines.flat_map(|line| line.split([';', '&', '|'])) {
        let uses = statement.split("${").skip(1).filter_map(|it| Some(it.split_once('}')?.0));
        let used = BTreeSet::from_iter(uses);
        let rests = statement.split("${").enumerate().map(|(at, piece)| match at {
            0 => piece,
            _ => piece.trim_start_matches(is_in_name),
        });
        let words = rests.flat_map(|rest| rest.split(|it| !is_in_name(it) && it != '$'));
        assigned.extend(words.filter(|word| !used.contains(word)));
    }
    assigned
}

/// Where a `part` of `text` begins.
fn offset(part: &str, text: &str) -> usize {
    part.as_ptr().addr() - text.as_ptr().addr()
}

/// A statement's words before any comment. Quotes keep a word together.
fn words_of(statement: &str) -> impl Iterator<Item = &str> {
    let mut quote = None;
    let words = statement.split(move |it: char| {
        if quote.take_if(|open| *open == it).is_none() && matches!(it, '"' | '\'') {
            quote.get_or_insert(it);
        }
        quote.is_none() && it.is_whitespace()
    });
    words.filter(|it| !it.is_empty()).take_while(|it| !it.starts_with('#'))
}

/// Where a script first gives each name its own value, as `DAY=${DAY};` does. Before or after a command,
/// those words set nothing in the script's shell.
fn handed_on(text: &str) -> BTreeMap<&str, usize> {
    let mut places = BTreeMap::new();
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    for statement in lines.flat_map(|line| line.split([';', '&', '|'])) {
        let words = words_of(statement.trim_start().trim_start_matches(['(', '{']));
        let words = Vec::from_iter(words.skip_while(|it| matches!(*it, "then" | "else" | "do")));
        let declares = matches!(words[..], ["export" | "readonly" | "local" | "declare", ..]);
        if declares || words.iter().all(|it| it.contains('=')) {
            for (name, value) in words.iter().filter_map(|it| it.split_once('=')) {
                if value.contains(&format!("${{{name}}}")) {
                    places.entry(name).or_insert(offset(value, text) + value.len());
                }
            }
        }
    }
    places
}

/// What became of one file's variables.
#[derive(Debug, Default)]
pub struct Filled {
    /// The names that were filled in.
    pub used: BTreeSet<String>,
    /// The first use of each name that is not set, and that nothing in the task seems to set either.
    pub unset: BTreeMap<String, Error>,
    /// The first name that is written `$${NAME}` and stays so, because nothing is filled in.
    pub not_escaped: Option<String>,
    added_bytes: usize,
}

impl Filled {
    /// Fills in every text at or below `node`.
    pub(crate) fn fill(
        &mut self,
        node: &mut Node,
        values: &BTreeMap<String, String>,
        own: &Own,
    ) -> Result<(), Error> {
        match &mut node.value {
            Value::List(items) => items.iter_mut().try_for_each(|it| self.fill(it, values, own)),
            Value::Table(entries) => entries.iter_mut().try_for_each(|entry| {
                match values.keys().find(|name| entry.key.contains(&format!("${{{name}}}"))) {
                    Some(name) => Err(entry.key_error(format!(
                        "--set fills in values and not keys; write this key without ${{{name}}}"
                    ))),
                    None => self.fill(&mut entry.node, values, own),
                }
            }),
            Value::Text(text) if text.contains("${") => {
                let text = std::mem::take(text);
                node.value = Value::Text(self.fill_text(&text, node, values, own)?);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn fill_text(
        &mut self,
        text: &str,
        node: &Node,
        values: &BTreeMap<String, String>,
        own: &Own,
    ) -> Result<String, Error> {
        let assigned = assigned_in(text);
        let is_for_the_task = |name: &str| {
            [FILLED_BY_HOSTS, SET_BY_HOSTS, SET_BY_SHELLS].iter().any(|it| is_among(it, name))
                || !node.path.starts_with("env.")
                    && (own.contains_key(name) || assigned.contains(name))
        };
        let handed_on = handed_on(text);
        let may_be_a_script = node.path == "command" || node.path.starts_with("files.");
        let reaches_the_shell = |name: &str, at: usize| {
            let is_in_env = own.get(name).is_some_and(|it| it.contains(&format!("${{{name}}}")));
            may_be_a_script && (is_in_env || handed_on.get(name).is_some_and(|from| *from < at))
        };
        let mut pieces = text.split("${");
        let mut filled = String::from_iter(pieces.next());
        let mut is_escaped = filled.ends_with('$');
        for piece in pieces {
            let word = piece.trim_start_matches('#').split(|it| !is_in_name(it)).next();
            let (word, at) = (word.unwrap_or_default(), offset(piece, text));
            match piece.split_once('}').filter(|(name, _)| is_name(name)) {
                Some(_) if is_escaped && !values.is_empty() => filled.extend(["{", piece]),
                Some((name, _)) if is_escaped => {
                    self.not_escaped.get_or_insert_with(|| name.into());
                    filled.extend(["${", piece]);
                }
                // A shell's form, such as `${DAY:-today}`, in which the shell would find nothing set.
                None if !is_escaped
                    && values.contains_key(word)
                    && !reaches_the_shell(word, at) =>
                {
                    let mut why = format!(
                        "--set fills in {word} only where it is written ${{{word}}}; write that"
                    );
                    if may_be_a_script {
                        why += &format!(
                            ", or hand it to the shell with env = {{ {word} = \"${{{word}}}\" }}"
                        );
                    }
                    return Err(node.error(why));
                }
                Some((name, rest)) if values.contains_key(name) => {
                    self.added_bytes += values[name].len();
                    if self.added_bytes > MAX_FILE_BYTES {
                        let limit = MAX_FILE_BYTES >> 10;
                        return Err(
                            node.error(format!("the variables add over {limit} KiB to the job"))
                        );
                    }
                    filled.extend([&values[name], rest]);
                    self.used.insert(name.into());
                }
                named => {
                    if let Some((name, _)) = named.filter(|(name, _)| !is_for_the_task(name)) {
                        self.unset.entry(name.into()).or_insert_with(|| {
                            node.error(format!(
                                "uses ${{{name}}}, which is not set; add --set {name}=VALUE"
                            ))
                        });
                    }
                    filled.extend(["${", piece]);
                }
            }
            is_escaped = piece.ends_with('$');
        }
        Ok(filled)
    }
}
