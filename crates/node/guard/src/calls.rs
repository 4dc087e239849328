//! Whom the committed tasks call, by their connections and their spans, and when to tell the servers.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use tailbound_model::{JobId, Mono, TaskId};
use tailbound_wire::Calls;

/// A new call is told at once. A digest may be lost, so those that go on are told again this often.
const REPEAT: Duration = Duration::from_secs(10);

/// The calls that have been seen since the last repeat.
#[derive(Default)]
pub(crate) struct Callees {
    seen: BTreeMap<TaskId, Calls>,
    told: BTreeMap<TaskId, Calls>,
    repeated: Mono,
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if list.len() < Calls::MAX && !list.contains(&item) {
        list.push(item);
    }
}

impl Callees {
    fn of(&mut self, (task, job): (TaskId, JobId)) -> &mut Calls {
        self.seen.entry(task).or_insert(Calls { task, job, to: Vec::new(), named: Vec::new() })
    }

    pub fn connected(&mut self, caller: (TaskId, JobId), to: SocketAddr) {
        add(&mut self.of(caller).to, to);
    }

    pub fn traced(&mut self, caller: (TaskId, JobId), (name, port): (String, u16)) {
        let name = name.to_ascii_lowercase();
        let own = (name == "localhost").then_some(IpAddr::V4(Ipv4Addr::LOCALHOST));
        match own.or(name.parse().ok()) {
            Some(ip) => self.connected(caller, SocketAddr::new(ip.to_canonical(), port)),
            None => add(&mut self.of(caller).named, (name, port)),
        }
    }

    /// What the next digest should carry.
    pub fn take(&mut self, now: Mono) -> Vec<Calls> {
        if now.since(self.repeated) >= REPEAT {
            (self.repeated, self.told) = (now, std::mem::take(&mut self.seen));
            return self.told.values().cloned().collect();
        }
        let is_news = |calls: &&Calls| {
            self.told.get(&calls.task).is_none_or(|told| {
                calls.to.iter().any(|it| !told.to.contains(it))
                    || calls.named.iter().any(|it| !told.named.contains(it))
            })
        };
        let news = Vec::from_iter(self.seen.values().filter(is_news).cloned());
        self.told.extend(news.iter().map(|calls| (calls.task, calls.clone())));
        news
    }
}

#[test]
fn a_new_call_is_told_at_once_and_one_that_goes_on_now_and_then() {
    let (mut callees, caller) = (Callees::default(), (TaskId(1), JobId(1)));
    let told = (100..122).filter(|&second| {
        callees.traced(caller, ("localhost".into(), 80));
        callees.connected(caller, ([127, 0, 0, 1], 80).into());
        (second == 104).then(|| callees.traced(caller, ("db".into(), 80)));
        !callees.take(Mono(0) + Duration::from_secs(second)).is_empty()
    });
    assert_eq!(Vec::from_iter(told), [100, 104, 110, 120]);
}
