//! The teams that share the cell: their limits, and what each holds.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use tailbound_model::{
    DEFAULT_TEAM, JobId, Memory, Millicores, Resources, TeamName, UnixMillis, grouped,
};

use crate::{Event, EventKind, Job, Ledger, Meter, Refusal, Standing, Usage, VolumeRole};

/// Ten times the services of the largest cell. Removed teams count.
const MAX_TEAMS: usize = 10_000;
/// A new team's bound: two of the largest jobs, and a tenth of the cell's queue.
const USUAL_MAX_QUEUED: u64 = 2_000_000;

/// One team.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Team {
    /// What an operator has set.
    pub limits: Limits,
    /// Its tasks that wait for a host.
    pub queued: u64,
    /// Events still name its jobs, and reports have its use, so a removed team stays known.
    removed: bool,
    /// What each job counts against the quota. Kept only while there is a quota.
    pub(crate) claims: OrdMap<JobId, Resources>,
    /// What its tasks hold, and have used.
    pub meter: Meter,
    /// Where it began, if a removed team had its name.
    #[serde(default)]
    pub origin: Origin,
}

/// What lies before this, under a team's name, belongs to an earlier team.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The number of its first event.
    pub event: u64,
    /// Its jobs have this id, or a later one.
    pub job: u64,
    /// When it was made.
    pub time: UnixMillis,
    /// What its meter showed then.
    pub(crate) used: Usage,
}

/// What a team may have. `None` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Its quota of committed CPU.
    pub cpu: Option<Millicores>,
    /// Its quota of committed memory.
    pub memory: Option<Memory>,
    /// Its part of the leftover room, against other teams' weights.
    pub weight: NonZeroU32,
    /// The most tasks that it may queue.
    pub max_queued: Option<u64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { cpu: None, memory: None, weight: NonZeroU32::MIN, max_queued: None }
    }
}

/// A new value for one of a team's [`Limits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields of `Limits` explain them")]
pub enum Setting {
    Cpu(Option<Millicores>),
    Memory(Option<Memory>),
    Weight(NonZeroU32),
    MaxQueued(Option<u64>),
}

/// A change to the teams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TeamChange {
    /// Makes the team if need be, and changes these limits. The others stay.
    Set(TeamName, Vec<Setting>),
    /// Removes a team that owns nothing.
    Remove(TeamName),
}

/// The teams at one moment. The default team is always among them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Teams(OrdMap<TeamName, Arc<Team>>);

impl Default for Teams {
    fn default() -> Self {
        Self(OrdMap::unit(TeamName::default(), Arc::default()))
    }
}

impl Ledger {
    /// The team of this name, unless it was removed.
    pub fn team(&self, name: &str) -> Result<&Team, Refusal> {
        let team = self.teams.0.get(name).filter(|team| !team.removed);
        team.map(|team| &**team).ok_or_else(|| Refusal::UnknownTeam(name.into()))
    }

    /// The team that owns `job`.
    pub fn team_of(&self, job: &Job) -> &Team {
        &self.teams.0[job.name().team()]
    }

    /// Every team, in order of name.
    pub fn teams(&self) -> impl Iterator<Item = (&TeamName, &Team)> {
        self.teams_ever().filter(|(_, team)| !team.removed)
    }

    /// As [`Self::teams`], with those that were removed.
    pub fn teams_ever(&self) -> impl Iterator<Item = (&TeamName, &Team)> {
        self.teams.0.iter().map(|(name, team)| (name, &**team))
    }

    /// The teams that differ from those `seen`, which is then brought up to date. The cost is that of
    /// the difference.
    pub fn changed_teams(&self, seen: &mut Teams) -> Vec<TeamName> {
        let before = std::mem::replace(seen, self.teams.clone());
        let changed = before.0.diff(&self.teams.0).filter_map(|change| match change {
            DiffItem::Add(name, _) | DiffItem::Update { new: (name, _), .. } => Some(name.clone()),
            DiffItem::Remove(..) => None,
        });
        changed.collect()
    }

    /// Whether the cell has ever had a team besides the default one.
    pub fn is_shared(&self) -> bool {
        self.teams.0.len() > 1
    }

    /// Whether quotas, queue limits and usage go by the tasks that a team has. In cluster version 1 they
    /// go by each job's newest version.
    pub(crate) fn counts_teams_tasks(&self) -> bool {
        self.cluster_version() >= 2
    }

    /// Works out what each team holds, by the rules of a new cluster version.
    pub(crate) fn recount_teams(&mut self) {
        let jobs = self.jobs.values().filter(|job| !job.live.is_empty());
        Vec::from_iter(jobs.map(|job| job.id)).into_iter().for_each(|id| self.recount_placed(id));
        for name in self.teams.0.clone().keys() {
            self.team_mut(name.as_str()).claims = self.count_claims(name.as_str());
        }
    }

    pub(crate) fn has_had_team(&self, name: &str) -> bool {
        self.teams.0.contains_key(name)
    }

    pub(crate) fn team_mut(&mut self, name: &str) -> &mut Team {
        Arc::make_mut(&mut self.teams.0[name])
    }

    /// The team that owns the job `id`.
    pub(crate) fn owner_mut(&mut self, id: JobId) -> &mut Team {
        Arc::make_mut(&mut self.teams.0[self.jobs[&id].name().team()])
    }

    pub(crate) fn change_team(&mut self, change: &TeamChange) -> Result<(), Refusal> {
        let (name, told) = match change {
            TeamChange::Set(name, settings) => (name, self.set_team(name, settings)?.told()),
            TeamChange::Remove(name) => {
                self.check_unused(name.as_str())?;
                self.team_mut(name.as_str()).removed = true;
                (name, "was removed".into())
            }
        };
        let event = Event::new(EventKind::Access).because(&*format!("the team {name} {told}"));
        self.record(Event { team: Some(name.as_str().into()), ..event });
        Ok(())
    }

    fn set_team(&mut self, name: &TeamName, settings: &[Setting]) -> Result<Limits, Refusal> {
        if self.team(name.as_str()).is_err() {
            if self.teams.0.len() >= MAX_TEAMS && !self.has_had_team(name.as_str()) {
                return Err(Refusal::Limit(format!(
                    "a cluster knows at most {MAX_TEAMS} teams; use the name of a removed one"
                )));
            }
            if self.has_had_team(name.as_str()) && self.cluster_version() >= 4 {
                self.disown(name.as_str());
            }
            let team = Arc::make_mut(self.teams.0.entry(name.clone()).or_default());
            team.limits = Limits { max_queued: Some(USUAL_MAX_QUEUED), ..Limits::default() };
            team.removed = false;
        }
        let limits = &mut self.team_mut(name.as_str()).limits;
        for setting in settings {
            match *setting {
                Setting::Cpu(cpu) => limits.cpu = cpu,
                Setting::Memory(memory) => limits.memory = memory,
                Setting::Weight(weight) => limits.weight = weight,
                Setting::MaxQueued(most) => limits.max_queued = most,
            }
        }
        let limits = *limits;
        self.team_mut(name.as_str()).claims = self.count_claims(name.as_str());
        Ok(limits)
    }

    /// Keeps what a removed team has left from the new team of its name.
    fn disown(&mut self, name: &str) {
        let ended = self.jobs.values().filter(|job| job.name().team() == name);
        Vec::from_iter(ended.map(|job| job.id)).into_iter().for_each(|id| self.drop_ended(id));
        self.records.remove_team(name);
        let (event, job) = (self.kept_events().end, self.next_job_id().0);
        let used = self.metered(&self.teams.0[name]);
        let origin = Origin { event, job, time: self.stamp.wall, used };
        let team = self.team_mut(name);
        team.origin = origin;
        team.meter.forget_recent_use();
    }

    fn check_unused(&self, team: &str) -> Result<(), Refusal> {
        self.team(team)?;
        if team == DEFAULT_TEAM {
            return Err(Refusal::Invalid("the default team cannot be removed".into()));
        }
        let jobs = self.jobs.values().filter(|job| job.ended.is_none()).map(|job| job.name());
        let jobs = jobs.filter(|job| job.team() == team).map(|job| format!("the job {job}"));
        let volumes = self.volumes_from(None).filter(|it| it.role() != VolumeRole::Removing);
        let volumes = volumes.map(|it| &it.id.job).filter(|job| job.team() == team);
        let secrets = self.access.secrets.keys().filter(|secret| secret.team() == team);
        let tokens = self.access.tokens.values().filter(|token| token.is_of(team));
        let mut owned = jobs
            .chain(volumes.map(|job| format!("the volumes of {job}")))
            .chain(secrets.map(|secret| format!("the secret {secret}")))
            .chain(tokens.map(|token| format!("the token {}", token.name)));
        owned.next().map_or(Ok(()), |first| {
            Err(Refusal::InUse(format!(
                "the team {team} still owns {first}; stop its jobs, and remove its volumes, secrets \
                 and tokens first"
            )))
        })
    }

    /// Whether `team` may queue `more` tasks, once it has dropped `replaced` of those that wait.
    pub fn check_team_queue(&self, team: &str, more: u32, replaced: u64) -> Result<(), Refusal> {
        let Team { limits, queued, .. } = self.team(team)?;
        let (queued, more) = (queued - replaced, u64::from(more));
        match limits.max_queued.filter(|most| queued + more > *most) {
            Some(most) => Err(Refusal::OverQuota(format!(
                "the team {team} has {} tasks queued, and {} more would pass its limit of {}; submit \
                 fewer, wait, or ask an admin to run `tailbound team set {team} --max-queued N`",
                grouped(queued),
                grouped(more),
                grouped(most)
            ))),
            None => Ok(()),
        }
    }

    /// As [`Self::check_team_queue`] for a new version, which may always queue as many as it drops.
    pub(crate) fn check_requeue(
        &self,
        team: &str,
        more: u32,
        replaced: u64,
    ) -> Result<(), Refusal> {
        if self.counts_teams_tasks() && u64::from(more) <= replaced {
            return Ok(());
        }
        self.check_team_queue(team, more, replaced)
    }

    pub(crate) fn audit_teams(&self) -> Result<(), String> {
        let mut sums = BTreeMap::<&str, (u64, Resources, Resources)>::new();
        for job in self.jobs.values() {
            let (queued, committed, best_effort) = sums.entry(job.name().team()).or_default();
            let heard = self.tasks_of(job).filter(|(_, host)| host.standing == Standing::Present);
            *queued += job.queued();
            *committed += heard.map(|(task, _)| task.charge).sum();
            *best_effort += self.best_effort_share(job);
            if job.placed != self.count_placed(job) {
                return Err(format!("{} has not placed {:?}", job.name(), job.placed));
            }
        }
        let is_wrong = |(name, team): &(&TeamName, &Team)| {
            (team.queued, team.meter.committed, team.meter.best_effort)
                != sums.get(name.as_str()).copied().unwrap_or_default()
                || team.claims != self.count_claims(name.as_str())
        };
        let wrong = self.teams().find(is_wrong);
        wrong.map_or(Ok(()), |(name, team)| Err(format!("the sums of {name} are wrong: {team:?}")))
    }
}

impl Limits {
    /// Whether committed CPU or memory is limited.
    pub fn has_quota(&self) -> bool {
        self.cpu.is_some() || self.memory.is_some()
    }

    fn told(self) -> String {
        format!(
            "may commit {} and {} and queue {} tasks, and has the weight {}",
            self.cpu.map_or("any CPU".into(), |cpu| cpu.to_string()),
            self.memory.map_or("any memory".into(), |memory| memory.to_string()),
            self.max_queued.map_or("any number of".into(), grouped),
            self.weight
        )
    }
}
