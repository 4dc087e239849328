//! Which job holds each route on the gateways.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, JobSpec, Route, Secret, SecretKey};
use tailbound_wire::RouteTable;

use crate::{Job, Ledger, Refusal};

/// Every gateway gets the whole table at each change.
const MAX_ROUTES: usize = 10_000;

/// The routes of the jobs that are not stopped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Routes {
    of_jobs: OrdMap<JobKey, Vec<Route>>,
    /// By host and path.
    holders: OrdMap<(String, String), JobKey>,
    /// The log index at which a route or its certificate last changed.
    changed: u64,
}

fn key(route: &Route) -> (String, String) {
    (route.host.clone(), route.path.clone())
}

impl Ledger {
    /// The routes that lead to a job.
    pub fn routes_of(&self, job: &JobKey) -> &[Route] {
        self.routes.of_jobs.get(job).map_or(&[], Vec::as_slice)
    }

    /// The job's specification, with the routes that it has. A rollback may have left it other ones.
    pub fn spec_in_force(&self, job: &Job) -> JobSpec {
        let expose = if job.stopped { &job.spec().expose } else { self.routes_of(job.name()) };
        JobSpec { expose: expose.into(), ..JobSpec::clone(&job.file().spec) }
    }

    /// The jobs that have routes.
    pub(crate) fn exposed(&self) -> impl Iterator<Item = &Job> {
        self.routes.of_jobs.keys().filter_map(|name| self.job_named(name.as_str()))
    }

    fn all_routes(&self) -> impl Iterator<Item = (&JobKey, &Route)> {
        self.routes.of_jobs.iter().flat_map(|(job, routes)| routes.iter().map(move |it| (job, it)))
    }

    /// The routes that versions which wait will have.
    fn awaited_routes(&self) -> impl Iterator<Item = (&JobKey, &Route)> {
        let specs = self.pending.iter().filter_map(|id| Some(&self.jobs[id].waiting()?.spec));
        specs.flat_map(|spec| spec.expose.iter().map(move |it| (&spec.name, it)))
    }

    /// The routes whose certificate is in this secret, with those of versions that wait.
    pub fn routes_with<'a>(
        &'a self,
        secret: &'a SecretKey,
    ) -> impl Iterator<Item = (&'a JobKey, &'a Route)> {
        self.all_routes()
            .chain(self.awaited_routes())
            .filter(|(job, it)| it.tls.as_ref().is_some_and(|name| job.secret(name) == *secret))
    }

    /// Why `check` rejects the certificate of a route that the job would gain with `spec`, if it does.
    /// One that has expired on a route that the job has already holds up no deploy.
    pub fn unusable_certificate(
        &self,
        spec: &JobSpec,
        check: impl Fn(&Secret, &str) -> Result<(), String>,
    ) -> Option<String> {
        let mut gained = spec.expose.iter().filter(|it| !self.routes_of(&spec.name).contains(it));
        gained.find_map(|Route { host, tls, .. }| {
            let name = tls.as_ref()?;
            let cause = check(self.access.secrets.get(&spec.name.secret(name))?, host).err()?;
            Some(format!("cannot use the secret {name}: {cause}"))
        })
    }

    /// Differs whenever [`Self::route_table`] does.
    pub fn routes_version(&self) -> tailbound_model::Version {
        tailbound_model::Version { index: self.routes.changed, ..self.version }
    }

    /// What a gateway serves.
    pub fn route_table(&self) -> RouteTable {
        let secrets = self.all_routes().filter_map(|(job, route)| {
            let name = job.secret(route.tls.as_ref()?);
            self.access.secrets.get(&name).map(|value| (name, value.clone()))
        });
        RouteTable {
            version: self.routes_version(),
            routes: self.all_routes().map(|(job, route)| (route.clone(), job.clone())).collect(),
            certificates: secrets.collect(),
        }
    }

    pub(crate) fn check_routes(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let (job, holders) = (&spec.name, &self.routes.holders);
        for route in &spec.expose {
            let Route { host, tls, .. } = route;
            let first = holders.range((host.clone(), String::new())..).next();
            let awaited = || self.awaited_routes().filter(|it| it.0 != job && it.1.host == *host);
            if first.is_some_and(|(at, holder)| at.0 == *host && holder.team() != job.team())
                || awaited().any(|(holder, _)| holder.team() != job.team())
            {
                return Err(Refusal::InUse(format!("expose: {host} belongs to another team")));
            }
            let next_holder = || awaited().find(|it| key(it.1) == key(route)).map(|it| it.0);
            if let Some(holder) =
                holders.get(&key(route)).or_else(next_holder).filter(|holder| *holder != job)
            {
                return Err(Refusal::InUse(format!(
                    "expose: {route} leads to the job {holder}; take it out of that job first, or choose another path"
                )));
            }
            if let Some(name) =
                tls.as_ref().filter(|it| !self.access.secrets.contains_key(&job.secret(it)))
            {
                return Err(Refusal::Invalid(format!(
                    "expose.tls: there is no secret named {name}; run `cat cert.pem key.pem | tailbound secret set {name}`"
                )));
            }
        }
        match holders.len() - self.routes_of(job).len() + spec.expose.len() {
            ..=MAX_ROUTES => Ok(()),
            _ => Err(Refusal::Limit(format!("the cluster holds its limit of {MAX_ROUTES} routes"))),
        }
    }

    /// Replaces a job's routes with some that [`Self::check_routes`] has passed.
    pub(crate) fn set_routes(&mut self, job: &JobKey, new: &[Route]) {
        if self.routes_of(job) == new {
            return;
        }
        let Routes { of_jobs, holders, changed } = &mut self.routes;
        for old in of_jobs.remove(job).unwrap_or_default() {
            holders.remove(&key(&old));
        }
        holders.extend(new.iter().map(|route| (key(route), job.clone())));
        of_jobs.extend((!new.is_empty()).then(|| (job.clone(), new.to_vec())));
        *changed = self.version.index;
    }

    pub(crate) fn check_secret_is_unrouted(&self, secret: &SecretKey) -> Result<(), Refusal> {
        self.routes_with(secret).next().map_or(Ok(()), |(job, route)| {
            Err(Refusal::Invalid(format!(
                "the secret {secret} is the certificate of {}; stop or change the job {job} first",
                route.host
            )))
        })
    }

    pub(crate) fn note_secret_for_routes(&mut self, secret: &SecretKey) {
        if self.routes_with(secret).next().is_some() {
            self.routes.changed = self.version.index;
        }
    }
}
