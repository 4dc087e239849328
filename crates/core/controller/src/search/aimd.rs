//! The rival design: cut multiplicatively, restore additively, and remember the level that hurt.

use std::time::Duration;

use tailbound_model::TaskId;

use super::{Host, Search, suspects::Suspect, verdict::report_harm};
use crate::cap::{Cap, Hurt};

const CUT: f64 = 0.35;
const GROWTH: f64 = 0.05;
const MEMORY: Duration = Duration::from_secs(120);

impl Search {
    pub(super) fn step_aimd(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let now = host.now;
        if let Some((victim, view)) = self.alarm(host).or_else(|| self.strain(host)) {
            let service = &host.services[&victim];
            let active =
                host.jobs.iter_mut().filter(|(_, job)| job.is_present() && job.is_active());
            let mut suspects: Vec<_> =
                active.map(|(&id, job)| Suspect::new(now, id, job, service, &view)).collect();
            if suspects.iter().any(|suspect| suspect.stands_out() && suspect.goal > 0.0) {
                suspects.retain(Suspect::stands_out);
            }
            for Suspect { job, resource, .. } in suspects {
                let Some(cap) = host.jobs.get_mut(&job).map(|job| job.cap(resource)) else {
                    continue;
                };
                let (victim, rate, level) = (service.spec.job, service.rate(), cap.level);
                cap.hurt = Some(Hurt {
                    level,
                    victim,
                    rate,
                    at: now,
                    expires: now + MEMORY,
                    confirmed: true,
                });
                cap.level =
                    if level * CUT < Cap::least_level(resource) { 0.0 } else { level * CUT };
                cap.settled = now;
                if cap.level < 0.1 {
                    report_harm(host, job, resource, "cut repeatedly".into());
                }
            }
            self.since = now + Duration::from_millis(50);
        } else if host.new_window && host.services.values().all(|s| s.usual_tail() < 0.6) {
            for (&resource, cap) in host.jobs.values_mut().flat_map(|job| &mut job.caps) {
                let ceiling =
                    cap.hurt.filter(|hurt| now < hurt.expires).map_or(1.0, |h| h.level * 0.8);
                let step = GROWTH.min(cap.level.max(Cap::least_level(resource)) / 4.0);
                cap.level = (cap.level + step).min(ceiling).max(cap.level);
            }
        }
        Vec::new()
    }
}
