//! How a server learns which hosts are silent, and which endpoints it then lists.

use std::collections::BTreeSet;

use tailbound_feed::Hearsay;
use tailbound_ledger::Standing;
use tailbound_model::{HostName, JobId, Mono};
use tailbound_planner::Survey;

use super::{Server, TICKS_PER_INQUIRY, View};
use crate::network::{Io, Node, Packet};

/// The latest question to the peers. Answers to earlier ones come too late.
pub struct Inquiry {
    asked: Mono,
    hosts: Vec<HostName>,
    answered: BTreeSet<usize>,
}

impl Server {
    pub(super) fn ask_peers(&mut self, io: &mut Io, asked: Mono) {
        let hosts = self.view.tracker.hearing.overdue(asked);
        for peer in (0..self.size).filter(|peer| *peer != self.index && !hosts.is_empty()) {
            io.send(
                Node::Server(self.index),
                Node::Server(peer),
                Packet::Missed(asked, hosts.clone()),
            );
        }
        self.inquiry = Some(Inquiry { asked, hosts, answered: BTreeSet::new() });
        self.handle_answer(self.index, asked, Vec::new());
    }

    pub(super) fn answer_peer(&self, io: &mut Io, peer: Node, asked: Mono, hosts: Vec<HostName>) {
        let now = self.view.clock.mono(io.now);
        let tell = |host| self.view.tracker.hearsay(now, &host).map(|told| (host, told));
        io.send(
            Node::Server(self.index),
            peer,
            Packet::Heard(asked, hosts.into_iter().filter_map(tell).collect()),
        );
    }

    pub(super) fn handle_answer(
        &mut self,
        peer: usize,
        asked: Mono,
        told: Vec<(HostName, Hearsay)>,
    ) {
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.asked == asked) else { return };
        let hearing = &mut self.view.tracker.hearing;
        told.into_iter().for_each(|(host, told)| hearing.handle_hearsay(asked, &host, told));
        inquiry.answered.insert(peer);
        if inquiry.answered.len() > self.size / 2 {
            hearing.handle_consulted(asked, &inquiry.hosts);
        }
    }

    /// Answers by the last look at its hearing, as a request between two looks does, and looks again.
    pub(super) fn list_endpoints(&mut self, io: &mut Io, now: Mono) {
        let View { ledger, fleet, tracker, .. } = &mut self.view;
        let survey = Survey { ledger, fleet, now };
        io.oracle.check_endpoints(&survey, &self.silences);
        let present = ledger.hosts_after("").filter(|it| it.standing == Standing::Present);
        present.for_each(|host| tracker.hearing.expect(now, host.name()));
        let (absences, late) = (tracker.hearing.poll(now), tracker.hearing.late(now));
        let heard = |host: &_| tracker.heard_start(now, host);
        self.silences =
            survey.silences(&self.silences, absences, late.into_iter().collect(), heard);
        fleet.silences = self.silences.clone().into();
    }

    /// The host of each replica that has been ready, and whether the replica is listed now.
    /// A server that has just started asks its peers before it answers.
    pub fn listings(&self, io: &Io) -> Vec<(HostName, bool)> {
        if self.ticks < 2 * TICKS_PER_INQUIRY {
            return Vec::new();
        }
        let View { ledger, fleet, clock, .. } = &self.view;
        let (survey, mut listings) =
            (Survey { ledger, fleet, now: clock.mono(io.now) }, Vec::new());
        for job in ledger.tended_from(JobId(0)) {
            let listed = survey.endpoints(job, &self.silences);
            for (task, host) in ledger.tasks_of(job).filter(|(task, _)| task.was_ready()) {
                listings.push((host.name().clone(), listed.iter().any(|it| it.0.id == task.id)));
            }
        }
        listings
    }
}
