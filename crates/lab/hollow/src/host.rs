//! One hollow host.

use std::{collections::BTreeMap, net::IpAddr, ops::Range, sync::Arc, time::Duration};

use tailbound_hierarchy::{Answer, JobWindow, LogChunk, Question, Uplink};
use tailbound_model::{Incarnation, Memory, Millicores, Mono, Resources};
use tailbound_transport::{Identity, clock};
use tailbound_wire::{Assignment, CpuTime, Hello, TaskStatus};
use tokio::time::sleep;

use crate::{
    subscriptions::Subscriptions,
    tasks::Tasks,
    traffic::{Catalogue, Served},
};

pub(super) const CAPACITY: Resources =
    Resources { cpu: Millicores(32_000), memory: Memory::mib(128 << 10) };
/// A real host waits about this long for a window's last spans before it closes the window.
pub(super) const CLOSE_AFTER_MILLIS: Range<u64> = 300..400;
/// A host that is further behind skips those seconds.
const MAX_BEHIND_SECONDS: u64 = 60;
/// Hosts are labelled with these zones in turn.
const ZONES: [&str; 3] = ["a", "b", "c"];

pub(super) struct Host {
    pub uplink: Uplink,
    tasks: Tasks,
    metered_at: u64,
}

/// That of the host with this `index` in its process.
pub(super) fn hello(identity: &Identity, index: usize) -> Hello {
    Hello {
        host: identity.name().clone(),
        incarnation: Incarnation(rand::random()),
        address: "127.0.0.1".into(),
        capacity: CAPACITY,
        labels: BTreeMap::from([("zone".into(), ZONES[index % ZONES.len()].into())]),
        threads_per_core: None,
        missing_controls: Vec::new(),
        virtio: false,
        version: tailbound_model::cluster_version::LATEST,
        router_port: 0,
        may_be_copy: false,
        alive: Some(BTreeMap::new()),
    }
}

/// The next second to close. Fleet time may step, by minutes, when the first beacon arrives.
pub(super) fn unless_stepped(next: u64, present: u64) -> u64 {
    if next.abs_diff(present) > MAX_BEHIND_SECONDS { present } else { next }
}

impl Host {
    pub fn new(uplink: Uplink, hello: Hello, catalogue: Arc<Catalogue>) -> Self {
        let tasks = Tasks::new(hello.host, hello.incarnation, CAPACITY, catalogue);
        Self { uplink, tasks, metered_at: rand::random_range(0..CpuTime::INTERVAL.as_secs()) }
    }

    pub fn assign(&mut self, new: &Assignment) {
        Tasks::test(new).chain(self.tasks.holdings(new)).for_each(|it| self.uplink.notice(it));
        self.tasks.strays(new).into_iter().for_each(|it| self.uplink.strays(it));
        let changes = self.tasks.assign(clock::now(), new);
        self.report(changes);
    }

    pub fn finish_due(&mut self, now: Mono) {
        let ended = self.tasks.finish_due(now);
        self.report(ended);
    }

    /// Sends the digest of a fleet `second`, and returns what was served in it.
    pub fn measure(&mut self, second: u64, window: &Range<Mono>) -> Vec<Served> {
        let (digest, served) = self.tasks.measure(second, window.start);
        self.uplink.digest(digest, window.end);
        if second % CpuTime::INTERVAL.as_secs() == self.metered_at {
            let times = self.tasks.cpu_times(clock::now());
            times.for_each(|(task, used)| self.uplink.cpu_time(task, (1, used)));
        }
        served
    }

    /// Sends the statuses, after the CPU times of the tasks that have ended.
    fn report(&mut self, statuses: Vec<TaskStatus>) {
        for (task, succeeded, cpu) in self.tasks.attempts.drain(..) {
            self.uplink.attempt(succeeded, cpu);
            self.uplink.cpu_time(task, (1, cpu));
        }
        statuses.into_iter().for_each(|status| self.uplink.status(status));
    }

    fn answer(&self, question: Question) -> Result<Answer, String> {
        let empty = LogChunk { from: 0, bytes: Vec::new(), end: 0, log: None, is_missing: false };
        match question {
            Question::Usage(ids) => Ok(Answer::Usage(self.tasks.usage(&ids))),
            Question::Routes(ids, _) => Ok(Answer::Routes(self.tasks.routes(&ids))),
            Question::Logs(_) => Ok(Answer::Logs(empty)),
            Question::Exec(_) => Err("a hollow host runs no commands".into()),
        }
    }
}

/// Plays a host that has a connection of its own.
pub(super) async fn run(
    identity: Identity,
    (index, source): (usize, Option<IpAddr>),
    relays: Vec<String>,
    catalogue: Arc<Catalogue>,
) {
    let hello = hello(&identity, index);
    let subscriptions = Arc::new(Subscriptions::new(source, catalogue.clone()));
    let (uplink, mut questions) =
        Uplink::simulate(identity, relays, hello.clone(), Some(subscriptions.clone()));
    let (mut assignments, mut second) = (uplink.assignments(), uplink.clock().second(clock::now()));
    let mut host = Host::new(uplink, hello, catalogue);
    let close_after = Duration::from_millis(rand::random_range(CLOSE_AFTER_MILLIS));
    loop {
        let (now, time) = (clock::now(), host.uplink.clock());
        second = unless_stepped(second, time.second(now));
        let window = time.start_of(second)..time.start_of(second + 1);
        host.finish_due(now);
        if now >= window.end + close_after {
            host.uplink.calls(0, Some(subscriptions.report(second, window.clone())));
            let sketch = |it: Served| JobWindow::of_spans(it.job, second, it.window(second));
            let sketches = host.measure(second, &window).into_iter().map(sketch).collect();
            host.uplink.sketches(Some(second), sketches);
            second += 1;
            continue;
        }
        let wake = host.tasks.next_end().into_iter().fold(window.end + close_after, Ord::min);
        tokio::select! {
            () = sleep(wake.since(now)) => {}
            Ok(()) = assignments.changed() => {
                let Some(new) = assignments.borrow_and_update().clone() else { continue };
                subscriptions.want(Tasks::callees(&new));
                host.assign(&new);
            }
            Some(asked) = questions.recv() => drop(asked.reply.send(host.answer(asked.question))),
        }
    }
}
