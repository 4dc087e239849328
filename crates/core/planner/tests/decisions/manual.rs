//! Random series of commands, against a small model of what the manual says of deploys.
//!
//! A folder has `migrate`, then `web`, then `cleanup`. A migration lasts until the series ends it, and a
//! canary until it is promoted or rolled back. All else is given time to settle after each command.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Attempt, Outcome, RECORD_RETENTION};
use tailbound_model::TaskId;
use tailbound_planner::{Awaited, Fate, Request};

use crate::{
    pipelines::run,
    world::{IDLE, Program, World, submit},
};

/// One file of `web`. Its `cleanup` has the same tag.
#[derive(Clone, Copy, Debug, PartialEq)]
struct File {
    tag: u32,
    crashes: bool,
    has_canary: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The folder, with the migration of this tag.
    Apply(u32, File),
    ApplyInvalid,
    EndMigration {
        succeeds: bool,
    },
    RunWithValues {
        succeeds: bool,
    },
    Scale(u32),
    Restart,
    Rollback,
    Promote,
    PassAWeek,
}

/// What the manual says that the cluster does.
#[derive(Debug, Default)]
struct Model {
    /// The tag of the migration's file, and whether it succeeded, once it has ended.
    migration: (u32, Option<bool>),
    /// The good programs, ending with the one that serves.
    good: Vec<File>,
    canary: Option<File>,
    /// With the count that a `scale` has asked for since.
    waiting: Option<(File, Option<u32>)>,
    /// The count, if the last command to decide it was an `apply` or a `scale`.
    replicas: Option<u32>,
    /// Whether the latest deploy failed, and left nothing for a `rollback` to undo.
    is_in_doubt: bool,
    /// The tag of the cleanup that waits for the deploy under way.
    cleanup: Option<u32>,
    /// Each run that started.
    started: Vec<(&'static str, u32)>,
    /// Whether the latest deploy succeeded, once that is decided.
    verdict: Option<bool>,
}

impl Model {
    /// Returns whether the command is accepted.
    fn take(&mut self, step: Step, tag: u32) -> bool {
        match step {
            Step::Apply(migration, file) => return self.apply(migration, file),
            Step::ApplyInvalid => self.is_in_doubt = true,
            Step::EndMigration { succeeds } if self.migration.1.is_none() => {
                self.migration.1 = Some(succeeds);
                match self.waiting.take() {
                    Some((file, count)) if succeeds => self.deploy(file, count),
                    Some(_) => self.fail(true),
                    None => {}
                }
            }
            Step::EndMigration { .. } | Step::PassAWeek => {}
            Step::RunWithValues { .. } => self.started.push(("migrate", tag)),
            Step::Scale(count) => {
                self.waiting.iter_mut().for_each(|it| it.1 = Some(count));
                (self.replicas, self.is_in_doubt) = (Some(count), false);
            }
            Step::Restart if self.canary.is_some() => return false,
            Step::Restart => self.is_in_doubt = false,
            Step::Rollback if self.is_in_doubt => return false,
            Step::Rollback if self.waiting.take().is_some() => self.fail(false),
            Step::Rollback if self.canary.take().is_some() => {
                self.replicas = None;
                self.fail(false);
            }
            Step::Rollback if self.good.len() < 2 => return false,
            Step::Rollback => {
                self.good.pop();
                self.replicas = None;
            }
            Step::Promote => self.canary.take().into_iter().for_each(|file| self.succeed(file)),
        }
        true
    }

    fn apply(&mut self, migration: u32, file: File) -> bool {
        if migration != self.migration.0 {
            self.migration = (migration, None);
            self.started.push(("migrate", migration));
        }
        if self.migration.1 == Some(false) {
            self.is_in_doubt = true;
            return false;
        }
        (self.cleanup, self.verdict, self.is_in_doubt) = (Some(file.tag), None, false);
        match self.migration.1 {
            None => self.waiting = Some((file, None)),
            Some(_) => self.deploy(file, None),
        }
        true
    }

    fn deploy(&mut self, file: File, count: Option<u32>) {
        (self.canary, self.replicas, self.is_in_doubt) = (None, None, false);
        match file {
            File { crashes: true, .. } => self.fail(true),
            File { has_canary: true, .. } => self.canary = Some(file),
            _ => {
                self.replicas = Some(count.unwrap_or(2));
                self.succeed(file);
            }
        }
    }

    fn succeed(&mut self, file: File) {
        self.good.push(file);
        if self.cleanup == Some(file.tag) {
            (self.cleanup, self.verdict) = (None, Some(true));
            self.started.push(("cleanup", file.tag));
        }
    }

    fn fail(&mut self, is_in_doubt: bool) {
        (self.cleanup, self.verdict, self.is_in_doubt) = (None, Some(false), is_in_doubt);
    }

    fn draw(&self, rng: &mut SmallRng, tag: u32) -> Step {
        let file = File { tag, crashes: rng.random_bool(0.25), has_canary: rng.random_bool(0.3) };
        match rng.random_range(0..14) {
            0..2 => Step::Apply(tag, file),
            2..4 => Step::Apply(self.migration.0, file),
            4 => Step::ApplyInvalid,
            5..8 => Step::EndMigration { succeeds: rng.random_bool(0.7) },
            8 => Step::RunWithValues { succeeds: rng.random() },
            9 => Step::Scale(3 + u32::from(self.replicas == Some(3))),
            10 if self.canary.is_some() => Step::Promote,
            10 => Step::Restart,
            11 if self.migration.1 == Some(true) && self.canary.is_none() => Step::PassAWeek,
            _ => Step::Rollback,
        }
    }
}

struct Cluster {
    world: World,
    /// The fields that all of `web`'s files have.
    kind: &'static str,
    /// The job and the tag of each task that was seen on a host.
    started: BTreeMap<TaskId, (String, u32)>,
    /// What the latest accepted `apply` was answered.
    version: u32,
}

impl Cluster {
    fn ask(&mut self, request: Request) -> bool {
        matches!(self.world.request(request), Outcome::Accepted(_))
    }

    fn take(&mut self, step: Step, tag: u32) -> bool {
        let job = || "web".parse().unwrap();
        let is_accepted = match step {
            Step::Apply(migration, file) => self.apply(migration, file),
            Step::ApplyInvalid => self.ask(Request::FailedApply { team: None, attempts: vec![] }),
            Step::EndMigration { succeeds } => {
                self.world.programs.insert("slow", Program { exit: Some(succeeds), ..IDLE });
                true
            }
            Step::RunWithValues { succeeds } => {
                let program = if succeeds { "ok" } else { "bad" };
                let file = format!("migrate {program}; tasks = 1; retries = 0; env.TAG = {tag}");
                matches!(run(&mut self.world, &file, &[]), Outcome::Accepted(_))
            }
            Step::Scale(replicas) => self.ask(Request::Scale { job: job(), replicas }),
            Step::Restart => self.ask(Request::Restart { job: job() }),
            Step::Rollback => self.ask(Request::Rollback { job: job(), to: None }),
            Step::Promote => self.ask(Request::Promote { job: job() }),
            Step::PassAWeek => {
                self.world.skip(RECORD_RETENTION.as_secs() + 3600);
                true
            }
        };
        let started = &mut self.started;
        self.world.run_checking(45, |world| {
            let tasks = world.heard().flat_map(|host| world.ledger.assignment(host).tasks);
            for (id, task) in tasks.filter(|(_, task)| task.batch) {
                let tag = task.template.env["TAG"].parse().unwrap();
                started.insert(id, (task.job_name.to_string(), tag));
            }
        });
        self.world.programs.remove("slow");
        is_accepted
    }

    fn apply(&mut self, migration: u32, File { tag, crashes, has_canary }: File) -> bool {
        let program = if crashes { "crash" } else { "serve" };
        let canary = if has_canary { "; canary = { replicas = 1 }" } else { "" };
        let web = format!("web {program}; replicas = 2; after = ['migrate']; env.TAG = {tag}");
        self.world.accept(&format!("migrate slow; tasks = 1; retries = 0; env.TAG = {migration}"));
        let web = self.world.request(submit(&format!("{web}; {}{canary}", self.kind)));
        let Outcome::Accepted(receipt) = web else {
            let attempt = Attempt { job: "web".parse().unwrap(), version: None, changed: false };
            self.ask(Request::FailedApply { team: None, attempts: vec![attempt] });
            return false;
        };
        self.version = receipt.version;
        self.ask(submit(&format!("cleanup ok; tasks = 1; after = ['web']; env.TAG = {tag}")))
    }

    fn serving(&self) -> Vec<u32> {
        let job = self.world.job("web");
        let tasks = self.world.tasks("web").into_iter().filter(|it| it.was_ready());
        Vec::from_iter(tasks.map(|it| job.template_of(&it).env["TAG"].parse().unwrap()))
    }

    fn fate(&self) -> Fate {
        self.world.survey().outcome(self.world.job("web"), Awaited::Version(self.version), "")
    }
}

const KINDS: [&str; 3] = [
    "class = 'reserved'; replace = 'start-first'",
    "class = 'reserved'; replace = 'start-first'; ready = { http = '/' }",
    "ready = { http = '/' }",
];

fn follow_the_manual(seed: u64) {
    let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), World::new(2, 8.0));
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.programs.insert("bad", Program { exit: Some(false), ..IDLE });
    world.programs.insert("crash", Program { starts: false, ..IDLE });
    let kind = KINDS[seed as usize % KINDS.len()];
    let mut cluster = Cluster { world, kind, started: BTreeMap::new(), version: 0 };
    let (mut model, mut steps) = (Model::default(), Vec::new());
    for tag in 1..=22 {
        let step = match tag {
            1 => Step::Apply(1, File { tag, crashes: false, has_canary: false }),
            2 => Step::EndMigration { succeeds: true },
            _ => model.draw(&mut rng, tag),
        };
        steps.push(step);
        let was_open = model.verdict.is_none() || matches!(step, Step::Apply(..));
        let (expected, is_accepted) = (model.take(step, tag), cluster.take(step, tag));
        let context = format!("seed {seed}, after {steps:?}, with {model:?}");
        assert_eq!(is_accepted, expected, "{context}");

        let serving = cluster.serving();
        let programs = model.good.last().into_iter().chain(&model.canary).map(|it| it.tag);
        assert_eq!(
            BTreeSet::from_iter(serving.clone()),
            BTreeSet::from_iter(programs),
            "{context}"
        );
        let count = model.replicas.filter(|_| model.canary.is_none());
        assert!(count.is_none_or(|it| it as usize == serving.len()), "{serving:?}: {context}");

        let mut started = Vec::from_iter(cluster.started.values().map(|(job, tag)| (&**job, *tag)));
        started.sort_unstable();
        model.started.sort_unstable();
        assert_eq!(started, model.started, "{context}");

        if was_open && is_accepted {
            let fate = cluster.fate();
            let verdict = match fate {
                Fate::Going(_) => None,
                Fate::Done(_) => Some(true),
                Fate::Failed(_) => Some(false),
                Fate::Unknown(_) => panic!("{fate:?}: {context}"),
            };
            assert_eq!(verdict, model.verdict, "{fate:?}: {context}");
        }
    }
}

#[test]
fn random_series_of_commands_do_what_the_manual_says() {
    (0..150).for_each(follow_the_manual);
}
