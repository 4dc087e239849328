//! What the routes that read the latency history have in common.

use std::{sync::Arc, time::Duration};

use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use tailbound_hierarchy::Opening;
use tailbound_historian::Folder;
use tailbound_history::{Manifest, Unreadable};
use tokio::time::{Instant, sleep};

use crate::{
    http::{ApiError, ApiResult, aside},
    replica::Replica,
};

/// If the history lacks a second this long after its end, nothing is being committed.
const STALLED_SECONDS: u64 = 10;
/// While seals are committed, it has all but so many seconds.
const ARRIVING_SECONDS: u64 = 2;
const UNWRITTEN: &str =
    "has not written the newest seconds of this period, since its disk is full or stalled";
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// Why the history lacks seconds before `to` that hosts may have reported, if it does.
fn why_short(replica: &Replica, to: u64) -> Option<&'static str> {
    let (ledger, now) = (replica.applied(), replica.hub.now().0 / 1000);
    let until = ledger.manifest().heard_until();
    if !ledger.keeps_manifest() {
        Some("has no latency history until every server is upgraded")
    } else if ledger.manifest().awaits_import() {
        Some("is still importing the latency history of the earlier release")
    } else if until < to
        && replica.history.folder().trouble().is_some()
        && until + ARRIVING_SECONDS < now
    {
        Some(UNWRITTEN)
    } else if until < to && until + STALLED_SECONDS < now && ledger.hosts_after("").next().is_some()
    {
        Some(
            "lacks the newest seconds of this period, since most servers' disks are full or stalled",
        )
    } else {
        None
    }
}

/// The answer of a server of release 0.5, while the cluster has any.
pub async fn ask_earlier_release<T: DeserializeOwned>(
    replica: &Replica,
    question: Opening,
) -> Option<(T, Option<String>)> {
    match replica.applied().keeps_manifest() {
        true => None,
        false => Some((replica.hub.ask_peers(question).await?, None)),
    }
}

/// Answers about the seconds before `to`. If that is not possible by the `deadline`, it refuses, so that the
/// client asks another server. A client that `takes_provisional` figures gets what there is, and the reason.
pub async fn read<T: Send + 'static>(
    replica: &Arc<Replica>,
    (to, deadline, takes_provisional): (u64, Instant, Option<bool>),
    answer: impl Fn(&Manifest, &Folder) -> Result<T, Unreadable> + Clone + Send + Sync + 'static,
) -> ApiResult<(T, Option<String>)> {
    let is_hopeless = || replica.history.folder().trouble().is_some();
    while why_short(replica, to).is_some()
        && !is_hopeless()
        && Instant::now() + LOOK_AGAIN < deadline
    {
        sleep(LOOK_AGAIN).await;
    }
    let cause = match why_short(replica, to) {
        Some(cause) => cause,
        None => match replica
            .history
            .read(if is_hopeless() { Instant::now() } else { deadline }, answer.clone())
            .await
        {
            Ok(answer) => return Ok((answer, None)),
            Err(Unreadable::Absent(_)) if is_hopeless() => UNWRITTEN,
            Err(Unreadable::Absent(_)) => "is still copying the latency history from its peers",
            Err(Unreadable::Damaged(_) | Unreadable::Newer(_)) => {
                "cannot read all of its latency history"
            }
        },
    };
    let reason = format!("{} {cause}", replica.me.name);
    let refuse =
        |message| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "history_unavailable", message);
    if takes_provisional != Some(true) {
        return Err(refuse(format!("{reason}; ask another server, or for provisional figures")));
    }
    let history = replica.history.clone();
    let answer = aside(move || Ok(history.read_what_is_here(Duration::ZERO, answer))).await?;
    Ok((answer.map_err(|error| refuse(error.to_string()))?, Some(reason)))
}
