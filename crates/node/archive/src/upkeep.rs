//! Rolling minutes up into hours, and deleting what is too old or does not fit.

use std::collections::BTreeSet;

use tailbound_feed::{Header, Tier};

use crate::{
    Error,
    tables::{TIERS, Tables, entries},
};

/// Many times what expires between two checkpoints, and little enough for one transaction.
const DELETIONS_PER_WRITE: usize = 256;

/// Whether the slice is on disk alone, so that the history in memory neither holds nor changes it.
pub(crate) fn is_shelved(header: &Header, tier: Tier, start: u64) -> bool {
    tier.seconds(start).end
        <= if tier == Tier::Second { header.rolled_until } else { header.live_from }
}

/// Seconds and minutes age only while the history is recorded, so a clock that leaps takes none. Hours
/// are kept by their number too.
pub(crate) fn is_past_keeping(header: &Header, tier: Tier, start: u64) -> bool {
    if tier == Tier::Hour {
        return tier.is_expired(start, header.settled());
    }
    let recorded = header.settled().min(header.rolled_until);
    // Only the last few dozen leaps are known, so no minute outlasts its hour.
    tier.is_expired(start, recorded.saturating_sub(header.leapt_in(&(start..recorded))))
}

/// So many of the newest slices stay whatever their date, which may be judged by a wrong clock.
fn always_kept(tier: Tier) -> usize {
    match tier {
        Tier::Second => 0,
        // Time may return to the hour in which it leapt, which is then added up anew from its minutes.
        Tier::Minute => 62,
        Tier::Hour => (tier.kept() / tier.length()) as usize,
    }
}

fn hours(tables: &Tables) -> Result<BTreeSet<u64>, Error> {
    Ok(entries(&tables.slices, Tier::Hour, 0..u64::MAX)?
        .into_iter()
        .map(|(start, _)| start)
        .collect())
}

pub(crate) fn size(tables: &Tables) -> Result<u64, Error> {
    let of_tier = |tier| {
        Ok(entries(&tables.slices, tier, 0..u64::MAX)?
            .iter()
            .map(|(_, (_, bytes, _))| bytes)
            .sum::<u64>())
    };
    TIERS.into_iter().map(of_tier).sum()
}

/// Adds up the oldest hour that has left memory and is not added up yet.
pub(crate) fn roll_up_an_hour(tables: &mut Tables, header: &Header) -> Result<(), Error> {
    let (hours, minutes) =
        (hours(tables)?, entries(&tables.slices, Tier::Minute, 0..header.live_from)?);
    let mut due = minutes.iter().map(|(minute, _)| Tier::Hour.start(*minute));
    let Some(hour) =
        due.find(|hour| !hours.contains(hour) && is_shelved(header, Tier::Hour, *hour))
    else {
        return Ok(());
    };
    tables.put(Tier::Hour, hour, &tables.sum_of_minutes(hour)?)
}

/// Returns the size of what is left. Detail makes way before any counts do: first the minutes, whose
/// hours remain, then the seconds, and the oldest hours last.
pub(crate) fn prune(tables: &mut Tables, header: &Header, max_bytes: u64) -> Result<u64, Error> {
    let (hours, mut total, mut spare) = (hours(tables)?, 0, Vec::new());
    for tier in TIERS {
        let all = entries(&tables.slices, tier, 0..u64::MAX)?;
        let surplus = all.iter().rev().nth(always_kept(tier)).map(|(start, _)| *start);
        let is_expired = |start| is_past_keeping(header, tier, start) && Some(start) <= surplus;
        for (start, (_, bytes, _)) in all {
            total += bytes;
            let summed = tier != Tier::Minute || hours.contains(&Tier::Hour.start(start));
            if summed && is_shelved(header, tier, start) {
                spare.push((!is_expired(start), tier != Tier::Minute, tier, start, bytes));
            }
        }
    }
    spare.sort_unstable();
    for (in_date, _, tier, start, bytes) in spare.into_iter().take(DELETIONS_PER_WRITE) {
        if in_date && total <= max_bytes {
            break;
        }
        tables.remove(tier, start)?;
        total -= bytes;
    }
    Ok(total)
}
