//! Listing the service's processes and the jobs' again and again, on a thread of its own.

use std::{
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use tailbound_isolation::{Lent, Sockets};
use tailbound_transport::clock;

use crate::{
    Mistake,
    service::{Service, holders},
};

const EVERY: Duration = Duration::from_secs(1);
/// It reads every process on the machine, so it may take only one part in this many of the time.
const THRIFT: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(10);

pub(crate) enum Finding {
    /// Whether anything listens on the ports, and the addresses to which the count is confined.
    Listens(bool, Vec<SocketAddr>),
    /// There is nothing left to watch, for this reason.
    Gone(String),
    /// It is not safe to go on.
    Unsafe(Mistake),
}

/// Fails if a limit on a job would reach the service or this process.
pub(crate) fn check_apart(lent: &Lent) -> Result<(), Mistake> {
    if let Some((cgroup, pid)) = lent.job_with(&lent.service()) {
        return Err(Mistake(format!(
            "the cgroup {cgroup} holds the service (process {pid}), which is never throttled. Give \
             --batch a cgroup that holds only batch work"
        )));
    }
    lent.job_with(&[std::process::id()]).map_or(Ok(()), |(cgroup, _)| {
        Err(Mistake(format!(
            "the cgroup {cgroup} holds this command, which would freeze itself. Start it from \
             outside that cgroup"
        )))
    })
}

/// Runs in the service's namespace, until nobody takes its findings.
pub(crate) fn run(mut service: Service, lent: &Arc<Lent>, findings: &mpsc::Sender<Finding>) {
    let (mut sockets, mut rest) = (Sockets::open().ok(), EVERY);
    loop {
        thread::sleep(rest);
        let cpu = clock::thread_cpu();
        let mut listeners = sockets.as_mut().and_then(|it| it.listeners(&service.ports).ok());
        listeners.iter_mut().for_each(|it| service.claim(it));
        service.holders.retain(|it| it.is_alive());
        let is_open = listeners.as_ref().map(|it| !it.is_empty());
        if let Some(listeners) = listeners.filter(|it| !it.is_empty() && service.holders.is_empty())
        {
            service.holders = holders(&service.namespace, &listeners);
        }
        lent.relist(service.pids());
        let is_deserted = || {
            !service.namespace.is_own()
                && service.holders.is_empty()
                && service.namespace.processes().is_empty()
        };
        let finding = match (check_apart(lent), service.named) {
            (Err(mistake), _) => Some(Finding::Unsafe(mistake)),
            (_, Some(named)) if !named.is_alive() => {
                Some(Finding::Gone(format!("process {} has ended", named.pid)))
            }
            _ if is_deserted() => Some(Finding::Gone("the service's container has ended".into())),
            _ => is_open.map(|is_open| Finding::Listens(is_open, service.bound.clone())),
        };
        if finding.is_some_and(|it| findings.send(it).is_err()) {
            return;
        }
        rest = ((clock::thread_cpu() - cpu) * THRIFT).clamp(EVERY, LONGEST_REST);
    }
}
