//! `team`.

use tailbound_client::api::{Team, TeamSettings};
use tailbound_jobfile::{limits::MAX_WEIGHT, parse_count, parse_cpu_quota, parse_memory_quota};
use tailbound_model::{Memory, TeamName, grouped};

use super::{Reading, Writing};
use crate::{
    failure::Outcome,
    row,
    terminal::{BOLD, Table, Text, warn},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a team, or change its limits. Those that are not given stay as they are
    #[command(alias = "create")]
    Set {
        /// The team
        name: TeamName,
        /// The cores that its guaranteed and reserved jobs may commit, or `none` for no limit
        #[arg(long, value_name = "CORES", value_parser = |it: &str| limit(it, |it| Ok(parse_cpu_quota(it)?.cores())))]
        cpu: Option<Limit<f64>>,
        /// The memory that they may commit, such as 512GiB, or `none` for no limit
        #[arg(long, value_name = "SIZE", value_parser = |it: &str| limit(it, |it| Ok(parse_memory_quota(it)?.0)))]
        memory: Option<Limit<u64>>,
        /// Its part of the leftover room, against other teams' weights [at first: 1]
        #[arg(long, value_name = "N", value_parser = |it: &str| parse_count(it, 1..=MAX_WEIGHT))]
        weight: Option<u32>,
        /// The most tasks that it may queue, or `none` for no limit [at first: 2,000,000]
        #[arg(long, value_name = "N", value_parser = |it: &str| limit(it, |it| parse_count(it, 0..=u32::MAX).map(u64::from)))]
        max_queued: Option<Limit<u64>>,
        #[command(flatten)]
        writing: Writing,
    },
    /// List the teams, with what they hold
    List(Reading),
    /// Remove a team that has no jobs, volumes, secrets or tokens
    #[command(alias = "delete")]
    Remove {
        /// The team
        name: TeamName,
        #[command(flatten)]
        writing: Writing,
    },
}

/// `None` lifts the limit.
#[derive(Clone, Copy)]
pub struct Limit<T>(Option<T>);

fn limit<T>(text: &str, parse: fn(&str) -> Result<T, String>) -> Result<Limit<T>, String> {
    match text.trim().to_lowercase().as_str() {
        "none" | "unlimited" => Ok(Limit(None)),
        _ => parse(text).map(Some).map(Limit),
    }
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Self::Set { name, cpu, memory, weight, max_queued, writing } => {
                let settings = TeamSettings {
                    cpu: cpu.map(|it| it.0),
                    memory: memory.map(|it| it.0),
                    weight,
                    max_queued: max_queued.map(|it| it.0),
                };
                let session = writing.connect()?;
                let before = session.client.teams().await?.teams;
                let committed = session.client.set_team(name.as_str(), settings).await?;
                let is_new = before.iter().all(|team| team.name != name);
                let verb = if is_new { "Created" } else { "Updated" };
                session.confirm(&committed, Text::styled(BOLD, format!("{verb} the team {name}")));
                let is_alike = |it: &&Team| it.name.as_str().eq_ignore_ascii_case(name.as_str());
                if let Some(Team { name: other, .. }) =
                    before.iter().find(is_alike).filter(|_| is_new)
                {
                    warn(format!(
                        "{other} is another team; if you meant that, run `tailbound team remove {name}`"
                    ));
                }
            }
            Self::List(reading) => {
                const HEADINGS: &[&str] = &["TEAM", "CORES", "MEMORY", "QUEUED", "WEIGHT"];
                let session = reading.connect()?;
                let list = session.client.teams().await?;
                session
                    .show(list, |list| Table::new(HEADINGS, list.teams.iter().map(line)).print());
            }
            Self::Remove { name, writing } => {
                let session = writing.connect()?;
                let committed = session.client.remove_team(name.as_str()).await?;
                session.confirm(&committed, Text::styled(BOLD, format!("Removed the team {name}")));
            }
        }
        Ok(())
    }
}

fn line(team: &Team) -> Vec<Text> {
    row![
        team.name.to_string(),
        against(team.committed.cpu, team.cpu, |cores| cores.to_string()),
        against(team.committed.memory, team.memory, |bytes| Memory(bytes).to_string()),
        against(team.queued, team.max_queued, grouped),
        team.weight.to_string()
    ]
}

/// "3 of 8", or only "3" where there is no limit.
fn against<T>(held: T, limit: Option<T>, show: fn(T) -> String) -> String {
    show(held) + &limit.map(|limit| format!(" of {}", show(limit))).unwrap_or_default()
}
