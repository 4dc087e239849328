//! A host whose address is three devices deep, in network namespaces that end with this process.
//!
//! A bridge and a macvlan stand in for a bond and a VLAN, which not every kernel has. They share the
//! link's hardware address as those do, so a packet socket sees each packet three times.

use std::{
    fs::File,
    net::Ipv4Addr,
    os::fd::{AsFd, AsRawFd},
    process::Command,
};

use anyhow::{Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub const HOST: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

/// Moves this thread into the host's namespace, and gives the clients'.
pub fn build() -> Result<File> {
    let unshare = || -> Result<File> {
        // SAFETY: only this thread's network is unshared, not its table of file descriptors.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        Ok(File::open("/proc/thread-self/ns/net")?)
    };
    let (outside, host) = (unshare()?, unshare()?);
    let path = format!("/proc/{}/fd/{}", std::process::id(), outside.as_raw_fd());
    ip(&[
        "link set lo up",
        &format!("link add eth0 up type veth peer name eth0 netns {path}"),
        "link add bond0 up type bridge",
        "link set eth0 master bond0",
        "link add vlan0 link bond0 up type macvlan mode passthru",
        &format!("address add {HOST}/24 dev vlan0"),
    ])?;
    enter(&outside)?;
    ip(&["link set eth0 up", "address add 192.0.2.2/24 dev eth0"])?;
    enter(&host).map(|()| outside)
}

pub fn enter(namespace: &File) -> Result<()> {
    Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
}

fn ip(commands: &[&str]) -> Result<()> {
    for command in commands {
        ensure!(Command::new("ip").args(command.split(' ')).status()?.success(), "ip {command}");
    }
    Ok(())
}
