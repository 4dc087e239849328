//! `plan`.

use std::time::Duration;

use tailbound_client::{
    Client,
    api::{CallDemand, CallVerdict, FieldChange, Plan},
};
use tailbound_jobfile::limits::MAX_FILE_BYTES;

use super::{
    Reading,
    changes::{placements, tally},
    submit::{print_json, with_full_names},
};
use crate::{
    failure::{Exit, Failure, Outcome},
    job_set::{JobFile, JobSet},
    terminal::{
        BAD, BOLD, GOOD, Text, WARN, say, warn,
        words::{counted, or_blank},
    },
};

/// Of the changed lines of one file; `--json` has them all.
const LINES_SHOWN: usize = 40;
/// After this, a longer diff will do.
const DIFF_PATIENCE: Duration = Duration::from_millis(200);

pub async fn run(set: &JobSet, reading: Reading) -> Outcome {
    let jobs = set.read()?;
    let session = reading.connect()?;
    let jobs = with_full_names(&session.client, jobs).await?;
    let (mut plans, mut refusals) = (Vec::new(), Vec::new());
    for (job, plan) in jobs.iter().zip(ask(&session.client, &jobs).await?) {
        if let Some(mut error) = plan.refusal.clone() {
            if set.is_several() {
                error.message.insert_str(0, &format!("{}: ", job.path.display()));
            }
            refusals.push(Failure { exit: Exit::Refused, error: error.into() });
        }
        if !session.json {
            if !plans.is_empty() {
                say("");
            }
            print_plan(job, &plan, set);
        }
        plans.push((job, plan));
    }
    if session.json {
        print_json(set, &plans, None);
    }
    Failure::of_all(refusals)
}

/// Each job's plan, as if the jobs before it had been applied.
async fn ask(client: &Client, jobs: &[JobFile]) -> Outcome<Vec<Plan>> {
    if let [job] = jobs {
        return Ok(vec![client.in_team(job.name.team()).plan(&job.spec).await?]);
    }
    let bodies = Vec::from_iter(jobs.iter().map(|job| {
        let mut body = tailbound_jobfile::to_json(&job.spec);
        if let Some(team) = job.name.team() {
            body["team"] = team.into();
        }
        body
    }));
    let (mut rest, mut plans) = (&bodies[..], Vec::new());
    while !rest.is_empty() {
        if !plans.is_empty() {
            warn(format!(
                "one request holds {} KiB of jobs, so {} and the jobs after it are planned \
                 without those before; `apply` may refuse what this plan accepts",
                MAX_FILE_BYTES >> 10,
                jobs[plans.len()].name
            ));
        }
        let (part, later) = rest.split_at(fitting_one_request(rest).max(1));
        plans.extend(client.plan_together(part).await?.plans);
        rest = later;
    }
    Ok(plans)
}

fn fitting_one_request(bodies: &[serde_json::Value]) -> usize {
    let mut bytes = r#"{"jobs":[]}"#.len();
    let fits = |body: &&serde_json::Value| {
        bytes += body.to_string().len() + ",".len();
        bytes <= MAX_FILE_BYTES
    };
    bodies.iter().take_while(fits).count()
}

fn print_plan(file: &JobFile, plan: &Plan, set: &JobSet) {
    let (job, version) = (&file.name, plan.version);
    let heading = match version {
        0 if plan.diff.is_empty() => {
            format!("No change: {job} was stopped, and only `run` starts it again")
        }
        0 => format!("{job} is new"),
        _ if plan.diff.is_empty() && (plan.run.is_some() || plan.refusal.is_some()) => {
            format!("{job} stays at version {version}")
        }
        _ if plan.diff.is_empty() => format!("No change: {job} is already at version {version}"),
        _ => format!("{job} changes from version {version}"),
    };
    say(Text::styled(BOLD, heading));
    plan.diff
        .iter()
        .flat_map(|it| text_change(it).unwrap_or_else(|| vec![change(it)]))
        .for_each(say);
    print_calls(&plan.calls);
    if let Some(run) = plan.run {
        say(format!("\nWould start run {run}"));
    }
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
    if plan.refusal.is_none() && !plan.diff.is_empty() && !set.is_several() {
        say("\nTo apply it unless someone changes the job first:");
        say(format!("  tailbound apply {} --if-version {version}", file.arguments));
    }
}

/// What a promise asks of the jobs down its chain.
fn print_calls(calls: &[CallDemand]) {
    if !calls.is_empty() {
        say("\nIts promise asks of the jobs that it calls:");
    }
    for call in calls {
        let line = format!("  {}: {}", call.to, call.message);
        say(match call.verdict {
            CallVerdict::RuledOut => Text::styled(BAD, line),
            CallVerdict::OverPromise => {
                Text::styled(WARN, line + ", so this promise is not proven")
            }
            CallVerdict::Fits | CallVerdict::NoPromise | CallVerdict::NotKnown => line.into(),
        });
    }
}

/// The lines that differ, if all that changes is the text of one of the job's `files`.
fn text_change(FieldChange { field, from, to }: &FieldChange) -> Option<Vec<Text>> {
    let text = |file: &Option<serde_json::Value>| {
        file.as_ref().map_or(Some(String::new()), |file| Some(file.get("text")?.as_str()?.into()))
    };
    let (old, new) = (text(from)?, text(to)?);
    let heading = match (from, to) {
        (Some(from), Some(to)) if from["expand"] != to["expand"] => return None,
        (Some(_), Some(_)) => Text::styled(WARN, format!("  ~ {field}")),
        (None, _) => Text::styled(GOOD, format!("  + {field}")),
        (_, None) => return Some(vec![Text::styled(BAD, format!("  - {field}"))]),
    };
    let diff = similar::TextDiff::configure().timeout(DIFF_PATIENCE).diff_lines(&old, &new);
    let mut changed = diff.iter_all_changes().filter_map(|line| {
        let style = match line.tag() {
            similar::ChangeTag::Equal => return None,
            similar::ChangeTag::Delete => BAD,
            similar::ChangeTag::Insert => GOOD,
        };
        Some(Text::styled(style, format!("      {} {}", line.tag(), line.value().trim_end())))
    });
    let mut lines = Vec::from_iter([heading].into_iter().chain(changed.by_ref().take(LINES_SHOWN)));
    if let more @ 1.. = changed.count() {
        lines.push(format!("      and {}; --json has them", counted(more, "more line")).into());
    }
    Some(lines)
}

fn change(change: &FieldChange) -> Text {
    let field = &change.field;
    match (&change.from, &change.to) {
        (Some(from), Some(to)) => Text::styled(WARN, format!("  ~ {field} = {from} -> {to}")),
        (None, to) => Text::styled(GOOD, format!("  + {field} = {}", or_blank(to.as_ref()))),
        (Some(from), None) => Text::styled(BAD, format!("  - {field} = {from}")),
    }
}
