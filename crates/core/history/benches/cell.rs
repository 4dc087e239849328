//! What the history costs a server.
//!
//! `cargo bench -p tailbound-history --bench cell -- [HOSTS] [SERVICES]`. It checks every service's count and coverage at the end.

mod common;

use std::ops::Range;

use common::{Costs, EPOCH, Group, Leader};
use rand::{SeedableRng, rngs::SmallRng};

const TOP_RELAYS: usize = 3;

fn run(leader: &mut Leader, seconds: u32, reporting: Range<usize>, what: &str) {
    (0..seconds).for_each(|_| leader.step(reporting.clone()));
    leader.costs.report(what, seconds);
}

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse::<usize>().ok());
    let (hosts, services) = (numbers.next().unwrap_or(50_000), numbers.next().unwrap_or(10_000));
    // The last group is one host.
    let edges =
        Vec::from_iter((0..=TOP_RELAYS).map(|at| (hosts - 1) * at / TOP_RELAYS).chain([hosts]));
    let mut random = SmallRng::seed_from_u64(1);
    let groups = Vec::from_iter(
        edges.windows(2).map(|it| Group::new(it[0]..it[1], services as u64, &mut random)),
    );
    let (mut leader, all) = (Leader::new(&groups, true), 0..groups.len());

    println!("{hosts} hosts and {services} services, for each second of the fleet");
    (0..60).for_each(|_| leader.step(all.clone()));
    (0..60).for_each(|_| leader.step(0..TOP_RELAYS));
    leader.costs = Costs::default();
    run(&mut leader, 60, all.clone(), "steady");
    (0..20).for_each(|_| leader.step(all.clone()));
    leader.costs = Costs::default();
    (EPOCH + 60..EPOCH + 120).for_each(|second| leader.count(TOP_RELAYS, second));
    run(&mut leader, 1, 0..0, "a seal of one host's late minute");
    run(&mut leader, 9, 0..0, "no host is heard");
    for second in EPOCH + 200..EPOCH + 210 {
        all.clone().for_each(|group| leader.count(group, second));
        leader.step(all.clone());
    }
    leader.costs.report("resent after that outage, or new", 20);
    (0..70).for_each(|_| leader.step(all.clone()));
    leader.check(EPOCH + 60..EPOCH + 240);

    leader.fail_over();
    let Leader { manifest, files, mut costs, .. } = leader;
    assert!(costs.time("check", || manifest.files().all(|file| file.is(&files.0[&file]))));
    costs.add("copied", manifest.room());
    costs.report("a server with an empty disk", 290);
}
