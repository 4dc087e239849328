//! Changes to tokens, secrets and the certificate authority.

use tailbound_model::Template;

use crate::{AccessChange, Change, Event, EventKind, Job, Ledger, Refusal};

impl Ledger {
    pub(crate) fn apply_access(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        let team = self.access.owner(change);
        let team = team.map(|team| self.team(team).map(|_| team.into())).transpose()?;
        self.change_access(change)?;
        self.record(Event { team, ..Event::new(EventKind::Access).because(&*change.told()) });
        Ok(())
    }

    /// Refuses a change to a secret after which the version that a rollback would put back could not run.
    pub fn check_ways_back(&self, change: &AccessChange) -> Result<(), Refusal> {
        let (AccessChange::SetSecret(name, _) | AccessChange::RemoveSecret(name)) = change else {
            return Ok(());
        };
        let check = |job: &Job| {
            let before_watch =
                job.previous_template().filter(|_| self.is_prolonged(job) || self.is_on_trial(job));
            // A job that has finished goes back only at a client's request.
            let earlier = match job.ended {
                None if job.stopped && job.is_idle() => return Ok(()),
                None => [job.stable(), job.previous_sound_program(), before_watch],
                Some(_) if job.stopped || !self.access.secrets.contains_key(name) => return Ok(()),
                Some(_) => [job.previous_sound_program(), None, None],
            };
            let earlier = earlier.into_iter().flatten().map(|it| &it.spec.template);
            for template in earlier.filter(|it| it.secret_names().any(|it| it == name.name())) {
                let AccessChange::SetSecret(_, value) = change else {
                    return Err(still_used(name, job));
                };
                self.access.check_size(job.name(), template, Some((name, value))).map_err(
                    |excess| {
                        Refusal::Invalid(format!(
                            "job {} has other secrets too, or would after a rollback: {excess}",
                            job.name()
                        ))
                    },
                )?;
            }
            Ok(())
        };
        self.jobs
            .values()
            .filter(|it| it.name().team() == name.team())
            .try_for_each(|it| check(it))?;
        // Reading the records is too slow for a value that is renewed often.
        match change {
            AccessChange::RemoveSecret(_) => {
                self.recorded_with(name.team(), name.name()).try_for_each(|it| check(&it))
            }
            _ => Ok(()),
        }
    }

    fn change_access(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        let (AccessChange::SetSecret(name, _) | AccessChange::RemoveSecret(name)) = change else {
            return self.change_credentials(change);
        };
        let uses = |template: &Template| template.secret_names().any(|it| it == name.name());
        let jobs = self.jobs.values().filter(|job| {
            job.ended.is_none()
                && job.name().team() == name.team()
                && (job.templates.values().any(|it| uses(it)) || job.waiting().is_some())
        });
        let (users, earlier_users): (Vec<_>, Vec<_>) = jobs.cloned().partition(|job| {
            let mut releases = [&job.current, job.file()]
                .into_iter()
                .chain(job.stable())
                .chain(job.previous_program());
            // A stopped job may be here only for its version that waits.
            releases.any(|it| uses(&it.spec.template)) && !(job.stopped && job.is_idle())
                || job.waiting().is_some_and(|it| uses(&it.spec.template))
                || self.tasks_of(job).any(|(task, _)| uses(&job.templates[&task.revision]))
                || job.revisions_to_run().any(|revision| uses(&job.templates[&revision]))
        });
        if let (AccessChange::RemoveSecret(_), Some(user)) = (change, users.first()) {
            return Err(still_used(name, user));
        }
        if let AccessChange::SetSecret(_, value) = change {
            for user in &users {
                let specs = [user.spec(), &user.file().spec].into_iter();
                let fits = specs.chain(user.waiting().map(|it| &*it.spec)).try_for_each(|it| {
                    self.access.check_size(user.name(), &it.template, Some((name, value)))
                });
                let refuse =
                    |excess| format!("job {} has other secrets too: {excess}", user.name());
                fits.map_err(|excess| Refusal::Invalid(refuse(excess)))?;
            }
        }
        if let AccessChange::RemoveSecret(_) = change {
            self.check_secret_is_unrouted(name)?;
        }
        self.access.apply(change, self.version)?;
        self.note_secret_for_routes(name);
        if let AccessChange::RemoveSecret(_) = change {
            earlier_users.iter().for_each(|job| self.forget_versions_through(job.id, uses));
            if self.cluster_version() >= 3 {
                self.forget_versions_of_ended_jobs(name, uses);
            }
        }
        users.iter().flat_map(|job| job.live.values()).for_each(|host| self.reassign(*host));
        Ok(())
    }
}

fn still_used(secret: impl std::fmt::Display, user: &Job) -> Refusal {
    Refusal::Invalid(format!(
        "job {} uses the secret {secret}, or would after a rollback; stop or change it first",
        user.name()
    ))
}

/// Unless it adds one, such a change leaves a value in the log that the state does not hold.
pub(super) fn names_a_secret(change: &Change) -> bool {
    matches!(change, Change::Access(AccessChange::SetSecret(..) | AccessChange::RemoveSecret(_)))
}
