//! Shares out a proxy's places, so that no job or client can take another's.
//!
//! Each job has a floor of places that are its own. The rest is a pool, and whoever borrows from it must
//! leave a part of what it holds free. So one busy job gets nearly everything, and there is still room
//! for the next. journal/proxy-admission.md gives the reasons.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::Hash,
    net::{IpAddr, Ipv6Addr},
};

/// The floors of guaranteed jobs are together this part of all places.
const GUARANTEED_PART: usize = 8;
/// Likewise for the other jobs.
const OTHERS_PART: usize = 16;
/// A job may borrow this many places for each that stays free.
const JOB_GREED: usize = 15;
/// Likewise for a client, whose places in the job that it asks for count twice. One address may be a load
/// balancer's, so it too gets nearly everything, and still finds room in a second job.
const CLIENT_GREED: usize = 14;
/// Or else one client could put a job over its share, and so shut out that job's other clients.
const _: () = assert!(CLIENT_GREED < JOB_GREED);
/// How many other clients' stalled requests a newcomer looks at.
const MAX_CONSIDERED: usize = 64;

/// Who has sent a request: an IPv4 address, or the 64 bits that one IPv6 subscriber cannot choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientKey(pub IpAddr);

impl From<IpAddr> for ClientKey {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
            whole => whole,
        })
    }
}

/// Who wants a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// Any number that tells its job from the others.
    pub job: u64,
    /// Whether that job has a part of the reserve.
    pub is_guaranteed: bool,
    /// Absent where callers cannot be told apart.
    pub client: Option<ClientKey>,
}

/// How many jobs there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Jobs {
    /// Those that have a part of the reserve.
    pub guaranteed: usize,
    /// The rest.
    pub others: usize,
}

/// Why a request has no place. No replica has seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its numbers are")]
pub enum Refusal {
    #[error("this proxy has all of its {total} places in use")]
    Full { total: usize },
    #[error("this job already has {held} of this proxy's {total} places, which is its share")]
    JobShare { held: usize, total: usize },
    #[error("this client already has {held} of this proxy's {total} places, which is its share")]
    ClientShare { held: usize, total: usize },
}

/// One place. Each is given to [`Shares::release`] once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    claim: Claim,
    number: u64,
    is_borrowed: bool,
}

impl Place {
    fn key(self) -> (u64, Option<ClientKey>, u64) {
        (self.claim.job, self.claim.client, self.number)
    }
}

/// Keeps no entry for a count of zero, so strangers leave nothing behind.
#[derive(Debug)]
struct Tally<K>(HashMap<K, usize>);

impl<K: Eq + Hash> Tally<K> {
    fn of(&self, key: K) -> usize {
        self.0.get(&key).copied().unwrap_or_default()
    }

    fn add(&mut self, key: K, step: isize) {
        let count = self.0.get(&key).map_or(0, |it| *it).strict_add_signed(step);
        let _before = if count == 0 { self.0.remove(&key) } else { self.0.insert(key, count) };
    }
}

/// A number of like places. `T` is whatever ends the request that has one.
#[derive(Debug)]
pub struct Shares<T> {
    total: usize,
    jobs: Jobs,
    held: usize,
    /// By guaranteed jobs, and by the others.
    borrowed: (usize, usize),
    /// By job, and by whether they are borrowed.
    of_job: Tally<(u64, bool)>,
    of_client_in_job: Tally<(u64, ClientKey)>,
    borrowed_by_client: Tally<ClientKey>,
    stalled: BTreeMap<(u64, Option<ClientKey>, u64), (Place, T)>,
    /// Those that have made way, and whose holders have yet to release them.
    taken_back: HashSet<u64>,
    last_number: u64,
}

impl<T> Shares<T> {
    /// So many, all free.
    pub fn new(total: usize) -> Self {
        Self {
            total,
            jobs: Jobs::default(),
            held: 0,
            borrowed: (0, 0),
            of_job: Tally(HashMap::new()),
            of_client_in_job: Tally(HashMap::new()),
            borrowed_by_client: Tally(HashMap::new()),
            stalled: BTreeMap::new(),
            taken_back: HashSet::new(),
            last_number: 0,
        }
    }

    /// Sizes the floors. Places that are held stay so.
    pub fn set_jobs(&mut self, jobs: Jobs) {
        self.jobs = jobs;
    }

    /// How many are held.
    pub fn held(&self) -> usize {
        self.held
    }

    /// What each such job can count on, whatever the others do.
    pub fn floor(&self, is_guaranteed: bool) -> usize {
        let (part, jobs) = match is_guaranteed {
            true => (GUARANTEED_PART, self.jobs.guaranteed),
            false => (OTHERS_PART, self.jobs.others),
        };
        (self.total / part).checked_div(jobs).unwrap_or_default()
    }

    /// Gives a place. If that was a stalled request's, it also returns what ends that request.
    pub fn admit(&mut self, claim: Claim) -> Result<(Place, Option<T>), Refusal> {
        let (is_borrowed, ender) = match self.judge(claim) {
            Ok(is_borrowed) => (is_borrowed, None),
            Err(refusal) => {
                let (old, ender) = self.take_stalled(claim).ok_or(refusal)?;
                self.count(old, -1);
                self.taken_back.insert(old.number);
                (old.is_borrowed, Some(ender))
            }
        };
        self.last_number += 1;
        let place = Place { claim, number: self.last_number, is_borrowed };
        self.count(place, 1);
        Ok((place, ender))
    }

    /// Its request is over.
    pub fn release(&mut self, place: Place) {
        self.stalled.remove(&place.key());
        if self.taken_back.is_empty() || !self.taken_back.remove(&place.number) {
            self.count(place, -1);
        }
    }

    /// With an `ender`, says that its client keeps the request waiting, so that it may make way.
    pub fn set_stalled(&mut self, place: Place, ender: Option<T>) {
        match ender.filter(|_| !self.taken_back.contains(&place.number)) {
            Some(ender) => self.stalled.insert(place.key(), (place, ender)),
            None => self.stalled.remove(&place.key()),
        };
    }

    /// Whether the place would be borrowed.
    fn judge(&self, Claim { job, is_guaranteed, client }: Claim) -> Result<bool, Refusal> {
        let Self { total, jobs, borrowed, .. } = *self;
        if self.held >= total {
            return Err(Refusal::Full { total });
        }
        let pool = total - self.floor(true) * jobs.guaranteed - self.floor(false) * jobs.others;
        let free = pool.saturating_sub(borrowed.0 + borrowed.1);
        // The guaranteed jobs together have a reserve in the pool too, since each floor may be small.
        let reserve =
            if is_guaranteed || jobs.guaranteed == 0 { 0 } else { pool / GUARANTEED_PART };
        let lendable = free.saturating_sub(reserve.saturating_sub(borrowed.0));
        let (own, lent) = (self.of_job.of((job, false)), self.of_job.of((job, true)));
        let own_room = self.floor(is_guaranteed).saturating_sub(own);
        let room = own_room + (JOB_GREED * lendable).saturating_sub(lent).div_ceil(JOB_GREED + 1);
        if room == 0 {
            return Err(Refusal::JobShare { held: own + lent, total });
        }
        let Some(client) = client else { return Ok(own_room == 0) };
        let in_job = self.of_client_in_job.of((job, client));
        let in_pool = if own_room == 0 { self.borrowed_by_client.of(client) } else { 0 };
        if in_job >= CLIENT_GREED * room
            || in_pool > 0 && in_pool + in_job >= CLIENT_GREED * lendable
        {
            return Err(Refusal::ClientShare { held: in_job.max(in_pool), total });
        }
        Ok(own_room == 0)
    }

    /// One of the same job: the client's own oldest, or one of a client that has more.
    fn take_stalled(&mut self, Claim { job, client, .. }: Claim) -> Option<(Place, T)> {
        let held = |it: Option<ClientKey>| it.map(|it| self.of_client_in_job.of((job, it)));
        let own = self.stalled.range((job, client, 0)..=(job, client, u64::MAX));
        let others = self.stalled.range((job, None, 0)..).take(MAX_CONSIDERED);
        let greedier = others.filter(|(key, _)| key.0 == job && held(key.1) > held(client));
        let key = *own.chain(greedier).next()?.0;
        self.stalled.remove(&key)
    }

    fn count(&mut self, Place { claim, is_borrowed, .. }: Place, step: isize) {
        self.held = self.held.strict_add_signed(step);
        self.of_job.add((claim.job, is_borrowed), step);
        claim.client.into_iter().for_each(|it| self.of_client_in_job.add((claim.job, it), step));
        if is_borrowed {
            let (guaranteed, others) = &mut self.borrowed;
            let class = if claim.is_guaranteed { guaranteed } else { others };
            *class = class.strict_add_signed(step);
            claim.client.into_iter().for_each(|it| self.borrowed_by_client.add(it, step));
        }
    }
}
