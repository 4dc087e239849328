//! Static priority with the two-window rule that Tailbound must also keep, and nothing more.

use super::{Controller, Limit, Second};

pub(super) struct Floor {
    share: f64,
    hold: u32,
    /// For each service, how many of its latest windows in a row were bad.
    streaks: Vec<u32>,
    held_for: u32,
}

impl Floor {
    pub fn new(share: f64, hold: u32) -> Self {
        Self { share, hold, streaks: Vec::new(), held_for: 0 }
    }
}

impl Controller for Floor {
    fn step(&mut self, second: &Second) -> Limit {
        self.streaks.resize(second.windows.len(), 0);
        self.held_for = self.held_for.saturating_sub(1);
        for (streak, windows) in self.streaks.iter_mut().zip(&second.windows) {
            for window in windows {
                *streak = if window.is_breach() { *streak + 1 } else { 0 };
            }
            if *streak >= 2 {
                self.held_for = self.hold;
            }
        }
        Limit { running: if self.held_for > 0 { self.share } else { 1.0 }, quota: None }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::second, *};

    #[test]
    fn two_bad_windows_halve_batch_work_for_two_seconds() {
        let mut floor = Floor::new(0.5, 2);
        let running = [20, 1, 20, 20, 1, 1].map(|millis| floor.step(&second(millis)).running);
        assert_eq!(running, [1.0, 1.0, 1.0, 0.5, 0.5, 1.0]);
    }
}
