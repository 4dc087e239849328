//! The other way to time requests: two eBPF programs on the service's cgroup.
//!
//! One notes when data comes in on a socket, and the other counts the first data out as timely or
//! late. It reads no protocol and tells user space nothing but two totals, so no eBPF timer costs less.

use std::{
    fs::{self, File},
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    path::PathBuf,
};

use anyhow::{Context, Result};

/// The keys of the counts of timely and of late requests, which no socket's cookie reaches.
const TOTALS: [u64; 2] = [u64::MAX - 1, u64::MAX];
const TARGET_NANOS: i32 = 50_000_000;

fn bpf(command: u32, attributes: &mut [u64]) -> io::Result<i32> {
    // SAFETY: every caller here passes addresses that are good for its command.
    let result = unsafe {
        libc::syscall(libc::SYS_bpf, command, attributes.as_mut_ptr(), size_of_val(attributes))
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as i32) }
}

fn open(command: u32, attributes: &mut [u64]) -> io::Result<OwnedFd> {
    // SAFETY: these commands return a new descriptor.
    bpf(command, attributes).map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) })
}

fn pair(low: u32, high: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

fn op(code: u8, target: u8, source: u8, offset: i16, constant: i32) -> u64 {
    let [low, high] = offset.to_le_bytes();
    pair(u32::from_le_bytes([code, source << 4 | target, low, high]), constant as u32)
}

fn program(table: &OwnedFd, outgoing: bool) -> Vec<u64> {
    let (copy, set) = (|to, from| op(0xbf, to, from, 0, 0), |to, value| op(0xb7, to, 0, 0, value));
    let (add, call) = (|to, value| op(0x07, to, 0, 0, value), |helper| op(0x85, 0, 0, 0, helper));
    let stack = |register, offset| [copy(register, 10), add(register, offset)];
    let pass = [set(0, 1), op(0x95, 0, 0, 0, 0)];
    let pass_unless =
        |test, register, other| [&[op(test, register, other, 2, 0)][..], &pass].concat();
    let key = [&[op(0x18, 1, 1, 0, table.as_raw_fd()), 0][..], &stack(2, -8)].concat();
    let look_up = [&key[..], &[call(1)], &pass_unless(0x55, 0, 0)].concat();
    let has_data = [
        &[copy(6, 1), set(2, 32), set(4, 1)][..],
        &stack(3, -16),
        &[
            call(26),
            op(0x71, 1, 10, -16, 0),
            op(0x77, 1, 0, 0, 4),
            op(0x67, 1, 0, 0, 2),
            add(1, 20),
        ],
        &[op(0x61, 2, 6, 0, 0)],
        &pass_unless(0x2d, 2, 1),
        &[copy(1, 6), call(46), op(0x7b, 10, 0, -8, 0)],
    ];
    let note =
        [&[call(5), op(0x7b, 10, 0, -16, 0)][..], &key, &stack(3, -16), &[set(4, 0), call(2)]];
    let count = [
        &look_up[..],
        &[op(0x79, 7, 0, 0, 0), op(0x7a, 0, 0, 0, 0)],
        &pass_unless(0x55, 7, 0),
        &[call(5), op(0x1f, 0, 7, 0, 0), set(1, -1), op(0x25, 0, 0, 1, TARGET_NANOS), set(1, -2)],
        &[op(0x7b, 10, 1, -8, 0)],
        &look_up,
        &[set(1, 1), op(0xdb, 0, 1, 0, 0)],
    ];
    [has_data.concat(), if outgoing { count.concat() } else { note.concat() }, pass.into()].concat()
}

pub struct Probe {
    table: OwnedFd,
    cgroup: PathBuf,
}

impl Probe {
    /// Times the sockets of a new cgroup beneath this process's.
    pub fn attach() -> Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let own = own.lines().find_map(|line| line.strip_prefix("0::")).context("cgroup v2")?;
        let root = if fs::exists("/sys/fs/cgroup/unified")? {
            "/sys/fs/cgroup/unified"
        } else {
            "/sys/fs/cgroup"
        };
        let cgroup = PathBuf::from(format!("{root}{own}/timing-{}", std::process::id()));
        fs::create_dir(&cgroup)?;
        let probe = Self { table: open(0, &mut [pair(1, 8), pair(8, 1 << 16)])?, cgroup };
        let (table, folder) = (probe.table.as_raw_fd() as u32, File::open(&probe.cgroup)?);
        for key in &TOTALS {
            bpf(2, &mut [table.into(), key as *const u64 as u64, &0u64 as *const u64 as u64])?;
        }
        for outgoing in [false, true] {
            let (code, licence) =
                (program(&probe.table, outgoing), c"Dual MIT/GPL".as_ptr() as u64);
            let loaded = open(5, &mut [pair(8, code.len() as u32), code.as_ptr() as u64, licence])?;
            bpf(
                8,
                &mut [pair(folder.as_raw_fd() as u32, loaded.as_raw_fd() as u32), outgoing.into()],
            )?;
        }
        Ok(probe)
    }

    /// Makes sockets in its cgroup.
    pub fn inside<T>(&self, make: impl FnOnce() -> T) -> Result<T> {
        fs::write(self.cgroup.join("cgroup.procs"), "0")?;
        let made = make();
        fs::write(self.cgroup.with_file_name("cgroup.procs"), "0")?;
        Ok(made)
    }

    pub fn count(&self) -> u64 {
        let read = |key: &u64| {
            let mut value = 0u64;
            let table = self.table.as_raw_fd() as u64;
            bpf(1, &mut [table, key as *const u64 as u64, &raw mut value as u64])
                .map_or(0, |_| value)
        };
        TOTALS.iter().map(read).sum()
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        let _busy = fs::remove_dir(&self.cgroup);
    }
}
