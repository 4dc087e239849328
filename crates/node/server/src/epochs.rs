//! A restore whose epoch has come out below that of an earlier one.
//!
//! Epochs come from wall clocks, and hosts follow the highest. A cluster that outbid any epoch that it
//! saw would take the hosts back from its own successor. So a restore outbids only an epoch that a host
//! was following before the restore was made, by monotonic clocks, and only once.

use std::{fs, future::pending, io, path::PathBuf, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailbound_consensus::{OldServers, Restore, Source};
use tailbound_model::Mono;
use tailbound_transport::{DataDir, clock, write_private};
use tailbound_wire::Digest;
use tokio::time::sleep;

use crate::replica::{Replica, Replicated};

/// No clock gives more, and a host that lies must not use the epochs up.
const HIGHEST_EPOCH: u64 = 1 << 52;
/// Hosts report every second, so one that has not shown an epoch for this long has left it, or is down.
const MEMORY: Duration = Duration::from_secs(10);

/// A host's word that it follows an epoch after this server's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaterEpoch {
    epoch: u64,
    /// It had followed it for at least this long when it was heard.
    age: Duration,
    heard: Mono,
}

impl LaterEpoch {
    pub fn of(digest: &Digest) -> Option<Self> {
        let age = Duration::from_secs(digest.epoch_age_seconds.into());
        let epoch = digest.reflects.epoch;
        (epoch <= HIGHEST_EPOCH).then(|| Self { epoch, age, heard: clock::now() })
    }

    fn began_before(&self, moment: Mono) -> bool {
        self.age > self.heard.since(moment)
    }
}

/// When a folder was restored, by a clock that holds until the machine restarts.
#[derive(Serialize, Deserialize)]
struct Restored {
    epoch: u64,
    boot: String,
    at: Mono,
}

fn note_path(dir: &DataDir) -> PathBuf {
    dir.path().join("restored")
}

fn boot() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// Notes that `dir` has just begun `epoch`.
pub fn note_restore(dir: &DataDir, epoch: u64) -> Result<()> {
    let note = Restored { epoch, boot: boot()?, at: clock::now() };
    Ok(write_private(&note_path(dir), &serde_json::to_vec(&note)?)?)
}

fn later_epoch(replica: &Replica) -> Option<LaterEpoch> {
    let own = replica.consensus.applied().borrow().version;
    let later = (*replica.measurements.later_epoch.lock())?;
    // A server that has applied nothing does not know its epoch.
    let holds = own.index > 0 && later.epoch > own.epoch;
    (holds && clock::now().since(later.heard) < MEMORY).then_some(later)
}

/// The epoch that some host follows instead of this server's.
pub fn followed_instead(replica: &Replica) -> Option<u64> {
    later_epoch(replica).map(|later| later.epoch)
}

/// Returns an epoch that this server may outbid, while it is still the only member.
pub async fn outranked(replica: &Replica) -> u64 {
    let epoch = replica.consensus.status().epoch;
    let note = fs::read(note_path(&replica.folder.dir)).ok();
    let note = note.and_then(|note| serde_json::from_slice::<Restored>(&note).ok());
    let note =
        note.filter(|note| note.epoch == epoch && boot().is_ok_and(|boot| boot == note.boot));
    let Some(Restored { at, .. }) = note else { return pending().await };
    while replica.consensus.members().len() == 1 {
        let later = later_epoch(replica).filter(|later| later.began_before(at));
        // A server that has yet to pass its gate may still find the cluster running.
        if let Some(later) = later.filter(|_| replica.raft_term().is_some()) {
            return later.epoch;
        }
        sleep(Duration::from_millis(100)).await;
    }
    pending().await
}

/// Carries the data of a replica that has stopped into an epoch after `epoch`.
pub fn begin_after(replica: &Replica, epoch: u64) -> Result<()> {
    tracing::warn!("hosts follow epoch {epoch}, of an earlier restore; beginning a later one");
    let (source, old_servers) = (Source::OwnData, OldServers::AsBefore);
    let order = Restore { source, old_servers, after_epoch: epoch };
    let log = replica.folder.log_path();
    tailbound_consensus::restore::<Replicated>(&log, &order, &replica.me, |_| {})?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_outbids_no_epoch_that_may_have_begun_after_it() {
        let seconds = |count: u64| Mono(count * 1_000_000_000);
        let later = LaterEpoch { epoch: 9, age: Duration::from_secs(20), heard: seconds(100) };
        assert!(later.began_before(seconds(81)));
        assert!(!later.began_before(seconds(80)));
    }
}
