//! The urgent channel at a replica: ages of digests, requests to the leader, and assignments out.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use tailbound_model::{HostName, Incarnation, Mono, Version};
use tailbound_wire::{Amendment, Assignment, Digest, Hello, Report};

use super::{
    hearing::{Hearing, Hearsay, SILENT_AFTER},
    namesakes::{Namesakes, Verdict},
};
use crate::{AssignmentDiff, Down, Echo, FromHost, LinkId, TimeAnswer, ToHost};

/// An assignment sent more recently than this may still be on its way.
const IN_FLIGHT: Duration = Duration::from_millis(500);
/// A new leader has this long to publish before it takes a host to be unknown.
const PUBLISHING: Duration = Duration::from_secs(3);
/// What is known of a host with no assignment is dropped after this much silence.
const HOST_LIFE: Duration = Duration::from_secs(600);

/// Something for the leader to commit. The host repeats it until it is answered.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Answer by publishing an assignment that names its incarnation, or with a refusal.
    Hello(Hello),
    /// Answer with [`ToHost::Confirmed`], also when the ledger already has it. The version is that of
    /// the assignment which the host held when it sent this.
    Report(Report, Version),
}

/// A digest with a bound on its age.
#[derive(Clone, Debug, PartialEq)]
pub struct Measured {
    /// The measurements.
    pub digest: Arc<Digest>,
    /// None of it was measured before this, on this replica's clock. `Mono(0)` if nothing is known.
    pub not_before: Mono,
}

/// What the rest of the server must hear of.
#[derive(Clone, Debug, PartialEq)]
pub enum TrackerEvent {
    /// Only while it leads.
    Request(Request),
    /// Never older than the last one of the same host.
    Measured(Measured),
}

#[derive(Debug, Default)]
struct Host {
    /// Where it was last heard from, which start of it that was, and when.
    route: Option<(LinkId, Incarnation, Mono)>,
    /// If that start ended a silence of the host's own: since when it has been heard, alone and without a gap.
    alone_since: Option<Mono>,
    /// The assignment that it holds, or that is on its way to it.
    has: Option<(Incarnation, Version)>,
    sent_at: Mono,
    published: Option<Arc<Assignment>>,
    /// The start, sequence and bound of its latest digest.
    digest: Option<(Incarnation, u64, Mono)>,
    namesakes: Namesakes,
}

impl Host {
    /// The message for a newly published assignment. `diff` is given the version that the host has.
    fn offer(
        &mut self,
        now: Mono,
        name: &HostName,
        diff: impl FnOnce(Version, &Assignment) -> Option<AssignmentDiff>,
    ) -> Option<(LinkId, Down)> {
        let (new, (link, ..)) = (self.published.as_ref()?, self.route?);
        let had = self.has.replace((new.incarnation, new.version));
        if had == self.has {
            return None;
        }
        self.sent_at = now;
        let diff = had.filter(|it| it.0 == new.incarnation).and_then(|(_, held)| diff(held, new));
        let message = diff.map_or_else(|| ToHost::Assignment(new.clone()), ToHost::Diff);
        Some((link, Down::Host(name.clone(), new.incarnation, message)))
    }
}

/// One replica's dealings with every host.
#[derive(Debug)]
pub struct Tracker {
    replica: Incarnation,
    leading_since: Option<Mono>,
    hosts: HashMap<HostName, Host>,
    out: Vec<(LinkId, Down)>,
    /// Who is silent. The tracker tells it of hosts' messages.
    pub hearing: Hearing,
}

impl Tracker {
    /// For the start of a server that its beacons call `replica`.
    pub fn new(replica: Incarnation) -> Self {
        let (hosts, out, hearing) = Default::default();
        Self { replica, leading_since: None, hosts, out, hearing }
    }

    /// Whether this replica leads.
    pub fn is_leading(&self) -> bool {
        self.leading_since.is_some()
    }

    /// A replica that stops leading drops what it published, and publishes it all if it leads again.
    pub fn set_leading(&mut self, now: Mono, leading: bool) {
        if !leading && self.is_leading() {
            self.hosts.values_mut().for_each(|host| (host.published, host.has) = (None, None));
        }
        self.leading_since = leading.then(|| self.leading_since.unwrap_or(now));
    }

    /// Takes a host's message.
    pub fn handle_host(
        &mut self,
        now: Mono,
        link: LinkId,
        (name, incarnation): (HostName, Incarnation),
        message: FromHost,
    ) -> Option<TrackerEvent> {
        if let FromHost::Holding { can_move, via, .. } = message {
            self.hearing.handle_route(now, &name, can_move, via);
        }
        let leading = self.is_leading();
        let settled = self.leading_since.is_some_and(|since| now.since(since) >= PUBLISHING);
        let host = self.hosts.entry(name.clone()).or_default();
        host.alone_since = match host.route.replace((link, incarnation, now)) {
            Some((_, start, at)) if start == incarnation => {
                host.alone_since.filter(|_| now.since(at) < SILENT_AFTER)
            }
            _ => self.hearing.is_own_absence(&name).then_some(now),
        };
        if !name.is_gateway() {
            self.hearing.handle_host(now, link, &name);
        }
        let theirs = host.published.as_ref().filter(|latest| latest.incarnation == incarnation);
        let answer = match (message, theirs) {
            (FromHost::Digest { sequence, echoes, digest }, _) => {
                let ours = echoes.iter().find(|echo| echo.replica == self.replica);
                let not_before = ours.map_or(Mono(0), |&Echo { sent, .. }| sent.min(now));
                let newer = host.digest.is_none_or(|(start, last, bound)| {
                    if start == incarnation { sequence > last } else { not_before >= bound }
                });
                return newer.then(|| {
                    host.digest = Some((incarnation, sequence, not_before));
                    TrackerEvent::Measured(Measured { digest, not_before })
                });
            }
            (FromHost::AskTime(asked), _) => {
                ToHost::Time(TimeAnswer { replica: self.replica, asked, answered: now })
            }
            // The hub answers, since it holds the keys and the pieces.
            (FromHost::Challenge(_) | FromHost::Received(_) | FromHost::Key(_), _) => return None,
            (FromHost::Report(report, held), _) => {
                return leading.then_some(TrackerEvent::Request(Request::Report(report, held)));
            }
            (FromHost::Hello(mut hello), None) => {
                // What it heard as a follower counts, or each election would begin the wait again.
                let since = self.leading_since?.min(host.alone_since.unwrap_or(now));
                match mem::take(&mut hello.may_be_copy)
                    .then(|| host.namesakes.judge(now, incarnation, since))
                {
                    None | Some(Verdict::Admit) => {
                        return Some(TrackerEvent::Request(Request::Hello(hello)));
                    }
                    Some(Verdict::Wait) => return None,
                    Some(Verdict::Dismiss) => ToHost::Namesake,
                }
            }
            (FromHost::Hello(_), Some(latest)) => ToHost::Assignment(latest.clone()),
            (FromHost::Holding { version, interrupted, heard, .. }, Some(latest)) => {
                let ran = heard.filter(|it| it.replica == self.replica).map(|it| it.sent);
                host.namesakes.handle_holder(now, incarnation, ran.unwrap_or_default());
                // Sending it again because the queues are long would only lengthen them.
                let spoke_too_soon = ran.is_some_and(|ran| ran < host.sent_at);
                let on_its_way =
                    !interrupted && (spoke_too_soon || now.since(host.sent_at) < IN_FLIGHT);
                if version >= latest.version || on_its_way {
                    return None;
                }
                ToHost::Assignment(latest.clone())
            }
            (FromHost::Holding { version, .. }, None) => {
                host.has = Some((incarnation, version));
                (settled || host.published.is_some()).then_some(ToHost::Introduce)?
            }
        };
        if let ToHost::Assignment(latest) = &answer {
            (host.has, host.sent_at) = (Some((incarnation, latest.version)), now);
        }
        self.out.push((link, Down::Host(name, incarnation, answer)));
        None
    }

    /// Sets what a host should hold. It is sent as a diff if it can be, and again until it is held.
    pub fn publish(&mut self, now: Mono, name: &HostName, assignment: Assignment) {
        if !self.is_leading() {
            return;
        }
        let host = self.hosts.entry(name.clone()).or_default();
        if host.published.as_ref().is_some_and(|latest| latest.version >= assignment.version) {
            return;
        }
        let old = host.published.replace(Arc::new(assignment));
        let diff = |held, new: &_| {
            old.filter(|old| old.version == held).map(|old| AssignmentDiff::between(&old, new))
        };
        self.out.extend(host.offer(now, name, diff));
    }

    /// As [`Self::publish`], at the cost of the change alone. Returns whether its base was published.
    pub fn amend(&mut self, now: Mono, name: &HostName, amendment: Amendment) -> bool {
        let Some(host) = self.hosts.get_mut(name) else { return false };
        let Some(latest) = host.published.as_mut().filter(|it| it.version == amendment.base) else {
            return false;
        };
        Arc::make_mut(latest).amend(amendment.clone());
        let diff =
            |held, new: &_| (held == amendment.base).then(|| AssignmentDiff::of(amendment, new));
        self.out.extend(host.offer(now, name, diff));
        true
    }

    /// The start of the host's agent that this replica hears now, or else a peer.
    pub fn heard_start(&self, now: Mono, name: &HostName) -> Option<Incarnation> {
        let route = self.hosts.get(name).and_then(|host| host.route);
        let heard = route.filter(|(_, _, at)| now.since(*at) < SILENT_AFTER);
        heard.map(|(_, start, _)| start).or_else(|| self.hearing.told_start(now, name))
    }

    /// What to tell a peer that does not hear the host.
    pub fn hearsay(&self, now: Mono, name: &HostName) -> Option<Hearsay> {
        Some(Hearsay { start: self.heard_start(now, name), ..self.hearing.hearsay(now, name)? })
    }

    /// Withdraws a host's assignment. If the host is still there, it is asked for a new Hello.
    pub fn forget(&mut self, name: &HostName) {
        self.hosts.remove(name);
    }

    /// Sends a message once, to the given start of a host or else to the one last heard from.
    /// Returns whether there is a route to it.
    pub fn send(&mut self, name: &HostName, start: Option<Incarnation>, message: ToHost) -> bool {
        let Some((link, heard, _)) = self.hosts.get(name).and_then(|host| host.route) else {
            return false;
        };
        self.out.push((link, Down::Host(name.clone(), start.unwrap_or(heard), message)));
        true
    }

    /// Drops hosts that are long gone. Call it now and then.
    pub fn sweep(&mut self, now: Mono) {
        self.hosts.retain(|_, host| {
            host.published.is_some() || host.route.is_some_and(|(.., at)| now.since(at) < HOST_LIFE)
        });
    }

    /// What should go down now.
    pub fn poll(&mut self) -> Vec<(LinkId, Down)> {
        mem::take(&mut self.out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "FRE-4"]
    fn what_a_host_sent_long_ago_is_no_sign_of_life() {
        let (replica, name): (_, HostName) = (Incarnation(1), "h1".parse().unwrap());
        let (mut tracker, at) = (Tracker::new(replica), |s| Mono(0) + Duration::from_secs(s));
        let mut silence_after = |sent, arrived| {
            let holding = FromHost::Holding {
                version: Version::default(),
                interrupted: false,
                heard: Some(Echo { replica, sent: at(sent) }),
                can_move: true,
                via: None,
            };
            let now = at(arrived);
            tracker.hearing.handle_relay(now, LinkId(0), Some(now));
            tracker.handle_host(now, LinkId(0), (name.clone(), Incarnation(7)), holding);
            tracker.hearsay(now, &name).unwrap().silence
        };
        assert_eq!(silence_after(52, 52), Duration::ZERO);
        assert!(silence_after(29, 56) >= SILENT_AFTER, "FRE-4");
    }

    #[test]
    fn a_replica_that_does_not_hear_a_host_learns_from_a_peer_which_agent_it_has() {
        let [mut deaf, mut peer] = [1, 2].map(|replica| Tracker::new(Incarnation(replica)));
        let (name, now): (HostName, _) = ("h1".parse().unwrap(), Mono(60_000_000_000));
        deaf.handle_host(
            Mono(0),
            LinkId(0),
            (name.clone(), Incarnation(7)),
            FromHost::AskTime(now),
        );
        peer.handle_host(now, LinkId(0), (name.clone(), Incarnation(8)), FromHost::AskTime(now));
        assert_eq!(deaf.heard_start(now, &name), None);
        deaf.hearing.handle_hearsay(now, &name, peer.hearsay(now, &name).unwrap());
        assert_eq!(deaf.heard_start(now, &name), Some(Incarnation(8)));
        assert_eq!(deaf.heard_start(now + SILENT_AFTER, &name), None);
    }
}
