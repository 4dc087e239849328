//! Tells the servers that an `apply` failed, so that `apply || rollback` undoes no earlier deploy.
//!
//! They cannot see an invalid file, or a wait that was given up. If they are out of reach, the news
//! waits in a file for the `rollback`.

use std::{
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    time::Duration,
};

use tailbound_client::{
    Client, Error,
    api::{Committed, FailedApply},
};

use super::Session;
use crate::{failure::Outcome, terminal::warn};

/// The command has failed already, and may have been told to end.
const PATIENCE: Duration = Duration::from_secs(2);

/// An `apply` has failed before it knew its jobs.
pub async fn report_unread() -> Outcome {
    report(&Session::open(false)?, FailedApply { jobs: Vec::new() }).await;
    Ok(())
}

pub async fn report(session: &Session, failed: FailedApply) {
    match tokio::time::timeout(PATIENCE, send(session, &failed)).await {
        // A token that may not deploy may not roll back, and servers of release 0.6 keep no such note.
        Ok(Ok(_) | Err(Error::Rejected { .. } | Error::Invalid(_))) => {}
        Ok(Err(Error::Unavailable(_) | Error::Unknown { .. })) | Err(_) => {
            let line = serde_json::to_string(&failed).expect("it is plain data") + "\n";
            let file =
                fs::File::options().create(true).append(true).mode(0o600).open(path(session));
            if let Err(cause) = file.and_then(|mut file| file.write_all(line.as_bytes())) {
                warn(format!(
                    "this failure could not be noted ({cause}), so give `rollback` a --to"
                ));
            }
        }
    }
}

/// Reports the failures that could not be reported at the time.
pub async fn report_late(session: &Session) -> Outcome {
    for line in fs::read_to_string(path(session)).unwrap_or_default().lines() {
        let failed = serde_json::from_str(line).unwrap_or(FailedApply { jobs: Vec::new() });
        match send(session, &failed).await {
            Ok(_) | Err(Error::Rejected { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    forget(session);
    Ok(())
}

/// The command's `--key` is for its own write.
async fn send(session: &Session, failed: &FailedApply) -> Result<Committed, Error> {
    session.client.with_key(Client::new_key()).note_failed_apply(failed).await
}

/// Those failures no longer matter.
pub fn forget(session: &Session) {
    let _or_there_were_none = fs::remove_file(path(session));
}

/// Only the token's holder can work the name out.
fn path(Session { target, .. }: &Session) -> PathBuf {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let name = hasher.hash_one((&target.addresses, target.token.expose()));
    std::env::temp_dir().join(format!("tailbound-failed-apply-{name:016x}"))
}
