//! Marks hosts as lost and as back, with a brake for when much of the fleet falls silent at once.

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{Change, Host, HostId, Standing};
use tailbound_model::{HostName, Mono};
use tailbound_wire::{Absence, Absences};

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

/// For how long a server has been able to hear its hosts.
#[derive(Clone, Debug)]
pub struct Silence {
    /// When it began to follow, or to lead.
    began: Mono,
    /// Since when, as a follower, it has known each of these to be silent by its own fault.
    dead: BTreeMap<HostName, Mono>,
    /// The last entry that it saw as a follower.
    index: u64,
    listening_since: Mono,
    patrolled: Mono,
    braked: Option<Mono>,
}

impl Silence {
    /// Nothing before `now` counts.
    pub fn new(now: Mono) -> Self {
        let (dead, index, braked) = Default::default();
        Self { began: now, dead, index, listening_since: now, patrolled: now, braked }
    }

    /// Call it every second or more often while another server leads. Only new entries show that this
    /// one is with the quorum.
    pub fn follow(&mut self, survey: &Survey, absences: Absences) {
        let dead = absences.into_iter().filter(|(_, absence)| *absence == Absence::Own);
        let since = |host: &HostName| self.dead.get(host).copied().unwrap_or(survey.now);
        self.dead = dead.map(|(host, _)| (host.clone(), since(&host))).collect();
        let index = survey.ledger.version().index;
        let hosts = (0..survey.ledger.host_slots()).map(|id| survey.ledger.host(HostId(id)));
        let mut hosts = hosts.filter(|host| host.standing != Standing::Forgotten);
        if hosts.all(|host| self.silence(survey, host) >= SILENT_AFTER) {
            self.listening_since = survey.now;
        }
        if std::mem::replace(&mut self.index, index) != index {
            self.note_contact(survey.now);
        }
    }

    /// Its time as a follower counts only against hosts that no peer hears either, though they had a way.
    pub(crate) fn lead(self, now: Mono) -> Self {
        Self { began: now, ..self }
    }

    fn note_contact(&mut self, now: Mono) {
        if now.since(std::mem::replace(&mut self.patrolled, now)) > MAX_GAP {
            self.listening_since = now;
        }
    }

    fn watched_since(&self, host: &Host) -> Mono {
        self.dead.get(host.name()).copied().unwrap_or(self.began)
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
                Standing::Present
                    if silence >= LOST_AFTER && now.since(self.watched_since(host)) >= GRACE =>
                {
                    overdue.push(host.id)
                }
                Standing::Lost if survey.fresh(host).is_some() => {
                    changes.push(Change::SetLost { host: host.id, lost: false });
                }
                _ => {}
            }
        }
        // When nothing is heard at all, the fault is more likely here or in the relays.
        if silent == all {
            self.listening_since = now;
        }
        self.note_contact(now);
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
        let heard =
            survey.fleet.view(host.name()).map_or(self.watched_since(host), |view| view.not_before);
        survey.now.since(heard).min(survey.since(host.registered))
    }
}
