//! Clients that compete for more room than there is, and repeat what went unanswered.

use std::{sync::Arc, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use tailbound_ledger::{AccessChange, Outcome, RequestKey};
use tailbound_planner::Request;

use crate::{
    host::host_name,
    network::{Io, Time, millis},
};

const SERVICES: usize = 8;
const REPLY_TIMEOUT: Duration = millis(2000);

/// One try at a write. Repeats share its key.
#[derive(Clone)]
pub struct Attempt {
    pub key: RequestKey,
    pub request: Request,
    /// Whether it asks for best-effort work.
    pub best_effort: bool,
}

pub enum Reply {
    Settled(Outcome),
    /// This attempt will never be applied.
    Unavailable,
}

#[derive(Default)]
pub struct Clients {
    /// Each with when it was last sent.
    unanswered: Vec<(Time, Attempt)>,
    queued: Vec<Attempt>,
    sent: u64,
    service: usize,
    pub sends_arrays: bool,
}

impl Clients {
    /// The attempts to send now: repeats that are due, and some new writes if `busy`.
    pub fn turn(&mut self, io: &mut Io, hosts: usize, busy: bool) -> Vec<Attempt> {
        self.unanswered.retain(|(_, attempt)| io.oracle.is_unknown(attempt.key));
        let fresh = if busy { *[0, 0, 0, 1, 1, 3].choose(&mut io.random).unwrap_or(&0) } else { 0 };
        let mut due: Vec<_> = (0..fresh).map(|_| self.invent(io, hosts)).collect();
        due.append(&mut self.queued);
        self.unanswered.extend(due.iter().map(|attempt| (io.now, attempt.clone())));
        for (sent, attempt) in
            self.unanswered.iter_mut().filter(|(sent, _)| io.now > *sent + REPLY_TIMEOUT)
        {
            *sent = io.now;
            due.push(attempt.clone());
        }
        due.iter().for_each(|attempt| io.oracle.sent(attempt));
        due
    }

    /// Enrols a host that was forgotten.
    pub fn enrol(&mut self, host: usize) {
        let change =
            AccessChange::Enrol { node: format!("agent/{}", host_name(host)), key: "key".into() };
        self.send(Request::Access(change));
    }

    /// Sends `request` in the next turn.
    pub fn send(&mut self, request: Request) {
        self.sent += 1;
        self.queued.push(Attempt { key: self.key(), request, best_effort: false });
    }

    /// Gives up on every write, since their cluster is gone.
    pub fn give_up(&mut self) {
        *self = Self { sent: self.sent, ..Self::default() };
    }

    fn key(&self) -> RequestKey {
        RequestKey { id: self.sent.into(), fingerprint: 0 }
    }

    pub fn are_answered(&self) -> bool {
        self.unanswered.is_empty()
    }

    fn invent(&mut self, io: &mut Io, hosts: usize) -> Attempt {
        self.sent += 1;
        let random = &mut io.random;
        // Writes to one service often come together, and then share an entry.
        if random.random_bool(0.6) {
            self.service = random.random_range(0..SERVICES);
        }
        let service = format!("service-{}", self.service);
        let job = service.parse().expect("the name is valid");
        let host = host_name(random.random_range(0..hosts));
        let (roll, count) = (random.random_range(0..100), random.random_range(1..=3));
        let request = match roll {
            0..10 if self.sends_arrays => {
                let (ticks, tasks) = (random.random_range(1..5), random.random_range(10..60));
                let fields = format!("tasks = {tasks}\nmemory = '2GiB'\nmax_running = {count}");
                submit(
                    &format!("batch-{}", self.sent),
                    &format!("'brief', '{ticks}', '{count}'"),
                    &fields,
                )
            }
            0..35 => {
                let (program, ticks) =
                    (["work", "work", "hog"][count - 1], random.random_range(5..100));
                let memory = [256, 1024, 3072][random.random_range(0..3)];
                let fields =
                    format!("tasks = {}\nmemory = '{memory}MiB'", random.random_range(1..=5));
                submit(&format!("batch-{}", self.sent), &format!("'{program}', '{ticks}'"), &fields)
            }
            35..75 => {
                let class = match random.random_range(0..4) {
                    0 => "class = 'reserved'".into(),
                    _ => format!("promise = 'p99 under 25 ms at {} rps'", 50 * count),
                };
                let (cpu, memory) = (random.random_range(1..=4), random.random_range(1..=3));
                let program = if random.random_bool(0.3) { "'fragile'" } else { "'serve'" };
                submit(
                    &service,
                    program,
                    &format!("{class}\nreplicas = {count}\ncpu = {cpu}\nmemory = '{memory}GiB'"),
                )
            }
            75..81 => Request::Scale { job, replicas: count as u32 },
            81..85 => Request::Restart { job },
            85..88 => Request::Rollback { job, to: None },
            88..95 => Request::Stop { job },
            95 => Request::Drain { host },
            96 => Request::Forget { host },
            _ => Request::Undrain { host },
        };
        Attempt { key: self.key(), request, best_effort: roll < 35 }
    }
}

pub fn submit(name: &str, command: &str, fields: &str) -> Request {
    let text = format!("name = '{name}'\ncommand = [{command}]\n{fields}");
    Request::Submit {
        spec: Arc::new(tailbound_jobfile::from_toml(&text).expect("the job is valid")),
    }
}
