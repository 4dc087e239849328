//! Reads a job's name, shape and placement rules.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailbound_model::{
    Canary, JobKey, JobRef, JobSpec, LoadTest, Millicores, Name, Replace, Shape, TeamName, Template,
};

use crate::{
    Error,
    error::quoted,
    fields,
    limits::{
        MAX_PRIORITY, MAX_REPLICAS, MAX_RETRIES, MAX_SHORT_ENTRIES, MAX_TASKS, MAX_TEXT_BYTES,
        MAX_TIMEOUT,
    },
    quantity::{parse_count, parse_cpu, parse_duration},
    schedule::{schedule, time_zone},
    template::{http_path, set, template},
    tree::{Fields, Node, Value},
};

pub(crate) const DEFAULT_CPU: Millicores = Millicores(1_000);

pub(crate) fn job(root: &Node, name_in_url: Option<&JobKey>) -> Result<JobSpec, Error> {
    let job = root.fields(fields::JOB)?;
    let name = name(&job, name_in_url)?;
    let template = template(&job)?;
    crate::calling::check(&job, &template)?;
    let shape = match job.get("tasks") {
        Some(tasks) if template.class.is_committed() => {
            let other = if template.promise.is_some() { "promise" } else { "class" };
            return Err(tasks.error(format!(
                "a batch job is always best-effort; remove `{other}`, or write `replicas` for a service"
            )));
        }
        Some(tasks) => batch(&job, tasks)?,
        None => service(&job)?,
    };
    if job.get("schedule").is_none() {
        refuse_any(&job, &["time_zone"], "is for a `schedule`; add one, or remove this")?;
    }
    if template.every_host {
        check_every_host(&job, &template)?;
    }
    Ok(JobSpec {
        replace: job.read("replace", |node| replace(node, &template))?.flatten(),
        depends_on: job
            .read("depends_on", |node| depends_on(node, &name, &template))?
            .unwrap_or_default(),
        expose: job
            .read("expose", |it| crate::expose::routes(it, &template))?
            .unwrap_or_default()
            .into(),
        canary: job.read("canary", canary)?,
        after: job.read("after", |node| after(node, &name))?.unwrap_or_default().into(),
        load_test: job.read("load_test", load_test)?,
        allow_unverified: job.read("allow_unverified", |it| it.flag(" or false"))? == Some(true),
        never_sheds: job.read("shed", |it| it.flag(" or false"))? == Some(false),
        time_zone: job.read("time_zone", |node| node.parse(time_zone))?.flatten(),
        priority: job.read("priority", |node| node.parse(priority))?.unwrap_or(0),
        timeout: job.read("timeout", |node| node.parse(timeout))?,
        max_running: job.read("max_running", |node| node.count(1..=MAX_TASKS))?,
        keeps_max: job.read("max_replicas", |it| it.count(1..=MAX_REPLICAS))?
            == Some(shape.count()),
        name,
        shape,
        cpu: job.read("cpu", |node| node.parse(parse_cpu))?.unwrap_or(DEFAULT_CPU),
        require: job.read("require", labels)?.unwrap_or_default(),
        spread: job.read("spread", Node::short_text)?.map(str::to_owned),
        template: Arc::new(template),
    })
}

fn name(job: &Fields, name_in_url: Option<&JobKey>) -> Result<JobKey, Error> {
    let name = job.read("name", |node| node.parse(str::parse::<Name>))?;
    let team = job.read("team", |node| node.parse(str::parse::<TeamName>))?;
    let Some(key) = name_in_url else {
        let missing = || Error::new("name", None, "is missing; add name = \"my-job\"");
        return Ok(JobKey::new(&team.unwrap_or_default(), &name.ok_or_else(missing)?));
    };
    let (name, team) = (name.as_ref().map(Name::as_str), team.as_ref().map(TeamName::as_str));
    for (field, own, other) in [("name", name, key.name()), ("team", team, key.team())] {
        if let Some((node, own)) = job.get(field).zip(own).filter(|(_, own)| *own != other) {
            return Err(
                node.error(format!("is \"{own}\", but the URL names \"{other}\"; make them agree"))
            );
        }
    }
    Ok(key.clone())
}

fn refuse_any(job: &Fields, keys: &[&str], message: &str) -> Result<(), Error> {
    keys.iter().find_map(|key| job.get(key)).map_or(Ok(()), |node| Err(node.error(message)))
}

fn check_every_host(job: &Fields, template: &Template) -> Result<(), Error> {
    let fix =
        "does not go with `every_host`, which runs one reserved replica on each host; remove one";
    let others = ["replicas", "max_replicas", "promise", "spread", "volumes", "replace", "canary"];
    refuse_any(job, &others, fix)?;
    if template.class.is_committed() { Ok(()) } else { refuse_any(job, &["class"], fix) }
}

fn service(job: &Fields) -> Result<Shape, Error> {
    refuse_any(
        job,
        &["retries", "schedule", "priority", "timeout", "max_running"],
        "is for batch jobs; write `tasks = 1` in place of `replicas`, or remove it",
    )?;
    let replicas = job.read("replicas", |node| node.count(1..=MAX_REPLICAS))?.unwrap_or(1);
    let max_replicas = job.read("max_replicas", |node| match node.count(1..=MAX_REPLICAS)? {
        most if most < replicas => {
            Err(node.error(format!("{most} is below `replicas` ({replicas}); raise or remove it")))
        }
        most => Ok(most),
    })?;
    Ok(Shape::Service { replicas, max_replicas: max_replicas.unwrap_or(replicas) })
}

fn batch(job: &Fields, tasks: &Node) -> Result<Shape, Error> {
    refuse_any(
        job,
        &[
            "replicas",
            "max_replicas",
            "spread",
            "volumes",
            "replace",
            "expose",
            "load_test",
            "canary",
            "allow_unverified",
            "shed",
            "every_host",
        ],
        "is for services, but `tasks` makes this a batch job; remove one of the two",
    )?;
    Ok(Shape::Batch {
        tasks: tasks.count(1..=MAX_TASKS)?,
        retries: job.read("retries", |node| node.count(0..=MAX_RETRIES))?.unwrap_or(0),
        schedule: job.read("schedule", |node| node.parse(schedule))?,
    })
}

/// `None` for what the job gets anyway, so that spelling that out makes no new version.
fn replace(node: &Node, template: &Template) -> Result<Option<Replace>, Error> {
    let order =
        node.parse(|text| match text.to_lowercase().replace(['-', '_', ' '], "").as_str() {
            "stopfirst" if template.class.is_committed() => Ok(Replace::StopFirst),
            "stopfirst" => {
                Err("best-effort work may run twice whenever it is moved; add class = \"reserved\""
                    .into())
            }
            "startfirst" if template.volumes.is_empty() => Ok(Replace::StartFirst),
            "startfirst" => {
                Err("two copies of a replica would share its volumes; remove this".into())
            }
            _ => Err(format!("expected \"stop-first\" or \"start-first\", not {}", quoted(text))),
        })?;
    Ok((order != template.default_replace()).then_some(order))
}

fn depends_on(node: &Node, own: &JobKey, template: &Template) -> Result<Vec<JobRef>, Error> {
    let jobs = set(node, |text| text.parse::<JobRef>().map_err(|it| it.to_string()))?;
    if jobs.iter().any(|job| own.resolve(job) == *own) {
        return Err(node.error(format!("names this job itself; remove \"{own}\"")));
    }
    if !jobs.is_empty() && !template.class.is_committed() {
        return Err(node.error(
            "does not order starts: it extends a promise to the services that requests wait for, \
             so it is for guaranteed and reserved services; remove it, or order jobs with `after`",
        ));
    }
    Ok(jobs)
}

fn after(node: &Node, own: &JobKey) -> Result<Vec<Name>, Error> {
    let jobs = set(node, |text| match text.split_once('/') {
        Some((_, name)) => {
            Err(format!("names jobs of this job's own team; write {}", quoted(name)))
        }
        None => text.parse::<Name>().map_err(|it| it.to_string()),
    })?;
    if jobs.iter().any(|job| job.as_str() == own.name()) {
        return Err(node.error("names this job itself, which is a cycle; remove that name"));
    }
    Ok(jobs)
}

fn load_test(node: &Node) -> Result<LoadTest, Error> {
    let missing = || node.error("needs a request; write { http = \"/path\" }");
    if !matches!(node.value, Value::Table(_)) {
        return Err(missing());
    }
    let http = node.fields(fields::LOAD_TEST)?.read("http", |node| node.parse(http_path))?;
    Ok(LoadTest { http: http.ok_or_else(missing)? })
}

fn canary(node: &Node) -> Result<Canary, Error> {
    if !matches!(node.value, Value::Table(_)) {
        return Err(node.error("expected a table, such as { replicas = 1, hold = \"10m\" }"));
    }
    let hold =
        |text: &str| match parse_duration(text)? {
            time if (Duration::from_secs(1)..=MAX_TIMEOUT).contains(&time) => Ok(time),
            _ => Err("expected a time from 1 s to 366 days; leave it out to wait for `promote`"
                .to_owned()),
        };
    let canary = node.fields(fields::CANARY)?;
    Ok(Canary {
        replicas: canary.read("replicas", |node| node.count(1..=MAX_REPLICAS))?.unwrap_or(1),
        hold: canary.read("hold", |node| node.parse(hold))?,
    })
}

fn priority(text: &str) -> Result<i32, String> {
    let (sign, size) = match text.strip_prefix(['-', '−']) {
        Some(size) => (-1, size),
        None => (1, text.strip_prefix('+').unwrap_or(text)),
    };
    let size = parse_count(size, 0..=MAX_PRIORITY).map_err(|_| {
        format!("expected a whole number such as 10 or -1, higher first, not {}", quoted(text))
    })?;
    Ok(sign * size as i32)
}

fn timeout(text: &str) -> Result<Duration, String> {
    match parse_duration(text)? {
        time if (Duration::from_millis(1)..=MAX_TIMEOUT).contains(&time) => Ok(time),
        _ => Err("expected a time from 1 ms to 366 days; leave it out for no limit".into()),
    }
}

fn labels(node: &Node) -> Result<BTreeMap<String, String>, Error> {
    let mut labels = BTreeMap::new();
    for entry in node.entries(MAX_SHORT_ENTRIES)? {
        let (key, value) = (entry.key.trim(), entry.node.verbatim()?.trim());
        if key.is_empty() || key.len().max(value.len()) > MAX_TEXT_BYTES {
            let message = format!("a label's name and value have 1 to {MAX_TEXT_BYTES} bytes each");
            return Err(entry.key_error(message));
        }
        if labels.insert(key.to_owned(), value.to_owned()).is_some() {
            return Err(entry.key_error("is given twice; keep only one"));
        }
    }
    Ok(labels)
}
