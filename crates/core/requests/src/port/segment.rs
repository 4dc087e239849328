//! Reading one TCP packet.

use std::net::{IpAddr, SocketAddr};

use super::Data;

const FIN: u8 = 1;
const SYN: u8 = 2;
const RST: u8 = 4;
const ACK: u8 = 0x10;
const NO_OPTION: u8 = 1;
const LARGEST_SEGMENT: u8 = 2;
const WINDOW_SCALE: u8 = 3;
const MAX_SCALE: u8 = 14;
/// How TCP's options begin when timestamps come first, as RFC 7323 advises.
const TIMESTAMPS: [u8; 4] = [1, 1, 8, 10];

/// The agent's health checks are sent with this hop limit, and so are not taken for requests. Others
/// start from 64, 128 or 255, and no route is so long that they would arrive with it.
pub const CHECK_HOP_LIMIT: u8 = 177;

/// What one packet says about its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    /// The service's end.
    pub service: SocketAddr,
    /// The client's end.
    pub client: SocketAddr,
    /// Whether the service sent it.
    pub outgoing: bool,
    pub(super) sequence: u32,
    pub(super) acknowledged: u32,
    pub(super) window: u16,
    /// In a handshake: the unit of its sender's windows as a power of 2, and the most data in a packet.
    pub(super) scale: Option<u8>,
    pub(super) largest: Option<u16>,
    /// The client's clock in milliseconds. The service echoes the last reading that it received.
    pub(super) client_clock: Option<u32>,
    pub(super) data: Data<'a>,
    pub(super) is_check: bool,
    /// Whether its client may be the task itself, passing on a request that has been counted.
    pub may_be_own: bool,
    /// Whether it is a SYN.
    pub opens: bool,
    pub(super) acknowledges: bool,
    /// Its sender will send no more.
    pub(super) finishes: bool,
    /// Whether it is a reset.
    pub resets: bool,
}

impl<'a> Segment<'a> {
    /// Whether it brings data from a client, and not from the agent's check.
    pub fn is_asking(&self) -> bool {
        !self.outgoing && !self.is_check && self.data.length > 0
    }

    /// Whether the service accepts a connection with it.
    pub fn is_acceptance(&self) -> bool {
        self.outgoing && self.opens && self.acknowledges
    }

    /// Whether the kernel turns a connection away with it, since nothing listens.
    pub fn is_refusal(&self) -> bool {
        self.outgoing && self.resets && self.acknowledges && self.sequence == 0
    }

    /// Reads the first `bytes`, from the IP header on, of a packet of this `length`.
    pub fn parse(bytes: &'a [u8], length: usize, outgoing: bool) -> Option<Self> {
        let word = |at| field(bytes, at).map(u16::from_be_bytes);
        let first = *bytes.first()?;
        let (tcp, stated, hops, from, to): (usize, usize, u8, IpAddr, IpAddr) = if first >> 4 == 4 {
            let (from, to) = (field::<4>(bytes, 12)?, field::<4>(bytes, 16)?);
            (usize::from(first & 15) * 4, word(2)?.into(), bytes[8], from.into(), to.into())
        } else {
            let (from, to) = (field::<16>(bytes, 8)?, field::<16>(bytes, 24)?);
            let stated = word(4).filter(|&it| it > 0).map_or(0, |it| usize::from(it) + 40);
            (40, stated, bytes[7], from.into(), to.into())
        };
        // A packet of over 64 kB gives its length as zero, and a short one may be padded.
        let length = if stated == 0 { length } else { stated };
        let (from, to) = (SocketAddr::new(from, word(tcp)?), SocketAddr::new(to, word(tcp + 2)?));
        let (service, client) = if outgoing { (from, to) } else { (to, from) };
        let [data_offset, flags] = field(bytes, tcp + 12)?;
        let start = tcp + usize::from(data_offset >> 4) * 4;
        let stamped = start >= tcp + 32 && field(bytes, tcp + 20) == Some(TIMESTAMPS);
        let clock = field(bytes, tcp + if outgoing { 28 } else { 24 }).filter(|_| stamped);
        let options = bytes.get(tcp + 20..start).filter(|_| flags & SYN != 0).unwrap_or_default();
        Some(Self {
            service,
            client,
            outgoing,
            sequence: u32::from_be_bytes(field(bytes, tcp + 4)?),
            acknowledged: u32::from_be_bytes(field(bytes, tcp + 8)?),
            window: word(tcp + 14)?,
            scale: option(options, WINDOW_SCALE).map(|[scale]| scale.min(MAX_SCALE)),
            largest: option(options, LARGEST_SEGMENT).map(u16::from_be_bytes),
            client_clock: clock.map(u32::from_be_bytes),
            data: Data {
                seen: bytes.get(start..length.min(bytes.len()))?,
                length: length.checked_sub(start)?,
            },
            is_check: hops == CHECK_HOP_LIMIT && !outgoing,
            may_be_own: false,
            opens: flags & SYN != 0,
            acknowledges: flags & ACK != 0,
            finishes: flags & FIN != 0,
            resets: flags & RST != 0,
        })
    }
}

/// The value of one of TCP's `options`.
fn option<const N: usize>(mut options: &[u8], wanted: u8) -> Option<[u8; N]> {
    loop {
        options = match *options {
            [NO_OPTION, ref rest @ ..] => rest,
            [kind, _, ref value @ ..] if kind == wanted => return field(value, 0),
            [1..=255, length @ 2..=255, ..] => options.get(length.into()..)?,
            _ => return None,
        };
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}
