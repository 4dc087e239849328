//! `apply` and `run`, of one job or several.

use std::collections::BTreeMap;

use serde::Serialize;
use tailbound_client::{
    Client, Error,
    api::{self, Applied, RunQuery},
};
use tailbound_model::{DEFAULT_TEAM, JobKey, JobRef};
use tokio::signal::unix::{SignalKind, signal};

use super::{Session, Waiting, Writing, advice, changes, failed_apply, wait};
use crate::{
    failure::{Exit, Failure, Outcome},
    job_set::{self, JobFile, JobSet},
    terminal::{BOLD, Text, lost_output, say_json},
};

#[derive(Clone, Copy)]
pub enum Verb {
    Apply { if_version: Option<u64> },
    Run,
}

/// What `--json` prints for a folder or several files.
#[derive(Serialize)]
pub struct Answers<'a, T> {
    pub jobs: Vec<Named<'a, T>>,
    /// Why the rest are missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<&'a api::Error>,
}

#[derive(Serialize)]
pub struct Named<'a, T> {
    pub name: &'a JobRef,
    #[serde(flatten)]
    pub answer: &'a T,
}

/// Prints the `--json` of a command, and of the `failure` that cut it short.
pub fn print_json<T: Serialize>(
    set: &JobSet,
    answers: &[(&JobFile, T)],
    failure: Option<&Failure>,
) {
    if set.is_several() {
        let jobs = answers.iter().map(|(job, answer)| Named { name: &job.name, answer }).collect();
        say_json(&Answers { jobs, error: failure.map(|it| &*it.error) });
    } else if let [(_, answer)] = answers {
        say_json(answer);
    }
}

pub async fn run(verb: Verb, set: JobSet, waiting: Waiting, writing: Writing) -> Outcome {
    let is_apply = matches!(verb, Verb::Apply { .. });
    let prepared = prepare(verb, &set, &writing).await;
    if is_apply && prepared.is_err() {
        let _or_there_is_no_cluster = failed_apply::report_unread().await;
    }
    let ((session, jobs), mut done) = (prepared?, Vec::new());
    let deploy = async {
        submit(&session, (verb, &writing), (&set, &jobs), &mut done).await?;
        await_all(&session, waiting, &done).await
    };
    if !is_apply {
        return deploy.await;
    }
    // A script may bound the command with `timeout`.
    let mut terminated = signal(SignalKind::terminate())?;
    let outcome = tokio::select! {
        outcome = deploy => outcome,
        _ = terminated.recv() => Err(Failure::new(Exit::Unknown, "unknown", "it was ended by SIGTERM")),
    };
    match outcome.is_ok() && lost_output().is_none() {
        true => failed_apply::forget(&session),
        false => failed_apply::report(&session, attempts(&jobs, &done)).await,
    }
    outcome
}

async fn prepare(verb: Verb, set: &JobSet, writing: &Writing) -> Outcome<(Session, Vec<JobFile>)> {
    let jobs = set.read()?;
    check(verb, &jobs)?;
    let session = writing.connect()?;
    let jobs = with_full_names(&session.client, jobs).await?;
    Ok((session, jobs))
}

/// `done` are the first of the `jobs`.
fn attempts(jobs: &[JobFile], done: &[(&JobFile, Applied)]) -> api::FailedApply {
    let attempt = |(at, job): (usize, &JobFile)| {
        let applied = done.get(at).map(|(_, applied)| applied);
        api::AttemptedJob {
            name: job.name.clone(),
            version: applied.and_then(|it| it.version.try_into().ok()),
            changed: applied.is_some_and(|it| it.changed && it.withdrawn <= Some(it.version)),
        }
    };
    api::FailedApply { jobs: jobs.iter().enumerate().map(attempt).collect() }
}

/// Sends the jobs in turn, until one is not accepted.
async fn submit<'a>(
    session: &Session,
    (verb, writing): (Verb, &Writing),
    (set, jobs): (&JobSet, &'a [JobFile]),
    done: &mut Vec<(&'a JobFile, Applied)>,
) -> Outcome {
    let (mut runs, mut failure) = (BTreeMap::new(), None);
    let key = writing.key_or_new();
    for job in jobs {
        // Each write has a key of its own, and the command's key stands for them all.
        let own_key = if set.is_several() { format!("{key} {}", job.name) } else { key.clone() };
        let client = writing.keyed(&session.client, own_key).in_team(job.name.team());
        match send(&client, verb, job, set.has_variables(), &runs).await {
            Ok(applied) => {
                tell(session, verb, &job.name, &applied);
                runs.extend(applied.run.map(|run| (job.spec.name.clone(), run)));
                done.push((job, applied));
            }
            Err(Error::Unknown { cause, .. }) => {
                failure = Some(Error::Unknown { key: key.clone(), cause })
            }
            Err(error) => failure = Some(error),
        }
        if failure.is_some() {
            break;
        }
    }
    let failure = failure.map(|error| with_the_rest(error.into(), &jobs[done.len()..], set));
    if session.json {
        print_json(set, done, failure.as_ref());
    }
    failure.map_or(Ok(()), Err)?;
    advice::give(&session.client, done).await;
    Ok(())
}

/// Gives the token's team to the jobs that name none, if their order can depend on that.
pub async fn with_full_names(client: &Client, mut jobs: Vec<JobFile>) -> Outcome<Vec<JobFile>> {
    let is_bare = |job: &JobFile| job.name.team().is_none();
    let names_a_team =
        |job: &JobFile| !is_bare(job) || job.references().any(|(_, it)| it.team() != DEFAULT_TEAM);
    if jobs.len() < 2 || !jobs.iter().any(is_bare) || !jobs.iter().any(names_a_team) {
        return Ok(jobs);
    }
    // A team's token sees only its team. For any other, a bare name is of the default team.
    if let [own] = &client.teams().await?.teams[..] {
        jobs.iter_mut().for_each(|job| job.spec.name = job.name.key_in(&own.name));
    }
    job_set::in_order(jobs)
}

/// Refuses what would otherwise stop the command halfway.
fn check(verb: Verb, jobs: &[JobFile]) -> Outcome {
    let service = jobs.iter().find(|job| !job.spec.shape.is_batch());
    match (verb, service) {
        _ if jobs.len() < 2 => Ok(()),
        (Verb::Apply { if_version: Some(_) }, _) => {
            Err(Failure::bad_input("--if-version is about one job; give a single file"))
        }
        (Verb::Run, Some(JobFile { path, .. })) => Err(Failure::bad_input(format!(
            "{} is a service, and only a batch job can be run; use `apply`",
            path.display()
        ))),
        _ => Ok(()),
    }
}

/// `runs` are those that this command has started so far.
async fn send(
    client: &Client,
    verb: Verb,
    JobFile { spec, .. }: &JobFile,
    has_variables: bool,
    runs: &BTreeMap<JobKey, u32>,
) -> Result<Applied, Error> {
    match verb {
        Verb::Apply { if_version } => client.apply(spec, if_version).await,
        Verb::Run => {
            let own = spec
                .predecessors()
                .filter_map(|job| Some(format!("{}:{}", job.name(), runs.get(&job)?)));
            let after = own.reduce(|list, next| format!("{list},{next}"));
            client.run(spec, RunQuery { alongside: has_variables.then_some(true), after }).await
        }
    }
}

fn tell(session: &Session, verb: Verb, job: &JobRef, applied: &Applied) {
    match verb {
        Verb::Apply { .. } => changes::tell(session, job, applied),
        Verb::Run => {
            let what = format!(
                "Queued a run of {job} version {}{}",
                applied.version,
                changes::run_id(applied)
            );
            session.remark(session.receipt(Text::styled(BOLD, what)));
        }
    }
}

/// Names the job that failed, which is the first of the `rest`, and those that were not tried.
fn with_the_rest(mut failure: Failure, rest: &[JobFile], set: &JobSet) -> Failure {
    if let (true, [failed, untried @ ..]) = (set.is_several(), rest) {
        failure.error.message.insert_str(0, &format!("{}: ", failed.path.display()));
        if !untried.is_empty() {
            let names = changes::tally(untried.iter().map(|job| job.name.as_str()));
            failure.error.message += &format!("\nThe jobs after it were not submitted: {names}");
        }
    }
    failure
}

/// A job's failure decides the exit code, even if the wait for another is cut short.
async fn await_all(session: &Session, waiting: Waiting, done: &[(&JobFile, Applied)]) -> Outcome {
    let mut rest = done.iter().map(|(job, applied)| (&job.name, applied));
    let (epoch, mut awaited, mut failures) = (session.client.epoch(), None, Vec::new());
    let in_turn = async {
        for (job, applied) in &mut rest {
            awaited = Some(job);
            match wait::for_applied(session, job, applied).await {
                // The cluster is out of reach, or was restored.
                Err(failure) if failure.exit == Exit::Unknown => return Err(failure),
                outcome => failures.extend(outcome.err()),
            }
        }
        Ok(())
    };
    if let Err(mut cut_short) = waiting.then(in_turn).await {
        let later = wait::failures_so_far(session, rest).await;
        if session.client.epoch() == epoch {
            failures.extend(later);
        }
        if let Some(job) = awaited.filter(|_| done.len() > 1) {
            cut_short.error.message.insert_str(0, &format!("{job}: "));
        }
        failures.push(cut_short);
    }
    Failure::of_all(failures)
}
