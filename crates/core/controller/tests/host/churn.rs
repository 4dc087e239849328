//! Hosts on which best-effort jobs come and go, each under a name of its own.

use std::collections::VecDeque;

use tailbound_controller::Use;

use crate::world::{CPU, DISK, World};

/// Starts a job every `gap` seconds for 20 minutes, three at a time, of which one in three does
/// `harm`. Returns the share of bad windows, and the share of their work that the rest kept.
pub fn churn(mut world: World, gap: f64, appetite: Use, harm: f64) -> (f64, f64) {
    let (mut running, mut kept) = (VecDeque::new(), Vec::new());
    for count in 0..(1200.0 / gap) as u32 {
        let guilty = count % 3 == 0;
        running.push_back((world.add(appetite, if guilty { harm } else { 0.0 }), guilty));
        world.run(gap);
        if running.len() == 3 {
            let (job, guilty) = running.pop_front().unwrap();
            let work = world.finish(job);
            kept.extend((!guilty).then_some(work / (3.0 * gap)));
        }
    }
    let bad = world.bad_windows() as f64 / world.windows.len() as f64;
    let mean = kept.iter().sum::<f64>() / kept.len() as f64;
    (bad, mean)
}

#[test]
fn a_stream_of_harmful_jobs_breaks_under_one_window_in_a_hundred() {
    for (seed, gap, harm, least) in
        [(4, 4.0, 6.0, 0.6), (5, 12.0, 20.0, 0.85), (6, 25.0, 3.0, 0.85)]
    {
        let mut world = World::new(seed, 1500.0);
        world.service_use.cpu = 1.5;
        let (bad, kept) = churn(world, gap, CPU, harm);
        assert!(bad < 0.01 && kept > least, "every {gap} s: {bad} bad, {kept} kept");
    }
}

#[test]
fn a_stream_of_harmful_writers_breaks_under_one_window_in_a_thousand() {
    let mut world = World::new(4, 1500.0);
    world.service_use.disk = 6e6;
    world.run(3.0);
    // The harmless writers share the culprits' cap, and keep little.
    let (bad, kept) = churn(world, 12.0, DISK, 40.0);
    assert!(bad < 0.001 && kept > 0.01, "{bad} bad, {kept} kept");
}

/// Runs jobs that do this `harm` one after another, and says which started at full speed.
pub fn unhindered<const N: usize>(world: &mut World, harm: [f64; N]) -> [bool; N] {
    harm.map(|harm| {
        let job = world.add(CPU, harm);
        let speed = world.run(0.1)[&job];
        world.run(15.0);
        world.finish(job);
        speed > 0.99
    })
}

#[test]
fn newcomers_start_at_full_speed_until_a_culprit_and_again_long_after() {
    let mut world = World::new(1, 1000.0);
    assert_eq!(unhindered(&mut world, [0.0, 0.0, 6.0, 6.0, 0.0]), [true, true, true, false, false]);
    world.run(900.0);
    assert_eq!(unhindered(&mut world, [0.0]), [true]);
}
