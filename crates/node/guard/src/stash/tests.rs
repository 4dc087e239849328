use tailbound_hierarchy::Bundle;
use tailbound_model::JobId;
use tailbound_sketch::Series;

use super::*;

/// Each request is unread, which is enough to count it.
fn requests(count: u64) -> Loose {
    let mut series = Series::default();
    series.add_unread(count);
    Loose { windows: vec![(JobId(1), 1000, series)], attempts: Vec::new() }
}

fn delta(sequence: u64) -> Option<Spill> {
    let deltas = vec![Bundle::default().into()];
    Some(Spill { afresh: sequence == 1, deltas, through: sequence })
}

/// The requests that are open, the deltas, and the exports.
fn found(stashed: &Stashed) -> (u64, usize, usize) {
    let open = stashed.windows().iter().map(|it| it.2.unread()).sum();
    (open, stashed.deltas.as_ref().map_or(0, |it| it.1.len()), stashed.exports.len())
}

fn writer() -> (tempfile::TempDir, PathBuf, Writer) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("stash");
    (folder, path.clone(), Writer::new(Incarnation(7), Stashed::read(&path)))
}

#[test]
fn wherever_a_crash_cuts_the_file_each_request_is_either_open_or_in_a_delta() {
    let (_folder, path, mut writer) = writer();
    writer.replace(requests(1), delta(1), false);
    writer.add(requests(2), Some(11));
    writer.replace(requests(3), None, false);
    writer.add(requests(4), Some(12));
    writer.replace(requests(4), delta(2), false);
    let bytes = fs::read(path).unwrap();
    let cuts = (0..=bytes.len()).map(|cut| Stashed::decode(&bytes[..cut]).unwrap_or_default());
    let mut states = Vec::from_iter(cuts.map(|it| found(&it)));
    states.dedup();
    assert_eq!(states, [(0, 0, 0), (1, 1, 0), (3, 1, 1), (7, 1, 2), (4, 2, 2)]);
}

#[test]
fn an_agent_that_dies_at_once_passes_on_what_it_had_taken_over() {
    let (_folder, path, mut first) = writer();
    first.add(Loose { attempts: vec![(true, Duration::ZERO)], ..requests(5) }, Some(11));
    for start in 8..11 {
        Writer::new(Incarnation(start), Stashed::read(&path));
    }
    let last = Stashed::read(&path);
    assert_eq!((found(&last), last.loose.attempts.len()), ((5, 0, 1), 1));
}

#[test]
fn the_file_stays_small() {
    let (_folder, path, mut writer) = writer();
    for tick in 1..20_000 {
        writer.add(requests(1), Some(tick));
        writer.replace(requests(tick), None, writer.is_due());
    }
    assert!(path.metadata().unwrap().len() < 2 * SLACK_BYTES as u64);
    assert_eq!(found(&Stashed::read(&path)).0, 19_999);
}

#[test]
fn a_file_that_cannot_be_kept_up_to_date_is_not_left_for_the_next_agent() {
    let (_folder, path, mut writer) = writer();
    writer.add(requests(5), None);
    writer.file = File::options().write(true).open("/dev/full").ok();
    writer.replace(Loose::default(), delta(2), false);
    assert_eq!(found(&Stashed::read(&path)), (0, 0, 0));
    writer.replace(requests(3), delta(3), true);
    assert_eq!(found(&Stashed::read(&path)), (3, 1, 0));
}
