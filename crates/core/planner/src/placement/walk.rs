//! Visits hosts in a random order, so that a sample of any size is fair and a full walk is complete.

use std::collections::BTreeMap;

use rand::{RngExt, rngs::SmallRng};
use tailbound_ledger::{Host, HostId, Ledger, Standing};

/// Primes above any number of hosts, so that stepping by one visits every host once.
const STRIDES: [u64; 4] = [1_000_003, 15_485_863, 32_452_843, 49_979_687];

/// The numbers below `count`, once each.
pub(crate) fn shuffled(count: usize, rng: &mut SmallRng) -> impl Iterator<Item = usize> + use<> {
    let count = count as u64;
    let start = rng.random_range(0..count.max(1));
    let stride = STRIDES[rng.random_range(0..STRIDES.len())];
    (0..count).map(move |step| ((start + step * stride) % count) as usize)
}

/// Every host that could match `require`, once each. Labels other than `host` are not checked.
pub(crate) fn eligible_hosts<'a>(
    ledger: &'a Ledger,
    require: &BTreeMap<String, String>,
    rng: &mut SmallRng,
) -> impl Iterator<Item = &'a Host> + use<'a> {
    let (first, count) = match require.get("host").and_then(|name| ledger.host_named(name)) {
        Some(host) => (host.id.0, 1),
        None => (0, ledger.host_slots()),
    };
    shuffled(count as usize, rng)
        .map(move |position| ledger.host(HostId(first + position as u32)))
        .filter(|host| host.standing != Standing::Forgotten)
}
