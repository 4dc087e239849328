//! Where a rival puts the services of a block, and which hosts it lets each kind of batch work use.

use anyhow::{Context, Result};

use crate::trial::{Policy, Run};

/// For each service, its replicas' hosts within a block: those with least reserved, one replica each.
pub(crate) fn place(run: &Run) -> Result<Vec<Vec<usize>>> {
    let scenario = &run.scenario;
    let pool = match run.part.policy {
        Policy::Pools(hosts) => hosts.min(scenario.hosts),
        _ => scenario.hosts,
    };
    let mut reserved = vec![0.0; scenario.hosts];
    let mut places = Vec::new();
    for service in &scenario.services {
        let mut hosts = Vec::new();
        for _ in 0..service.replicas {
            let is_free = |host: &usize| {
                !hosts.contains(host) && (service.needs.is_empty() || !scenario.is_back_end(*host))
            };
            let emptiest = (0..pool)
                .filter(is_free)
                .min_by(|&a, &b| f64::total_cmp(&reserved[a], &reserved[b]));
            let host = service.pinned.map(|pin| pin.host).or(emptiest);
            let host = host.with_context(|| format!("too few hosts for {}", service.name))?;
            reserved[host] += service.cpu;
            hosts.push(host);
        }
        // The first replica gets most traffic, and those of two services should not meet.
        hosts.rotate_left(places.len() % service.replicas.max(1));
        places.push(hosts);
    }
    Ok(places)
}

/// For each kind of batch work and each host of a block, whether the one may run on the other.
pub(crate) fn allowed(run: &Run) -> Result<Vec<Vec<bool>>> {
    let (scenario, places) = (&run.scenario, place(run)?);
    let allows = |kind, host| {
        let mut residents =
            scenario.services.iter().zip(&places).filter(|(_, at)| at.contains(&host));
        match run.part.policy {
            Policy::Labels => !residents.any(|(service, _)| service.fears(kind)),
            Policy::Pools(hosts) => host >= hosts,
            _ => true,
        }
    };
    Ok(scenario
        .kinds
        .iter()
        .map(|kind| (0..scenario.hosts).map(|host| allows(kind, host)).collect())
        .collect())
}
