//! Places every replica on a supposed cell, which starts as small as the sums allow and grows until all fit.
//!
//! Replicas stay where they are if they can, as they would in the real cell. The rest are placed by
//! [`choose_hosts`] as a new promise is, the largest first, and there must be room for a deploy.
//! A spike or a stale host passes, so all hosts count as calm.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_ledger::{HostId, NoRoom, Supposed, TaskRef};
use tailbound_model::{JobId, Millicores, Resources, TaskId, counted};

use super::{
    Bottleneck, Shortage, Unanswered,
    demand::{Demand, Size},
    scarcest,
    stock::Stock,
};
use crate::{
    Fleet, Survey,
    placement::{Query, SURGE_DIVISOR, Urgency, choose_hosts, fixed_ports},
};

/// A smaller cell is placed afresh for each host that it gains, since that changes what a host's loss takes.
const SMALL: u32 = 64;
/// A larger one gains a host for every so many that it has, at the least.
const STEP_DIVISOR: u32 = 100;

pub(super) struct Packing<'a> {
    real: Survey<'a>,
    stock: &'a Stock<'a>,
    demands: &'a [Demand<'a>],
    /// Those with a replica on each host, and what one reserves.
    residents: Vec<(&'a Demand<'a>, Resources)>,
    cell: Supposed,
    fleet: Fleet,
    /// The real hosts that are in use.
    kept: BTreeSet<HostId>,
    /// The others, each with the host that it is like.
    added: Vec<(HostId, HostId)>,
    /// The hosts that were chosen for any replica, if only during a rollout.
    used: BTreeSet<HostId>,
    /// For each pool: how far the stock has been searched, and its open hosts with what they have.
    pools: Vec<(usize, u32, Resources)>,
    /// The services that no number of hosts would help.
    pub(super) stuck: BTreeMap<JobId, Bottleneck>,
    /// Why the first host was added.
    pub(super) first_miss: Option<String>,
}

/// What follows a replica's miss.
enum Next {
    Retry,
    Restart,
    GiveUp,
}

impl<'a> Packing<'a> {
    pub(super) fn new(real: Survey<'a>, stock: &'a Stock<'a>, demands: &'a [Demand<'a>]) -> Self {
        let each = |it: &Demand<'a>| Resources { cpu: it.size(&real, 1).cpu, ..it.job.size() };
        let residents = demands.iter().filter(|it| it.is_resident()).map(|it| (it, each(it)));
        Self {
            real,
            stock,
            demands,
            residents: residents.collect(),
            cell: Supposed::new(real.ledger),
            fleet: Fleet::default(),
            kept: BTreeSet::new(),
            added: Vec::new(),
            used: BTreeSet::new(),
            pools: vec![Default::default(); stock.pools.len()],
            stuck: BTreeMap::new(),
            first_miss: None,
        }
    }

    pub(super) fn spare(&self) -> Vec<HostId> {
        self.stock.left.iter().rev().copied().filter(|it| !self.kept.contains(it)).collect()
    }

    pub(super) fn added(&self) -> BTreeMap<HostId, u32> {
        let mut counts = BTreeMap::new();
        let used = self.added.iter().filter(|(id, _)| self.used.contains(id));
        used.for_each(|(_, model)| *counts.entry(*model).or_default() += 1);
        counts
    }

    /// Grows the cell until every replica has a place, and gives each service's size in it.
    pub(super) fn settle(&mut self, is_wanted: &dyn Fn() -> bool) -> Result<Vec<Size>, Unanswered> {
        self.stock.left[..self.stock.pinned].iter().for_each(|id| self.open(*id, *id));
        self.cover_the_sums()?;
        loop {
            let hosts = |demand: &Demand| self.pools[demand.pool].1;
            let mut sizes =
                Vec::from_iter(self.demands.iter().map(|it| it.size(&self.real, hosts(it))));
            if self.place_all(&sizes, is_wanted)? {
                let is_needed = |id: &&HostId| self.kept.contains(id) || self.used.contains(id);
                for (demand, size) in self.demands.iter().zip(&mut sizes) {
                    let job = self.cell.ledger().job(demand.job.id);
                    if let Some(job) = job.filter(|_| demand.is_resident()) {
                        size.replicas = job.live.values().filter(is_needed).count() as u32;
                    }
                }
                return Ok(sizes);
            }
        }
    }

    fn survey(&self) -> Survey<'_> {
        Survey { ledger: self.cell.ledger(), fleet: &self.fleet, now: self.real.now }
    }

    fn hosts(&self) -> u32 {
        (self.kept.len() + self.added.len()) as u32
    }

    /// Opens `id`, which is the real host `model` or a copy of it.
    fn open(&mut self, id: HostId, model: HostId) {
        self.cell.open(id);
        self.fleet.supposed.resize(self.cell.ledger().host_slots() as usize, <_>::default());
        let (ledger, view) = (self.cell.ledger(), self.real.view(self.real.ledger.host(model)));
        let host = ledger.host(id);
        self.fleet.suppose_calm(host, ledger.version(), view, self.real.now);
        let taken: Resources = self.residents_of(id, model).map(|it| it.1).sum();
        // If they would fill it, the placement says so. The sums would ask for hosts without end.
        let is_usable = |it: &Resources| it.cpu.0 > 0 && it.memory.0 > 0;
        let room = Some(host.hello.capacity - taken).filter(is_usable);
        for (pool, (_, count, capacity)) in self.stock.pools.iter().zip(&mut self.pools) {
            if pool.has(id, model) {
                (*count, *capacity) = (*count + 1, *capacity + room.unwrap_or(host.hello.capacity));
            }
        }
        if id == model {
            self.kept.insert(id);
        } else {
            self.added.push((id, model));
        }
        self.house_residents(id, model);
    }

    fn residents_of(
        &self,
        id: HostId,
        model: HostId,
    ) -> impl Iterator<Item = (&'a Demand<'a>, Resources)> {
        self.residents.iter().copied().filter(move |it| self.stock.pools[it.0.pool].has(id, model))
    }

    /// Books the replicas that `id` has for being a host, once the placement has begun.
    fn house_residents(&mut self, id: HostId, model: HostId) {
        for (Demand { job, .. }, each) in Vec::from_iter(self.residents_of(id, model)) {
            let ledger = self.cell.ledger();
            let is_missing = ledger.job(job.id).is_some()
                && ledger.host(id).tasks.values().all(|it| it.job != job.id);
            if is_missing && self.book(job.id, None, id, each.cpu).is_none() {
                let (name, host) =
                    (self.real.job_name(job.id), self.real.ledger.host(model).name());
                let reason = format!("{name} would have no room for a replica of {each} on {host}");
                let shortage = Shortage::NoHost(job.name().clone());
                self.stuck.entry(job.id).or_insert(Bottleneck { shortage, covers: 0.0, reason });
            }
        }
    }

    /// See [`Supposed::place`].
    fn book(
        &mut self,
        job: JobId,
        id: Option<TaskId>,
        host: HostId,
        cpu: Millicores,
    ) -> Option<TaskRef> {
        let replica = self.cell.place(job, id, host, cpu)?;
        let (at, task) = (host.0 as usize, self.cell.ledger().task(replica)?);
        self.fleet.supposed[at] = self.survey().bursts_with(self.fleet.supposed[at], task);
        Some(replica)
    }

    fn unbook(&mut self, replica: TaskRef) {
        self.cell.remove(replica);
        let host = self.cell.ledger().host(replica.host);
        self.fleet.supposed[host.id.0 as usize] = self.survey().count_bursts(host);
    }

    /// The next real host of a pool that is not in use.
    fn next_spare(&mut self, pool: usize) -> Option<HostId> {
        let (suiting, searched) = (&self.stock.pools[pool].hosts, &mut self.pools[pool].0);
        let rest = &self.stock.left[*searched..];
        let found = rest.iter().position(|it| suiting.contains(it) && !self.kept.contains(it));
        *searched += found.unwrap_or(rest.len());
        found.map(|at| rest[at])
    }

    /// Opens one more host for `demand`: a real one while there is any, and else a new one, for `reason`.
    /// Returns whether one was to be had.
    fn gain(&mut self, demand: &Demand, reason: impl Fn() -> String) -> Result<bool, Unanswered> {
        if let Some(id) = self.next_spare(demand.pool) {
            self.open(id, id);
            return Ok(true);
        }
        let model = demand.model.filter(|_| self.stock.pools[demand.pool].can_grow());
        let Some(model) = model else { return Ok(false) };
        if self.hosts() >= Unanswered::MAX_HOSTS {
            return Err(Unanswered::TooLarge);
        }
        self.first_miss.get_or_insert_with(reason);
        let id = self.cell.add_host(model.id);
        self.open(id, model.id);
        Ok(true)
    }

    /// Opens the hosts that would be needed even if replicas could be cut up, the smallest pool's first.
    fn cover_the_sums(&mut self) -> Result<(), Unanswered> {
        let (stock, mut replicas) = (self.stock, 0);
        let mut needs = BTreeMap::<usize, (&Demand, Resources)>::new();
        for demand in self.demands.iter().filter(|it| it.model.is_some() && !it.is_resident()) {
            let size = demand.size(&self.real, Unanswered::MAX_HOSTS);
            replicas += u64::from(size.replicas);
            needs.entry(demand.pool).or_insert((demand, <_>::default())).1 +=
                demand.reserved(&size);
        }
        if replicas > Unanswered::MAX_REPLICAS {
            return Err(Unanswered::TooLarge);
        }
        let mut needs = Vec::from_iter(needs.into_values());
        needs.sort_by_key(|(demand, _)| stock.pools[demand.pool].hosts.len());
        // A pool of all hosts has the services of the smaller ones too, as far as those have room.
        let mut before = Resources::default();
        for (demand, own) in needs {
            let (at, pool) = (demand.pool, &stock.pools[demand.pool]);
            let need = if pool.hosts.len() == stock.left.len() { before + own } else { own };
            while let Some((_, [wanted, _])) = scarcest(need, self.pools[at].2) {
                let name = self.real.job_name(demand.job.id);
                let reason = || format!("the hosts that suit {name} would need {wanted} in all");
                if !self.gain(demand, reason)? {
                    break;
                }
            }
            before += own - (need - self.pools[at].2);
        }
        Ok(())
    }

    /// Returns whether the placement stands. If not, the cell has grown too much on the way.
    fn place_all(
        &mut self,
        sizes: &[Size],
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<bool, Unanswered> {
        self.keep_in_place(sizes);
        let (before, mut rng) = ((self.hosts(), self.kept.len()), SmallRng::seed_from_u64(0));
        let mut order = Vec::from_iter(self.demands.iter().zip(sizes));
        order.retain(|it| !it.0.is_resident());
        order.sort_by_key(|(it, size)| {
            (self.stock.pools[it.pool].hosts.len(), Reverse((size.cpu, it.job.size().memory)))
        });
        let rollouts = hardest_rollouts(&order);
        for (position, (demand, size)) in order.iter().copied().chain(rollouts).enumerate() {
            let is_rollout = position >= order.len();
            if !is_wanted() {
                return Err(Unanswered::Abandoned);
            }
            let mut placed = Vec::new();
            while let Some(miss) = self.place((demand, size), is_rollout, &mut rng, &mut placed) {
                match self.make_room((demand, size), miss, before)? {
                    Next::Retry => {}
                    Next::Restart => return Ok(false),
                    Next::GiveUp => break,
                }
            }
            self.used.extend(placed.iter().map(|it| it.host));
            placed.into_iter().filter(|_| is_rollout).for_each(|it| self.unbook(it));
        }
        Ok(true)
    }

    /// Opens hosts for `missing` replicas. The placement began with so many `hosts`, of which `kept` were real.
    fn make_room(
        &mut self,
        (demand, size): (&Demand, &Size),
        (missing, reason): (u32, String),
        (hosts, kept): (u32, usize),
    ) -> Result<Next, Unanswered> {
        // Real hosts that were emptied in vain get their replicas back before any is added.
        let is_spent = self.next_spare(demand.pool).is_none();
        if is_spent && self.kept.len() > kept {
            return Ok(Next::Restart);
        }
        if self.has_an_empty_host_for(demand) || !self.gain(demand, || reason.clone())? {
            let shortage = Shortage::NoHost(demand.job.name().clone());
            let covers = 1.0 - missing as f32 / size.replicas as f32;
            self.stuck.entry(demand.job.id).or_insert(Bottleneck { shortage, covers, reason });
            return Ok(Next::GiveUp);
        }
        if hosts < SMALL {
            return Ok(Next::Restart);
        }
        for _ in 1..missing.div_ceil(per_host(demand, size)).max(hosts / STEP_DIVISOR) {
            if is_spent || self.next_spare(demand.pool).is_some() {
                self.gain(demand, || reason.clone())?;
            }
        }
        Ok(Next::Retry)
    }

    /// Whether a host that was added for the likes of `demand` has taken nothing but its residents.
    fn has_an_empty_host_for(&self, demand: &Demand) -> bool {
        let alike =
            self.added.iter().filter(|it| demand.model.is_some_and(|model| model.id == it.1));
        let is_resident = |job| self.residents.iter().any(|it| it.0.job.id == job);
        let mut hosts = alike.map(|it| self.cell.ledger().host(it.0));
        hosts.any(|host| host.tasks.values().all(|it| is_resident(it.job)))
    }

    /// Starts afresh, with the replicas that fit where they are at their new sizes. Residents come first,
    /// and then those with volumes.
    fn keep_in_place(&mut self, sizes: &[Size]) {
        self.cell.clear();
        self.fleet.supposed.fill(<_>::default());
        (self.stuck, self.used) = Default::default();
        let mut staying = Vec::new();
        for (demand, size) in self.demands.iter().zip(sizes) {
            self.cell.add_job(demand.job, demand.spec.clone(), size.cpu, size.replicas);
            let mut counts = BTreeMap::<HostId, u32>::new();
            let present = demand.present.iter().filter(|it| {
                let count = counts.entry(it.host).or_default();
                *count += 1;
                self.kept.contains(&it.host)
                    && self.stock.pools[demand.pool].hosts.contains(&it.host)
                    && (it.is_bound || demand.spec.spread.is_some() || *count <= size.on_one_host)
            });
            if demand.is_resident() {
                for it in Vec::from_iter(present) {
                    self.book(demand.job.id, it.task, it.host, size.cpu_for(it.cpu));
                }
                continue;
            }
            staying.extend(present.take(size.replicas as usize).map(|it| (demand, size, it)));
        }
        let hosts = self.kept.iter().map(|id| (*id, *id)).chain(self.added.iter().copied());
        Vec::from_iter(hosts).into_iter().for_each(|(id, model)| self.house_residents(id, model));
        staying.sort_by_key(|(.., it)| !it.is_bound);
        let mut grown = BTreeMap::<HostId, Vec<TaskRef>>::new();
        for (demand, size, replica) in staying {
            let (job, cpu) = (demand.job, size.cpu_for(replica.cpu));
            match self.book(job.id, replica.task, replica.host, cpu) {
                Some(task) if (cpu > replica.cpu || demand.times > 1.0) && !replica.is_bound => {
                    grown.entry(replica.host).or_default().push(task);
                }
                None if replica.is_bound => {
                    let reason = format!(
                        "a replica of {} would need {cpu}, which {}, the host of its volumes, cannot give",
                        self.real.job_name(job.id),
                        self.real.ledger.host(replica.host).name(),
                    );
                    let shortage = Shortage::Volumes(job.name().clone());
                    self.stuck.insert(job.id, Bottleneck { shortage, covers: 0.0, reason });
                }
                _ => {}
            }
        }
        for (id, mut tasks) in grown {
            while self.is_overfull(id)
                && let Some(task) = tasks.pop()
            {
                self.unbook(task);
            }
        }
    }

    fn is_overfull(&self, id: HostId) -> bool {
        let host = self.cell.ledger().host(id);
        self.survey().headroom(host) > host.free().cpu || self.survey().is_link_overfull(host)
    }

    /// Places as many of the service's missing replicas as fit, or of those that a rollout starts beside them.
    /// Says how many do not, and why.
    fn place(
        &mut self,
        (demand, size): (&Demand, &Size),
        is_rollout: bool,
        rng: &mut SmallRng,
        placed: &mut Vec<TaskRef>,
    ) -> Option<(u32, String)> {
        let job = self.cell.ledger().job(demand.job.id)?;
        let wanted = size.replicas + if is_rollout { surge(demand, size) } else { 0 };
        let mut count = Some(wanted - job.live.len() as u32).filter(|it| *it > 0)?;
        let mut held = BTreeMap::<HostId, u32>::new();
        job.live.values().for_each(|host| *held.entry(*host).or_default() += 1);
        let urgency = if is_rollout { Urgency::Owed } else { Urgency::New };
        let search = Query { job, count, urgency, avoid: &[] };
        let (hosts, no_room) = choose_hosts(&self.survey(), rng, search);
        for (host, _) in hosts {
            let held = held.entry(host).or_default();
            *held += 1;
            // A service that spreads over zones may crowd a small one, whatever the size of the cell.
            if (*held <= size.on_one_host || is_rollout || demand.spec.spread.is_some())
                && let Some(task) = self.book(demand.job.id, None, host, size.cpu)
            {
                placed.push(task);
                count -= 1;
            }
        }
        let replicas = counted(Some(count).filter(|it| *it > 0)?, "replica");
        let name = self.real.job_name(demand.job.id);
        let (needs, cause) = (Resources { cpu: size.cpu, ..demand.job.size() }, obstacles(no_room));
        let when = if is_rollout { " during a deploy" } else { "" };
        Some((count, format!("{name} would have no room for {replicas} of {needs}{when}: {cause}")))
    }
}

fn obstacles(no_room: Option<NoRoom>) -> String {
    let Some(NoRoom { exclusions, .. }) = no_room else {
        return "the only hosts with room have its other replicas".into();
    };
    let each = exclusions.iter().map(|it| format!("{} {}", counted(it.hosts, "host"), it.obstacle));
    Vec::from_iter(each).join(", ")
}

/// The replicas that its rollout starts beside the old ones. One with a fixed port takes turns if it must.
fn surge(demand: &Demand, size: &Size) -> u32 {
    let in_turn =
        demand.spec.stops_first() || fixed_ports(&demand.spec.template.ports).next().is_some();
    if in_turn { 0 } else { size.replicas.div_ceil(SURGE_DIVISOR as u32) }
}

/// For each pool, the services whose rollouts take the most CPU or memory: in all, and for one replica.
fn hardest_rollouts<'s, 'a>(all: &[(&'s Demand<'a>, &'s Size)]) -> Vec<(&'s Demand<'a>, &'s Size)> {
    let mut hardest = BTreeMap::new();
    for (position, (demand, size)) in all.iter().enumerate().filter(|(_, it)| surge(it.0, it.1) > 0)
    {
        let (cpu, memory) = (u64::from(size.cpu.0), demand.job.size().memory.0);
        let count = u64::from(surge(demand, size));
        for (measure, amount) in
            [cpu, memory, cpu * count, memory.saturating_mul(count)].into_iter().enumerate()
        {
            let most = hardest.entry((demand.pool, measure)).or_insert((amount, position));
            *most = (amount, position).max(*most);
        }
    }
    BTreeSet::from_iter(hardest.into_values().map(|it| it.1))
        .into_iter()
        .map(|it| all[it])
        .collect()
}

/// The most replicas that an empty host takes.
fn per_host(demand: &Demand, size: &Size) -> u32 {
    let capacity = demand.model.map(|it| it.hello.capacity).unwrap_or_default();
    let by_memory = capacity.memory.0.checked_div(demand.job.size().memory.0).unwrap_or(u64::MAX);
    let by_cpu = capacity.cpu.0.checked_div(size.cpu.0).unwrap_or(u32::MAX);
    let by_port = fixed_ports(&demand.spec.template.ports).next().map_or(u32::MAX, |_| 1);
    by_memory.min(by_cpu.min(by_port).min(size.on_one_host).into()).max(1) as u32
}
