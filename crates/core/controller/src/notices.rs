//! Telling the servers of decisions, without flooding the log.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono};
use tailbound_wire::{Notice, NoticeKind};

/// Notices of different topics do not hold each other back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Floor,
    FloorLifted,
    Frozen,
    Lock,
    Capped,
    Shield,
    Restored,
    NotBatch,
    Harm,
    BadSpans,
}

impl Topic {
    /// The least time between two of its notices about one job. Every host of a fleet has hiccups.
    fn quiet(self) -> Duration {
        Duration::from_secs(match self {
            Self::Frozen | Self::Capped | Self::Shield => 300,
            Self::Harm => 60,
            // It follows only a notice that went out.
            Self::Restored | Self::FloorLifted => 0,
            _ => 20,
        })
    }
}

/// A job that is held again after it was said to be restored is told of within this time.
const CORRECTION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Notices {
    quiet_until: BTreeMap<(Topic, Option<JobId>), Mono>,
    due: Vec<Notice>,
}

impl Notices {
    /// Queues a notice unless one like it went out lately, and says whether it did.
    pub fn post(
        &mut self,
        now: Mono,
        (topic, job): (Topic, Option<JobId>),
        kind: NoticeKind,
        evidence: impl FnOnce() -> String,
    ) -> bool {
        let fresh = self.quiet_until.get(&(topic, job)).is_none_or(|until| now >= *until);
        if fresh {
            self.quiet_until.retain(|_, until| now < *until);
            self.quiet_until.insert((topic, job), now + topic.quiet());
            let undone = [Topic::Harm, Topic::Capped, Topic::Lock];
            for held in undone.into_iter().filter(|_| topic == Topic::Restored) {
                self.quiet_until
                    .entry((held, job))
                    .and_modify(|it| *it = (*it).min(now + CORRECTION));
            }
            self.due.push(Notice { kind, job, evidence: evidence() });
        }
        fresh
    }

    pub fn take(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_word_on_a_job_is_soon_true_and_repeats_stay_quiet() {
        let mut notices = Notices::default();
        let mut post = |seconds, topic| {
            let (now, about) = (Mono(0) + Duration::from_secs(seconds), (topic, Some(JobId(1))));
            notices.post(now, about, NoticeKind::Restored, String::new)
        };
        assert!(post(0, Topic::Harm) && !post(10, Topic::Harm));
        assert!(post(11, Topic::Restored));
        assert!(!post(12, Topic::Harm) && post(16, Topic::Harm));
        assert!(post(17, Topic::Restored));
        assert!(post(22, Topic::Harm) && !post(80, Topic::Harm));
    }
}
