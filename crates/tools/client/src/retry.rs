//! Decides, after each failed attempt, whether to try again and what to tell the caller.

use std::{collections::BTreeMap, time::Duration};

use crate::Error;

/// Repeats a quick refusal, as from a server that is starting. A server that has spent longer than
/// this waiting for an election is not asked again.
const QUORUM_PATIENCE: Duration = Duration::from_millis(2_500);
/// An unknown outcome is worth more effort: it leaves the caller with work to do.
const UNKNOWN_PATIENCE: Duration = Duration::from_secs(20);
/// Spans several of the pauses that an overloaded server asks for.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// The rejections that come before the key is looked up, and that an earlier try may not have met.
const BEFORE_THE_KEY: [u16; 3] = [401, 403, 408];

/// How one attempt failed.
pub(crate) enum Failure {
    /// No connection was made.
    Unreachable(String),
    /// The server said that this attempt will never be applied, but another might be.
    Declined(String),
    /// As `Declined`, by a server that wants to be left alone for a while.
    Overloaded { cause: String, pause: Duration },
    /// The request may have arrived, and nothing says what became of it.
    Unanswered(String),
    /// The request itself is at fault, or admission refused it.
    Rejected { status: u16, error: Box<tailbound_api::Error> },
}

/// The attempts made at one request.
pub(crate) struct Attempts {
    /// Present for a write.
    key: Option<String>,
    /// Whether the write was tried before these attempts, with an unknown outcome.
    pub is_repeat: bool,
    /// How many attempts reach every server once.
    round: usize,
    single: bool,
    made: usize,
    reached_any: bool,
    in_doubt: bool,
    /// The longest that any server has asked for.
    asked_pause: Option<Duration>,
    causes: BTreeMap<String, String>,
}

impl Attempts {
    pub fn new(key: Option<String>, servers: usize, single: bool) -> Self {
        let causes = BTreeMap::new();
        Self {
            key,
            is_repeat: false,
            round: servers,
            single,
            made: 0,
            reached_any: false,
            in_doubt: false,
            asked_pause: None,
            causes,
        }
    }

    /// Gives the pause before the next attempt, or the request's final error.
    pub fn record(
        &mut self,
        server: &str,
        failure: Failure,
        elapsed: Duration,
    ) -> Result<Duration, Error> {
        self.made += 1;
        self.reached_any |= !matches!(failure, Failure::Unreachable(_));
        self.in_doubt |= matches!(failure, Failure::Unanswered(_)) && self.key.is_some();
        let is_final = self.single || matches!(failure, Failure::Rejected { .. });
        let cause = match failure {
            Failure::Rejected { status, error }
                if self.is_repeat && BEFORE_THE_KEY.contains(&status) =>
            {
                error.message
            }
            Failure::Rejected { status, error } if !self.in_doubt => {
                return Err(Error::Rejected { status, error });
            }
            Failure::Rejected { error, .. } => {
                format!("an attempt went unanswered, and its repeat got: {}", error.message)
            }
            Failure::Overloaded { cause, pause } => {
                self.asked_pause = self.asked_pause.max(Some(pause.min(OVERLOAD_PATIENCE)));
                cause
            }
            Failure::Unreachable(cause) | Failure::Declined(cause) | Failure::Unanswered(cause) => {
                cause
            }
        };
        self.causes.insert(server.to_owned(), cause);

        let patience = match (self.in_doubt, self.reached_any) {
            (true, _) => UNKNOWN_PATIENCE,
            (false, true) if self.asked_pause.is_some() => OVERLOAD_PATIENCE,
            (false, true) => QUORUM_PATIENCE,
            (false, false) => Duration::ZERO,
        };
        if is_final || (self.made >= self.round && elapsed >= patience) {
            return Err(self.give_up());
        }
        // Clients that were refused together must not come back together.
        let spread = |pause: Duration| pause.mul_f64(rand::random_range(1.0..1.5));
        let pause = self.asked_pause.map_or(PAUSE_BETWEEN_ROUNDS, spread);
        Ok(if self.made.is_multiple_of(self.round) { pause } else { Duration::ZERO })
    }

    fn give_up(&self) -> Error {
        let causes: String =
            self.causes.iter().map(|(server, cause)| format!("\n  {server}: {cause}")).collect();
        match &self.key {
            Some(key) if self.in_doubt || self.is_repeat => Error::Unknown {
                key: key.clone(),
                cause: format!("no server confirmed it{causes}"),
            },
            Some(_) => Error::Unavailable(format!("no server took it, so nothing changed{causes}")),
            None => Error::Unavailable(format!("no server could answer{causes}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_secs(60);

    fn write(servers: usize) -> Attempts {
        Attempts::new(Some("key".into()), servers, false)
    }

    fn declined() -> Failure {
        Failure::Declined("no quorum".into())
    }

    #[test]
    fn every_server_is_tried_however_slow_the_first_was() {
        let mut attempts = write(2);
        assert!(attempts.record("a", declined(), LATE).is_ok());
        assert!(matches!(attempts.record("b", declined(), LATE), Err(Error::Unavailable(_))));
    }

    #[test]
    fn overloaded_servers_are_each_tried_and_then_left_alone_for_as_long_as_they_ask() {
        let (mut attempts, pause) = (write(2), Duration::from_secs(2));
        let mut refused = |server, elapsed| {
            attempts.record(server, Failure::Overloaded { cause: "full".into(), pause }, elapsed)
        };
        assert_eq!(refused("a", QUORUM_PATIENCE).unwrap(), Duration::ZERO);
        assert!(refused("b", QUORUM_PATIENCE).unwrap() >= pause);
        assert!(matches!(refused("a", LATE), Err(Error::Unavailable(_))));
    }

    #[test]
    fn a_later_refusal_does_not_settle_an_unanswered_write() {
        let mut attempts = write(2);
        assert!(attempts.record("a", Failure::Unanswered("reset".into()), Duration::ZERO).is_ok());
        assert!(attempts.record("b", declined(), QUORUM_PATIENCE).is_ok());
        assert!(matches!(attempts.record("a", declined(), LATE), Err(Error::Unknown { .. })));
    }

    #[test]
    fn a_repeat_stays_unknown_until_a_server_has_looked_its_key_up() {
        let rejected = |status| {
            let error = serde_json::from_str(r#"{"code": "any", "message": "no"}"#).unwrap();
            Failure::Rejected { status, error }
        };
        let repeat = |failure| Attempts { is_repeat: true, ..write(1) }.record("a", failure, LATE);
        for failure in [Failure::Unreachable("refused".into()), declined(), rejected(401)] {
            assert!(matches!(repeat(failure), Err(Error::Unknown { .. })));
        }
        assert!(matches!(repeat(rejected(409)), Err(Error::Rejected { .. })));
    }

    #[test]
    fn an_unanswered_read_leaves_nothing_in_doubt() {
        let outcome =
            Attempts::new(None, 1, false).record("a", Failure::Unanswered("".into()), LATE);
        assert!(matches!(outcome, Err(Error::Unavailable(_))));
    }

    #[test]
    fn a_cluster_that_is_not_there_fails_at_once() {
        let outcome = write(1).record("a", Failure::Unreachable("refused".into()), Duration::ZERO);
        assert!(matches!(outcome, Err(Error::Unavailable(_))));
    }
}
