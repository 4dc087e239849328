//! The control thread: it ticks the guard, and makes a report each second.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use tailbound_controller::{GRACE, TICK};
use tailbound_guard::{Lone, Observed};
use tailbound_isolation::Lent;
use tailbound_model::{JobId, Mono, Promise};
use tailbound_transport::clock;
use tailbound_wire::{Caveat, Doubt, Throttle};

use crate::{Batch, Report, Subject, Verdict, census::Finding, tally::Tally, warden::Warden};

/// Events that wait for a reader who has stopped reading.
const MAX_EVENTS: usize = 100;

pub(crate) struct Control {
    lone: Lone,
    tally: Tally,
    subject: Subject,
    promise: String,
    cpus: usize,
    /// Each with its CPU seconds at the last report.
    jobs: BTreeMap<JobId, (Batch, f64)>,
    events: Vec<String>,
    listens: bool,
    abandoned: u64,
    exclude: Vec<String>,
    last_tick: Mono,
    /// When the idle time was last read, and the CPU seconds of batch work since.
    last_idle: Mono,
    batch_cpu: f64,
    last_report: Mono,
}

impl Control {
    pub fn new(
        lone: Lone,
        lent: &Arc<Lent>,
        subject: Subject,
        (promise, exclude): (Promise, Vec<String>),
        cpus: usize,
    ) -> Self {
        let jobs = lent.jobs().map(|(key, cgroup, enforced)| {
            let batch = Batch {
                cgroup: cgroup.to_string(),
                enforced,
                cores: 0.0,
                cpu_seconds: 0.0,
                throttled: false,
                allowed: enforced.then_some(1.0),
                throttled_seconds: 0.0,
            };
            (key.job, (batch, 0.0))
        });
        let began = lone.began;
        Self {
            jobs: jobs.collect(),
            promise: promise.to_string(),
            tally: Tally::new(promise, began),
            lone,
            subject,
            cpus,
            events: Vec::new(),
            listens: true,
            abandoned: 0,
            exclude,
            last_tick: began,
            last_idle: began,
            batch_cpu: 0.0,
            last_report: began,
        }
    }

    /// Runs until it is told to `stop` or cannot go on, and gives the last report.
    pub fn run(
        mut self,
        (stop, findings): (&mpsc::Receiver<()>, &mpsc::Receiver<Finding>),
        warden: &mut Option<Warden>,
        reports: &tokio::sync::mpsc::Sender<Report>,
    ) -> anyhow::Result<Report> {
        let began = self.lone.began;
        while stop.try_recv() == Err(mpsc::TryRecvError::Empty) {
            // Ticks fall midway between tenths of a second, so that one comes right as a window is due.
            let ticks = (clock::now().since(began) + TICK).div_duration_f64(TICK).floor();
            self.lone.rest(began + TICK.mul_f64(ticks + 0.5));
            match findings.try_recv() {
                Ok(Finding::Listens(listens, bound)) => {
                    self.listens = listens;
                    self.lone.confine(&bound);
                }
                Ok(Finding::Gone(reason)) => {
                    self.events.push(reason);
                    break;
                }
                Ok(Finding::Unsafe(mistake)) => return Err(mistake.into()),
                Err(_) => {}
            }
            warden.iter_mut().try_for_each(Warden::tick)?;
            let seen = self.lone.tick();
            self.take(seen);
            let window = |at: Mono| (at - GRACE).since(began).as_secs();
            if window(self.last_tick) > window(self.last_report)
                && let Ok(place) = reports.try_reserve()
            {
                place.send(self.report(false));
            }
        }
        let seen = self.lone.finish();
        self.take(seen);
        Ok(self.report(true))
    }

    fn take(&mut self, seen: Observed) {
        let now = clock::now();
        let before = std::mem::replace(&mut self.last_tick, now);
        let seconds = now.since(before).as_secs_f64();
        self.tally.add_gap(before, seen.whole_since);
        self.tally.add(now, &seen.records, seen.overdue);
        (self.tally.unsure, self.abandoned) =
            (seen.unsure, self.abandoned + seen.records.abandoned);
        let cpu = |job| seen.used.get(&job).map_or(0.0, |it| it.cpu);
        self.batch_cpu += self.jobs.keys().map(|&id| cpu(id) * seconds).sum::<f64>();
        if let Some(idle) = seen.idle {
            let period = now.since(std::mem::replace(&mut self.last_idle, now));
            let [all, idle, service] = [self.cpus as f64, idle, cpu(Lent::SERVICE.job)]
                .map(|cores| cores * period.as_secs_f64());
            // Batch work may run on other CPUs than the service's.
            let spare = (idle + std::mem::take(&mut self.batch_cpu)).min(all - service).max(0.0);
            self.tally.add_cpu(now - period / 2, service, spare);
        }
        let (uses, is_floored) =
            (self.lone.controller.batch(), self.lone.controller.throttle() == Throttle::Floor);
        for (&id, (job, _)) in &mut self.jobs {
            job.cpu_seconds += cpu(id) * seconds;
            job.throttled_seconds += if job.throttled { seconds } else { 0.0 };
            let allowed = uses.iter().find(|it| it.job == id).map_or(1.0, |it| it.allowed);
            job.allowed = job.enforced.then_some(allowed);
            let throttled = if job.enforced { allowed < 1.0 } else { is_floored };
            if std::mem::replace(&mut job.throttled, throttled) != throttled && !job.enforced {
                self.events.push(match throttled {
                    true => format!(
                        "would hold {} to under half of its use: {} was over its target for two \
                         seconds in a row",
                        job.cgroup, self.subject.name
                    ),
                    false => format!("would release {}", job.cgroup),
                });
            }
        }
        for notice in seen.notices {
            let job = notice.job.and_then(|id| self.jobs.get(&id));
            let about = job.map(|(job, _)| format!("{}: ", job.cgroup)).unwrap_or_default();
            self.events.push(about + &notice.evidence);
        }
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENTS));
    }

    fn report(&mut self, is_final: bool) -> Report {
        let now = self.last_tick;
        let period = now.since(std::mem::replace(&mut self.last_report, now)).max(TICK);
        for (job, before) in self.jobs.values_mut() {
            job.cores = (job.cpu_seconds - std::mem::replace(before, job.cpu_seconds))
                / period.as_secs_f64();
        }
        let (total, load) = self.tally.total(now);
        Report {
            is_final,
            service: self.subject.clone(),
            promise: self.promise.clone(),
            recent: self.tally.recent(now - GRACE),
            peak_rate: load.peak,
            seconds_over_rate: load.seconds_over,
            missed_over_rate: load.missed_over,
            routes: if is_final { self.tally.all_routes() } else { self.tally.recent_routes(now) },
            cpus: self.cpus,
            notes: self.notes(&total, is_final),
            total,
            events: std::mem::take(&mut self.events),
            batch: self.jobs.values().map(|(job, _)| job.clone()).collect(),
        }
    }

    fn notes(&mut self, total: &crate::Period, is_final: bool) -> Vec<String> {
        let (doubt, caveats) = self.lone.review();
        let doubt = doubt.map(|doubt| match doubt {
            Doubt::Unread => UNREAD,
            Doubt::Shared => SHARED,
            _ => UNKNOWN,
        });
        let caveats = caveats.iter().filter_map(|caveat| match caveat {
            Caveat::LongPolls => {
                Some(format!("{}: if they are, add --exclude /their/path", caveat.cause()))
            }
            Caveat::Nagle => Some(caveat.to_string()),
            _ => None,
        });
        let is_unasked =
            total.requests + total.unknown == 0 && total.seconds >= QUIET.as_secs_f64();
        let unmatched = Vec::from_iter(self.lone.unmatched());
        let is_idle = |it: &&String| is_final && spellings(it).all(|it| unmatched.contains(&&*it));
        let idle = self.exclude.iter().filter(is_idle);
        let idle = idle.map(|it| format!("--exclude {it:?} matched no request"));
        let is_left = total.verdict != Verdict::Kept && self.abandoned + self.tally.unsure > 0;
        let own = [
            (is_left, ABANDONED),
            (!self.listens, CLOSED),
            (is_unasked, UNASKED),
            (total.unmeasured_seconds > 0, LOST),
            (self.lone.unapplied() > 0, REFUSED),
        ];
        let own = own.into_iter().filter_map(|(applies, text)| applies.then_some(text));
        own.chain(doubt).map(String::from).chain(caveats).chain(idle).collect()
    }
}

/// The patterns that an `--exclude` may mean. A word with no slash before it may be a command or a path.
pub(crate) fn spellings(pattern: &str) -> impl Iterator<Item = String> {
    let pattern = pattern.trim();
    let path = pattern.rsplit(' ').next().unwrap_or_default();
    let method = &pattern[..pattern.len() - path.len()];
    let rooted = (!pattern.contains(" /") && !pattern.starts_with('/') && !path.is_empty())
        .then(|| format!("{method}/{path}"));
    [pattern.into()].into_iter().chain(rooted)
}

/// After this long with no request, the user is told why there may be none.
const QUIET: Duration = Duration::from_secs(3);

const CLOSED: &str =
    "nothing listens on its port now, so requests are refused, and count as failed";
const ABANDONED: &str = "some clients seem to have left before the target had passed, with no answer, so \
                         their requests are unknown: promise a time that is under their timeouts";
const UNASKED: &str =
    "no request has come yet: send it some traffic over TCP. Unix sockets and UDP are not timed";
const LOST: &str = "packets were lost before they could be read, so some requests went uncounted: \
                    give this command more CPU";
const REFUSED: &str = "the kernel refuses a limit on the batch work: the log says which";
const UNREAD: &str = "its replies are encrypted or of an unknown protocol, so they are timed but errors \
                      cannot be seen: watch a port behind the end of TLS, or the service that calls it";
const SHARED: &str = "its requests share connections that cannot be read, as with HTTP/2 over TLS, so \
                      they may be later than shown: watch a port behind the end of TLS";
const UNKNOWN: &str = "it could not be seen what became of more requests than the promise allows to \
                       miss: have its clients reconnect, so that connections are seen from their start";

#[test]
fn a_path_may_be_written_without_its_slash() {
    let all = |pattern| Vec::from_iter(spellings(pattern)).join(", ");
    assert_eq!(all("healthz"), "healthz, /healthz");
    assert_eq!(all("GET events/*"), "GET events/*, GET /events/*");
    assert_eq!(all(" GET /files/{a: .*}"), "GET /files/{a: .*}");
}
