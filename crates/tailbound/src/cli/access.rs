//! `token`, `join-token` and `revoke`: who is let in.

use std::time::Duration;

use clap::ValueEnum;
use tailbound_client::api::{IssuedToken, NewJoinToken, NewRevocation, NewToken, NodeRole, Role};
use tailbound_jobfile::parse_duration;
use tailbound_model::{Name, TeamName};
use tailbound_transport::Labels;

use super::{Reading, Session, Writing};
use crate::{
    failure::{Failure, Outcome},
    row,
    terminal::{BOLD, Table, Text, note, say, words},
};

#[derive(Clone, Copy, ValueEnum)]
pub enum TokenRole {
    /// Reads jobs, hosts, events, logs and metrics
    Reader,
    /// Also submits and stops jobs, and sets secrets
    Deployer,
    /// Also manages hosts, servers, tokens and backups
    Admin,
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Issue a token, and print it. It cannot be shown again
    Create {
        /// Names the token in lists and events
        name: Name,
        /// What it may do
        #[arg(long)]
        role: TokenRole,
        /// The one team that it acts for [default: your token's team; else all teams for an admin, and `default` for the others]
        #[arg(long)]
        team: Option<TeamName>,
        /// Let it act for every team, as the cell's monitoring needs
        #[arg(long, conflicts_with = "team")]
        all_teams: bool,
        /// How long it works, such as 90d [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        ttl: Option<Duration>,
        #[command(flatten)]
        writing: Writing,
    },
    /// List the tokens
    List(Reading),
    /// Revoke a token
    Revoke {
        /// Its name
        name: Name,
        #[command(flatten)]
        writing: Writing,
    },
    /// After a restore, let the backup's tokens work though a relay has not said which were revoked
    ///
    /// First check `tailbound token list`, and revoke those that were revoked after the backup.
    Resume(Writing),
}

impl TokenCommand {
    pub async fn run(self) -> Outcome {
        match self {
            Self::Create { name, role, team, all_teams, ttl, writing } => {
                let role = match role {
                    TokenRole::Reader => Role::Reader,
                    TokenRole::Deployer => Role::Deployer,
                    TokenRole::Admin => Role::Admin,
                };
                let session = writing.connect()?;
                let token = NewToken {
                    name: name.to_string(),
                    role,
                    ttl_seconds: seconds(ttl),
                    team,
                    all_teams,
                };
                let issued = session.client.create_token(&token).await?;
                hand_over(&session, issued, &format!("the {} token {name}", words::name(role)));
            }
            Self::List(reading) => {
                let session = reading.connect()?;
                session.show(session.client.tokens().await?, |list| {
                    let rows = list.tokens.into_iter().map(|token| {
                        let expires = token.expires.map_or("never".into(), words::time);
                        let note = if token.suspended { " (suspended)" } else { "" };
                        let team = token.team.map_or("(all)".into(), |team| team.to_string());
                        row![token.name + note, words::name(token.role), expires, team]
                    });
                    Table::new(&["TOKEN", "ROLE", "EXPIRES", "TEAM"], rows).print();
                });
            }
            Self::Revoke { name, writing } => {
                let session = writing.connect()?;
                let committed = session.client.revoke_token(name.as_str()).await?;
                session.confirm_revoked(
                    &committed,
                    Text::styled(BOLD, format!("Revoked the token {name}")),
                )?;
            }
            Self::Resume(writing) => {
                let session = writing.connect()?;
                let committed = session.client.resume_tokens().await?;
                session.confirm(&committed, Text::styled(BOLD, "No token is suspended"));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum JoinRole {
    Server,
    Relay,
    Agent,
    Gateway,
}

impl From<JoinRole> for NodeRole {
    fn from(role: JoinRole) -> Self {
        match role {
            JoinRole::Server => Self::Server,
            JoinRole::Relay => Self::Relay,
            JoinRole::Agent => Self::Agent,
            JoinRole::Gateway => Self::Gateway,
        }
    }
}

#[derive(clap::Args)]
pub struct JoinToken {
    /// What the joining node becomes
    role: JoinRole,
    /// Bind the token to this node, which can then also rejoin with an empty disk
    #[arg(long)]
    name: Option<String>,
    /// Fix a label of the hosts that join with it, which can then claim no others; repeat it for more
    #[arg(long = "label", value_name = "KEY=VALUE", value_delimiter = ',')]
    #[arg(value_parser = tailbound_transport::parse_label)]
    labels: Vec<(String, String)>,
    /// How long it works [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    ttl: Option<Duration>,
    #[command(flatten)]
    writing: Writing,
}

impl JoinToken {
    pub async fn run(self) -> Outcome {
        let (role, labels) = (self.role.into(), distinct(self.labels)?);
        let session = self.writing.connect()?;
        let holder = self.name.clone().unwrap_or_else(|| format!("new {}s", words::name(role)));
        let token = NewJoinToken { role, name: self.name, labels, ttl_seconds: seconds(self.ttl) };
        let issued = session.client.create_join_token(&token).await?;
        hand_over(&session, issued, &format!("a join token for {holder}"));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The kind of node
    role: JoinRole,
    /// Its name
    name: String,
    #[command(flatten)]
    writing: Writing,
}

impl Revoke {
    pub async fn run(self) -> Outcome {
        let session = self.writing.connect()?;
        let node = NewRevocation { role: self.role.into(), name: self.name };
        let committed = session.client.revoke_node(&node).await?;
        let done = format!("Revoked {} {}", words::name(node.role), node.name);
        session.confirm_revoked(&committed, Text::styled(BOLD, done))
    }
}

fn distinct(pairs: Vec<(String, String)>) -> Result<Labels, Failure> {
    let mut labels = Labels::new();
    for (key, value) in pairs {
        if let Some(first) = labels.get(&key).filter(|first| **first != value) {
            return Err(Failure::bad_input(format!(
                "--label gives {key} two values, {first:?} and {value:?}; keep one"
            )));
        }
        labels.insert(key, value);
    }
    Ok(labels)
}

fn seconds(ttl: Option<Duration>) -> Option<u64> {
    ttl.map(|ttl| ttl.as_secs_f64().ceil() as u64)
}

/// Only the token goes to standard output, so that it can be sent to a file.
fn hand_over(session: &Session, issued: IssuedToken, what: &str) {
    let until =
        words::or_blank(issued.expires.map(|at| format!(", valid until {},", words::time(at))));
    note(session.receipt(format!("Issued {what}{until}")));
    session.show(issued, |issued| say(issued.token));
}
