//! Takes passwords and keys out of the jobs, since anyone who may read a job can read its file.

use std::{ops::Range, sync::LazyLock};

use regex_lite::Regex;

use crate::{
    Weight::Changed,
    job::{Application, Job, Mounted, pattern},
};

const WORDS: &str = r"pass(?:word|wd|phrase)?|pwd|secret|token|credentials?|salt|(?:api|access|private|secret)[_-]?key";

static VARIABLE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&format!(
        r"(?i)(?:{WORDS})S?(?:$|[_.\d])|(?:KEYS?|_PW|AUTH|COOKIE|DSN|WEBHOOK(?:_URL)?)$"
    ))
});
static ABOUT_A_SECRET: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)_(?:FILE|PATH|DIR|NAME|USER|USERNAME|HOST|PORT|TTL|LENGTH|EXPIRY|EXPIRATION|METHOD)$",
    )
});
static FLAG: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!(r"(?i)^--?[\w.-]*(?:{WORDS}|auth)$")));
/// In each, the one group that matches is a secret.
static WITHIN: LazyLock<[Regex; 4]> = LazyLock::new(|| {
    let value = r#"(?:"([^"\n]+)"|'([^'\n]+)'|([^\s;&,"']+))"#;
    [
        pattern(r"://[^/:@\s]*:([^/\s]+)@"),
        pattern(&format!(r#"(?i)(?:{WORDS})["']?[ \t]*[=:][ \t]*{value}"#)),
        pattern(&format!(
            r"(?im)(?:--[\w.-]*(?:{WORDS})|^[ \t]*requirepass|^[ \t]*masterauth|\bBearer)[ \t]+{value}"
        )),
        pattern(r"(?i)(?:\bpassword|\bidentified by)[ \t]+'([^'\n]+)'"),
    ]
});

/// A switch, a path or a variable gives nothing away.
fn may_be_secret(value: &str) -> bool {
    let is_switch = ["", "true", "false", "yes", "no", "on", "off", "0", "1", "null"]
        .contains(&&*value.to_lowercase());
    let is_variable = value.starts_with("${")
        || value.starts_with("$(")
        || value
            .strip_prefix('$')
            .is_some_and(|it| it.chars().all(|it| it.is_ascii_uppercase() || it == '_'));
    let is_path = ["/run/", "/etc/", "/var/", "./"].iter().any(|it| value.starts_with(it));
    !(is_switch || is_variable || is_path)
}

/// Whether a variable of this name holds a secret.
pub(crate) fn is_named_so(variable: &str) -> bool {
    VARIABLE.is_match(variable) && !ABOUT_A_SECRET.is_match(variable)
}

fn first_within(text: &str) -> Option<Range<usize>> {
    let found = WITHIN.iter().flat_map(|it| it.captures_iter(text));
    let mut values = found.filter_map(|it| it.iter().skip(1).flatten().next());
    values
        .find(|it| may_be_secret(it.as_str()) && !it.as_str().starts_with("--"))
        .map(|it| it.range())
}

pub(crate) fn is_in_file(text: &str) -> bool {
    text.contains("PRIVATE KEY-----") || first_within(text).is_some()
}

pub(crate) fn hide(application: &mut Application) {
    let mut jobs = std::mem::take(&mut application.jobs);
    for job in &mut jobs {
        hide_by_form(application, job);
    }
    for job in &mut jobs {
        hide_copies(application, job);
    }
    application.jobs = jobs;
}

/// Keeps `value`, and returns what stands for it in the job's text.
fn placeholder(application: &mut Application, job: &mut Job, stem: &str, value: &str) -> String {
    let secret = application.secret(&format!("{}-{stem}", job.name), Some(value.into()));
    let known = job.secrets.iter().find(|(_, it)| **it == secret).map(|it| it.0.clone());
    let is_free = |it: &String| !job.env.contains_key(it) && !job.secrets.contains_key(it);
    let mut names = (1..).map(|number| format!("SECRET_{number}"));
    let variable = known.or_else(|| names.find(is_free)).expect("it is endless");
    job.secrets.insert(variable.clone(), secret);
    format!("${{{}}}", tailbound_jobfile::secret_variable(&variable))
}

fn hide_by_form(application: &mut Application, job: &mut Job) {
    for (name, value) in job.env.clone() {
        let is_composed = value.contains("${ADDRESS_") || value.contains("${secret.");
        if is_named_so(&name) && may_be_secret(&value) && !is_composed {
            let secret = application.secret(&format!("{}-{name}", job.name), Some(value));
            job.set_secret(&name, secret);
        }
    }
    let mut within = |job: &mut Job, stem: &str, mut text: String, is_whole: bool| {
        if is_whole && may_be_secret(&text) && !text.starts_with('-') {
            return placeholder(application, job, stem, &text);
        }
        while let Some(span) = first_within(&text) {
            let stand_in = placeholder(application, job, stem, &text[span.clone()]);
            text.replace_range(span, &stand_in);
        }
        text
    };
    for (name, value) in job.env.clone() {
        let is_key = value.contains("PRIVATE KEY-----");
        let value = within(job, &name, value, is_key);
        job.env.insert(name, value);
    }
    for (at, word) in job.words.clone().into_iter().enumerate() {
        let follows_flag = at > 0 && FLAG.is_match(&job.words[at - 1]);
        job.words[at] = within(job, "argument", word, follows_flag);
    }
    hide_files(application, job, is_in_file);
}

/// A value that is known to be secret may also stand where nothing says so, as after `-p`.
fn hide_copies(application: &mut Application, job: &mut Job) {
    // A password such as `postgres` is also a user, a database and a program.
    let is_telling = |it: &&String| it.len() >= 6 && !it.chars().all(|it| it.is_ascii_lowercase());
    let values = Vec::from_iter(application.secrets.values().flatten().filter(is_telling).cloned());
    for value in &values {
        let holds =
            |text: &String| text.contains(value) && !text.contains(&format!("${{secret.{value}"));
        if job.words.iter().chain(job.env.values()).any(holds) {
            let stand_in = placeholder(application, job, "copy", value);
            let texts = job.words.iter_mut().chain(job.env.values_mut());
            texts.filter(|it| holds(it)).for_each(|text| *text = text.replace(value, &stand_in));
        }
    }
    hide_files(application, job, |text| values.iter().any(|it| text.contains(it)));
}

fn hide_files(application: &mut Application, job: &mut Job, is_secret: impl Fn(&str) -> bool) {
    let mut mounts = std::mem::take(&mut job.mounts);
    for (path, mounted) in &mut mounts {
        if let Mounted::File(bytes, expands) = mounted
            && let Some(text) = str::from_utf8(bytes).ok().filter(|it| is_secret(it))
        {
            let file = path.rsplit('/').next().unwrap_or_default();
            let secret = application.secret(&format!("{}-{file}", job.name), Some(text.into()));
            let told =
                format!("seems to hold a password or key, so all of it is now the secret {secret}");
            application.notes.push(match expands {
                true => {
                    job.note(crate::Weight::Fix, path, told + ", in which no address is filled in")
                }
                false => job.note(Changed, path, told),
            });
            *mounted = Mounted::Secret(secret);
        }
    }
    job.mounts = mounts;
}
