//! Pools what many routers see of a replica, and warns them all when it stalls.
//!
//! A quiet caller learns of a stall only by sending a request into it. So every caller of a replica
//! tells the same router, its witness, when a request is overdue there and when that wait ends. While
//! nothing is overdue, nothing is sent but the callers' subscriptions.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{Mono, TaskId};

/// How long a warning holds, unless it is lifted first.
pub(crate) const WARNING_LASTS: Duration = Duration::from_millis(250);
/// How long a caller stays subscribed.
pub const SUBSCRIPTION_LASTS: Duration = Duration::from_secs(30);
/// The end of a wait may never be told, since datagrams get lost and routers die.
const COMPLAINT_LASTS: Duration = Duration::from_secs(1);
/// Over time one warning goes out for each [`WARNING_LASTS`], and so many may come together.
const WARNING_BURST: u32 = 8;
/// A warning that is lifted this soon was a false alarm.
const FALSE_ALARM: Duration = Duration::from_millis(20);
/// For so many callers told of false alarms, the next warning takes one more overdue request.
const WASTE_PER_REQUEST: f64 = 256.0;
const WASTE_HALF_LIFE: Duration = Duration::from_secs(5);
const MAX_REPLICAS: usize = 256;
const MAX_SUBSCRIBERS: usize = 1024;
const MAX_COMPLAINTS: usize = 1024;

/// What a caller tells a replica's witness about one of its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// It has gone unanswered for longer than the caller's patience.
    Overdue,
    /// It was overdue, and has been answered.
    Answered,
    /// It was overdue, and has ended with no answer.
    Withdrawn,
}

/// What a witness tells a replica's callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Warning {
    /// Far more of its requests are overdue than usual.
    Stalled,
    /// It has answered since.
    Lifted,
}

#[derive(Debug)]
struct Watched<C> {
    subscribers: BTreeMap<C, Mono>,
    /// Oldest first.
    overdue: Vec<((C, u64), Mono)>,
    /// The number that `overdue` stays within for three quarters of the time. A slow route or a
    /// long queue raises it. Stalls do not, since the time from a warning to the next answer is left out.
    usual: f64,
    usual_at: Mono,
    /// When the last warning lapses, if no answer has come since.
    warned_until: Option<Mono>,
    /// When the warnings so far have been paid for.
    paid_at: Mono,
    /// How many callers were lately told of false alarms.
    waste: f64,
}

/// The replicas that one router is the witness of. A `C` is where a caller is told.
#[derive(Debug)]
pub struct Witness<C>(BTreeMap<TaskId, Watched<C>>);

impl<C> Default for Witness<C> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<C: Copy + Ord> Witness<C> {
    /// Has `caller` hear of the replica's stalls, and be heard, unless too many do already.
    pub fn subscribe(&mut self, now: Mono, task: TaskId, caller: C) {
        if self.0.len() >= MAX_REPLICAS && !self.0.contains_key(&task) {
            return;
        }
        let Watched { subscribers, .. } = self.0.entry(task).or_insert_with(|| Watched {
            subscribers: BTreeMap::new(),
            overdue: Vec::new(),
            usual: 0.0,
            usual_at: now,
            warned_until: None,
            paid_at: now,
            waste: 0.0,
        });
        if subscribers.len() < MAX_SUBSCRIBERS || subscribers.contains_key(&caller) {
            subscribers.insert(caller, now + SUBSCRIPTION_LASTS);
        }
    }

    /// Takes a subscriber's word on its `attempt`. Returns what to tell whom, if anything.
    pub fn hear(
        &mut self,
        now: Mono,
        task: TaskId,
        attempt @ (caller, _): (C, u64),
        testimony: Testimony,
    ) -> Option<(Warning, impl Iterator<Item = C> + '_)> {
        let watched = self.0.get_mut(&task).filter(|it| it.subscribers.contains_key(&caller))?;
        watched.advance(now);
        watched.overdue.retain(|(it, at)| *it != attempt && now.since(*at) < COMPLAINT_LASTS);
        let is_warned = Some(now) < watched.warned_until;
        let warning = match testimony {
            Testimony::Overdue if watched.overdue.len() < MAX_COMPLAINTS => {
                watched.overdue.push((attempt, now));
                (!is_warned && watched.warn(now)).then_some(Warning::Stalled)?
            }
            Testimony::Answered => {
                if watched.warned_until.take()?.since(now) > WARNING_LASTS - FALSE_ALARM {
                    watched.waste += watched.subscribers.len() as f64;
                }
                Warning::Lifted
            }
            _ => return None,
        };
        Some((warning, watched.subscribers.keys().copied()))
    }

    /// Forgets the subscriptions that have run out.
    pub fn sweep(&mut self, now: Mono) {
        self.0.retain(|_, watched| {
            watched.subscribers.retain(|_, until| now < *until);
            !watched.subscribers.is_empty()
        });
    }
}

impl<C> Watched<C> {
    fn advance(&mut self, now: Mono) {
        let from = std::mem::replace(&mut self.usual_at, now);
        self.waste *= (-now.since(from).div_duration_f64(WASTE_HALF_LIFE)).exp2();
        if self.warned_until.is_some() {
            return;
        }
        let lapse = self.overdue.iter().rev().nth(self.usual as usize);
        let above = lapse.map_or(from, |(_, at)| now.min(*at + COMPLAINT_LASTS)).since(from);
        let drift = 4.0 * above.as_secs_f64() - now.since(from).as_secs_f64();
        let most = self.usual.max(self.overdue.len() as f64);
        self.usual = (self.usual + drift * self.usual.max(1.0)).clamp(0.0, most);
    }

    /// One slow request is no stall. Slow requests that come by chance number about as Poisson says.
    fn warn(&mut self, now: Mono) -> bool {
        let (usual, doubt) = (self.usual.floor(), (self.waste / WASTE_PER_REQUEST).floor());
        let is_due = self.overdue.len() as f64 >= 2.0 + doubt + usual + 3.0 * usual.sqrt()
            && self.paid_at.since(now) < WARNING_LASTS * WARNING_BURST;
        if is_due {
            self.warned_until = Some(now + WARNING_LASTS);
            self.paid_at = self.paid_at.max(now) + WARNING_LASTS;
        }
        is_due
    }
}
