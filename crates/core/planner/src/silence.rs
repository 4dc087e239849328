//! Marks hosts as lost and as back, with a brake for when much of the fleet falls silent at once.

use std::time::Duration;

use tailbound_ledger::{Change, Host, HostId, Standing};
use tailbound_model::Mono;

use crate::Survey;

/// A host is lost when its newest measurement is this old: 15 s of silence after a report that
/// was itself a second or two old.
const LOST_AFTER: Duration = Duration::from_secs(17);
/// A host counts towards the brake once it has been silent for this long.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// The time that hosts get to report after the leader itself may have been deaf. It is the whole
/// allowance again, since what looks like a long silence may be a short one after a long deafness.
const GRACE: Duration = Duration::from_secs(15);
/// A longer gap between patrols means that the leader was paused or had no quorum.
const MAX_GAP: Duration = Duration::from_secs(3);
/// With over a quarter of the fleet silent, one host in a hundred is given up on this often.
const BRAKE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(crate) struct Silence {
    began: Mono,
    listening_since: Mono,
    patrolled: Mono,
    braked: Option<Mono>,
}

impl Silence {
    pub(crate) fn new(now: Mono) -> Self {
        Self { began: now, listening_since: now, patrolled: now, braked: None }
    }

    pub(crate) fn patrol(&mut self, survey: &Survey) -> Vec<Change> {
        let Survey { ledger, now, .. } = *survey;
        let hosts = (0..ledger.host_slots()).map(|id| ledger.host(HostId(id)));
        let (mut all, mut silent, mut overdue, mut changes) = (0, 0, Vec::new(), Vec::new());
        for host in hosts.filter(|host| host.standing != Standing::Forgotten) {
            let silence = self.silence(survey, host);
            all += 1;
            silent += usize::from(silence >= SILENT_AFTER);
            match host.standing {
                Standing::Present if silence >= LOST_AFTER => overdue.push(host.id),
                Standing::Lost if survey.fresh(host).is_some() => {
                    changes.push(Change::SetLost { host: host.id, lost: false });
                }
                _ => {}
            }
        }
        // When nothing is heard at all, the fault is more likely here or in the relays.
        if silent == all || now.since(self.patrolled) > MAX_GAP {
            self.listening_since = now;
        }
        self.patrolled = now;
        if now.since(self.listening_since) < GRACE || overdue.is_empty() {
            return changes;
        }
        if 4 * silent > all {
            if self.braked.is_some_and(|braked| now.since(braked) < BRAKE_INTERVAL) {
                return changes;
            }
            self.braked = Some(now);
            overdue.truncate(all.div_ceil(100));
        }
        changes.extend(overdue.into_iter().map(|host| Change::SetLost { host, lost: true }));
        changes
    }

    /// The time since the host measured anything or registered, as far as this leader knows.
    fn silence(&self, survey: &Survey, host: &Host) -> Duration {
        let heard = survey.fleet.view(host.name()).map_or(self.began, |view| view.not_before);
        survey.now.since(heard).min(survey.since(host.registered))
    }
}
