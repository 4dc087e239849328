//! Taking a peer's history lowers no count, although the hosts may never send their deltas again.

use std::time::Duration;

use tailbound_feed::{Bundle, Cell, Contributor, History, Merger, Progress, Snapshot};
use tailbound_model::{Incarnation, JobId, Mono};
use tailbound_sketch::Series;

use crate::fleet::{EPOCH, JOB, name, requests};

/// The first delta of a host, with `count` requests that it has not vouched for.
pub fn delta(host: &str, job: JobId, count: u64) -> Bundle {
    let name = Contributor {
        host: name(host.into()),
        incarnation: Incarnation(1),
        sequence: 1,
        kept_from: 1,
        made: EPOCH,
        closes: Some((EPOCH, vec![job])),
        bad: Vec::new(),
        vouches: Vec::new(),
    };
    let cell = Cell { series: Series::of_spans(requests(count, 0)), tasks: 1, ..Cell::default() };
    Bundle {
        contributors: vec![name],
        cells: [((EPOCH, job), cell)].into(),
        dated: EPOCH,
        ..Bundle::default()
    }
}

fn history(bundles: impl IntoIterator<Item = Bundle>) -> History {
    let mut history = History::new(Incarnation(1), EPOCH);
    bundles.into_iter().for_each(|bundle| drop(history.handle_bundle(EPOCH, bundle)));
    history
}

fn count(history: &History, job: JobId) -> u64 {
    history.latency(job, EPOCH..EPOCH + 1, 1).iter().map(|it| it.sketch.count()).sum()
}

#[test]
fn what_comes_during_a_copy_stays_counted_even_if_the_peer_has_part_of_the_bundle() {
    let deltas = [delta("a", JOB, 8), delta("b", JOB, 12)];
    for (peer_has, copies) in [(0, 1), (1, 0), (2, 1)] {
        let others = ["c", "d"].map(|host| delta(host, JobId(2), 1));
        let peer = history(deltas[..peer_has].iter().cloned().chain(others));
        let mut ours = history([]);
        let chosen = [0, 4].map(|seconds| {
            let progress = Progress { admitted: 2, ..peer.progress() };
            ours.handle_progress(&name("peer".into()), progress);
            ours.poll_refill(Mono(0) + Duration::from_secs(seconds))
        });
        assert!(chosen[1].is_some());
        let mut merger = Merger::default();
        deltas.iter().for_each(|delta| drop(merger.push(delta.clone())));
        ours.handle_bundle(EPOCH, merger.take().unwrap());
        assert_eq!(count(&ours, JOB), 20);
        ours.finish_refill(Some(peer.snapshot()));
        assert_eq!((count(&ours, JOB), ours.counts().refills), (20, copies), "{peer_has}");
    }
}

/// Each has a delta that the other lacks, and no host resends any for ten minutes.
fn joined(ours: Bundle, theirs: Bundle) -> History {
    joined_after(ours, theirs, |_, _| {})
}

fn joined_after(ours: Bundle, theirs: Bundle, prepare: fn(&History, &mut Snapshot)) -> History {
    let (mut ours, mut peer) = (history([ours]), history([theirs]));
    for second in EPOCH..EPOCH + 700 {
        ours.poll(second);
        peer.poll(second);
        let mut copy = peer.snapshot();
        prepare(&ours, &mut copy);
        if second % 20 == 0 && ours.finish_refill(Some(copy)).is_some() {
            return ours;
        }
    }
    panic!("they were not joined");
}

#[test]
fn a_join_keeps_the_cell_with_more_requests_although_the_other_is_vouched_for() {
    let mut vouched = delta("b", JOB, 12);
    vouched.cells.values_mut().for_each(|cell| cell.measured = 1000);
    assert_eq!(count(&joined(delta("a", JOB, 20), vouched), JOB), 20);
}

#[test]
fn a_join_that_was_prepared_without_the_history_gives_the_same_windows() {
    for (own, job) in [(20, JOB), (5, JOB), (20, JobId(2))] {
        let (ours, theirs) = (|| delta("a", JOB, own), || delta("b", job, 12));
        let prepared = joined_after(ours(), theirs(), |it, copy| it.joiner().prepare(copy));
        let windows = |it: &History| [JOB, job].map(|job| it.latency(job, EPOCH..EPOCH + 1, 1));
        assert_eq!(windows(&prepared), windows(&joined(ours(), theirs())));
        assert!(count(&prepared, JOB) >= own);
    }
}

#[test]
fn a_join_keeps_both_sides_of_a_second_in_which_they_weigh_the_same() {
    let both = joined(delta("a", JOB, 20), delta("b", JobId(2), 20));
    assert_eq!([JOB, JobId(2)].map(|job| count(&both, job)), [20, 20]);
}

#[test]
fn two_histories_that_lack_equally_many_of_each_others_deltas_are_joined() {
    let mut other = delta("b", JobId(2), 12);
    other.contributors[0].incarnation = Incarnation(2);
    let mut both = [history([delta("a", JOB, 20)]), history([other])];
    for second in 0..800 {
        for (ours, theirs) in [(0, 1), (1, 0)] {
            let [ours, theirs] = both.get_disjoint_mut([ours, theirs]).unwrap();
            ours.poll(EPOCH + second);
            ours.handle_progress(&name("peer".into()), theirs.progress());
            if ours.poll_refill(Mono(0) + Duration::from_secs(second)).is_some() {
                ours.finish_refill(Some(theirs.snapshot()));
            }
        }
    }
    for history in &both {
        assert_eq!([JOB, JobId(2)].map(|job| count(history, job)), [20, 12]);
        assert_eq!(history.counts().refills, 1);
    }
}
