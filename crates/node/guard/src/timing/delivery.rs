//! Counting, for each client machine, the packets that the kernel had to send again.
//!
//! A reply is sent again when it or its acknowledgement is lost, so this shows loss in either direction.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use tailbound_isolation::Accepted;
use tailbound_wire::Delivery;

/// A client that was sent fewer packets says nothing of the network.
const LEAST_SENT: u64 = 30;
/// Packets are being lost once one in this many is sent again, and at least the next number.
const LOSSY_DIVISOR: u64 = 100;
const LEAST_RESENT: u64 = 3;
/// A client that has said nothing for this long may be gone, and then all is sent again.
const ALIVE: Duration = Duration::from_secs(2);

/// Packets sent, and sent again.
type Counts = [u64; 2];

#[derive(Default)]
pub(super) struct DeliveryMeter {
    /// The totals of each connection that was open at the last listing, once there has been one.
    open: Option<HashMap<(SocketAddr, u16), [u32; 2]>>,
    /// Since that listing, and in the period before.
    clients: HashMap<IpAddr, [Counts; 2]>,
}

impl DeliveryMeter {
    /// Counts what is new of a connection that has closed, or is being listed.
    pub(super) fn add(&mut self, connection: &Accepted) {
        let Accepted { client, is_local, port, sent, resent, since_received, .. } = *connection;
        let Some(open) = &self.open else { return };
        // The host's own router loses nothing, and would vouch for a lossy link.
        if since_received <= ALIVE && !is_local && !client.ip().is_loopback() {
            let before = open.get(&(client, port)).copied().unwrap_or_default();
            let [latest, _] = self.clients.entry(client.ip()).or_default();
            latest[0] += u64::from(sent.saturating_sub(before[0]));
            latest[1] += u64::from(resent.saturating_sub(before[1]));
        }
    }

    /// Takes a listing of the `open` connections, and sums up the last two periods.
    pub(super) fn close_period(&mut self, open: &[Accepted]) -> Option<Delivery> {
        open.iter().for_each(|it| self.add(it));
        self.open =
            Some(open.iter().map(|it| ((it.client, it.port), [it.sent, it.resent])).collect());
        let mut telling = Vec::new();
        self.clients.retain(|client, [latest, earlier]| {
            let [sent, resent] = [0, 1].map(|it| latest[it] + earlier[it]);
            telling.extend((sent >= LEAST_SENT).then_some((sent, resent, *client)));
            *earlier = std::mem::take(latest);
            earlier[0] > 0
        });
        let busiest = match telling.iter().max()?.2 {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => (address.to_bits() % u128::from(u32::MAX)) as u32,
        };
        let (sent, resent) = telling.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let lossy = telling.iter().filter(|it| it.1 >= LEAST_RESENT.max(it.0 / LOSSY_DIVISOR));
        Some(Delivery {
            clients: telling.len().try_into().unwrap_or(u16::MAX),
            lossy: lossy.count().try_into().unwrap_or(u16::MAX),
            resent_per_mille: (1000 * resent / sent).min(1000) as u16,
            busiest,
        })
    }
}

#[test]
fn loss_is_counted_by_client_and_only_while_it_lasts() {
    const OWN: u8 = 3;
    let connection = |client: u8, sent, resent| Accepted {
        address: [10, 0, 0, 200].into(),
        client: ([10, 0, 0, client], 5000).into(),
        is_local: client == OWN,
        port: 80,
        packets: sent,
        since_received: Duration::ZERO,
        sent,
        resent,
    };
    let mut meter = DeliveryMeter::default();
    let lossy = [(100, 50), (200, 50), (300, 60), (400, 60), (500, 60)].map(|(sent, resent)| {
        let found = meter.close_period(&[
            connection(1, sent, resent),
            connection(2, sent, 0),
            connection(OWN, sent, 0),
        ]);
        found.map(|it| (it.lossy, it.clients))
    });
    assert_eq!(lossy, [None, Some((0, 2)), Some((1, 2)), Some((1, 2)), Some((0, 2))]);
}
