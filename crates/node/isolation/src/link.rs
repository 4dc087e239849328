//! Network priority on one interface, through `tc` and `nft`.
//!
//! An HTB root serves committed work, and whatever else the machine sends, first. Each best-effort
//! job borrows what is left through a class of its own. nftables picks a packet's class by its
//! socket's cgroup, which works with v2 and hybrid layouts alike.

use std::{
    collections::BTreeMap,
    io::Write,
    process::{Command, Stdio},
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use crate::{
    Error, Result,
    backend::{Backend, Node, batch_job},
    error::read,
    host::is_plain,
};

/// The handle of the queue beneath the committed class.
pub(crate) const COMMITTED_QUEUE: u32 = 0x7b10;
/// Job classes are numbered from here, by job id, so that every process derives the same one.
const FIRST_JOB_CLASS: u64 = 0x100;
const JOB_CLASSES: u64 = 0xfe00;
/// What a best-effort job gets even when committed work fills the link, so its connections live.
const TRICKLE_BITS: u64 = 64_000;

/// An interface that the agent may shape. It replaces the interface's root qdisc.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Its name, such as `eth0`.
    pub interface: String,
    /// The rate of the narrowest point behind it; by default, the speed that it reports.
    pub mbit: Option<u32>,
}

#[derive(Debug)]
pub(crate) struct Shaper {
    interface: String,
    pub bits_per_second: u64,
    backend: Arc<dyn Backend>,
    /// The class of each job that this process has classified.
    classes: Mutex<BTreeMap<JobId, u64>>,
}

impl Shaper {
    pub fn open(link: &Link, backend: Arc<dyn Backend>) -> Result<Self> {
        let interface = link.interface.clone();
        let action = format!("shape {interface:?}");
        if !is_plain(&interface) {
            return Err(Error::other(action, "that is not an interface name"));
        }
        if backend.unified_dir(Node::BATCH).is_none() {
            return Err(Error::other(action, "that needs root and a mounted cgroup v2 tree"));
        }
        let reported =
            || read(format!("/sys/class/net/{interface}/speed")).ok()?.trim().parse().ok();
        let mbit = link.mbit.or_else(reported).filter(|&mbit| mbit > 0);
        let mbit =
            mbit.ok_or_else(|| Error::other(action, "it reports no speed; give its rate"))?;
        let bits_per_second = u64::from(mbit) * 1_000_000;
        let shaper = Self { interface, bits_per_second, backend, classes: Mutex::default() };
        shaper.install()?;
        // A class that exists keeps its rate, since the process that capped it may be alive.
        let present = tc(&format!("class show dev {}", shaper.interface))?;
        let mut jobs = shaper.backend.tasks(Node::BATCH).into_iter().map(|task| task.job);
        jobs.try_for_each(|job| shaper.adopt(job, &present))?;
        Ok(shaper)
    }

    fn install(&self) -> Result<()> {
        let (dev, rate) = (&self.interface, self.bits_per_second);
        let shaped = tc(&format!("qdisc show dev {dev}"))?.contains("htb 7b: root");
        if !shaped {
            tc(&format!("qdisc replace dev {dev} root handle 7b: htb default 10"))?;
        }
        let (burst, assured) = (burst(rate), rate - rate / 100);
        tc(&format!(
            "class replace dev {dev} parent 7b: classid 7b:1 htb rate {rate} {burst}
             class replace dev {dev} parent 7b:1 classid 7b:10 htb rate {assured} ceil {rate} prio 0 {burst}
             qdisc replace dev {dev} parent 7b:10 handle {COMMITTED_QUEUE:x}: pfifo limit 1000"
        ))
        .map(drop)
    }

    /// Gives a job its class, unless it has one.
    pub fn add(&self, job: JobId) -> Result<()> {
        self.adopt(job, "")
    }

    /// As `add`, but leaves alone a class that is in the listing `present`.
    fn adopt(&self, job: JobId, present: &str) -> Result<()> {
        let mut classes = self.classes.lock();
        if classes.contains_key(&job) {
            return Ok(());
        }
        let candidates =
            (0..JOB_CLASSES).map(|n| FIRST_JOB_CLASS + (job.0 % JOB_CLASSES + n) % JOB_CLASSES);
        let class =
            candidates.into_iter().find(|class| !classes.values().any(|used| used == class));
        let class = class.ok_or_else(|| Error::other("classify a job", "no class is free"))?;
        if !present.contains(&format!("class htb 7b:{class:x} ")) {
            self.set_class(class, self.bits_per_second)?;
        }
        classes.insert(job, class);
        // Without its rule the job would send as committed work, so the next call must try again.
        self.classify(&classes).inspect_err(|_| _ = classes.remove(&job))
    }

    pub fn forget(&self, job: JobId) -> Result<()> {
        let mut classes = self.classes.lock();
        let Some(class) = classes.remove(&job) else { return Ok(()) };
        self.classify(&classes)?;
        tc(&format!("class del dev {} classid 7b:{class:x}", self.interface)).map(drop)
    }

    pub fn set_rate(&self, job: JobId, bytes_per_second: Option<u64>) -> Result<()> {
        let bits = bytes_per_second.map_or(u64::MAX, |bytes| bytes.saturating_mul(8));
        let class = self.classes.lock().get(&job).copied();
        class.map_or(Ok(()), |c| self.set_class(c, bits.clamp(TRICKLE_BITS, self.bits_per_second)))
    }

    pub fn remove(&self) -> Result<()> {
        let table = self.table();
        run("nft", "-f", &format!("add table {table}\ndelete table {table}"))?;
        tc(&format!("qdisc del dev {} root", self.interface)).map(drop)
    }

    fn set_class(&self, class: u64, ceiling: u64) -> Result<()> {
        let (dev, burst) = (&self.interface, burst(ceiling));
        tc(&format!(
            "class replace dev {dev} parent 7b:1 classid 7b:{class:x} htb rate {TRICKLE_BITS} ceil {ceiling} prio 7 {burst}"
        ))
        .map(drop)
    }

    fn table(&self) -> String {
        format!("inet tailbound-{}", self.interface)
    }

    /// Replaces all the rules in one transaction.
    fn classify(&self, classes: &BTreeMap<JobId, u64>) -> Result<()> {
        let (table, dev) = (self.table(), &self.interface);
        let mut script = format!(
            "add table {table}
             add chain {table} classify {{ type filter hook output priority mangle; }}
             flush chain {table} classify\n"
        );
        for (&job, class) in classes {
            let dir = self.backend.unified_dir(batch_job(job)).filter(|(dir, _)| dir.exists());
            let Some((dir, level)) = dir else { continue };
            // nft resolves the path from here, wherever the v2 tree is mounted beneath it.
            let path = dir.strip_prefix("/sys/fs/cgroup").unwrap_or(&dir).display();
            script += &format!(
                "add rule {table} classify oifname \"{dev}\" socket cgroupv2 level {level} \"{path}\" meta priority set 7b:{class:x}\n"
            );
        }
        run("nft", "-f", &script).map(drop)
    }
}

/// A millisecond's worth of tokens, so that the timer's granularity costs no throughput.
fn burst(bits_per_second: u64) -> String {
    let bytes = (bits_per_second / 8000).max(3000);
    format!("burst {bytes} cburst {bytes} quantum 60000")
}

fn tc(script: &str) -> Result<String> {
    run("tc", "-batch", script)
}

/// Runs `program` with `script` on its standard input, and returns what it printed.
fn run(program: &str, flag: &str, script: &str) -> Result<String> {
    // A program that is missing is no group that has gone.
    let failed = |cause: std::io::Error| Error::other(format!("run {program}"), cause);
    let mut child = Command::new(program)
        .args([flag, "-"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .map_err(failed)?;
    let written = child.stdin.take().map_or(Ok(()), |mut input| writeln!(input, "{script}"));
    let output = child.wait_with_output().map_err(failed)?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Error::other(format!("shape the link with {program}"), complaint.trim()));
    }
    written.map_err(failed)?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
