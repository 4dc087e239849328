//! Messages that decode but hold nonsense, as a faulty node would send them.

use rand::{Rng, RngExt};
use serde::{Serialize, de::DeserializeOwned};
use tailbound_feed::Window;

use crate::fleet::{EPOCH, Fleet, JOB, requests};

/// How `u64::MAX` is encoded.
const LARGEST: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];

/// Replaces one number in the encoding of `message`, unless it would then not decode.
pub fn damage<T: Serialize + DeserializeOwned>(message: &mut T, random: &mut impl Rng) {
    let bytes = postcard::to_stdvec(message).unwrap();
    let mut numbers: Vec<&[u8]> = bytes.split_inclusive(|byte| byte & 0x80 == 0).collect();
    let any = postcard::to_stdvec(&(random.random::<u64>() >> random.random_range(0..64))).unwrap();
    let at = random.random_range(0..numbers.len());
    numbers[at] = [&LARGEST[..], &[0], &any][random.random_range(0..3)];
    if let Ok(decoded) = postcard::from_bytes(&numbers.concat()) {
        *message = decoded;
    }
}

fn assert_sensible(windows: &[Window]) {
    assert!(windows.iter().all(|window| (0.0..=1.0).contains(&window.coverage)), "{windows:?}");
    assert!(windows.is_sorted_by_key(|window| window.start), "{windows:?}");
}

#[test]
fn damaged_messages_stop_no_node_and_leave_windows_that_make_sense() {
    for seed in 0..200 {
        let mut fleet = Fleet::new(seed, 4);
        (fleet.trouble, fleet.damage) = (0.05, 0.1);
        for second in 0..30 {
            if second == 15 {
                fleet.replicas[2] = fleet.new_replica();
                fleet.hosts[3].skew_millis = 5000;
            }
            (0..4).for_each(|host| fleet.close(host, requests(100, second % 3)));
            fleet.run(1000);
        }
        let windows = fleet.latency(JOB, EPOCH..u64::MAX, 2);
        assert_sensible(&windows);
        assert!(!windows.is_empty(), "seed {seed}");
    }
}
