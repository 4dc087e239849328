//! Sharing a bounded amount of memory between tasks, so that no task can take another's.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The bounds on one use of memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// What a task may hold however much the others do.
    pub assured_bytes: usize,
    /// The most that one task may hold.
    pub task_bytes: usize,
    /// Once all tasks together hold this, each gets only its assured share.
    pub total_bytes: usize,
}

/// A count of bytes held, by one task or by all.
pub(crate) type Held = Arc<AtomicUsize>;

/// Bytes that count against a task until this is dropped.
#[derive(Debug)]
pub(crate) struct Lease {
    limits: Limits,
    task: Held,
    total: Held,
    bytes: usize,
}

impl Lease {
    pub fn new(limits: Limits, task: &Held, total: &Held) -> Self {
        Self { limits, task: task.clone(), total: total.clone(), bytes: 0 }
    }

    /// Grows to at least `bytes`, if there is room. Only the receiver's thread grows leases.
    #[must_use]
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.bytes);
        let (task, total) = (self.task.load(Relaxed) + more, self.total.load(Relaxed) + more);
        let Limits { assured_bytes, task_bytes, total_bytes } = self.limits;
        if more > 0 && task > assured_bytes && (task > task_bytes || total > total_bytes) {
            return false;
        }
        self.task.fetch_add(more, Relaxed);
        self.total.fetch_add(more, Relaxed);
        self.bytes += more;
        true
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.task.fetch_sub(self.bytes, Relaxed);
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_tasks_leave_everyone_the_assured_share() {
        let limits = Limits { assured_bytes: 1, task_bytes: 6, total_bytes: 10 };
        let total = Held::default();
        let [mut a, mut b, mut c] = [(); 3].map(|()| Lease::new(limits, &Held::default(), &total));
        assert!(!a.grow_to(7) && a.grow_to(6));
        assert!(!b.grow_to(5) && b.grow_to(4));
        assert!(c.grow_to(1) && !c.grow_to(2));
        drop(a);
        assert!(c.grow_to(6));
    }
}
