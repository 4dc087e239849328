//! Which port is a replica's address: `PORT`, unless it listens on a named port instead.
//!
//! Many programs read `PORT` without their job file saying so. Only asking the port can tell.

use std::time::Duration;

use tailbound_model::{Check, Mono};
use tailbound_wire::TaskAssignment;

use crate::{Ports, Reply, health::port_check};

/// Ports of these names, in any letter case, are for operators, and never get a service's traffic.
const PRIVATE: [&str; 6] = ["admin", "debug", "health", "management", "metrics", "pprof"];
/// A starting task is asked at the pace of its first readiness check for this long, and then slowly.
const EAGER: Duration = Duration::from_secs(30);
const SLOW_INTERVAL: Duration = Duration::from_secs(5);
/// A program that has not opened `PORT` by now is taken never to.
const PORT_TIMEOUT: Duration = Duration::from_secs(600);

/// The named ports that may get traffic, best first. `checked` is the one that the `ready` check asks.
fn rank<'a>(names: impl Iterator<Item = &'a String>, checked: Option<&String>) -> Vec<&'a String> {
    let is_public = |name: &&String| !PRIVATE.iter().any(|it| name.eq_ignore_ascii_case(it));
    let mut public = Vec::from_iter(names.filter(is_public));
    public.sort_by_key(|name| (!name.eq_ignore_ascii_case("http"), Some(*name) != checked));
    public
}

/// Asks `PORT` and the named ports in their order, until `PORT` answers.
pub struct PortSearch {
    /// Best first. `None` stands for `PORT`.
    candidates: Vec<Option<String>>,
    /// The address while none listens: `PORT`, unless the `ready` check asks the best named port.
    fallback: usize,
    started: Mono,
    /// When to ask next. Absent while a probe is out.
    due: Option<Mono>,
    asking: usize,
    /// The best that was found to listen.
    listening: Option<usize>,
    /// The rounds that must end before the address is known.
    rounds_owed: u8,
    over: bool,
}

impl PortSearch {
    /// `None` if the address can only be `PORT`.
    pub fn new(task: &TaskAssignment, started: Mono) -> Option<Self> {
        let checked = task.template.ready.as_ref().map(|check| check.port.as_ref());
        if task.batch || checked == Some(None) {
            return None;
        }
        let named = rank(task.template.ports.keys(), checked.flatten());
        let fallback = usize::from(checked.flatten() == Some(named.first()?));
        let candidates = [None].into_iter().chain(named.into_iter().cloned().map(Some)).collect();
        let (due, asking, listening, rounds_owed, over) = (Some(Mono(0)), 0, None, 1, false);
        Some(Self { candidates, fallback, started, due, asking, listening, rounds_owed, over })
    }

    pub fn is_over(&self) -> bool {
        self.over
    }

    /// The port to publish; `None` until the ports have been asked.
    pub fn port(&self, ports: &Ports) -> Option<u16> {
        let name = self.candidates[self.listening.unwrap_or(self.fallback)].as_ref();
        let port = name.and_then(|name| ports.named.get(name)).unwrap_or(&ports.main);
        (self.rounds_owed == 0).then_some(*port)
    }

    /// The task has turned ready. What its ports said before that does not tell where it serves.
    pub fn ask_again(&mut self, now: Mono) {
        if self.listening != Some(0) {
            let is_in_round = self.due.is_none() || self.asking > 0;
            (self.rounds_owed, self.over) = (1 + u8::from(is_in_round), false);
            self.due = self.due.map(|_| now);
        }
    }

    pub fn take_due(&mut self, now: Mono) -> Option<Check> {
        self.due.take_if(|due| *due <= now && !self.over)?;
        Some(Check { port: self.candidates[self.asking].clone(), ..port_check() })
    }

    pub fn handle_reply(&mut self, now: Mono, reply: &Reply) {
        match reply {
            Reply::Unasked(_) => return self.due = Some(now + port_check().interval),
            Reply::Refused => self.asking += 1,
            // A listener whose queue is full does not answer at all.
            _ => self.listening = Some(self.asking),
        }
        self.due = Some(now);
        if self.asking < self.listening.unwrap_or(self.candidates.len()) {
            return;
        }
        let (age, is_main) = (now.since(self.started), self.listening == Some(0));
        self.rounds_owed = if is_main { 0 } else { self.rounds_owed.saturating_sub(1) };
        self.asking = 0;
        if self.rounds_owed == 0 {
            self.due = Some(now + if age < EAGER { port_check().interval } else { SLOW_INTERVAL });
            self.over = is_main || age >= PORT_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_letter_case_of_a_name_does_not_matter() {
        let names = ["ADMIN", "Metrics", "API", "HTTP"].map(String::from);
        assert!(rank(names[..2].iter(), Some(&names[0])).is_empty());
        assert_eq!(rank(names[..3].iter(), None), [&names[2]]);
        assert_eq!(rank(names.iter(), None), [&names[3], &names[2]]);
    }
}
