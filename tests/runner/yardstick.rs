//! Fixed work that runs none of the product. Half of it is in the kernel, as a cluster's is.

use std::{collections::BTreeMap, fs, hint::black_box};

fn main() {
    let mut map = BTreeMap::new();
    for number in 0..400_000_u64 {
        black_box(fs::metadata("/proc/self/stat").unwrap());
        *map.entry((number.wrapping_mul(0x9e37_79b9) % 20_000).to_string()).or_insert(0) += number;
    }
    black_box(map);
}
