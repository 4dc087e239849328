//! A proxy's silence can be told from its idleness.

use tailbound_feed::{FleetTime, HostFeed, Up};
use tailbound_model::Mono;
use tailbound_routing::RouterReport;

use crate::fleet::{Fleet, JOB, requests, wall};

#[test]
fn an_idle_router_names_its_jobs_and_says_once_that_it_has_none_left() {
    let mut fleet = Fleet::new(1, 1);
    let (now, host) = (fleet.now, &mut fleet.hosts[0]);
    let said = [vec![], vec![JOB, JOB], vec![JOB], vec![], vec![]].map(|jobs| {
        host.feed.push_calls(now, 1, Some(RouterReport { jobs, ..RouterReport::default() }));
        host.feed.poll(now).into_iter().find_map(|up| match up {
            Up::Calls(_, mut calls) => calls.proxies.remove(&host.hello.host),
            _ => None,
        })
    });
    assert_eq!(said, [None, Some(vec![JOB]), Some(vec![JOB]), Some(vec![]), None]);
}

#[test]
fn a_gateway_is_heard_with_no_job_and_once_it_has_closed_only_if_it_is_leaving() {
    for (is_busy, last_word) in [(false, Some(true)), (true, None)] {
        let mut hello = Fleet::new(1, 1).hosts.remove(0).hello;
        hello.host = hello.host.of_gateway().unwrap();
        let mut feed = HostFeed::new(hello, FleetTime::at(Mono(0), wall(Mono(0), 0)));
        let said = [10, 11].map(|second| {
            let now = Mono(second * 1_000_000_000);
            let windows = Vec::from_iter(is_busy.then(|| (now, JOB, requests(1, 0))));
            feed.push_calls(
                now,
                1,
                Some(RouterReport { through: now, windows, ..Default::default() }),
            );
            feed.handle_closed(now);
            feed.poll(now).into_iter().find_map(|up| match up {
                Up::Calls(_, calls) => Some(!calls.leaving.is_empty()),
                _ => None,
            })
        });
        assert_eq!(said, [Some(false), last_word]);
    }
}
