//! Finished tasks in blocks, at about a quarter of their size as values.
//!
//! A block keeps the least value of each field, and for each task only the bits by which it can differ
//! from that. Unlike a deflated block it gives any one task without decoding the rest, which a job's
//! chain of tasks needs, and a snapshot copies it as it is.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_model::{TaskId, TaskState};

use crate::{Finished, HostId, Steady};

const COLUMNS: usize = 6;
const UNREADABLE: &str = "its record cannot be read";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Packed {
    /// The least value of each field, and its width in bits.
    fields: [(u64, u8); COLUMNS],
    /// The different states and reasons. A task has the position of its own.
    endings: Box<[(TaskState, Option<Arc<String>>)]>,
    bits: Bytes,
}

impl Packed {
    pub(crate) fn of<'a>(tasks: impl Iterator<Item = &'a Finished>) -> Self {
        let (mut positions, mut endings) = (BTreeMap::new(), Vec::new());
        let rows = Vec::from_iter(tasks.map(|task| {
            let Finished { id, index, host, state, reason, at, back } = task;
            let ending = *positions.entry((state, reason)).or_insert_with(|| {
                endings.push((*state, reason.clone()));
                endings.len() as u64 - 1
            });
            [id.0, (*index).into(), host.0.into(), ending, at.0, (*back).into()]
        }));
        let fields = std::array::from_fn(|field| {
            let values = || rows.iter().map(|row| row[field]);
            let (least, most) = (values().min().unwrap_or(0), values().max().unwrap_or(0));
            (least, (u64::BITS - (most - least).leading_zeros()) as u8)
        });
        let mut bits = vec![0; rows.len() * width(&fields) / 8 + size_of::<u128>()];
        let mut at = 0;
        for (value, (least, width)) in rows.into_iter().flat_map(|row| row.into_iter().zip(fields))
        {
            let word = word(&bits, at) | u128::from(value - least) << (at % 8);
            bits[at / 8..][..size_of::<u128>()].copy_from_slice(&word.to_le_bytes());
            at += usize::from(width);
        }
        Self { fields, endings: endings.into(), bits: bits.into() }
    }

    /// A damaged block gives tasks that are lost, since a failure here would stop every server.
    pub(crate) fn get(&self, position: usize) -> Finished {
        let mut next = position * width(&self.fields);
        let [id, index, host, ending, at, back] = self.fields.map(|(least, width)| {
            let value = (word(&self.bits, next) >> (next % 8)) & ((1 << width.min(64)) - 1);
            next += usize::from(width);
            least.wrapping_add(value as u64)
        });
        let is_whole = next / 8 + size_of::<u128>() <= self.bits.len();
        let ending = self.endings.get(ending as usize).filter(|_| is_whole).cloned();
        let (state, reason) =
            ending.unwrap_or_else(|| (TaskState::Lost, Some(Arc::new(UNREADABLE.into()))));
        let (id, host, at) = (TaskId(id), HostId(host as u32), Steady(at));
        Finished { id, index: index as u32, host, state, reason, at, back: back as u32 }
    }
}

fn width(fields: &[(u64, u8); COLUMNS]) -> usize {
    fields.iter().map(|(_, width)| usize::from(*width)).sum()
}

/// The bytes from the one that holds the bit `at`.
fn word(bits: &[u8], at: usize) -> u128 {
    bits.get(at / 8..).and_then(<[u8]>::first_chunk).map_or(0, |it| u128::from_le_bytes(*it))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn a_damaged_block_gives_lost_tasks(
            fields in any::<[(u64, u8); COLUMNS]>(),
            bits in vec(any::<u8>(), 0..64),
            position in 0..100usize,
        ) {
            let block = Packed { fields, endings: [].into(), bits: bits.into() };
            prop_assert_eq!(block.get(position).state, TaskState::Lost);
        }

        #[test]
        fn any_tasks_read_back_from_a_snapshot(
            rows in vec((any::<[u64; 5]>(), option::of("[ab]"), any::<bool>()), 1..50),
            shifts in [0..64, 32..64, 32..64, 0..64, 32..64_u32],
        ) {
            let tasks = Vec::from_iter(rows.into_iter().map(|(row, reason, has_failed)| {
                let [id, index, host, at, back] = std::array::from_fn(|it| row[it] >> shifts[it]);
                let state = if has_failed { TaskState::Failed } else { TaskState::Lost };
                let (id, host, at) = (TaskId(id), HostId(host as u32), Steady(at));
                let (index, back, reason) = (index as u32, back as u32, reason.map(Arc::new));
                Finished { id, index, host, state, reason, at, back }
            }));
            let stored = tailbound_codec::encode(&Packed::of(tasks.iter()));
            let block: Packed = tailbound_codec::decode(&stored).unwrap();
            prop_assert_eq!(Vec::from_iter((0..tasks.len()).map(|at| block.get(at))), tasks);
        }
    }
}
