//! Which port a replica is published at, and when.

use super::*;

/// A replica with these named ports, the last of which its `ready` check asks.
fn starting(names: &[&str]) -> Host {
    let mut service = with_check(task(Class::Reserved, false), Purpose::Ready);
    let template = Arc::make_mut(&mut service.template);
    template.ports = names.iter().map(|name| ((*name).into(), 0)).collect();
    template.ready.as_mut().unwrap().port = names.last().map(|name| (*name).into());
    let mut host = Host::new();
    host.assign(&[&service]);
    let named = names.iter().map(|name| (*name).into()).zip(2..).collect();
    let process = Process { pid: 9, started: host.now, ports: Ports { main: 1, named } };
    host.life.handle_running(host.now, ONE, 1, process);
    host
}

/// Answers probes as a task that listens on `open`, and gives each port that is published as ready.
fn published(host: &mut Host, open: &[&str], seconds: u64) -> Vec<u16> {
    let mut ports = Vec::new();
    for _ in 0..seconds * 10 {
        host.now = host.now + Duration::from_millis(100);
        for (_, action) in host.life.advance(host.now, &host.weather) {
            match action {
                Action::Probe { attempt, purpose, check } => {
                    let listens = open.contains(&check.port.as_deref().unwrap_or("PORT"));
                    let reply = if listens { Reply::Passed } else { Reply::Refused };
                    host.life.handle_answer(host.now, ONE, attempt, Answer { purpose, reply });
                }
                Action::Report(TaskStatus {
                    phase: Phase::Running { port, ready: true, .. },
                    ..
                }) => {
                    ports.push(port);
                }
                _ => {}
            }
        }
    }
    ports
}

#[test]
fn a_slow_starter_is_first_published_where_it_listens() {
    for start in (0..45).chain([700]) {
        let mut host = starting(&["http", "management"]);
        assert!(published(&mut host, &[], start).is_empty());
        assert_eq!(published(&mut host, &["http", "management"], 10), [2], "after {start} s");
    }
}

#[test]
fn every_public_port_is_asked_and_a_better_one_takes_over() {
    let mut host = starting(&["cluster", "web", "health"]);
    assert_eq!(published(&mut host, &["web", "health"], 5), [3]);
    assert_eq!(published(&mut host, &["PORT", "web", "health"], 5), [1]);
}
