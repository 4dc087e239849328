//! A message as a relay sends it on: encoded once for all its parents, and mostly never decoded.

use bytes::Bytes;
use serde::Deserialize;
use tailbound_codec::VariantNumber;
use tailbound_model::{HostName, Incarnation};

use crate::Up;

/// The numbers of [`crate::FromHost`]'s variants.
const REPORT: VariantNumber = VariantNumber(1);
const DIGEST: VariantNumber = VariantNumber(2);

/// The beginning of an [`Up::Host`]. Messages that begin alike repeat or replace each other.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub enum Topic {
    /// The sender, and the kind of message.
    Host(HostName, Incarnation, VariantNumber),
}

impl Topic {
    /// That of an encoded [`Up`], if it is from a host. The rest is not read, and may be malformed.
    pub fn of(frame: &[u8]) -> Option<Self> {
        tailbound_codec::decode(frame).ok()
    }
}

/// An encoded [`Up`].
#[derive(Clone, Debug, PartialEq)]
pub struct Envelope {
    /// The message.
    pub frame: Bytes,
}

impl Envelope {
    /// Encodes `up`.
    pub fn new(up: &Up) -> Self {
        Self { frame: tailbound_codec::encode(up).into() }
    }

    /// The frame and the host that it names, if it is of a kind that only servers read.
    pub fn unopened(frame: &[u8]) -> Option<(HostName, Self)> {
        let Topic::Host(host, _, REPORT | DIGEST) = Topic::of(frame)? else { return None };
        Some((host, Self { frame: Bytes::copy_from_slice(frame) }))
    }

    /// In the units of [`Up::weight`].
    pub fn weight(&self) -> usize {
        self.frame.len().div_ceil(400)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tailbound_model::{Mono, Version};
    use tailbound_wire::{Digest, Report};

    use super::*;
    use crate::{Bundle, FromHost};

    #[test]
    fn digests_and_reports_pass_unopened_and_nothing_else_does() {
        let (host, incarnation): (HostName, _) = ("h".parse().unwrap(), Incarnation(7));
        let from = |message| Up::Host(host.clone(), incarnation, message);
        let digest = Arc::new(Digest::idle(host.clone(), incarnation, Version::default()));
        let (tasks, notices, strays, cpu_times, seals) = Default::default();
        let report = Report {
            host: host.clone(),
            incarnation,
            sequence: 1,
            tasks,
            notices,
            strays,
            cpu_times,
            seals,
        };
        for (up, passes) in [
            (from(FromHost::Digest { sequence: 1, echoes: Vec::new(), digest }), true),
            (from(FromHost::Report(report, Version::default())), true),
            (from(FromHost::AskTime(Mono(1))), false),
            (Up::Bundle(Bundle::default()), false),
        ] {
            let sent = Envelope::new(&up);
            assert_eq!(
                Envelope::unopened(&sent.frame),
                passes.then(|| (host.clone(), sent.clone()))
            );
        }
    }
}
