//! The receiver's port, which must stay its own between two receivers.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    os::fd::OwnedFd,
};

use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

/// The kernel cuts this down to its own limit.
const BACKLOG: i32 = 4096;

/// Keeps every other user off the port until dropped. A receiver of this user can still open it,
/// and while none has, connections are refused.
pub fn reserve(address: SocketAddr) -> io::Result<OwnedFd> {
    let socket = bind(address)?;
    // Two sockets that both have this may share a port while neither listens.
    sockopt::set_socket_reuseaddr(&socket, false)?;
    Ok(socket)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind(address)?;
    rustix::net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}

fn bind(address: SocketAddr) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    // With this, the kernel might choose a port that another receiver has.
    sockopt::set_socket_reuseport(&socket, address.port() != 0)?;
    rustix::net::bind(&socket, &address)?;
    Ok(socket)
}
