//! A kept list of endpoints is never out of date, and is made again only when it may be.

use std::{collections::BTreeSet, sync::Arc};

use tailbound_planner::{Listed, Request, Silences};
use tailbound_wire::{Absence, Callee};

use crate::world::World;

/// Checks what is kept against what is true, and returns the jobs that had to be made anew.
fn look(listed: &mut Listed<Callee>, world: &World, silences: &Arc<Silences>) -> Vec<&'static str> {
    let survey = world.survey();
    listed.advance(survey.ledger, silences);
    let is_new = |name: &&str| {
        let name = name.parse().unwrap();
        let (kept, truth) = (listed.get(&name), survey.callee(&name, silences));
        listed.offer(&name, survey.ledger, silences, &truth);
        kept.inspect(|kept| assert_eq!(*kept, truth)).is_none()
    };
    ["web", "db"].into_iter().filter(is_new).collect()
}

#[test]
fn only_the_jobs_that_a_change_touches_are_listed_anew() {
    let (mut world, mut listed, none) = (World::new(3, 8.0), Listed::default(), Arc::default());
    world.accept("web v1; class = 'reserved'; replicas = 3");
    world.accept("db v1; class = 'reserved'");
    world.run_checking(30, |world| drop(look(&mut listed, world, &none)));

    let mut remade = BTreeSet::new();
    world.accept("work v1; tasks = 5");
    world.accept("web v2; class = 'reserved'; replicas = 3");
    world.run_checking(30, |world| remade.extend(look(&mut listed, world, &none)));
    assert_eq!(remade, ["web"].into());

    let host = world.survey().ledger.host(world.tasks("db")[0].host).name().clone();
    let mut silent = Silences::default();
    silent.absences.insert(host, Absence::Own);
    assert_eq!(look(&mut listed, &world, &Arc::new(silent)), ["web", "db"]);
    assert_eq!(look(&mut listed, &world, &none), ["web", "db"]);
    world.request(Request::Stop { job: "db".parse().unwrap() });
    assert_eq!(look(&mut listed, &world, &none), ["db"]);
    world.register(1, 8.0, 99);
    assert!(look(&mut listed, &world, &none).contains(&"web"));
}
