//! `hosts` and `host`.

use std::{
    cell::Cell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tailbound_client::api::{Host, HostList, HostState};
use tailbound_model::{HostName, MAX_MEASUREMENT_AGE, Memory};

use super::{
    Reading, Session, Waiting, Writing,
    wait::{Step, poll},
};
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BAD, BOLD, GOOD, Table, Text, WARN, say,
        words::{self, cores, counted, or_blank},
    },
};

/// A wait with no `--timeout` gives up on a drain that stays blocked for this long. A replacement that has
/// failed is tried on another host in that time.
const BLOCKED_PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show one host, with the controls that it lacks and whatever blocks its drain
    Show {
        /// The host
        host: HostName,
        #[command(flatten)]
        reading: Reading,
    },
    /// Move a host's tasks away, replacements first, and place no more on it
    Drain {
        /// The host
        host: HostName,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Let a drained host take work again
    Undrain {
        /// The host
        host: HostName,
        #[command(flatten)]
        writing: Writing,
    },
    /// Remove a host for good, without a drain: end its tasks, free its room and revoke it
    Forget {
        /// The host
        host: HostName,
        #[command(flatten)]
        writing: Writing,
    },
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Command::Show { host, reading } => {
                let session = reading.connect()?;
                session.show(session.client.host(host.as_str()).await?, print_host);
            }
            Command::Drain { host, waiting, writing } => {
                let session = writing.connect()?;
                let has_timeout = waiting.has_timeout();
                let committed = session.client.drain(host.as_str()).await?;
                session.confirm(&committed, Text::styled(BOLD, format!("Draining {host}")));
                let stall = Stall::default();
                let look = async || {
                    let host = session.client.host(host.as_str()).await?;
                    let is_stuck =
                        stall.has_lasted(host.tasks, &host.drain_blockers, Instant::now());
                    Ok(drain_step(host, is_stuck && !has_timeout))
                };
                waiting.then(poll(&session, look)).await?;
            }
            Command::Undrain { host, writing } => {
                let session = writing.connect()?;
                let committed = session.client.undrain(host.as_str()).await?;
                session.confirm(&committed, Text::styled(BOLD, format!("{host} takes work again")));
            }
            Command::Forget { host, writing } => {
                let session = writing.connect()?;
                let committed = session.client.forget(host.as_str()).await?;
                session.confirm_revoked(
                    &committed,
                    Text::styled(BOLD, format!("Forgot and revoked {host}")),
                )?;
            }
        }
        Ok(())
    }
}

/// When a drain was first seen to be blocked with so many tasks left.
#[derive(Default)]
struct Stall(Cell<Option<(u32, Instant)>>);

impl Stall {
    /// A replica that keeps exiting is no blocker while it is up, so only progress starts the time again.
    fn has_lasted(&self, tasks: u32, blockers: &[String], now: Instant) -> bool {
        let first = self.0.get().filter(|(before, _)| *before == tasks);
        self.0.set(first.or(blockers.first().map(|_| (tasks, now))));
        !blockers.is_empty() && first.is_some_and(|(_, at)| now - at >= BLOCKED_PATIENCE)
    }
}

fn drain_step(host: Host, is_stuck: bool) -> Step {
    let name = &host.name;
    match host.state {
        HostState::Drained => Step::Done(format!("{name} is drained")),
        HostState::Ready => Step::Failed(format!("the drain of {name} was called off")),
        HostState::Lost => Step::Failed(format!(
            "{name} is silent, so its tasks cannot be confirmed stopped; \
             if it is gone for good, run `tailbound host forget {name}`"
        )),
        HostState::Draining if is_stuck => Step::Failed(format!(
            "the drain of {name} goes on when it can, but is blocked: {}",
            host.drain_blockers.join("; ")
        )),
        HostState::Draining => {
            let blockers: String = host.drain_blockers.iter().map(|it| format!("; {it}")).collect();
            Step::Going(match host.tasks {
                0 if blockers.is_empty() => {
                    "it is empty, but not all replacements are ready".into()
                }
                tasks => format!("{} left{blockers}", counted(tasks, "task")),
            })
        }
    }
}

pub async fn list(session: &Session) -> Outcome {
    session.show(session.client.hosts().await?, |HostList { hosts, .. }| match hosts.is_empty() {
        true => say("No hosts. Start one with `tailbound agent`."),
        false => {
            print_table(&hosts);
            missing_controls(&hosts).for_each(say);
        }
    });
    Ok(())
}

/// One line for each control, since a fleet's hosts mostly lack the same ones.
fn missing_controls(hosts: &[Host]) -> impl Iterator<Item = Text> {
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for host in hosts {
        host.missing_controls.iter().for_each(|it| lacking.entry(it).or_default().push(&host.name));
    }
    lacking.into_iter().map(|(control, names)| {
        let who = match names[..] {
            [only] => format!("{only} lacks: "),
            _ => format!("{} hosts lack: ", names.len()),
        };
        Text::styled(WARN, who).then(control)
    })
}

fn print_host(host: Host) {
    print_table(std::slice::from_ref(&host));
    if host.blocked {
        say(Text::styled(BAD, "Blocked: ")
            .then("it starts no new task; check its disk and its log"));
    }
    for control in &host.missing_controls {
        say(Text::styled(WARN, "Lacks: ").then(control));
    }
    for blocker in &host.drain_blockers {
        say(Text::styled(WARN, "Drain blocked: ").then(blocker));
    }
}

fn print_table(hosts: &[Host]) {
    const HEADINGS: &[&str] = &[
        "HOST",
        "STATE",
        "TASKS",
        "COMMITTED CPU",
        "COMMITTED MEMORY",
        "BATCH CPU",
        "DATA AGE",
        "LABELS",
    ];
    Table::new(HEADINGS, hosts.iter().map(host_row)).print();
    for (name, health) in hosts.iter().filter_map(|it| Some((&it.name, it.health.as_ref()?))) {
        let (style, state) = if health.sick { (BAD, "sick") } else { (WARN, "on probation") };
        let evidence = format!("{} s ago, {}", health.seconds, health.reason);
        say(Text::styled(style, format!("{name} is {state}. "))
            .then(format!("As found {evidence}")));
    }
}

fn host_row(host: &Host) -> Vec<Text> {
    let style = match host.state {
        HostState::Ready => GOOD,
        HostState::Draining | HostState::Drained => WARN,
        HostState::Lost => BAD,
    };
    let age = match host.measurement_age_ms {
        Some(age) if u128::from(age) <= MAX_MEASUREMENT_AGE.as_millis() => {
            Text::from(format!("{:.1} s", age as f64 / 1e3))
        }
        Some(age) => Text::styled(BAD, format!("{:.1} s, stale", age as f64 / 1e3)),
        None => Text::styled(BAD, "no data"),
    };
    let batch = Text::from(or_blank(host.usage.map(|usage| cores(usage.best_effort_cpu))));
    let has = host.shrunk_to.as_ref().unwrap_or(&host.budget);
    let labels = host.labels.iter().filter(|(key, _)| *key != "host");
    let labels: Vec<String> = labels.map(|(key, value)| format!("{key}={value}")).collect();
    row![
        &host.name,
        Text::styled(style, words::name(host.state))
            .then(match &host.health {
                Some(health) if health.sick => Text::styled(BAD, ", sick"),
                Some(_) => Text::styled(WARN, ", on probation"),
                None => Text::from(""),
            })
            .then(Text::styled(BAD, if host.blocked { ", blocked" } else { "" }))
            .then(Text::styled(BAD, if host.shrunk_to.is_some() { ", overbooked" } else { "" })),
        host.tasks,
        format!("{} of {}", cores(host.committed.cpu), cores(has.cpu)),
        format!("{} of {}", Memory(host.committed.memory), Memory(has.memory)),
        batch.then(Text::styled(WARN, if host.throttled { " throttled" } else { "" })),
        age,
        labels.join(" "),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_is_stuck_once_it_has_been_blocked_for_five_minutes_with_no_progress() {
        let (stall, start) = (Stall::default(), Instant::now());
        for (second, tasks, is_blocked, is_stuck) in [
            (0, 2, false, false),
            (100, 2, true, false),
            (150, 1, true, false),
            (440, 1, true, false),
            (450, 1, false, false),
            (451, 1, true, true),
        ] {
            let blockers = Vec::from_iter(is_blocked.then(|| "web: no room".to_owned()));
            let now = start + Duration::from_secs(second);
            assert_eq!(stall.has_lasted(tasks, &blockers, now), is_stuck, "{second}");
        }
    }
}
