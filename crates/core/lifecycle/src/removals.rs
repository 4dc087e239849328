//! When a host may carry out an order to delete a replica's folder.
//!
//! An assignment can wait in a connection for any time, and a restore may cancel its orders meanwhile.
//! So the host asks whether they still stand, and deletes only on a prompt answer.

use std::time::Duration;

use tailbound_model::Mono;
use tailbound_wire::{Removal, VolumeId};

/// An answer counts for this long after its question. An order that outlasts that is asked about again.
const ASK_AGAIN: Duration = Duration::from_secs(10);

/// What a host does next about its orders to delete.
#[derive(Debug, PartialEq)]
pub enum RemovalStep {
    /// Report its holdings, with the new [`Removals::question`].
    Ask,
    /// Delete these folders.
    Delete(Vec<VolumeId>),
}

/// One host's orders to delete.
#[derive(Default)]
pub struct Removals {
    ordered: Vec<Removal>,
    /// The orders that had come before the last question.
    asked: Vec<VolumeId>,
    question: Mono,
    is_answered: bool,
}

impl Removals {
    /// Takes the orders of a new assignment.
    pub fn handle_assignment(&mut self, ordered: &[Removal]) {
        self.asked.retain(|id| ordered.iter().any(|it| it.id == *id));
        self.ordered = ordered.to_vec();
    }

    /// Whether the servers want this folder deleted, as far as the host knows.
    pub fn is_ordered(&self, id: &VolumeId) -> bool {
        self.ordered.iter().any(|it| it.id == *id)
    }

    /// When the host last asked.
    pub fn question(&self) -> Mono {
        self.question
    }

    /// The step that is due. A folder that is `in_use` waits.
    pub fn poll(&mut self, now: Mono, in_use: impl Fn(&VolumeId) -> bool) -> Option<RemovalStep> {
        let due = Vec::from_iter(self.ordered.iter().filter(|it| !in_use(&it.id)));
        let answers = due.first()?.answers;
        let ids = || due.iter().map(|it| it.id.clone()).collect();
        let has_news = due.iter().any(|it| !self.asked.contains(&it.id));
        if has_news || now.since(self.question) >= ASK_AGAIN {
            // No two questions may look alike.
            if now <= self.question {
                return None;
            }
            (self.asked, self.question, self.is_answered) = (ids(), now, false);
            return Some(RemovalStep::Ask);
        }
        (answers == self.question && !std::mem::replace(&mut self.is_answered, true))
            .then(|| RemovalStep::Delete(ids()))
    }
}

#[cfg(test)]
mod tests {
    use super::{RemovalStep::*, *};

    fn at(seconds: u64) -> Mono {
        Mono(0) + Duration::from_secs(seconds)
    }

    fn order(id: &str, answers: Mono) -> Removal {
        Removal { id: id.parse().unwrap(), answers }
    }

    fn step(removals: &mut Removals, orders: &[Removal], now: Mono) -> Option<RemovalStep> {
        removals.handle_assignment(orders);
        removals.poll(now, |_| false)
    }

    #[test]
    fn each_order_needs_the_answer_to_a_question_that_followed_it() {
        let it = &mut Removals::default();
        assert_eq!(step(it, &[order("db.0.1", at(0))], at(1)), Some(Ask));
        assert_eq!(step(it, &[order("db.0.1", at(0))], at(2)), None);
        let answered = [order("db.0.1", at(1))];
        assert_eq!(step(it, &answered, at(2)), Some(Delete(vec![answered[0].id.clone()])));
        assert_eq!(step(it, &answered, at(3)), None);
        assert_eq!(step(it, &[order("db.1.1", at(1))], at(3)), Some(Ask));
    }

    #[test]
    fn an_answer_that_was_long_on_its_way_deletes_nothing() {
        let it = &mut Removals::default();
        assert_eq!(step(it, &[order("db.0.1", at(0))], at(1)), Some(Ask));
        assert_eq!(step(it, &[order("db.0.1", at(1))], at(30)), Some(Ask));
        assert_eq!(step(it, &[order("db.0.1", at(1))], at(31)), None);
    }
}
