//! Leaves the listening sockets with systemd or a [`Holder`], so that clients wait at them through a restart.

use std::{
    env, io,
    net::{self, SocketAddr},
    os::fd::{AsFd, FromRawFd},
};

use sd_notify::NotifyState::{FdName, FdStore, FdStoreRemove};
use tailbound_router::front;
use tokio::net::TcpListener;

use crate::holder::{self, Holder};

/// The sockets that the last process left, by name, and the holders of this one's.
pub struct Inherited(Vec<(String, net::TcpListener)>, Vec<Holder>);

impl Inherited {
    /// # Safety
    /// Call it once in a process.
    pub unsafe fn take() -> io::Result<Self> {
        // SAFETY: systemd has given these descriptors to this process, and nothing else takes them.
        let own = |(socket, name)| (name, unsafe { net::TcpListener::from_raw_fd(socket) });
        Ok(Self(sd_notify::listen_fds_with_names()?.map(own).collect(), Vec::new()))
    }

    /// The inherited socket, unless the address has changed.
    pub fn listen(&mut self, name: &str, address: SocketAddr) -> io::Result<TcpListener> {
        if let Some((_, old)) = self.0.extract_if(.., |(it, _)| it == name).next() {
            if old.local_addr()? == address {
                old.set_nonblocking(true)?;
                return TcpListener::from_std(old);
            }
            // systemd closes its copy some time later.
            rustix::net::shutdown(&old, rustix::net::Shutdown::Both).ok();
            sd_notify::notify(&[FdStoreRemove, FdName(name)])?;
        }
        let listener = match front::listen(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                // Its holder may have given up meanwhile.
                holder::take_over(address)
                    .map_or_else(|| front::listen(address), TcpListener::from_std)
            }
            bound => bound,
        }?;
        if env::var_os("NOTIFY_SOCKET").is_none() {
            let warn = |error: &_| tracing::warn!("a crash will close {address} at once: {error}");
            self.1.extend(Holder::start(listener.as_fd()).inspect_err(warn));
        }
        sd_notify::notify_with_fds(&[FdStore, FdName(name)], &[listener.as_fd()])?;
        Ok(listener)
    }
}
