//! One stream of HTTP/2: its room to send in, its deadline, and where its first gRPC messages end.

use std::{num::NonZeroU32, time::Duration};

use super::number;

/// The bytes before each gRPC message: whether it is compressed, and its length.
pub(super) const MESSAGE_PREFIX: usize = 5;

/// One side's first message.
#[derive(Clone, Copy, Debug, Default)]
struct First {
    /// How many bytes that side has sent.
    sent: u32,
    prefix: [u8; MESSAGE_PREFIX],
}

impl First {
    fn is_whole(self) -> bool {
        let [compressed, length @ ..] = self.prefix;
        let body = self.sent.checked_sub(MESSAGE_PREFIX as u32);
        compressed <= 1 && body.is_some_and(|body| body >= u32::from_be_bytes(length))
    }
}

/// Each pair is of the client and of the service.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Call {
    /// The room that each has been given, less what it has used.
    pub(super) room: [i32; 2],
    first: [First; 2],
    /// Whether it is gRPC, if its type could be read.
    grpc: Option<bool>,
    /// How many microseconds its caller will wait.
    timeout: Option<NonZeroU32>,
    /// Whether a header that could not be read may have said that.
    pub(super) may_have_timeout: bool,
}

/// The microseconds in a `grpc-timeout`, unless they are very many.
pub(super) fn timeout(value: &[u8]) -> Option<NonZeroU32> {
    let (unit, count) = value.split_last()?;
    let time = match (unit, number(count)?) {
        (b'n', count) => Duration::from_nanos(count),
        (b'u', count) => Duration::from_micros(count),
        (b'm', count) => Duration::from_millis(count),
        (b'S', count) => Duration::from_secs(count),
        (b'M', count) => Duration::from_secs(60 * count),
        _ => return None,
    };
    NonZeroU32::new(time.as_micros().try_into().ok()?)
}

/// Whether the deadline in a call's `grpc_timeout` is within `limit`, and has come at this `age`.
pub fn is_call_expired(grpc_timeout: &[u8], age: Duration, limit: Duration) -> bool {
    Call::new(None, timeout(grpc_timeout)).is_expired(age, limit)
}

impl Call {
    pub(super) fn new(grpc: Option<bool>, timeout: Option<NonZeroU32>) -> Self {
        Self { grpc, timeout, ..Self::default() }
    }

    /// Whether its caller's deadline is within `limit`, and has come at this `age`. A service's timer may
    /// be a little early.
    pub(super) fn is_expired(&self, age: Duration, limit: Duration) -> bool {
        let timeout = self.timeout.map(|it| Duration::from_micros(it.get().into()));
        timeout.is_some_and(|it| it < limit && age >= it * 7 / 8)
    }

    /// Takes data of this `length` from `side`, with as much of its `start` as a prefix has.
    pub(super) fn add(&mut self, side: usize, start: &[u8], length: usize) {
        let First { sent, prefix } = &mut self.first[side];
        prefix.iter_mut().skip(*sent as usize).zip(start).for_each(|(to, from)| *to = *from);
        *sent = sent.saturating_add(length as u32);
    }

    pub(super) fn has_message(&self, side: usize) -> bool {
        self.first[side].is_whole()
    }

    /// Whether `side` has gone on after its first message.
    pub(super) fn has_more(&self, side: usize) -> bool {
        let First { sent, prefix: [_, length @ ..] } = self.first[side];
        sent.saturating_sub(MESSAGE_PREFIX as u32) > u32::from_be_bytes(length)
    }

    pub(super) fn looks_like_grpc(&self) -> bool {
        self.grpc.unwrap_or_else(|| self.has_message(0))
    }

    /// One whose type could not be read is like the `others` on its connection.
    pub(super) fn is_grpc(&self, others: bool) -> bool {
        self.grpc.unwrap_or(others)
    }
}
