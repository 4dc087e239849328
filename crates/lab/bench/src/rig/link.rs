//! A shaped link from the host to a network namespace, which goes away with this process.

use std::{
    fs::File,
    net::Ipv4Addr,
    os::fd::{AsFd, AsRawFd},
    process::{self, Command},
    thread,
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub(crate) struct Link {
    /// The host's end.
    pub interface: String,
    pub host_ip: Ipv4Addr,
    pub client_ip: Ipv4Addr,
    namespace: File,
}

impl Link {
    pub const MBIT: u32 = 400;

    /// Each `lane` has its own addresses, from the range that is set aside for benchmarks.
    pub fn new(lane: u8) -> Result<Self> {
        let namespace = on_new_thread(|| -> Result<File> {
            // SAFETY: only the network namespace is unshared, not the table of file descriptors.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            Ok(File::open("/proc/thread-self/ns/net")?)
        })?;
        let namespace = namespace.context("making a network namespace, which needs root")?;
        let [host_ip, client_ip] = [1, 2].map(|end| Ipv4Addr::new(198, 18, lane, end));
        let dev = format!("tb-bench{lane}");

        let path = format!("/proc/{}/fd/{}", process::id(), namespace.as_raw_fd());
        run(&format!("ip link add {dev} type veth peer name client netns {path}")).context(
            "making the link; if another run on this machine has it, choose another --lane",
        )?;
        let link = Self { interface: dev, host_ip, client_ip, namespace };
        bring_up(&link.interface, host_ip)?;
        link.outside(|| bring_up("client", client_ip))??;
        Ok(link)
    }

    /// Gives the host one queue at the link's rate. A scheduler may put its classes in its place.
    pub fn reset(&self) -> Result<()> {
        let (dev, mbit) = (&self.interface, Self::MBIT);
        run(&format!(
            "tc qdisc replace dev {dev} root handle 1: tbf rate {mbit}mbit burst 64k limit 1500k"
        ))
    }

    /// Does `work` at the far end. Threads and sockets that it makes stay there.
    pub fn outside<T: Send>(&self, work: impl FnOnce() -> T + Send) -> Result<T> {
        on_new_thread(|| {
            move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            Ok(work())
        })?
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        // The kernel would remove it too, but only some time after the process has ended.
        if let Err(error) = run(&format!("ip link delete {}", self.interface)) {
            tracing::warn!("{error:#}");
        }
    }
}

fn on_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(work).join()).map_err(|_| anyhow!("a thread panicked"))
}

fn bring_up(dev: &str, ip: Ipv4Addr) -> Result<()> {
    run(&format!("ip address add {ip}/30 dev {dev}"))?;
    run(&format!("ip link set {dev} up"))
}

fn run(line: &str) -> Result<()> {
    let words: Vec<&str> = line.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).output().context(line.to_owned())?;
    ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
