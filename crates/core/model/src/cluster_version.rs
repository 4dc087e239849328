//! What each release has added to the log, so that servers of two releases can share one.
//!
//! The cluster commits a version once every server has it. Until then the leader keeps everything in
//! [`ADDED`] that is of a later version out of the log, and a host gets a job only if its agent knows all
//! that the job uses. After a release, to change a type that is in the log or the ledger:
//!
//! 1. Add the field or variant last (see `tailbound_codec`), and list it in [`ADDED`] under the next version.
//! 2. If an existing command now does something else, or sets a new field of the ledger, keep its old
//!    rule for as long as `Ledger::cluster_version` is below that version.
//!
//! Every server snapshots at the entry that raises the version, so an old rule is needed only by a
//! cluster that has yet to be raised, and no release needs a frozen copy of the ledger.

/// A version, the name of a type, and the name of the field or variant that came with that version.
/// A variant's own fields go under its name. The names are serde's.
pub type Added = (u32, &'static str, &'static str);

/// Everything that has come since version 1.
pub const ADDED: &[Added] = &[
    (2, "Job", "placed"),
    (2, "Progress", "wary_until"),
    (2, "Gaps", "for_tokens"),
    (2, "AccessChange", "KeepNodeRekeyed"),
    (2, "BatchRun", "scheduled"),
    (2, "BatchRun", "extra"),
    (2, "BatchRun", "follows"),
    (2, "BatchRun", "repeated_as"),
    (2, "BatchRun", "awaits_cut_tasks"),
    (2, "BatchRun", "has_own_values"),
    (2, "BatchRun", "has_variables"),
    (2, "Course", "habits"),
    (2, "RolloutChange", "NoteHabits"),
    (2, "RolloutChange", "FailWatch"),
    (2, "Host", "written_off"),
    (2, "Declaration", "unroutable"),
    (2, "Release", "ran_badly"),
    (3, "ClusterChange", "Write"),
    (3, "Ledger", "timeline"),
    (3, "JobChange", "RefuseQuota"),
    (3, "ClusterChange", "Latency"),
    (3, "Ledger", "latency"),
    (3, "ClusterChange", "NoteUse"),
    (3, "Ledger", "cell_use"),
    (3, "Point", "total"),
    (3, "Point", "pressure"),
    (3, "Profile", "slowdown"),
    (3, "Job", "shared_limit"),
    (3, "JobSpec", "never_sheds"),
    (3, "JobSpec", "time_zone"),
    (3, "Template", "every_host"),
    (3, "Template", "args"),
    (3, "Template", "mounts"),
    (3, "Template", "dotted_variables"),
    (3, "JobChange", "Deferral"),
    (3, "JobChange", "FollowHosts"),
    (3, "Ledger", "deferred"),
    (3, "Receipt", "deferred"),
    (3, "Job", "last_runs"),
    (3, "Check", "external"),
    (3, "Users", "counted"),
    (3, "Record", "user"),
    (3, "Report", "seals"),
    (3, "Holdings", "mount_point"),
    (3, "HostReport", "mount_point"),
    (3, "ReadOrder", "evidence"),
    (3, "Volume", "evidence"),
    (3, "VolumeOrder", "Accept"),
    (3, "Release", "watch"),
    (3, "Release", "is_left"),
    (3, "AccessChange", "MakeJoinToken"),
    (3, "Receipt", "join_token"),
    (3, "Progress", "scores"),
    (3, "Progress", "blind"),
    (3, "Entry", "blind"),
    (3, "RolloutChange", "Score"),
    (3, "RolloutChange", "Condemn"),
    (3, "Grant", "control"),
    (3, "Course", "control"),
    (3, "JobSpec", "keeps_max"),
    (3, "Recovery", "first_report"),
    (3, "Volume", "is_missing"),
    (3, "Job", "hearing"),
    (3, "RolloutChange", "Hear"),
    (3, "EventKind", "Acquitted"),
    (3, "Ties", "silent_proxies"),
    (3, "Ties", "callers"),
    (3, "Ties", "fanout"),
    (3, "EventKind", "ProxySilent"),
    (3, "EventKind", "ProxyCleared"),
    (4, "Seal", "folder"),
    (4, "Source", "InPlace"),
    (4, "Seal", "books_from"),
    (4, "Seal", "forgets"),
    (4, "Manifest", "earlier_books"),
    (4, "Manifest", "has_torn_books"),
    (4, "Team", "origin"),
    (4, "ClusterChange", "NoteGateway"),
    (4, "Ledger", "gateways"),
    (4, "Holdings", "bare"),
    (4, "Track", "last_life"),
    (4, "Progress", "vacated"),
    (4, "Edit", "GiveUp"),
    (4, "Edit", "ImportLate"),
    (4, "Manifest", "has_late_import"),
    (4, "FolderId", "disk"),
];

/// The version of this program.
pub const LATEST: u32 = 4;
