//! What is known about one guaranteed task.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::{Millicores, Mono, Quantile, Resource, TaskId, WINDOW};
use tailbound_sketch::Summary;
use tailbound_wire::{Resident, Tail, Totals, Work};

use crate::{
    CLOSE_WAIT, Guaranteed, Pace, Piece, ServiceReading, Unused, Use, Waits, budget, evidence,
    recurring::{self, Recurring},
    spikes::Spikes,
    steal::Steal,
    windows::{Grid, KEPT, Windows},
};

/// A task that falls silent keeps its last tail for this long.
const HISTORY: Duration = Duration::from_secs(20);
/// The windows behind a digest's `recent` tail.
const RECENT_WINDOWS: i64 = 5;
/// A task's first windows with traffic are a cold start, and not a spike that will come again.
const COLD_WINDOWS: i64 = 10;

/// Requests that have been heard of within this long may be followed by more of their window.
const STRAGGLER_WAIT: Duration = Duration::from_millis(2500);
/// A task that uses this many cores is serving someone.
const BUSY: f64 = 0.05;
/// Bytes a request. A sync writes at least a page, and a line in a log far less.
const SYNCING: f64 = 1e3;
/// A task waits for the disk once this many more of its windows have had that than not, up to twice
/// as many. One large read is not enough.
const SYNCING_WINDOWS: u8 = 2;
/// A wait for the link of this share of the target makes senders suspects, for this long.
const LINK_WAIT: (f64, Duration) = (0.1, Duration::from_secs(600));

#[derive(Debug)]
pub(crate) struct Service {
    pub spec: Guaranteed,
    pub windows: Windows,
    /// Averaged over about a second.
    pub used: Use,
    /// The requests that this tick brought.
    pub fresh: Vec<Piece>,
    /// The requests that ended lately, oldest first.
    ended: VecDeque<Piece>,
    /// If the fresh ones leave out a wait that this tick's sample of the queues found: the latency of a
    /// request that has it, as a share of the target.
    pub sampled_wait: Option<f64>,
    /// The samples of its queues, while it is timed by its spans.
    waits: VecDeque<(Mono, Waits)>,
    /// The latest windows' median request, to which a wait is added.
    median: Duration,
    heard: Option<Mono>,
    /// When requests were last seen to end without an error, however late, or else when watching began.
    answered: Option<Mono>,
    unmeasured: bool,
    /// The recent tail, as of the latest window.
    recent: f64,
    recurring: Option<Recurring>,
    work: Option<Work>,
    totals: Totals,
    /// The requests that have come since the totals were last raised, whatever their window.
    uncounted: Summary,
    served_windows: i64,
    /// The earliest window that has got spans since one last closed. After a restart, exporters send a backlog.
    oldest_news: Option<i64>,
    syncing_windows: u8,
    waited_for_link: Option<Mono>,
    pub steal: Steal,
    pub spikes: Spikes,
    /// The start of the latest launch that was asked to stop.
    pub stopped_launch: Option<Mono>,
}

impl Service {
    pub fn new(spec: Guaranteed) -> Self {
        Self {
            spec,
            windows: Windows::default(),
            used: Use::default(),
            fresh: Vec::new(),
            ended: VecDeque::new(),
            sampled_wait: None,
            waits: VecDeque::new(),
            median: Duration::ZERO,
            heard: None,
            answered: None,
            unmeasured: false,
            recent: 0.0,
            recurring: None,
            work: None,
            totals: Totals::default(),
            uncounted: Summary::default(),
            served_windows: 0,
            oldest_news: None,
            syncing_windows: 0,
            waited_for_link: None,
            steal: Steal::default(),
            spikes: Spikes::default(),
            stopped_launch: None,
        }
    }

    /// Takes note that it had requests under an earlier agent, so its cold start does not begin again.
    pub fn resume_serving(&mut self, now: Mono) {
        self.served_windows = now.since(self.spec.started).as_secs() as i64;
    }

    pub fn has_served(&self) -> bool {
        self.served_windows > 0
    }

    pub fn observe(
        &mut self,
        now: Mono,
        elapsed: Duration,
        grid: Grid,
        reading: ServiceReading,
        unused: Option<Unused>,
    ) {
        self.used.blend(reading.used, elapsed.as_secs_f64());
        self.windows.add_use(grid.window(now - elapsed / 2), reading.used, elapsed.as_secs_f64());
        let link = reading.waits.link.div_duration_f64(self.tightest()) >= LINK_WAIT.0;
        let earlier = self.waited_for_link.filter(|at| now.since(*at) < LINK_WAIT.1);
        self.waited_for_link = link.then_some(now).or(earlier);
        if let Some(unused) = unused.filter(|_| self.rate() > 0.0) {
            self.steal.observe(now, unused, self.tightest().saturating_sub(self.median));
        }
        let waits = if reading.sampled { reading.waits } else { Waits::default() };
        let waited = self.waited(waits);
        if waited > CLOSE_WAIT {
            self.windows.add_close_tick(grid.window(now));
        }
        if waited > 1.0 {
            self.windows.add_queued_tick(grid.window(now));
        }
        self.sampled_wait = (waits != Waits::default()).then_some(waited);
        self.waits.push_back((now, waits));
        while self.waits.pop_front_if(|(at, _)| now.since(*at) > HISTORY).is_some() {}
        for piece in &reading.pieces {
            let window = grid.window(piece.at);
            self.windows.add_spans(window, &piece.spans);
            self.oldest_news = Some(self.oldest_news.map_or(window, |it| it.min(window)));
            self.heard = Some(now);
            if !self.is_warming(piece.at) {
                self.uncounted.merge(&piece.spans);
            }
        }
        let answers = reading.ended.iter().any(|piece| piece.spans.errors() < piece.spans.count());
        // It may have answered while the agent was paused.
        self.answered = self.answered.filter(|_| !answers && elapsed <= WINDOW).or(Some(now));
        // Silence is no recovery, so the last requests stand.
        if let Some(newest) = reading.ended.iter().map(|piece| piece.at).max() {
            self.ended.extend(reading.ended);
            self.ended.retain(|piece| newest.since(piece.at) < WINDOW * RECENT_WINDOWS as u32);
        }
        (self.fresh, self.unmeasured) = (reading.pieces, reading.unmeasured);
    }

    /// Whether all of its requests have lately failed or hung, which is more than being slow.
    pub fn is_stuck(&self, now: Mono) -> bool {
        self.answered.is_some_and(|at| now.since(at) >= WINDOW * RECENT_WINDOWS as u32)
    }

    /// Updates the slower figures, once for each judged window.
    pub fn close_window(&mut self, now: Mono) {
        let (pooled, lately) =
            (self.windows.pooled(RECENT_WINDOWS), WINDOW * RECENT_WINDOWS as u32);
        self.median = pooled.quantile(Quantile::P50).unwrap_or_default();
        let overhead = self.typical_wait(now - lately, now);
        self.recent = (self.recent_tail() + overhead).max(self.recent_waits(now));
        self.recurring = recurring::find(&self.windows, &self.spec.targets, self.warm(now).into());
        if let Some((requests, used)) = self.windows.latest_use().filter(|it| it.0 > 0) {
            self.served_windows += 1;
            let change = if used.disk >= SYNCING * requests as f64 { 1 } else { -1 };
            self.syncing_windows =
                self.syncing_windows.saturating_add_signed(change).min(2 * SYNCING_WINDOWS);
        }
        let exporting = self.heard.is_some_and(|at| now.since(at) <= STRAGGLER_WAIT);
        self.work = self.windows.take_work(exporting || self.used.cpu >= BUSY);
        self.raise_totals();
        let oldest = self.oldest_news.take().unwrap_or(self.windows.latest());
        let late_by = (self.windows.latest() - oldest + 1 - RECENT_WINDOWS).clamp(0, KEPT);
        for back in (0..=late_by).rev() {
            self.spikes.add(now - WINDOW * back as u32, self.spike(now, back));
        }
    }

    fn raise_totals(&mut self) {
        let spans = std::mem::take(&mut self.uncounted);
        let Some(strictest) = self.spec.targets.iter().map(|it| it.quantile).max() else { return };
        let weighed = spans.tallies().iter().map(|it| {
            let weight = (1.0 - strictest.share()) / (1.0 - it.target.quantile.share());
            (it.missed as f64 * weight.min(1.0)) as u64
        });
        let missed = weighed.max().unwrap_or(0);
        let second = Totals::of_second(spans.count(), spans.errors(), missed, strictest);
        self.totals = self.totals.then(second);
    }

    /// The tail to remember of the few windows that end `back` before the latest.
    fn spike(&self, now: Mono, back: i64) -> f64 {
        let stretch = back..back + RECENT_WINDOWS;
        if self.served_windows < COLD_WINDOWS + stretch.end
            || self.is_warming(now - WINDOW * stretch.end as u32)
            || self.stopped_launch == Some(self.spec.started)
        {
            return 0.0;
        }
        let pooled =
            stretch.filter_map(|back| self.windows.get(back)).map(|it| &it.spans).collect();
        evidence::sure_tail(&pooled, &self.spec.targets)
    }

    /// Few requests give a noisy tail, which counts only as far as a longer stretch agrees.
    fn recent_tail(&self) -> f64 {
        let targets = &self.spec.targets;
        // Silence is no recovery, so the last requests stand until the task counts as idle.
        let pooled = self.windows.last_served(HISTORY.as_secs() as i64, RECENT_WINDOWS);
        let tail = evidence::tail(&pooled, targets);
        let rarest = targets.iter().map(|target| 1.0 - target.quantile.share()).fold(1.0, f64::min);
        if pooled.count() as f64 * rarest >= 10.0 {
            return tail;
        }
        let longer = self.windows.pooled(5 * RECENT_WINDOWS);
        let both_over = pooled.is_breach() && longer.is_breach();
        tail.min(evidence::tail(&longer, targets)).max(if both_over { 1.01 } else { 0.0 })
    }

    /// A tail that is over its target, with overdue requests at their whole durations.
    fn in_full(&self, tail: f64) -> f64 {
        if tail <= 1.0 {
            return tail;
        }
        let ended: Summary = self.ended.iter().map(|piece| &piece.spans).collect();
        tail.max(evidence::tail(&ended, &self.spec.targets))
    }

    /// The queues are sampled so seldom that their tail takes a while to show. It is forgotten
    /// sooner if they have plainly emptied.
    fn recent_waits(&self, now: Mono) -> f64 {
        let lately = self.waited(self.waits_between(now - HISTORY / 4, now));
        if lately > 0.4 { self.waited(self.waits_between(now - HISTORY, now)) } else { lately }
    }

    pub fn is_warming(&self, now: Mono) -> bool {
        now < self.spec.started + self.spec.warmup
    }

    /// The windows since its warm-up.
    fn warm(&self, now: Mono) -> u32 {
        now.since(self.spec.started + self.spec.warmup).as_secs() as u32
    }

    /// Requests a second, lately.
    pub fn rate(&self) -> f64 {
        let counts = (0..2).filter_map(|back| self.windows.get(back)).map(|w| w.spans.count());
        counts.max().unwrap_or(0) as f64
    }

    /// Whether its requests are seen to wait for `resource`.
    pub fn waits_for(&self, resource: Resource) -> bool {
        match resource {
            Resource::Disk => self.syncing_windows >= SYNCING_WINDOWS,
            Resource::Network => self.waited_for_link.is_some(),
            Resource::Cpu | Resource::Cache => false,
        }
    }

    /// The writeback that it can bear, if it waits for the disk.
    pub fn pace(&self) -> Option<Pace> {
        let busy = self.median.as_secs_f64() * self.rate();
        self.waits_for(Resource::Disk).then(|| Pace::beside(self.tightest(), self.recent, busy))
    }

    /// Such as "checkout's tail was at 340% of its target (p99 under 25 ms; 96 of 2400 requests
    /// missed it)".
    pub fn describe(&self, requests: &Summary) -> String {
        let targets: Vec<String> = self.spec.targets.iter().map(ToString::to_string).collect();
        let waits = self.waits.back().map(|(now, _)| self.waits_between(*now - 2 * WINDOW, *now));
        let waits = waits.unwrap_or_default();
        let tail =
            self.in_full(evidence::tail(requests, &self.spec.targets).max(self.waited(waits)));
        let mut text = format!(
            "{}'s tail was at {:.0}% of its target ({}; {} of {} requests missed it",
            self.spec.name,
            tail * 100.0,
            targets.join(" and "),
            evidence::missed(requests),
            requests.count()
        );
        if requests.errors() > 0 {
            text += &format!(", and {} failed", requests.errors());
        }
        for (wait, place) in [
            (waits.socket, "in its sockets"),
            (waits.run_queue, "for a CPU"),
            (waits.link, "for the link"),
        ] {
            if wait >= Duration::from_millis(1) {
                text +=
                    &format!("; outside their spans they waited {} ms {place}", wait.as_millis());
            }
        }
        text + ")"
    }

    pub fn resident(&self, task: TaskId, now: Mono) -> Resident {
        let worst = self.spikes.worst() as f32;
        let heard = self.heard.is_some_and(|at| now.since(at) <= HISTORY);
        let tail = if self.recent <= 1.0 && self.unmeasured {
            Tail::Unmeasured
        } else if heard || self.recent > 1.0 || worst > 1.0 {
            Tail::Measured { recent: self.in_full(self.recent) as f32, worst }
        } else {
            Tail::Idle
        };
        Resident {
            task,
            job: self.spec.job,
            warming: self.is_warming(now),
            cpu: Millicores::from_cores(self.used.cpu),
            requests: self.windows.get(0).map_or(0, |window| window.spans.count() as u32),
            work: self.work,

            budget: budget::judge(&self.windows, self.warm(now), self.recurring),
            tail,
            doubt: None,
            waits_for_disk: self.waits_for(Resource::Disk),
            totals: Some(self.totals),
        }
    }

    /// The samples of its queues, longest first.
    fn samples(&self, from: Mono, to: Mono) -> Vec<Waits> {
        let samples = self.waits.iter().rev().skip_while(|(at, _)| *at > to);
        let mut samples: Vec<Waits> =
            samples.take_while(|(at, _)| *at > from).map(|(_, waits)| *waits).collect();
        samples.sort_by_key(|waits| std::cmp::Reverse(waits.total()));
        samples
    }

    /// Each tick samples the queues once, so the longest sample is discounted as chance.
    fn waits_between(&self, from: Mono, to: Mono) -> Waits {
        let samples = self.samples(from, to);
        samples.get(1).or(samples.first()).copied().unwrap_or_default()
    }

    /// What waits add to a slow span, as a share of the tightest target. Each sample is the longest
    /// wait at its moment, so a request picked for being slow waits about half of a typical one.
    fn typical_wait(&self, from: Mono, to: Mono) -> f64 {
        let samples = self.samples(from, to);
        let typical = samples.get(samples.len() / 2).copied().unwrap_or_default();
        (typical.total() / 2).div_duration_f64(self.tightest())
    }

    /// The latency of a typical request that has these waits, as a share of the tightest target.
    fn waited(&self, waits: Waits) -> f64 {
        // Slow handlers are for the spans to judge, or they would count for seconds after they end.
        (waits.total() + self.median.min(self.tightest() / 2)).div_duration_f64(self.tightest())
    }

    pub fn tightest(&self) -> Duration {
        self.spec.targets.iter().map(|target| target.latency).min().unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::{JobId, Target};

    use super::*;

    #[test]
    fn a_late_span_does_not_bring_back_a_spike_that_was_excused() {
        let target = Target { quantile: Quantile::P99, latency: Duration::from_millis(10) };
        let mut service = Service::new(Guaranteed {
            job: JobId(1),
            name: "shop".parse().unwrap(),
            targets: vec![target],
            started: Mono(0),
            warmup: Duration::ZERO,
            promised: true,
        });
        let grid = Grid::default();
        let hear = |service: &mut Service, now, of, latency| {
            let mut recorder = tailbound_sketch::Recorder::new(&[target]);
            (0..100).for_each(|_| recorder.record(latency, false));
            let pieces = vec![Piece { second: 0, at: grid.start(of), spans: recorder.take() }];
            let reading = ServiceReading { pieces, ..Default::default() };
            service.observe(grid.start(now), WINDOW, grid, reading, None);
            service.windows.judge(now - 1);
            service.close_window(grid.start(now));
            service.spikes.worst()
        };
        service.resume_serving(grid.start(100));
        assert!(hear(&mut service, 101, 100, target.latency * 4) > 3.0);
        service.spikes.forget(grid.start(105));
        assert!(hear(&mut service, 130, 95, target.latency / 2) < 1.0);
        assert!(hear(&mut service, 131, 120, target.latency * 4) > 3.0);
    }
}
