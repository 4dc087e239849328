//! Listing, setting and removing teams, and adding up their use.

use std::{collections::BTreeMap, num::NonZeroU32};

use axum::{Extension, Json, response::Response};
use tailbound_api::{Committed, Team, TeamList, TeamSettings, TeamUsage, UsageQuery, UsageReport};
use tailbound_jobfile::limits::{MAX_CPU_QUOTA, MAX_WEIGHT};
use tailbound_ledger::{Setting, TeamChange, Usage};
use tailbound_model::{Memory, Millicores, Resources, TeamName, UnixMillis};
use tailbound_planner::Request;

use super::{latency::period, report::DEFAULT_SECONDS, write::Write};
use crate::http::{ApiError, ApiResult, Cleared, Input, Name, Query, json_aside};

pub async fn list(
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
) -> ApiResult<Response> {
    json_aside(move || {
        let mut claims = BTreeMap::<&str, Resources>::new();
        for (job, claim) in ledger.claims(|team| scope.shows(team)) {
            *claims.entry(job.name().team()).or_default() += claim;
        }
        let teams = ledger.teams().filter(|(name, _)| scope.shows(name.as_str()));
        let teams = teams.map(|(name, team)| Team {
            name: name.clone(),
            cpu: team.limits.cpu.map(Millicores::cores),
            memory: team.limits.memory.map(|memory| memory.0),
            weight: team.limits.weight.get(),
            max_queued: team.limits.max_queued,
            committed: claims.get(name.as_str()).copied().unwrap_or_default().into(),
            queued: team.queued,
        });
        Ok(TeamList { teams: teams.collect() })
    })
    .await
}

pub async fn usage(
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Query(query): Query<UsageQuery>,
) -> ApiResult<Response> {
    let (from, to) = period(query.from, query.to)?;
    let [from, to] = [from, to].map(|second| second.map(|it| UnixMillis(it * 1000)));
    json_aside(move || {
        let teams = || ledger.teams_ever().filter(|(name, _)| scope.shows(name.as_str()));
        let to = to.unwrap_or(UnixMillis(u64::MAX)).min(ledger.stamp().wall);
        let from = from.unwrap_or(UnixMillis(to.0.saturating_sub(DEFAULT_SECONDS * 1000)));
        let from = teams()
            .filter_map(|(_, team)| ledger.use_known_from(team))
            .fold(from.max(scope.origin().time), Ord::max)
            .min(to);
        let teams = teams().filter_map(|(name, team)| {
            let used = ledger.use_in(team, from..to);
            (used != Usage::default() || ledger.team(name.as_str()).is_ok()).then(|| TeamUsage {
                team: name.clone(),
                committed_core_hours: used.committed_cpu / 3600.0,
                committed_gib_hours: used.committed_memory / 3600.0,
                best_effort_core_hours: used.best_effort_cpu / 3600.0,
                best_effort_gib_hours: used.best_effort_memory / 3600.0,
            })
        });
        Ok(UsageReport { from: from.seconds(), to: to.seconds(), teams: teams.collect() })
    })
    .await
}

pub async fn set(
    write: Write,
    Name(name): Name<TeamName>,
    Input(given): Input<TeamSettings>,
) -> ApiResult<Json<Committed>> {
    if given.cpu.flatten().is_some_and(|cores| !(0.0..=MAX_CPU_QUOTA.cores()).contains(&cores)) {
        let fix = format!("give 0 to {MAX_CPU_QUOTA}, or null for no limit");
        return Err(ApiError::invalid("cpu", fix));
    }
    let weight = given.weight.map(|weight| {
        let valid = NonZeroU32::new(weight).filter(|_| weight <= MAX_WEIGHT);
        valid.ok_or_else(|| ApiError::invalid("weight", format!("give 1 to {MAX_WEIGHT}")))
    });
    let settings = [
        given.cpu.map(|cores| Setting::Cpu(cores.map(Millicores::from_cores))),
        given.memory.map(|bytes| Setting::Memory(bytes.map(Memory))),
        weight.transpose()?.map(Setting::Weight),
        given.max_queued.map(Setting::MaxQueued),
    ];
    let change = TeamChange::Set(name, settings.into_iter().flatten().collect());
    write.simply(Request::Team(change), given).await
}

pub async fn remove(write: Write, Name(name): Name<TeamName>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Team(TeamChange::Remove(name)), ()).await
}
