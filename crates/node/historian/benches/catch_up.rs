//! How fast a server with an empty disk copies the history of 10,000 services, over TLS on loopback.

#[path = "../tests/servers/rig.rs"]
#[expect(dead_code, reason = "it is the tests' rig")]
mod rig;

use std::time::{Duration, Instant};

use rig::{Rig, delta};
use tailbound_feed::Cell;
use tailbound_model::JobId;
use tailbound_sketch::{Recorder, Series};

const EPOCH: u64 = 1_800_000_000;
const SECONDS: u64 = 60;
/// Half of the services have callers too.
const CELLS: u64 = 15_000;

#[tokio::main]
async fn main() {
    let mut rig = Rig::new(3, EPOCH);
    (0..2).for_each(|index| rig.start(index));
    rig.elect(0).await;
    let mut recorder = Recorder::default();
    (1..1000).for_each(|at| recorder.record_many(Duration::from_micros(1000 + 30 * at), false, 30));
    let cell = Cell { series: Series::of_spans(recorder.summary()), tasks: 75, ..Cell::default() };
    for second in EPOCH..EPOCH + SECONDS {
        let mut bundle = delta(&"others".parse().unwrap(), second);
        bundle.contributors[0].sequence = 1 + second - EPOCH;
        bundle.cells = (2..2 + CELLS).map(|job| ((second, JobId(job)), cell.clone())).collect();
        rig.broadcast(&bundle);
        rig.report(1);
        if (second + 1).is_multiple_of(10) {
            rig.until_confirmed().await;
        }
    }
    for _ in 0..3 {
        rig.servers[2].folder = tempfile::tempdir().unwrap();
        let began = Instant::now();
        rig.start(2);
        rig.until_whole(2).await;
        let (took, megabytes) = (began.elapsed(), rig.world.manifest.borrow().room() / 1_000_000);
        let times = SECONDS as f64 / took.as_secs_f64();
        println!("{SECONDS} s in {megabytes} MB took {took:.2?}: {times:.0} times real time");
        rig.stop(2).await;
    }
}
