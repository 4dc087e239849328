//! The headers of TCP packets to and from chosen ports, with the kernel's timestamps.
//!
//! A packet socket copies them into a ring that is shared with this process, so reading takes no
//! system call. It sees a packet as it enters the machine, and as it leaves the link's queue.
//! No byte of payload is copied, and nothing at all of other ports' traffic.

mod filter;

use std::{
    ffi::c_void,
    io,
    os::fd::{AsRawFd, OwnedFd},
    ptr::{self, NonNull},
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use rustix::{
    mm::{self, MapFlags, ProtFlags},
    net::{self, AddressFamily, SocketFlags, SocketType},
};

use crate::{Error, Result};

/// Room for the kernel's 80 bytes, and for the longest headers that the filter passes.
const FRAME_BYTES: usize = 160;
/// Whole frames and whole pages, whichever size pages have.
const BLOCK_BYTES: usize = 5 << 16;
/// 16,384 frames in 2.5 MiB. When it is read ten times a second, that is 160,000 packets a second.
const RING_BYTES: usize = 8 * BLOCK_BYTES;
const FRAMES: usize = RING_BYTES / FRAME_BYTES;

/// One packet that carries data, or opens or closes a connection.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// On the wall clock, since 1970.
    pub at: Duration,
    /// Whether it was sent from a watched port, and not to one.
    pub outgoing: bool,
    /// Its IP header and its TCP header, up to the 32nd byte.
    pub headers: &'a [u8],
}

/// Watches ports of this network namespace.
#[derive(Debug)]
pub struct Tap {
    socket: OwnedFd,
    ring: NonNull<c_void>,
    next: usize,
}

// SAFETY: the mapping belongs to this value alone, and is tied to no thread.
unsafe impl Send for Tap {}

impl Tap {
    /// A tap that watches no port yet. Needs `CAP_NET_RAW`.
    pub fn open() -> Result<Self> {
        Self::map_ring()
            .and_then(|tap| {
                // Nothing is received until it is bound, so the filter is in place first.
                tap.set_filter(&[])?;
                tap.bind()?;
                Ok(tap)
            })
            .map_err(|cause| Error::new("open a packet socket", cause))
    }

    /// Watches these ports, and no others.
    pub fn watch(&self, ports: &[u16]) -> Result<()> {
        self.set_filter(ports).map_err(|cause| Error::new("filter a packet socket", cause))
    }

    /// Shows `each` the packets since the last call, in order. Returns whether the ring had room for all.
    pub fn drain(&mut self, mut each: impl FnMut(Packet<'_>)) -> bool {
        for _ in 0..FRAMES {
            // SAFETY: `next` is below `FRAMES`, so the frame lies within the mapping.
            let frame = unsafe { self.ring.byte_add(self.next * FRAME_BYTES) };
            // SAFETY: a frame is aligned, and starts with the word through which it is handed over.
            let status = unsafe { AtomicU32::from_ptr(frame.cast().as_ptr()) };
            if status.load(Ordering::Acquire) & libc::TP_STATUS_USER == 0 {
                return true;
            }
            // SAFETY: the kernel has filled the frame, and leaves it alone until it is handed back.
            let (header, link, bytes) = unsafe {
                let link = frame.byte_add(libc::TPACKET2_HDRLEN - size_of::<libc::sockaddr_ll>());
                (
                    frame.cast::<libc::tpacket2_hdr>().read(),
                    link.cast::<libc::sockaddr_ll>().read(),
                    frame.cast::<[u8; FRAME_BYTES]>().as_ref(),
                )
            };
            let start = usize::from(header.tp_net);
            each(Packet {
                at: Duration::new(header.tp_sec.into(), header.tp_nsec),
                outgoing: link.sll_pkttype == libc::PACKET_OUTGOING,
                headers: bytes.get(start..start + header.tp_snaplen as usize).unwrap_or_default(),
            });
            status.store(libc::TP_STATUS_KERNEL, Ordering::Release);
            self.next = (self.next + 1) % FRAMES;
        }
        false
    }

    fn map_ring() -> io::Result<Self> {
        let socket =
            net::socket_with(AddressFamily::PACKET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        let version = libc::tpacket_versions::TPACKET_V2 as i32;
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_VERSION, &version)?;
        let layout = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: (RING_BYTES / BLOCK_BYTES) as u32,
            tp_frame_size: FRAME_BYTES as u32,
            tp_frame_nr: FRAMES as u32,
        };
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_RX_RING, &layout)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, at an address of the kernel's choosing.
        let ring =
            unsafe { mm::mmap(ptr::null_mut(), RING_BYTES, access, MapFlags::SHARED, &socket, 0) }?;
        Ok(Self { socket, ring: NonNull::new(ring).ok_or(io::ErrorKind::Other)?, next: 0 })
    }

    fn set_filter(&self, ports: &[u16]) -> io::Result<()> {
        let mut program = filter::program(ports);
        let len = program.len().try_into().map_err(io::Error::other)?;
        let program = libc::sock_fprog { len, filter: program.as_mut_ptr() };
        set_option(&self.socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &program)
    }

    /// To every interface, in both directions.
    fn bind(&self) -> io::Result<()> {
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (libc::ETH_P_ALL as u16).to_be(),
            sll_ifindex: 0,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        let (socket, length) = (self.socket.as_raw_fd(), size_of_val(&address) as u32);
        // SAFETY: the address is readable for the length given.
        checked(unsafe { libc::bind(socket, (&raw const address).cast(), length) })
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map_ring` made, and no packet outlives `drain`.
        let _cannot_fail = unsafe { mm::munmap(self.ring.as_ptr(), RING_BYTES) };
    }
}

fn set_option<T>(socket: &OwnedFd, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (value, length) = (ptr::from_ref(value).cast(), size_of::<T>() as u32);
    // SAFETY: the value is readable for the length given.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, length) })
}

fn checked(result: i32) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use rustix::thread::{CapabilitySet, capabilities};

    use super::*;

    fn converse(listener: &TcpListener) -> (TcpStream, TcpStream) {
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        client.write_all(b"secret").unwrap();
        server.read_exact(&mut [0; 6]).unwrap();
        server.write_all(b"secret").unwrap();
        client.read_exact(&mut [0; 6]).unwrap();
        (client, server)
    }

    #[test]
    fn shows_only_the_headers_of_a_watched_port_and_only_to_the_privileged() {
        let privileged = capabilities(None).unwrap().effective.contains(CapabilitySet::NET_RAW);
        assert_eq!(Tap::open().is_ok(), privileged);
        let Ok(mut tap) = Tap::open() else { return };
        for (address, header_bytes) in [("127.0.0.1:0", 52), ("[::1]:0", 72)] {
            // A machine may have no IPv6.
            let [Ok(watched), Ok(other)] = [address; 2].map(TcpListener::bind) else { continue };
            tap.watch(&[watched.local_addr().unwrap().port()]).unwrap();
            let _open = (converse(&other), converse(&watched));
            tap.watch(&[]).unwrap();

            let mut seen = Vec::new();
            assert!(tap.drain(|packet| seen.push((packet.outgoing, packet.headers.len()))));
            // A slow machine may send a packet twice.
            seen.dedup();
            let (inward, outward) = ((false, header_bytes), (true, header_bytes));
            assert_eq!(seen, [inward, outward, inward, outward]);
        }
    }
}
