//! Placement by reservations alone, as Kubernetes does by default.

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tailbound_model::{JobSpec, Millicores};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Placer {
    pub hosts: usize,
    /// Breaks ties.
    pub seed: u64,
    /// Moves every task this many hosts on.
    pub rotation: usize,
}

impl Placer {
    /// For each job, the host of each of its tasks.
    ///
    /// A replica goes where its job has fewest, and then where least CPU is reserved. Batch jobs are
    /// placed in a call of their own, so they are dealt out evenly in the order of their arrival.
    pub fn place(self, jobs: &[JobSpec]) -> Vec<Vec<usize>> {
        let order = shuffled(self.hosts, self.seed);
        let mut reserved = vec![Millicores(0); self.hosts];
        let mut placements = vec![Vec::new(); jobs.len()];
        for (job, placed) in jobs.iter().zip(&mut placements) {
            for _ in 0..job.shape.count() {
                let siblings = |host| placed.iter().filter(|&&other| other == host).count();
                let hosts = order.iter().map(|host| (host + self.rotation) % self.hosts);
                let best = hosts.min_by_key(|&host| (siblings(host), reserved[host]));
                let host = best.expect("a scenario has a host");
                reserved[host] += job.cpu;
                placed.push(host);
            }
        }
        placements
    }
}

/// The order in which `count` batch jobs arrive, whoever schedules them.
pub(crate) fn arrivals(count: usize, seed: u64) -> Vec<usize> {
    shuffled(count, !seed)
}

fn shuffled(count: usize, seed: u64) -> Vec<usize> {
    let mut order: Vec<usize> = (0..count).collect();
    order.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_spread_and_reservations_balance() {
        let job = |replicas: u32, cpu: u32| {
            let text = format!("name = 'a'\ncommand = ['a']\nreplicas = {replicas}\ncpu = {cpu}");
            tailbound_jobfile::from_toml(&text).unwrap()
        };
        let [large, small, wide] = &Placer { hosts: 3, seed: 5, rotation: 0 }.place(&[
            job(1, 4),
            job(2, 1),
            job(3, 1),
        ])[..] else {
            panic!("not three jobs")
        };
        assert!(!small.contains(&large[0]) && small[0] != small[1]);
        assert!((0..3).all(|host| wide.contains(&host)));
    }
}
