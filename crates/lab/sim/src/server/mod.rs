//! A server's loop around the real tracker, history and planner.

mod endpoints;
mod history;
mod lanes;
pub mod raft;

use std::collections::BTreeMap;

use rand::RngExt;
use tailbound_feed::{
    Beacon, Breaches, Down, FleetClock, FromHost, LinkId, Progress, ToHost, Tracker, TrackerEvent,
    Up,
};
use tailbound_history::{Inbox, Sealer, Totals};
use tailbound_ledger::{Ledger, Standing};
use tailbound_model::{HostName, Incarnation, Mono};
use tailbound_planner::{Fleet, Overruns, Silences, Survey};

use self::{
    lanes::Lanes,
    raft::{Disk, Raft},
};
use crate::{
    clients::{Attempt, Reply},
    network::{Clock, Io, Node, Packet, Time},
    world::RELAYS,
};

/// Floors, budgets and endpoints are looked at in every fifth tick.
const TICKS_PER_SETTLE: u64 = 5;
/// The peers are asked after silent hosts every 400 ms.
const TICKS_PER_INQUIRY: u64 = 8;

/// One start of a server.
pub struct Server {
    index: usize,
    /// How many servers the cluster has.
    size: usize,
    pub raft: Raft,
    lanes: Option<Lanes>,
    pub view: View,
    id: Incarnation,
    time: FleetClock,
    breaches: Breaches,
    inbox: Inbox,
    /// While it leads, with the number of the inbox's next bundle.
    sealer: Option<(Sealer, u64)>,
    /// The fleet second of its last seal.
    sealed: u64,
    pub totals: Totals,
    applied: usize,
    unpublished: u64,
    published: Ledger,
    ticks: u64,
    silences: Silences,
    overruns: Overruns,
    inquiry: Option<endpoints::Inquiry>,
}

/// What the lanes plan from and speak through.
pub struct View {
    pub clock: Clock,
    pub ledger: Ledger,
    pub fleet: Fleet,
    tracker: Tracker,
    /// For the oracle: when the newest digest that has arrived from each host was really measured.
    newest: BTreeMap<HostName, Time>,
}

impl Server {
    pub fn start(io: &mut Io, index: usize, size: usize, disk: Disk, clock: Clock) -> Self {
        let (id, own) = (Incarnation(io.random.random()), clock.own_time(io.now));
        let (ledger, fleet, newest) = Default::default();
        Self {
            index,
            size,
            raft: Raft::new(io, index, size, disk),
            lanes: None,
            view: View { clock, ledger, fleet, tracker: Tracker::new(id), newest },
            id,
            time: FleetClock::new(own),
            breaches: Breaches::default(),
            inbox: Inbox::new(history::INBOX_BYTES),
            sealer: None,
            sealed: 0,
            totals: Totals::after(&io.history.manifest),
            applied: 0,
            unpublished: 0,
            published: Ledger::default(),
            ticks: 0,
            silences: Silences::default(),
            overruns: Overruns::default(),
            inquiry: None,
        }
    }

    pub fn request(&mut self, io: &mut Io, attempt: Attempt) {
        match &mut self.lanes {
            Some(lanes) => lanes.submit(io, &self.view, attempt),
            None => io.oracle.reply(&attempt, Reply::Unavailable),
        }
    }

    pub fn handle(&mut self, io: &mut Io, from: Node, packet: Packet) {
        match (from, packet) {
            (Node::Server(peer), Packet::Raft(envelope)) => {
                self.raft.handle(io, peer, envelope);
                self.follow_log(io);
            }
            (_, Packet::Missed(asked, hosts)) => self.answer_peer(io, from, asked, hosts),
            (Node::Server(peer), Packet::Heard(asked, told)) => {
                self.handle_answer(peer, asked, told)
            }
            (Node::Relay(relay), Packet::Up(up))
                if up.addressee().is_none_or(|id| id == self.id) =>
            {
                self.handle_up(io, relay, up);
            }
            _ => {}
        }
        self.flush(io);
    }

    fn handle_up(&mut self, io: &mut Io, relay: usize, up: Up) {
        let now = self.view.clock.mono(io.now);
        match up {
            // No simulated task calls another.
            Up::Wants(_) | Up::MoreWants(_) => {}
            Up::Host(host, start, message) => {
                if let FromHost::Digest { sequence, .. } = message {
                    let newest = self.view.newest.entry(host.clone()).or_default();
                    *newest = io.oracle.measured[&(start, sequence)].max(*newest);
                }
                match self.view.tracker.handle_host(
                    now,
                    LinkId(relay as u64),
                    (host, start),
                    message,
                ) {
                    Some(TrackerEvent::Measured(new)) => {
                        self.view.fleet.observe(new.digest, new.not_before)
                    }
                    Some(TrackerEvent::Request(request)) => {
                        self.lanes
                            .iter_mut()
                            .for_each(|lanes| lanes.from_hosts.push_back(request.clone()));
                    }
                    None => {}
                }
            }
            Up::Bundle(bundle) | Up::Resent(_, bundle) | Up::Again(bundle) | Up::Alone(bundle) => {
                self.breaches.handle_bundle(self.time.time().second(now), &bundle);
                self.inbox.push(now, tailbound_codec::encode(&bundle).into());
            }
            Up::Register(_) | Up::Summary(_) | Up::Alive(_) | Up::Probe(_) | Up::Mark(_) => {}
            Up::Beacons(beacons) => {
                let echo = beacons.iter().find(|it| it.replica == self.id).map(|it| it.sent);
                self.view.tracker.hearing.handle_relay(now, LinkId(relay as u64), echo);
                self.time.handle_relayed(now, self.view.clock.own_time(io.now), self.id, &beacons);
            }
            Up::Answer { .. } | Up::Calls(..) => {}
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        let now = self.view.clock.mono(io.now);
        self.raft.tick(io);
        self.follow_log(io);
        if let Some(lanes) = &mut self.lanes {
            lanes.turn(io, &mut self.raft, &mut self.view);
        }
        self.seal(io, now);
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_PER_SETTLE) {
            for (host, order) in self.breaches.poll(self.time.time().second(now)) {
                self.view.tracker.send(&host, None, ToHost::Floor(order));
            }
            self.note_overruns(io, now);
            self.list_endpoints(io, now);
        }
        if self.ticks.is_multiple_of(TICKS_PER_INQUIRY) {
            self.ask_peers(io, now);
        }
        let beacons = vec![Beacon {
            name: format!("server-{}", self.index).parse().expect("the name is valid"),
            replica: self.id,
            sent: now,
            wall: self.view.clock.wall(io.now),
            timing: self.time.timing(),
            leading: self.view.tracker.is_leading(),
            servers: self.size,
            progress: Progress::default(),
            shield: self.overruns.shield(),
        }];
        self.time.handle_beacons(now, self.view.clock.own_time(io.now), &beacons);
        for relay in 0..RELAYS {
            io.send(
                Node::Server(self.index),
                Node::Relay(relay),
                Packet::Down(Down::Pulse(beacons.clone())),
            );
        }
        self.flush(io);
    }

    fn note_overruns(&mut self, io: &Io, now: Mono) {
        let Some(second) = self.overruns.next_due(self.time.time().second(now)) else { return };
        let View { ledger, fleet, .. } = &mut self.view;
        let excerpt = io.history.manifest.excerpt(second..second + 1, None, &io.history);
        let excerpt = excerpt.expect("it has every file");
        self.overruns.enter(&Survey { ledger, fleet, now }, |job| excerpt.of(job).series);
        fleet.in_breach = self.overruns.in_breach().into();
        fleet.is_shielded = self.overruns.shield().is_some();
    }

    /// Applies what is committed, follows the leadership, and publishes assignments.
    fn follow_log(&mut self, io: &mut Io) {
        let now = self.view.clock.mono(io.now);
        let leading = self.raft.leading();
        if self.lanes.as_ref().is_some_and(|lanes| Some(lanes.ballot) != leading) {
            self.lanes
                .take()
                .into_iter()
                .for_each(|mut lanes| lanes.refuse_unplanned(io, Time::MAX));
            self.view.tracker.set_leading(now, false);
            self.sealer = None;
        }
        while self.applied < self.raft.commit {
            self.applied += 1;
            let applied =
                crate::oracle::commit(io, self.applied, &self.raft.disk.log[self.applied - 1]);
            self.view.ledger = applied.ledger.clone();
            if let Some(lanes) = &mut self.lanes {
                lanes.settle(io, &mut self.view, self.applied, &applied.outcomes);
            }
        }
        if let (None, Some(ballot)) = (&self.lanes, leading) {
            self.lanes = Some(Lanes::begin(io, ballot, &self.view));
            self.view.tracker.set_leading(now, true);
            self.unpublished = 0;
        }
        let View { ledger, tracker, .. } = &mut self.view;
        for host in ledger.assignments_changed_from(self.unpublished) {
            let amend = |amendment| tracker.amend(now, host.name(), amendment);
            if !ledger.amendment(host, &self.published).is_some_and(amend) {
                tracker.publish(now, host.name(), ledger.assignment(host));
            }
            if host.standing == Standing::Forgotten {
                tracker.forget(host.name());
            }
        }
        self.unpublished = ledger.version().index + 1;
        self.published = ledger.clone();
    }

    fn flush(&mut self, io: &mut Io) {
        for (link, down) in self.view.tracker.poll() {
            io.send(Node::Server(self.index), Node::Relay(link.0 as usize), Packet::Down(down));
        }
    }
}
