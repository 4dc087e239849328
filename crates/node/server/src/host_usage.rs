//! Each host's last quarter of an hour, for its chart. It is kept in memory alone.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tailbound_api::UsageWindow;
use tailbound_ledger::HostId;
use tailbound_model::{Millicores, WINDOW};
use tailbound_planner::Survey;
use tailbound_wire::Throttle;

use crate::{http::aside, replica::Replica, views};

const STEP_SECONDS: u64 = 10;
/// 36 MB for the largest cell.
const STEPS_KEPT: usize = 90;

/// The highest readings of one step.
#[derive(Clone, Copy, Default)]
struct Step {
    number: u32,
    committed_cpu: f32,
    best_effort_cpu: f32,
    /// 0 if no service was measured.
    worst_tail: f32,
    throttled: bool,
}

#[derive(Default)]
pub struct HostUsage(Mutex<BTreeMap<HostId, VecDeque<Step>>>);

impl HostUsage {
    /// Oldest first. Steps in which the host had no fresh measurements are left out.
    pub fn of(&self, host: HostId) -> Vec<UsageWindow> {
        let window = |step: &Step| UsageWindow {
            start: u64::from(step.number) * STEP_SECONDS,
            seconds: STEP_SECONDS,
            committed_cpu: step.committed_cpu,
            best_effort_cpu: step.best_effort_cpu,
            worst_tail: (step.worst_tail > 0.0).then_some(step.worst_tail),
            throttled: step.throttled,
        };
        self.0.lock().get(&host).into_iter().flatten().map(window).collect()
    }

    fn sample(&self, survey: &Survey, now_second: u64) {
        let (mut hosts, number) = (self.0.lock(), (now_second / STEP_SECONDS) as u32);
        for host in survey.ledger.hosts_after("") {
            let Some(digest) = views::fresh_digest(survey, host) else { continue };
            let steps = hosts.entry(host.id).or_insert_with(|| VecDeque::with_capacity(STEPS_KEPT));
            steps.pop_front_if(|first| first.number.abs_diff(number) as usize >= STEPS_KEPT);
            let step = steps.pop_back_if(|last| last.number == number).unwrap_or_default();
            let most = |so_far: f32, cpu: Millicores| so_far.max(cpu.cores() as f32);
            if steps.len() == STEPS_KEPT {
                steps.pop_front();
            }
            steps.push_back(Step {
                number,
                committed_cpu: most(step.committed_cpu, digest.committed_cpu),
                best_effort_cpu: most(step.best_effort_cpu, digest.best_effort_cpu),
                worst_tail: step.worst_tail.max(views::worst_tail(digest).unwrap_or(0.0)),
                throttled: step.throttled || digest.throttle != Throttle::None,
            });
        }
        hosts.retain(|_, steps| {
            steps.back().is_some_and(|last| (last.number.abs_diff(number) as usize) < STEPS_KEPT)
        });
    }
}

/// Samples every host for as long as the server runs. A digest's tail covers a few seconds.
pub async fn follow(replica: Arc<Replica>) {
    loop {
        tokio::time::sleep(2 * WINDOW).await;
        let replica = replica.clone();
        let sample = move || {
            let second = replica.hub.now().0 / 1000;
            replica
                .measurements
                .survey(&replica.applied(), |survey| replica.host_usage.sample(&survey, second));
            Ok(())
        };
        drop(aside(sample).await);
    }
}
