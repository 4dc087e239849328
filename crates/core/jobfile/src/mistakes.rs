//! Finds what is valid in a job file, and yet probably not what its author meant.

use tailbound_model::{JobKey, JobSpec, Template};

use crate::{
    Error,
    error::quoted,
    fields::slips,
    variables::{FILLED_BY_HOSTS, SET_BY_HOSTS, is_among, is_in_name},
};

/// What to warn the author of.
pub fn likely_mistakes(spec: &JobSpec) -> impl Iterator<Item = Error> {
    let job = &*spec.template;
    [undeclared_call(job), unexpanded_variable(job), program_off_the_path(job)]
        .into_iter()
        .flatten()
}

/// The one of `known` that `typed` is a misspelling of. Names that differ in a number are siblings.
pub fn meant_job<'a>(
    typed: &JobKey,
    known: impl Iterator<Item = &'a JobKey>,
) -> Option<&'a JobKey> {
    let letters = |job: &JobKey| job.name().replace(|it: char| it.is_ascii_digit(), "");
    let others = known.filter(|job| job.team() == typed.team() && letters(job) != letters(typed));
    others.filter_map(|job| Some((slips(typed.name(), job.name())?, job))).min().map(|it| it.1)
}

/// In a job that has some `calls`, this is an error.
fn undeclared_call(job: &Template) -> Option<Error> {
    let command = job.command.iter().map(|word| ("command", word));
    command.chain(job.env.values().map(|value| ("env", value))).find_map(|(field, text)| {
        let (callee, _) = text.split_once("${ADDRESS_")?.1.split_once('}')?;
        let variable = format!("ADDRESS_{callee}");
        // A script may assign it, or give it a default.
        let is_plain = callee.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        let is_set = job.env.contains_key(&variable)
            || job.secrets.contains_key(&variable)
            || text.contains(&format!("{variable}="));
        (job.calling.calls.is_empty() && is_plain && !is_set).then(|| {
            let callee = quoted(&callee.to_lowercase().replace('_', "-"));
            Error::new(
                field,
                None,
                format!("uses an address that nothing sets; add calls = [{callee}]"),
            )
        })
    })
}

fn unexpanded_variable(job: &Template) -> Option<Error> {
    const SHELLS: [&str; 11] =
        ["sh", "ash", "bash", "csh", "dash", "fish", "ksh", "mksh", "pwsh", "tcsh", "zsh"];
    let is_shell = |word: &String| word.rsplit('/').next().is_some_and(|it| SHELLS.contains(&it));
    // A word with spaces may be a script that the program gives to a shell.
    let words = job.command.iter().take_while(|it| !is_shell(it));
    let in_command = words.filter(|it| !it.contains(char::is_whitespace)).find_map(|word| {
        let fix = unfilled(job, word, "run the command with sh -c")?;
        Some(Error::new("command", None, fix))
    });
    in_command.or_else(|| {
        job.env.iter().find_map(|(name, value)| {
            let fix = unfilled(job, value, &format!("set {name} in a script that sh -c runs"))?;
            Some(Error::new(&format!("env.{name}"), None, fix))
        })
    })
}

/// What to do about the first of the task's variables that `text` uses, and that its host leaves as it is.
fn unfilled(job: &Template, text: &str, by_shell: &str) -> Option<String> {
    text.split('$').skip(1).find_map(|rest| {
        let name = rest.trim_start_matches(['(', '{']).split(|it| !is_in_name(it)).next()?;
        let fix = if job.env.contains_key(name) {
            format!("not filled in; write its value, or {by_shell}")
        } else if job.secrets.contains_key(name) {
            format!("not filled in; write ${{secret.{name}}}, or {by_shell}")
        } else if is_among(SET_BY_HOSTS, name) {
            format!("not filled in; {by_shell}")
        } else if is_among(FILLED_BY_HOSTS, name)
            && !["}", ".host}", ".port}"]
                .iter()
                .any(|end| rest.starts_with(&format!("{{{name}{end}")))
        {
            format!("filled in only if you write ${{{name}}}")
        } else {
            return None;
        };
        Some(format!("no shell is involved, so {name} is {fix}"))
    })
}

fn program_off_the_path(job: &Template) -> Option<Error> {
    let program = job
        .command
        .first()
        .filter(|it| !job.args && !it.contains('/') && job.files.contains_key(*it))?;
    let local = quoted(&format!("./{program}"));
    Some(Error::new(
        "command",
        None,
        format!("is looked up on the PATH; to run the job's own file, write {local}"),
    ))
}
