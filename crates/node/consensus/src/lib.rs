//! Raft replication behind a restart gate.
