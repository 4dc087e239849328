//! The scenario in which room runs out: two services compete for one replica's room, and then a deploy
//! finds room on only one host. The leader may die at either moment.

use std::collections::BTreeSet;

use rand::RngExt;
use tailbound_model::{Class, PromiseState};
use tailbound_planner::{Request, Survey};

use crate::{
    clients::submit,
    network::{Node, millis},
    world::World,
};

/// A host has the memory for two replicas of the first size, or one of the second.
const HALF: &str = "cpu = 1\nmemory = '3GiB'";
const WHOLE: &str = "cpu = 1\nmemory = '6GiB'";
/// The requests that a replica of `serve` gets in a second.
const RATE: usize = 50;

impl World {
    pub fn run_scarcity(&mut self) -> Result<(), String> {
        self.pass(8)?;
        self.compete()?;
        self.pile_up()
    }

    /// A host dies with a promise's only replica, and one of an older job's many.
    fn compete(&mut self) -> Result<(), String> {
        let (many, is_promise) = (2 * self.machines.len() - 2, self.io.random.random());
        let (class, rivals) = match is_promise {
            true => (Class::Guaranteed, "scarcity: guaranteed rivals"),
            false => (Class::Reserved, "scarcity: reserved rivals"),
        };
        self.deploy("older", many, class, HALF)?;
        self.deploy("solo", 1, Class::Guaranteed, HALF)?;
        self.power_off(Node::Host(self.machines_of("solo")[0]), millis(40_000));
        let allowed = 25 + self.may_lose_leader(0..20_000);
        self.pass(allowed)?;
        self.expect_running("solo", 1)?;
        self.expect_running("older", many - 1)?;
        self.io.oracle.tally.count(rivals);
        self.pass(40)?;
        self.expect_running("solo", 1)?;
        self.expect_running("older", many)
    }

    /// Another job fills all hosts but one while a promise is deployed, and then stops.
    fn pile_up(&mut self) -> Result<(), String> {
        ["older", "solo"].into_iter().for_each(|name| self.stop(name));
        self.pass(20)?;
        self.deploy("filler", self.machines.len() - 1, Class::Reserved, WHOLE)?;
        self.deploy("pair", 2, Class::Guaranteed, HALF)?;
        self.expect_pair(1, PromiseState::AtRisk)?;
        self.stop("filler");
        for _ in 0..60 + self.may_lose_leader(0..20_000) {
            self.pass(1)?;
            if self.machines_of("pair").len() < 2 {
                return Err("a replica was stopped before its successor ran".into());
            }
        }
        self.io.oracle.tally.count("scarcity: piles");
        self.expect_running("pair", 2)?;
        self.expect_pair(2, PromiseState::Holding)
    }

    fn pass(&mut self, seconds: u64) -> Result<(), String> {
        self.offer(0.0, seconds).map(drop)
    }

    /// Submits a service, and lets it warm up.
    fn deploy(
        &mut self,
        name: &str,
        replicas: usize,
        class: Class,
        size: &str,
    ) -> Result<(), String> {
        let class = match class {
            Class::Guaranteed => format!("promise = 'p99 under 25 ms at {} rps'", RATE * replicas),
            _ => format!("class = '{class}'"),
        };
        let fields = format!("replicas = {replicas}\n{class}\n{size}");
        self.clients.send(submit(name, "'serve'", &fields));
        self.pass(45)?;
        self.expect_running(name, replicas)
    }

    fn stop(&mut self, name: &str) {
        self.clients.send(Request::Stop { job: name.parse().expect("the name is valid") });
    }

    /// The machine of each of the job's processes.
    fn machines_of(&self, name: &str) -> Vec<usize> {
        let all = self.machines.iter().flat_map(|it| it.living().map(|(_, own)| (it.index, own)));
        all.filter(|(_, it)| it.assignment.job_name.as_str() == name).map(|it| it.0).collect()
    }

    fn expect_running(&self, name: &str, wanted: usize) -> Result<(), String> {
        match self.machines_of(name).len() {
            count if count == wanted => Ok(()),
            count => Err(format!("{name} runs {count} replicas, not {wanted}")),
        }
    }

    fn expect_pair(&self, hosts: usize, state: PromiseState) -> Result<(), String> {
        let leader = self.leader().and_then(|it| self.servers[it].running.as_ref());
        let view = &leader.ok_or("nobody leads")?.view;
        let now = view.clock.mono(self.io.now);
        let survey = Survey { ledger: &view.ledger, fleet: &view.fleet, now };
        let found = survey.assess(view.ledger.job_named("pair").ok_or("pair has gone")?);
        match BTreeSet::from_iter(self.machines_of("pair")).len() {
            count if count == hosts && found.state == Some(state) => Ok(()),
            count => Err(format!("pair is on {count} hosts, not {state:?} on {hosts}: {found:?}")),
        }
    }
}
