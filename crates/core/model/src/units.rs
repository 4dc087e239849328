//! Amounts of CPU and memory. Arithmetic saturates, so no request can overflow a budget.

use std::{
    fmt,
    iter::Sum,
    ops::{Add, AddAssign, Mul, Sub, SubAssign},
};

use serde::{Deserialize, Serialize};

/// Thousandths of a core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Millicores(pub u32);

/// Bytes of memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Memory(pub u64);

/// CPU and memory together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    /// Processor time.
    pub cpu: Millicores,
    /// Memory.
    pub memory: Memory,
}

impl Millicores {
    /// The nearest amount to `cores`.
    pub fn from_cores(cores: f64) -> Self {
        Self((cores * 1000.0).round() as u32)
    }

    /// The amount in cores.
    pub fn cores(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

impl Memory {
    /// That many mebibytes.
    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }
}

impl Resources {
    /// Whether `self` is within `room` in both CPU and memory.
    pub fn fits(self, room: Resources) -> bool {
        self.cpu <= room.cpu && self.memory <= room.memory
    }

    /// The larger CPU and the larger memory of the two.
    pub fn at_least(self, other: Resources) -> Resources {
        Resources { cpu: self.cpu.max(other.cpu), memory: self.memory.max(other.memory) }
    }
}

impl Mul<u32> for Resources {
    type Output = Self;

    fn mul(self, count: u32) -> Self {
        let memory = Memory(self.memory.0.saturating_mul(count.into()));
        Self { cpu: Millicores(self.cpu.0.saturating_mul(count)), memory }
    }
}

macro_rules! arithmetic {
    ($name:ident, |$a:ident, $b:ident| $sum:expr, $difference:expr) => {
        impl Add for $name {
            type Output = Self;

            fn add(self, $b: Self) -> Self {
                let $a = self;
                $sum
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(self, $b: Self) -> Self {
                let $a = self;
                $difference
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl Sum for $name {
            fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
                amounts.fold(Self::default(), Add::add)
            }
        }
    };
}

arithmetic!(Millicores, |a, b| Self(a.0.saturating_add(b.0)), Self(a.0.saturating_sub(b.0)));
arithmetic!(Memory, |a, b| Self(a.0.saturating_add(b.0)), Self(a.0.saturating_sub(b.0)));
arithmetic!(
    Resources,
    |a, b| Self { cpu: a.cpu + b.cpu, memory: a.memory + b.memory },
    Self { cpu: a.cpu - b.cpu, memory: a.memory - b.memory }
);

impl fmt::Display for Millicores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.cores(), if self.0 == 1000 { "core" } else { "cores" })
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shift, unit) = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")]
            .into_iter()
            .find(|(shift, _)| self.0 >> shift > 0)
            .unwrap_or((0, "B"));
        let amount = self.0 as f64 / (1u64 << shift) as f64;
        write!(f, "{} {unit}", (amount * 100.0).round() / 100.0)
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} and {}", self.cpu, self.memory)
    }
}
