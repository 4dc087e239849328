//! Every route of the API, with the role that it needs.
//!
//! A token that is confined to a team may call the routes of a job, and those marked `for_teams`.

mod access;
mod capacity;
mod causes;
mod changes;
pub mod cluster;
mod discovery;
mod enrolment;
mod events;
mod exec;
mod forecast;
mod gateways;
mod history;
mod hosts;
mod inspection;
mod jobs;
mod latency;
mod log_cursor;
mod logs;
mod outcome;
mod plans;
mod report;
mod savings;
mod teams;
pub mod versions;
mod volumes;
mod watch;
mod why;
mod write;

use std::{
    borrow::Cow,
    sync::{Arc, LazyLock},
};

use axum::Json;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::Value;
use tailbound_api::{
    self as api,
    Role::{Admin, Deployer, Reader},
};
use tailbound_ledger::{Job, Ledger, Refusal};
use tailbound_model::JobKey;

use crate::{
    http::{
        Access::{Local, Open, Read, Rehearsal, Write},
        ApiResult, Route, openapi,
    },
    metrics,
};

/// The whole API.
pub fn table() -> Vec<Route> {
    [
        job_writes(),
        job_reads(),
        commands(),
        fleet(),
        stored_data(),
        servers(),
        credentials(),
        team_routes(),
    ]
    .into_iter()
    .flatten()
    .collect()
}

fn job_writes() -> Vec<Route> {
    vec![
        Route::new("PUT /v1/jobs/{name}", Write(Deployer), changes::submit)
            .summary("Submit a job, or a new version of it")
            .body::<JobFile>()
            .answer::<api::Applied>(),
        Route::new("DELETE /v1/jobs/{name}", Write(Deployer), changes::stop)
            .summary("Stop a job")
            .answer::<api::Committed>(),
        Route::new("POST /v1/jobs/{name}/plan", Rehearsal(Reader), plans::one)
            .summary("Show what submitting a job would do")
            .body::<JobFile>()
            .answer::<api::Plan>(),
        Route::new("POST /v1/plan", Rehearsal(Reader), plans::several)
            .for_teams()
            .summary("Show what submitting several jobs in a row would do")
            .body::<plans::JobFiles>()
            .answer::<api::Plans>(),
        Route::new("POST /v1/jobs/{name}/run", Write(Deployer), changes::run)
            .summary("Start a new run of a batch job")
            .query::<api::RunQuery>()
            .body::<JobFile>()
            .answer::<api::Applied>(),
        Route::new("POST /v1/jobs/{name}/scale", Write(Deployer), changes::scale)
            .summary("Change a service's number of replicas")
            .body::<api::Scale>()
            .answer::<api::Applied>(),
        Route::new("POST /v1/jobs/{name}/restart", Write(Deployer), changes::restart)
            .summary("Replace every task in a rolling deploy")
            .answer::<api::Applied>(),
        Route::new("POST /v1/jobs/{name}/rollback", Write(Deployer), changes::roll_back)
            .summary("Return to an earlier good version")
            .query::<api::RollbackQuery>()
            .answer::<api::Applied>(),
        Route::new("POST /v1/failed-applies", Write(Deployer), changes::note_failed_apply)
            .for_teams()
            .summary("Keep a rollback after a failed deploy from undoing an earlier one")
            .body::<api::FailedApply>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/jobs/{name}/promote", Write(Deployer), changes::promote)
            .summary("Let a canary replace the old version")
            .answer::<api::Applied>(),
    ]
}

fn job_reads() -> Vec<Route> {
    vec![
        Route::new("GET /v1/jobs", Read(Reader), jobs::list)
            .for_teams()
            .summary("List jobs")
            .query::<api::JobQuery>()
            .answer::<api::JobList>(),
        Route::new("GET /v1/jobs/{name}", Read(Reader), jobs::read)
            .summary("Read a job and its tasks")
            .query::<api::TaskQuery>()
            .answer::<api::Job>(),
        Route::new("GET /v1/jobs/{name}/outcome", Read(Reader), outcome::read)
            .summary("Say what has come of a version, a run or a stop")
            .query::<api::OutcomeQuery>()
            .answer::<api::JobOutcome>(),
        Route::new("GET /v1/jobs/{name}/why", Read(Reader), why::explain)
            .summary("Explain a job's refusals, throttles, moves and resizes")
            .query::<api::WhyQuery>()
            .answer::<api::Why>(),
        Route::new("GET /v1/jobs/{name}/history", Read(Reader), versions::history)
            .summary("List a job's versions")
            .answer::<api::History>(),
        Route::new("GET /v1/jobs/{name}/latency", Read(Reader), latency::read)
            .summary("Read a service's latency, merged over its replicas")
            .query::<api::LatencyQuery>()
            .answer::<api::Latency>(),
        Route::new("GET /v1/jobs/{name}/routes", Read(Reader), inspection::routes)
            .summary("Read a service's recent requests by route")
            .query::<api::RouteQuery>()
            .answer::<api::RouteList>(),
        Route::new("GET /v1/jobs/{name}/usage", Read(Reader), inspection::usage)
            .summary("Read each task's CPU, memory and restarts")
            .query::<api::PageQuery>()
            .answer::<api::JobUsage>(),
        Route::new("GET /v1/jobs/{name}/capacity", Read(Reader), capacity::read)
            .summary("Read the rate that a service can be promised, and its curve")
            .query::<api::CapacityQuery>()
            .answer::<api::Capacity>(),
        Route::new("GET /v1/jobs/{name}/logs", Read(Reader), logs::read)
            .summary("Read tasks' output")
            .query::<api::LogQuery>()
            .answer::<api::Logs>(),
        Route::new("GET /v1/jobs/{name}/endpoints", Read(Reader), discovery::endpoints)
            .summary("Read or watch a job's ready endpoints")
            .query::<api::WatchQuery>()
            .answer::<api::Endpoints>(),
        Route::new("GET /v1/discovery/traefik", Read(Reader), discovery::traefik)
            .for_teams()
            .summary("Ready endpoints, for Traefik's HTTP provider")
            .query::<api::ServiceQuery>(),
        Route::new("GET /v1/discovery/prometheus", Read(Reader), discovery::prometheus)
            .for_teams()
            .summary("Ready endpoints, for Prometheus's http_sd")
            .query::<api::TargetQuery>(),
    ]
}

fn commands() -> Vec<Route> {
    vec![
        Route::new("POST /v1/jobs/{name}/exec", Write(Deployer), exec::start)
            .summary("Start a command inside one of a job's tasks")
            .body::<api::NewExec>()
            .answer::<api::Exec>(),
        Route::new("POST /v1/jobs/{name}/exec/input", Read(Deployer), exec::input)
            .summary("Give that command input, or a signal")
            .body::<api::ExecInput>()
            .answer::<api::ExecTaken>(),
        Route::new("POST /v1/jobs/{name}/exec/output", Read(Deployer), exec::output)
            .summary("Wait for that command's output and exit code")
            .body::<api::ExecRead>()
            .answer::<api::ExecOutput>(),
    ]
}

fn fleet() -> Vec<Route> {
    vec![
        Route::new("GET /v1/hosts", Read(Reader), hosts::list)
            .for_teams()
            .summary("List hosts")
            .query::<api::PageQuery>()
            .answer::<api::HostList>(),
        Route::new("GET /v1/hosts/{name}", Read(Reader), hosts::read)
            .for_teams()
            .summary("Read a host, and what would block its drain")
            .answer::<api::Host>(),
        Route::new("GET /v1/hosts/{name}/usage", Read(Reader), hosts::usage)
            .for_teams()
            .summary("Read a host's tasks with their use, and its last quarter of an hour")
            .answer::<api::HostUsage>(),
        Route::new("POST /v1/hosts/{name}/drain", Write(Admin), hosts::drain)
            .summary("Empty a host, starting replacements first")
            .answer::<api::Committed>(),
        Route::new("POST /v1/hosts/{name}/undrain", Write(Admin), hosts::undrain)
            .summary("Let a drained host take work again")
            .answer::<api::Committed>(),
        Route::new("POST /v1/hosts/{name}/forget", Write(Admin), hosts::forget)
            .summary("Write off a host and everything on it")
            .answer::<api::Committed>(),
        Route::new("GET /v1/events", Read(Reader), events::list)
            .for_teams()
            .summary("Read or follow the cluster's history")
            .query::<api::EventQuery>()
            .answer::<api::EventList>(),
        Route::new("GET /v1/fleet", Read(Reader), cluster::fleet)
            .for_teams()
            .summary("Summarise promises, hosts, harvest and refusals")
            .answer::<api::Fleet>(),
        Route::new("GET /v1/forecast", Read(Reader), forecast::read)
            .for_teams()
            .summary("Count the hosts that services would need with other traffic or fewer hosts")
            .query::<api::ForecastQuery>()
            .answer::<api::Forecast>(),
        Route::new("GET /v1/report", Read(Reader), report::read)
            .for_teams()
            .summary("Add up promises kept and batch work finished over a period")
            .query::<api::ReportQuery>()
            .answer::<api::Report>(),
        Route::new("GET /v1/incidents", Read(Reader), report::incidents)
            .for_teams()
            .summary("List the last hour's breaches")
            .query::<api::IncidentQuery>()
            .answer::<api::IncidentList>(),
    ]
}

fn stored_data() -> Vec<Route> {
    vec![
        Route::new("GET /v1/volumes", Read(Reader), volumes::list)
            .for_teams()
            .summary("List each replica's volumes")
            .query::<api::VolumeQuery>()
            .answer::<api::VolumeList>(),
        Route::new("DELETE /v1/volumes/{name}", Write(Admin), volumes::remove)
            .for_teams()
            .summary("Delete a job's volumes, and the data in them")
            .query::<api::VolumeRemoval>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/volumes/{name}/abandon", Write(Admin), volumes::abandon)
            .for_teams()
            .summary("Let a replica start again with empty volumes, on any host")
            .body::<api::VolumeAbandonment>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/volumes/{name}/accept", Write(Admin), volumes::accept)
            .for_teams()
            .summary("Let a replica start on files that differ from those that it left")
            .body::<api::VolumeAcceptance>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/volumes/{name}/move", Write(Admin), volumes::relocate)
            .for_teams()
            .summary("Run a replica on the host to which its folder was copied")
            .body::<api::VolumeMove>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/cluster/resume-volumes", Write(Admin), volumes::resume)
            .summary("Let volumes be used, made and removed again after a restore")
            .body::<api::VolumeResumption>()
            .answer::<api::Committed>(),
    ]
}

fn servers() -> Vec<Route> {
    vec![
        Route::new("GET /v1/cluster", Read(Reader), cluster::read)
            .for_teams()
            .summary("Read the leader, the servers and the task counts")
            .answer::<api::Cluster>(),
        Route::new("DELETE /v1/cluster/members/{name}", Write(Admin), cluster::remove_member)
            .summary("Remove a server, and revoke it")
            .answer::<api::Committed>(),
        Route::new("POST /v1/cluster/members/{name}/erased", Write(Admin), cluster::erased)
            .summary("Say that a removed server's disk is erased or destroyed")
            .answer::<api::Committed>(),
        Route::new("POST /v1/cluster/expect", Write(Admin), cluster::expect)
            .summary("Change how many servers the cluster is meant to have")
            .body::<api::Expectation>()
            .answer::<api::Committed>(),
        Route::new("GET /v1/cluster/snapshot", Read(Admin), cluster::snapshot)
            .summary("Download a backup, which holds the cluster's secrets"),
        Route::new("GET /v1/health", Open, cluster::health)
            .summary("Ask one server how it is")
            .answer::<api::Health>(),
        Route::new("GET /metrics", Local(Reader), metrics::scrape)
            .for_teams()
            .summary("Prometheus metrics"),
        Route::new("GET /v1/openapi.json", Open, describe).summary("This document"),
    ]
}

fn credentials() -> Vec<Route> {
    vec![
        Route::new("GET /v1/tokens", Read(Admin), access::list_tokens)
            .for_teams()
            .summary("List API tokens")
            .answer::<api::TokenList>(),
        Route::new("POST /v1/tokens", Write(Admin), access::create_token)
            .for_teams()
            .summary("Make an API token")
            .body::<api::NewToken>()
            .answer::<api::IssuedToken>(),
        Route::new("DELETE /v1/tokens/{name}", Write(Admin), access::revoke_token)
            .for_teams()
            .summary("Revoke an API token")
            .answer::<api::Committed>(),
        Route::new("POST /v1/cluster/resume-tokens", Write(Admin), access::resume_tokens)
            .summary("Let a restored backup's API tokens work, though a relay has not reported")
            .answer::<api::Committed>(),
        Route::new("GET /v1/secrets", Read(Deployer), access::list_secrets)
            .for_teams()
            .summary("List the names of secrets")
            .answer::<api::SecretList>(),
        Route::new("PUT /v1/secrets/{name}", Write(Deployer), access::set_secret)
            .for_teams()
            .summary("Set a secret")
            .body::<api::NewSecret>()
            .answer::<api::Committed>(),
        Route::new("DELETE /v1/secrets/{name}", Write(Deployer), access::remove_secret)
            .for_teams()
            .summary("Remove a secret that no job uses")
            .answer::<api::Committed>(),
        Route::new("POST /v1/join-tokens", Local(Admin), enrolment::create_token)
            .summary("Make a token with which nodes can join")
            .body::<api::NewJoinToken>()
            .answer::<api::IssuedToken>(),
        Route::new("POST /v1/revocations", Write(Admin), enrolment::revoke)
            .mends_relays()
            .summary("Revoke a node's certificates, and the join tokens made so far for its name")
            .body::<api::NewRevocation>()
            .answer::<api::Committed>(),
        Route::new("POST /v1/gateway-routes", Open, gateways::routes)
            .summary("Watch the routes and their certificates; gateways call this")
            .body::<gateways::GatewayRequest>(),
        Route::new("POST /v1/join", Open, enrolment::join)
            .summary("Trade a join token or a certificate for a certificate; nodes call this")
            .body::<serde_json::Map<String, Value>>(),
    ]
}

fn team_routes() -> Vec<Route> {
    vec![
        Route::new("GET /v1/teams", Read(Reader), teams::list)
            .for_teams()
            .summary("List teams, with their limits and what they hold")
            .answer::<api::TeamList>(),
        Route::new("GET /v1/usage", Read(Reader), teams::usage)
            .for_teams()
            .summary("Add up each team's core-hours and GiB-hours over a period")
            .query::<api::UsageQuery>()
            .answer::<api::UsageReport>(),
        Route::new("PUT /v1/teams/{name}", Write(Admin), teams::set)
            .summary("Make a team, or change its limits")
            .body::<api::TeamSettings>()
            .answer::<api::Committed>(),
        Route::new("DELETE /v1/teams/{name}", Write(Admin), teams::remove)
            .summary("Remove a team that owns nothing")
            .answer::<api::Committed>(),
    ]
}

async fn describe() -> Json<&'static Value> {
    static DOCUMENT: LazyLock<Value> = LazyLock::new(|| openapi::document(&table()));
    Json(&DOCUMENT)
}

/// Stands for the job file's fields in the OpenAPI document.
struct JobFile;

impl JsonSchema for JobFile {
    fn schema_name() -> Cow<'static, str> {
        "JobFile".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        let mut schema =
            Schema::try_from(tailbound_jobfile::schema()).expect("a schema is an object");
        schema.remove("$schema");
        // Generators take "a `command` or an `image`" for two types of job. The server still checks it.
        schema.remove("anyOf");
        // The path gives the name.
        if let Some(Value::Array(required)) = schema.get_mut("required") {
            required.retain(|field| field != "name");
        }
        schema
    }
}

/// The ledger in which to look for a job that may have ended long ago.
fn with_record(ledger: Arc<Ledger>, name: &JobKey) -> Arc<Ledger> {
    let ledger = with_waiting_versions(ledger);
    ledger.revived(name.as_str()).map_or(ledger, Arc::new)
}

fn with_waiting_versions(ledger: Arc<Ledger>) -> Arc<Ledger> {
    ledger.with_waiting_versions().map_or(ledger, Arc::new)
}

fn find_job<'a>(ledger: &'a Ledger, name: &JobKey) -> ApiResult<&'a Job> {
    ledger.job_named(name.as_str()).ok_or_else(|| Refusal::UnknownJob(name.clone()).into())
}
