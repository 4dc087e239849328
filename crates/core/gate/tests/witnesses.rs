//! Servers that restart, on their latest disks or on old ones, among relays and hosts that come and go.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tailbound_gate::{
    Inquiry, Mark,
    Recall::{Held, Lacked, Nothing},
    Standing, Timeline,
};

const RELAYS: usize = 3;
const WITNESSES: usize = 8;

fn name(witness: usize) -> String {
    witness.to_string()
}

/// A server's disk, with the whole truth about its log beside what the product keeps.
#[derive(Clone, Default)]
struct Disk {
    epoch: u64,
    timeline: Timeline,
    /// Each entry has a number that no other history has.
    entries: Vec<u64>,
}

impl Disk {
    fn write(&mut self, writer: u64, entry: u64) -> Mark {
        self.entries.push(entry);
        self.timeline.begin(writer, self.entries.len() as u64);
        self.timeline.extend(self.entries.len() as u64);
        self.timeline.end(self.epoch).unwrap()
    }

    fn has(&self, (mark, entry): (Mark, u64)) -> bool {
        let held = self.entries.get(mark.index as usize - 1);
        mark.epoch < self.epoch || mark.epoch == self.epoch && held == Some(&entry)
    }

    fn start(&self) -> Inquiry {
        let mut inquiry = Inquiry::default();
        inquiry.handle_timeline(self.epoch, self.timeline.clone());
        inquiry
    }
}

fn confirm(inquiry: &mut Inquiry) -> Standing {
    if let Some(doubts) = inquiry.poll() {
        let relays = Vec::from_iter((0..RELAYS).map(name));
        inquiry.handle_confirmed(doubts, &relays, (RELAYS..WITNESSES).map(name));
    }
    inquiry.standing()
}

#[test]
fn a_server_is_refuted_exactly_if_it_lacks_what_a_witness_that_spoke_has_seen() {
    let (mut refuted, mut trusted) = (0, 0);
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut disk, mut copies, mut epochs) = (Disk::default(), vec![Disk::default()], 0);
        let mut seen = [None::<(Mark, u64)>; WITNESSES];
        for _start in 0..40 {
            match random.random_range(0..10) {
                0 => disk = copies[random.random_range(0..copies.len())].clone(),
                1 => {
                    epochs += 1;
                    (disk.epoch, disk.timeline) = (epochs, Timeline::default());
                }
                _ => {}
            }
            let (mut inquiry, writer) = (disk.start(), random.random());
            let (mut spoke, is_new) = ([false; WITNESSES], disk.timeline.writer().is_none());
            for _step in 0..30 {
                let witness = random.random_range(0..WITNESSES);
                spoke[witness] = true;
                inquiry.handle_witness(name(witness), seen[witness].map(|(mark, _)| mark));
                let lacks = |it: usize| spoke[it] && seen[it].is_some_and(|it| !disk.has(it));
                assert_eq!(inquiry.may_tell(&name(witness)), !lacks(witness), "seed {seed}");

                let heard = spoke.iter().filter(|it| **it).count();
                let is_enough =
                    is_new || spoke[..RELAYS] == [true; RELAYS] || 2 * heard > WITNESSES;
                match (confirm(&mut inquiry), (0..WITNESSES).any(lacks), is_enough) {
                    (Standing::Refuted(..), true, _) => refuted += 1,
                    (Standing::Unproved, false, false) => {}
                    (Standing::Trusted, false, true) => {
                        let entry = random.random();
                        seen[witness] = Some((disk.write(writer, entry), entry));
                        inquiry.handle_timeline(disk.epoch, disk.timeline.clone());
                        copies.push(disk.clone());
                        trusted += 1;
                    }
                    wrong => panic!("seed {seed}: {wrong:?}"),
                }
            }
        }
    }
    assert!(refuted > 10_000 && trusted > 10_000, "{refuted} {trusted}");
}

#[test]
fn a_fork_is_refuted_after_its_index_has_passed_the_real_one() {
    let mut real = Disk::default();
    real.write(1, 0);
    let (mut fork, mark) = (real.clone(), real.write(1, 0));
    (0..100).for_each(|_| _ = fork.write(2, 0));
    let mut inquiry = fork.start();
    inquiry.handle_trusted_peer();
    inquiry.handle_witness(name(5), Some(mark));
    assert_eq!(confirm(&mut inquiry), Standing::Refuted(name(5), mark));

    inquiry.handle_witness(name(5), None);
    assert_eq!(confirm(&mut inquiry), Standing::Trusted, "that host was enrolled afresh");
}

#[test]
fn a_server_that_only_lags_is_not_refuted() {
    let mut disk = Disk::default();
    let mut inquiry = disk.start();
    inquiry.handle_trusted_peer();
    inquiry.handle_witness(name(0), Some(disk.write(1, 0)));
    let (doubts, confirmed) = (inquiry.poll().unwrap(), disk.timeline.clone());
    inquiry.handle_witness(name(0), Some(disk.write(1, 0)));
    inquiry.handle_timeline(0, confirmed);
    inquiry.handle_confirmed(doubts, &[], [].into_iter());
    assert_eq!((inquiry.standing(), inquiry.may_tell(&name(0))), (Standing::Trusted, false));
    inquiry.handle_timeline(0, disk.timeline);
    assert!(inquiry.may_tell(&name(0)) && inquiry.poll().is_none());
}

#[test]
fn a_host_that_was_away_for_thousands_of_leaders_refutes_nothing() {
    let mut disk = Disk::default();
    let marks = Vec::from_iter((0..3000).map(|writer| disk.write(writer, 0)));
    assert!(marks.iter().all(|mark| !disk.timeline.lacks(0, *mark)));
    assert!(disk.timeline.lacks(0, Mark { writer: 7, ..marks[2500] }));
}

#[test]
fn with_every_relay_and_host_silent_most_of_the_machines_must_remember_the_disk() {
    let mut disk = Disk::default();
    let early = disk.write(1, 1);
    let mut fork = disk.clone();
    let (old, last) = (disk.clone(), disk.write(1, 2));
    (2..9).for_each(|entry| _ = fork.write(2, entry));
    let restored = Disk { epoch: 1, ..disk.clone() };
    let recall = |disk: &Disk, mark| disk.start().recall(mark);
    assert_eq!([Some(last), Some(early), None].map(|it| recall(&disk, it)), [Held, Held, Nothing]);
    assert_eq!([old, fork, restored].map(|it| recall(&it, Some(last))), [Lacked, Lacked, Nothing]);

    let cases: [(&[_], _, _); 7] = [
        (&[Held], 1, true),
        (&[Nothing], 1, false),
        (&[Held, Nothing], 2, false),
        (&[Held, Held, Nothing], 3, true),
        (&[Held, Nothing, Nothing], 3, false),
        (&[Held, Held, Lacked], 3, false),
        (&[Held, Held], 5, false),
    ];
    for (recalls, voters, serves) in cases {
        let mut inquiry = disk.start();
        inquiry.handle_recalls(recalls, voters);
        assert_eq!(confirm(&mut inquiry) == Standing::Trusted, serves, "{recalls:?} of {voters}");
    }

    // The cluster went on from other machines.
    let mut inquiry = disk.start();
    inquiry.handle_recalls(&[Held; 3], 3);
    inquiry.handle_witness(name(0), Some(disk.write(3, 3)));
    assert!(matches!(confirm(&mut inquiry), Standing::Refuted(..)));
}
