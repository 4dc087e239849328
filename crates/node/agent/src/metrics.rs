//! The agent's `/metrics`.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use prometheus_client::{
    encoding::prometheus_text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use tailbound_hierarchy::Uplink;
use tailbound_model::TaskId;
use tailbound_transport::{clock, daemon};
use tailbound_wire::{Ending, Phase, TaskStatus, Throttle};

use crate::inspection::Inspector;

type Label = [(&'static str, &'static str); 1];

/// What the supervisor counts. Clones share the counts.
#[derive(Clone, Default)]
pub struct Metrics {
    pub launches: Counter,
    pub out_of_memory: Counter,
    pub keeper_restarts: Counter,
    pub keeper_floors: Counter,
    endings: Family<Label, Counter>,
    /// Each with the task's restarts.
    phases: Arc<Mutex<BTreeMap<TaskId, (&'static str, u32)>>>,
}

impl Metrics {
    /// Takes note of a status on its way to the servers.
    pub fn count(&self, status: &TaskStatus) {
        let phase = match &status.phase {
            Phase::Running { ready: true, .. } => "ready",
            Phase::Running { ready: false, .. } => "unready",
            Phase::Backoff { .. } => "backoff",
            Phase::Declined { .. } => "declined",
            Phase::Starting => "starting",
            Phase::Ended(ending) => {
                let ending = match ending {
                    Ending::Succeeded => "succeeded",
                    Ending::Failed(_) => "failed",
                    Ending::Stopped => "stopped",
                    Ending::Evicted(_) => "evicted",
                };
                self.endings.get_or_create(&[("ending", ending)]).inc();
                return self.forget(status.task);
            }
        };
        self.phases.lock().insert(status.task, (phase, status.restarts));
    }

    pub fn forget(&self, task: TaskId) {
        self.phases.lock().remove(&task);
    }

    /// Serves `/metrics` in the background.
    pub async fn serve(
        &self,
        address: SocketAddr,
        inspector: Inspector,
        uplink: Uplink,
    ) -> anyhow::Result<()> {
        let metrics = self.clone();
        daemon::serve_metrics(address, move || metrics.render(&inspector, &uplink)).await
    }

    fn render(&self, inspector: &Inspector, uplink: &Uplink) -> String {
        let mut registry = Registry::with_prefix("tailbound_agent");
        for (name, help, counter) in [
            ("launches", "Processes started, restarts included", &self.launches),
            ("oom_kills", "Launches that ran out of memory", &self.out_of_memory),
            ("keeper_restarts", "Keepers that had to be replaced", &self.keeper_restarts),
            (
                "keeper_floors",
                "Silences in which the keeper applied the floor",
                &self.keeper_floors,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("tasks_ended", "Tasks that ended", self.endings.clone());
        let tasks = Family::<Label, Gauge>::default();
        for phase in ["ready", "unready", "backoff", "declined"] {
            let count = self.phases.lock().values().filter(|seen| seen.0 == phase).count();
            tasks.get_or_create(&[("phase", phase)]).set(count as i64);
        }
        registry.register("tasks", "Tasks on this host", tasks);

        inspector.register_tasks(&mut registry, |task| Some(self.phases.lock().get(&task)?.1));
        inspector.register_routes(&mut registry);

        let guard = &inspector.guard;
        let (now, link, stats) = (clock::now(), uplink.stats(), guard.stats());
        let throttle = match stats.throttle {
            Throttle::None => 0.0,
            Throttle::Selective => 1.0,
            Throttle::Floor => 2.0,
        };
        for (name, help, value) in [
            (
                "throttle",
                "0 if best-effort work is free, 1 if some is cut, 2 at the floor",
                throttle,
            ),
            (
                "unapplied_limits",
                "Changes to limits that the kernel has refused or is holding up",
                stats.unapplied_limits as f64,
            ),
            (
                "healthy",
                "1 if guaranteed work may start",
                f64::from(guard.health(&|_| true).is_ok()),
            ),
            (
                "guard_silence_seconds",
                "Since the guard last ran",
                now.since(guard.last_tick()).as_secs_f64(),
            ),
            (
                "relay_silence_seconds",
                "Since a relay was last heard",
                now.since(link.heard).as_secs_f64(),
            ),
            ("unacknowledged_deltas", "Sketch deltas kept for resending", link.backlog as f64),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in [
            ("spans", "Spans counted towards promises", stats.spans),
            (
                "lost_packets",
                "Packets at timed ports that the ring had no room for",
                stats.lost_packets,
            ),
            ("relay_connections", "Connections made to relays", link.attachments),
            ("dropped_deltas", "Sketch deltas given up on", link.dropped),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
