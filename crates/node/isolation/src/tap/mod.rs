//! The TCP packets to and from chosen ports, with the kernel's timestamps.
//!
//! A packet socket copies the start of each into a ring that is shared with this process, so reading
//! takes no system call. It sees a packet as it enters the machine, and as it leaves the link's queue.
//! Nothing of other ports' traffic is copied, unless so many are watched that they must be ranges.

mod filter;
mod stacked;

use std::{
    ffi::c_void,
    io,
    os::fd::{AsRawFd, OwnedFd},
    ptr::{self, NonNull},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    mm::{self, MapFlags, ProtFlags},
    net::{self, AddressFamily, SocketFlags, SocketType},
    time::{ClockId, clock_gettime},
};

pub use self::stacked::Stacked;
use crate::{Error, Result};

/// The kernel packs packets into a block, and hands it over when it is full or [`Tap::DELAY`] old.
/// One has room for the largest usual packet, and is whole pages, whichever size pages have.
const BLOCK_BYTES: usize = 128 << 10;
/// Where a block has its status, its count of packets, the place of the first, and its length.
const STATUS: usize = 8;
const PACKETS: usize = 12;
const FIRST_PACKET: usize = 16;
const LENGTH: usize = 20;
const CACHE_LINE: usize = 64;

/// One packet that carries data, opens or closes a connection, or may show who holds its bytes up.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// On the clock that [`Tap::now`] reads.
    pub at: Duration,
    /// Whether it was sent from a watched port, and not to one.
    pub outgoing: bool,
    /// Its start, from its IP header on.
    pub bytes: &'a [u8],
    /// Its whole length.
    pub length: usize,
}

/// Watches ports of this network namespace.
#[derive(Debug)]
pub struct Tap {
    socket: Arc<OwnedFd>,
    ring: NonNull<c_void>,
    blocks: usize,
    next: usize,
    stacked: Stacked,
}

// SAFETY: the mapping belongs to this value alone, and is tied to no thread.
unsafe impl Send for Tap {}

/// Waits for a tap's packets, without holding the tap.
#[derive(Clone, Debug)]
pub struct Bell(Arc<OwnedFd>);

impl Bell {
    /// Returns once a block is ready, or after `patience`.
    pub fn wait(&self, patience: Duration) {
        let patience = Timespec::try_from(patience).ok();
        let _interrupted = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], patience.as_ref());
    }
}

impl Tap {
    /// The longest that the kernel holds a packet back, give or take its tick.
    pub const DELAY: Duration = Duration::from_millis(20);
    /// A ring of this size holds over a second of light traffic.
    pub const SMALL: usize = 8 << 20;
    /// Enough of a packet for the head of most requests and replies.
    pub const START: u32 = 2 << 10;
    /// All of any usual packet.
    pub const WHOLE: u32 = 96 << 10;

    /// A tap that watches no port yet, with a ring of this size. Needs `CAP_NET_RAW`. Opening and
    /// closing one wait for every CPU.
    pub fn open(ring_bytes: usize) -> Result<Self> {
        Self::map_ring(ring_bytes.div_ceil(BLOCK_BYTES), Stacked::read()?)
            .and_then(|tap| {
                // Nothing is received until it is bound, so the filter is in place first.
                tap.set_filter(&[])?;
                tap.bind()?;
                Ok(tap)
            })
            .map_err(|cause| Error::new("open a packet socket", cause))
    }

    /// The time since 1970 by the kernel, which a library that fakes the time does not change.
    pub fn now() -> Duration {
        Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default()
    }

    /// Watches these ports and no others, copying so many bytes of each one's packets.
    pub fn watch(&self, ports: &[(u16, u32)]) -> Result<()> {
        self.set_filter(ports).map_err(|cause| Error::new("filter a packet socket", cause))
    }

    /// Takes the machine's devices as they now are. If they have changed, call [`Self::watch`] again.
    pub fn has_changed(&mut self, stacked: Stacked) -> bool {
        std::mem::replace(&mut self.stacked, stacked) != self.stacked
    }

    /// What to wait on for its packets.
    pub fn bell(&self) -> Bell {
        Bell(self.socket.clone())
    }

    /// The size of its ring.
    pub fn ring_bytes(&self) -> usize {
        self.blocks * BLOCK_BYTES
    }

    fn word(&self, at: usize) -> &AtomicU32 {
        // SAFETY: `next` is below `blocks`, and a block starts with aligned words that are shared.
        unsafe {
            AtomicU32::from_ptr(self.ring.byte_add(self.next * BLOCK_BYTES + at).cast().as_ptr())
        }
    }

    /// Shows `each` the packets of the next block, in order, and returns the bytes that they took up
    /// there. `None` if the kernel is still filling it.
    pub fn read_block(&mut self, mut each: impl FnMut(Packet<'_>)) -> Option<usize> {
        if self.word(STATUS).load(Ordering::Acquire) & libc::TP_STATUS_USER == 0 {
            return None;
        }
        // SAFETY: the kernel has filled the block, and leaves it alone until it is handed back.
        let block = unsafe {
            self.ring.byte_add(self.next * BLOCK_BYTES).cast::<[u8; BLOCK_BYTES]>().as_ref()
        };
        let (mut at, mut used) = (self.word(FIRST_PACKET).load(Ordering::Relaxed) as usize, 0);
        // Other CPUs wrote it, and each packet says where the next is. Read in that order, every line
        // of the cache would be a miss of its own.
        let filled =
            block.get(..self.word(LENGTH).load(Ordering::Relaxed) as usize).unwrap_or(block);
        std::hint::black_box(filled.iter().step_by(CACHE_LINE).fold(0, |all, byte| all ^ byte));
        for _ in 0..self.word(PACKETS).load(Ordering::Relaxed) {
            let Some(frame) = block.get(at..).filter(|it| it.len() >= libc::TPACKET3_HDRLEN) else {
                break;
            };
            // SAFETY: the frame is long enough for both headers, and any bytes are valid in them.
            let (header, link) = unsafe {
                let link =
                    frame.as_ptr().add(libc::TPACKET3_HDRLEN - size_of::<libc::sockaddr_ll>());
                let header = frame.as_ptr().cast::<libc::tpacket3_hdr>();
                (header.read_unaligned(), link.cast::<libc::sockaddr_ll>().read_unaligned())
            };
            let (start, copied) = (usize::from(header.tp_net), header.tp_snaplen as usize);
            each(Packet {
                at: Duration::new(header.tp_sec.into(), header.tp_nsec),
                outgoing: link.sll_pkttype == libc::PACKET_OUTGOING,
                bytes: frame.get(start..start + copied).unwrap_or_default(),
                length: header.tp_len as usize,
            });
            (at, used) = (at + header.tp_next_offset as usize, used + start + copied);
        }
        self.word(PACKETS).store(0, Ordering::Relaxed);
        self.word(STATUS).store(libc::TP_STATUS_KERNEL, Ordering::Release);
        self.next = (self.next + 1) % self.blocks;
        Some(used)
    }

    /// Whether every packet so far has been read, and none waits in a block that is being filled.
    pub fn is_empty(&self) -> bool {
        self.word(PACKETS).load(Ordering::Acquire) == 0
    }

    /// How many packets the ring has had no room for, since the last call.
    pub fn take_lost(&self) -> u64 {
        let (mut counts, mut length) = ([0u32; 3], size_of::<[u32; 3]>() as u32);
        let (socket, name) = (self.socket.as_raw_fd(), libc::PACKET_STATISTICS);
        // SAFETY: the counts are writable for the length given.
        unsafe {
            libc::getsockopt(
                socket,
                libc::SOL_PACKET,
                name,
                counts.as_mut_ptr().cast(),
                &mut length,
            )
        };
        counts[1].into()
    }

    fn map_ring(blocks: usize, stacked: Stacked) -> io::Result<Self> {
        let socket =
            net::socket_with(AddressFamily::PACKET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        let version = libc::tpacket_versions::TPACKET_V3 as i32;
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_VERSION, &version)?;
        let layout = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: blocks as u32,
            tp_frame_size: BLOCK_BYTES as u32,
            tp_frame_nr: blocks as u32,
            tp_retire_blk_tov: Self::DELAY.as_millis() as u32,
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_RX_RING, &layout)?;
        let (bytes, access) = (blocks * BLOCK_BYTES, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new mapping, at an address of the kernel's choosing.
        let ring =
            unsafe { mm::mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, &socket, 0) }?;
        let ring = NonNull::new(ring).ok_or(io::ErrorKind::Other)?;
        Ok(Self { socket: Arc::new(socket), ring, blocks, next: 0, stacked })
    }

    fn set_filter(&self, ports: &[(u16, u32)]) -> io::Result<()> {
        let mut program = filter::program(ports, &self.stacked);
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
        // SAFETY: this is the mapping that `map_ring` made, and no packet outlives `read_block`.
        let _cannot_fail = unsafe { mm::munmap(self.ring.as_ptr(), self.ring_bytes()) };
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
        collections::BTreeSet,
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        time::Instant,
    };

    use rustix::thread::{CapabilitySet, capabilities};

    use super::*;

    fn converse(listener: &TcpListener, turns: usize) -> (TcpStream, TcpStream) {
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        for _ in 0..turns {
            client.write_all(&[7; 3000]).unwrap();
            server.read_exact(&mut [0; 3000]).unwrap();
            server.write_all(b"ok").unwrap();
            client.read_exact(&mut [0; 2]).unwrap();
        }
        (client, server)
    }

    /// The window in a packet that is a bare acknowledgement.
    fn bare_window(packet: Packet<'_>) -> Option<u16> {
        let tcp = &packet.bytes[if packet.bytes[0] >> 4 == 4 { 20 } else { 40 }..];
        let is_bare = tcp[13] == 0x10 && tcp.len() == usize::from(tcp[12] >> 4) * 4;
        is_bare.then(|| u16::from_be_bytes([tcp[14], tcp[15]]))
    }

    /// The direction of each packet but the service's bare acknowledgements, and how much of it was left out.
    fn read_all(tap: &mut Tap) -> Vec<(bool, usize)> {
        read_with(tap, |packet| {
            let left_out = packet.length - packet.bytes.len();
            (!packet.outgoing || bare_window(packet).is_none())
                .then_some((packet.outgoing, left_out))
        })
    }

    fn read_with<T>(tap: &mut Tap, pick: impl Fn(Packet<'_>) -> Option<T>) -> Vec<T> {
        let mut seen = Vec::new();
        while !tap.is_empty() {
            tap.bell().wait(Tap::DELAY);
            tap.read_block(|packet| seen.extend(pick(packet)));
        }
        seen
    }

    #[test]
    fn shows_the_starts_of_a_watched_ports_packets_and_only_to_the_privileged() {
        let privileged = capabilities(None).unwrap().effective.contains(CapabilitySet::NET_RAW);
        assert_eq!(Tap::open(Tap::SMALL).is_ok(), privileged);
        let Ok(mut tap) = Tap::open(Tap::SMALL) else { return };
        for (address, header_bytes) in [("127.0.0.1:0", 52), ("[::1]:0", 72)] {
            // A machine may have no IPv6.
            let [Ok(watched), Ok(other)] = [address; 2].map(TcpListener::bind) else { continue };
            tap.watch(&[(1, Tap::WHOLE), (watched.local_addr().unwrap().port(), 1000)]).unwrap();
            let _open = (converse(&other, 1), converse(&watched, 1));
            tap.watch(&[]).unwrap();

            let mut seen = read_all(&mut tap);
            // A slow machine may send a packet twice.
            seen.dedup();
            assert_eq!(seen, [(false, 0), (true, 0), (false, 2000 + header_bytes), (true, 0)]);
        }
    }

    #[test]
    fn shows_the_services_windows_and_a_clients_once_it_is_shut() {
        let Ok(mut tap) = Tap::open(Tap::SMALL) else { return };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        tap.watch(&[(listener.local_addr().unwrap().port(), 100)]).unwrap();
        let (client, server) = converse(&listener, 1);
        for mut end in [&client, &server] {
            end.set_nonblocking(true).unwrap();
            while end.write(&[7; 1 << 16]).is_ok() {}
        }
        let (mut shut, started) = (BTreeSet::new(), Instant::now());
        while shut.len() < 3 {
            tap.bell().wait(Tap::DELAY);
            shut.extend(read_with(&mut tap, |it| Some((it.outgoing, bare_window(it)? == 0))));
            assert!(started.elapsed() < Duration::from_secs(60), "{shut:?}");
        }
        assert_eq!(shut, [(false, true), (true, false), (true, true)].into());
    }

    #[test]
    fn watches_any_number_of_ports() {
        let Ok(mut tap) = Tap::open(Tap::SMALL) else { return };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for others in [300, 3000] {
            // No test listens on these, and the one that is watched is the last to be tried.
            let others = (2..2 + others).map(|other| (other, Tap::START));
            tap.watch(&Vec::from_iter(others.chain([(port, Tap::WHOLE)]))).unwrap();
            let _open = converse(&listener, 1);
            tap.watch(&[]).unwrap();
            assert!(read_all(&mut tap).len() >= 4);
        }
    }

    #[test]
    fn counts_the_packets_that_it_has_no_room_for() {
        let Ok(mut tap) = Tap::open(2 * BLOCK_BYTES) else { return };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        tap.watch(&[(listener.local_addr().unwrap().port(), Tap::WHOLE)]).unwrap();
        let _open = converse(&listener, 500);
        tap.watch(&[]).unwrap();
        let (seen, lost) = (read_all(&mut tap).len() as u64, tap.take_lost());
        assert!(lost > 0 && seen + lost >= 1002, "{seen} and {lost}");
    }
}
