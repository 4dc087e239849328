//! One task's requests by route. They stay on its host until somebody asks.

mod names;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use names::{RouteId, RouteNames};
use tailbound_model::{Mono, Target, WINDOW};
use tailbound_sketch::{OTHER_ROUTES, Recorder, RouteRequests, Routes, Suspects};

/// The most routes that are counted apart in one tick, which bounds the work that random paths cause.
const MAX_COUNTED: usize = 256;
/// A name is kept until at least this many others have come.
const NAMES_KEPT: usize = 1024;
/// The seconds that one page of a book covers, while it is younger than the next, and afterwards.
const FINE_PAGE: u64 = 5;
const FINE_FOR: u64 = 65;
const COARSE_PAGE: u64 = 60;

/// Counts the latest second's requests.
#[derive(Debug, Default)]
pub struct RouteCounter {
    /// The newer names, and the older.
    names: [BTreeMap<RouteId, String>; 2],
    counted: BTreeMap<RouteId, Recorder>,
    given: Mono,
}

impl RouteCounter {
    /// Takes the names that were announced. Call it between taking requests and counting them.
    pub fn learn(&mut self, names: &RouteNames) {
        self.names[0].extend(names.take());
        if self.names[0].len() >= NAMES_KEPT {
            self.names[1] = std::mem::take(&mut self.names[0]);
            names.forget();
        }
    }

    pub(crate) fn recorder(&mut self, route: RouteId, targets: &[Target]) -> &mut Recorder {
        let has_room = self.counted.len() < MAX_COUNTED || self.counted.contains_key(&route);
        let route = if has_room { route } else { RouteId::default() };
        self.counted.entry(route).or_insert_with(|| Recorder::new(targets))
    }

    /// Gives what it has counted, each second, or sooner if it is filling up.
    pub(crate) fn take_due(&mut self, now: Mono, is_last: bool) -> Routes {
        let mut routes = Routes::default();
        if is_last || now.since(self.given) >= WINDOW || self.counted.len() >= MAX_COUNTED / 2 {
            self.given = now;
            for (id, recorder) in std::mem::take(&mut self.counted) {
                let name = self.names.iter().find_map(|names| names.get(&id));
                let requests = RouteRequests { summary: recorder.summary(), rate: 0.0 };
                routes.add(name.map_or(OTHER_ROUTES, String::as_str), &requests);
            }
        }
        routes
    }
}

/// The requests of the last [`Routes::KEPT`].
#[derive(Clone, Debug)]
pub struct RouteBook {
    began: Mono,
    /// When requests were last added.
    written: Mono,
    /// By the seconds from its beginning to their start.
    pages: BTreeMap<u64, Arc<Routes>>,
    suspects: Suspects,
}

impl RouteBook {
    /// For a task that is measured from `now` on.
    pub fn new(now: Mono) -> Self {
        Self { began: now, written: now, pages: BTreeMap::new(), suspects: Suspects::default() }
    }

    fn page_of(&self, second: u64) -> u64 {
        let fine = self.written.since(self.began).as_secs().saturating_sub(FINE_FOR);
        let length = if second < fine - fine % FINE_PAGE { COARSE_PAGE } else { FINE_PAGE };
        second - second % length
    }

    fn write(&mut self, second: u64, routes: &Routes) {
        let page = Arc::make_mut(self.pages.entry(self.page_of(second)).or_default());
        page.merge(routes);
        page.bound_sparing(&self.suspects);
    }

    /// Adds the requests of the second before `now`.
    pub fn add(&mut self, now: Mono, routes: &Routes) {
        self.written = now;
        self.suspects.add(routes);
        let second = (now - WINDOW / 2).since(self.began).as_secs();
        self.write(second, routes);
        for (start, page) in std::mem::take(&mut self.pages) {
            match self.page_of(start) {
                _ if start + COARSE_PAGE + Routes::KEPT.as_secs() <= second => {}
                same if same == start => drop(self.pages.insert(start, page)),
                _ => self.write(start, &page),
            }
        }
    }

    /// The requests of at least the last `period`, or of the task's whole life, and how long that is.
    pub fn read(&self, now: Mono, period: Duration) -> (Routes, Duration) {
        let first = self.page_of((now - period.min(Routes::KEPT)).since(self.began).as_secs());
        // The requests since the last were added are still being counted.
        let end = if now.since(self.written) < 2 * WINDOW { self.written } else { now };
        let length = end.since(self.began + Duration::from_secs(first)).max(WINDOW);
        let mut routes = Routes::default();
        self.pages.range(first..).for_each(|(_, page)| routes.merge(page));
        routes.bound();
        routes
            .0
            .values_mut()
            .for_each(|it| it.rate = it.summary.count() as f64 / length.as_secs_f64());
        (routes, length)
    }
}
