//! Finding the devices on which a tap would see a packet that it also sees on another, as with a VLAN
//! on a bond. Any copy that is left counts once all the same, so only sure ones are left out.

use crate::{
    Result,
    netlink::{Netlink, attribute, u32_at},
};

/// The size of `ifinfomsg`, and where its index is.
const MESSAGE_BYTES: usize = 16;
const INDEX: usize = 4;
/// Kinds of device that have ports, and kinds that are carved out of another.
const MASTERS: [&[u8]; 3] = [b"bond\0", b"team\0", b"bridge\0"];
const CHILDREN: [&[u8]; 2] = [b"vlan\0", b"macvlan\0"];
/// A filter has room for so many in each direction.
const MAX_DEVICES: usize = 64;

/// The indexes of the devices to pass over.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stacked {
    pub(super) incoming: Vec<u32>,
    /// What is left is the lowest device, where a packet has already waited in the link's queue.
    pub(super) outgoing: Vec<u32>,
}

struct Device {
    index: u32,
    kind: Vec<u8>,
    address: Vec<u8>,
    master: Option<u32>,
    /// The device that it is carved out of, if that is in this namespace.
    parent: Option<u32>,
}

impl Device {
    fn parse(message: &[u8]) -> Option<Self> {
        let get = |name| attribute(message.get(MESSAGE_BYTES..)?, name);
        let kind = get(libc::IFLA_LINKINFO).and_then(|info| attribute(info, libc::IFLA_INFO_KIND));
        let is_child = kind.is_some_and(|kind| CHILDREN.contains(&kind));
        let parent =
            get(libc::IFLA_LINK).filter(|_| is_child && get(libc::IFLA_LINK_NETNSID).is_none());
        Some(Self {
            index: u32_at(message, INDEX)?,
            kind: kind.unwrap_or_default().into(),
            address: get(libc::IFLA_ADDRESS).unwrap_or_default().into(),
            master: get(libc::IFLA_MASTER).and_then(|it| u32_at(it, 0)),
            parent: parent.and_then(|it| u32_at(it, 0)),
        })
    }

    fn is_master(&self) -> bool {
        MASTERS.contains(&&self.kind[..])
    }
}

impl Stacked {
    /// Those of this network namespace.
    pub fn read() -> Result<Self> {
        let mut all = Vec::new();
        let request = [0; MESSAGE_BYTES];
        Netlink::open(None)?
            .ask(libc::RTM_GETLINK, true, &request, |it| all.extend(Device::parse(it)))?;
        // With the same hardware address, both take a packet for their own.
        let twin = |device: &Device, other: Option<u32>| {
            let other = other?;
            all.iter().find(|it| it.index == other && it.address == device.address)
        };
        let is_port = |device: &Device| twin(device, device.master).is_some_and(Device::is_master);
        let comes_twice = |device: &&Device| {
            let parent = twin(device, device.parent);
            is_port(device) || parent.is_some_and(|it| !is_port(it) && it.parent.is_none())
        };
        let leaves_twice =
            |device: &&Device| device.is_master() || twin(device, device.parent).is_some();
        let pick = |test: &dyn Fn(&&Device) -> bool| {
            all.iter().filter(test).map(|device| device.index).take(MAX_DEVICES).collect()
        };
        Ok(Self { incoming: pick(&comes_twice), outgoing: pick(&leaves_twice) })
    }
}
