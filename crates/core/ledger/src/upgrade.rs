//! Keeps out of the log what some server could not read. `tailbound_model::cluster_version` has the rules.

use std::cell::Cell;

use serde::Serialize;
use tailbound_model::{
    Template,
    cluster_version::{ADDED, Added, LATEST},
};

use crate::{Change, Command, Event, EventKind, Host, HostChange, JobChange, Ledger, Refusal};

impl Ledger {
    /// The version that every server is known to have.
    pub fn cluster_version(&self) -> u32 {
        self.cluster_version.max(1)
    }

    pub(crate) fn raise_version(&mut self, version: u32) {
        if version > self.cluster_version() {
            if self.cluster_version() == 3 {
                self.number_waiting_versions();
            }
            self.cluster_version = version;
            self.recount_teams();
            // Every server then snapshots and drops its log, which followed the rules of the last version.
            self.erased_at = self.version.index;
            self.record(Event::new(EventKind::Upgraded).because(&*format!("to version {version}")));
        }
    }

    /// What may be proposed in place of `command`.
    pub(crate) fn readable_by_all(&self, command: Command) -> Command {
        match self.cluster_version() {
            LATEST.. => command,
            version => readable_at(version, ADDED, command),
        }
    }
}

impl Host {
    /// The name of something in `template` that its agent is too old to know, and would ignore.
    pub(crate) fn too_old_for(&self, template: &Template) -> Option<&'static str> {
        let version = self.hello.version.max(1);
        (version < LATEST).then(|| later_than(version, ADDED, template))?.map(|(.., name)| name)
    }
}

fn find(version: u32, added: &[Added], kind: &str, name: &str) -> Option<Added> {
    added.iter().copied().find(|it| it.0 > version && (it.1, it.2) == (kind, name))
}

/// Something in `value` that `version` lacks.
pub(crate) fn later_than(version: u32, added: &[Added], value: &impl Serialize) -> Option<Added> {
    let found = Cell::new(None);
    tailbound_codec::encode_filtered(value, &|kind, name| {
        found.set(found.get().max(find(version, added, kind, name)));
        true
    });
    found.get()
}

fn readable_at(version: u32, added: &[Added], mut command: Command) -> Command {
    // A newer agent is heard as an older leader would hear it. A client's request is never trimmed.
    for change in &mut command.changes {
        if let Change::Host(change @ (HostChange::Register(_) | HostChange::Report(_))) = change {
            let is_known = |kind, name| find(version, added, kind, name).is_none();
            let trimmed = tailbound_codec::encode_filtered(change, &is_known);
            *change = tailbound_codec::decode(&trimmed).expect("a new field can be left out");
        }
    }
    let Some((needed, _, name)) = later_than(version, added, &command) else { return command };
    let refusal = Refusal::Invalid(format!(
        "`{name}` needs cluster version {needed}, and the cluster stays at version {version} until \
         every server has been upgraded"
    ));
    Command {
        changes: vec![Change::Job(JobChange::Refuse { job: None, refusal, of_file: false })],
        ..command
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::{Incarnation, JobId};
    use tailbound_wire::Hello;

    use super::*;
    use crate::{BatchChange, ClusterChange, Entry, Stamp};

    const SOME: &[Added] =
        &[(2, "Run", "scheduled"), (3, "JobChange", "StopJob"), (2, "Hello", "virtio")];

    fn refusal_at(version: u32, change: Change) -> Option<String> {
        let proposed = readable_at(version, SOME, change.clone().into());
        match &proposed.changes[..] {
            [same] if *same == change => None,
            [Change::Job(JobChange::Refuse { refusal, .. })] => Some(refusal.to_string()),
            other => panic!("it became {other:?}"),
        }
    }

    #[test]
    fn a_new_command_is_refused_until_its_version() {
        let stop = || Change::Job(JobChange::StopJob(JobId(1)));
        assert!(refusal_at(2, stop()).unwrap().contains("`StopJob` needs cluster version 3"));
        assert_eq!(refusal_at(3, stop()), None);
    }

    #[test]
    fn a_new_field_is_refused_only_if_it_is_set() {
        let run = |scheduled| {
            Change::Batch(BatchChange::Run { job: JobId(1), scheduled, terms: Default::default() })
        };
        assert_eq!(refusal_at(1, run(false)), None);
        assert!(refusal_at(1, run(true)).unwrap().contains("`scheduled` needs cluster version 2"));
        assert_eq!(refusal_at(2, run(true)), None);
    }

    #[test]
    fn a_newer_agent_registers_without_what_an_older_server_would_skip() {
        let register = |virtio| {
            let named = tailbound_codec::encode(&std::collections::BTreeMap::from([(0, "h1")]));
            let hello = tailbound_codec::decode(&named).unwrap();
            let hello = Hello { incarnation: Incarnation(7), virtio, ..hello };
            Command::from(Change::Host(HostChange::Register(hello)))
        };
        assert_eq!(readable_at(1, SOME, register(true)), register(false));
        assert_eq!(readable_at(2, SOME, register(true)), register(true));
    }

    #[test]
    fn the_version_only_rises_and_each_rise_asks_for_a_snapshot() {
        let mut ledger = Ledger::default();
        for (index, version) in [(1, 1), (2, 3), (3, 2)] {
            let commands = vec![Change::Cluster(ClusterChange::Raise(version)).into()];
            ledger.apply(
                index,
                &Entry { stamp: Stamp::default(), commands, blind: Default::default() },
            );
        }
        assert_eq!((ledger.cluster_version(), ledger.erased_at()), (3, 2));
    }
}
