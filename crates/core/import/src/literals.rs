//! Keeps a host from filling in a `${PORT}` or the like that the manifest meant as text.
//!
//! A job file has no escape for those. But hosts fill in secrets last, so one can stand for the text.

use crate::{
    Weight::Changed,
    job::{Application, Job, pattern},
    secrets::placeholder,
};

/// Stands for a `${PORT}` that is to be filled in, until [`keep`] has run. No variable or word has a NUL.
pub(crate) const HOSTS_PORT: &str = "${\0PORT}";

pub(crate) fn keep(application: &mut Application) {
    let mut jobs = std::mem::take(&mut application.jobs);
    let script_flag = pattern("^-[a-z]*c$");
    for job in &mut jobs {
        for (name, value) in job.env.clone() {
            let value = protect(application, job, &value, false);
            job.env.insert(name, value);
        }
        for (at, word) in job.words.clone().into_iter().enumerate() {
            let before = &job.words[..at];
            let is_script = before.last().is_some_and(|it| script_flag.is_match(it))
                && before.iter().any(|it| it.ends_with("sh"));
            job.words[at] = protect(application, job, &word, is_script);
        }
    }
    application.jobs = jobs;
    let values = application.secrets.values_mut().flatten();
    values.for_each(|value| *value = value.replace(HOSTS_PORT, "${PORT}"));
}

fn protect(application: &mut Application, job: &mut Job, text: &str, is_script: bool) -> String {
    let protect = |found: &regex_lite::Captures| {
        let (name, before) = (&found[1], &text[..found.get(0).map_or(0, |it| it.start())]);
        if is_script && !before.contains(['\'', '\\']) && !before.contains("<<") {
            // The shell fills it in, and reads this form alike.
            return format!("${{{name}-}}");
        }
        let told = format!(
            "its host would fill in the text ${{{name}}}, so a secret stands for it; to \
             have it filled in, write ${{{name}}}"
        );
        application.notes.push(job.note(Changed, "", told));
        placeholder(application, job, &format!("text-{name}"), &found[0])
    };
    let filled = pattern(r"\$\{(PORT|(?:PORT|VOLUME)_\w+)\}");
    filled.replace_all(text, protect).replace(HOSTS_PORT, "${PORT}")
}
