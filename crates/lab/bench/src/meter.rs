//! Hears from the batch tasks of one host, whoever started them, and times each kind alone.

use std::{
    collections::BTreeMap,
    mem::{self, MaybeUninit},
    net::UdpSocket,
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

use crate::{
    jobs::Job,
    machine::Machine,
    record::{Attempt, Reference},
};

/// Also in `programs/task.sh`.
const PORT: u16 = 7102;
/// The first is not timed, since it pays for starting and for fresh memory.
const REFERENCE_UNITS: u32 = 4;

#[derive(Default)]
struct Heard {
    attempt: Attempt,
    first_unit: f64,
}

/// A job's name, a task's index, and a number that the attempt drew.
type Key = (String, usize, String);

#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<BTreeMap<Key, Heard>>>);

impl Meter {
    pub fn start(machine: &Machine) -> Result<Self> {
        let socket = UdpSocket::bind((machine.address, PORT)).context("listening for tasks")?;
        let (meter, run) = (Self::default(), machine.run.clone());
        let theirs = meter.clone();
        thread::spawn(move || {
            let mut buffer = [0; 256];
            while let Ok(length) = socket.recv(&mut buffer) {
                theirs.hear(&String::from_utf8_lossy(&buffer[..length]), run.now());
            }
        });
        Ok(meter)
    }

    fn hear(&self, message: &str, now: f64) {
        let words: Vec<_> = message.split_whitespace().collect();
        let [job, index, number, result] = words[..] else { return };
        let Ok(index) = index.parse() else { return };
        let mut all = self.0.lock();
        let Heard { attempt, first_unit } =
            all.entry((job.into(), index, number.into())).or_default();
        if result == "start" {
            *attempt =
                Attempt { job: job.into(), index, start: now, last: now, ..Attempt::default() };
            return;
        }
        (attempt.units, attempt.last) = (attempt.units + 1, now);
        if attempt.units == 1 {
            *first_unit = now;
        }
        if !attempt.results.iter().any(|known| known == result) {
            attempt.results.push(result.into());
        }
    }

    pub fn take(&self) -> Vec<Attempt> {
        mem::take(&mut *self.0.lock()).into_values().map(|heard| heard.attempt).collect()
    }

    /// Runs one task of a kind, while the host has nothing else to do.
    pub fn reference(&self, machine: &Machine, kind: usize) -> Result<Reference> {
        let name = &machine.run.scenario.kinds[kind].name;
        let job = Job { name: name.clone(), at: 0.0, kind, tasks: 1, units: REFERENCE_UNITS };
        let (spec, cpu_before) = (machine.programs.batch(&machine.run, &job)?, children_cpu());
        let (mut command, _folder) = machine.programs.task(&spec, 0, machine.address)?;
        let status = command.status()?;
        ensure!(status.success(), "{name} failed when run alone ({status})");
        let is_whole = |heard: &Heard| heard.attempt.units == REFERENCE_UNITS;
        while !self.0.lock().values().any(is_whole) {
            machine.pause()?;
        }

        let (_, Heard { attempt, first_unit }) = self.0.lock().pop_first().expect("it was heard");
        let [result] = &attempt.results[..] else {
            bail!("{name} gave different results when run alone");
        };
        let seconds = (attempt.last - first_unit) / f64::from(REFERENCE_UNITS - 1);
        let cores = (children_cpu() - cpu_before) / (attempt.last - attempt.start);
        Ok(Reference { seconds, cpu_seconds: seconds * cores.min(1.0), result: result.clone() })
    }
}

/// The CPU seconds of the children that have been waited for.
fn children_cpu() -> f64 {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: the pointer is to a whole `rusage`, for which zeroes are valid too.
    let usage = unsafe {
        libc::getrusage(libc::RUSAGE_CHILDREN, usage.as_mut_ptr());
        usage.assume_init()
    };
    [usage.ru_utime, usage.ru_stime]
        .iter()
        .map(|it| it.tv_sec as f64 + it.tv_usec as f64 / 1e6)
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_is_another_attempt_and_every_distinct_result_is_kept() {
        let meter = Meter::default();
        let messages =
            ["j 0 1 start", "j 0 1 a", "noise", "j 0 2 start", "j 0 2 a", "j 0 2 b\n", "j 0 2 a"];
        (0..).zip(messages).for_each(|(at, message)| meter.hear(message, f64::from(at)));
        let seen: Vec<_> = meter
            .take()
            .into_iter()
            .map(|it| (it.start, it.last, it.units, it.results.concat()))
            .collect();
        assert_eq!(seen, [(0.0, 1.0, 1, "a".into()), (3.0, 6.0, 3, "ab".into())]);
    }
}
