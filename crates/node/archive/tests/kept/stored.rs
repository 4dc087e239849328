//! A history that a released version wrote opens whole.

use std::process::Command;

use crate::{
    DAY, assert_every_second,
    rig::{EPOCH, Rig},
};

/// It holds what `run_days(0..4)` left of two jobs, so it has seconds, minutes and hours.
#[test]
fn a_history_of_format_1_keeps_every_count() {
    let mut rig = Rig::new(2, u64::MAX);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kept/stored/format-1.tar.gz");
    let unpacked = Command::new("tar").args(["-xzf", archive]).current_dir(&rig.folder).status();
    assert!(unpacked.unwrap().success());
    rig.now = EPOCH + 3 * DAY + 120;
    rig.restart();

    assert_every_second(&rig, 2, EPOCH + 3 * DAY..rig.now - 10);
    let account = rig.account(EPOCH..EPOCH + 3 * DAY);
    assert_eq!((account.services.len(), account.attempts.finished), (2, 3 * 120));
    for (_, _, all) in &account.services {
        assert_eq!((all.sketch.count(), all.sketch.errors()), (3 * 120 * 200, 3 * 60));
    }
}
