//! `cluster`: the servers.

use std::{num::NonZeroU32, time::Duration};

use futures::future::join_all;
use tailbound_client::api::{Cluster, Health, Member};
use tailbound_model::HostName;
use tokio::time::{Instant, sleep};

use super::{Reading, Session, Writing};
use crate::{
    failure::Outcome,
    row,
    terminal::{BAD, BOLD, GOOD, Table, Text, WARN, words::counted},
};

/// A healthy follower applies an entry within a heartbeat of its commit.
const CATCH_UP_WAIT: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the servers, and fail unless each is up. A server adds itself when it joins
    Members(Reading),
    /// Remove a server, so that it no longer counts towards the quorum
    Remove {
        /// The server's name
        server: HostName,
        #[command(flatten)]
        writing: Writing,
    },
    /// Say how many servers the cluster is meant to have. It serves only with a majority of them
    Expect {
        /// The number of servers
        count: NonZeroU32,
        #[command(flatten)]
        writing: Writing,
    },
    /// Say that a removed server's disk is erased or destroyed, if that server could not
    Erased {
        /// The server's name
        server: HostName,
        #[command(flatten)]
        writing: Writing,
    },
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Self::Members(reading) => {
                let session = reading.connect()?;
                let cluster = session.client.cluster().await?;
                let conditions = examine(&session, &cluster).await;
                let out = conditions.iter().filter(|condition| condition.is_err()).count();
                let message = format!("not up: {out} of {}", counted(conditions.len(), "server"));
                session.show(cluster, |cluster| print_members(cluster, conditions));
                if out > 0 {
                    return Err(anyhow::anyhow!(message).into());
                }
            }
            Self::Remove { server, writing } => {
                let session = writing.connect()?;
                let committed = session.client.remove_member(server.as_str()).await?;
                session
                    .confirm_revoked(&committed, Text::styled(BOLD, format!("Removed {server}")))?;
            }
            Self::Expect { count, writing } => {
                let session = writing.connect()?;
                let committed = session.client.expect_servers(count).await?;
                let done =
                    format!("The cluster is meant to have {}", counted(count.get(), "server"));
                session.confirm(&committed, Text::styled(BOLD, done));
            }
            Self::Erased { server, writing } => {
                let session = writing.connect()?;
                let committed = session.client.member_erased(server.as_str()).await?;
                session.confirm(
                    &committed,
                    Text::styled(BOLD, format!("Noted that {server} is erased")),
                );
            }
        }
        Ok(())
    }
}

pub const UNWRITTEN: &str = "cannot write the latency history; free its disk, or see its log";

/// The health of a server that is up, or why the cluster could not count on it if another stopped.
pub type Condition = Result<Health, String>;

/// The condition of each member. A dead server is still a voter, so each is asked for itself.
pub async fn examine(session: &Session, cluster: &Cluster) -> Vec<Condition> {
    let deadline = Instant::now() + CATCH_UP_WAIT;
    let examine = async |member: &Member| loop {
        let health = session.health_of(&member.address).await;
        let health = health.map_err(|_| "does not answer this machine")?;
        match fault(cluster, member, &health) {
            None => return Ok(health),
            Some(fault) if Instant::now() >= deadline => return Err(fault),
            Some(_) => sleep(CATCH_UP_WAIT / 20).await,
        }
    };
    join_all(cluster.members.iter().map(examine)).await
}

fn fault(cluster: &Cluster, member: &Member, health: &Health) -> Option<String> {
    Some(match health {
        Health { server, .. } if *server != member.name => format!("{server} has its address"),
        Health { hold: Some(hold), .. } => format!("held: {hold}"),
        Health { leader: None, .. } => "knows no leader".into(),
        Health { leader: Some(other), .. } if *other != cluster.leader => {
            format!("takes {other} for the leader")
        }
        Health { behind: Some(behind), .. } => format!("behind: {behind}"),
        Health { index, .. } if *index < cluster.index => {
            format!("behind: it is at entry {index} of {}", cluster.index)
        }
        _ if !member.voter => "has no vote yet".into(),
        _ => return None,
    })
}

fn print_members(cluster: Cluster, conditions: Vec<Condition>) {
    let rows = cluster.members.iter().zip(conditions).map(|(member, condition)| {
        let role = match member.voter {
            true if member.name == cluster.leader => Text::styled(GOOD, "leader"),
            true => Text::from("voter"),
            false => Text::styled(WARN, "catching up"),
        };
        let condition = match condition {
            Ok(health) if health.history_unwritten => Text::styled(BAD, UNWRITTEN),
            Ok(_) => Text::from("up"),
            Err(why) => Text::styled(BAD, why),
        };
        row![&member.name, role, &member.address, condition]
    });
    Table::new(&["SERVER", "ROLE", "ADDRESS", "STATE"], rows).print();
}
