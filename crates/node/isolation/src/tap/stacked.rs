//! Finding the devices that only pass packets down to another, where the tap sees them again.

use crate::{
    Result,
    netlink::{Netlink, attribute, u32_at},
};

/// The size of `ifinfomsg`, and where its index is.
const MESSAGE_BYTES: usize = 16;
const INDEX: usize = 4;
const KINDS: [&[u8]; 4] = [b"vlan\0", b"bond\0", b"team\0", b"bridge\0"];
/// A filter has room for so many. Packets on the rest are just seen twice.
const MAX_DEVICES: usize = 64;

/// Their indexes.
pub(super) fn devices() -> Result<Vec<u32>> {
    let mut found = Vec::new();
    Netlink::open(None)?.ask(libc::RTM_GETLINK, true, &[0; MESSAGE_BYTES], |link| {
        let info = link.get(MESSAGE_BYTES..).and_then(|all| attribute(all, libc::IFLA_LINKINFO));
        let kind = info.and_then(|info| attribute(info, libc::IFLA_INFO_KIND));
        found
            .extend(u32_at(link, INDEX).filter(|_| kind.is_some_and(|kind| KINDS.contains(&kind))));
    })?;
    found.truncate(MAX_DEVICES);
    Ok(found)
}
