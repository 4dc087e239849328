//! Decides what follows from a host's silence: stand-ins for its replicas, and giving the host up.
//!
//! Starting a stand-in is safe, so it waits only for evidence that one is needed. Giving a host up
//! lets a stop-first replica run twice, so it is braked when much of the fleet is silent, unless the
//! servers can tell that the fault is not theirs or the relays'.

use std::time::Duration;

use tailbound_ledger::{Change, Host, HostChange, HostId, Missed, StandIns, Standing, Steady};
use tailbound_model::{MAX_MEASUREMENT_AGE, Mono};
use tailbound_wire::Absence;

use crate::Survey;

/// A host's newest measurement may be this old when it falls silent.
const USUAL_AGE: Duration = Duration::from_secs(2);
/// A host is overdue after 15 s of silence, in which a leader was listening.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(15).saturating_add(USUAL_AGE);
/// Hosts that fail together were last measured within this of each other. They become overdue in
/// one entry, so that their services compete for room by need, and not by luck.
const TOGETHER: Duration = Duration::from_secs(1);
/// A host counts as silent once its newest measurement is this old.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// A longer gap between patrols means that the leader was paused or had no quorum.
const MAX_GAP: Duration = Duration::from_secs(3);
/// With over a quarter of the fleet silent, one doubtful host in a hundred is given up on this often.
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
        let (mut all, mut silent, mut missing, mut changes) = (0, 0, Vec::new(), Vec::new());
        for host in hosts.filter(|host| host.standing != Standing::Forgotten) {
            let silence = silence(survey, host, self.began);
            all += 1;
            silent += usize::from(silence >= SILENT_AFTER);
            match host.standing {
                Standing::Present if silence > MAX_MEASUREMENT_AGE => missing.push(host),
                Standing::Present if host.missed.is_none() => {}
                Standing::Present if survey.fleet.view(host.name()).is_none() => missing.push(host),
                Standing::Present => changes.extend(set_missed(host, None)),
                _ if is_accounted_for(survey, host) => changes.push(set_lost(host, false)),
                _ => {}
            }
        }
        // When nothing is heard at all, the fault is more likely here or in the relays.
        let gap = now.since(std::mem::replace(&mut self.patrolled, now));
        if silent == all || gap > MAX_GAP {
            self.listening_since = now;
            let void = |host: &Host| set_missed(host, Some(Missed { since: None, ..host.missed? }));
            changes.extend(missing.into_iter().filter_map(void));
            return changes;
        }

        let waits = Vec::from_iter(missing.iter().map(|host| self.waited(survey, host)));
        let is_nearly_due =
            |wait: &Duration| (OVERDUE_AFTER - TOGETHER..OVERDUE_AFTER).contains(wait);
        let limit = OVERDUE_AFTER + TOGETHER * u32::from(waits.iter().any(is_nearly_due));
        let is_braking = 4 * silent > all;
        let mut may_give_up = match self.braked {
            _ if !is_braking => all,
            Some(braked) if now.since(braked) < BRAKE_INTERVAL => 0,
            _ => all.div_ceil(100),
        };
        for (host, waited) in missing.into_iter().zip(waits) {
            let is_overdue = waited >= limit;
            let mut missed = judge(survey, host, waited, is_overdue);
            let is_to_blame = survey.absence(host) == Some(Absence::Own)
                && 2 * silent < all
                && !survey.callers_of_host(host).is_some_and(|it| it.is_reached());
            let is_given_up = is_overdue && (is_to_blame || may_give_up > 0);
            if is_given_up && !is_to_blame && is_braking {
                (may_give_up, self.braked) = (may_give_up - 1, Some(now));
            }
            if is_braking && silent > 1 && (is_given_up || missed.is_some()) {
                missed.get_or_insert_default().is_doubtful = true;
            }
            changes.extend(set_missed(host, missed));
            changes.extend(is_given_up.then(|| set_lost(host, true)));
        }
        changes
    }

    /// For how long leaders have listened for the host in vain. What this server missed as a follower
    /// does not count, since it may have been the deaf one. What earlier leaders logged does, if this
    /// one too finds the host at fault.
    fn waited(&self, survey: &Survey, host: &Host) -> Duration {
        let listened = survey.now.since(self.listening_since) + USUAL_AGE;
        let own = silence(survey, host, self.began).min(listened);
        let logged =
            logged_since(survey, host).filter(|_| survey.absence(host) == Some(Absence::Own));
        let since_heard = survey.fleet.view(host.name()).map(|it| survey.now.since(it.not_before));
        logged.map_or(own, |since| {
            own.max(survey.since(since).min(since_heard.unwrap_or(Duration::MAX)))
        })
    }
}

/// The time since the host measured anything or registered, or else since `unknown`.
fn silence(survey: &Survey, host: &Host, unknown: Mono) -> Duration {
    let heard = survey.fleet.view(host.name()).map_or(unknown, |view| view.not_before);
    survey.now.since(heard).min(survey.since(host.registered))
}

/// When the logged silence began, unless there has since been a time in which no leader listened.
fn logged_since(survey: &Survey, host: &Host) -> Option<Steady> {
    host.missed?.since.filter(|since| *since >= survey.ledger.last_outage().0)
}

/// What should be on record for a host with no fresh measurement. One that some server still hears
/// is only slow, as in an overload, which stand-ins would make worse.
fn judge(survey: &Survey, host: &Host, waited: Duration, is_overdue: bool) -> Option<Missed> {
    let Some(absence @ (Absence::Own | Absence::Unclear)) = survey.absence(host) else {
        return host.missed;
    };
    let (mut missed, callers) = (host.missed.unwrap_or_default(), survey.callers_of_host(host));
    let is_reached = callers.is_some_and(|it| it.is_reached());
    if is_overdue {
        missed.stand_ins = StandIns::All;
        missed.is_doubtful |= absence == Absence::Unclear || is_reached;
    } else if callers.is_some_and(|it| it.failing_for > 0) && !is_reached {
        // One caller is enough, with the servers as the second witness.
        missed.stand_ins = missed.stand_ins.max(StandIns::Promises);
    }
    if absence == Absence::Own && waited >= SILENT_AFTER && missed.since.is_none() {
        let now = survey.ledger.stamp().steady;
        missed.since = Some(Steady(now.0.saturating_sub(waited.as_millis() as u64)));
    }
    Some(missed).filter(|it| *it != Missed::default())
}

fn set_missed(host: &Host, missed: Option<Missed>) -> Option<Change> {
    (missed != host.missed).then_some(Change::Host(HostChange::SetMissed { host: host.id, missed }))
}

fn set_lost(host: &Host, lost: bool) -> Change {
    Change::Host(HostChange::SetLost { host: host.id, lost })
}

/// Whether the host is heard, and the ledger has all that became of its replicas during its silence.
fn is_accounted_for(survey: &Survey, host: &Host) -> bool {
    survey.fresh(host).is_some_and(|(view, _)| {
        view.digest.awaited_report <= host.report_sequence
            && view.digest.unwatched.exits <= MAX_MEASUREMENT_AGE
    })
}
