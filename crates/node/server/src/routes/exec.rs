//! `POST /v1/jobs/NAME/exec`, and the input and output of the command that it starts.
//!
//! The session is on the host, so a server keeps nothing between requests and checks the token of each.

use std::sync::Arc;

use axum::{Json, extract::State, http::StatusCode};
use tailbound_api::{
    self as api, Exec, ExecOutput, ExecRead, ExecTaken, MAX_EXEC_INPUT_BYTES, NewExec,
};
use tailbound_hierarchy::{Answer, AskError, Question};
use tailbound_jobfile::limits::{MAX_COMMAND_BYTES, MAX_TEXT_BYTES};
use tailbound_ledger::Placement;
use tailbound_model::{HostName, JobKey};
use tailbound_planner::Request;
use tailbound_wire::{ExecInput, ExecProgress, ExecQuery, ExecStep, Terminal};

use super::write::Write;
use crate::{
    http::{ApiError, ApiResult, Input, Name},
    replica::Replica,
};

/// The command starts only once the log has the event that tells of it.
pub async fn start(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Name(job): Name<JobKey>,
    Input(wanted): Input<NewExec>,
) -> ApiResult<Json<Exec>> {
    let (command, terminal) = (wanted.command.clone(), terminal(wanted.terminal.clone())?);
    let line = command.join(" ");
    if command.first().is_none_or(String::is_empty)
        || line.contains('\0')
        || line.len() > MAX_COMMAND_BYTES
    {
        let fix = format!(
            "give a program and its arguments, of at most {MAX_COMMAND_BYTES} bytes and with no NUL"
        );
        return Err(ApiError::invalid("command", fix));
    }
    // A repeat with the same key finds the same session.
    let id = u128::from_be_bytes(std::array::from_fn(|at| write.nonce[at]));
    let request = Request::Exec { job: job.clone(), task: wanted.task, command: line };
    let mut receipt = write.commit(request, wanted).await?;
    let Placement { task, host, .. } =
        receipt.placements.pop().ok_or_else(|| ApiError::internal("no task was chosen"))?;
    if replica
        .applied()
        .host_named(host.as_str())
        .is_none_or(|it| it.registered_index > receipt.index)
    {
        return Err(refused(format!(
            "the agent of {host} has restarted, so the command may have run already"
        )));
    }
    let session = format!("{id:032x}.{host}");
    ask(&replica, job, &session, ExecStep::Start { task, command, terminal }).await?;
    Ok(Json(Exec { session, task, host }))
}

pub async fn input(
    State(replica): State<Arc<Replica>>,
    Name(job): Name<JobKey>,
    Input(input): Input<api::ExecInput>,
) -> ApiResult<Json<ExecTaken>> {
    let api::ExecInput { session, offset: from, stdin: bytes, end: ends, interrupts, kill, .. } =
        input;
    if bytes.len() > MAX_EXEC_INPUT_BYTES {
        return Err(ApiError::invalid(
            "stdin",
            format!("send at most {MAX_EXEC_INPUT_BYTES} bytes at a time"),
        ));
    }
    let input =
        ExecInput { from, bytes, ends, terminal: terminal(input.terminal)?, interrupts, kill };
    Ok(Json(ExecTaken {
        offset: ask(&replica, job, &session, ExecStep::Write(input)).await?.taken,
    }))
}

pub async fn output(
    State(replica): State<Arc<Replica>>,
    Name(job): Name<JobKey>,
    Input(read): Input<ExecRead>,
) -> ApiResult<Json<ExecOutput>> {
    let step = ExecStep::Read { stdout: read.stdout_offset, stderr: read.stderr_offset };
    let ExecProgress { stdout, stderr, exit_code, .. } =
        ask(&replica, job, &read.session, step).await?;
    Ok(Json(ExecOutput { stdout, stderr, exit_code }))
}

fn terminal(given: Option<api::Terminal>) -> ApiResult<Option<Terminal>> {
    let Some(api::Terminal { term, rows, columns }) = given else { return Ok(None) };
    if term.len() > MAX_TEXT_BYTES || term.contains(char::is_control) {
        return Err(ApiError::invalid("terminal.term", "give a name such as xterm-256color"));
    }
    Ok(Some(Terminal { term, rows, columns }))
}

fn refused(message: String) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "exec_refused", message)
}

async fn ask(
    replica: &Replica,
    job: JobKey,
    session: &str,
    step: ExecStep,
) -> ApiResult<ExecProgress> {
    let parse = |(id, host): (&str, &str)| {
        Some((u128::from_str_radix(id, 16).ok()?, host.parse::<HostName>().ok()?))
    };
    let Some((session, host)) = session.split_once('.').and_then(parse) else {
        return Err(ApiError::invalid("session", "give the one that the command was started with"));
    };
    match replica.hub.ask(&host, Question::Exec(ExecQuery { job, session, step }.into())).await {
        Ok(Answer::Exec(progress)) => Ok(progress),
        Ok(_) => Err(ApiError::internal(format!("{host} answered another question"))),
        Err(AskError::Refused(reason)) => Err(refused(reason)),
        Err(silence) => Err(ApiError::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", silence)),
    }
}
