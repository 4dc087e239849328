//! Reading the headers of one TCP packet.

use std::net::{IpAddr, SocketAddr};

const FIN: u8 = 1;
const SYN: u8 = 2;
const RST: u8 = 4;
/// How TCP's options begin when timestamps come first, as RFC 7323 advises.
const TIMESTAMPS: [u8; 4] = [1, 1, 8, 10];

/// What one packet says about its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    /// The service's port.
    pub port: u16,
    pub(super) client: SocketAddr,
    /// Whether the service sent it.
    pub(super) outgoing: bool,
    pub(super) sequence: u32,
    /// The client's clock in milliseconds. The service echoes the last reading that it received.
    pub(super) client_clock: Option<u32>,
    pub(super) has_data: bool,
    pub(super) opens: bool,
    /// Its sender will send no more.
    pub(super) finishes: bool,
    pub(super) resets: bool,
}

impl Segment {
    /// Reads an IP header that is followed by at least 14 bytes of a TCP header.
    pub fn parse(headers: &[u8], outgoing: bool) -> Option<Self> {
        let word = |at| field(headers, at).map(u16::from_be_bytes);
        let first = *headers.first()?;
        let (tcp, length, client): (usize, usize, IpAddr) = if first >> 4 == 4 {
            let client = field::<4>(headers, if outgoing { 16 } else { 12 })?;
            (usize::from(first & 15) * 4, word(2)?.into(), client.into())
        } else {
            let client = field::<16>(headers, if outgoing { 24 } else { 8 })?;
            (40, usize::from(word(4)?) + 40, client.into())
        };
        let (from, to) = (word(tcp)?, word(tcp + 2)?);
        let (port, client_port) = if outgoing { (from, to) } else { (to, from) };
        let [data_offset, flags] = field(headers, tcp + 12)?;
        let stamped = field(headers, tcp + 20) == Some(TIMESTAMPS);
        let clock = field(headers, tcp + if outgoing { 28 } else { 24 }).filter(|_| stamped);
        Some(Self {
            port,
            client: SocketAddr::new(client, client_port),
            outgoing,
            sequence: u32::from_be_bytes(field(headers, tcp + 4)?),
            client_clock: clock.map(u32::from_be_bytes),
            // A packet of over 64 kB gives its length as zero.
            has_data: length != tcp + usize::from(data_offset >> 4) * 4,
            opens: flags & SYN != 0,
            finishes: flags & FIN != 0,
            resets: flags & RST != 0,
        })
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    const TCP: [u8; 14] = [0x9c, 0x40, 0, 80, 0, 0, 1, 0, 0, 0, 0, 0, 0x80, 0x19];

    #[test]
    fn reads_both_families_in_both_directions() {
        let v4 = [&[0x45, 0, 0, 60, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2], &TCP[..]];
        let request = Segment::parse(&v4.concat(), false).unwrap();
        assert_eq!((request.port, request.client), (80, "10.0.0.1:40000".parse().unwrap()));
        assert!(request.sequence == 256 && request.has_data && request.finishes);

        let v6 = [&[0x60, 0, 0, 0, 0, 32, 6, 64][..], &[0; 31], &[1], &TCP].concat();
        let reply = Segment::parse(&v6, true).unwrap();
        assert_eq!((reply.port, reply.client), (40000, "[::1]:80".parse().unwrap()));
        assert!(!reply.has_data && !reply.opens && !reply.resets);
        assert!((0..v6.len()).all(|cut| Segment::parse(&v6[..cut], true).is_none()));
    }

    #[test]
    fn reads_the_clients_clock_from_its_timestamp_or_from_the_echo() {
        let ip = [0x45, 0, 0, 60, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        let clock = |options: [u8; 4], outgoing| {
            let headers = [&ip[..], &TCP, &[0; 6], &options, &[0, 0, 0, 7, 0, 0, 0, 9]].concat();
            Segment::parse(&headers, outgoing).unwrap().client_clock
        };
        assert_eq!((clock(TIMESTAMPS, false), clock(TIMESTAMPS, true)), (Some(7), Some(9)));
        assert_eq!(clock([1, 1, 5, 10], false), None);
    }

    #[test]
    fn random_bytes_are_read_only_if_they_reach_the_flags() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..1_000_000 {
            let bytes: Vec<u8> = (0..random.random_range(1..90)).map(|_| random.random()).collect();
            let read = Segment::parse(&bytes, random.random()).is_some();
            let ip = if bytes[0] >> 4 == 4 { usize::from(bytes[0] & 15) * 4 } else { 40 };
            let whole = bytes.len() >= ip + TCP.len();
            // A header that claims to be under 20 bytes may also be too short for its addresses.
            assert!(read == whole || (whole && ip < 20), "{bytes:?}");
        }
    }
}
