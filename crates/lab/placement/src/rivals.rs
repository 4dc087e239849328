//! What careful operators do today, and a placement that knows everything.

use rand::rngs::SmallRng;
use tailbound_model::Resource;

use crate::{
    Case, Load, Policy,
    cell::{Scheduler, Work},
    host::{Host, Running},
    programs::{DISK, Service, Use},
};

/// Services hold while their mean use is at most this share of a host.
const SERVICE_SHARE: f64 = 0.5;

pub struct Rival {
    policy: Policy,
    load: Load,
    queue: Vec<Work>,
    kinds: usize,
    started: u64,
    submitted: bool,
}

fn can_be_hurt(service: &Service) -> bool {
    service.bears_disk.is_finite() || service.bears_streaming.is_finite()
}

impl Rival {
    pub fn new(case: &Case, policy: Policy, load: Load, hosts: &mut [Host]) -> Self {
        let mut services: Vec<_> = case.services.iter().copied().enumerate().collect();
        services.sort_by_key(|(_, service)| policy == Policy::Ceiling && !can_be_hurt(service));
        for (id, service) in services {
            let packs = policy == Policy::Pools
                || policy == Policy::Ceiling && (case.virtio || can_be_hurt(&service));
            let cores = case.replica_cores(&service);
            for _ in 0..case.replicas(&service) {
                let free =
                    hosts.iter_mut().filter(|host| host.replicas.iter().all(|it| it.0 != id));
                let host = free.min_by_key(|host| {
                    let fits = host.service_cores() + cores <= SERVICE_SHARE * host.cores;
                    (
                        packs && (!fits || host.replicas.is_empty()),
                        !fits,
                        (host.service_cores() * 1e3) as u32,
                    )
                });
                host.expect("no service has more replicas than hosts")
                    .replicas
                    .push((id, service, cores));
            }
        }
        Self {
            policy,
            load,
            queue: Vec::new(),
            kinds: case.programs.len(),
            started: 0,
            submitted: false,
        }
    }

    /// How loaded the host would be with `work`, if it may go there now.
    fn cost(&self, host: &Host, work: &Work) -> Option<f64> {
        let Use { cores, .. } = work.program.uses;
        let later = work.program.later.unwrap_or(work.program.uses);
        let (disk, streaming) =
            (work.program.uses.disk.max(later.disk), work.program.uses.streaming);
        let declared = host.service_cores() + host.tasks.len() as f64 + 1.0;
        // With a backlog it pays to queue, and without one to start at once.
        let most = if self.load == Load::Backlog { host.cores + 1.0 } else { 2.0 * host.cores };
        let allowed = match self.policy {
            Policy::Labels => disk < 10e6 || host.replicas.iter().all(|it| !it.1.syncs),
            Policy::Pools => host.replicas.is_empty(),
            Policy::Ceiling => {
                let sum =
                    |of: fn(Use) -> f64| host.tasks.iter().map(|it| of(it.uses())).sum::<f64>();
                let idle = host.cores - host.service_cores() - sum(|it| it.cores);
                let fits = idle >= 0.25 * cores.min(1.0)
                    && (disk < 10e6 || sum(|it| it.disk) < 0.9 * DISK)
                    && (disk < 10e6 || host.weakest(Resource::Disk).1.is_infinite())
                    && (disk < 10e6 || !host.virtio || host.replicas.is_empty())
                    && (streaming == 0.0 || host.weakest(Resource::Cache).1.is_infinite());
                let on_disk = if disk < 10e6 { 0.0 } else { sum(|it| it.disk) / DISK };
                return fits.then_some(on_disk - idle / host.cores);
            }
            Policy::Static | Policy::Tailbound => true,
        };
        // The cell benchmark's rivals run one task for each CPU.
        let fits = if host.true_to_life {
            host.tasks.len() < host.cores as usize
        } else {
            declared <= most
        };
        (allowed && fits).then_some(declared)
    }
}

impl Scheduler for Rival {
    fn submit(&mut self, tasks: Vec<Work>, _: &mut SmallRng) {
        self.queue.extend(tasks);
        self.submitted = true;
    }

    fn step(&mut self, _: f64, hosts: &mut [Host], finished: &[(usize, u64)]) -> Vec<Running> {
        if !std::mem::take(&mut self.submitted) && finished.is_empty() {
            return Vec::new();
        }
        let mut blocked = vec![false; self.kinds];
        loop {
            // The oldest task goes first, or the shortest if that is known and all will be done.
            let shortest = (self.load, self.policy) == (Load::TwoThirds, Policy::Ceiling);
            let turn =
                |(at, work): &(usize, &Work)| if shortest { work.seconds } else { *at as f64 };
            let waiting = self.queue.iter().enumerate().filter(|(_, work)| !blocked[work.kind]);
            let Some((at, &work)) = waiting.min_by(|a, b| turn(a).total_cmp(&turn(b))) else {
                return Vec::new();
            };
            let costs = hosts.iter_mut().filter_map(|host| Some((self.cost(host, &work)?, host)));
            let Some((_, host)) = costs.min_by(|a, b| a.0.total_cmp(&b.0)) else {
                blocked[work.kind] = true;
                continue;
            };
            self.queue.remove(at);
            self.started += 1;
            host.tasks.push(Running { id: self.started, work, done: 0.0, spent: 0.0 });
        }
    }
}
