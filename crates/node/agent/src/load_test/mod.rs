//! Load-tests the replicas that the servers ask it to, one at a time.

mod connection;
mod sender;
mod trial;

use std::{
    collections::BTreeSet,
    net::ToSocketAddrs,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_guard::Guard;
use tailbound_hierarchy::Uplink;
use tailbound_isolation::Isolation;
use tailbound_lifecycle::Memo;
use tailbound_model::{Profile, TaskId, grouped};
use tailbound_wire::{Notice, NoticeKind, TestEnd, TestResult};

use crate::{launch, residents::Residents};
use trial::{Room, Trial};

/// How long after a test its spans may still come.
const LAST_SPANS: Duration = Duration::from_secs(1);

pub struct LoadTester {
    address: String,
    isolation: Isolation,
    guard: Guard,
    uplink: Uplink,
    running: Option<Running>,
    /// The tasks whose results are sent, and whose orders still stand.
    done: BTreeSet<TaskId>,
}

struct Running {
    task: TaskId,
    attempt: u32,
    room: Room,
    thread: JoinHandle<Option<Notice>>,
}

impl LoadTester {
    /// For tasks that are reached at `address`.
    pub fn new(address: String, isolation: Isolation, guard: Guard, uplink: Uplink) -> Self {
        Self { address, isolation, guard, uplink, running: None, done: BTreeSet::new() }
    }

    /// Starts, steers and ends tests as the tasks' assignments say. Call it a few times a second.
    pub fn tend(&mut self, residents: &Residents) {
        let ordered = || {
            let memos = residents.memos();
            memos.filter(|(_, memo)| memo.assignment.load_test.is_some() && memo.verdict.is_none())
        };
        self.done.retain(|done| ordered().any(|(task, _)| task == *done));
        if let Some(Running { task, attempt, room, .. }) = &self.running {
            let stands = ordered().any(|(id, memo)| (id, memo.attempt) == (*task, *attempt));
            let mut room = room.lock();
            *room = room.filter(|_| stands).map(|_| self.room_for(residents, *task));
        }
        if let Some(Running { task, thread, .. }) =
            self.running.take_if(|it| it.thread.is_finished())
        {
            self.guard.set_on_trial(task, false);
            if let Ok(Some(notice)) = thread.join() {
                self.uplink.notice(notice);
                self.done.insert(task);
            }
        }
        let next = ordered().find(|(task, memo)| memo.ready && !self.done.contains(task));
        if let Some((task, memo)) = next.filter(|_| self.running.is_none()) {
            self.running = self.start(residents, task, memo);
        }
    }

    /// The cores that no other task has reserved. With no such task, the host itself is the limit.
    fn room_for(&self, residents: &Residents, task: TaskId) -> f32 {
        let others = residents.memos().filter(|(id, memo)| {
            *id != task && memo.assignment.template.class.is_committed() && memo.verdict.is_none()
        });
        let reserved = others.map(|(_, memo)| memo.assignment.cpu).reduce(|a, b| a + b);
        reserved.map_or(f32::INFINITY, |reserved| (self.isolation.cpu() - reserved).cores() as f32)
    }

    fn start(&self, residents: &Residents, task: TaskId, memo: &Memo) -> Option<Running> {
        let (assignment, port) = (&memo.assignment, residents.ports(task)?.main);
        let (order, promise) =
            (assignment.load_test.clone()?, assignment.template.promise.clone()?);
        let room = Arc::new(Mutex::new(Some(self.room_for(residents, task))));
        let (group, guard) =
            (self.isolation.task(launch::key(task, assignment)), self.guard.clone());
        let (host, warmup, job) =
            (self.address.clone(), assignment.template.warmup, assignment.job);
        let theirs = room.clone();
        self.guard.set_on_trial(task, true);
        let thread = thread::Builder::new().name("load-test".into()).spawn(move || {
            let found = (&*host, port).to_socket_addrs().ok().and_then(|mut all| all.next());
            let (profile, end) = match found {
                Some(address) => {
                    Trial { order, promise, warmup, address, group, guard, room: theirs }.run()?
                }
                None => (Profile::default(), TestEnd::Failing(format!("{host} has no address"))),
            };
            thread::sleep(LAST_SPANS);
            let result = TestResult { task, profile, end };
            let evidence = describe(&result);
            Some(Notice {
                kind: NoticeKind::LoadTested(Box::new(result)),
                job: Some(job),
                evidence,
            })
        });
        let thread =
            thread.inspect_err(|error| tracing::warn!(%task, %error, "cannot start a load test"));
        Some(Running { task, attempt: memo.attempt, room, thread: thread.ok()? })
    }
}

fn describe(TestResult { task, profile, end }: &TestResult) -> String {
    let held = profile.points.iter().rfind(|it| it.held && it.origin.tells_tail()).map(|top| {
        format!(
            "met its targets at {} requests a second, on {:.2} cores and with its tail at {:.0}%",
            grouped(top.rate as u64),
            top.cores,
            top.tail * 100.0
        )
    });
    let end = match (end, profile.points.iter().find(|point| !point.held)) {
        (TestEnd::Target, Some(miss)) => &format!("it missed at {}", grouped(miss.rate as u64)),
        (TestEnd::Room, _) => "more would take CPU that other tasks have reserved",
        (TestEnd::Neighbours, _) => "the test stopped for the sake of another service",
        (TestEnd::Failing(cause), _) => cause,
        (TestEnd::Target | TestEnd::Bound, _) => "the test went no higher",
    };
    format!("task {task} {}; {end}", held.as_deref().unwrap_or("proved no rate"))
}
