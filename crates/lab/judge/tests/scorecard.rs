//! A change of policy shows as a diff of the committed scorecard.

use tailbound_controller::Policy;
use tailbound_judge::scorecard::{self, Choice, EARLIER, RIVALS};

#[test]
fn the_committed_scorecard_is_that_of_the_controller() {
    let rows = scorecard::rows(&Choice::default(), &[Policy::default()], false).concat();
    let now = format!("{rows}{}", scorecard::totals(&rows, RIVALS, EARLIER));
    let committed = include_str!("../scorecard.txt");
    let changed: Vec<_> = committed.lines().zip(now.lines()).filter(|(a, b)| a != b).collect();
    assert!(
        committed.trim_end() == now.trim_end(),
        "{changed:#?}\nIf that is meant, write it again:\n\
         cargo run --release -p tailbound-judge > crates/lab/judge/scorecard.txt"
    );
}

#[test]
fn a_quiet_service_is_not_left_to_the_floor_once_experiments_have_spent_the_credit() {
    let only = "cache-quiet/4".to_owned();
    let choice = Choice { kept_back: true, seed: 902, only, ..Choice::default() };
    let row = scorecard::rows(&choice, &[Policy::default()], false).concat();
    let extra_bad_percent: f64 = row.split_whitespace().nth(2).unwrap().parse().unwrap();
    assert!(extra_bad_percent < 10.0, "{row}");
}
