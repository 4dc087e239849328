//! An agent's folder.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, convert,
    format3::agent::{self, RecordOfFormat1, RecordOfFormat2, RecordOfFormat3},
    format3::{self, decode_padded, history::Bundle},
    tree::hand_over,
};

/// Reads a task's `record` file of format 1, 2 or 3. It is converted as the servers convert their
/// jobs, so that the task is still the one that they assign.
pub fn task_record<Record: Serialize + DeserializeOwned>(file: &[u8]) -> Result<Record, Error> {
    let convert = convert::task_record;
    match file {
        [1, body @ ..] => hand_over(&postcard::from_bytes::<RecordOfFormat1>(body)?, convert),
        [2, body @ ..] => hand_over(&postcard::from_bytes::<RecordOfFormat2>(body)?, convert),
        [3, body @ ..] => hand_over(&postcard::from_bytes::<RecordOfFormat3>(body)?, convert),
        _ => Err(Error::Format),
    }
}

/// The other files that an agent, its guard or its keeper left.
#[derive(Clone, Copy, Debug)]
pub enum File {
    /// `setup`.
    Setup,
    /// A task's `run`.
    Run,
    /// The keeper's lock, which names its process.
    KeeperLock,
    /// A task's `exit`. The reaper of an earlier release goes on writing these until its tasks have ended.
    Exit,
    /// `latest`.
    Latest,
    /// `clock`.
    Clock,
    /// `speeds`.
    Speeds,
    /// `spikes`.
    Spikes,
    /// `learned`.
    Learned,
}

impl File {
    /// Reads a file of this kind.
    pub fn read<Now: Serialize + DeserializeOwned>(self, file: &[u8]) -> Result<Now, Error> {
        match (self, file) {
            (Self::Speeds, _) => hand_over(&postcard::from_bytes::<agent::Speeds>(file)?, |_| ()),
            (Self::Learned, _) => hand_over(&postcard::from_bytes::<agent::Learned>(file)?, |_| ()),
            (Self::Spikes, _) => hand_over(&postcard::from_bytes::<agent::Spikes>(file)?, |_| ()),
            (Self::Setup, [1, body @ ..]) => {
                hand_over(&postcard::from_bytes::<agent::Setup>(body)?, convert::setup)
            }
            (Self::Run, [1, body @ ..]) => {
                hand_over(&decode_padded::<agent::StoredRun>(body)?, convert::run)
            }
            (Self::KeeperLock, [1, body @ ..]) => {
                hand_over(&postcard::from_bytes::<agent::Identity>(body)?, |_| ())
            }
            (Self::Exit, [1, body @ ..]) => {
                hand_over(&decode_padded::<agent::ExitNote>(body)?, |_| ())
            }
            (Self::Latest, [1, body @ ..]) => {
                hand_over(&postcard::from_bytes::<format3::model::Version>(body)?, |_| ())
            }
            (Self::Clock, [1, body @ ..]) => {
                hand_over(&postcard::from_bytes::<agent::Clock>(body)?, |_| ())
            }
            _ => Err(Error::Format),
        }
    }
}

/// Reads a file of measurements that were not sent, up to the first that a crash has cut short.
pub fn unsent<Now: Serialize + DeserializeOwned>(mut file: &[u8]) -> impl Iterator<Item = Now> {
    std::iter::from_fn(move || {
        let ((3u32, delta), rest) = postcard::take_from_bytes(file).ok()? else { return None };
        file = rest;
        hand_over(&decode_padded::<Bundle>(delta).ok()?, convert::bundle).ok()
    })
}

/// Reads the bookmark of a task's output: the bytes that were lost, and those that were held back, if
/// that is known. One that cannot be read says nothing.
pub fn bookmark(file: &[u8]) -> (u64, Option<Vec<u8>>) {
    let (is_whole, lost, held): (bool, u64, Vec<u8>) =
        postcard::from_bytes(file).unwrap_or_default();
    (lost, is_whole.then_some(held))
}
