//! Takes passwords and keys out of the jobs, since anyone who may read a job can read its file.

use std::{ops::Range, sync::LazyLock};

use regex_lite::Regex;

use crate::{
    Weight::{Changed, Fix},
    job::{Application, Job, Mounted, pattern},
};

const WORDS: &str = r"pass(?:word|wd|phrase)?|pwd|\bpw|secret|token|credentials?|salt|(?:api|access|private|secret)[_-]?key";

const VALUE: &str = r#"(?:"([^"\n]+)"|'([^'\n]+)'|([^\s;&,"']+))"#;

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
static WITHIN: LazyLock<[Regex; 5]> = LazyLock::new(|| {
    let value = VALUE;
    [
        pattern(r"://[^/:@\s]*:([^/\s]+)@"),
        pattern(&format!(r#"(?i)(?:{WORDS})["']?[ \t]*[=:][ \t]*{value}"#)),
        pattern(&format!(
            r"(?im)(?:--[\w.-]*(?:{WORDS})|^[ \t]*requirepass|^[ \t]*masterauth|\bBearer)[ \t]+{value}"
        )),
        pattern(r"(?i)(?:\bpassword|\bidentified by)[ \t]+'([^'\n]+)'"),
        pattern(&format!(r"(?i)<[\w.:-]*(?:{WORDS})>\s*([^<\s](?:[^<]*[^<\s])?)\s*</")),
    ]
});
/// The same, for flags that take a password only after certain programs.
static AFTER_A_PROGRAM: LazyLock<[Regex; 6]> = LazyLock::new(|| {
    [
        (r"mysql\w*|mariadb", "-p"),
        (r"mongo\w*|sshpass|docker login", "-p[ \t]*"),
        ("curl", r#"(?:-[a-zA-Z]*[uU]|--user|--proxy-user)[ \t=]*["']?[^\s:]*:"#),
        ("redis-cli|valkey-cli", "-a[ \t]+"),
        ("sqlcmd", "-P[ \t]*"),
        (r"ldap\w+", "-w[ \t]*"),
    ]
    .map(|(program, flag)| {
        pattern(&format!(r"\b(?:{program})\b(?:\\\n|[^\n;&|])*?[ \t]{flag}{VALUE}"))
    })
});
/// A line of `.pgpass`, `.htpasswd` or `.netrc`.
static PASSWORD_FILE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?m)^[^:\s#]+:(?:(?:\d{4,5}|\*):[^:\s]+:[^:\s]+:\S|\$\w+\$|\{S?SHA\})|\blogin\s+\S+\s+password\s+\S",
    )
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
    let found = WITHIN.iter().chain(&*AFTER_A_PROGRAM).flat_map(|it| it.captures_iter(text));
    let mut values = found.filter_map(|it| it.iter().skip(1).flatten().next());
    values
        .find(|it| may_be_secret(it.as_str()) && !it.as_str().starts_with("--"))
        .map(|it| it.range())
}

/// Where a password begins in the job's word `at`, if the words before it name the program that takes one.
fn start_in_word(job: &Job, at: usize) -> Option<usize> {
    let image = job.fields.get("image").filter(|_| !job.replaces_entry_point);
    let image = image.and_then(|it| it.as_str()).unwrap_or_default();
    let (before, word) = (format!("{image} {} ", job.words[..at].join(" ")), &job.words[at]);
    let line = format!("{before}{word}");
    let found = AFTER_A_PROGRAM.iter().flat_map(|it| it.captures_iter(&line));
    let values = found.filter_map(|it| it.iter().skip(1).flatten().next());
    values.filter_map(|it| it.start().checked_sub(before.len())).find(|start| {
        let (flag, value) = word.split_at(*start);
        !flag.contains(char::is_whitespace) && may_be_secret(value) && !value.starts_with("--")
    })
}

pub(crate) fn is_in_file(text: &str) -> bool {
    text.contains("PRIVATE KEY-----")
        || PASSWORD_FILE.is_match(text)
        || first_within(text).is_some()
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
pub(crate) fn placeholder(
    application: &mut Application,
    job: &mut Job,
    stem: &str,
    value: &str,
) -> String {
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
        let start = start_in_word(job, at);
        let (flag, rest) = word.split_at(start.unwrap_or(0));
        let rest = within(job, "argument", rest.into(), follows_flag || start.is_some());
        job.words[at] = format!("{flag}{rest}");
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
    cut_checks(application, job, |path| {
        first_within(path).is_some() || values.iter().any(|it| path.contains(it))
    });
}

/// A check cannot name a secret, so it loses the part of its path that holds one.
fn cut_checks(application: &mut Application, job: &mut Job, is_secret: impl Fn(&str) -> bool) {
    let mut checks = std::mem::take(&mut job.checks);
    for (field, check) in &mut checks {
        for (_, value) in check.fields.iter_mut().filter(|it| it.0.starts_with("http")) {
            let Some(path) = value.as_str().filter(|it| is_secret(it)) else { continue };
            let rest = path.split('?').next().filter(|it| !is_secret(it)).unwrap_or("/").to_owned();
            application.notes.push(job.note(Fix, field, format!(
                "its path seems to hold a password or key, so it asks only for {rest}; give it a path that needs none"
            )));
            *value = rest.into();
        }
    }
    job.checks = checks;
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
                true => job.note(Fix, path, told + ", in which no address is filled in"),
                false => job.note(Changed, path, told),
            });
            *mounted = Mounted::Secret(secret);
        }
    }
    job.mounts = mounts;
}
