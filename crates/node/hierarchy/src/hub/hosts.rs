//! Takes hosts' urgent messages into the tracker, many at each hold on its lock.

use std::io;

use bytes::Bytes;
use futures::FutureExt;
use tailbound_feed::{Down, FromHost, LinkId, ToHost, TrackerEvent, Up};
use tailbound_model::{HostName, Incarnation};
use tailbound_transport::{Receiver, clock};

use super::{Shared, tasks::open};
use crate::link::Outlet;

/// A millisecond of decoding. With a hold for each message, the relays' links mostly wait for each other.
const MESSAGES_PER_HOLD: usize = 256;

type Message = (HostName, Incarnation, FromHost);

impl Shared {
    /// Takes the `first` message and those that have arrived behind it. Returns any other that ended them.
    pub(super) async fn hear(
        &self,
        first: Message,
        (id, receiver): (LinkId, &mut Receiver),
        back: &Outlet<Down>,
    ) -> io::Result<Option<(Up, Bytes)>> {
        let mut messages = Vec::new();
        self.sift(first, &mut messages, back)?;
        let mut other = None;
        for _ in 1..MESSAGES_PER_HOLD {
            match receiver.recv_by(open).now_or_never().transpose()?.flatten() {
                Some((Up::Host(host, start, next), _)) => {
                    self.sift((host, start, next), &mut messages, back)?
                }
                next => {
                    other = next;
                    break;
                }
            }
        }
        let now = clock::now();
        let events = self.at_tracker(|tracker| {
            let take = |(host, start, it)| tracker.handle_host(now, id, (host, start), it);
            Vec::from_iter(messages.into_iter().filter_map(take))
        });
        for event in events {
            self.count_drop(match event {
                TrackerEvent::Request(one) => self.requests.try_send(one).is_ok(),
                // Waiting leaves the rest with the relays, where newer digests replace them.
                TrackerEvent::Measured(one) => self.digests.send(one).await.is_ok(),
            });
        }
        Ok(other)
    }

    /// Does the transport's part, and adds the message to `rest` if the tracker needs it.
    fn sift(
        &self,
        (host, start, message): Message,
        rest: &mut Vec<Message>,
        back: &Outlet<Down>,
    ) -> io::Result<()> {
        let answer =
            |it, weight| self.count_drop(back.push(Down::Host(host.clone(), start, it), weight));
        match &message {
            FromHost::Received(at) => {
                let next = self.transfers.lock().handle_received(clock::now(), &host, *at);
                next.into_iter().for_each(|piece| answer(ToHost::Piece(piece), 1));
                return Ok(());
            }
            FromHost::Key(signed) => {
                if let Err(error) = self.sealer.learn(&host, start, signed) {
                    tracing::warn!("ignoring a key for {host}: {error}");
                }
                return Ok(());
            }
            // A host gives its key as it attaches, which this server may have missed.
            FromHost::Holding { .. } | FromHost::Digest { .. } => {
                let was_just_checked = matches!(rest.last(), Some((last, _, FromHost::Holding { .. })) if *last == host);
                if !was_just_checked && !self.sealer.has_key(&host, start) {
                    answer(ToHost::KeyWanted, 1);
                }
            }
            FromHost::Challenge(challenge) => {
                let signed = self.identity.attest(*challenge).map_err(io::Error::other)?;
                answer(ToHost::Attestation(*challenge, signed), 2);
            }
            _ => {}
        }
        rest.push((host, start, message));
        Ok(())
    }
}
