//! Bounds extra attempts to a share of the requests.

/// A token bucket that requests fill, in thousandths of an attempt. It starts full.
#[derive(Clone, Debug)]
pub(crate) struct Budget {
    balance: u32,
    earned: u32,
    limit: u32,
}

impl Budget {
    /// Allows `per_thousand` attempts for a thousand requests, and saves up `burst` of them.
    pub const fn new(per_thousand: u32, burst: u32) -> Self {
        Self { balance: burst * 1000, earned: per_thousand, limit: burst * 1000 }
    }

    pub fn set_burst(&mut self, burst: u32) {
        self.limit = burst * 1000;
    }

    pub fn earn(&mut self) {
        self.balance = (self.balance + self.earned).min(self.limit);
    }

    pub fn allows(&self) -> bool {
        self.balance >= 1000
    }

    pub fn spend(&mut self) {
        self.balance = self.balance.saturating_sub(1000);
    }
}
