//! The cluster's own account of its decisions, and when each must have been committed.

use std::{collections::BTreeMap, ops::Range};

use serde_json::Value;

use super::facts::{list, millicores, text};
use crate::history::{Exchange, Time};

/// At some moment of `during`, the log ended at `index`.
pub struct Sighting {
    pub index: u64,
    pub during: Range<Time>,
}

/// CPU in millicores, then memory in bytes.
pub type Amount = [i64; 2];

pub fn amount(value: &Value) -> Amount {
    [millicores(&value["cpu"]), value["memory"].as_i64().unwrap_or(0)]
}

/// An event's position in the log.
pub fn index(event: &Value) -> u64 {
    event["index"].as_u64().unwrap_or(0)
}

/// What one event did to a host's books.
pub struct Booking<'a> {
    pub event: &'a Value,
    pub index: u64,
    pub host: &'a str,
    pub budget: Amount,
    pub committed: Amount,
    /// The change in free millicores.
    pub freed: i64,
}

#[derive(Default)]
pub struct Log<'a> {
    /// By sequence, each as it was last read.
    pub events: BTreeMap<u64, &'a Value>,
    /// When an event was read that differed from an earlier reading, with both.
    pub rewritten: Vec<(Time, &'a Value, &'a Value)>,
    /// For each sighted index, the latest start of any sighting up to it.
    not_before: BTreeMap<u64, Time>,
    /// For each sighted index, the earliest end of any sighting from it on.
    not_after: BTreeMap<u64, Time>,
}

impl<'a> Log<'a> {
    pub fn new(pages: Vec<(Range<Time>, &Exchange, &'a Value)>, mut seen: Vec<Sighting>) -> Self {
        let mut log = Self::default();
        for (during, _, page) in pages {
            for event in list(&page["events"]) {
                let before = log.events.insert(event["sequence"].as_u64().unwrap_or(0), event);
                let differing = before.filter(|before| *before != event);
                log.rewritten.extend(differing.map(|before| (during.end, before, event)));
            }
        }
        seen.sort_by_key(|sighting| sighting.index);
        let (mut start, mut end) = (Time::NEG_INFINITY, Time::INFINITY);
        for (rising, falling) in seen.iter().zip(seen.iter().rev()) {
            (start, end) = (start.max(rising.during.start), end.min(falling.during.end));
            log.not_before.insert(rising.index, start);
            log.not_after.insert(falling.index, end);
        }
        log
    }

    /// When the entry at `index` took effect, by our clock. Empty if the answers contradict each other.
    pub fn committed(&self, index: u64) -> Range<Time> {
        let start = self.not_before.range(..index).next_back().map(|(_, time)| *time);
        let end = self.not_after.range(index..).next().map(|(_, time)| *time);
        start.unwrap_or(Time::NEG_INFINITY)..end.unwrap_or(Time::INFINITY)
    }

    /// The latest time at which an event can have been committed.
    pub fn time_of(&self, event: &Value) -> Time {
        self.committed(index(event)).end
    }

    pub fn of_kind(&self, kind: &str) -> impl Iterator<Item = &'a Value> {
        self.events.values().copied().filter(move |event| event["kind"] == kind)
    }

    /// Replays the budgets and reservations.
    pub fn bookings(&self) -> Vec<Booking<'a>> {
        let mut books: BTreeMap<&str, (Amount, Amount)> = BTreeMap::new();
        let mut held: BTreeMap<Option<u64>, Amount> = BTreeMap::new();
        let book = |event: &'a Value| {
            let (host, task) = (text(&event["host"]), event["task"].as_u64());
            let (budget, committed) = books.entry(host).or_default();
            let free = budget[0] - committed[0];
            let holds = match text(&event["kind"]) {
                "budget" => {
                    *budget = amount(event);
                    None
                }
                "reserved" | "resized" => Some(amount(event)),
                "released" => Some([0; 2]),
                _ => return None,
            };
            if let Some(now) = holds {
                let before = held.insert(task, now).unwrap_or_default();
                *committed = [0, 1].map(|part| committed[part] + now[part] - before[part]);
            }
            let (index, freed) = (event["index"].as_u64()?, budget[0] - committed[0] - free);
            Some(Booking { event, index, host, budget: *budget, committed: *committed, freed })
        };
        self.events.values().copied().filter_map(book).collect()
    }
}
