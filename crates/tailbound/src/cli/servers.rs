//! `cluster`: the servers.

use tailbound_client::api::{Cluster, Health};
use tailbound_model::HostName;

use super::{Reading, Session, Writing};
use crate::{
    failure::Outcome,
    row,
    terminal::{BAD, BOLD, GOOD, Table, Text, WARN},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the servers, and whether each is up. A server adds itself when it joins
    Members(Reading),
    /// Remove a server, so that it no longer counts towards the quorum
    Remove {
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
                let mut conditions = Vec::new();
                for member in cluster.members.iter().filter(|_| !session.json) {
                    conditions.push(condition(&session, &member.address).await);
                }
                session.show(cluster, |cluster| print_members(cluster, conditions));
            }
            Self::Remove { server, writing } => {
                let session = writing.connect()?;
                let committed = session.client.remove_member(server.as_str()).await?;
                session.confirm(&committed, Text::styled(BOLD, format!("Removed {server}")));
            }
        }
        Ok(())
    }
}

/// A dead server is still a voter, so each is asked for itself.
async fn condition(session: &Session, address: &str) -> Text {
    match session.health_of(address).await {
        Ok(Health { hold: Some(hold), .. }) => Text::styled(WARN, format!("held: {hold}")),
        Ok(Health { leader: None, .. }) => Text::styled(WARN, "knows no leader"),
        Ok(_) => Text::from("up"),
        Err(_) => Text::styled(BAD, "does not answer this machine"),
    }
}

fn print_members(cluster: Cluster, conditions: Vec<Text>) {
    let rows = cluster.members.iter().zip(conditions).map(|(member, condition)| {
        let role = match member.voter {
            true if member.name == cluster.leader => Text::styled(GOOD, "leader"),
            true => Text::from("voter"),
            false => Text::styled(WARN, "catching up"),
        };
        row![&member.name, role, &member.address, condition]
    });
    Table::new(&["SERVER", "ROLE", "ADDRESS", "STATE"], rows).print();
}
