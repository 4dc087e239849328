//! The queues in front of each network interface. Offsets follow `linux/rtnetlink.h`.

use crate::{
    Result, link,
    netlink::{Netlink, attribute, u32_at, u64_at},
};

const TCMSG_BYTES: usize = 20;
const ROOT: u32 = u32::MAX;

/// The queue that committed work's packets wait in on one interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Qdisc {
    /// The interface's index.
    pub interface: u32,
    /// Bytes waiting.
    pub backlog: u32,
    /// Bytes sent so far.
    pub sent: u64,
}

/// Reads the queues of this network namespace, and changes nothing.
#[derive(Debug)]
pub struct Qdiscs(Netlink);

impl Qdiscs {
    /// Needs no privileges.
    pub fn open() -> Result<Self> {
        Netlink::open(None).map(Self)
    }

    /// One queue for each interface: the committed class where Tailbound shapes it, else the root.
    pub fn read(&mut self) -> Result<Vec<Qdisc>> {
        let mut queues: Vec<Qdisc> = Vec::new();
        self.0.ask(libc::RTM_GETQDISC, true, &[0; TCMSG_BYTES], |message| {
            let Some((handle, parent, queue)) = parse(message) else { return };
            if handle == link::COMMITTED_QUEUE << 16 || parent == ROOT {
                // The kernel lists an interface's root first.
                queues.pop_if(|last| last.interface == queue.interface);
                queues.push(queue);
            }
        })?;
        Ok(queues)
    }
}

fn parse(message: &[u8]) -> Option<(u32, u32, Qdisc)> {
    let stats = attribute(message.get(TCMSG_BYTES..)?, libc::TCA_STATS)?;
    let queue = Qdisc {
        interface: u32_at(message, 4)?,
        backlog: u32_at(stats, 32)?,
        sent: u64_at(stats, 0)?,
    };
    Some((u32_at(message, 8)?, u32_at(message, 12)?, queue))
}
