//! What is known about one guaranteed task, and whether it is being harmed.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::{Millicores, Mono, Quantile, Target, TaskId, WINDOW};
use tailbound_sketch::Summary;
use tailbound_wire::{Recurring, Resident, Tail, Work};

use crate::{
    CLOSE_WAIT, Flow, GRACE, Guaranteed, ServiceReading, TICK, Use, Waits,
    evidence::{self, missed},
    pieces::Pieces,
    recurring,
    spikes::Spikes,
    windows::{Grid, Window, Windows},
};

/// Late requests are counted over each of these, so that a busy service alarms within a window and
/// a quiet one gathers enough requests.
const HORIZONS: [Duration; 4] =
    [Duration::from_millis(300), Duration::from_secs(1), Duration::from_secs(5), HISTORY];
const HISTORY: Duration = Duration::from_secs(20);

/// The windows behind a digest's `recent` tail.
const RECENT_WINDOWS: i64 = 5;
/// A task's first windows with traffic are a cold start, and not a spike that will come again.
const COLD_WINDOWS: i64 = 10;

/// Spans older than this on arrival, or none for this long, leave a busy task unmeasured.
const SPAN_PATIENCE: Duration = Duration::from_millis(2500);
/// The longest that an exporter is expected to wait before it tries a lost agent again.
const EXPORT_BACKOFF: Duration = Duration::from_secs(10);
/// A tail that is longer at the port than in spans, by this share of the target, shows a queue.
const QUEUE_GAP: f64 = 0.1;
/// How long a service is then taken to have one.
const QUEUE_MEMORY: Duration = Duration::from_secs(60);
/// Bytes a second.
const DISK_BOUND: f64 = 2e4;
/// Bytes a request. A sync writes at least a page, and a line in a log far less.
const SYNCING: f64 = 1e3;
/// A task that uses this much is serving someone.
const BUSY: Use = Use { cpu: 0.05, disk: f64::INFINITY, network: 2e4 };

/// The task over some stretch of time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct View {
    pub requests: u64,
    /// Those that missed a target.
    pub missed: u64,
    /// Those that did so between arrival and reply. The last few tenths of a second are not in yet.
    pub late_at_port: u64,
    /// Whether much of the tail is spent in a queue that only the port sees. Such a tail comes in
    /// bursts, and rises far faster than the spans do.
    pub queued: bool,
    /// As a share of the tightest target, with the waits that spans miss.
    pub tail: f64,
    /// The median span in seconds, which shows a slowdown with far less noise than the tail.
    pub median: f64,
    /// The mean latency in seconds, which also shows a slowdown of only some requests.
    pub mean: f64,
    /// The longest waits outside the handler, leaving out what could be chance.
    pub waits: Waits,
}

impl View {
    /// Whether a typical request took `factor` times as long as in `other`, waits included.
    pub fn is_slower(&self, other: &Self, factor: f64) -> bool {
        let typical = |view: &Self| view.median + view.waits.total().as_secs_f64();
        self.median > other.median * factor || typical(self) > typical(other) * factor * 2.0
    }
}

#[derive(Debug)]
pub(crate) struct Service {
    pub spec: Guaranteed,
    pub windows: Windows,
    /// Averaged over about a second.
    pub used: Use,
    /// Its spans, and the requests that were timed at its port.
    pieces: Pieces,
    timed: Pieces,
    waits: VecDeque<(Mono, Waits)>,
    /// The ticks at which a request had waited too long outside the handler.
    queued: VecDeque<Mono>,
    /// Whether this tick brought a missed target or a long wait.
    fresh_miss: bool,
    /// The latest window's median span, which a request adds to its waits.
    median: Duration,
    last_timely: Option<Mono>,
    last_tardy: Option<Mono>,
    /// When spans first came after the agent last started or woke.
    pub heard_again: Option<Mono>,
    /// The recent tail, as of the latest window.
    recent: f64,
    /// What waits have lately added to its spans' tail, as a share of the tightest target.
    overhead: f64,
    pub recurring: Option<Recurring>,
    work: Option<Work>,
    served_windows: i64,
    /// When a view was last [`View::queued`], if lately.
    queue_seen: Option<Mono>,
    pub spikes: Spikes,
}

impl Service {
    pub fn new(spec: Guaranteed) -> Self {
        Self {
            spec,
            windows: Windows::default(),
            used: Use::default(),
            pieces: Pieces::default(),
            timed: Pieces::default(),
            waits: VecDeque::new(),
            queued: VecDeque::new(),
            fresh_miss: false,
            median: Duration::ZERO,
            last_timely: None,
            last_tardy: None,
            heard_again: None,
            recent: 0.0,
            overhead: 0.0,
            recurring: None,
            work: None,
            served_windows: 0,
            queue_seen: None,
            spikes: Spikes::default(),
        }
    }

    pub fn observe(&mut self, now: Mono, elapsed: Duration, grid: Grid, reading: ServiceReading) {
        self.used.blend(reading.used, elapsed.as_secs_f64());
        self.windows.add_use(grid.window(now - elapsed / 2), reading.used, elapsed.as_secs_f64());
        self.fresh_miss = self.waited(reading.waits) > 1.0;
        if self.waited(reading.waits) > CLOSE_WAIT {
            self.windows.add_close_tick(grid.window(now));
        }
        if self.fresh_miss {
            self.windows.add_queued_tick(grid.window(now));
            self.queued.push_back(now);
        }
        self.waits.push_back((now, reading.waits));
        for piece in reading.pieces {
            self.windows.add_spans(grid.window(piece.at), &piece.spans);
            self.fresh_miss |= missed(&piece.spans) > 0;
            self.heard_again.get_or_insert(now);
            let timely = now.since(piece.at) <= SPAN_PATIENCE;
            *(if timely { &mut self.last_timely } else { &mut self.last_tardy }) = Some(now);
            self.pieces.add(piece);
        }
        for piece in reading.port.timed {
            self.windows.add_timed(grid.window(piece.at), &piece.spans);
            self.fresh_miss |= missed(&piece.spans) > 0;
            self.timed.add(piece);
        }
        if self.fresh_miss {
            self.look_for_queue(now, WINDOW);
        }
        self.pieces.forget_before(now - HISTORY);
        self.timed.forget_before(now - HISTORY);
        while self.waits.pop_front_if(|(at, _)| now.since(*at) > HISTORY).is_some() {}
        while self.queued.pop_front_if(|at| now.since(*at) > HISTORY).is_some() {}
    }

    /// Updates the slower figures, once for each judged window.
    pub fn close_window(&mut self, now: Mono) {
        let pooled = self.windows.pooled(RECENT_WINDOWS, |window| &window.spans);
        self.median = pooled.quantile(Quantile::P50).unwrap_or_default();
        self.overhead = self.typical_wait(now - WINDOW * RECENT_WINDOWS as u32, now);
        self.recent = (self.recent_tail(|window| &window.spans) + self.overhead)
            .max(self.recent_tail(|window| &window.timed))
            .max(self.recent_waits(now));
        self.look_for_queue(now, WINDOW * RECENT_WINDOWS as u32);
        let warm = now.since(self.spec.started + self.spec.warmup).as_secs();
        self.recurring = recurring::find(&self.windows, &self.spec.targets, warm as i64);
        let exporting = self.last_timely.is_some_and(|at| now.since(at) <= SPAN_PATIENCE);
        self.work = self.windows.take_work(exporting || self.used.cpu >= BUSY.cpu);
        let served = self.windows.get(0).is_some_and(|window| !window.spans.is_empty());
        self.served_windows += i64::from(served);
        let cold = self.served_windows < COLD_WINDOWS + RECENT_WINDOWS
            || self.is_warming(now - WINDOW * RECENT_WINDOWS as u32);
        self.spikes
            .add(now, if cold { 0.0 } else { evidence::sure_tail(&pooled, &self.spec.targets) });
    }

    fn look_for_queue(&mut self, now: Mono, lately: Duration) {
        let remembered = self.queue_seen.filter(|at| now.since(*at) <= QUEUE_MEMORY);
        self.queue_seen = self.view(now - lately, now).queued.then_some(now).or(remembered);
    }

    /// Few requests give a noisy tail, which counts only as far as a longer stretch agrees.
    fn recent_tail(&self, part: fn(&Window) -> &Summary) -> f64 {
        let targets = &self.spec.targets;
        // Silence is no recovery, so the last requests stand until the task counts as idle.
        let pooled = self.windows.last_served(HISTORY.as_secs() as i64, RECENT_WINDOWS, part);
        let tail = evidence::tail(&pooled, targets);
        let rarest = targets.iter().map(|target| 1.0 - target.quantile.share()).fold(1.0, f64::min);
        if pooled.count() as f64 * rarest >= 10.0 {
            return tail;
        }
        let longer = self.windows.pooled(5 * RECENT_WINDOWS, part);
        let both_over = pooled.is_breach() && longer.is_breach();
        tail.min(evidence::tail(&longer, targets)).max(if both_over { 1.01 } else { 0.0 })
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

    pub fn has_queue(&self) -> bool {
        self.queue_seen.is_some()
    }

    pub fn has_spans(&self) -> bool {
        self.last_timely.is_some()
    }

    /// Whether it is busy while its spans are missing, or is sending them late.
    pub fn is_unmeasured(&self, now: Mono) -> bool {
        self.flow(now) != Flow::Timely
    }

    pub fn flow(&self, now: Mono) -> Flow {
        let silent = now.since(self.last_timely.unwrap_or(self.spec.started)) > SPAN_PATIENCE;
        let busy = self.used.cpu >= BUSY.cpu || self.used.network >= BUSY.network;
        let since_tardy = self.last_tardy.map_or(Duration::MAX, |at| now.since(at));
        if silent && busy && since_tardy > SPAN_PATIENCE {
            Flow::Silent
        } else if since_tardy <= 2 * SPAN_PATIENCE {
            Flow::Late
        } else {
            Flow::Timely
        }
    }

    /// Whether its exporter can be trusted to have sent what it held while the agent was away, which
    /// was until `returned`. An exporter backs off for seconds, and an idle task never sends.
    pub fn has_caught_up(&self, now: Mono, returned: Mono) -> bool {
        // The doubt lasts until the window in which it was heard again has been closed.
        let closed = WINDOW + GRACE + TICK;
        let sent = self.heard_again.map_or(returned + EXPORT_BACKOFF, |at| at + closed);
        self.spec.started >= returned || now >= sent
    }

    /// The time up to which its spans have probably all arrived. The port's times come a few ticks
    /// later, and are waited for only if it has a queue.
    pub fn seen_until(&self, now: Mono) -> Mono {
        let spans = self.pieces.latest().unwrap_or(Mono(0));
        let latest =
            self.queue_seen.and(self.timed.latest()).map_or(spans, |timed| timed.min(spans));
        latest.clamp(now - Duration::from_millis(600), now)
    }

    /// Requests a second, lately.
    pub fn rate(&self) -> f64 {
        let counts = (0..2).filter_map(|back| self.windows.get(back)).map(|w| w.spans.count());
        counts.max().unwrap_or(0) as f64
    }

    /// Whether it reads or writes enough to be waiting for the disk.
    pub fn is_disk_bound(&self) -> bool {
        self.used.disk >= DISK_BOUND
    }

    /// Whether most of its requests plainly go to the disk.
    pub fn waits_for_disk(&self) -> bool {
        self.is_disk_bound() && self.rate() > 0.0 && self.used.disk >= SYNCING * self.rate()
    }

    /// Whether computing, or waiting to, is enough of its usual latency to explain a slowdown.
    pub fn is_cpu_bound(&self, view: &View) -> bool {
        let computing = self.used.cpu / self.rate().max(1.0) + view.waits.run_queue.as_secs_f64();
        // The latest windows may be the slow ones.
        let windows = (0..HISTORY.as_secs() as i64).filter_map(|back| self.windows.get(back));
        let medians = windows.filter_map(|window| window.spans.quantile(Quantile::P50));
        computing >= medians.min().unwrap_or_default().as_secs_f64() / 3.0
    }

    /// The median tail of the latest windows, which one spike does not move.
    pub fn usual_tail(&self) -> f64 {
        self.usual(|window| self.tail(&window.spans, self.overhead, &window.timed))
    }

    /// Likewise the mean latency, in seconds.
    pub fn usual_mean(&self) -> f64 {
        self.usual(|window| self.mean(&window.spans, &window.timed))
    }

    /// The tails of the latest `count` windows.
    pub fn tails(&self, count: i64) -> impl Iterator<Item = f64> {
        let windows = (0..count).filter_map(|back| self.windows.get(back));
        windows.map(|window| self.tail(&window.spans, 0.0, &window.timed))
    }

    /// See [`recurring::near_misses`].
    pub fn near_misses(&self, windows: u64) -> usize {
        let of = |&target| recurring::near_misses(&self.windows, target, windows as i64);
        self.spec.targets.iter().map(of).max().unwrap_or(0)
    }

    fn usual(&self, figure: impl Fn(&Window) -> f64) -> f64 {
        let windows = (0..RECENT_WINDOWS).filter_map(|back| self.windows.get(back));
        let mut figures: Vec<f64> = windows.map(figure).collect();
        figures.sort_by(f64::total_cmp);
        figures.get(figures.len() / 2).copied().unwrap_or(0.0)
    }

    /// The tail of some requests: that of their `spans` plus the sampled `waits`, or as `timed` at
    /// the port, where it passes the target only beyond chance.
    fn tail(&self, spans: &Summary, waits: f64, timed: &Summary) -> f64 {
        let most = if evidence::is_late_at_port(timed, spans) { f64::INFINITY } else { 1.0 };
        let at_port = evidence::tail(timed, &self.spec.targets).min(most);
        at_port.max(evidence::tail(spans, &self.spec.targets) + waits)
    }

    /// Their mean. A short view has no times from the port unless they are waited for, and views
    /// must be comparable.
    fn mean(&self, spans: &Summary, timed: &Summary) -> f64 {
        let mean = |of: &Summary| of.sum().as_secs_f64() / of.count().max(1) as f64;
        mean(spans).max(self.queue_seen.map_or(0.0, |_| mean(timed)))
    }

    pub fn view(&self, from: Mono, to: Mono) -> View {
        let (spans, timed) = (self.pieces.merged(from, to), self.timed.merged(from, to));
        let [in_spans, at_port] = [&spans, &timed].map(|of| evidence::tail(of, &self.spec.targets));
        let waits = self.waits_between(from, to);
        View {
            requests: spans.count(),
            missed: missed(&spans),
            late_at_port: missed(&timed),
            queued: at_port > in_spans + QUEUE_GAP,
            tail: self.tail(&spans, self.typical_wait(from, to), &timed).max(self.waited(waits)),
            median: spans.quantile(Quantile::P50).unwrap_or_default().as_secs_f64(),
            mean: self.mean(&spans, &timed),
            waits,
        }
    }

    /// The shortest stretch after `since` that shows convincingly that a target is missed.
    pub fn alarm(&self, now: Mono, since: Mono) -> Option<View> {
        if !self.fresh_miss {
            return None;
        }
        let convinced = |horizon: &Duration| {
            let from = since.max(self.seen_until(now) - *horizon);
            let looks = self.waits.iter().rev().take_while(|(at, _)| *at > from).count() as u64;
            let queued = self.queued.iter().filter(|at| **at > from).count() as u64;
            let too_many = |target: &Target| {
                let (judged, missed) = self.pieces.tally(from, now, *target);
                let (timed, late) = self.timed.tally(from, now, *target);
                missed >= target.quantile.convincing(judged)
                    || late >= target.quantile.convincing(judged.max(timed))
                    || queued >= target.quantile.convincing(looks)
            };
            self.spec.targets.iter().any(too_many)
        };
        let horizon = HORIZONS.into_iter().find(convinced)?;
        Some(self.view(since.max(self.seen_until(now) - horizon), now))
    }

    pub fn resident(&self, task: TaskId, now: Mono) -> Resident {
        let worst = self.spikes.worst() as f32;
        let heard = self.last_timely.is_some_and(|at| now.since(at) <= HISTORY);
        let tail = if self.recent <= 1.0 && self.is_unmeasured(now) {
            Tail::Unmeasured
        } else if heard || self.recent > 1.0 || worst > 1.0 {
            Tail::Measured { recent: self.recent as f32, worst }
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
            bad_windows: self.windows.bad(),
            budget: crate::budget::judge(
                &self.windows,
                now.since(self.spec.started + self.spec.warmup).as_secs() as u32,
                self.recurring,
            ),
            tail,
            recurring: self.recurring,
            doubt: None,
            waits_for_disk: self.waits_for_disk(),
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

    fn tightest(&self) -> Duration {
        self.spec.targets.iter().map(|target| target.latency).min().unwrap_or(Duration::MAX)
    }
}
