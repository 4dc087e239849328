//! Where a rival puts the services of a block, and which hosts it lets each kind of batch work use.

use crate::{
    scenario::{Scenario, Service},
    trial::{Policy, Run},
};

/// For each service, its replicas' hosts within a block. They are spread out, and otherwise go where
/// the least load is. Those that fear something choose first, since they may have fewer hosts.
pub(super) fn place(run: &Run) -> Vec<Vec<usize>> {
    let scenario = &run.scenario;
    let mut order = Vec::from_iter(scenario.services.iter().enumerate());
    order.sort_by_key(|(_, service)| service.fears.is_none());
    let (mut load, mut places) = (vec![0.0; scenario.hosts], vec![Vec::new(); order.len()]);
    for (index, service) in order {
        let replicas =
            if run.part.policy == Policy::BatchAlone { 0 } else { service.most_replicas() };
        let pool = match run.part.policy {
            Policy::Pools(hosts) => hosts.clamp(1, scenario.hosts),
            Policy::Labels => sheltered(scenario, service),
            _ => scenario.hosts,
        };
        for _ in 0..replicas {
            let own = |host| places[index].iter().filter(|&&it| it == host).count();
            let better = |&a: &usize, &b: &usize| {
                own(a).cmp(&own(b)).then(f64::total_cmp(&load[a], &load[b]))
            };
            let host = (0..pool).min_by(better).expect("a pool has a host");
            load[host] += service.cpu * service.replicas as f64 / replicas as f64;
            places[index].push(host);
        }
    }
    places
}

/// How many hosts a service may use, so that the kinds that it fears have their share of the rest.
fn sheltered(scenario: &Scenario, service: &Service) -> usize {
    let feared = scenario.kinds.iter().filter(|kind| service.fears(kind)).map(|kind| kind.share);
    let share = feared.sum::<f64>() / scenario.kinds.iter().map(|kind| kind.share).sum::<f64>();
    (scenario.hosts - (share * scenario.hosts as f64).ceil() as usize).max(1)
}

/// For each kind of batch work and each host of a block, whether the one may run on the other.
pub(super) fn allowed(run: &Run) -> Vec<Vec<bool>> {
    let (scenario, places) = (&run.scenario, place(run));
    let allows = |kind, host| {
        let mut residents =
            scenario.services.iter().zip(&places).filter(|(_, at)| at.contains(&host));
        match run.part.policy {
            Policy::Labels => !residents.any(|(service, _)| service.fears(kind)),
            Policy::Pools(hosts) => host >= hosts,
            _ => true,
        }
    };
    let hosts = |kind| (0..scenario.hosts).map(|host| allows(kind, host)).collect();
    scenario.kinds.iter().map(hosts).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{jobs::tests::run, trial::Load};

    #[test]
    fn every_rival_has_all_the_replicas_that_tailbound_may_use() {
        for policy in ["alone", "idle", "labels", "pools=4"] {
            let run = run(policy, Load::Backlog);
            let most = run.scenario.services.iter().map(Service::most_replicas);
            assert!(place(&run).iter().map(Vec::len).eq(most), "{policy}");
        }
        assert!(place(&run("pools=4", Load::Backlog)).concat().iter().all(|&host| host < 4));
    }

    #[test]
    fn labels_leave_writers_their_share_of_the_hosts() {
        let run = run("labels", Load::Backlog);
        for (kind, hosts) in run.scenario.kinds.iter().zip(allowed(&run)) {
            let open = hosts.iter().filter(|&&it| it).count();
            assert_eq!(open, if kind.harms.is_some() { 2 } else { 8 }, "{}", kind.name);
        }
    }
}
