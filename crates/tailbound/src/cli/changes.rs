//! What a change to a job prints.

use std::{collections::BTreeMap, fmt::Display};

use tailbound_client::api::{Applied, Placement};
use tailbound_model::JobRef;

use super::{Session, Waiting, wait};
use crate::{
    failure::Outcome,
    terminal::{
        BOLD, Text, say, say_json,
        words::{counted, or_blank},
    },
};

/// More names than this make a line that nobody reads; `--json` has them all.
const NAMES_SHOWN: usize = 8;

pub async fn report(
    session: &Session,
    job: &JobRef,
    applied: Applied,
    waiting: Waiting,
) -> Outcome {
    if session.json {
        say_json(&applied);
    }
    tell(session, job, &applied);
    // Giving up a version that waits starts nothing.
    if applied.withdrawn > Some(applied.version) {
        return Ok(());
    }
    waiting.then(wait::for_applied(session, job, &applied)).await
}

/// Says what a change did, and to which cluster.
pub fn tell(session: &Session, job: &JobRef, applied: &Applied) {
    let version = applied.version;
    let what = match (applied.changed, applied.withdrawn) {
        (true, _) if applied.deferred.is_some() => {
            format!("Accepted {job} version {version}, to start after the jobs that it follows")
        }
        (true, Some(waiting)) if waiting > version && applied.run.is_none() => {
            format!("Dropped {job} version {waiting}, which had not started")
        }
        (true, _) => format!("Accepted {job} version {version}{}", run_id(applied)),
        (false, _) => format!("No change: {job} is already at version {version}"),
    };
    session.remark(session.receipt(Text::styled(BOLD, what)));
    if applied.changed
        && applied.withdrawn <= Some(version)
        && !applied.placements.is_empty()
        && !session.json
    {
        say(format!("  {}", placements(&applied.placements)));
    }
}

pub fn run_id(applied: &Applied) -> String {
    or_blank(applied.run.map(|id| format!(" (run {id})")))
}

pub async fn report_promotion(
    session: &Session,
    job: &JobRef,
    applied: Applied,
    waiting: Waiting,
) -> Outcome {
    let version = applied.version;
    let what = match applied.changed {
        true => format!("Promoted {job} version {version}"),
        false => format!("No change: {job} version {version} is already promoted"),
    };
    session.confirm(&applied, Text::styled(BOLD, what));
    waiting.then(wait::for_applied(session, job, &applied)).await
}

pub async fn stop(session: &Session, job: &JobRef, waiting: Waiting) -> Outcome {
    let committed = session.client.stop(job.as_str()).await?;
    session.confirm(&committed, Text::styled(BOLD, format!("Stopping {job}")));
    waiting.then(wait::for_stop(session, job)).await
}

pub fn placements(placements: &[Placement]) -> String {
    let hosts = tally(placements.iter().map(|placement| &placement.host));
    let oldest = placements.iter().filter_map(|placement| placement.measurement_age_ms).max();
    let age = oldest.map(|age| format!(", from measurements at most {age} ms old"));
    format!("{} on {hosts}{}", counted(placements.len(), "task"), age.unwrap_or_default())
}

/// "host-1 (2), host-2 and 30 more".
pub fn tally(names: impl Iterator<Item = impl Display + Ord>) -> String {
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
