//! Network priority on one interface, through `tc`.
//!
//! An HTB root serves committed work, and whatever else the machine sends, first. Each best-effort
//! job borrows what is left through a class of its own, with which [`Egress`] marks its packets.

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
    egress::Egress,
    error::{read, try_all},
    host::is_plain,
};

/// The handle of the root queue, which `tc` writes as `7b:`.
const ROOT: u32 = 0x7b;
/// The handle of the queue beneath the committed class.
pub(crate) const COMMITTED_QUEUE: u32 = 0x7b10;
const COMMITTED_CLASS: u64 = 0x10;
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
    egress: Arc<Egress>,
    /// The class of each job that this process has classified, and its ceiling in bits a second.
    classes: Mutex<BTreeMap<JobId, (u64, u64)>>,
}

impl Shaper {
    pub fn open(link: &Link, egress: Arc<Egress>, jobs: &[JobId]) -> Result<Self> {
        let interface = link.interface.clone();
        let action = format!("shape {interface:?}");
        if !is_plain(&interface) {
            return Err(Error::other(action, "that is not an interface name"));
        }
        let reported =
            || read(format!("/sys/class/net/{interface}/speed")).ok()?.trim().parse().ok();
        let mbit = link.mbit.or_else(reported).filter(|&mbit| mbit > 0);
        let mbit =
            mbit.ok_or_else(|| Error::other(action, "it reports no speed; give its rate"))?;
        let bits_per_second = u64::from(mbit) * 1_000_000;
        let shaper = Self { interface, bits_per_second, egress, classes: Mutex::default() };
        shaper.install()?;
        // A class that exists keeps its rate, since the process that capped it may be alive.
        let present = shaper.listing()?;
        try_all(jobs.iter().map(|&job| shaper.adopt(job, &present)))?;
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
        self.adopt(job, "").or_else(|_| self.repair().and_then(|_| self.adopt(job, "")))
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
            candidates.into_iter().find(|class| !classes.values().any(|(used, _)| used == class));
        let class = class.ok_or_else(|| Error::other("classify a job", "no class is free"))?;
        if !lists(present, class) {
            self.set_class(class, self.bits_per_second)?;
        }
        self.egress.mark(job, priority(class))?;
        classes.insert(job, (class, self.bits_per_second));
        Ok(())
    }

    pub fn priority(&self, job: JobId) -> Option<u32> {
        self.classes.lock().get(&job).map(|(class, _)| priority(*class))
    }

    pub fn forget(&self, job: JobId) -> Result<()> {
        let mut classes = self.classes.lock();
        let Some((class, _)) = classes.remove(&job) else { return Ok(()) };
        let deleted = tc(&format!("class del dev {} classid 7b:{class:x}", self.interface));
        // A class that went with the root queue must not keep its job's group from being removed.
        deleted
            .or_else(
                |error| if lists(&self.listing()?, class) { Err(error) } else { Ok(String::new()) },
            )
            .map(drop)
    }

    pub fn set_rate(&self, job: JobId, bytes_per_second: Option<u64>) -> Result<()> {
        let bits = bytes_per_second.map_or(u64::MAX, |bytes| bytes.saturating_mul(8));
        let mut classes = self.classes.lock();
        let Some((class, ceiling)) = classes.get_mut(&job) else { return Ok(()) };
        *ceiling = bits.clamp(TRICKLE_BITS, self.bits_per_second);
        self.set_class(*class, *ceiling)
    }

    /// Sets up again whatever someone else has removed, and says whether anything was.
    pub fn repair(&self) -> Result<bool> {
        let classes = self.classes.lock();
        let present = self.listing()?;
        if lists(&present, COMMITTED_CLASS) && classes.values().all(|it| lists(&present, it.0)) {
            return Ok(false);
        }
        self.install()?;
        classes.values().try_for_each(|&(class, ceiling)| self.set_class(class, ceiling))?;
        Ok(true)
    }

    pub fn remove(&self) -> Result<()> {
        tc(&format!("qdisc del dev {} root", self.interface)).map(drop)
    }

    fn listing(&self) -> Result<String> {
        tc(&format!("class show dev {}", self.interface))
    }

    fn set_class(&self, class: u64, ceiling: u64) -> Result<()> {
        let (dev, burst) = (&self.interface, burst(ceiling));
        tc(&format!(
            "class replace dev {dev} parent 7b:1 classid 7b:{class:x} htb rate {TRICKLE_BITS} ceil {ceiling} prio 7 {burst}"
        ))
        .map(drop)
    }
}

fn priority(class: u64) -> u32 {
    ROOT << 16 | class as u32
}

fn lists(listing: &str, class: u64) -> bool {
    listing.contains(&format!("class htb 7b:{class:x} "))
}

/// A millisecond's worth of tokens, so that the timer's granularity costs no throughput.
fn burst(bits_per_second: u64) -> String {
    let bytes = (bits_per_second / 8000).max(3000);
    format!("burst {bytes} cburst {bytes} quantum 60000")
}

/// Runs the commands of `script`, and returns what they printed.
fn tc(script: &str) -> Result<String> {
    // A program that is missing is no group that has gone.
    let failed = |cause: std::io::Error| Error::other("run tc", cause);
    let mut child = Command::new("tc")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .map_err(failed)?;
    let written = child.stdin.take().map_or(Ok(()), |mut input| writeln!(input, "{script}"));
    let output = child.wait_with_output().map_err(failed)?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Error::other("shape the link with tc", complaint.trim()));
    }
    written.map_err(failed)?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
