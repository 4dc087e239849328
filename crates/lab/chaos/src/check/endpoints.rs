//! A host that alone is cut off loses its endpoints within 3 s, and no fault takes all of a job's.

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, Spell, list},
};
use crate::history::Condition;

const WITHDRAWAL_SECONDS: f64 = 3.0;
/// After an earlier fault, nodes need this long to be heard again.
const HEALING_SECONDS: f64 = 2.0;
/// "Three or more replicas always give up one host's."
const ENOUGH_REPLICAS: usize = 3;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let reads = facts.answers(&format!("/{}/endpoints", facts.stage.listed_job));
    let mut judged = 0;
    for (during, exchange, answer) in &reads {
        let (server, endpoints) = (&exchange.server, list(&answer["endpoints"]));
        if endpoints.is_empty() && during.end < facts.settled {
            finding.fail(during.end, format!("{server} lists no endpoint at all"));
        }
        let is_due = |cut: &&Spell| {
            cut.condition == Condition::CutOff
                && !facts.stage.servers.iter().any(|server| server == cut.node)
                && cut.during.start + WITHDRAWAL_SECONDS + CLOCK_SLACK < during.start
                && during.end < cut.during.end
        };
        let Some(cut) = facts.spells.iter().find(is_due) else { continue };
        let is_beside = |other: &Spell| {
            other.node != cut.node
                && other.during.start < during.end
                && cut.during.start < other.during.end + HEALING_SECONDS
        };
        if facts.spells.iter().any(is_beside) {
            continue;
        }
        judged += 1;
        if endpoints.len() >= ENOUGH_REPLICAS && endpoints.iter().any(|it| it["host"] == cut.node) {
            let (host, silence) = (cut.node, during.start - cut.during.start);
            finding.fail(during.end, format!("{server} lists {host}, cut off for {silence:.1} s"));
        }
    }
    finding.evidence = format!("{} lists; {judged} with one host alone cut off", reads.len());
}
