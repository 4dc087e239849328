//! The versions that a job has had, and those to which it can return.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobSpec, Shape, Template, UnixMillis};

use crate::{Cause, FailedVersion, Job, Proof, Release, Rollout};

/// How many programs' good versions are kept.
const KEPT: usize = 10;
/// How many versions its history lists, besides those.
pub(crate) const LISTED: usize = 20;

/// How one version came, and how it fared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionNote {
    /// The version.
    pub version: u32,
    /// When it was accepted.
    pub time: UnixMillis,
    /// The token that asked for it. An automatic rollback has none.
    pub by: Option<Arc<str>>,
    /// Why it was made.
    pub cause: Cause,
    /// The version to which a rollback returned.
    pub restores: Option<u32>,
    /// What differs from the version before.
    pub changes: Arc<str>,
    /// How far it came.
    pub rollout: Rollout,
    /// Why it failed, if it did.
    pub failure: Option<Arc<str>>,
    /// Whether it was a canary, and was promoted.
    pub promoted: bool,
    /// How many numbers lie between it and the version that it replaced. Those had not started.
    #[serde(default)]
    pub passed_over: u32,
    /// Whether it had taken over some places for good, when another file cut its rollout short.
    #[serde(default)]
    pub has_served: bool,
}

impl Release {
    /// Whether `spec` is the same but for a service's number of replicas, as after a scale or a restart.
    pub fn is_same_program(&self, spec: &JobSpec) -> bool {
        let are_services = [&self.spec.shape, &spec.shape].map(Shape::is_batch) == [false; 2];
        let shape = if are_services { &self.spec.shape } else { &spec.shape };
        *self.spec
            == JobSpec { shape: shape.clone(), keeps_max: self.spec.keeps_max, ..spec.clone() }
    }
}

impl Job {
    /// The last good version before the present one, which is put back if that fails. It may be of
    /// the same program.
    pub fn stable(&self) -> Option<&Release> {
        self.ways_back().next_back()
    }

    /// The good versions to which it may return without a client naming one, oldest first.
    pub fn ways_back(&self) -> impl DoubleEndedIterator<Item = &Release> {
        self.good.iter().filter(|it| !it.is_left)
    }

    /// Whether `task` runs that version.
    pub fn is_stable(&self, task: &crate::Task) -> bool {
        self.stable().is_some_and(|good| good.revision == task.revision)
    }

    /// Whether `task` is left over from a version that failed, was rolled back or gave way to a canary.
    pub fn has_given_up(&self, task: &crate::Task) -> bool {
        let mut since = self.notes.iter().filter(|it| it.version >= task.revision);
        task.revision != self.current.revision
            && !self.is_stable(task)
            && (self.canary.is_some()
                || since.any(|it| it.failure.is_some() || it.cause == Cause::Rollback))
    }

    /// The last good version of another program than the present one.
    pub fn previous_program(&self) -> Option<&Release> {
        self.earlier_programs().next()
    }

    /// The last such version that did not run badly, to which a client rolls back.
    pub fn previous_sound_program(&self) -> Option<&Release> {
        self.earlier_programs()
            .find(|it| !self.ran_badly(it.version) && it.watch().proof != Proof::Worse)
    }

    /// The last good version with another template, which is put back if the present one fails its watch.
    pub fn previous_template(&self) -> Option<&Release> {
        self.ways_back().rfind(|it| it.spec.template != self.spec().template)
    }

    /// Why the present version was made. Early releases kept no note of that.
    pub fn cause(&self) -> Option<Cause> {
        self.notes.last().map(|note| note.cause)
    }

    /// The version that `version` replaced when it started.
    pub fn version_before(&self, version: u32) -> u32 {
        let note = self.notes.iter().rfind(|it| it.version == version);
        version.saturating_sub(1 + note.map_or(0, |it| it.passed_over))
    }

    /// The versions that have started since `version` did, latest first.
    pub fn versions_since(&self, version: u32) -> impl Iterator<Item = u32> {
        let all =
            std::iter::successors(Some(self.current.version), |it| Some(self.version_before(*it)));
        all.take_while(move |it| *it > version)
    }

    /// The good versions of other programs than the present one, latest first.
    fn earlier_programs(&self) -> impl Iterator<Item = &Release> {
        self.ways_back().rev().filter(|it| !it.is_same_program(&self.file().spec))
    }

    /// Why one of its versions failed, if it is known to have.
    pub fn failure_of(&self, version: u32) -> Option<&str> {
        let latest = self.failed_version.as_ref().filter(|it| it.version == version);
        let noted = || self.notes.iter().find(|it| it.version == version)?.failure.as_deref();
        latest.map(|it| &*it.reason).or_else(noted)
    }

    /// The version that failed and the good one that was put back, if that is the job's newest change.
    /// That rollback may have failed too.
    pub fn rolled_back_failure(&self) -> Option<(u32, &Release)> {
        let Release { version, revision, spec, .. } = &self.current;
        let failed =
            Some(self.version_before(*version)).filter(|it| self.failure_of(*it).is_some());
        let failed = failed.filter(|_| self.cause().is_none_or(|it| it == Cause::Rollback));
        let restored = self.notes.last().and_then(|note| note.restores);
        let is_back = |it: &Release| it.spec == *spec || restored == Some(it.version);
        failed.zip(self.stable().filter(|it| is_back(it) && it.revision == *revision))
    }

    /// The version that failed, if no client asked for that rollback.
    pub fn undone_version(&self) -> Option<u32> {
        let is_automatic = self.notes.last().is_none_or(|note| note.by.is_none());
        self.rolled_back_failure().filter(|_| is_automatic).map(|(failed, _)| failed)
    }

    /// Its failure, unless the rollback has had one since.
    pub fn undone_failure(&self) -> Option<&FailedVersion> {
        self.failed_version.as_deref().filter(|it| Some(it.version) == self.undone_version())
    }

    /// The latest version whose program `task` runs.
    pub fn version_of(&self, task: &crate::Task) -> u32 {
        if let Some(run) = self.run_numbered(task.run).filter(|run| run.is_apart) {
            return run.version;
        }
        let mut known = self.good.iter().chain([self.file()]);
        known.rfind(|it| it.revision == task.revision).map_or(task.revision, |it| it.version)
    }

    /// The good version of the program of `spec`.
    pub fn good_version_of(&self, spec: &JobSpec) -> Option<&Release> {
        self.good.iter().find(|it| it.is_same_program(spec))
    }

    pub(crate) fn add_note(&mut self, note: VersionNote) {
        // Most jobs are short batch jobs of one version, and a million of them are kept.
        if note.version == 1 && self.spec().shape.is_batch() {
            return;
        }
        let is_kept = |old: &&VersionNote| {
            ((note.version - old.version) as usize) < LISTED
                || self.good.iter().any(|it| it.version == old.version)
        };
        self.notes = self.notes.iter().filter(is_kept).chain([&note]).cloned().collect();
    }

    /// Changes the note of the present version. One that an earlier release declared has none.
    pub(crate) fn edit_note(&mut self, edit: impl FnOnce(&mut VersionNote)) {
        if let Some(note) = Arc::make_mut(&mut self.notes).last_mut() {
            edit(note);
        }
    }

    /// Makes `release` the last good version, in place of any other of its program.
    /// Batch versions that ran badly are counted apart, so that they push out no sound one.
    pub(crate) fn keep_as_good(&mut self, release: Release, cluster_version: u32) {
        self.drop_program(&release.spec);
        self.drop_left_versions();
        self.good.push(release);
        let versions = self.good.iter().rev().map(|it| it.version);
        let (bad, sound): (Vec<_>, Vec<_>) =
            versions.partition(|it| cluster_version >= 2 && self.ran_badly(*it));
        let dropped =
            Vec::from_iter([bad, sound].into_iter().flat_map(|it| it.into_iter().skip(KEPT)));
        self.good.retain(|it| !dropped.contains(&it.version));
    }

    /// Notes the present version as a rollback of the job as it was `before`. No later one is to return to
    /// that program, or to any that this one passed over. This one may fail while they still serve, so
    /// a client can name them until a version has rolled out.
    pub(crate) fn note_rollback(&mut self, before: &Job, cluster_version: u32) {
        let target = self.good.iter().position(|it| it.is_same_program(self.spec()));
        let target = target.and_then(|position| self.good.drain(position..).next());
        self.drop_program(before.spec());
        let revision = self.current.revision;
        self.good.extend(target.map(|it| Release { revision, is_left: false, ..it }));
        if cluster_version < 3 || self.spec().shape.is_batch() {
            return;
        }
        let rolled_out = Some(&before.current).filter(|_| before.rollout == Rollout::Complete);
        let earlier = before
            .good
            .iter()
            .filter(|it| rolled_out.is_none_or(|latest| !it.is_same_program(&latest.spec)));
        let left = earlier.chain(rolled_out).filter(|it| {
            !it.is_same_program(self.spec()) && self.good_version_of(&it.spec).is_none()
        });
        let left = Vec::from_iter(left.map(|it| Release { is_left: true, ..it.clone() }));
        self.good.extend(left);
    }

    /// A version has rolled out in the place of those that rollbacks left.
    pub(crate) fn drop_left_versions(&mut self) {
        self.good.retain(|it| !it.is_left);
    }

    /// Forgets the last good version that can no longer run, and those before it, so that no
    /// rollback passes over one unnoticed.
    pub(crate) fn forget_versions_through(&mut self, cannot_run: impl Fn(&Template) -> bool) {
        self.good.retain(|it| !(it.is_left && cannot_run(&it.spec.template)));
        if let Some(last) = self.good.iter().rposition(|it| cannot_run(&it.spec.template)) {
            self.good.drain(..=last);
        }
        let present = self.current.revision;
        self.templates.retain(|revision, it| *revision == present || !cannot_run(it));
    }

    /// No rollback is to return to a version since the present template came.
    pub(crate) fn drop_template(&mut self) {
        let last = self.previous_template().map_or(0, |it| it.version);
        self.good.retain(|it| it.version <= last);
    }

    /// No rollback is to return to the program of `spec`.
    pub(crate) fn drop_program(&mut self, spec: &JobSpec) {
        self.good.retain(|it| !it.is_same_program(spec));
    }
}
