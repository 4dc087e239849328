//! Reading an export's body, and getting the message out of it.

use std::{io::Read, time::Duration};

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use crate::{
    budget::{Lease, Limits},
    reply::Rejection,
    request::{Envelope, Transport},
};

/// The largest export, before and after inflating. OTLP recommends 64 MiB, which is as much as a
/// whole agent should take; this is still 40 kB for each span of an SDK's largest batch.
pub const MAX_EXPORT_BYTES: usize = 20 << 20;

/// Bounds the bodies that are arriving or waiting for their turn.
pub(crate) const WAITING: Limits =
    Limits { assured_bytes: 2 << 20, task_bytes: 32 << 20, total_bytes: 64 << 20 };

/// What even an empty export is charged, so that their number is bounded too.
const LEAST_CHARGE_BYTES: usize = 32 << 10;

/// An exporter gives up after 10 s by default, so a body that takes longer has been abandoned.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// A gRPC message starts with a compression flag and a 32-bit length.
const GRPC_PREFIX_BYTES: usize = 5;

/// Reads a whole body, charging it to `lease`.
pub(crate) async fn read(
    body: &mut Incoming,
    transport: Transport,
    lease: &mut Lease,
) -> Result<Bytes, Rejection> {
    let prefix = if transport == Transport::Grpc { GRPC_PREFIX_BYTES } else { 0 };
    let mut make_room = |buffer: &mut Vec<u8>, size: usize| {
        if size > MAX_EXPORT_BYTES + prefix {
            return Err(Rejection::TooLarge);
        } else if !lease.grow_to(size.max(LEAST_CHARGE_BYTES)) {
            return Err(Rejection::Busy);
        }
        buffer.reserve(size.saturating_sub(buffer.len()));
        Ok(())
    };
    let read = async {
        let mut buffer = Vec::new();
        make_room(&mut buffer, usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX))?;
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|_| Rejection::Interrupted)?;
            let Some(data) = frame.data_ref() else { continue };
            let announced = match grpc_prefix(data) {
                Some((_, length)) if prefix > 0 && buffer.is_empty() => prefix + length,
                _ => 0,
            };
            let size = announced.max(buffer.len() + data.len());
            make_room(&mut buffer, size)?;
            buffer.extend_from_slice(data);
        }
        Ok(buffer.into())
    };
    timeout(READ_TIMEOUT, read).await.map_err(|_| Rejection::Interrupted)?
}

/// Throws away the rest of a rejected body. Most HTTP/1 clients read no answer until they have sent
/// everything, and would take a closed connection as a reason to send it all again.
pub(crate) async fn discard(mut body: Incoming) {
    let _ = timeout(READ_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}

fn grpc_prefix(body: &[u8]) -> Option<(u8, usize)> {
    let [flag, length @ ..] = *body.first_chunk::<GRPC_PREFIX_BYTES>()?;
    Some((flag, u32::from_be_bytes(length) as usize))
}

/// The message in `body`, without framing or compression.
pub(crate) fn unpack(body: Bytes, envelope: Envelope) -> Result<Bytes, Rejection> {
    let (message, compressed) = match (envelope.transport, grpc_prefix(&body)) {
        (Transport::Http(_), _) => (body, envelope.gzip),
        (Transport::Grpc, Some((flag, length)))
            if length == body.len() - GRPC_PREFIX_BYTES && flag <= u8::from(envelope.gzip) =>
        {
            (body.slice(GRPC_PREFIX_BYTES..), flag == 1)
        }
        (Transport::Grpc, _) => {
            return Err(Rejection::Malformed("the body is not exactly one gRPC message".into()));
        }
    };
    if !compressed || message.is_empty() {
        return Ok(message);
    }
    let mut inflated = Vec::with_capacity((message.len() * 8).min(MAX_EXPORT_BYTES));
    MultiGzDecoder::new(&*message)
        .take(MAX_EXPORT_BYTES as u64 + 1)
        .read_to_end(&mut inflated)
        .map_err(|error| Rejection::Malformed(format!("the body is not gzip: {error}")))?;
    if inflated.len() > MAX_EXPORT_BYTES { Err(Rejection::TooLarge) } else { Ok(inflated.into()) }
}
