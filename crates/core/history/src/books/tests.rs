use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_feed::called;
use tailbound_model::JobId;

use super::*;
use crate::Lane;

impl Files for BTreeMap<File, Bytes> {
    fn read(&self, file: File, _: Range<u64>) -> Result<Bytes, Unreadable> {
        Ok(self[&file].clone())
    }
}

fn delta(host: &HostName, (start, sequence): (u64, u64), second: u64) -> Contributor {
    Contributor {
        host: host.clone(),
        incarnation: Incarnation(start),
        sequence,
        kept_from: 1,
        made: second + 1,
        closes: Some((second, Vec::new())),
        bad: Vec::new(),
        vouches: Vec::new(),
        holds: Some(Vec::new()),
    }
}

/// All that is meant to outlast a leader.
fn stored(books: &Books) -> BTreeMap<&HostName, Vec<u8>> {
    books.hosts.iter().map(|(name, host)| (name, tailbound_codec::encode(host))).collect()
}

/// Hosts come and go, restart, drop deltas and send them in any order, and time leaps either way.
#[test]
fn the_pages_give_back_the_books_after_every_seal() {
    let name = |at: u64| format!("host-{at}").parse::<HostName>().unwrap();
    let mut longest = 0;
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut books, mut files) = (Books::default(), BTreeMap::<File, Bytes>::new());
        let (mut now, mut age, mut unsent) = (1_800_000_000, 0, Vec::new());
        let mut senders = [(1, 0); 12];
        for number in 1..400 {
            let leap = [MEMORY / 2, 300].into_iter().find(|_| random.random_bool(0.02));
            (now, age) = (now + leap.unwrap_or(1), age + leap.unwrap_or(1));
            now -= 20 * u64::from(random.random_bool(0.01));
            let jobs = |at: u64| (0..1 + (number + 7 * at) / 40 % 3).map(move |it| JobId(it + at));
            let is_there = |at: &u64| !(number / 130 + at).is_multiple_of(3);
            for at in (0..12).filter(is_there) {
                let sender = &mut senders[at as usize];
                let restarts = random.random_bool(0.02);
                *sender = if restarts { (sender.0 + 1, 1) } else { (sender.0, sender.1 + 1) };
                let mut one = delta(&name(at), *sender, now - 1);
                let roster = jobs(at).chain(jobs(at).map(called));
                one.closes = Some((now - 1, roster.filter(|_| random.random_bool(0.9)).collect()));
                one.kept_from = sender.1.saturating_sub(30);
                let (second, job) = (now - random.random_range(2..6), JobId(at));
                one.vouches.push(Vouch { second, job, measured: 1, spans_measured: 0 });
                unsent.push(one);
            }
            let (mut charges, mut awaited) = Default::default();
            let is_due = |one: &mut Contributor| {
                random.random_bool(if one.made == now { 0.7 } else { 0.04 })
            };
            for one in unsent.extract_if(.., is_due) {
                books.admit((age, &(0..0)), vec![one], &mut charges, |_| {});
            }
            let (stretch, newest) = (now - 4..now - 3, now - 3..now);
            for at in (0..12).filter(is_there) {
                let lives = jobs(at).map(|job| Life { job, seconds: 0..u64::MAX });
                let seconds = (std::slice::from_ref(&stretch), &newest);
                books.settle(seconds, (&name(at), lives), (&mut charges, &mut awaited));
            }
            books.close(age, now, &mut charges);

            let (page, from) = books.write(number, if number < 20 * seed { 3 } else { 4 });
            files.retain(|file, _| from != 0 && file.number >= from);
            files.insert(File::of((Lane::Seals, number, 1), &page), page);
            let read = Books::load(&files, files.keys().copied()).unwrap();
            assert!(stored(&read) == stored(&books), "seed {seed}, seal {number}");
            if random.random_bool(0.05) {
                books = read;
            }
            longest = longest.max(files.len());
        }
    }
    assert!((10..100).contains(&longest), "{longest} pages");
}

#[test]
fn a_start_that_the_host_still_holds_outlasts_any_crash_loop() {
    let (mut books, host) = (Books::default(), "host".parse().unwrap());
    let mut admit = |start, holds: &[Incarnation]| {
        let one = Contributor { holds: Some(holds.into()), ..delta(&host, (start, 1), start) };
        let is_new = books.admit((0, &(0..0)), vec![one], &mut Charges::default(), |_| {});
        books.close(0, start, &mut Charges::default());
        is_new
    };
    assert!(admit(1, &[]));
    assert!((2..2 * MAX_STARTS as u64).all(|start| admit(start, &[Incarnation(1)])));
    assert!(!admit(1, &[]), "it was counted twice");
    assert_eq!(books.hosts[&host].starts.len(), MAX_STARTS);
}
