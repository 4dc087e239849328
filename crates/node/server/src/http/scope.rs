//! Which teams a request is about, and whether its token may act for them.

use axum::http::{Uri, request::Parts};
use tailbound_ledger::{Ledger, Origin};
use tailbound_model::{JobKey, JobRef, TeamName};

use super::{ApiError, ApiResult};

/// The parameter that names a team. Handlers never see it.
pub const TEAM: &str = "team";

/// The default is that of a token for all teams which names none.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// The team to which the token is confined.
    own: Option<TeamName>,
    /// The team that the request names. It is `own`, if both are present.
    named: Option<TeamName>,
    /// That of `own`.
    origin: Origin,
}

impl Scope {
    /// The scope of a request for `uri`, by a token that is confined to `own`.
    pub fn of(ledger: &Ledger, own: Option<TeamName>, uri: &Uri) -> ApiResult<Self> {
        let query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
        let mut teams = query.filter(|(name, value)| name == TEAM && !value.is_empty());
        let team = own.as_ref().and_then(|it| ledger.team(it.as_str()).ok());
        let origin = team.map(|it| it.origin).unwrap_or_default();
        teams.try_fold(Self { own, named: None, origin }, |scope, (_, team)| {
            let scope = scope.naming(team.parse().map_err(|it| ApiError::invalid(TEAM, it))?)?;
            // Hosts report the volumes of a team that a restore has lost.
            let has_volumes = || ledger.volumes_from(None).any(|it| it.id.job.team() == team);
            match ledger.team(&team) {
                Err(unknown) if !(uri.path().starts_with("/v1/volumes") && has_volumes()) => {
                    Err(unknown.into())
                }
                _ => Ok(scope),
            }
        })
    }

    /// That of a request which has passed its preflight.
    pub fn of_cleared(parts: &Parts) -> Option<&Self> {
        parts.extensions.get()
    }

    /// This scope, once some part of the request has named `team`.
    pub fn naming(&self, team: TeamName) -> ApiResult<Self> {
        self.allow(Some(team.as_str()))?;
        match &self.named {
            Some(other) if *other != team => {
                Err(ApiError::invalid(TEAM, format!("the request names both {other} and {team}")))
            }
            _ => Ok(Self { named: Some(team), ..self.clone() }),
        }
    }

    /// Fails unless the token may act for `owner`. `None` stands for the whole cell.
    pub fn allow(&self, owner: Option<&str>) -> ApiResult<()> {
        let Some(own) = self.own.as_ref().filter(|own| Some(own.as_str()) != owner) else {
            return Ok(());
        };
        let needed = owner.map_or("all teams".into(), |owner| format!("the team {owner}"));
        Err(ApiError::forbidden(format!(
            "this token is for the team {own}; this needs one for {needed}"
        )))
    }

    /// The team to which the token is confined.
    pub fn own(&self) -> Option<&TeamName> {
        self.own.as_ref()
    }

    /// The token is shown nothing of its team's name from before this.
    pub fn origin(&self) -> Origin {
        self.origin
    }

    /// The one team that the request is about, if it is not about all.
    pub fn team(&self) -> Option<&TeamName> {
        self.named.as_ref().or(self.own.as_ref())
    }

    /// Whether a list includes the things of `team`.
    pub fn shows(&self, team: &str) -> bool {
        self.team().is_none_or(|only| only.as_str() == team)
    }

    /// The job that the caller means, if its token may act on that.
    pub fn resolve(&self, job: &JobRef) -> ApiResult<JobKey> {
        let key = job.key_in(&self.team().cloned().unwrap_or_default());
        self.naming(key.team_name()).map(|_| key)
    }
}
