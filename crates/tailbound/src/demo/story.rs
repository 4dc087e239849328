//! What the demo's measurements show, second by second.

use anstyle::Style;
use tailbound_client::api::Event;
use tailbound_sketch::Summary;

use super::cast::{BATCH_JOBS, BatchJob, SERVICE, TARGET};
use crate::terminal::{
    BAD, BOLD, GOOD, Text, WARN,
    words::{self, counted, grouped},
};

/// One good window may be luck.
const RECOVERY_WINDOWS: usize = 3;
/// The routine of starting a task, and the copy of each throttle that is logged for the service.
const DULL_EVENTS: [&str; 5] = ["protected", "submitted", "reserved", "rolled_out", "run_started"];

/// What was read from the batch jobs and the cluster at the end of a second.
pub struct Second {
    /// Each batch job's work since it started.
    pub totals: [u64; BATCH_JOBS.len()],
    pub throttled: bool,
    pub events: Vec<Event>,
}

/// Something worth telling.
pub struct Headline {
    pub label: Text,
    pub text: String,
}

/// One second of the demo.
#[derive(Default)]
pub struct Row {
    /// The client's view, which comes once the second's requests have all ended.
    pub latency: Summary,
    pub work: [u64; BATCH_JOBS.len()],
    pub throttled: bool,
    /// What happened before the second began, and what it showed.
    pub before: Vec<Headline>,
    pub after: Vec<Headline>,
}

impl Row {
    pub fn tail_ms(&self) -> f64 {
        tail_ms(&self.latency)
    }
}

#[derive(Default)]
pub struct Story {
    rows: Vec<Row>,
    judged: usize,
    totals: [u64; BATCH_JOBS.len()],
    arrivals: Vec<Headline>,
    /// The windows in a row within the target, since a breach that has not been recovered from.
    good_since_breach: Option<usize>,
    breaches: usize,
}

impl Story {
    pub fn arrive(&mut self, job: &BatchJob) {
        self.arrivals.push(headline(BOLD, "BATCH", format!("{} {}", job.name, job.description)));
    }

    pub fn record(&mut self, second: Second) {
        let work = std::array::from_fn(|job| second.totals[job].saturating_sub(self.totals[job]));
        self.totals = second.totals;
        let events =
            second.events.iter().filter(|event| !DULL_EVENTS.contains(&event.kind.as_str()));
        self.rows.push(Row {
            latency: Summary::default(),
            work,
            throttled: second.throttled,
            before: std::mem::take(&mut self.arrivals),
            after: events.map(event).collect(),
        });
    }

    /// How many seconds have the client's verdict.
    pub fn judged(&self) -> usize {
        self.judged
    }

    pub fn rows(&self) -> &[Row] {
        &self.rows[..self.judged]
    }

    /// Takes the client's windows, from the first second that has none yet.
    pub fn judge(&mut self, windows: Vec<Summary>) {
        for window in windows.into_iter().take(self.rows.len() - self.judged) {
            let verdict = self.verdict(&window);
            let row = &mut self.rows[self.judged];
            row.latency = window;
            row.after.splice(..0, verdict);
            self.judged += 1;
        }
    }

    fn verdict(&mut self, window: &Summary) -> Option<Headline> {
        let tail = words::millis(tail_ms(window));
        let before = self.good_since_breach;
        self.good_since_breach = match window.is_breach() {
            true => Some(0),
            false => before.map(|good| good + 1).filter(|good| *good < RECOVERY_WINDOWS),
        };
        match (before, self.good_since_breach) {
            (None, Some(_)) => {
                self.breaches += 1;
                let missed = window.tallies().iter().map(|tally| tally.missed).sum();
                let (missed, count) = (grouped(missed), grouped(window.count()));
                let text = format!("{missed} of {count} requests missed the target; p99 is {tail}");
                Some(headline(BAD, "BREACH", text))
            }
            (Some(_), None) => {
                let text = format!("p99 is {tail}, and has held for {RECOVERY_WINDOWS} s");
                Some(headline(GOOD, "RECOVERY", text))
            }
            _ => None,
        }
    }

    pub fn conclusion(&self) -> Vec<Text> {
        let rows = self.rows();
        let all: Summary = rows.iter().map(|row| &row.latency).collect();
        let good = rows.iter().filter(|row| !row.latency.is_breach()).count();
        let mut lines = vec![Text::styled(
            BOLD,
            format!(
                "{SERVICE} met its target in {good} of {}, over {} requests.",
                counted(rows.len(), "second"),
                grouped(all.count())
            ),
        )];
        let throttled = rows.iter().any(|row| row.throttled);
        lines.extend(match (self.breaches, throttled, self.good_since_breach) {
            (0, true, _) => Some("The throttle came before any breach.".into()),
            (0, false, _) => {
                Some("The batch jobs did it no harm here, so nothing was throttled.".into())
            }
            (_, _, Some(_)) => {
                Some(Text::styled(WARN, "It was in a breach at the end. Is the machine busy?"))
            }
            _ => None,
        });
        let last = &rows[rows.len() - rows.len().min(10)..];
        let rates = BATCH_JOBS.iter().enumerate().map(|(position, job)| {
            let done: u64 = last.iter().map(|row| row.work[position]).sum();
            format!("{} did {}", job.name, grouped(done / last.len().max(1) as u64))
        });
        let rates = rates.collect::<Vec<_>>().join(" and ");
        lines.push(format!("In the last {} s, {rates} units of work a second.", last.len()).into());
        lines
    }
}

pub fn tail_ms(window: &Summary) -> f64 {
    window.quantile(TARGET.quantile).unwrap_or_default().as_secs_f64() * 1e3
}

fn headline(style: Style, label: &str, text: String) -> Headline {
    Headline { label: Text::styled(style, label), text }
}

fn event(event: &Event) -> Headline {
    let reason = words::or_blank(event.reason.as_ref());
    let job = event.job.as_ref().filter(|job| !reason.starts_with(job.as_str()));
    let job = words::or_blank(job.map(|job| format!("{job}: ")));
    headline(WARN, &event.kind.to_uppercase().replace('_', " "), job + &reason)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_sketch::Recorder;

    use super::*;

    #[test]
    fn a_recovery_takes_three_good_seconds_in_a_row() {
        let mut story = Story::default();
        for millis in [1, 90, 1, 90, 1, 1, 1, 1] {
            story.record(Second { totals: [0; 2], throttled: false, events: Vec::new() });
            let mut recorder = Recorder::new(&[TARGET]);
            recorder.record(Duration::from_millis(millis), false);
            story.judge(vec![recorder.take()]);
        }
        let headlines: Vec<usize> = story.rows().iter().map(|row| row.after.len()).collect();
        assert_eq!(headlines, [0, 1, 0, 0, 0, 0, 1, 0]);
    }
}
