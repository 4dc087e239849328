//! Bounded waits for tests. One that uses over a third of its limit says so on standard error, and
//! `scripts/test` lists those lines at the end of a run, so that a thin margin shows before it fails.

use std::time::{Duration, Instant};

/// The limit of [`eventually`] and [`eventually_blocking`].
const LIMIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

/// One wait, from now until it is dropped.
pub struct Patience<'a> {
    what: &'a str,
    limit: Duration,
    began: Instant,
}

impl<'a> Patience<'a> {
    /// Starts to wait for `what`.
    pub fn new(what: &'a str, limit: Duration) -> Self {
        Self { what, limit, began: Instant::now() }
    }

    /// Whether the limit has passed.
    pub fn is_spent(&self) -> bool {
        self.began.elapsed() >= self.limit
    }

    /// Repeats `check` until it gives something. Panics once the limit has passed.
    pub async fn poll<T>(self, pause: Duration, mut check: impl AsyncFnMut() -> Option<T>) -> T {
        loop {
            if let Some(found) = check().await {
                return found;
            }
            self.insist();
            tokio::time::sleep(pause).await;
        }
    }

    fn insist(&self) {
        assert!(!self.is_spent(), "gave up waiting for {}", self.what);
    }

    fn warning(&self, waited: Duration) -> Option<String> {
        let (seconds, limit) = (waited.as_secs_f64(), self.limit.as_secs_f64());
        (waited > self.limit / 3)
            .then(|| format!("thin margin: waited {seconds:.1} s of {limit} s for {}", self.what))
    }
}

impl Drop for Patience<'_> {
    fn drop(&mut self) {
        // A wait that has run out is told as a failure.
        if let Some(warning) = self.warning(self.began.elapsed()).filter(|_| !self.is_spent()) {
            eprintln!("{warning}");
        }
    }
}

/// Repeats `check` until it gives something, for up to a minute.
pub async fn eventually_some<T>(what: &str, check: impl AsyncFnMut() -> Option<T>) -> T {
    Patience::new(what, LIMIT).poll(POLL, check).await
}

/// Waits for up to a minute until a condition holds.
pub async fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    eventually_some(what, async || holds().then_some(())).await;
}

/// The same, outside a runtime.
pub fn eventually_blocking(what: &str, mut holds: impl FnMut() -> bool) {
    let patience = Patience::new(what, LIMIT);
    while !holds() {
        patience.insist();
        std::thread::sleep(POLL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_of_over_a_third_of_its_limit_is_told() {
        let patience = Patience::new("a leader", Duration::from_secs(90));
        assert_eq!(patience.warning(Duration::from_secs(30)), None);
        let warning = patience.warning(Duration::from_secs(31)).unwrap();
        assert_eq!(warning, "thin margin: waited 31.0 s of 90 s for a leader");
    }

    #[tokio::test]
    #[should_panic = "gave up waiting for nothing"]
    async fn a_wait_ends_at_its_limit() {
        Patience::new("nothing", Duration::ZERO).poll(POLL, async || None::<()>).await;
    }
}
