//! Times how soon after healing the outage's counts are exact again.
//!
//! Working out what was sent can take as long as the outage did. So the windows are only read while
//! the clock runs, and judged when the audit has come to them.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, time::Duration};

use futures::future::join_all;
use tailbound_client::{
    Client,
    api::{LatencyQuery, Window},
};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{
    Service,
    audit::Audit,
    watch::{Outage, RECOVERY_SECONDS},
};
use crate::bench::{Findings, findings::round, hosts::Servers};

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// The outage's windows at every server, as they stood when the time was up.
#[derive(Default)]
pub(super) struct Recovery {
    healed: f64,
    seconds: Range<u64>,
    /// By the positions of service and server, and second; with when its counts were first read so.
    windows: BTreeMap<(usize, usize, u64), (Window, f64)>,
}

/// Reads the windows again and again, from when the hosts are heard. The outage `lasts` so long.
pub(super) async fn watch(
    (servers, services): (&Servers, &[Service]),
    (outage, lasts): (&RefCell<Outage>, Option<u64>),
    recovery: &RefCell<Recovery>,
) {
    loop {
        sleep(READ_INTERVAL).await;
        let Some((began, heard)) = outage.borrow().extent() else { continue };
        // It `began` with the last measurement before the cut, so this errs on the early side.
        let healed = lasts.map_or(heard, |lasts| heard.min(began + lasts as f64));
        let seconds = began as u64..heard.ceil() as u64;
        recovery.borrow_mut().healed = healed;
        recovery.borrow_mut().seconds = seconds.clone();
        if clock::wall().seconds() > healed + RECOVERY_SECONDS {
            continue;
        }
        let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
        let read = async |(server, client): (usize, &Client)| {
            for (position, Service { spec, .. }) in services.iter().enumerate() {
                let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
                let windows = client.latency(spec.name.as_str(), query).await.unwrap_or_default();
                recovery.borrow_mut().note((position, server), windows, clock::wall().seconds());
            }
        };
        join_all(servers.0.iter().enumerate().map(read)).await;
    }
}

impl Recovery {
    fn note(&mut self, (service, server): (usize, usize), windows: Vec<Window>, now: f64) {
        if now > self.healed + RECOVERY_SECONDS {
            return;
        }
        for window in windows {
            let key = (service, server, window.start);
            let same = self.windows.get(&key).filter(|(before, _)| before.count == window.count);
            let since = same.map_or(now, |(_, since)| *since);
            self.windows.insert(key, (window, since));
        }
    }

    /// How long after healing the last window became exact, or the first that was not so in time.
    fn exact_after(
        &self,
        (services, servers): (usize, usize),
        mut is_exact: impl FnMut(usize, &Window) -> bool,
    ) -> Result<f64, String> {
        let mut latest = None;
        for (service, server) in (0..services).flat_map(|it| (0..servers).map(move |at| (it, at))) {
            for second in self.seconds.clone() {
                let read = self.windows.get(&(service, server, second));
                let Some((_, since)) = read.filter(|(window, _)| is_exact(service, window)) else {
                    return Err(format!("spans-{service} at {second}, server {server}: {read:?}"));
                };
                latest = Some(since.max(latest.unwrap_or(*since)));
            }
        }
        Ok(latest.ok_or("the hosts were not heard again")? - self.healed)
    }

    /// Every window of the outage was exact at every server in time.
    pub fn conclude(&self, sizes: (usize, usize), audit: &mut Audit, findings: &Findings) {
        match self.exact_after(sizes, |service, window| audit.is_exact(service, window)) {
            Ok(after) => findings.figure("exact_after_healing_s", round(after)),
            Err(window) => findings.wrong("exact_late", window),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_window_must_be_exact_at_every_server_within_a_minute() {
        let window = |(start, count): (u64, u64)| {
            let window = serde_json::json!({
                "start": start, "seconds": 1, "count": count, "errors": 0, "coverage": 1.0,
                "bad_seconds": 0, "targets": [],
            });
            serde_json::from_value(window).unwrap()
        };
        let judge = |second_server: &[(f64, &[u64])]| {
            let mut recovery = Recovery { healed: 100.0, seconds: 98..100, ..Recovery::default() };
            recovery.note((0, 0), vec![window((98, 9)), window((99, 9))], 101.0);
            for (now, counts) in second_server {
                recovery.note((0, 1), (98..).zip(counts.to_vec()).map(window).collect(), *now);
            }
            recovery.exact_after((1, 2), |_, window| window.count == 9).ok()
        };
        assert_eq!(judge(&[(102.0, &[9, 5]), (107.0, &[9, 9]), (150.0, &[9, 9])]), Some(7.0));
        assert_eq!(judge(&[(102.0, &[9, 5]), (161.0, &[9, 9])]), None);
        assert_eq!(judge(&[(102.0, &[9, 9]), (103.0, &[9, 10])]), None);
        assert_eq!(judge(&[(102.0, &[9])]), None);
        assert_eq!(judge(&[]), None);
    }
}
