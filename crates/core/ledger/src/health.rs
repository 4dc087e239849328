//! Hosts' health records. They are in the log, so that a new leader avoids the same hosts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Conflict, Event, EventKind, Host, HostId, Ledger, Steady};

/// What is held against a host that is still heard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Present from when it is found sick until it has shown that it is well.
    pub sickness: Option<Sickness>,
    /// The test of whether its best-effort work causes its present trouble.
    pub freeze: Option<Freeze>,
}

/// Why a host is avoided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sickness {
    /// What is wrong.
    pub symptom: Symptom,
    /// The evidence, as a clause about the host.
    pub reason: String,
    /// When it was found.
    pub since: Steady,
    /// How often it has come back during probation.
    pub relapses: u8,
    /// Whether it has shown no symptom for a while, but has had no replica that would show one.
    pub on_probation: bool,
}

/// The kinds of [`Sickness`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symptom {
    /// Its link keeps going down.
    Flapping,
    /// Packets between it and its clients are lost.
    PacketLoss,
    /// Its replicas are late.
    Slow,
    /// Callers fail on it or wait for it, though it measures nothing wrong.
    Unreachable,
}

/// A freeze of all best-effort work on a host, with when it reached this state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freeze {
    /// It is in force.
    Ordered(Steady),
    /// The trouble went on with nothing running, so best-effort work is not the cause.
    InVain(Steady),
    /// Some work ran on, so it showed nothing.
    Unconfirmed(Steady),
}

impl Host {
    /// Why it takes no new promise and gives up those that it has, if so.
    pub fn sickness(&self) -> Option<&Sickness> {
        self.health.as_ref()?.sickness.as_ref().filter(|it| !it.on_probation)
    }

    /// Whether it was sick, and has yet to show that it is well.
    pub fn is_on_probation(&self) -> bool {
        self.health.iter().flat_map(|it| &it.sickness).any(|it| it.on_probation)
    }

    /// The state of the test of its best-effort work, if there is one.
    pub fn freeze(&self) -> Option<Freeze> {
        self.health.as_ref()?.freeze
    }

    pub(crate) fn is_freezing_batch(&self) -> bool {
        matches!(self.freeze(), Some(Freeze::Ordered(_)))
    }
}

impl Ledger {
    /// The hosts that have a health record.
    pub fn ailing_hosts(&self) -> impl Iterator<Item = &Host> {
        self.ailing.iter().map(|id| self.host(*id))
    }

    pub(crate) fn set_health(&mut self, id: HostId, health: &Health) -> Result<(), Conflict> {
        let state = |host: &Host| (host.sickness().is_some(), host.is_on_probation());
        let before = self.known_host(id)?;
        let (was, was_freezing) = (state(before), before.is_freezing_batch());
        let record = (*health != Health::default()).then(|| Arc::new(health.clone()));
        match record {
            Some(_) => self.ailing.insert(id),
            None => self.ailing.remove(&id),
        };
        self.host_mut(id).health = record;
        self.touch_services_on(id);
        if self.host(id).is_freezing_batch() != was_freezing {
            self.reassign(id);
        }
        if state(self.host(id)) != was {
            let event = match &health.sickness {
                Some(it) if it.on_probation => Event::new(EventKind::HostProbation),
                Some(it) => Event::new(EventKind::HostSick).because(&*it.reason),
                None => {
                    self.host_mut(id).opened = self.stamp.steady;
                    Event::new(EventKind::HostWell)
                }
            };
            self.record(event.host(self.host(id).name()));
        }
        Ok(())
    }
}
