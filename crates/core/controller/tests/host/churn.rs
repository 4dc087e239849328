//! Hosts on which best-effort jobs come and go, each under a name of its own.

use std::collections::VecDeque;

use crate::world::{CPU, TARGET, World};

/// Starts a job every `gap` seconds for 20 minutes, three at a time, of which one in `one_in` does
/// `harm`. Returns the share of bad windows, and the share of their work that the rest kept.
fn churn(seed: u64, rate: f64, gap: f64, one_in: u32, harm: f64) -> (f64, f64) {
    let mut world = World::new(seed, rate);
    world.service_use.cpu = rate / 1000.0;
    let (mut running, mut kept) = (VecDeque::new(), Vec::new());
    for count in 0..(1200.0 / gap) as u32 {
        let guilty = count % one_in == 0;
        running.push_back((world.add(CPU, if guilty { harm } else { 0.0 }), guilty));
        world.run(gap);
        if running.len() == 3 {
            let (job, guilty) = running.pop_front().unwrap();
            let work = world.finish(job);
            kept.extend((!guilty).then_some(work / (3.0 * gap)));
        }
    }
    // A quiet service's seconds are pooled until they hold 1,000 requests.
    let seconds: Vec<_> = world.windows.values().collect();
    let windows = seconds.chunks_exact((1000.0 / rate).ceil() as usize);
    let is_bad = |window: &&[&(u64, u64)]| {
        let (all, late) =
            window.iter().fold((0, 0), |sum, second| (sum.0 + second.0, sum.1 + second.1));
        TARGET.quantile.is_over(late, all)
    };
    let bad = windows.clone().filter(is_bad).count() as f64 / windows.len() as f64;
    let mean = kept.iter().sum::<f64>() / kept.len() as f64;
    (bad, mean)
}

#[test]
fn a_stream_of_harmful_jobs_breaks_under_one_window_in_a_hundred() {
    for (seed, gap, harm) in [(4, 4.0, 6.0), (5, 12.0, 20.0), (6, 25.0, 3.0)] {
        let (bad, kept) = churn(seed, 1500.0, gap, 3, harm);
        assert!(bad < 0.01 && kept > 0.85, "every {gap} s: {bad} bad, {kept} kept");
    }
}

#[test]
fn newcomers_start_at_full_speed_until_a_third_culprit_and_again_long_after() {
    let mut world = World::new(1, 1000.0);
    let visit = |world: &mut World, harm| {
        let job = world.add(CPU, harm);
        let speed = world.run(0.1)[&job];
        world.run(15.0);
        world.finish(job);
        speed > 0.99
    };
    let unhindered = [6.0, 6.0, 0.0, 6.0, 0.0].map(|harm| visit(&mut world, harm));
    assert_eq!(unhindered, [true, true, true, true, false]);
    world.run(900.0);
    assert!(visit(&mut world, 0.0));
}
