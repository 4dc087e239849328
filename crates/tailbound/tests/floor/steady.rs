//! Jobs that keep to a rate of their own, and catch up on a second of it after a delay.

use std::time::Duration;

use tailbound_workloads::service::set_delay;
use tokio::time::sleep;

use crate::{DEADLINE, DELAY, KINDS, Rig, TWO_WINDOWS};

/// A fifth of a core, and about 6.5 MB a second to the disk and to the network.
const RATES: [f64; 3] = [200.0, 6.0, 100.0];
/// Long enough to hold several of the lumps in which such a job catches up.
const STRETCH: Duration = Duration::from_secs(8);

async fn assert_halved(rig: &Rig, when: &str) {
    let speeds = rig.speeds_during(sleep(STRETCH)).await;
    let kept = [0, 1, 2].map(|n| speeds[n] / RATES[n]);
    assert!(kept.iter().all(|&share| share <= 0.5), "{when}, {KINDS:?} kept {kept:.2?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn they_are_halved_by_the_agent_by_its_keeper_and_by_the_next_agent() {
    let mut rig = Rig::at_rates(Some(RATES)).await;
    set_delay(rig.service, DELAY, None).unwrap();
    sleep(TWO_WINDOWS + DEADLINE).await;
    assert_halved(&rig, "with the agent").await;
    rig.cluster.kill("host-1").unwrap();
    assert_halved(&rig, "with no agent").await;
    rig.cluster.restart("host-1").unwrap();
    assert_halved(&rig, "with the next agent").await;
}
