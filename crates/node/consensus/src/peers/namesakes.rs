//! Keeps two processes from acting as one server, as after a folder is copied or a name reused.
//!
//! Each replica deals with a name at one address. It lets the name move only if nobody contends for
//! it at the old address, and only to a process that has yet to pass the gate, or whose membership
//! is newer. So one that was replaced while it slept cannot carry on where it left off.

use std::{convert::Infallible, future::pending, time::Duration};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::link::{CALL_TIMEOUT, dial};
use crate::{Hold, Member, disk::End, lineage::Lineage, raft_types::LogId, replica::Replica};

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
    pub lineage: Option<Lineage>,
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
    /// How long ago it started, if it is past its gate.
    running_for: Option<Duration>,
}

impl Caller {
    pub fn of(replica: &Replica) -> Self {
        let stage = replica.running().map_or(Stage::Gated, |(_, raft)| {
            Stage::Running(*raft.metrics().borrow_watched().membership_config.log_id())
        });
        Self { member: replica.me.clone(), lineage: Lineage::of(replica), stage }
    }

    pub fn is_running(&self) -> bool {
        self.stage != Stage::Gated
    }
}

impl Occupant {
    pub fn of(replica: &Replica) -> Self {
        let hold = replica.hold();
        let running_for = hold.is_none().then(|| replica.started.elapsed());
        let out = hold.is_some_and(|hold| matches!(hold, Hold::NameInUse(_)) || hold.is_final());
        Self { member: replica.me.clone(), process: replica.process, contends: !out, running_for }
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

/// Whether `member` can be reached at its address.
pub(crate) async fn answers(replica: &Replica, member: &Member) -> bool {
    probe(replica, member).await.is_some()
}

/// Notes where the caller is, or else gives the address of the process that has its name.
pub(super) async fn vet(replica: &Replica, caller: &Caller) -> Result<(), String> {
    let Caller { member, stage, .. } = caller;
    let elsewhere = |known: &Member| known.peer_address != member.peer_address;
    if *member != replica.me
        && let Some(known) = replica.locate(member.id()).filter(elsewhere)
    {
        let is_taken = match probe(replica, &known).await {
            // The old address may be another spelling of the new one.
            Some(occupant) => occupant.member != *member,
            None => caller.is_running() && *stage <= Caller::of(replica).stage,
        };
        if is_taken {
            return Err(known.peer_address);
        }
    }
    replica.learn(member.clone());
    Ok(())
}

/// Another process that answers under this one's name at `place`.
async fn rival_at(replica: &Replica, place: &Member) -> Option<Occupant> {
    probe(replica, place).await.filter(|occupant| occupant.process != replica.process)
}

/// Notes if another process answers under this one's name, at the address that this one advertises
/// or at the one in its log.
pub(crate) async fn check_own_address(replica: &Replica) {
    let check = async |place: Member| {
        let Some(rival) = rival_at(replica, &place).await else { return };
        // No peer could bring the only server's copy up to date once the original has stopped.
        if rival.running_for.is_some() && replica.is_only_voter() {
            replica.end(End::Copy(place.peer_address.clone()));
        }
        replica.namesake.send_replace(Some(place.peer_address));
    };
    join_all(replica.former_self().into_iter().chain([replica.me.clone()]).map(check)).await;
}

/// A cluster's only server that has started at a new address was either moved, or copied while the
/// original was out of reach. A process at the `former` address that is older than this one settles it.
pub(crate) async fn watch_for_original(replica: &Replica, former: Option<Member>) -> Infallible {
    let Some(former) = former else { return pending().await };
    while replica.is_only_voter() {
        let running_for = rival_at(replica, &former).await.and_then(|rival| rival.running_for);
        if running_for > Some(replica.started.elapsed()) {
            replica.end(End::Copy(former.peer_address.clone()));
        }
        sleep(CALL_TIMEOUT).await;
    }
    pending().await
}
