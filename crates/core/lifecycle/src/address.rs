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

/// The named port that may get traffic. `checked` is the one that the `ready` check asks.
fn choose<'a>(
    names: impl Iterator<Item = &'a String>,
    checked: Option<&String>,
) -> Option<&'a String> {
    let public = names.filter(|name| !PRIVATE.iter().any(|it| name.eq_ignore_ascii_case(it)));
    public.min_by_key(|name| (!name.eq_ignore_ascii_case("http"), Some(*name) != checked))
}

/// Asks `PORT` and one named port in turn, until `PORT` answers.
pub struct PortSearch {
    named: String,
    /// Whether its `ready` check asks that port, which then is its address until `PORT` answers.
    checked: bool,
    started: Mono,
    /// When to ask next, and whether it is the named port's turn. Absent while a probe is out.
    due: Option<Mono>,
    asking_named: bool,
    /// Whether the named port is the address, once both have been asked.
    is_named: Option<bool>,
    over: bool,
}

impl PortSearch {
    /// `None` if the address can only be `PORT`.
    pub fn new(task: &TaskAssignment, started: Mono) -> Option<Self> {
        let checked = task.template.ready.as_ref().map(|check| check.port.as_ref());
        if task.batch || checked == Some(None) {
            return None;
        }
        let named = choose(task.template.ports.keys(), checked.flatten())?;
        let (due, asking_named, is_named, over) = (Some(Mono(0)), false, None, false);
        let checked = checked.flatten() == Some(named);
        Some(Self { named: named.clone(), checked, started, due, asking_named, is_named, over })
    }

    pub fn is_over(&self) -> bool {
        self.over
    }

    /// The port to publish; `None` until it has been asked.
    pub fn port(&self, ports: &Ports) -> Option<u16> {
        let named = ports.named.get(&self.named).copied();
        self.is_named.map(|is_named| named.filter(|_| is_named).unwrap_or(ports.main))
    }

    pub fn take_due(&mut self, now: Mono) -> Option<Check> {
        self.due.take_if(|due| *due <= now && !self.over)?;
        Some(Check { port: self.asking_named.then(|| self.named.clone()), ..port_check() })
    }

    pub fn handle_reply(&mut self, now: Mono, reply: &Reply) {
        if let Reply::Unasked(_) = reply {
            self.due = Some(now + port_check().interval);
            return;
        }
        // A listener whose queue is full does not answer at all.
        let listens = *reply != Reply::Refused;
        if !self.asking_named && listens {
            (self.is_named, self.over) = (Some(false), true);
        } else if !self.asking_named && self.is_named != Some(true) {
            (self.asking_named, self.due) = (true, Some(now));
        } else {
            if std::mem::take(&mut self.asking_named) {
                self.is_named = Some(listens || self.checked);
            }
            let age = now.since(self.started);
            self.due = Some(now + if age < EAGER { port_check().interval } else { SLOW_INTERVAL });
            self.over = age >= PORT_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_letter_case_of_a_name_does_not_matter() {
        let names = ["ADMIN", "Metrics", "API", "HTTP"].map(String::from);
        assert_eq!(choose(names[..2].iter(), Some(&names[0])), None);
        assert_eq!(choose(names[..3].iter(), None), Some(&names[2]));
        assert_eq!(choose(names.iter(), None), Some(&names[3]));
    }
}
