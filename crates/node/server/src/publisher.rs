//! Telling the hub who the servers are, whether this one leads, who is revoked, and what each host
//! should run.

use std::sync::Arc;

use tailbound_ledger::{Access, Ledger, Standing};

use crate::replica::Replica;

/// Follows the applied ledger for as long as the server runs.
pub async fn run(replica: Arc<Replica>) {
    let (mut applied, mut leader) = (replica.consensus.applied(), replica.consensus.leader());
    let (mut members, mut term, mut unpublished) = (Vec::new(), None, 0);
    let (mut access, mut published) = (Access::default(), Ledger::default());
    let mut standing = replica.standing.subscribe();
    loop {
        let seats = replica.consensus.members();
        if seats != members {
            let feeds = seats.iter().filter_map(|seat| {
                let (name, address) =
                    (seat.member.name.parse().ok()?, seat.member.feed_address.clone());
                Some(tailbound_hierarchy::Member { name, address })
            });
            replica.hub.set_members(feeds.collect());
            members = seats;
        }
        if term != replica.ordering_term() {
            (term, unpublished) = (replica.ordering_term(), 0);
            replica.hub.set_leading(term.is_some());
        }
        let ledger = replica.show_witnesses_the_ledger();
        let leads = term.is_some() || replica.leading_term().is_some();
        let given = if leads { ledger.timeline() } else { &Default::default() };
        let is_alone = members.iter().filter(|seat| seat.voter).count() == 1;
        replica.hub.witnesses().give(ledger.version().epoch, given, is_alone);
        replica.identity.revoke(ledger.access().revoked_since(&access));
        access = ledger.access().clone();
        for host in ledger.assignments_changed_from(unpublished) {
            let amend = |amendment| replica.hub.amend(host.name(), amendment);
            if term.is_some() && !ledger.amendment(host, &published).is_some_and(amend) {
                replica.hub.publish(host.name(), ledger.assignment(host));
            }
            match host.standing {
                Standing::Present => replica.hub.listen_for(host.name()),
                Standing::Lost => replica.hub.ask_after(host.name()),
                Standing::Forgotten => replica.hub.forget(host.name()),
            }
            tokio::task::consume_budget().await;
        }
        unpublished = ledger.version().index + 1;
        published = ledger;
        let changed = tokio::select! {
            changed = applied.changed() => changed,
            changed = leader.changed() => changed,
            changed = standing.changed() => changed,
        };
        if changed.is_err() {
            return;
        }
    }
}
