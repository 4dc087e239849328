//! Whether a service's promise held, over all blocks and runs together.

use std::mem;

use tailbound_model::Quantile;

use super::Gathered;
use crate::{
    record::{Second, Served, Silence},
    trial::Role,
};

/// Seconds are pooled until a window has this many requests.
const WINDOW_REQUESTS: u64 = 1000;
const ALLOWED_EXTRA_BAD_SHARE: f64 = 0.01;
/// The time that is allowed for withdrawing a dead host's endpoints. It is spoiled on purpose.
const WITHDRAWAL_SECONDS: f64 = 3.0;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Windows {
    pub count: u64,
    pub bad: u64,
    pub requests: u64,
    pub late: u64,
    /// The promised one.
    quantile: Option<Quantile>,
}

impl Windows {
    pub fn of(runs: &[&Gathered], service: usize) -> Self {
        let mut windows = Self::default();
        for run in runs {
            let deaths = run.all(|seen| &seen.silences).filter(|it| matches!(it.of, Role::Host(_)));
            let deaths: Vec<_> = deaths.copied().collect();
            for served in run.all(|seen| &seen.services).filter(|it| it.service == service) {
                windows.add(served, &deaths);
            }
        }
        windows
    }

    /// Requests left over at the end, too few for a window, join the last one.
    fn add(&mut self, served: &Served, deaths: &[Silence]) {
        let hit: Vec<f64> =
            deaths.iter().filter(|death| served.uses(death)).map(|it| it.from).collect();
        let spoiled =
            |at: f64| hit.iter().any(|from| (from - 1.0..from + WITHDRAWAL_SECONDS).contains(&at));
        let (mut pools, mut pool) = (Vec::<(u64, u64)>::new(), (0, 0));
        for (_, Second { count, late, .. }) in
            (0..).zip(&served.seconds).filter(|(at, _)| !spoiled(f64::from(*at)))
        {
            pool = (pool.0 + count, pool.1 + late);
            if pool.0 >= WINDOW_REQUESTS {
                pools.push(mem::take(&mut pool));
            }
        }
        let last = pools.pop().unwrap_or_default();
        pools.push((last.0 + pool.0, last.1 + pool.1));
        self.quantile = Some(served.target.quantile);
        for (count, late) in pools {
            self.count += 1;
            self.bad += u64::from(served.target.quantile.breaks_window(late, count));
            (self.requests, self.late) = (self.requests + count, self.late + late);
        }
    }

    pub fn bad_share(&self) -> f64 {
        self.bad as f64 / self.count.max(1) as f64
    }

    pub fn holds(&self, alone: &Self) -> bool {
        self.requests > 0
            && self.bad_share() - alone.bad_share() <= ALLOWED_EXTRA_BAD_SHARE + f64::EPSILON
            && !self.quantile.is_some_and(|quantile| quantile.is_over(self.late, self.requests))
    }
}

impl Served {
    /// Whether it had an endpoint on the machine when that fell silent.
    pub(super) fn uses(&self, silence: &Silence) -> bool {
        let then = self.endpoints.iter().rfind(|(at, _)| *at <= silence.from);
        then.is_some_and(|(_, hosts)| hosts.iter().any(|&host| Role::Host(host) == silence.of))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_model::Target;

    use super::*;

    /// 400 seconds of 500 requests on host 3, of which these seconds have `late` ones.
    fn windows(bad: &[usize], late: u64, deaths: &[Silence]) -> Windows {
        let mut seconds = vec![Second { count: 500, ..Second::default() }; 400];
        bad.iter().for_each(|&at| seconds[at].late = late);
        let target = Target { quantile: Quantile::P99, latency: Duration::from_millis(10) };
        let mut windows = Windows::default();
        windows
            .add(&Served { service: 0, target, seconds, endpoints: vec![(-9.0, vec![3])] }, deaths);
        windows
    }

    #[test]
    fn a_promise_may_have_one_point_more_bad_windows_and_must_meet_its_quantile() {
        let alone = windows(&[0], 11, &[]);
        assert_eq!((alone.count, alone.bad), (200, 1));
        assert!(windows(&[0, 2, 4], 11, &[]).holds(&alone));
        assert!(!windows(&[0, 2, 4, 6], 11, &[]).holds(&alone));
        assert!(!Windows::default().holds(&alone));
        let swamped = windows(&[0, 1, 2, 3, 4], 500, &[]);
        assert!(swamped.bad == 3 && !swamped.holds(&alone));
    }

    #[test]
    fn only_three_seconds_after_the_death_of_its_own_host_are_excused() {
        let death = |host| [Silence { of: Role::Host(host), from: 10.5, until: 400.0 }];
        assert_eq!(windows(&[10, 11, 12, 13], 200, &death(3)).late, 0);
        assert_eq!(windows(&[9, 14], 200, &death(3)).late, 400);
        assert_eq!(windows(&[10, 11], 200, &death(4)).late, 400);
    }
}
