//! Visits hosts in a random order, so that a sample of any size is fair and a full walk is complete.

use std::collections::BTreeMap;

use rand::{RngExt, rngs::SmallRng};
use tailbound_ledger::{Host, HostId, Ledger, Standing};

/// Primes above any number of hosts, so that stepping by one visits every host once.
const STRIDES: [u64; 4] = [1_000_003, 15_485_863, 32_452_843, 49_979_687];

/// Every host that could match `require`, once each. Labels other than `host` are not checked.
pub(crate) fn eligible_hosts<'a>(
    ledger: &'a Ledger,
    require: &BTreeMap<String, String>,
    rng: &mut SmallRng,
) -> impl Iterator<Item = &'a Host> + use<'a> {
    let slots = u64::from(ledger.host_slots());
    let (start, count) = match require.get("host").and_then(|name| ledger.host_named(name)) {
        Some(host) => (u64::from(host.id.0), 1),
        None => (rng.random_range(0..slots.max(1)), slots),
    };
    let stride = STRIDES[rng.random_range(0..STRIDES.len())];
    (0..count)
        .map(move |step| ledger.host(HostId(((start + step * stride) % slots) as u32)))
        .filter(|host| host.standing != Standing::Forgotten)
}
