//! Fleet time: the seconds by which all hosts cut their windows.
//!
//! It is the median of the servers' wall clocks, so it survives any one wrong clock and does not
//! move at a failover. It labels windows only; no age is ever computed from it.
//!
//! Spans are stamped by their host's clock, so a host corrects that clock by whole seconds only. Then
//! no error in its estimate can move a span across the edge of a window.
//!
//! A beacon shows only that a server's clock is *at least* so far on, since it may be late. So a node
//! follows beacons forward at once, but back only when a round trip has ruled out delay. A host asks the servers
//! for that, and a server has its peers echo its beacons.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, Mono, UnixMillis};

use crate::{Beacon, Echo, TimeAnswer, Timing};

const NANOS_PER_MILLI: i64 = 1_000_000;
pub(crate) const NANOS_PER_SECOND: i64 = 1_000 * NANOS_PER_MILLI;

/// A server whose own clock is this close to the fleet's uses its own, which has no network jitter.
const AGREEMENT: i64 = 100 * NANOS_PER_MILLI;
/// A host keeps its correction until that leaves it this far out. A new one leaves it at most half a
/// second out, and the difference keeps it from flipping between two.
const TOLERANCE: i64 = 750 * NANOS_PER_MILLI;
/// Smaller changes are noise from reading two clocks, and would only blur the windows' edges.
const SMALLEST_STEP: i64 = 2 * NANOS_PER_MILLI;
/// A server's clock is taken from its least delayed beacon in one to two of these periods. A host
/// that is short of CPU can get every beacon late for many seconds on end.
const PERIOD: Duration = Duration::from_secs(30);
/// A silent server keeps its vote this long, so that an outage does not hand time to a wrong clock.
pub(crate) const MEMORY: Duration = Duration::from_secs(600);

/// A beacon whose way to the relays and back takes longer than this says that theirs are late too.
const LATE: Duration = Duration::from_secs(1);

/// How often a host repeats its question while it is in doubt.
const ASK_INTERVAL: Duration = Duration::from_millis(500);

/// Maps one machine's monotonic clock to fleet time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetTime {
    pub(crate) offset: i64,
}

impl FleetTime {
    /// The mapping under which `now` is `wall`.
    pub fn at(now: Mono, wall: UnixMillis) -> Self {
        let wall = i64::try_from(wall.0).unwrap_or(i64::MAX).saturating_mul(NANOS_PER_MILLI);
        Self { offset: wall.saturating_sub_unsigned(now.0) }
    }

    /// Fleet time at `at`.
    pub fn millis(self, at: Mono) -> UnixMillis {
        UnixMillis(at.0.saturating_add_signed(self.offset) / NANOS_PER_MILLI as u64)
    }

    /// The fleet second that holds `at`.
    pub fn second(self, at: Mono) -> u64 {
        self.millis(at).0 / 1000
    }

    /// The fleet second that begins closest to `at`.
    pub(crate) fn nearest_second(self, at: Mono) -> u64 {
        self.second(at + Duration::from_millis(500))
    }

    /// By how many whole seconds this is ahead of `other`.
    pub(crate) fn seconds_ahead_of(self, other: Self) -> i64 {
        whole_seconds(self.offset.saturating_sub(other.offset)) / NANOS_PER_SECOND
    }

    /// When a fleet second begins.
    pub fn start_of(self, second: u64) -> Mono {
        Mono(second.saturating_mul(NANOS_PER_SECOND as u64).saturating_add_signed(-self.offset))
    }
}

/// Delay only ever makes a clock look early, so the highest recent offset is the best.
#[derive(Debug)]
struct ServerClock {
    period_began: Mono,
    highest: i64,
    highest_before: i64,
    /// Its start, and the mapping from that start's own monotonic clock to its wall clock.
    replica: (Incarnation, FleetTime),
    /// When its latest beacon was sent, by its own monotonic clock.
    sent: Mono,
    /// The most that the offset can be, if a round trip has shown that since the doubt arose.
    ceiling: Option<i64>,
    /// When its latest beacon was sent, if that asked for an echo.
    asked: Option<Mono>,
}

impl ServerClock {
    fn floor(&self) -> i64 {
        self.highest.max(self.highest_before)
    }

    /// A beacon carries both of its server's clocks, so delay cannot explain a change between them.
    fn was_set_back(&self, mapping: FleetTime) -> bool {
        mapping.offset < self.replica.1.offset.saturating_sub(AGREEMENT)
    }
}

/// Follows fleet time from beacons.
#[derive(Debug)]
pub struct FleetClock {
    servers: BTreeMap<HostName, ServerClock>,
    time: FleetTime,
    /// The latest reading of the node's own wall clock.
    own: FleetTime,
    is_hosts: bool,
    /// Whether the clocks of most servers have been heard to give `time`.
    is_agreed: bool,
    /// Whether `time` has ever been set from the servers' clocks.
    is_learned: bool,
    /// When to ask next, while beacons say that `time` is ahead.
    ask_at: Option<Mono>,
    /// When a server sent the latest of its beacons that a relay has passed back.
    relayed: Option<Mono>,
}

impl FleetClock {
    /// A server's, which labels no span and so moves by any amount. It starts from the
    /// node's own wall clock, as [`FleetTime::at`] gives it.
    pub fn new(own: FleetTime) -> Self {
        Self {
            servers: BTreeMap::new(),
            time: own,
            own,
            is_hosts: false,
            is_agreed: false,
            is_learned: false,
            ask_at: None,
            relayed: None,
        }
    }

    /// A host's, which moves by whole seconds, and back only on the answers to
    /// [`FleetClock::poll_question`].
    pub(crate) fn of_host(own: FleetTime) -> Self {
        Self { is_hosts: true, ..Self::new(own) }
    }

    /// Whether to ask the servers for the time now.
    pub(crate) fn poll_question(&mut self, now: Mono) -> bool {
        let due = self.ask_at.is_some_and(|at| now >= at);
        if due {
            self.ask_at = Some(now + ASK_INTERVAL);
        }
        due
    }

    /// For a server's next beacon.
    pub fn timing(&self) -> Timing {
        let echo = |it: &ServerClock| Some(Echo { replica: it.replica.0, sent: it.asked? });
        let echoes = self.servers.values().filter_map(echo).collect();
        Timing { asks: self.ask_at.is_some(), echoes, ..Timing::default() }
    }

    /// The node's own wall clock.
    pub(crate) fn own(&self) -> FleetTime {
        self.own
    }

    /// Takes an answer. It has its effect with the next beacons.
    pub(crate) fn handle_answer(&mut self, TimeAnswer { replica, asked, answered }: TimeAnswer) {
        for clock in self.servers.values_mut().filter(|clock| clock.replica.0 == replica) {
            clock.ceiling = Some(FleetTime::at(asked, clock.replica.1.millis(answered)).offset);
        }
    }

    /// The present mapping.
    pub fn time(&self) -> FleetTime {
        self.time
    }

    /// The mapping, once most servers' clocks have given it, and not just this node's.
    pub fn agreed(&self) -> Option<FleetTime> {
        self.is_agreed.then_some(self.time)
    }

    /// Whether a majority of so many `servers` has been heard, even if their clocks differ.
    pub fn has_heard_most(&self, servers: usize) -> bool {
        self.is_agreed || servers > 0 && 2 * self.servers.len() > servers
    }

    /// The time for a decision, when the log's last entry is from `logged`. Until most clocks agree, it is
    /// the earliest of them that the log does not show to be behind.
    pub fn after(&self, now: Mono, logged: UnixMillis) -> UnixMillis {
        if self.is_agreed {
            return self.time.millis(now);
        }
        let least = FleetTime::at(now, logged).offset.saturating_sub(NANOS_PER_SECOND);
        let clocks = self.servers.values().map(ServerClock::floor).chain([self.own.offset]);
        let earliest = clocks.filter(|offset| *offset >= least).min();
        earliest.map_or(logged, |offset| FleetTime { offset }.millis(now).max(logged))
    }

    /// The mapping, unless it is still a guess from this node's own clock.
    pub(crate) fn learned(&self) -> Option<FleetTime> {
        self.is_learned.then_some(self.time)
    }

    /// Goes on from an `earlier` process of the same boot, unless a server has been heard already.
    pub(crate) fn resume(&mut self, earlier: FleetTime) {
        if self.servers.is_empty() {
            (self.time, self.is_learned) = (earlier, true);
        }
    }

    /// Takes a relay's list of beacons at the start of a server that is called `replica`. A list
    /// without that start may have waited in the relay's queue since the one before.
    pub fn handle_relayed(
        &mut self,
        now: Mono,
        own: FleetTime,
        replica: Incarnation,
        beacons: &[Beacon],
    ) {
        if let Some(ours) = beacons.iter().find(|beacon| beacon.replica == replica) {
            self.relayed = self.relayed.max(Some(ours.sent.min(now)));
            self.note(now, beacons);
            beacons.iter().for_each(|beacon| self.note_echo(replica, beacon));
            self.follow(now, own, beacons);
        }
    }

    /// Whether no relay brings a server its peers' beacons promptly, so that it must fetch them.
    pub fn lacks_beacons(&self, now: Mono) -> bool {
        self.relayed.is_none_or(|sent| now.since(sent) > LATE)
    }

    /// Takes beacons that were all made after `asked`, this server's own among them.
    pub fn handle_fetched(&mut self, now: Mono, own: FleetTime, asked: Mono, beacons: &[Beacon]) {
        self.note(now, beacons);
        for Beacon { replica, sent, .. } in beacons {
            self.handle_answer(TimeAnswer { replica: *replica, asked, answered: *sent });
        }
        self.follow(now, own, beacons);
    }

    /// Takes beacons that have just arrived, and a new reading of the node's own wall clock.
    pub fn handle_beacons(&mut self, now: Mono, own: FleetTime, beacons: &[Beacon]) {
        self.note(now, beacons);
        self.follow(now, own, beacons);
    }

    fn note(&mut self, now: Mono, beacons: &[Beacon]) {
        for beacon in beacons {
            let least = UnixMillis(beacon.wall.0.saturating_add(beacon.timing.held_ms));
            let (offset, asked) =
                (FleetTime::at(now, least).offset, beacon.timing.asks.then_some(beacon.sent));
            let replica = (beacon.replica, FleetTime::at(beacon.sent, beacon.wall));
            let new = ServerClock {
                period_began: now,
                highest: offset,
                highest_before: offset,
                replica,
                sent: beacon.sent,
                ceiling: None,
                asked,
            };
            match self.servers.get_mut(&beacon.name) {
                // One that was overtaken would bring back a clock that has been corrected since.
                Some(clock) if clock.replica.0 == beacon.replica && beacon.sent < clock.sent => {}
                Some(clock) if clock.was_set_back(replica.1) => *clock = new,
                Some(clock) if now.since(clock.period_began) < PERIOD => {
                    (clock.highest, clock.replica) = (clock.highest.max(offset), replica);
                    (clock.asked, clock.sent) = (asked, beacon.sent);
                }
                Some(clock) => *clock = ServerClock { highest_before: clock.highest, ..new },
                None => drop(self.servers.insert(beacon.name.clone(), new)),
            }
        }
        self.servers.retain(|_, clock| now.since(clock.period_began) < MEMORY);
    }

    /// A beacon that echoes one of this `replica`'s was sent after that.
    fn note_echo(&mut self, replica: Incarnation, beacon: &Beacon) {
        let Some(clock) = self.servers.get_mut(&beacon.name) else { return };
        let echo = beacon.timing.echoes.iter().find(|echo| echo.replica == replica);
        let ceiling = match beacon.replica == replica {
            true => Some(clock.floor()),
            false => echo.map(|echo| FleetTime::at(echo.sent, beacon.wall).offset),
        };
        clock.ceiling = clock.ceiling.into_iter().chain(ceiling).min();
    }

    fn follow(&mut self, now: Mono, own: FleetTime, beacons: &[Beacon]) {
        self.own = own;
        let (own, floor) = (own.offset, self.median(own.offset, ServerClock::floor));
        let offset = match self.is_hosts {
            true => own.saturating_add(self.correction(now, own, floor)),
            false => self.servers_offset(now, own, floor),
        };
        if offset.abs_diff(self.time.offset) >= SMALLEST_STEP as u64 {
            self.time = FleetTime { offset };
        }
        // Behind a slow link, a round trip leaves the doubt, and shows that nothing better can be had.
        let is_answered = self.median(own, |clock| clock.ceiling.unwrap_or(i64::MAX)) < i64::MAX;
        let is_known = self.ask_at.is_none() || is_answered;
        self.is_learned |= !self.servers.is_empty() && is_known;
        let servers = beacons.iter().map(|beacon| beacon.servers).max().unwrap_or(0);
        let is_near =
            |clock: &&ServerClock| clock.floor().abs_diff(offset) <= NANOS_PER_SECOND as u64;
        let most_agree = 2 * self.servers.values().filter(is_near).count() > servers;
        let all_heard = self.servers.len() >= servers && self.ask_at.is_none();
        self.is_agreed |= servers > 0 && (most_agree || all_heard);
    }

    /// A server's offset, when the fleet's is at least `floor`.
    fn servers_offset(&mut self, now: Mono, own: i64, floor: i64) -> i64 {
        let or_own =
            |offset: i64| if offset.abs_diff(own) <= AGREEMENT as u64 { own } else { offset };
        let held = or_own(self.time.offset);
        let ceiling = |clock: &ServerClock| clock.ceiling.unwrap_or(held).max(clock.floor());
        let behind = held.saturating_sub(AGREEMENT);
        let offset = if or_own(floor) == own || self.median(own, ceiling) < behind {
            or_own(floor)
        } else if floor >= behind {
            floor.max(held)
        } else {
            self.ask_at.get_or_insert(now);
            return held;
        };
        self.end_doubt();
        offset
    }

    fn end_doubt(&mut self) {
        self.ask_at = None;
        self.servers.values_mut().for_each(|clock| clock.ceiling = None);
    }

    /// The whole seconds to add to a host's `own` offset, when the fleet's is at least `floor`.
    fn correction(&mut self, now: Mono, own: i64, floor: i64) -> i64 {
        let ceiling = |clock: &ServerClock| clock.ceiling.unwrap_or(i64::MAX).max(clock.floor());
        let [least, most, held] = [floor, self.median(own, ceiling), self.time.offset]
            .map(|offset| offset.saturating_sub(own));
        // If the host's own clock has stepped, this undoes the step.
        let held = whole_seconds(held);
        let correction = if whole_seconds(least) == 0 || least > held.saturating_add(TOLERANCE) {
            whole_seconds(least)
        } else if least >= held.saturating_sub(TOLERANCE) {
            held
        } else if most < held.saturating_sub(TOLERANCE) {
            whole_seconds(most).min(0).max(whole_seconds(least))
        } else {
            self.ask_at.get_or_insert(now);
            return held;
        };
        self.end_doubt();
        correction
    }

    /// Between two middle values, the node's own clock breaks the tie.
    fn median(&self, own: i64, offset: impl Fn(&ServerClock) -> i64) -> i64 {
        let mut offsets: Vec<i64> = self.servers.values().map(offset).collect();
        offsets.sort_unstable();
        let middle = offsets.get(offsets.len().saturating_sub(1) / 2..=offsets.len() / 2);
        middle.into_iter().flatten().copied().min_by_key(|one| one.abs_diff(own)).unwrap_or(own)
    }
}

fn whole_seconds(nanos: i64) -> i64 {
    let rounded = nanos.saturating_add(NANOS_PER_SECOND / 2).div_euclid(NANOS_PER_SECOND);
    rounded.saturating_mul(NANOS_PER_SECOND)
}
