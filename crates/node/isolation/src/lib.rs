//! The kernel's side of protection: groups of processes, the knobs on them, and their counters.
//!
//! [`Isolation::open`] uses cgroups (v2, v1 or a hybrid) beneath the cgroup that the process was
//! started in, and plain process controls where it may not write there. All state lives in the
//! kernel, or in a folder of records without cgroups, so any process that opens the same key finds
//! the same tasks.
//!
//! ```text
//! tailbound-KEY-committed/job-7/task-41    weighted by its reservation, never capped
//! tailbound-KEY-batch/job-9/task-52        idle priority; the knobs act on job-9
//! ```
//!
//! The two trees are siblings so that best-effort work yields to the agent too. To yield to other
//! systemd units, the batch tree goes beneath an idle unit of its own: see [`Home::with_batch`].

mod accepted;
mod backend;
mod bpf;
mod brand;
mod cgroup;
mod counters;
mod cpuset;
mod dirty;
mod disk_use;
mod egress;
mod error;
mod group;
mod home;
mod host;
mod joiner;
mod link;
mod mount_table;
mod nat;
mod netlink;
mod process;
mod qdisc;
mod sockets;
mod tap;
mod topology;
mod workers;
mod writes;

pub use accepted::{Accepted, Closings};
pub use brand::Brand;
pub use cgroup::{Lent, NamedCgroup, Undo};
pub use counters::{Receivers, RunQueue, RunQueueCounter};
pub use cpuset::CpuSet;
pub use dirty::{DirtyFiles, Flush};
pub use disk_use::{DiskCounter, WriteCounter};
pub use error::{Error, Result};
pub use group::{JobGroup, TaskGroup, TaskKey};
pub use home::Home;
pub use host::{Config, Isolation, Knobs};
pub use joiner::{Invitation, Joiner};
pub use link::Link;
pub use mount_table::mount_points;
pub use nat::{Ends, Nat, Redirect};
pub use process::{started, with_descendants};
pub use qdisc::{Qdisc, Qdiscs};
pub use rustix::process::Signal;
pub use sockets::{
    Call, Socket, SocketId, Sockets, ephemeral_ports, socket_inodes, takes, tcp_sockets,
};
pub use tap::{Bell, Packet, Stacked, Tap};
pub use workers::WorkerCounter;
pub use writes::{FileId, Writes};
