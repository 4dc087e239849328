//! Notices that a relay or its parents are falling behind, and has less sent to them.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tailbound_feed::{Channel, Probe, Up};
use tailbound_model::Mono;
use tailbound_transport::{Listener, clock};
use tokio::runtime::Handle;

use super::{Relay, upstream};

/// Handshakes a second: about one core's worth, and a trickle while the relay has no CPU to spare.
const HANDSHAKES: u32 = 4000;
const HANDSHAKES_WHEN_SATURATED: u32 = 50;
/// Threads that have work for this share of a second do not catch up between the hosts' bursts.
const SATURATED: f64 = 0.9;

/// How long the runtime's threads have had work, on average, whether or not they had a CPU for it.
#[derive(Clone, Copy)]
pub(super) struct BusyTime(Duration, Mono);

impl BusyTime {
    pub fn read() -> Self {
        let metrics = Handle::current().metrics();
        let each = (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it));
        Self(each.sum::<Duration>() / metrics.num_workers() as u32, clock::now())
    }
}

impl Relay {
    pub(super) fn send_probes(&self) {
        let (sent, hosts) = (clock::now(), self.below.lock().router.load().hosts);
        for channel in [Channel::Urgent, Channel::Bulk] {
            self.send_up(Up::Probe(Probe { channel, sent, hosts }));
        }
    }

    /// Call it every [`tailbound_feed::LIMIT_INTERVAL`].
    pub(super) fn set_limits(&self, busy: &mut BusyTime, listener: &mut Listener) {
        let BusyTime(before, then) = std::mem::replace(busy, BusyTime::read());
        let BusyTime(total, now) = *busy;
        let interval = now.since(then).max(tailbound_feed::LIMIT_INTERVAL);
        let is_saturated = total.saturating_sub(before) > interval.mul_f64(SATURATED);
        let upstreams = self.upstreams.read().clone();
        upstreams.iter().for_each(|upstream| upstream.drop_replaced());
        let is_overloaded = is_saturated || upstream::are_behind(&upstreams, now);
        self.metrics.overloaded.inc_by(is_overloaded.into());
        let router = &mut self.below.lock().router;
        router.handle_cpu(is_saturated);
        router.handle_interval(self.deltas.swap(0, Relaxed), is_overloaded);
        if upstreams.iter().any(|it| it.is_live(now) && it.is_behind(now)) {
            router.slow_backlog();
        }
        let is_busy = router.load().is_busy();
        upstreams.iter().for_each(|upstream| upstream.set_relay_busy(is_busy));
        let is_of_no_use = is_busy && router.beacons(now).is_empty();
        listener.limit_handshakes(if is_saturated || is_of_no_use {
            HANDSHAKES_WHEN_SATURATED
        } else {
            HANDSHAKES
        });
    }
}
