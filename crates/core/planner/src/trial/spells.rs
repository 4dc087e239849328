//! Whether a caller's misses come and go with a program's traffic. It is a pure function of counts.
//!
//! Routers use the program in even spells, and do without it in odd ones. Each spell is counted in a few
//! slices, and every slice with the program must be worse than every slice without it. A fault of the
//! caller's own would have to begin and end in step with seven spells of random length.

use tailbound_model::Quantile;
use tailbound_wire::Totals;

use super::compare::{COLD_REQUESTS, Case, judge};

/// The spell after which the program is convicted.
const LAST_SPELL: u8 = 7;
/// The first spell is one slice, and lasts until it has this many misses. It sets the size of the others.
const TELLING_MISSES: u64 = 8;
/// A slice has enough requests to set the two sides this many standard deviations apart, twice over.
const DEVIATIONS: f64 = 3.0;

/// What the spells so far have shown.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Showing {
    /// The present spell needs more requests.
    Counting,
    /// It has had enough, and the next may begin.
    SpellOver,
    /// The trouble follows the program. These are the caller's requests with it, and without it.
    Follows([Totals; 2]),
    /// It did not come back with the program.
    Gone,
    /// It comes and goes in no clear pattern.
    Unclear,
    /// It goes on without the program.
    Independent,
    /// The traffic cannot be moved, or something else has changed too.
    Untested,
    /// The spells were cut short, or their requests did not come. That says nothing of the program.
    Interrupted,
}

/// A caller's requests in the spells of one inquiry.
#[derive(Clone, Debug)]
pub(crate) struct Spells {
    quantile: Quantile,
    baseline: Totals,
    /// A slow host makes callers late as a slow program does, so lateness counts only on several hosts.
    pub(crate) counts_lateness: bool,
    /// Each with the number of its spell.
    slices: Vec<(u8, Totals)>,
}

fn as_counted(it: Totals) -> Totals {
    it
}

fn failures(it: Totals) -> Totals {
    Totals { missed: it.failed, ..it }
}

impl Spells {
    pub(crate) fn new(quantile: Quantile, baseline: Totals, counts_lateness: bool) -> Self {
        Self { quantile, baseline, counts_lateness, slices: Vec::new() }
    }

    /// Takes `slice` as the next of spell `number` if it is large enough. That spell is to have `length` of them.
    pub(crate) fn offer(
        &mut self,
        (number, length): (u8, usize),
        slice: Totals,
    ) -> Option<Showing> {
        if number == 0 {
            match judge(&slice, &self.baseline, self.quantile) {
                Case::Proved => return Some(Showing::Gone),
                Case::Likely | Case::Worse if slice.missed >= TELLING_MISSES => {}
                _ => return None,
            }
        } else if slice.requests < self.slice_size() {
            return None;
        }
        // Runs mean nothing across slices.
        self.slices.push((number, Totals { clean: 0, clean_seconds: 0, ..slice }));
        let had = self.slices.iter().filter(|(it, _)| *it == number).count();
        Some(match number {
            0 => Showing::SpellOver,
            _ if had < length => Showing::Counting,
            _ => self.judge_after(number),
        })
    }

    /// What is left to say if `slice` of spell `number` has stayed too small.
    pub(crate) fn give_up(&self, number: u8, slice: Totals) -> Showing {
        let is_well = slice.requests >= COLD_REQUESTS
            && judge(&slice, &self.baseline, self.quantile) <= Case::Open;
        if number == 0 && is_well { Showing::Gone } else { Showing::Interrupted }
    }

    /// The square root of a count has about the same variance whatever its mean.
    fn slice_size(&self) -> u64 {
        let with = self.slices.first().map_or(1.0, |(_, it)| it.missed_share());
        let gap = with.sqrt() - self.baseline.missed_share().sqrt();
        (DEVIATIONS / gap).powi(2).ceil() as u64
    }

    fn judge_after(&self, number: u8) -> Showing {
        let views = [failures as fn(_) -> _, as_counted];
        let views = views.into_iter().take(1 + usize::from(self.counts_lateness));
        let side = |parity| self.slices.iter().filter(move |(it, _)| it % 2 == parity);
        let pooled = |parity| side(parity).fold(Totals::default(), |all, (_, it)| all.then(*it));
        let [with, without] = [0, 1].map(pooled);
        let mut apart = views.filter(|view| {
            let shares = |parity| side(parity).map(move |(_, it)| view(*it).missed_share());
            shares(0).fold(1.0, f64::min) > shares(1).fold(0.0, f64::max)
        });
        let added = |it: Totals| it.missed_share() - self.baseline.missed_share();
        let needed = if number < LAST_SPELL { Case::Suspected } else { Case::Worse };
        match apart.any(|view| judge(&view(with), &view(without), self.quantile) >= needed) {
            true if number < LAST_SPELL => Showing::SpellOver,
            true => Showing::Follows([with, without]),
            false if 2.0 * added(without) >= added(with) => Showing::Independent,
            false => Showing::Unclear,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// Whether a program is convicted, if a caller of 100 requests a second fails `usual` of them, and
    /// `more` in each second. That is told whether the program serves. Two seconds pass between spells.
    fn convicts(seed: u64, usual: f64, mut more: impl FnMut(&mut SmallRng, bool) -> f64) -> bool {
        let random = &mut SmallRng::seed_from_u64(seed);
        let failed = (3000.0 * usual) as u64;
        let baseline = Totals { requests: 3000, failed, missed: failed, ..Totals::default() };
        let mut spells = Spells::new(Quantile::P99, baseline, true);
        for number in 0.. {
            let (length, mut slice) = (random.random_range(2..=3), Totals::default());
            for second in 0.. {
                let share = (usual + more(random, number % 2 == 0)).min(1.0);
                let failed = (0..100).filter(|_| random.random_bool(share)).count() as u64;
                if second < 2 {
                    continue;
                }
                slice = slice.then(Totals::of_second(100, failed, 0, Quantile::P99));
                match spells.offer((number, length), slice) {
                    None if slice.requests < 3000 => {}
                    Some(Showing::Counting) => slice = Totals::default(),
                    Some(Showing::SpellOver) => break,
                    end => return matches!(end, Some(Showing::Follows(_))),
                }
            }
        }
        unreachable!()
    }

    #[test]
    fn trouble_that_follows_the_program_convicts_it_even_beside_steady_failures() {
        for (usual, more) in [(0.0, 1.0), (0.0, 0.1), (0.0, 0.02), (0.05, 0.1), (0.3, 0.5)] {
            let with = |_: &mut SmallRng, serves| if serves { more } else { 0.0 };
            let convicted = (0..100).filter(|seed| convicts(*seed, usual, with)).count();
            assert!(convicted >= 90, "{usual}, {more}: {convicted}");
        }
    }

    #[test]
    fn a_fault_that_comes_and_goes_by_itself_convicts_nothing() {
        for (seed, flips) in (0..400).flat_map(|seed| [0.0, 0.1, 0.2, 0.5].map(|it| (seed, it))) {
            let mut is_on = true;
            let fitful = |random: &mut SmallRng, _| {
                is_on ^= random.random_bool(flips);
                if is_on { [0.05, 0.3, 1.0][seed as usize % 3] } else { 0.0 }
            };
            assert!(!convicts(seed, 0.0, fitful), "{seed}, {flips}");
        }
    }
}
