//! What counting and sealing cost the leader while hosts owe seconds.
//!
//! `cargo bench -p tailbound-history --bench seal -- [HOSTS]`. After each case it checks every service's count and coverage.

mod common;

use common::{Costs, EPOCH, Group, Leader};
use rand::{SeedableRng, rngs::SmallRng};

const GROUPS: usize = 5;
const HOSTS_PER_SERVICE: usize = 5;
/// The seconds before each case, and those at its end that are measured.
const CALM_SECONDS: u64 = 12;
const MEASURED_SECONDS: u32 = 12;
/// So many of a group's old seconds come with each new one.
const BURST: usize = 4;

/// Takes a group and a second of the case, and says after how many seconds its delta comes, unless it is held back.
type Delay = fn(usize, u64) -> Option<u64>;

/// Each has its length. A host that holds one second of four back leaves a debt and two doubts each time.
const CASES: [(&str, u64, Delay); 5] = [
    ("no backlog", 24, |_, _| Some(0)),
    ("every delta just misses its seal", 24, |_, _| Some(1)),
    ("a minute's backlog", 60, |group, at| (!(at + group as u64).is_multiple_of(4)).then_some(0)),
    ("a fifth of the hosts late for 3 minutes", 180, |group, at| {
        (group > 0 || at % 4 != 0).then_some(0)
    }),
    ("no host is heard", 24, |_, _| None),
];

fn run(groups: &[Group], (what, seconds, delay): (&str, u64, Delay)) {
    let (mut leader, mut held) = (Leader::new(groups, false), Vec::new());
    (0..CALM_SECONDS).for_each(|_| leader.step(0..GROUPS));
    for at in 0..seconds {
        if at + u64::from(MEASURED_SECONDS) == seconds {
            leader.costs = Costs::default();
        }
        let due = |group| delay(group, at).map(|delay| at + delay);
        held.extend((0..GROUPS).map(|group| (group, leader.second, due(group))));
        for (group, second, _) in held.extract_if(.., |(.., due)| *due == Some(at)) {
            leader.count(group, second);
        }
        leader.step(0..0);
    }
    leader.costs.report(what, MEASURED_SECONDS);
    leader.fail_over();
    let (end, mut seals) = (leader.second, 0);
    for burst in held.rchunks(BURST * GROUPS) {
        burst.iter().for_each(|(group, second, _)| leader.count(*group, *second));
        leader.step(0..GROUPS);
        seals += 1;
    }
    if seals > 1 {
        leader.costs.report("catching up", seals);
    }
    (0..5).for_each(|_| leader.step(0..GROUPS));
    leader.check(EPOCH + 1..end);
}

fn main() {
    let hosts = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(50_000);
    let (services, mut random) = (hosts / HOSTS_PER_SERVICE, SmallRng::seed_from_u64(1));
    let group = |at| hosts * at / GROUPS..hosts * (at + 1) / GROUPS;
    let groups =
        Vec::from_iter((0..GROUPS).map(|at| Group::new(group(at), services as u64, &mut random)));
    println!("{hosts} hosts and {services} services, for each seal");
    CASES.into_iter().for_each(|case| run(&groups, case));
}
