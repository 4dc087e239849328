//! The hosts that a forecast may use, in the order in which it would keep them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tailbound_ledger::{Host, HostId, Job, Ledger};
use tailbound_model::{JobId, JobSpec, Resources};

use super::{Unanswered, WhatIf};
use crate::Survey;

/// With fewer hosts, one loss would end every service.
const FEWEST: usize = 2;

pub(super) struct Stock<'a> {
    ledger: &'a Ledger,
    pub(super) gone: Vec<HostId>,
    /// The open hosts that stay. The last is the first to be spared.
    pub(super) left: Vec<HostId>,
    /// So many of the first are never spared.
    pub(super) pinned: usize,
    /// One for each set of labels that some service requires.
    pub(super) pools: Vec<Pool<'a>>,
    positions: BTreeMap<(&'a BTreeMap<String, String>, bool), usize>,
}

/// The hosts that suit some services.
pub(super) struct Pool<'a> {
    /// That of one of those services.
    pub(super) spec: &'a JobSpec,
    pub(super) hosts: BTreeSet<HostId>,
    /// One host of each size, the commonest size first.
    kinds: Vec<&'a Host>,
}

impl<'a> Pool<'a> {
    /// The host by which replicas of `size` go, and of which more would be added for them.
    pub(super) fn model(&self, size: Resources) -> Option<&'a Host> {
        self.kinds.iter().copied().find(|host| size.fits(host.hello.capacity))
    }

    /// Whether it has `id`, which is the real host `model` or a copy of it.
    pub(super) fn has(&self, id: HostId, model: HostId) -> bool {
        self.hosts.contains(&model) && (id == model || self.can_grow())
    }

    /// No added host could have the name that it requires.
    pub(super) fn can_grow(&self) -> bool {
        !self.spec.require.contains_key("host")
    }
}

/// The guaranteed and reserved services.
pub(super) fn services(ledger: &Ledger) -> impl Iterator<Item = &Job> {
    ledger.tended_from(JobId(0)).filter(|job| job.class().is_committed())
}

impl<'a> Stock<'a> {
    pub(super) fn new(survey: &Survey<'a>, what_if: &WhatIf) -> Result<Self, Unanswered> {
        let ledger = survey.ledger;
        let open = ledger.hosts_after("").filter(|host| host.is_open());
        let (lost, mut left): (Vec<_>, Vec<_>) = open.partition(|it| what_if.lost.contains(&it.id));
        left.sort_by_key(|host| Reverse(host.committed.cpu));
        let pinned = irreplaceable(ledger, &left);
        left.sort_by_key(|host| !pinned.contains(&host.id));
        let removed = left.split_off(left.len().saturating_sub(what_if.removed as usize));
        if left.is_empty() {
            return Err(Unanswered::NoHosts);
        }
        let fewest = if services(ledger).next().is_some() { FEWEST } else { 0 };
        Ok(Self {
            ledger,
            gone: lost.iter().chain(&removed).map(|host| host.id).collect(),
            pinned: pinned.len().max(fewest).min(left.len()),
            left: left.iter().map(|host| host.id).collect(),
            pools: Vec::new(),
            positions: BTreeMap::new(),
        })
    }

    /// The position of the pool whose hosts suit `spec`.
    pub(super) fn pool_for(&mut self, spec: &'a JobSpec) -> usize {
        let key = (&spec.require, spec.template.has_secrets());
        *self.positions.entry(key).or_insert_with(|| {
            let left = self.left.iter().map(|id| self.ledger.host(*id));
            let suiting = left.filter(|host| self.ledger.missing_label(host, spec).is_none());
            let (mut hosts, mut sizes) = (BTreeSet::new(), BTreeMap::new());
            for host in suiting {
                let Resources { cpu, memory } = host.hello.capacity;
                // Machines of one type differ a little in the memory that their kernels leave.
                let (count, first) = sizes.entry((cpu, memory.0 >> 30)).or_insert((0, host));
                (*count, *first) = (*count + 1, std::cmp::min_by_key(*first, host, |it| it.id));
                hosts.insert(host.id);
            }
            let mut kinds = Vec::from_iter(sizes.into_values().rev());
            kinds.sort_by_key(|(count, _)| Reverse(*count));
            self.pools.push(Pool { spec, hosts, kinds: kinds.iter().map(|it| it.1).collect() });
            self.pools.len() - 1
        })
    }
}

/// Those of `hosts` that hold a replica's volumes, and the first in each zone that a service spreads over.
fn irreplaceable(ledger: &Ledger, hosts: &[&Host]) -> BTreeSet<HostId> {
    let homes = services(ledger).filter(|job| job.has_volumes()).flat_map(|job| {
        (0..job.current.replicas).filter_map(|index| Some(ledger.home_of(job, index)?.id))
    });
    let homes = BTreeSet::from_iter(homes);
    let mut kept =
        BTreeSet::from_iter(hosts.iter().map(|it| it.id).filter(|it| homes.contains(it)));
    let labels = BTreeSet::from_iter(services(ledger).filter_map(|it| it.spec().spread.as_ref()));
    for label in labels.into_iter().filter(|label| *label != "host") {
        let zones = hosts.iter().rev().filter_map(|it| Some((it.hello.labels.get(label)?, it.id)));
        kept.extend(BTreeMap::from_iter(zones).into_values());
    }
    kept
}
