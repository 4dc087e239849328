//! What `plan`, `apply` and the other changes to a job print.

use std::{collections::BTreeMap, fmt::Display, path::Path};

use tailbound_client::api::{Applied, FieldChange, Placement, Plan};
use tailbound_model::JobName;

use super::{Reading, Session, Waiting, early_deaths::Lives, wait};
use crate::{
    failure::{Exit, Failure, Outcome},
    terminal::{
        BAD, BOLD, GOOD, Text, WARN, say,
        words::{counted, or_blank},
    },
};

/// More names than this make a line that nobody reads; `--json` has them all.
const NAMES_SHOWN: usize = 8;

pub async fn report(
    session: &Session,
    job: &JobName,
    applied: Applied,
    waiting: Waiting,
    lives: Option<Lives>,
) -> Outcome {
    let version = applied.version;
    let what = match applied.changed {
        true => format!("Accepted {job} version {version}"),
        false => format!("No change: {job} is already at version {version}"),
    };
    session.confirm(&applied, Text::styled(BOLD, what));
    if applied.changed && !applied.placements.is_empty() && !session.json {
        say(format!("  {}", placements(&applied.placements)));
    }
    let run = applied.changed.then_some(applied.index);
    let lives = lives.filter(|_| applied.changed);
    waiting.then(wait::for_version(session, job, Some(version), run, lives)).await
}

pub async fn report_run(
    session: &Session,
    job: &JobName,
    applied: Applied,
    waiting: Waiting,
) -> Outcome {
    let version = applied.version;
    session
        .confirm(&applied, Text::styled(BOLD, format!("Queued a run of {job} version {version}")));
    let run = Some(applied.index);
    waiting.then(wait::for_version(session, job, Some(version), run, None)).await
}

pub async fn stop(session: &Session, job: &JobName, waiting: Waiting) -> Outcome {
    let committed = session.client.stop(job.as_str()).await?;
    session.confirm(&committed, Text::styled(BOLD, format!("Stopping {job}")));
    waiting.then(wait::for_stop(session, job)).await
}

pub async fn plan(file: &Path, reading: Reading) -> Outcome {
    let spec = crate::files::read_job(file)?;
    let session = reading.connect()?;
    let plan = session.client.plan(&spec).await?;
    session.show(&plan, |plan| print_plan(&spec.name, plan, file));
    plan.refusal.map_or(Ok(()), |error| Err(Failure { exit: Exit::Refused, error: error.into() }))
}

fn print_plan(job: &JobName, plan: &Plan, file: &Path) {
    let version = plan.version;
    let heading = match version {
        0 if plan.diff.is_empty() => {
            format!("No change: {job} was stopped, and only `run` starts it again")
        }
        0 => format!("{job} is new"),
        _ if plan.diff.is_empty() => format!("No change: {job} is already at version {version}"),
        _ => format!("{job} changes from version {version}"),
    };
    say(Text::styled(BOLD, heading));
    plan.diff.iter().map(change).for_each(say);
    if !plan.placements.is_empty() {
        say(format!("\nWould place {}", placements(&plan.placements)));
    }
    if !plan.displaced.is_empty() {
        let jobs = tally(plan.displaced.iter().map(|task| &task.job));
        say(format!(
            "Would displace {}: {jobs}",
            counted(plan.displaced.len(), "best-effort task")
        ));
    }
    if plan.refusal.is_none() && !plan.diff.is_empty() {
        let file = file.display();
        say("\nTo apply it unless someone changes the job first:");
        say(format!("  tailbound apply {file} --if-version {version}"));
    }
}

fn change(change: &FieldChange) -> Text {
    let field = &change.field;
    match (&change.from, &change.to) {
        (Some(from), Some(to)) => Text::styled(WARN, format!("  ~ {field} = {from} -> {to}")),
        (None, to) => Text::styled(GOOD, format!("  + {field} = {}", or_blank(to.as_ref()))),
        (Some(from), None) => Text::styled(BAD, format!("  - {field} = {from}")),
    }
}

fn placements(placements: &[Placement]) -> String {
    let hosts = tally(placements.iter().map(|placement| &placement.host));
    let oldest = placements.iter().filter_map(|placement| placement.measurement_age_ms).max();
    let age = oldest.map(|age| format!(", from measurements at most {age} ms old"));
    format!("{} on {hosts}{}", counted(placements.len(), "task"), age.unwrap_or_default())
}

/// "host-1 (2), host-2 and 30 more".
fn tally(names: impl Iterator<Item = impl Display + Ord>) -> String {
    let mut counts = BTreeMap::new();
    for name in names {
        *counts.entry(name).or_insert(0) += 1;
    }
    let shown = counts.iter().take(NAMES_SHOWN).map(|(name, count)| match count {
        1 => name.to_string(),
        _ => format!("{name} ({count})"),
    });
    let shown = shown.collect::<Vec<_>>().join(", ");
    match counts.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
