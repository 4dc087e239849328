//! What the search has learned about one service.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use crate::{
    cap::LONG_MEMORY,
    service::{Service, View},
};

/// A figure within this factor of another is the same, as far as noise lets us tell.
pub(super) const SAME: f64 = 1.2;

/// The tail, as a share of the target, up to which batch work may push a service.
const COMFORT: f64 = 0.75;
/// The same for a job whose cap is meagre anyway, and where harm comes in bursts.
const CAUTIOUS_COMFORT: f64 = 0.55;
/// The same for a disk user with a clean record. At a fraction of its speed a writer already shows
/// half or so of the tail that it would cause.
const FIRST_COMFORT: f64 = 0.65;
/// Repeated spikes lower a service's comfort, but not below this: a tail so far under its target
/// does not explain them.
const LEAST_COMFORT: f64 = 0.3;
/// Comfort returns by this much a window: a tenth in ten minutes.
const COMFORT_RECOVERY: f64 = 0.1 / 600.0;

/// How long a view that was taken with batch work frozen stays a fair comparison.
const QUIET_LIFE: Duration = Duration::from_secs(300);
/// Three alarms within this are a pattern.
const RECURRING: Duration = Duration::from_secs(90);
/// How long hiccups, and a search for their cause, are remembered.
const HICCUP_MEMORY: Duration = Duration::from_secs(300);
/// Enough misses for about three alarms of a quiet service.
const ALARM_MISSES: u64 = 12;
/// Freezing is tried again after this long, doubling while the same breach lasts.
const FIRST_EXCUSE: Duration = Duration::from_secs(30);
const LONGEST_EXCUSE: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct Lessons {
    comfort: f64,
    /// How it did when the suspects were last frozen.
    quiet: Option<(Mono, View)>,
    /// Its latest alarms.
    incidents: VecDeque<Mono>,
    /// An alarm before this is the last one's harm going on.
    goes_on_until: Mono,
    /// When an alarm last came that nothing explained.
    last_hiccup: Option<Mono>,
    /// When alarms were last seen to come with the disk quiet, and how many had come lately.
    own_trouble: Option<(Mono, usize)>,
    /// Hiccups alone set off no search before this.
    next_inquiry: Mono,
    /// Set while it is harmed by something that freezing did not cure.
    excuse: Option<Excuse>,
    /// Its median span when freezing last did not help, by which the same trouble is known again.
    familiar: f64,
    /// Until then, its alarms convict nobody unless it is also measurably slowed.
    pub noisy_until: Mono,
}

#[derive(Clone, Copy, Debug)]
struct Excuse {
    /// Its tail with all batch work frozen.
    tail: f64,
    since: Mono,
    lasts: Duration,
}

impl Default for Lessons {
    fn default() -> Self {
        Self {
            comfort: COMFORT,
            quiet: None,
            incidents: VecDeque::new(),
            goes_on_until: Mono(0),
            last_hiccup: None,
            own_trouble: None,
            next_inquiry: Mono(0),
            excuse: None,
            familiar: 0.0,
            noisy_until: Mono(0),
        }
    }
}

impl Lessons {
    pub fn close_window(&mut self, now: Mono, service: &Service) {
        self.comfort = COMFORT.min(self.comfort + COMFORT_RECOVERY);
        let recovered = service.windows.bad() & 0b111 == 0;
        self.excuse.take_if(|excuse| recovered && now.since(excuse.since).as_secs() >= 3);
    }

    pub fn quiet(&self, now: Mono) -> Option<View> {
        self.quiet.filter(|(at, _)| now.since(*at) < QUIET_LIFE).map(|(_, view)| view)
    }

    pub fn set_quiet(&mut self, now: Mono, view: View) {
        if view.requests > 0 {
            self.quiet = Some((now, view));
        }
    }

    /// The highest tail that is no reason to hold batch work back.
    pub fn tolerable(&self, now: Mono, cautious: bool) -> f64 {
        let comfort = if cautious { self.comfort.min(CAUTIOUS_COMFORT) } else { self.comfort };
        // One that is near its target by itself keeps half of what slack it has.
        let own = |quiet: View| quiet.tail.midpoint(1.0).clamp(quiet.tail, quiet.tail * SAME);
        comfort.max(self.quiet(now).map_or(0.0, own))
    }

    /// The same while a job's use of the disk rises for the first time.
    pub fn tolerable_at_first(&self, now: Mono) -> f64 {
        self.tolerable(now, true).max(FIRST_COMFORT)
    }

    /// Whether an alarm now would be more than a hiccup: the last one's harm is going on, or hiccups
    /// are using up what the promise allows and no search has lately looked for their cause.
    fn is_more_than_hiccup(&self, now: Mono, service: &Service) -> bool {
        now < self.goes_on_until || (service.recurring.is_some() && now >= self.next_inquiry)
    }

    /// Whether an alarm now, with no particular suspect, would be taken for a hiccup whatever a long
    /// look at the service showed.
    pub fn expects_hiccup(&self, now: Mono, service: &Service) -> bool {
        let looked_lately = self.quiet.is_some_and(|(at, _)| now.since(at) < RECURRING);
        !self.is_more_than_hiccup(now, service) && (self.recent_incidents(now) < 2 || looked_lately)
    }

    /// Whether it has lately had alarms that passed, so that one more proves little.
    pub fn has_hiccups(&self, now: Mono) -> bool {
        self.last_hiccup.is_some_and(|at| now.since(at) < HICCUP_MEMORY)
    }

    /// Notes an alarm for which no job stood out, unless it is the last one's harm going on.
    pub fn note_hiccup(&mut self, now: Mono) {
        if now >= self.goes_on_until {
            self.last_hiccup = Some(now);
        }
    }

    /// Notes that its alarms have gone on while the disk was quiet.
    pub fn note_own_trouble(&mut self, now: Mono) {
        self.own_trouble = Some((now, self.recent_incidents(now) + 1));
        self.last_hiccup = Some(now);
    }

    /// Whether its alarms come no more often than they did with the disk quiet, so that a job's steady
    /// use of the disk is no clue.
    pub fn has_own_trouble(&self, now: Mono) -> bool {
        self.own_trouble.is_some_and(|(at, incidents)| {
            now.since(at) < LONG_MEMORY && self.recent_incidents(now) <= 2 * incidents
        })
    }

    fn recent_incidents(&self, now: Mono) -> usize {
        self.incidents.iter().filter(|at| now.since(**at) < RECURRING).count()
    }

    /// Notes an alarm that has passed.
    pub fn note_alarm(&mut self, now: Mono, rate: f64, alarm: &View) {
        self.incidents.retain(|at| now.since(*at) < RECURRING);
        self.incidents.push_back(now);
        // Harm that goes on as it was brings enough misses for several more alarms in this time.
        let requests = (ALARM_MISSES * alarm.requests).checked_div(alarm.missed).unwrap_or(0);
        let soon = (requests.min(1000) as f64 / rate.max(1.0)).clamp(3.0, 30.0);
        self.goes_on_until = now + Duration::from_secs_f64(soon);
    }

    /// Notes an alarm that passed while the suspects were frozen, and says whether it was more than
    /// a hiccup. `usual` is the service's tail and mean before it.
    pub fn note_incident(
        &mut self,
        now: Mono,
        service: &Service,
        alarm: &View,
        usual: (f64, f64),
        quiet: &View,
    ) -> bool {
        let continues = self.is_more_than_hiccup(now, service);
        self.note_alarm(now, service.rate(), alarm);
        if continues {
            self.next_inquiry = now + HICCUP_MEMORY;
        }
        // Spikes that keep coming while batch work eats the slack: leave more slack.
        let (tail, mean) = usual;
        let eaten = tail > LEAST_COMFORT.max(quiet.tail * SAME) && mean > quiet.mean * SAME;
        let spiky = eaten && self.incidents.len() >= 3;
        if spiky {
            self.comfort = (self.comfort.min(tail) * 0.8).max(LEAST_COMFORT);
        }
        continues || spiky
    }

    /// Notes that the service looked like `view` with all batch work frozen.
    pub fn excuse(&mut self, now: Mono, view: &View) {
        let lasts = self.excuse.map_or(FIRST_EXCUSE, |last| LONGEST_EXCUSE.min(last.lasts * 2));
        self.excuse = Some(Excuse { tail: view.tail, since: now, lasts });
        self.familiar = view.median;
    }

    pub fn is_excused(&self) -> bool {
        self.excuse.is_some()
    }

    /// Whether an alarm is only the trouble that freezing has lately failed to cure.
    pub fn excuses(&self, now: Mono, alarm: &View) -> bool {
        self.excuse.is_some_and(|e| now < e.since + e.lasts && alarm.tail < 3.0 * e.tail)
    }

    pub fn is_familiar(&self, view: &View) -> bool {
        view.median < self.familiar * SAME && self.familiar < view.median * SAME
    }
}
