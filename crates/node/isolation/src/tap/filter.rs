//! The classic BPF program that picks a tap's packets. It sees each from its IP header on.
//!
//! For each port P, it is what `tcpdump` would call
//! `tcp and (inbound and dst port P or outbound and src port P)`, less most of the clients'
//! bare acknowledgements.

use std::{cmp::Reverse, collections::BTreeSet};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT,
    BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX, BPF_MEM, BPF_MSH, BPF_RET, BPF_RSH, BPF_ST, BPF_SUB, BPF_X,
    sock_filter,
};

use super::Stacked;

/// `linux/filter.h` has this, and the `libc` crate has not.
const BPF_A: u32 = 0x10;

const ETHER_TYPE: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL) as u32;
const DIRECTION: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32;
const DEVICE: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX) as u32;
const TCP: u32 = libc::IPPROTO_TCP as u32;
const FRAGMENT_OFFSET: u32 = 0x1fff;
const FIN_SYN_RST: u32 = 0b111;
const WITHOUT_OPTIONS: u32 = 20;

/// Scratch words: the length of the TCP header and its data, and of the header alone, and how much of
/// the packet to copy.
const TCP_LENGTH: u32 = 0;
const TCP_HEADER: u32 = 1;
const COPIED: u32 = 2;

const DROP: sock_filter = step(BPF_RET, 0);

const fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// Skips `yes` steps if the test holds, and `no` steps if not.
const fn branch(test: u32, k: u32, yes: u8, no: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | test) as u16, jt: yes, jf: no, k }
}

/// Each of these two leaves the offset of the TCP header in X, and its length with its data in A.
const IPV4: [sock_filter; 9] = [
    step(BPF_LD | BPF_B | BPF_ABS, 9),
    branch(BPF_JEQ, TCP, 0, 2),
    step(BPF_LD | BPF_H | BPF_ABS, 6),
    branch(BPF_JSET, FRAGMENT_OFFSET, 0, 1),
    DROP,
    step(BPF_LDX | BPF_B | BPF_MSH, 0),
    step(BPF_LD | BPF_H | BPF_ABS, 2),
    step(BPF_ALU | BPF_SUB | BPF_X, 0),
    step(BPF_JMP | BPF_JA, IPV6.len() as u32),
];
const IPV6: [sock_filter; 6] = [
    branch(BPF_JEQ, libc::ETH_P_IPV6 as u32, 0, 2),
    step(BPF_LD | BPF_B | BPF_ABS, 6),
    branch(BPF_JEQ, TCP, 1, 0),
    DROP,
    step(BPF_LDX | BPF_IMM, 40),
    step(BPF_LD | BPF_H | BPF_ABS, 4),
];

/// Leaves this machine's end of the connection in A. Loopback shows each packet in both directions.
fn local_port(stacked: &Stacked) -> Vec<sock_filter> {
    let unless_on = |devices: &[u32], port_at| {
        let tests = devices.iter().flat_map(|&device| [branch(BPF_JEQ, device, 0, 1), DROP]);
        let load = step(BPF_LD | BPF_H | BPF_IND, port_at);
        [step(BPF_LD | BPF_ABS, DEVICE)].into_iter().chain(tests).chain([load]).collect::<Vec<_>>()
    };
    let (outgoing, incoming) = (unless_on(&stacked.outgoing, 0), unless_on(&stacked.incoming, 2));
    let direction = [
        step(BPF_ST, TCP_LENGTH),
        step(BPF_LD | BPF_ABS, DIRECTION),
        branch(BPF_JEQ, libc::PACKET_OUTGOING as u32, 0, outgoing.len() as u8 + 1),
    ];
    let between = [
        step(BPF_JMP | BPF_JA, incoming.len() as u32 + 2),
        branch(BPF_JEQ, libc::PACKET_HOST as u32, 1, 0),
        DROP,
    ];
    [&direction[..], &outgoing, &between, &incoming].concat()
}

/// Passes as many bytes as A says, unless the packet is a client's bare acknowledgement with an open
/// window and with options. The service's next packet echoes the timestamp of such a one.
const PASS: [sock_filter; 18] = [
    step(BPF_ST, COPIED),
    step(BPF_LD | BPF_B | BPF_IND, 12),
    step(BPF_ALU | BPF_AND, 0xf0),
    step(BPF_ALU | BPF_RSH, 2),
    step(BPF_ST, TCP_HEADER),
    branch(BPF_JEQ, WITHOUT_OPTIONS, 10, 0),
    step(BPF_LD | BPF_B | BPF_IND, 13),
    branch(BPF_JSET, FIN_SYN_RST, 8, 0),
    step(BPF_LD | BPF_H | BPF_IND, 14),
    branch(BPF_JEQ, 0, 6, 0),
    step(BPF_LD | BPF_ABS, DIRECTION),
    branch(BPF_JEQ, libc::PACKET_OUTGOING as u32, 4, 0),
    step(BPF_LDX | BPF_MEM, TCP_HEADER),
    step(BPF_LD | BPF_MEM, TCP_LENGTH),
    branch(BPF_JEQ | BPF_X, 0, 0, 1),
    DROP,
    step(BPF_LD | BPF_MEM, COPIED),
    step(BPF_RET | BPF_A, 0),
];

/// The kernel limits a program's steps, and on older kernels its memory more tightly still.
const MAX_RANGES: usize = 500;
/// A branch reaches only 255 steps, so this many ranges share one copy of [`PASS`].
const GROUP: usize = 125;

/// Ports of whose packets so many bytes are copied.
struct Range {
    first: u16,
    last: u16,
    copied: u32,
}

/// If there would be too many, the nearest are joined, with the ports between them.
fn ranges(ports: &[(u16, u32)]) -> Vec<Range> {
    let mut ports = ports.to_vec();
    ports.sort_unstable();
    let mut gaps = Vec::from_iter(1..ports.len());
    gaps.sort_by_key(|&at| Reverse(ports[at].0 - ports[at - 1].0));
    let cuts = BTreeSet::from_iter(gaps.into_iter().take(MAX_RANGES - 1));
    let mut ranges = Vec::<Range>::new();
    for (at, (port, copied)) in ports.into_iter().enumerate() {
        match ranges.last_mut().filter(|_| !cuts.contains(&at)) {
            Some(range) => (range.last, range.copied) = (port, range.copied.max(copied)),
            None => ranges.push(Range { first: port, last: port, copied }),
        }
    }
    ranges
}

pub(super) fn program(ports: &[(u16, u32)], stacked: &Stacked) -> Vec<sock_filter> {
    let family = [
        step(BPF_LD | BPF_ABS, ETHER_TYPE),
        branch(BPF_JEQ, libc::ETH_P_IP as u32, 0, IPV4.len() as u8),
    ];
    let mut program = [&family[..], &IPV4, &IPV6, &local_port(stacked)].concat();
    let mut ranges = ranges(ports);
    ranges.sort_by_key(|range| range.copied);
    for group in ranges.chunk_by(|a, b| a.copied == b.copied).flat_map(|it| it.chunks(GROUP)) {
        for (later, range) in (0..group.len() as u8).rev().zip(group) {
            program.extend([
                branch(BPF_JGT, range.last.into(), 1, 0),
                branch(BPF_JGE, range.first.into(), 2 * later + 1, 0),
            ]);
        }
        program.push(step(BPF_JMP | BPF_JA, PASS.len() as u32 + 1));
        program.push(step(BPF_LD | BPF_IMM, group[0].copied));
        program.extend(PASS);
    }
    program.push(DROP);
    program
}
