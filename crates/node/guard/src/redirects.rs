//! Requests that a NAT rule sends to a task from another port or address.
//!
//! A tap sees packets before they are translated on the way in, and after that on the way out. So the
//! outer ports are found in the kernel's table and tapped too. A rule may share one port among tasks
//! and other programs, so the kernel is asked about each connection there.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tailbound_isolation::{Ends, Nat, Redirect};
use tailbound_requests::Segment;
use tailbound_transport::clock;

use crate::addresses::Addresses;

/// So many connections are remembered. One that is forgotten is asked about again.
const REMEMBERED: usize = 1 << 16;

/// An outer port, and a port of this machine to which it has led.
pub(crate) type Door = (u16, u16);

/// The doors to these `ports`, each with the number of connections that have lately come through it.
pub(crate) fn find_doors(nat: &mut Nat, ports: &BTreeSet<u16>) -> BTreeMap<Door, u64> {
    let (mut doors, mut addresses, now) = (BTreeMap::new(), Addresses::default(), clock::now());
    let walked = nat.redirects(|Redirect { outer, inner: (_, service) }| {
        if ports.contains(&service.port())
            && !is_from_here(outer)
            && addresses.is_local(service.ip(), now)
        {
            *doors.entry((outer.1.port(), service.port())).or_default() += 1;
        }
    });
    if let Err(error) = walked {
        tracing::debug!(%error, "redirected connections cannot be listed");
    }
    doors
}

/// Such a client's packets are translated before they are tapped, and so are seen at the task's port.
fn is_from_here((client, service): Ends) -> bool {
    client.ip().is_loopback() || client.ip() == service.ip()
}

/// The doors that are tapped, and the connections at them.
#[derive(Default)]
pub(crate) struct Redirects {
    pub doors: BTreeSet<Door>,
    pub nat: Option<Nat>,
    inner: HashMap<Ends, Option<Ends>>,
}

impl Redirects {
    /// Gives a packet the ends that the service's socket has.
    pub fn translate(&mut self, segment: &mut Segment<'_>) {
        let (outer, port) = ((segment.client, segment.service), segment.service.port());
        if self.doors.range((port, 0)..=(port, u16::MAX)).next().is_none() || is_from_here(outer) {
            return;
        }
        if self.inner.len() >= REMEMBERED {
            self.inner.clear();
        }
        let mut ask = || self.nat.as_mut()?.inner(outer).ok()?;
        let inner = if segment.opens && !segment.outgoing {
            // The kernel may have yet to track it, so this answer is not kept.
            self.inner.remove(&outer);
            ask()
        } else {
            *self.inner.entry(outer).or_insert_with(ask)
        };
        (segment.client, segment.service) = inner.unwrap_or(outer);
    }
}
