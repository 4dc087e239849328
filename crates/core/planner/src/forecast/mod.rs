//! How many hosts the services would need with other traffic, or after a loss of hosts.
//!
//! `demand` sizes each service by its model, `stock` says which hosts there are to be had, and `packing`
//! has the planner place every replica on as few of them as it can.

mod demand;
mod packing;
mod stock;

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::HostId;
use tailbound_model::{JobId, JobKey, Millicores, Resources, TeamName, counted, grouped};

use self::{
    demand::{Demand, Size},
    packing::Packing,
    stock::Stock,
};
use crate::Survey;

/// A change to one service's traffic.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Traffic {
    /// This many times its promised rate, or its present traffic if that is higher.
    Times(f32),
    /// This many requests a second. The service must have a promise.
    Rate(u64),
}

/// What is supposed.
#[derive(Clone, Debug, Default)]
pub struct WhatIf {
    /// The services that were named. The others follow their callers, if that is more than the next field.
    pub named: BTreeMap<JobId, Traffic>,
    /// The factor for the others, or 1 where there is none.
    pub others: BTreeMap<JobId, f32>,
    /// Hosts that are gone.
    pub lost: BTreeSet<HostId>,
    /// So many more are taken away, the emptiest first.
    pub removed: u32,
}

/// What a service's size rests on, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// Its file, since nothing was measured near that rate.
    Declared,
    /// Its measured cost, beyond what has held.
    Estimated,
    /// One replica has held its part, and replicas are not known to share a limit.
    PerReplica,
    /// The whole service has held that rate.
    Proven,
}

/// One service, as it would be.
#[derive(Clone, Debug, PartialEq)]
pub struct ServiceOutlook {
    /// The service.
    pub job: JobId,
    /// How many times its traffic it gets.
    pub times: f32,
    /// That in requests a second, if it has a promise.
    pub rate: Option<u64>,
    /// The caller whose traffic it follows.
    pub follows: Option<JobId>,
    /// Its replicas.
    pub replicas: u32,
    /// What all of them reserve.
    pub reserved: Resources,
    /// What that rests on.
    pub basis: Basis,
}

/// What gives out.
#[derive(Clone, Debug, PartialEq)]
pub enum Shortage {
    /// The hosts that are left.
    Hosts,
    /// A service's `max_replicas`.
    MaxReplicas(JobKey),
    /// A team's quota.
    Quota(TeamName),
    /// The host of a replica's volumes.
    Volumes(JobKey),
    /// No host, present or added, could take a replica.
    NoHost(JobKey),
}

/// Something that gives out before the services have what they need.
#[derive(Clone, Debug, PartialEq)]
pub struct Bottleneck {
    /// What.
    pub shortage: Shortage,
    /// The share of the need that it covers.
    pub covers: f32,
    /// With the numbers, as a clause.
    pub reason: String,
}

/// The answer to a [`WhatIf`].
#[derive(Clone, Debug, PartialEq)]
pub struct Outlook {
    /// The open hosts that would be gone.
    pub gone: Vec<HostId>,
    /// How many would be left, and what they have.
    pub left: (u32, Resources),
    /// Those among them that the services do not need.
    pub spare: Vec<HostId>,
    /// How many to add like each of these.
    pub added: BTreeMap<HostId, u32>,
    /// What gives out first comes first.
    pub bottlenecks: Vec<Bottleneck>,
    /// Every guaranteed and reserved service.
    pub services: Vec<ServiceOutlook>,
}

/// Why a [`WhatIf`] has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// No host would be left, so there is none to go by.
    NoHosts,
    /// It would take more than [`Unanswered::MAX_HOSTS`] or [`Unanswered::MAX_REPLICAS`].
    TooLarge,
    /// The caller no longer wanted it.
    Abandoned,
}

impl Unanswered {
    /// Twice the largest cell.
    pub const MAX_HOSTS: u32 = 100_000;
    /// The same.
    pub const MAX_REPLICAS: u64 = 1_500_000;
}

impl Survey<'_> {
    /// Answers `what_if`, for as long as that `is_wanted`. The same state gives the same answer.
    pub fn forecast(
        &self,
        what_if: &WhatIf,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Outlook, Unanswered> {
        let mut stock = Stock::new(self, what_if)?;
        let demands = Demand::of_all(self, what_if, &mut stock);
        let mut packing = Packing::new(*self, &stock, &demands);
        let sizes = packing.settle(is_wanted)?;
        let services = demands.iter().zip(&sizes).map(|(demand, size)| demand.outlook(self, size));
        let services = Vec::from_iter(services);
        let (spare, added) = (packing.spare(), packing.added());
        let capacity = stock.left.iter().map(|it| self.ledger.host(*it).hello.capacity).sum();
        let left = (stock.left.len() as u32, capacity);

        let mut bottlenecks = Vec::from_iter(packing.stuck.into_values());
        let more: u32 = added.values().sum();
        bottlenecks.extend((more > 0).then(|| Bottleneck {
            shortage: Shortage::Hosts,
            covers: left.0 as f32 / (left.0 + more) as f32,
            reason: overflow(&services, left).or(packing.first_miss).unwrap_or_default(),
        }));
        let sized = demands.iter().zip(&sizes);
        bottlenecks.extend(sized.flat_map(|(demand, size)| demand.bottlenecks(self, size, &stock)));
        bottlenecks.extend(self.quotas_passed(&demands, &sizes));
        bottlenecks.sort_by(|a, b| a.covers.total_cmp(&b.covers));
        Ok(Outlook { gone: stock.gone.clone(), left, spare, added, bottlenecks, services })
    }

    fn quotas_passed(&self, demands: &[Demand], sizes: &[Size]) -> Vec<Bottleneck> {
        let mut claims = BTreeMap::<&str, Resources>::new();
        for (demand, size) in demands.iter().zip(sizes) {
            *claims.entry(demand.job.name().team()).or_default() += demand.reserved(size);
        }
        let passed = self.ledger.teams().filter_map(|(name, team)| {
            let claim = *claims.get(name.as_str())?;
            let cpu = team.limits.cpu.unwrap_or(Millicores(u32::MAX));
            let quota = Resources { cpu, memory: team.limits.memory.unwrap_or(claim.memory) };
            let (covers, [wanted, allowed]) = scarcest(claim, quota)?;
            let reason =
                format!("the team {name} would reserve {wanted}, and its quota is {allowed}");
            Some(Bottleneck { shortage: Shortage::Quota(name.clone()), covers, reason })
        });
        passed.collect()
    }
}

/// If `need` does not fit in `room`: the share that does, and both amounts of the scarcer resource.
fn scarcest(need: Resources, room: Resources) -> Option<(f32, [String; 2])> {
    let cores = |it: Millicores| match it.cores() {
        many @ 100.0.. => format!("{} cores", grouped(many.round() as u64)),
        _ => it.to_string(),
    };
    let cpu = (room.cpu.0 as f32 / need.cpu.0 as f32, [need.cpu, room.cpu].map(cores));
    let memory = [need.memory, room.memory].map(|it| format!("{it} of memory"));
    let memory = (room.memory.0 as f32 / need.memory.0 as f32, memory);
    (!need.fits(room)).then_some(if memory.0 < cpu.0 { memory } else { cpu })
}

/// Says so if the services' reservations alone are more than the hosts have.
fn overflow(services: &[ServiceOutlook], (hosts, capacity): (u32, Resources)) -> Option<String> {
    let (_, [need, room]) = scarcest(services.iter().map(|it| it.reserved).sum(), capacity)?;
    Some(format!("the services would reserve {need}, against {room} on {}", counted(hosts, "host")))
}
