//! The scenario with traffic: two neighbours' traffic surges and falls again, a dependency of both turns
//! slow, a host flaps, loses packets or turns slow, and a good or a slow program is tried as a canary.
//! The leader may die at any of these moments.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rand::RngExt;
use tailbound_controller::TICK;
use tailbound_ledger::{Job, Symptom};
use tailbound_wire::Delivery;

use crate::{
    clients::submit,
    host::host_name,
    network::{Event, Node, Time, millis},
    world::World,
};

const SERVICES: [&str; 2] = ["cart", "search"];
const REPLICAS: u32 = 5;
const PROMISED: f64 = 150.0;
const TARGET: Duration = millis(250);
/// The requests that a replica serves in a tick.
const SERVED_PER_TICK: f64 = 5.0;
/// Every host answers one load balancer. A lossy one sends a tenth of its packets again.
const SOUND: Delivery = Delivery { clients: 1, lossy: 0, resent_per_mille: 0, busiest: 1 };
const LOSSY: Delivery = Delivery { lossy: 1, resent_per_mille: 100, ..SOUND };

/// The requests that wait at one replica.
#[derive(Default)]
pub struct Queue(f64);

impl Queue {
    /// Serves one tick's requests, and says how many those were and how long they had waited.
    pub fn serve(&mut self) -> (usize, Duration) {
        let served = self.0.min(SERVED_PER_TICK).floor();
        self.0 -= served;
        (served as usize, self.wait())
    }

    fn wait(&self) -> Duration {
        TICK.mul_f64(self.0 / SERVED_PER_TICK)
    }
}

fn fields() -> String {
    format!(
        "promise = 'p99 under {TARGET:?} at {PROMISED} rps'\nreplicas = {REPLICAS}\nmax_replicas = 40\n\
         cpu = 0.05\nmemory = '32MiB'\ncanary = {{ hold = '20s' }}"
    )
}

impl World {
    pub fn run_traffic(&mut self) -> Result<(), String> {
        self.surge()
            .and_then(|()| self.slow_dependency())
            .and_then(|()| self.sick_host())
            .and_then(|()| self.canary())
    }

    fn surge(&mut self) -> Result<(), String> {
        self.offer(0.0, 8)?;
        SERVICES.iter().for_each(|name| self.clients.send(submit(name, "'queue'", &fields())));
        self.offer(0.0, 5)?;
        self.offer(PROMISED, 40)?;
        let rate = PROMISED * self.io.random.random_range(1.9..2.6);
        // Spans show only what was served, so it may take two steps.
        let allowed = 16 + self.may_lose_leader(0..8000);
        self.offer(rate, allowed)?;
        let grown = self.replicas();
        if self.offer(rate, 80)? > TARGET || self.replicas() != grown {
            return Err(format!("a surge is not served steadily by {grown:?} replicas"));
        }
        self.io.oracle.tally.count("traffic: surges");
        self.await_removal()
    }

    fn slow_dependency(&mut self) -> Result<(), String> {
        // Growth soon after a removal would rightly be kept for longer.
        self.offer(PROMISED, 180)?;
        let until = self.io.now + millis(50_000);
        self.machines.iter_mut().for_each(|machine| machine.slow_until = until);
        self.offer(1.3 * PROMISED, 50)?;
        if let Some(host) = self.io.oracle.ledger.ailing_hosts().next() {
            return Err(format!("{} is blamed for a slow dependency", host.name()));
        }
        self.await_removal()
    }

    fn await_removal(&mut self) -> Result<(), String> {
        let allowed = 80 + self.may_lose_leader(0..60_000);
        self.offer(PROMISED, allowed)?;
        let (replicas, hosts) = (self.replicas(), self.machines.len() as u32);
        // Once its limit is known, its promise needs enough to be served with a host lost.
        let needed = REPLICAS.max((4 * hosts).div_ceil(hosts - 1));
        if replicas.iter().any(|it| *it > needed) || self.offer(PROMISED, 20)? > TARGET {
            return Err(format!("{replicas:?} replicas are left for the promised rate"));
        }
        Ok(())
    }

    fn sick_host(&mut self) -> Result<(), String> {
        self.offer(PROMISED, 45)?;
        let index = self.io.random.random_range(0..self.machines.len());
        let mut allowed = 30 + self.may_lose_leader(0..20_000);
        let symptom = if self.io.random.random_ratio(1, 3) {
            self.io.oracle.tally.count("traffic: slow hosts");
            self.machines[index].slow_until = Time::MAX;
            Symptom::Slow
        } else if self.io.random.random_bool(0.5) {
            self.io.oracle.tally.count("traffic: lossy hosts");
            self.machines.iter_mut().for_each(|machine| machine.delivery = Some(SOUND));
            self.machines[index].delivery = Some(LOSSY);
            Symptom::PacketLoss
        } else {
            self.io.oracle.tally.count("traffic: flapping hosts");
            let host = Node::Host(index);
            for _ in 0..2 {
                self.io.cuts.extend(self.nodes.iter().flat_map(|&far| [(host, far), (far, host)]));
                self.offer(PROMISED, 8)?;
                self.io.cuts.clear();
                self.offer(PROMISED, 4)?;
                allowed -= 12;
            }
            Symptom::Flapping
        };
        self.offer(PROMISED, allowed)?;
        let (ledger, name) = (&self.io.oracle.ledger, host_name(index));
        let sick = Vec::from_iter(ledger.ailing_hosts().filter(|host| host.sickness().is_some()));
        match sick[..] {
            [host]
                if *host.name() == name
                    && host.sickness().is_some_and(|it| it.symptom == symptom)
                    && !host.tasks.values().any(|it| it.is_ready(host)) =>
            {
                Ok(())
            }
            _ => Err(format!(
                "{name} should be the one sick host of {}, with {symptom:?}, and serve nothing",
                sick.len()
            )),
        }
    }

    /// A slow program must never get past its canary, and a good one must replace the old.
    fn canary(&mut self) -> Result<(), String> {
        let is_slow = self.io.random.random_bool(0.5);
        let variant = if is_slow { "slow" } else { "same" };
        self.clients.send(submit(SERVICES[0], &format!("'queue', '{variant}'"), &fields()));
        let [mut new, mut old] = [0; 2];
        for second in 0..120 + self.may_lose_leader(0..20_000) {
            self.offer(PROMISED, 1)?;
            let job = self.services().next().ok_or("the service has gone")?;
            [new, old] = [true, false].map(|is_new| {
                let tasks = self.io.oracle.ledger.tasks_of(job).map(|(task, _)| task);
                let tasks =
                    tasks.filter(|task| (job.template_of(task).command.len() > 1) == is_new);
                BTreeSet::from_iter(tasks.map(|task| task.index)).len()
            });
            if new > 1 && (is_slow || second < 20) {
                return Err(format!("the {variant} program has {new} replicas after {second} s"));
            }
        }
        self.io.oracle.tally.count(if is_slow {
            "traffic: slow canaries"
        } else {
            "traffic: good canaries"
        });
        match (new == 0, old == 0) == (is_slow, !is_slow) {
            true => Ok(()),
            false => Err(format!(
                "the {variant} program ends with {new} replicas, and the old with {old}"
            )),
        }
    }

    /// Sometimes has the leader stop for 10 s, after a time in this range. Returns the seconds that this may cost.
    pub fn may_lose_leader(&mut self, after_ms: Range<u64>) -> u64 {
        if self.servers.len() == 1 || self.io.random.random_bool(0.5) {
            return 0;
        }
        let delay = self.io.between(after_ms);
        self.leader_stops = Some(self.io.now + delay);
        6
    }

    fn services(&self) -> impl Iterator<Item = &Job> {
        SERVICES.iter().filter_map(|name| self.io.oracle.ledger.job_named(name))
    }

    fn replicas(&self) -> Vec<u32> {
        self.services().map(|job| job.current.replicas).collect()
    }

    /// Sends each service `rate` requests a second for a while, and returns the longest wait in a queue.
    pub fn offer(&mut self, rate: f64, seconds: u64) -> Result<Duration, String> {
        let (end, mut longest) = (self.io.now + Duration::from_secs(seconds), Duration::ZERO);
        while self.io.now < end {
            let event = self.io.next_event();
            if self.leader_stops.take_if(|at| *at <= self.io.now).is_some()
                && let Some(leader) = self.leader()
            {
                self.io.oracle.tally.count("traffic: changes of leader");
                self.paused.insert(Node::Server(leader), self.io.now + millis(10_000));
            }
            match event {
                Event::Fault => continue,
                Event::Work(index) => longest = longest.max(self.enqueue(index, rate)),
                _ => {}
            }
            self.handle(event);
            self.io.oracle.violation.take().map_or(Ok(()), Err)?;
        }
        Ok(longest)
    }

    /// Gives a machine's ready replicas their even share of one tick's requests.
    fn enqueue(&mut self, machine: usize, rate: f64) -> Duration {
        let (ledger, mut longest) = (&self.io.oracle.ledger, Duration::ZERO);
        for job in SERVICES.iter().filter_map(|name| ledger.job_named(name)) {
            let ready =
                Vec::from_iter(ledger.tasks_of(job).filter(|(task, host)| task.is_ready(host)));
            for (task, _) in &ready {
                let process = self.machines[machine].processes.get_mut(&task.id);
                if let Some(queue) = process.and_then(|it| it.queue.as_mut()) {
                    longest = longest.max(queue.wait());
                    queue.0 += rate * TICK.as_secs_f64() / ready.len() as f64;
                }
            }
        }
        longest
    }
}
