//! Keeps two processes from acting as one server, as after a folder is copied or a name reused.
//!
//! Each replica deals with a name at one address. It lets the name move only if nobody contends for
//! it at the old address, and only to a process that has yet to pass the gate, or whose membership
//! is newer. So one that was replaced while it slept cannot carry on where it left off.

use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::link::{CALL_TIMEOUT, dial};
use crate::{Hold, Member, raft_types::LogId, replica::Replica};

/// The first message on a connection.
#[derive(Serialize, Deserialize)]
pub(super) enum Greeting {
    /// Requests follow.
    Call(Caller),
    /// Asks only who answers at this address, and gets an [`Occupant`].
    Probe,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Caller {
    pub member: Member,
    stage: Stage,
}

/// Later ones compare greater.
#[derive(PartialEq, PartialOrd, Serialize, Deserialize)]
enum Stage {
    Gated,
    /// With the entry that holds its latest membership.
    Running(Option<LogId>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Occupant {
    member: Member,
    process: u64,
    /// Whether it uses its name, or is about to.
    contends: bool,
}

impl Caller {
    pub fn of(replica: &Replica) -> Self {
        let stage = replica.running().map_or(Stage::Gated, |(_, raft)| {
            Stage::Running(*raft.metrics().borrow_watched().membership_config.log_id())
        });
        Self { member: replica.me.clone(), stage }
    }
}

impl Occupant {
    pub fn of(replica: &Replica) -> Self {
        let out =
            matches!(replica.hold(), Some(Hold::NameInUse(_) | Hold::Removed | Hold::Superseded));
        Self { member: replica.me.clone(), process: replica.process, contends: !out }
    }
}

/// Who contends for `member`'s name at its address, if anyone answers there.
async fn probe(replica: &Replica, member: &Member) -> Option<Occupant> {
    let ask = async {
        let mut connection = dial(replica, &member.peer_address).await?;
        connection.send(&Greeting::Probe).await?;
        connection.recv::<Occupant>().await
    };
    let occupant = timeout(CALL_TIMEOUT, ask).await.ok()?.ok()?;
    (occupant.contends && occupant.member.name == member.name).then_some(occupant)
}

/// Notes where the caller is, or else gives the address of the process that has its name.
pub(super) async fn vet(replica: &Replica, caller: &Caller) -> Result<(), String> {
    let Caller { member, stage } = caller;
    let elsewhere = |known: &Member| known.peer_address != member.peer_address;
    if *member != replica.me
        && let Some(known) = replica.locate(member.id()).filter(elsewhere)
    {
        let is_taken = match probe(replica, &known).await {
            // The old address may be another spelling of the new one.
            Some(occupant) => occupant.member != *member,
            None => *stage != Stage::Gated && *stage <= Caller::of(replica).stage,
        };
        if is_taken {
            return Err(known.peer_address);
        }
    }
    replica.learn(member.clone());
    Ok(())
}

/// Notes if another process answers under this one's name at the address that this one advertises.
pub(crate) async fn check_own_address(replica: &Replica) {
    if probe(replica, &replica.me).await.is_some_and(|it| it.process != replica.process) {
        replica.namesake.send_replace(Some(replica.me.peer_address.clone()));
    }
}
