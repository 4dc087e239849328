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
