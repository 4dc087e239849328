//! Says why a best-effort job's tasks are still queued, and what they are expected to do.

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_ledger::{BatchRun, Host, Job};
use tailbound_model::{Resource, Resources, counted};

use super::{
    dispatch::AS_SAFE,
    room::{Need, Room},
};
use crate::{Survey, placement::eligible_hosts};

impl<'a> Survey<'a> {
    /// Why the job's queued tasks have no host yet, with the closest host's numbers.
    pub fn explain_queue(&self, job: &'a Job) -> Option<String> {
        let (queued, size) = (job.unplaced(), job.next_release().size());
        if queued == 0 {
            let explain =
                |run: &BatchRun| Some(format!("run {} {}", run.id, self.ledger.explain_wait(run)?));
            return job.runs().iter().find_map(explain);
        }
        if let Some(most) = job.spec().max_running.filter(|_| job.startable() == 0) {
            return Some(format!(
                "{} queued, since `max_running` is {most}",
                counted(queued, "task")
            ));
        }
        let spec = &job.next_release().spec;
        let require = &spec.require;
        let hosts = eligible_hosts(self.ledger, require, &mut SmallRng::seed_from_u64(0));
        let (mut suitable, mut obstacle) = (Vec::new(), None);
        let has_labels = |host: &&Host| {
            let missing = self.ledger.missing_label(host, spec);
            missing.is_none_or(|label| label == tailbound_wire::SECRETS_WITHOUT_ROOT)
        };
        for host in hosts.filter(has_labels) {
            match self.suits_version(host, job, spec) {
                Ok(_) => suitable.push(host),
                Err(miss) => obstacle = Some((host, miss)),
            }
        }
        let cause = self.want_of_room(job, &suitable).unwrap_or_else(|| match obstacle {
            Some((host, miss)) => {
                format!("no host is open to it ({}: {})", host.name(), miss.describe(self, size))
            }
            None if require.is_empty() => "the cluster has no hosts".into(),
            None => {
                let labels: Vec<_> = require.iter().map(|(k, v)| format!("{k}={v}")).collect();
                let how = match !spec.template.has_secrets() {
                    true => "",
                    false => " with `join-token --label`, as a job with secrets needs",
                };
                format!(
                    "no host has {}; change `require`, or label a host{how}",
                    labels.join(" and ")
                )
            }
        });
        let waited = self.since(job.queued_since).as_secs();
        Some(format!(
            "{} of {size} each, queued for up to {waited} s: {cause}{}",
            counted(queued, "task"),
            self.explain_share(job).unwrap_or_default()
        ))
    }

    /// A sentence on the job's team, if other teams wait too.
    fn explain_share(&self, job: &Job) -> Option<String> {
        let own = self.ledger.team_of(job);
        let waiting = || self.ledger.teams().map(|(_, team)| team).filter(|team| team.queued > 0);
        waiting().nth(1)?;
        let weights: u64 = waiting().map(|team| u64::from(team.limits.weight.get())).sum();
        let held: Resources = waiting().map(|team| team.meter.best_effort).sum();
        Some(format!(
            ". Its team holds {} with a weight of {}, and all waiting teams hold {held} with a weight of {weights}",
            own.meter.best_effort, own.limits.weight
        ))
    }

    /// What a best-effort job is placed by, if anything is known of its program.
    pub fn explain_forecast(&self, job: &Job) -> Option<String> {
        let forecast = job.forecast.as_deref().filter(|_| !job.class().is_committed())?;
        let length = forecast.seconds.map(|seconds| format!(" for about {seconds:.1} s"));
        let pressed = [Resource::Cache, Resource::Disk, Resource::Network].into_iter();
        let pressed = pressed.filter(|it| forecast.presses[*it] >= 0.5).map(|it| {
            format!("; it presses on the {it} ({:.0}% likely), and is kept from services that need that", forecast.presses[it] * 100.0)
        });
        Some(format!(
            "going by runs of commands like it, a task may want {:.1} cores{}{}",
            forecast.cores,
            length.unwrap_or_default(),
            pressed.collect::<String>()
        ))
    }

    /// What the hosts that could otherwise run the job are short of, if there are any.
    fn want_of_room(&self, job: &Job, hosts: &[&'a Host]) -> Option<String> {
        let (size, need) = (job.next_release().size(), Need::of(job));
        let largest = hosts.iter().max_by_key(|host| host.budget.memory)?;
        if size.memory > largest.budget.memory {
            return Some(format!(
                "no host is that large (the largest, {}, has {}); lower `memory`, or add a host",
                largest.name(),
                largest.budget.memory
            ));
        }
        let rooms: Vec<_> = hosts.iter().map(|host| Room::measure(self, host)).collect();
        let short = rooms.iter().filter(|room| size.memory > room.memory).count();
        let holding = rooms.iter().filter(|room| room.holds(&need)).count();
        let safest = rooms.iter().map(|room| room.welcome(&need)).fold(0.0, f32::max);
        let open = rooms.iter().filter(|room| room.takes(&need));
        let exposed =
            open.clone().filter(|room| room.welcome(&need) < safest * (1.0 - AS_SAFE)).count();
        let open = open.count();
        let turns = counted(self.ledger.waiting().len(), "waiting job");
        let groups = [
            (short, "short of memory".to_owned()),
            (rooms.len() - short - holding, "short of open files".to_owned()),
            (holding - open, "short of idle CPU, disk or link".to_owned()),
            (exposed, "with room, but with a service that it may hurt".to_owned()),
            (open - exposed, format!("with room, shared in turn by {turns}")),
        ];
        let groups = groups.into_iter().filter(|(hosts, _)| *hosts > 0);
        let groups: Vec<_> =
            groups.map(|(hosts, state)| format!("{} {state}", counted(hosts, "host"))).collect();
        let merit = |room: &Room| (size.memory <= room.memory, room.appeal(&need));
        let closest = rooms
            .iter()
            .reduce(|best, room| if merit(room) > merit(best) { room } else { best })?;
        Some(format!("{} (closest: {})", groups.join("; "), closest.describe()))
    }
}
