//! One unit of each kind of work. Memory, files and sockets are taken when first needed.

use std::{
    fs::File,
    hint::black_box,
    io::{self, Write},
    net::{SocketAddr, TcpStream},
    os::unix::fs::FileExt,
    time::Duration,
};

use rustix::fs::OFlags;

use super::Kind;
use crate::work;

const MIB: usize = 1 << 20;
/// Larger than the last-level cache of one core complex.
const STREAM_BYTES: usize = 64 * MIB;
const STREAM_UNIT_BYTES: usize = 16 * MIB;
/// Writers go round files of this size in all, so they never fill a disk.
const DISK_MIB: u64 = 32;
const DIRECT_WRITE_MIB: u64 = 4;
const SMALL_FILE_MIB: u64 = 4;
const SEND_BYTES: usize = 64 << 10;
/// Direct writes need memory aligned to the disk's blocks.
const ALIGNMENT: usize = 4096;

#[derive(Default)]
pub(super) struct Worker {
    sink: Option<SocketAddr>,
    units: u64,
    payload: Vec<u8>,
    memory: Vec<u64>,
    direct: Option<File>,
    small_files: Vec<File>,
    connection: Option<TcpStream>,
}

impl Worker {
    pub(super) fn new(sink: Option<SocketAddr>) -> Self {
        let payload = vec![0x5a; DIRECT_WRITE_MIB as usize * MIB + ALIGNMENT];
        Self { sink, payload, ..Self::default() }
    }

    pub(super) fn step(&mut self, kind: Kind) -> io::Result<()> {
        self.units += 1;
        match kind {
            Kind::Cpu => work::compute(Duration::from_millis(1)),
            Kind::Stream => self.stream(),
            Kind::Disk => self.write_direct()?,
            Kind::Buffered => self.write_buffered()?,
            Kind::Network => self.send()?,
        }
        Ok(())
    }

    fn stream(&mut self) {
        self.memory.resize(STREAM_BYTES / size_of::<u64>(), 1);
        let words = STREAM_UNIT_BYTES / size_of::<u64>();
        let start = self.units as usize % (STREAM_BYTES / STREAM_UNIT_BYTES) * words;
        let part = black_box(&mut self.memory[start..][..words]);
        part.chunks_exact_mut(8).for_each(|cache_line| cache_line[0] += 1);
    }

    fn write_direct(&mut self) -> io::Result<()> {
        let file = get_or_open(&mut self.direct, || {
            let file = tempfile::tempfile_in(".")?;
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
            Ok(file)
        })?;
        let aligned = &self.payload[self.payload.as_ptr().align_offset(ALIGNMENT)..];
        let offset = self.units * DIRECT_WRITE_MIB % DISK_MIB * MIB as u64;
        file.write_all_at(&aligned[..DIRECT_WRITE_MIB as usize * MIB], offset)
    }

    fn write_buffered(&mut self) -> io::Result<()> {
        while (self.small_files.len() as u64) < DISK_MIB / SMALL_FILE_MIB {
            self.small_files.push(tempfile::tempfile_in(".")?);
        }
        let at = self.units % DISK_MIB;
        let file = &self.small_files[(at / SMALL_FILE_MIB) as usize];
        file.write_all_at(&self.payload[..MIB], at % SMALL_FILE_MIB * MIB as u64)?;
        if at == 0 {
            // Unlike fsync, this leaves the writing to kernel threads outside the job's cgroup.
            rustix::fs::syncfs(file)?;
        }
        Ok(())
    }

    fn send(&mut self) -> io::Result<()> {
        let sink = self.sink.ok_or_else(|| io::Error::other("no --sink was given"))?;
        let connection = get_or_open(&mut self.connection, || TcpStream::connect(sink))?;
        connection.write_all(&self.payload[..SEND_BYTES])
    }
}

fn get_or_open<T>(
    slot: &mut Option<T>,
    open: impl FnOnce() -> io::Result<T>,
) -> io::Result<&mut T> {
    let value = slot.take().map_or_else(open, Ok)?;
    Ok(slot.insert(value))
}
