//! A proxy's silence can be told from its idleness.

use tailbound_feed::Up;
use tailbound_routing::RouterReport;

use crate::fleet::{Fleet, JOB};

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
