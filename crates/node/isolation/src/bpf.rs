//! The few `bpf` system calls and instructions that [`crate::egress`] needs. Layouts follow `linux/bpf.h`.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
};

const MAP_CREATE: u32 = 0;
const MAP_LOOKUP: u32 = 1;
const MAP_UPDATE: u32 = 2;
const MAP_DELETE: u32 = 3;
const PROGRAM_LOAD: u32 = 5;
const PROGRAM_ATTACH: u32 = 8;
const PROGRAM_BY_ID: u32 = 13;
const MAP_BY_ID: u32 = 14;
const INFO: u32 = 15;
const PROGRAM_QUERY: u32 = 16;

const HASH_MAP: u32 = 1;
const NO_PREALLOCATION: u32 = 1;
const CGROUP_SKB: u32 = 8;
const INET_EGRESS: u32 = 1;

/// Two 32-bit fields of a call's attributes.
fn pair(first: u32, second: u32) -> u64 {
    let bytes = [first.to_ne_bytes(), second.to_ne_bytes()];
    u64::from_ne_bytes(bytes.as_flattened().try_into().expect("two halves make a whole"))
}

fn number(descriptor: &impl AsRawFd) -> u32 {
    descriptor.as_raw_fd() as u32
}

/// # Safety
///
/// Every address in `attributes` must be good for what `command` reads or writes there.
unsafe fn call(command: u32, attributes: &mut [u64]) -> io::Result<i32> {
    let (at, size) = (attributes.as_mut_ptr(), size_of_val(attributes));
    // SAFETY: the kernel stays within `size`, and the caller answers for the rest.
    let result = unsafe { libc::syscall(libc::SYS_bpf, command, at, size) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as i32) }
}

/// # Safety
///
/// As for [`call`], and `command` must return a new descriptor.
unsafe fn open(command: u32, attributes: &mut [u64]) -> io::Result<OwnedFd> {
    // SAFETY: the caller answers for both.
    unsafe { call(command, attributes).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
}

/// A hash table in the kernel, from one word to two.
#[derive(Debug)]
pub(crate) struct Map(OwnedFd);

impl Map {
    pub fn create(entries: u32) -> io::Result<Self> {
        let mut attributes = [pair(HASH_MAP, 8), pair(16, entries), pair(NO_PREALLOCATION, 0)];
        // SAFETY: there are no addresses.
        unsafe { open(MAP_CREATE, &mut attributes).map(Self) }
    }

    /// The one map of the egress program on `cgroup`, if there is such a program.
    pub fn of_egress_program(cgroup: BorrowedFd) -> io::Result<Option<Self>> {
        let (mut program, mut map) = (0u32, 0u32);
        // The kernel also writes the fields after these.
        let mut query = [0; 8];
        (query[0], query[2]) = (pair(number(&cgroup), INET_EGRESS), &raw mut program as u64);
        query[3] = pair(1, 0);
        // SAFETY: `program` has room for the one id that is asked for.
        unsafe { call(PROGRAM_QUERY, &mut query) }?;
        if program == 0 {
            return Ok(None);
        }
        let mut info = [0; 8];
        (info[6], info[7]) = (pair(0, 1), &raw mut map as u64);
        // SAFETY: `info` is as long as it is said to be, and `map` has room for the one id.
        unsafe {
            let program = open(PROGRAM_BY_ID, &mut [pair(program, 0)])?;
            call(INFO, &mut [pair(number(&program), 64), info.as_mut_ptr() as u64])?;
            open(MAP_BY_ID, &mut [pair(map, 0)]).map(|map| Some(Self(map)))
        }
    }

    pub fn get(&self, key: u64) -> Option<[u64; 2]> {
        let mut value = [0; 2];
        self.entry(MAP_LOOKUP, key, Some(&mut value)).ok().map(|()| value)
    }

    pub fn insert(&self, key: u64, mut value: [u64; 2]) -> io::Result<()> {
        self.entry(MAP_UPDATE, key, Some(&mut value))
    }

    pub fn remove(&self, key: u64) {
        let _absent = self.entry(MAP_DELETE, key, None);
    }

    fn entry(&self, command: u32, key: u64, value: Option<&mut [u64; 2]>) -> io::Result<()> {
        let value = value.map_or(0, |value| value.as_mut_ptr() as u64);
        // SAFETY: the key and the value have the sizes that the map was made with.
        unsafe { call(command, &mut [pair(number(&self.0), 0), &raw const key as u64, value]) }
            .map(drop)
    }
}

/// One instruction: its code, its two registers, an offset and a constant.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Instruction(u8, u8, i16, i32);

impl Instruction {
    pub const fn new(code: u8, target: u8, source: u8, offset: i16, constant: i32) -> Self {
        let registers = if cfg!(target_endian = "little") {
            source << 4 | target
        } else {
            target << 4 | source
        };
        Self(code, registers, offset, constant)
    }

    pub fn word(target: u8, word: u64) -> [Self; 2] {
        [Self::new(0x18, target, 0, 0, word as i32), Self::new(0, 0, 0, 0, (word >> 32) as i32)]
    }

    pub fn map(target: u8, map: &Map) -> [Self; 2] {
        [Self::new(0x18, target, 1, 0, map.0.as_raw_fd()), Self::new(0, 0, 0, 0, 0)]
    }
}

/// Runs `code` on every packet that is sent from within `cgroup`, for as long as that exists.
pub(crate) fn attach_to_egress(cgroup: BorrowedFd, code: &[Instruction]) -> io::Result<()> {
    let licence = c"Dual MIT/GPL".as_ptr() as u64;
    let mut load = [pair(CGROUP_SKB, code.len() as u32), code.as_ptr() as u64, licence];
    // SAFETY: the code and the licence outlive the call, and attaching takes no address.
    unsafe {
        let program = open(PROGRAM_LOAD, &mut load)?;
        call(PROGRAM_ATTACH, &mut [pair(number(&cgroup), number(&program)), pair(INET_EGRESS, 0)])
            .map(drop)
    }
}
