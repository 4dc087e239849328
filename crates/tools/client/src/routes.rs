//! One method for each route of the API. Lists are read to their last page.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, header::IF_MATCH};
use serde::de::DeserializeOwned;
use tailbound_api::{
    Applied, Capacity, CapacityQuery, Cluster, Committed, Endpoints, EventList, EventQuery, Exec,
    ExecInput, ExecOutput, ExecRead, ExecTaken, Fleet, Forecast, ForecastQuery, Health, Host,
    HostList, HostUsage, IssuedToken, Job, JobList, JobSummary, Latency, LatencyQuery, LogQuery,
    Logs, NewExec, NewJoinToken, NewRevocation, NewSecret, NewToken, PageQuery, Plan, Plans,
    Report, ReportQuery, RollbackQuery, RunQuery, Scale, SecretList, TaskQuery, TeamList,
    TeamSettings, TokenList, UsageQuery, UsageReport, VolumeAbandonment, VolumeList, VolumeMove,
    VolumeQuery, VolumeRemoval, VolumeResumption, WatchQuery, Why, WhyQuery, Window,
};
use tailbound_model::{JobKey, JobSpec, Secret};

use crate::{Client, Error, send::ANSWER_TIMEOUT};

const NO_QUERY: &[(); 0] = &[];
/// The largest page that a server gives.
const PAGE: Option<usize> = Some(10_000);
/// Five weeks of the largest cell, from a slow disk.
const REPORT_TIMEOUT: Duration = Duration::from_secs(120);
/// A download that stalls ends far sooner.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Jobs.
impl Client {
    /// Submits a job. With `if_version`, only if that is its present version; 0 means none.
    pub async fn apply(&self, spec: &JobSpec, if_version: Option<u64>) -> Result<Applied, Error> {
        let body = tailbound_jobfile::to_json(spec);
        self.write(Method::PUT, &["jobs", spec.name.as_str()], |request| match if_version {
            Some(version) => request.json(&body).header(IF_MATCH, format!("\"{version}\"")),
            None => request.json(&body),
        })
        .await
    }

    /// What applying the job would do.
    pub async fn plan(&self, spec: &JobSpec) -> Result<Plan, Error> {
        let body = tailbound_jobfile::to_json(spec);
        let path = ["jobs", spec.name.as_str(), "plan"];
        self.read(Method::POST, &path, |request| request.json(&body)).await
    }

    /// What applying these jobs in a row would do. Each is a job file's JSON.
    pub async fn plan_together(&self, jobs: &[serde_json::Value]) -> Result<Plans, Error> {
        let body = serde_json::json!({ "jobs": jobs });
        self.read(Method::POST, &["plan"], |request| request.json(&body)).await
    }

    /// Starts a new run of a batch job, even if it is unchanged.
    pub async fn run(&self, spec: &JobSpec, query: RunQuery) -> Result<Applied, Error> {
        let body = tailbound_jobfile::to_json(spec);
        let path = ["jobs", spec.name.as_str(), "run"];
        self.write(Method::POST, &path, |request| request.query(&query).json(&body)).await
    }

    /// Stops a job.
    pub async fn stop(&self, job: &str) -> Result<Committed, Error> {
        self.delete(&["jobs", job]).await
    }

    /// Changes a service's number of replicas.
    pub async fn scale(&self, job: &str, replicas: u32) -> Result<Applied, Error> {
        let body = Scale { replicas };
        self.write(Method::POST, &["jobs", job, "scale"], |request| request.json(&body)).await
    }

    /// Replaces a service's replicas, as a deploy does.
    pub async fn restart(&self, job: &str) -> Result<Applied, Error> {
        self.post(&["jobs", job, "restart"]).await
    }

    /// Deploys the good version `to` again, or else the last one of another program.
    pub async fn rollback(&self, job: &str, to: Option<u32>) -> Result<Applied, Error> {
        let query = RollbackQuery { to };
        self.write(Method::POST, &["jobs", job, "rollback"], |request| request.query(&query)).await
    }

    /// Tells the servers that a deploy failed, so that a rollback after it undoes no earlier one.
    pub async fn note_failed_apply(
        &self,
        failed: &tailbound_api::FailedApply,
    ) -> Result<Committed, Error> {
        self.write(Method::POST, &["failed-applies"], |request| request.json(failed)).await
    }

    /// Lets a service's canary replace the old version.
    pub async fn promote(&self, job: &str) -> Result<Applied, Error> {
        self.post(&["jobs", job, "promote"]).await
    }

    /// A job's versions, newest first.
    pub async fn history(&self, job: &str) -> Result<tailbound_api::History, Error> {
        self.get(&["jobs", job, "history"], NO_QUERY).await
    }

    /// Every job.
    pub async fn jobs(&self) -> Result<Vec<JobSummary>, Error> {
        let list: JobList = self
            .pages(
                &["jobs"],
                |list: &mut JobList| &mut list.next,
                |list, more| list.jobs.extend(more.jobs),
            )
            .await?;
        Ok(list.jobs)
    }

    /// A job with all its tasks.
    pub async fn job(&self, job: &str) -> Result<Job, Error> {
        self.pages(
            &["jobs", job],
            |job: &mut Job| &mut job.next,
            |job, more| job.tasks.extend(more.tasks),
        )
        .await
    }

    /// A job with at most `tasks` of the tasks of its current run, in order of id.
    pub async fn job_head(&self, job: &str, tasks: usize) -> Result<Job, Error> {
        self.get(
            &["jobs", job],
            &TaskQuery { page: None, limit: Some(tasks), current_run: Some(true) },
        )
        .await
    }

    /// What has come of a version, a run or a stop.
    pub async fn outcome(
        &self,
        job: &str,
        query: tailbound_api::OutcomeQuery,
    ) -> Result<tailbound_api::JobOutcome, Error> {
        self.get_from_upgraded(&["jobs", job, "outcome"], &query).await
    }

    /// The reasons for a job's state.
    pub async fn why(&self, job: &str, query: WhyQuery) -> Result<Why, Error> {
        self.get(&["jobs", job, "why"], &query).await
    }

    /// A service's recent requests by route.
    pub async fn routes(
        &self,
        job: &str,
        query: tailbound_api::RouteQuery,
    ) -> Result<tailbound_api::RouteList, Error> {
        self.get(&["jobs", job, "routes"], &query).await
    }

    /// What each of a job's tasks uses.
    pub async fn job_usage(&self, job: &str) -> Result<tailbound_api::JobUsage, Error> {
        self.pages(
            &["jobs", job, "usage"],
            |all: &mut tailbound_api::JobUsage| &mut all.next,
            |all, more| all.tasks.extend(more.tasks),
        )
        .await
    }

    /// The rate that a service can be promised.
    pub async fn capacity(&self, job: &str, query: CapacityQuery) -> Result<Capacity, Error> {
        self.get(&["jobs", job, "capacity"], &query).await
    }

    /// The hosts that the services would need.
    pub async fn forecast(&self, query: ForecastQuery) -> Result<Forecast, Error> {
        let complete = |request: RequestBuilder| request.timeout(REPORT_TIMEOUT).query(&query);
        self.read(Method::GET, &["forecast"], complete).await
    }

    /// A service's merged latency, oldest window first.
    pub async fn latency(&self, job: &str, mut query: LatencyQuery) -> Result<Vec<Window>, Error> {
        let mut windows = Vec::new();
        loop {
            let page: Latency = self.get(&["jobs", job, "latency"], &query).await?;
            windows.extend(page.windows);
            query.page = page.next;
            if query.page.is_none() {
                return Ok(windows);
            }
        }
    }

    /// Some of the output of a job's tasks.
    pub async fn logs(&self, job: &str, query: LogQuery) -> Result<Logs, Error> {
        self.get(&["jobs", job, "logs"], &query).await
    }

    /// The tasks that may get traffic; with a tag, once they differ from it.
    pub async fn endpoints(&self, job: &str, query: WatchQuery) -> Result<Endpoints, Error> {
        let wait = query.tag.as_ref().map(|_| query.wait.unwrap_or(30));
        let path = ["jobs", job, "endpoints"];
        self.read(Method::GET, &path, |request| held(request, wait).query(&query)).await
    }
}

/// Hosts, servers and history.
impl Client {
    /// Every host.
    pub async fn hosts(&self) -> Result<HostList, Error> {
        self.pages(
            &["hosts"],
            |list: &mut HostList| &mut list.next,
            |list, more| list.hosts.extend(more.hosts),
        )
        .await
    }

    /// One host, with whatever blocks its drain.
    pub async fn host(&self, host: &str) -> Result<Host, Error> {
        self.get(&["hosts", host], NO_QUERY).await
    }

    /// A host's tasks, and what they use.
    pub async fn host_usage(&self, host: &str) -> Result<HostUsage, Error> {
        self.get(&["hosts", host, "usage"], NO_QUERY).await
    }

    /// Moves a host's tasks away, replacements first.
    pub async fn drain(&self, host: &str) -> Result<Committed, Error> {
        self.post(&["hosts", host, "drain"]).await
    }

    /// Lets a host take work again.
    pub async fn undrain(&self, host: &str) -> Result<Committed, Error> {
        self.post(&["hosts", host, "undrain"]).await
    }

    /// Removes a host that is gone for good, and frees its commitments.
    pub async fn forget(&self, host: &str) -> Result<Committed, Error> {
        self.post(&["hosts", host, "forget"]).await
    }

    /// The events that `query` selects. With a `limit`, only the first page of them.
    pub async fn events(&self, mut query: EventQuery) -> Result<EventList, Error> {
        let mut events = Vec::new();
        loop {
            let complete = |request| held(request, query.wait).query(&query);
            let page: EventList = self.read(Method::GET, &["events"], complete).await?;
            events.extend(page.events);
            if page.next.is_none() || query.limit.is_some() {
                return Ok(EventList { events, ..page });
            }
            query = EventQuery { page: page.next, after: None, last: None, wait: None, ..query };
        }
    }

    /// The leader, the servers and the task counts.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        self.get(&["cluster"], NO_QUERY).await
    }

    /// One screen's worth of the whole cluster.
    pub async fn fleet(&self) -> Result<Fleet, Error> {
        self.get(&["fleet"], NO_QUERY).await
    }

    /// Promises kept and batch work finished, over a period.
    pub async fn report(&self, query: ReportQuery) -> Result<Report, Error> {
        self.read(Method::GET, &["report"], |request| request.timeout(REPORT_TIMEOUT).query(&query))
            .await
    }

    /// One server's own view, which needs no quorum.
    pub async fn health(&self) -> Result<Health, Error> {
        self.get(&["health"], NO_QUERY).await
    }

    /// Removes a server from the cluster.
    pub async fn remove_member(&self, server: &str) -> Result<Committed, Error> {
        self.delete(&["cluster", "members", server]).await
    }

    /// Says that a removed server's disk is erased or destroyed.
    pub async fn member_erased(&self, server: &str) -> Result<Committed, Error> {
        self.post(&["cluster", "members", server, "erased"]).await
    }

    /// Changes how many servers the cluster is meant to have.
    pub async fn expect_servers(&self, servers: std::num::NonZeroU32) -> Result<Committed, Error> {
        let body = tailbound_api::Expectation { servers };
        self.write(Method::POST, &["cluster", "expect"], |request| request.json(&body)).await
    }

    /// A backup of the replicated state.
    pub async fn snapshot(&self) -> Result<Bytes, Error> {
        let complete = |request: RequestBuilder| request.timeout(SNAPSHOT_TIMEOUT);
        self.send(Method::GET, &["cluster", "snapshot"], None, complete, Ok).await
    }
}

/// Commands inside tasks.
impl Client {
    /// Starts one.
    pub async fn exec(&self, job: &str, wanted: &NewExec) -> Result<Exec, Error> {
        self.write(Method::POST, &["jobs", job, "exec"], |request| request.json(wanted)).await
    }

    /// Gives it input, or a signal.
    pub async fn exec_input(&self, job: &str, input: &ExecInput) -> Result<ExecTaken, Error> {
        self.read(Method::POST, &["jobs", job, "exec", "input"], |request| request.json(input))
            .await
    }

    /// Waits a little for its output.
    pub async fn exec_output(&self, job: &str, read: &ExecRead) -> Result<ExecOutput, Error> {
        self.read(Method::POST, &["jobs", job, "exec", "output"], |request| request.json(read))
            .await
    }
}

/// Tokens and secrets.
impl Client {
    /// The API tokens, without their secrets.
    pub async fn tokens(&self) -> Result<TokenList, Error> {
        self.get(&["tokens"], NO_QUERY).await
    }

    /// Issues an API token.
    pub async fn create_token(&self, token: &NewToken) -> Result<IssuedToken, Error> {
        self.write(Method::POST, &["tokens"], |request| request.json(token)).await
    }

    /// Revokes an API token.
    pub async fn revoke_token(&self, name: &str) -> Result<Committed, Error> {
        self.delete(&["tokens", name]).await
    }

    /// Lets a restored backup's API tokens work, though a relay has not said which were revoked.
    pub async fn resume_tokens(&self) -> Result<Committed, Error> {
        self.post(&["cluster", "resume-tokens"]).await
    }

    /// Issues a token with which a node joins. It is a write only if this client was given a key.
    pub async fn create_join_token(&self, token: &NewJoinToken) -> Result<IssuedToken, Error> {
        match self.has_key() {
            true => self.write(Method::POST, &["join-tokens"], |request| request.json(token)).await,
            false => self.read(Method::POST, &["join-tokens"], |request| request.json(token)).await,
        }
    }

    /// Revokes a node's certificates, and the join tokens made so far for its name.
    pub async fn revoke_node(&self, node: &NewRevocation) -> Result<Committed, Error> {
        self.write(Method::POST, &["revocations"], |request| request.json(node)).await
    }

    /// The secrets' names.
    pub async fn secrets(&self) -> Result<SecretList, Error> {
        self.get(&["secrets"], NO_QUERY).await
    }

    /// Stores a secret.
    pub async fn set_secret(&self, name: &str, value: Secret) -> Result<Committed, Error> {
        let body = NewSecret { value };
        self.write(Method::PUT, &["secrets", name], |request| request.json(&body)).await
    }

    /// Deletes a secret.
    pub async fn delete_secret(&self, name: &str) -> Result<Committed, Error> {
        self.delete(&["secrets", name]).await
    }
}

/// Teams.
impl Client {
    /// The teams that the token may see.
    pub async fn teams(&self) -> Result<TeamList, Error> {
        self.get(&["teams"], NO_QUERY).await
    }

    /// What those teams used, over a period.
    pub async fn usage(&self, query: UsageQuery) -> Result<UsageReport, Error> {
        self.get(&["usage"], &query).await
    }

    /// Makes a team, or changes its limits.
    pub async fn set_team(&self, team: &str, settings: TeamSettings) -> Result<Committed, Error> {
        self.write(Method::PUT, &["teams", team], |request| request.json(&settings)).await
    }

    /// Removes a team that owns nothing.
    pub async fn remove_team(&self, team: &str) -> Result<Committed, Error> {
        self.delete(&["teams", team]).await
    }
}

/// Volumes.
impl Client {
    /// The volumes of one job, or of all.
    pub async fn volumes(&self, job: Option<JobKey>) -> Result<VolumeList, Error> {
        let mut query = VolumeQuery { job, page: None, limit: PAGE };
        let mut volumes = Vec::new();
        loop {
            let list: VolumeList = self.get(&["volumes"], &query).await?;
            volumes.extend(list.volumes);
            query.page = list.next;
            if query.page.is_none() {
                return Ok(VolumeList { volumes, next: None, awaits_resume: list.awaits_resume });
            }
        }
    }

    /// Deletes a job's volumes.
    pub async fn remove_volumes(
        &self,
        job: &str,
        which: &VolumeRemoval,
    ) -> Result<Committed, Error> {
        self.write(Method::DELETE, &["volumes", job], |request| request.query(which)).await
    }

    /// Lets a replica start again with empty volumes.
    pub async fn abandon_volumes(&self, job: &str, replica: u32) -> Result<Committed, Error> {
        let body = VolumeAbandonment { replica };
        self.write(Method::POST, &["volumes", job, "abandon"], |request| request.json(&body)).await
    }

    /// Lets a replica start on whatever its folder holds.
    pub async fn accept_volumes(&self, job: &str, replica: u32) -> Result<Committed, Error> {
        let body = tailbound_api::VolumeAcceptance { replica };
        self.write(Method::POST, &["volumes", job, "accept"], |request| request.json(&body)).await
    }

    /// Runs a replica on the host to which its folder was copied.
    pub async fn move_volumes(&self, job: &str, order: &VolumeMove) -> Result<Committed, Error> {
        self.write(Method::POST, &["volumes", job, "move"], |request| request.json(order)).await
    }

    /// Lets volumes be used, made and removed again after a restore.
    pub async fn resume_volumes(&self, force: bool) -> Result<Committed, Error> {
        let body = VolumeResumption { force: Some(force) };
        self.write(Method::POST, &["cluster", "resume-volumes"], |request| request.json(&body))
            .await
    }
}

impl Client {
    async fn post<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T, Error> {
        self.write(Method::POST, path, |request| request).await
    }

    async fn delete(&self, path: &[&str]) -> Result<Committed, Error> {
        self.write(Method::DELETE, path, |request| request).await
    }

    /// Reads the first page, and `append`s each later one to it.
    async fn pages<T: DeserializeOwned>(
        &self,
        path: &[&str],
        next: fn(&mut T) -> &mut Option<String>,
        append: fn(&mut T, T),
    ) -> Result<T, Error> {
        let mut whole: T = self.get(path, &PageQuery { page: None, limit: PAGE }).await?;
        let mut page = next(&mut whole).take();
        while page.is_some() {
            let mut more: T = self.get(path, &PageQuery { page, limit: PAGE }).await?;
            page = next(&mut more).take();
            append(&mut whole, more);
        }
        Ok(whole)
    }
}

/// Allows for the time that the server was asked to hold its answer back.
fn held(request: RequestBuilder, wait_seconds: Option<u64>) -> RequestBuilder {
    request.timeout(ANSWER_TIMEOUT.saturating_add(Duration::from_secs(wait_seconds.unwrap_or(0))))
}
