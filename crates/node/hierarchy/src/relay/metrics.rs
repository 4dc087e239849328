//! A relay's `/metrics`.

use prometheus_client::{
    encoding::prometheus_text::encode,
    metrics::{counter::Counter, gauge::ConstGauge},
    registry::Registry,
};
use tailbound_transport::clock;

use super::Relay;

#[derive(Default)]
pub(super) struct Metrics {
    pub messages_up: Counter,
    pub sketches_in: Counter,
    pub sketches_out: Counter,
    pub resent: Counter,
    pub dropped: Counter,
    pub overloaded: Counter,
    pub turned_away: Counter,
    pub impersonations: Counter,
}

impl Relay {
    /// Its metrics, in the Prometheus text format.
    pub fn metrics(&self) -> String {
        let (mut registry, metrics) = (Registry::with_prefix("tailbound_relay"), &self.metrics);
        for (name, help, counter) in [
            ("messages", "Digests, reports and other small messages sent up", &metrics.messages_up),
            ("sketches_received", "Sketches taken in for merging", &metrics.sketches_in),
            ("sketches_sent", "Merged sketches sent up", &metrics.sketches_out),
            ("resent_deltas", "Deltas that a host had to send again", &metrics.resent),
            ("dropped_messages", "Messages that found a queue full", &metrics.dropped),
            (
                "overloaded_seconds",
                "Seconds in which it or its parents fell behind",
                &metrics.overloaded,
            ),
            ("hosts_turned_away", "Hosts that found the relay full", &metrics.turned_away),
            ("impersonations", "Hosts cut off for speaking for another", &metrics.impersonations),
        ] {
            registry.register(name, help, counter.clone());
        }

        let now = clock::now();
        let parents = self.upstreams.read().iter().filter(|parent| parent.is_live(now)).count();
        let below = self.below.lock();
        for (name, help, value) in [
            ("children", "Hosts and relays attached", below.outlets.len()),
            ("hosts", "Hosts attached, at any depth", below.router.load().hosts as usize),
            ("parents", "Servers or relays that it sends to", parents),
            ("servers", "Servers whose beacons reach it", below.router.beacons(now).len()),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        if let Some(limit) = below.router.load().limit.map(f64::from) {
            registry.register(
                "sketch_limit",
                "Deltas a second that each host may send",
                ConstGauge::new(limit),
            );
        }
        drop(below);

        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
