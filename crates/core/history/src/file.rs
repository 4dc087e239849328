//! The names of the history's files, which say what is in them.

use std::{fmt, ops::Range, str::FromStr};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// One of the two series of changes. Each has one change under way at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Adds what hosts have sent.
    Seals,
    /// Rolls up, merges and drops what is there.
    Upkeep,
}

/// The name of an immutable file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct File {
    /// The lane of the change that it was made for.
    pub lane: Lane,
    /// That change's number in its lane.
    pub number: u64,
    /// The Raft term in which it was made.
    pub term: u64,
    /// Its length.
    pub bytes: u64,
    checksum: u64,
}

impl File {
    pub(crate) fn of((lane, number, term): (Lane, u64, u64), content: &[u8]) -> Self {
        Self { lane, number, term, bytes: content.len() as u64, checksum: xxh3_64(content) }
    }

    /// Whether `content` is this file's. Check it before storing what a peer has sent.
    pub fn is(&self, content: &[u8]) -> bool {
        *self == Self::of((self.lane, self.number, self.term), content)
    }

    /// The room that it takes on a disk.
    pub fn room(&self) -> u64 {
        self.bytes.next_multiple_of(4096)
    }
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { lane, number, term, bytes, checksum } = self;
        let lane = if *lane == Lane::Seals { "seal" } else { "upkeep" };
        write!(f, "{lane}-{number}-{term}-{bytes}-{checksum:016x}")
    }
}

impl FromStr for File {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        let [lane, number, term, bytes, checksum] = Vec::from_iter(name.split('-'))[..] else {
            return Err(());
        };
        let lane = if lane == "seal" { Lane::Seals } else { Lane::Upkeep };
        let [number, term, bytes] = [number, term, bytes].map(|it| it.parse().map_err(drop));
        let checksum = u64::from_str_radix(checksum, 16).map_err(drop)?;
        let file = Self { lane, number: number?, term: term?, bytes: bytes?, checksum };
        if file.to_string() == name { Ok(file) } else { Err(()) }
    }
}

/// Why a file could not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It may be there later.
    #[error("the history's file {0} cannot be read on this server now")]
    Absent(File),
    /// Delete it, so that it is copied again.
    #[error("the history's file {0} is damaged")]
    Damaged(File),
    /// It is sound, and this release does not understand it.
    #[error("the history's file {0} is from a later release")]
    Newer(File),
}

/// The files that a server can read.
pub trait Files {
    /// The `bytes` of the file, or fewer if it is too short. The caller checks them.
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable>;
}

/// Reads a file that is one value, or gives the default if there is none.
pub(crate) fn load<T: DeserializeOwned + Default>(
    files: &impl Files,
    file: Option<File>,
) -> Result<T, Unreadable> {
    let Some(file) = file else { return Ok(T::default()) };
    decode(file, &checked(files, file)?)
}

/// All of a file, if it passes its checksum.
pub(crate) fn checked(files: &impl Files, file: File) -> Result<Bytes, Unreadable> {
    let content = files.read(file, 0..file.bytes)?;
    if file.is(&content) { Ok(content) } else { Err(Unreadable::Damaged(file)) }
}

/// Decodes a part of `file` that has passed its checksum.
pub(crate) fn decode<'a, T: Deserialize<'a>>(file: File, part: &'a [u8]) -> Result<T, Unreadable> {
    tailbound_codec::decode(part).map_err(|_| Unreadable::Newer(file))
}

#[test]
fn only_its_own_name_reads_back_as_a_file() {
    for lane in [Lane::Seals, Lane::Upkeep] {
        let file = File::of((lane, 7, 2), b"content");
        assert_eq!(file.to_string().parse(), Ok(file));
        assert!(file.is(b"content") && !file.is(b"Content") && !file.is(b"conten"));
        for other in [format!("{file}.new"), format!("x{file}"), String::new()] {
            assert_eq!(other.parse::<File>(), Err(()));
        }
    }
}
