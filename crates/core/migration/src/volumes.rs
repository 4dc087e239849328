//! Format 3 kept what it knew of volumes in sets beside them. Today each has one state.
//!
//! Its moves compared only sizes, and those of format 2 nothing. So a move that has not ended is
//! verified anew, and no spare is taken for unused: it may be the only whole copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tailbound_model::Mono;
use tailbound_wire::Source;

use crate::{
    format3::ledger::{HostId, Volume, VolumeRole, volumes::Notes},
    tree::{Edit, Value, tree},
};

/// The states of `ledger::copy` that old data can be in.
#[derive(Serialize)]
enum CopyState {
    Current,
    Arriving(Move),
    Unconfirmed(Option<Move>),
    Spare,
    Removing,
}

#[derive(Clone, Serialize)]
struct Move {
    from: Option<(u64, HostId)>,
    source: Source,
}

/// A variant that has contents.
fn variant(name: &str, contents: impl Serialize) -> Value {
    Value::Map(vec![(name.into(), tree(&contents))])
}

/// Gives the ledger's volumes their states, and the ledger its `recovery`.
pub fn fold_notes(ledger: &mut Value, notes: &Notes) {
    let epoch: u64 = ledger.field("version").field("epoch").read();
    let volumes = ledger.field("volumes");
    let mut entries = volumes.field("all").items();
    let old: Vec<Volume> = entries.iter().map(|it| it.read()).collect();
    let replicas = old.chunk_by(|a, b| (&a.id.job, a.id.replica) == (&b.id.job, b.id.replica));
    for (entry, (volume, state)) in
        entries.iter_mut().zip(replicas.flat_map(|it| states(it, notes)))
    {
        entry.remove("role");
        entry.remove("made");
        entry.set("state", state);
        entry.set("used_in", 0_u64);
        entry.set(
            "on_disk",
            match notes.moved_from.get(&volume.key()) {
                Some(serials) => variant("Copied", serials),
                None => if volume.made { "Made" } else { "Unmade" }.into(),
            },
        );
    }

    let parents: BTreeMap<HostId, String> = volumes.remove("parents").read();
    let hosts = parents.keys().chain(&notes.reported).chain(notes.lingering.keys());
    let reports = hosts.map(|host| {
        let mut report = Value::Map(Vec::new());
        report.set("epoch", if notes.reported.contains(host) { epoch } else { 0 });
        report.set("parent", parents.get(host));
        report.set("lingering", notes.lingering.get(host).cloned().unwrap_or_default());
        report.set("question", Mono(0));
        (host, report)
    });
    volumes.set("reports", BTreeMap::from_iter(reports));
    volumes.set("marks", BTreeSet::from_iter(notes.former_marks.iter().chain(&notes.mark)));

    let mut recovery = Value::Map(Vec::new());
    recovery.set("lists", "Complete");
    recovery.set("search", search(notes));
    ledger.set("recovery", recovery);
}

fn search(notes: &Notes) -> Value {
    if !notes.is_searching {
        return notes
            .upgraded_at
            .map_or("Closed".into(), |index| variant("ClosedAtUpgrade", index));
    }
    let mut open = Value::Map(Vec::new());
    open.set("has_order", notes.upgraded_at != Some(notes.restored_at));
    open.set("listed", Value::Map(Vec::new()));
    variant("Open", open)
}

/// The state of each of one replica's folders.
fn states<'a>(
    folders: &'a [Volume],
    notes: &Notes,
) -> impl Iterator<Item = (&'a Volume, CopyState)> {
    let home = folders.iter().find(|it| it.role == VolumeRole::Home);
    let arrival = home.and_then(|home| arrival(home, folders, notes));
    folders.iter().map(move |volume| {
        let state = match volume.role {
            VolumeRole::Home if notes.unsure.contains(&volume.key()) => {
                CopyState::Unconfirmed(arrival.clone())
            }
            VolumeRole::Home => arrival.clone().map_or(CopyState::Current, CopyState::Arriving),
            // The removal of a source was waiting for the move to end.
            VolumeRole::Removing if arrival.is_none() => CopyState::Removing,
            VolumeRole::Removing | VolumeRole::Spare => CopyState::Spare,
        };
        (volume, state)
    })
}

fn arrival(home: &Volume, folders: &[Volume], notes: &Notes) -> Option<Move> {
    let (source, host) = match notes.sources.get(&home.key()) {
        Some((source, _)) => source.clone(),
        // Format 2 left no note of a move but the name that both folders have.
        None if notes.untried.contains(&home.key()) => folders
            .iter()
            .find(|it| it.id == home.id && it.host != home.host && !it.was_found())?
            .key(),
        None => return None,
    };
    Some(match host == home.host {
        true => Move { from: None, source: Source::Unverified },
        false => Move { from: Some((source.serial, host)), source: Source::Reading },
    })
}

/// `VolumeUse`, in an agent's record. No count of files lets a replica start.
pub fn volume_use(volume: &mut Value) {
    if let Some(source) = volume.variant("source").and_then(Edit::some) {
        *source = tree(&Source::Reading);
    }
}
