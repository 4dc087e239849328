//! Counting and marking what each best-effort job sends.
//!
//! One small program on the best-effort cgroup sees every packet as it leaves its socket, so it misses
//! neither UDP nor a brief connection. A packet keeps its mark through bridges, bonds and VLANs, and no
//! firewall reload touches it. Program and table belong to the cgroup, and so outlive the agent.

use std::{
    fs::File,
    io,
    os::{fd::AsFd, unix::fs::MetadataExt},
    sync::Arc,
};

use tailbound_model::JobId;

use crate::{
    Error, Result,
    backend::{Backend, Node, batch_job},
    bpf::{self, Instruction, Map},
};

const ACTION: &str = "watch what best-effort work sends";
const MAX_JOBS: u32 = 65_536;
/// How deep the best-effort cgroup may lie. Inside a container, its depth cannot be known.
const MAX_DEPTH: i32 = 32;

#[derive(Debug)]
pub(crate) struct Egress {
    /// By a job's cgroup id: the bytes that it has sent, and the priority for its packets or 0.
    table: Map,
    backend: Arc<dyn Backend>,
}

impl Egress {
    /// Needs root and a mounted cgroup v2 tree.
    pub fn open(backend: Arc<dyn Backend>) -> Result<Self> {
        let unified = backend.unified_dir(Node::BATCH);
        let dir = unified.ok_or_else(|| Error::other(ACTION, "no cgroup v2 tree can be used"))?;
        let find_or_attach = || {
            let cgroup = File::open(&dir)?;
            if let Some(table) = Map::of_egress_program(cgroup.as_fd())? {
                return Ok(table);
            }
            let table = Map::create(MAX_JOBS)?;
            attach(&cgroup, &table)?;
            io::Result::Ok(table)
        };
        let table = find_or_attach().map_err(|cause| Error::other(ACTION, cause))?;
        let egress = Self { table, backend };
        let jobs = egress.backend.tasks(Node::BATCH).into_iter().map(|task| egress.add(task.job));
        crate::error::try_all(jobs)?;
        Ok(egress)
    }

    /// For a best-effort cgroup that has been made anew.
    pub fn attach_again(&self) -> Result<()> {
        let dir = self.backend.unified_dir(Node::BATCH).unwrap_or_default();
        let attached = File::open(dir).and_then(|cgroup| attach(&cgroup, &self.table));
        attached.map_err(|cause| Error::new(ACTION, cause))
    }

    /// Starts counting for a job whose group exists, unless that is being done.
    pub fn add(&self, job: JobId) -> Result<()> {
        self.enter(job, None)
    }

    /// Gives the job's packets this priority, by which a queue picks their class.
    pub fn mark(&self, job: JobId, priority: u32) -> Result<()> {
        self.enter(job, Some(priority.into()))
    }

    fn enter(&self, job: JobId, priority: Option<u64>) -> Result<()> {
        let failed = |cause| Error::new(format!("watch what job {job} sends"), cause);
        let id = self.id(job).map_err(failed)?;
        match self.table.get(id) {
            Some([_, held]) if priority.is_none_or(|priority| priority == held) => Ok(()),
            entry => {
                let sent = entry.map_or(0, |[sent, _]| sent);
                self.table.insert(id, [sent, priority.unwrap_or(0)]).map_err(failed)
            }
        }
    }

    /// Call it before the job's group is removed.
    pub fn forget(&self, job: JobId) {
        self.id(job).into_iter().for_each(|id| self.table.remove(id));
    }

    /// The bytes that the job has sent, with their headers.
    pub fn sent(&self, job: JobId) -> Option<u64> {
        self.table.get(self.id(job).ok()?).map(|[sent, _]| sent)
    }

    fn id(&self, job: JobId) -> io::Result<u64> {
        Ok(self.backend.unified_dir(batch_job(job)).unwrap_or_default().metadata()?.ino())
    }
}

fn attach(cgroup: &File, table: &Map) -> io::Result<()> {
    bpf::attach_to_egress(cgroup.as_fd(), &program(cgroup.metadata()?.ino(), table))
}

/// ```text
/// level = the one at which the packet's ancestor cgroup is `class`
/// if let Some(entry) = table[ancestor at level + 1] {
///     entry.sent += packet.len;
///     if entry.priority != 0 { packet.priority = entry.priority }
/// }
/// ```
fn program(class: u64, table: &Map) -> Vec<Instruction> {
    const ANCESTOR_CGROUP: i32 = 83;
    const LOOK_UP: i32 = 1;
    const PACKET: u8 = 6;
    const LEVEL: u8 = 7;
    const STACK: u8 = 10;
    let op = Instruction::new;
    let (copy, set) = (|to, from| op(0xbf, to, from, 0, 0), |to, value| op(0xb7, to, 0, 0, value));
    let (add, call) = (|to, value| op(0x07, to, 0, 0, value), |helper| op(0x85, 0, 0, 0, helper));
    let skip_if_zero = |register, count: usize| op(0x15, register, 0, count as i16, 0);
    let ancestor = [copy(1, PACKET), copy(2, LEVEL), call(ANCESTOR_CGROUP)];
    let pass = [set(0, 1), op(0x95, 0, 0, 0, 0)];

    let (read_length, add_to_sent) = (op(0x61, 1, PACKET, 0, 0), op(0xdb, 0, 1, 0, 0));
    let (read_priority, write_priority) = (op(0x79, 1, 0, 8, 0), op(0x63, PACKET, 1, 32, 0));
    let found = [read_length, add_to_sent, read_priority, skip_if_zero(1, 1), write_priority];
    let key = [op(0x7b, STACK, 0, -8, 0), copy(2, STACK), add(2, -8)];
    let look_up = [call(LOOK_UP), skip_if_zero(0, found.len())];

    let mut search = [&ancestor[..], &[add(LEVEL, 1)], &Instruction::word(1, class)].concat();
    let leave_if_equal = op(0x1d, 0, 1, 1 + pass.len() as i16, 0);
    search.push(leave_if_equal);
    let repeat_if_less = op(0xa5, LEVEL, 0, -1 - search.len() as i16, MAX_DEPTH);
    let start = [copy(PACKET, 1), set(LEVEL, 1)];
    let table = Instruction::map(1, table);
    [
        &start[..],
        &search,
        &[repeat_if_less],
        &pass,
        &ancestor,
        &key,
        &table,
        &look_up,
        &found,
        &pass,
    ]
    .concat()
}
