//! How long random arrivals wait for one of several servers.
//!
//! Waits are taken to be exponential, with Sakasegawa's approximation for the chance of one. It is
//! exact for one server, and allows a fraction of one.

/// The factor on waits when every request takes the same time. It is 1 when they vary as much as
/// their mean.
pub(super) const EVEN_REQUESTS: f32 = 0.5;

#[derive(Clone, Copy, Debug)]
pub(super) struct Queue {
    pub(super) servers: f32,
    /// The seconds for which a request holds a server.
    pub(super) service: f32,
    /// See [`EVEN_REQUESTS`].
    pub(super) variety: f32,
}

impl Queue {
    /// The queue of even requests that takes `mean` seconds in all at `rate`.
    pub(super) fn fitted(servers: f32, rate: f32, mean: f32) -> Self {
        let with = |service| Self { servers, service, variety: EVEN_REQUESTS };
        with(largest(mean, |service| service + with(service).mean_wait(rate) <= mean))
    }

    /// The rate at which it never empties.
    pub(super) fn limit(self) -> f32 {
        self.servers / self.service
    }

    /// The chance of a wait, and the mean of those that there are.
    fn waits(self, rate: f32) -> (f32, f32) {
        let chance = (rate / self.limit()).powf((2.0 * (self.servers + 1.0)).sqrt() - 1.0);
        (chance, self.variety / (self.limit() - rate).max(0.0))
    }

    fn mean_wait(self, rate: f32) -> f32 {
        let (chance, wait) = self.waits(rate);
        chance * wait
    }

    /// The wait that only the share `rarity` of requests exceed.
    pub(super) fn wait(self, rate: f32, rarity: f32) -> f32 {
        let (chance, wait) = self.waits(rate);
        if chance > rarity { wait * (chance / rarity).ln() } else { 0.0 }
    }
}

/// The largest value up to `most` that `fits`, given that all smaller ones do.
pub(super) fn largest(most: f32, fits: impl Fn(f32) -> bool) -> f32 {
    if fits(most) {
        return most;
    }
    let (mut good, mut bad) = (0.0, most);
    while bad - good > 0.002 * bad && bad > most * 1e-9 {
        let middle = f32::midpoint(good, bad);
        if fits(middle) { good = middle } else { bad = middle }
    }
    good
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_close_to_erlangs() {
        // Servers, load, and the exact wait at p99 in service times.
        for (servers, load, exact) in [(1.0, 0.5, 7.82), (2.0, 1.6, 10.66), (8.0, 6.4, 2.39)] {
            let wait = Queue { servers, service: 1.0, variety: 1.0 }.wait(load, 0.01);
            assert!((wait / exact - 1.0).abs() < 0.03, "{wait} for {servers}");
        }
        assert!(Queue { servers: 2.0, service: 1.0, variety: 1.0 }.wait(2.5, 0.01).is_infinite());
    }

    #[test]
    fn a_fitted_queue_takes_the_wait_out_of_the_mean() {
        assert!((Queue::fitted(1.0, 0.5, 1.5).service - 1.0).abs() < 0.01);
    }
}
