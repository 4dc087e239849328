//! A removed server erases its keys and its copy of the state, and the cluster notes whether it has.

use std::{fs, io, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tailbound_api::Health;
use tailbound_consensus::Hold;
use tailbound_ledger::AccessChange;
use tailbound_planner::Request;
use tailbound_transport::{https, write_private};
use tokio::time::sleep;

use crate::{http, replica::Replica};

/// Written first, so that a start after a crash finishes the erasure.
const MARKER: &str = "removed";

/// Written last.
const DONE: &str = "erased";

/// All that holds a key, a token or a secret.
const ERASED: [&str; 5] = ["authority.key", "admin.token", crate::rescue::KEY_FILE, "raft", "tls"];

const ASKING_PAUSE: Duration = Duration::from_secs(1);

/// Erases the data folder `dir`, in which nothing may be at work.
pub fn erase(dir: &Path) -> Result<()> {
    // A full disk has room for it afterwards.
    drop(write_private(&dir.join(MARKER), b""));
    for path in ERASED.map(|name| dir.join(name)) {
        match tailbound_tree::remove_entry(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => removed.with_context(|| format!("erasing {}", path.display()))?,
        }
    }
    write_private(&dir.join(MARKER), DONE.as_bytes()).context("noting the erasure")
}

/// Whether the data folder `dir` has been erased.
pub fn is_done(dir: &Path) -> bool {
    fs::read(dir.join(MARKER)).is_ok_and(|text| text == DONE.as_bytes())
}

/// Fails if `dir` is a removed server's.
pub fn refuse_removed(dir: &Path) -> Result<()> {
    if dir.join(MARKER).exists() {
        erase(dir)?;
        bail!(
            "{}. Its keys and its copy of the cluster's state are erased. If `tailbound doctor` still names it, run `tailbound cluster erased NAME`",
            Hold::Removed
        );
    }
    Ok(())
}

/// While this server leads, asks the removed ones whether they have erased their folders.
pub async fn confirm(replica: Arc<Replica>) {
    let client = https::client(Some(replica.identity.authority_pem()))
        .and_then(|client| Ok(client.timeout(ASKING_PAUSE).build()?))
        .expect("the forwarder has a client for the same authority");
    let confirm = async |(server, address): (String, String)| {
        let answer = client.get(format!("{address}/v1/health")).send().await.ok()?;
        answer.json().await.ok().filter(|it: &Health| it.server == server && it.erased)?;
        let request = Request::Access(AccessChange::Erased(server));
        replica.submit(request, None, None, None, http::deadline(&Default::default())).await.ok()
    };
    loop {
        sleep(ASKING_PAUSE).await;
        if replica.is_established() {
            join_all(replica.applied().access().unerased.clone().into_iter().map(confirm)).await;
        }
    }
}
