//! What `apply` and `run` tell of a job that was accepted, and will not do what its author expects.

use std::{collections::BTreeSet, time::Duration};

use tailbound_client::{Client, api::Applied};
use tailbound_model::{JobKey, RunState, counted};

use crate::{
    job_set::JobFile,
    terminal::{note, warn},
};

/// The writes are done, so a cluster that has become slow must not hold the command up.
const PATIENCE: Duration = Duration::from_secs(2);

pub async fn give(client: &Client, done: &[(&JobFile, Applied)]) {
    let mut seen = BTreeSet::from_iter(done.iter().map(|(job, _)| job.spec.name.clone()));
    let each = async {
        for (job, applied) in done {
            let client = client.in_team(job.name.team());
            missing_jobs(&client, job, &mut seen).await;
            failed_run(&client, job, applied).await.into_iter().for_each(warn);
            canary(&client, job, applied).await.into_iter().for_each(note);
        }
    };
    tokio::time::timeout(PATIENCE, each).await.ok();
}

/// Asks only of the job's own team, since the token may not read another's.
async fn missing_jobs(client: &Client, job: &JobFile, seen: &mut BTreeSet<JobKey>) {
    let name = &job.name;
    for (field, other) in job.references().filter(|(_, it)| it.team() == job.spec.name.team()) {
        if seen.insert(other.clone())
            && client.job_head(other.name(), 1).await.is_err_and(|it| it.status() == Some(404))
        {
            let fix = match field {
                "after" => {
                    format!("it waits until you submit that job, or run `tailbound stop {name}`")
                }
                _ => "check the spelling, or start it".into(),
            };
            warn(format!(
                "{name}: `{field}` names {}, but there is no such job; {fix}",
                other.name()
            ));
        }
    }
}

async fn failed_run(client: &Client, file: &JobFile, applied: &Applied) -> Option<String> {
    if applied.changed || !file.spec.shape.is_batch() {
        return None;
    }
    let job = client.job_head(file.spec.name.name(), 1).await.ok()?;
    let run = job.runs.last().filter(|run| run.state == RunState::Failed)?;
    Some(format!(
        "run {} of {} failed, and `apply` does not repeat an unchanged job; to do that, use `tailbound run {}`",
        run.id, file.name, file.arguments
    ))
}

async fn canary(client: &Client, file: &JobFile, applied: &Applied) -> Option<String> {
    file.spec.canary.filter(|_| applied.changed)?;
    let stage = client.job_head(file.spec.name.name(), 1).await.ok()?.rollout?.canary?;
    Some(format!(
        "  Version {} starts on {}. The others run version {} until it is promoted.",
        stage.new.version,
        counted(stage.replicas, "canary replica"),
        stage.old.version
    ))
}
