//! What a restored cluster does not know yet, and what waits until it does.
//!
//! A backup lacks all that came after it, and no wait can prove that nothing did. So each doubt ends
//! only on evidence or on an admin's order:
//!
//! | Doubt | What waits | Evidence | Order |
//! |---|---|---|---|
//! | Was a credential revoked? | Earlier tokens of both kinds, orders to hosts, gateways' routes | Every relay's list of revocations | `token resume` |
//! | Is every host known? | Volumes, join tokens with no name | Those lists, and every host's report | `volume resume --force` |
//!
//! `apply/volume_search.rs` takes in the hosts' reports.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Version};

use crate::{Ledger, Steady, Token};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub lists: Lists,
    pub search: Search,
    #[serde(default)]
    pub gaps: Gaps,
    /// When the first host reported to the restored cluster.
    #[serde(default)]
    pub first_report: Option<Steady>,
}

/// The epochs whose ends the awaited lists must tell of. A second restore does not close the first one's gap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// That of the latest backup.
    latest: u64,
    /// The first of which no list at all has come.
    unlisted: u64,
    /// For each relay that an earlier restore still awaited, that of its backup.
    earlier: OrdMap<String, u64>,
    /// The first that the suspended tokens wait for, if only volumes wait for those before it.
    #[serde(default)]
    for_tokens: Option<u64>,
}

impl Gaps {
    fn owed_by(&self, relay: &str) -> u64 {
        self.earlier.get(relay).copied().unwrap_or(self.latest)
    }
}

/// The lists, kept by servers and relays, of what was revoked and of the hosts with volumes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Lists {
    /// None is missing.
    #[default]
    Complete,
    /// One list may be stale, so that of each relay in the backup is awaited.
    Awaited {
        relays: OrdSet<String>,
        /// Whether any list has come at all.
        has_one: bool,
        /// The hashes of the tokens that do not work meanwhile.
        suspended: OrdSet<[u8; 32]>,
    },
}

/// The search for each replica's latest data.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Search {
    /// There has been no restore, or an admin has resumed since.
    #[default]
    Closed,
    /// The same, and this is the index of the last entry of disk format 2.
    ClosedAtUpgrade(u64),
    Open {
        /// Whether a higher serial is sure to mean later data. In format 2 it was not.
        has_order: bool,
        /// The hosts with volumes that a list names and the backup does not, with that list's version.
        listed: OrdMap<HostName, Version>,
    },
}

/// News that brings a restored cluster nearer to normal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// A list of this version says that these hosts had volumes.
    ExpectHosts(Vec<HostName>, Version),
    /// All that this relay's lists hold has been applied.
    Listed(String),
    /// An admin lets the backup's tokens work without the lists that are missing.
    ResumeTokens,
}

impl RecoveryStep {
    pub(crate) fn told(&self) -> String {
        match self {
            Self::ExpectHosts(hosts, _) => {
                let hosts = Vec::from_iter(hosts.iter().map(HostName::as_str)).join(", ");
                format!("these hosts joined after the backup, and have volumes: {hosts}")
            }
            Self::Listed(relay) => {
                format!("relay {relay} has said what was revoked after the backup")
            }
            Self::ResumeTokens => "the backup's tokens were resumed".into(),
        }
    }
}

impl Ledger {
    /// Notes that the rest of the present epoch is unknown. Earlier gaps stay while anything waits for them.
    pub(crate) fn open_gap(&mut self) {
        let (latest, before) = (self.version.epoch, &self.recovery.gaps);
        let mut gaps = Gaps { latest, unlisted: latest, ..Gaps::default() };
        if let Lists::Awaited { relays, has_one, suspended } = &self.recovery.lists
            && (self.awaits_resume() || !suspended.is_empty())
        {
            gaps.earlier = relays.iter().map(|it| (it.clone(), before.owed_by(it))).collect();
            let for_tokens = if suspended.is_empty() { Some(latest) } else { before.for_tokens };
            gaps.for_tokens = for_tokens.filter(|_| self.cluster_version() >= 2);
            if !has_one {
                gaps.unlisted = before.unlisted;
            }
        }
        (self.recovery.gaps, self.recovery.first_report) = (gaps, None);
    }

    /// Since when hosts have been able to report to the restored cluster.
    pub fn hears_hosts_since(&self) -> Option<Steady> {
        self.recovery.first_report
    }

    /// Whether `relay`, whose folder dates from the epoch `enrolled`, saw what its lists are awaited for.
    pub fn is_witness(&self, relay: &str, enrolled: u64) -> bool {
        let Recovery { lists, gaps, .. } = &self.recovery;
        let is_first = matches!(lists, Lists::Awaited { has_one: false, .. });
        enrolled <= gaps.owed_by(relay) && (!is_first || enrolled <= gaps.unlisted)
    }

    /// The steps that follow once all the lists of these relays have been applied. Each comes with the
    /// epoch in which it enrolled.
    pub fn after_lists_of<'a>(
        &self,
        heard: impl Iterator<Item = (&'a str, u64)>,
    ) -> Vec<RecoveryStep> {
        let Lists::Awaited { relays, .. } = &self.recovery.lists else { return Vec::new() };
        let heard = BTreeMap::from_iter(heard);
        let witnesses = heard.iter().filter(|(relay, enrolled)| {
            self.awaits_list_of(relay) && self.is_witness(relay, **enrolled)
        });
        let clears_tokens = self.recovery.gaps.for_tokens.is_some_and(|gap| {
            let saw_it = |enrolled: &u64| *enrolled <= gap;
            heard.values().any(saw_it)
                && relays.iter().all(|it| heard.get(it.as_str()).is_some_and(saw_it))
        });
        let resumed =
            (clears_tokens && self.has_suspended_tokens()).then_some(RecoveryStep::ResumeTokens);
        witnesses.map(|(relay, _)| RecoveryStep::Listed((*relay).into())).chain(resumed).collect()
    }

    /// Whether any token waits for the lists.
    pub fn has_suspended_tokens(&self) -> bool {
        matches!(&self.recovery.lists, Lists::Awaited { suspended, .. } if !suspended.is_empty())
    }

    /// Whether hosts and gateways are told nothing, since any of them may have been revoked. Release 0.5
    /// let volumes resume first, and such a cluster keeps its hosts.
    pub fn withholds_orders(&self) -> bool {
        self.has_suspended_tokens() && self.awaits_resume()
    }

    /// What waits for the relays' lists, and the ways out.
    pub fn explain_hold(&self) -> Option<String> {
        let missing = self.missing_lists().filter(|_| self.has_suspended_tokens())?;
        let orders =
            if self.withholds_orders() { "hosts and gateways get no orders, and " } else { "" };
        Some(format!(
            "the cluster was restored, and {missing}. Meanwhile {orders}the backup's tokens are \
             suspended. Bring the relays back; or revoke what was revoked after the backup, and run \
             `tailbound token resume`"
        ))
    }

    /// Why a join token of the epoch `issued` must wait, if it must. One that `takes_any_name` could
    /// take that of a node which the backup lacks: the lists name relays and gateways, but not hosts.
    pub fn holds_enrolment(
        &self,
        issued: u64,
        takes_any_name: bool,
        is_host: bool,
    ) -> Option<String> {
        let lists = self.missing_lists().filter(|_| self.has_suspended_tokens());
        if let Some(missing) = lists.filter(|_| takes_any_name || issued < self.version.epoch) {
            return Some(format!(
                "the cluster was restored, and {missing}. Bring the relays back, or use a new join \
                 token made with --name"
            ));
        }
        (takes_any_name && is_host && self.awaits_resume()).then(|| {
            "the cluster was restored, and a host that it does not know yet may have this name. Use a \
             join token made with --name, or run `tailbound volume resume` once every host is back"
                .into()
        })
    }

    /// Whether the last entry is of disk format 2 or earlier.
    pub fn is_of_format_2(&self) -> bool {
        self.recovery.search == Search::ClosedAtUpgrade(self.version.index)
    }

    /// Whether `node` may have enrolled under that format, which did not record every relay.
    pub fn may_have_missed(&self, node: &str) -> bool {
        node.starts_with("relay/") && matches!(self.recovery.search, Search::ClosedAtUpgrade(_))
    }

    /// Has a ledger that is being restored wait for the relays' lists. `has_list` says that its own
    /// server has one from the backup's epoch.
    pub fn await_lists(&mut self, has_list: bool) {
        let relays = self.access.enrolled.keys().filter_map(|node| node.strip_prefix("relay/"));
        let relays = relays.map(String::from).collect();
        let (has_one, suspended) = match std::mem::take(&mut self.recovery.lists) {
            Lists::Complete => (has_list, OrdSet::new()),
            Lists::Awaited { has_one, suspended, .. } => (has_list && has_one, suspended),
        };
        self.recovery.lists = Lists::Awaited { relays, has_one, suspended };
        self.strike_relay(None);
    }

    /// Suspends every token until those lists have come, and adds one that works.
    pub fn suspend_tokens(&mut self, hash: [u8; 32], admin: Token) {
        if let Lists::Awaited { suspended, .. } = &mut self.recovery.lists {
            suspended.extend(self.access.tokens.keys().copied());
        }
        self.grant_token(hash, admin);
    }

    /// Ends their suspension in a ledger that is being restored.
    pub fn resume_tokens(&mut self) {
        self.recover(&RecoveryStep::ResumeTokens);
    }

    /// Whether the token of this hash may have been revoked after the backup.
    pub fn is_suspended(&self, hash: &[u8; 32]) -> bool {
        matches!(&self.recovery.lists, Lists::Awaited { suspended, .. } if suspended.contains(hash))
    }

    /// Says which lists are missing, if any is.
    pub fn missing_lists(&self) -> Option<String> {
        let Lists::Awaited { relays, .. } = &self.recovery.lists else { return None };
        Some(match listed(relays.iter().cloned()) {
            Some(relays) => {
                format!("these relays have not said what happened after the backup: {relays}")
            }
            None => "no server or relay remembers what happened after the backup".into(),
        })
    }

    /// Whether the lists of `relay` would be news.
    pub fn awaits_list_of(&self, relay: &str) -> bool {
        matches!(&self.recovery.lists, Lists::Awaited { relays, has_one, .. }
            if relays.contains(relay) || !has_one)
    }

    /// The step that makes the search wait for those of a list's `hosts` that it does not know of.
    pub fn expect_hosts(&self, hosts: &[HostName], version: Version) -> Option<RecoveryStep> {
        let Search::Open { listed, .. } = &self.recovery.search else { return None };
        let is_news = |host: &&HostName| {
            self.is_missing(host, version) && listed.get(*host).is_none_or(|then| *then < version)
        };
        let news = Vec::from_iter(hosts.iter().filter(is_news).cloned());
        (!news.is_empty()).then_some(RecoveryStep::ExpectHosts(news, version))
    }

    /// Whether a host that a list had `then` is unknown here, and nobody has written it off since.
    pub(crate) fn is_missing(&self, host: &HostName, then: Version) -> bool {
        self.host_named(host.as_str()).is_none()
            && self.access.revocation(host).is_none_or(|it| !it.barred || it.at <= then)
    }

    /// Whether the cluster was restored, and no operator has said since that every volume is known.
    pub fn awaits_resume(&self) -> bool {
        matches!(self.recovery.search, Search::Open { .. })
    }

    /// Whether that is so, and folders of one serial may have had their replica's writes in turn.
    pub(crate) fn serials_may_repeat(&self) -> bool {
        matches!(self.recovery.search, Search::Open { has_order: false, .. })
    }

    pub(crate) fn open_search(&mut self) {
        self.recovery.search = match std::mem::take(&mut self.recovery.search) {
            open @ Search::Open { .. } => open,
            closed => Search::Open {
                has_order: closed != Search::ClosedAtUpgrade(self.version.index),
                listed: OrdMap::new(),
            },
        };
    }

    pub(crate) fn recover(&mut self, step: &RecoveryStep) {
        match (step, &mut self.recovery) {
            (
                RecoveryStep::ExpectHosts(hosts, version),
                Recovery { search: Search::Open { listed, .. }, .. },
            ) => {
                for host in hosts {
                    let then = listed.entry(host.clone()).or_default();
                    *then = *version.max(then);
                }
            }
            (
                RecoveryStep::Listed(relay),
                Recovery { lists: Lists::Awaited { has_one, .. }, .. },
            ) => {
                *has_one = true;
                self.strike_relay(Some(relay));
            }
            (
                RecoveryStep::ResumeTokens,
                Recovery { lists: Lists::Awaited { suspended, .. }, .. },
            ) => {
                suspended.clear();
            }
            _ => {}
        }
    }

    /// Stops waiting for a relay that has given its lists or is revoked now, and ends a wait that is over.
    pub(crate) fn strike_relay(&mut self, relay: Option<&str>) {
        if let Lists::Awaited { relays, has_one, .. } = &mut self.recovery.lists {
            relay.map(|relay| relays.remove(relay));
            if relays.is_empty() && *has_one {
                self.recovery.lists = Lists::Complete;
            }
        }
    }
}

/// Names the first few, for a message.
pub(crate) fn listed(mut all: impl Iterator<Item = String>) -> Option<String> {
    let named: Vec<_> = all.by_ref().take(10).collect();
    match all.count() {
        _ if named.is_empty() => None,
        0 => Some(named.join(", ")),
        more => Some(format!("{} and {more} more", named.join(", "))),
    }
}
