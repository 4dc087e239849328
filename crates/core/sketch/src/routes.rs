//! Requests by route, in a bounded number of routes.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Summary;

/// The most routes that a table keeps apart.
pub const MAX_ROUTES: usize = 64;
/// The name of the rest, and of requests whose route could not be read.
pub const OTHER_ROUTES: &str = "(other)";
/// A place in a path that has more values than this holds names or keys.
const MAX_SIBLINGS: usize = 32;
/// Among those, a value with one part in this many of the requests or the misses stays apart.
const HEAVY: u64 = 20;
/// Fewer than this may be chance.
const SEVERAL: u64 = 3;

/// One route's requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouteRequests {
    /// Their durations and outcomes.
    pub summary: Summary,
    /// How many came each second, once that is known. Rates add up over tasks of different ages.
    pub rate: f64,
}

/// Requests by the name of their route. The names are users' text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Routes(pub BTreeMap<String, RouteRequests>);

/// Requests and misses.
#[derive(Clone, Copy, Default)]
struct Weight([u64; 2]);

impl Weight {
    fn plus(self, route: &RouteRequests) -> Self {
        let [requests, misses] = self.0;
        Self([
            requests.saturating_add(route.summary.count()),
            misses.saturating_add(route.summary.missed()),
        ])
    }

    fn is_heavy(self, all: Self) -> bool {
        self.0.into_iter().zip(all.0).any(|(own, all)| own >= SEVERAL.max(all / HEAVY))
    }

    fn share(self, all: Self) -> f64 {
        self.0.into_iter().zip(all.0).map(|(own, all)| own as f64 / all.max(1) as f64).sum()
    }
}

/// The routes that have missed most in about the last minute. A quiet route misses too seldom to stand
/// out in any one second.
#[derive(Clone, Debug, Default)]
pub struct Suspects {
    misses: BTreeMap<String, f64>,
    all: f64,
}

impl Suspects {
    /// Adds one second's requests.
    pub fn add(&mut self, second: &Routes) {
        self.misses.values_mut().chain([&mut self.all]).for_each(|it| *it *= 59.0 / 60.0);
        for (name, route) in second.0.iter().filter(|(_, it)| it.summary.missed() > 0) {
            *self.misses.entry(name.clone()).or_default() += route.summary.missed() as f64;
            self.all += route.summary.missed() as f64;
        }
        if self.misses.len() > MAX_SIBLINGS {
            let mut ranked = Vec::from_iter(std::mem::take(&mut self.misses));
            ranked.sort_by(|a, b| b.1.total_cmp(&a.1));
            self.misses.extend(ranked.into_iter().take(MAX_SIBLINGS));
        }
    }

    fn has(&self, name: &str) -> bool {
        self.misses.get(name).is_some_and(|own| own * HEAVY as f64 >= self.all)
    }
}

/// What comes before, at and after the segment that follows slash number `depth`.
fn split(name: &str, depth: usize) -> Option<[&str; 3]> {
    let (parent, rest) = name.split_at(name.match_indices('/').nth(depth)?.0 + 1);
    let (segment, rest) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    Some([parent, segment, rest])
}

impl Routes {
    /// How far back hosts keep them.
    pub const KEPT: Duration = Duration::from_secs(15 * 60);

    /// Adds requests to one route. Follow it with [`Routes::bound`].
    pub fn add(&mut self, name: &str, more: &RouteRequests) {
        match self.0.get_mut(name) {
            Some(route) => {
                route.summary.merge(&more.summary);
                route.rate += more.rate;
            }
            None => drop(self.0.insert(name.to_owned(), more.clone())),
        }
    }

    /// Likewise for all of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, more)| self.add(name, more));
    }

    /// Puts `*` for segments that have many values, and then leaves the routes that matter most.
    /// Every request still counts once.
    pub fn bound(&mut self) {
        self.bound_sparing(&Suspects::default());
    }

    /// The same for a part of a longer period, in which `suspects` may matter.
    pub fn bound_sparing(&mut self, suspects: &Suspects) {
        let mut depth = 0;
        while self.generalise(depth, suspects) {
            depth += 1;
        }
        if self.0.len() > MAX_ROUTES {
            let all = self.0.values().fold(Weight::default(), Weight::plus);
            let shares = self
                .0
                .iter()
                .map(|(name, it)| (Weight::default().plus(it).share(all), name.clone()));
            let mut shares = Vec::from_iter(shares);
            shares.sort_by(|a, b| b.0.total_cmp(&a.0));
            shares[MAX_ROUTES - 1..].iter().for_each(|(_, name)| self.rename(name, OTHER_ROUTES));
        }
    }

    /// Returns whether any path is this deep.
    fn generalise(&mut self, depth: usize, suspects: &Suspects) -> bool {
        let mut families = BTreeMap::<_, (Weight, BTreeMap<_, Weight>)>::new();
        for (name, route) in &self.0 {
            let Some([parent, segment, _]) = split(name, depth) else { continue };
            let (all, siblings) = families.entry(parent).or_default();
            let own = siblings.entry(segment).or_default();
            (*all, *own) = (all.plus(route), own.plus(route));
        }
        let renamed = self.0.keys().filter_map(|name| {
            let [parent, segment, rest] = split(name, depth)?;
            let (all, siblings) = &families[parent];
            let is_key = siblings.len() > MAX_SIBLINGS || siblings.contains_key("*");
            (is_key && !siblings[segment].is_heavy(*all) && !suspects.has(name))
                .then(|| (name.clone(), format!("{parent}*{rest}")))
        });
        let (renamed, is_any) = (Vec::from_iter(renamed), !families.is_empty());
        renamed.iter().for_each(|(from, to)| self.rename(from, to));
        is_any
    }

    fn rename(&mut self, from: &str, to: &str) {
        if let Some(route) = self.0.remove(from) {
            self.add(to, &route);
        }
    }
}
