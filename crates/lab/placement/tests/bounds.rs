//! What placement must hold on the modelled cell. `scorecard.txt` has the figures of every case.

use tailbound_placement::{Load, Policy, cases, score};

/// One wrong verdict slows a harmless program for much of a run, which moves the mean of three runs by 4%.
const SEEDS: u64 = 24;

#[test]
fn little_work_is_lost_harmless_tasks_hardly_wait_and_services_are_seldom_hurt() {
    for case in cases().iter().filter(|case| ["mixed", "two-cores", "market"].contains(&case.name))
    {
        let [ours, rival] =
            [Policy::Tailbound, Policy::Static].map(|it| score(case, Load::TwoThirds, it, SEEDS));
        let holds = ours.lost < 0.03 && ours.harmless <= 1.05 * rival.harmless && ours.bad < 0.01;
        assert!(holds && rival.bad > 0.1, "{}: {ours:?} against {rival:?}", case.name);
    }
}
