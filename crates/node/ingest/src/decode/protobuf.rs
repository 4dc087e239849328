//! OTLP's binary encoding.

use super::{Malformed, RawSpan, STATUS_ERROR};

/// The field numbers that lead from an export through resources and scopes to its items. They are
/// the same for spans, metrics and log records.
pub(crate) const PATH_TO_ITEMS: [u64; 3] = [1, 2, 2];

/// Field numbers in OTLP's `Span` and `Status`.
pub(crate) mod number {
    pub const TRACE_ID: u64 = 1;
}

/// What follows a field's key.
#[derive(Clone, Copy)]
#[allow(dead_code, reason = "prost reads the numbers")]
pub(crate) enum Value<'a> {
    Varint(u64),
    Fixed64(u64),
    Bytes(&'a [u8]),
    Fixed32,
}

impl<'a> Value<'a> {
    pub fn bytes(self) -> Result<&'a [u8], Malformed> {
        if let Value::Bytes(bytes) = self { Ok(bytes) } else { Err(wrong_type()) }
    }
}

#[cold]
fn malformed(reason: &str) -> Malformed {
    Malformed(format!("the body is not OTLP protobuf: {reason}"))
}

fn truncated() -> Malformed {
    malformed("it ends in the middle of a field")
}

fn wrong_type() -> Malformed {
    malformed("a field has the wrong wire type")
}

#[inline]
fn take_varint(input: &mut &[u8]) -> Result<u64, Malformed> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first().ok_or_else(truncated)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(malformed("a number is over 64 bits"))
}

#[inline]
fn take_bytes<'a>(input: &mut &'a [u8], length: u64) -> Result<&'a [u8], Malformed> {
    usize::try_from(length).ok().and_then(|length| input.split_off(..length)).ok_or_else(truncated)
}

/// Takes one field off the front of a message, and gives its number and value.
#[inline]
pub(crate) fn take_field<'a>(input: &mut &'a [u8]) -> Result<(u64, Value<'a>), Malformed> {
    let key = take_varint(input)?;
    if key >> 3 == 0 {
        return Err(malformed("a field has the number 0"));
    }
    let value = match key & 7 {
        0 => Value::Varint(take_varint(input)?),
        1 => {
            let bytes = take_bytes(input, 8)?.try_into().expect("8 bytes were taken");
            Value::Fixed64(u64::from_le_bytes(bytes))
        }
        2 => Value::Bytes(take_varint(input).and_then(|length| take_bytes(input, length))?),
        5 => take_bytes(input, 4).map(|_| Value::Fixed32)?,
        _ => return Err(malformed("a field has a wire type that proto3 does not use")),
    };
    Ok((key >> 3, value))
}

/// Calls `visit` with each occurrence of the nested message `number`.
#[inline]
pub(crate) fn each<'a>(
    mut message: &'a [u8],
    number: u64,
    mut visit: impl FnMut(&'a [u8]) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    while !message.is_empty() {
        match take_field(&mut message)? {
            (found, value) if found == number => visit(value.bytes()?)?,
            _ => {}
        }
    }
    Ok(())
}

/// Calls `visit` with each span, metric or log record of an export, still encoded.
pub(crate) fn items<'a>(
    export: &'a [u8],
    mut visit: impl FnMut(&'a [u8]) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let [resources, scopes, items] = PATH_TO_ITEMS;
    each(export, resources, |resource| {
        each(resource, scopes, |scope| each(scope, items, &mut visit))
    })
}

#[derive(prost::Message)]
struct Export {
    #[prost(message, repeated, tag = "1")]
    resources: Vec<Resource>,
}

#[derive(prost::Message)]
struct Resource {
    #[prost(message, repeated, tag = "2")]
    scopes: Vec<Scope>,
}

#[derive(prost::Message)]
struct Scope {
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Span>,
}

#[derive(prost::Message)]
struct Span {
    #[prost(bytes = "bytes", tag = "3")]
    trace_state: bytes::Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    name: bytes::Bytes,
    #[prost(int32, tag = "6")]
    kind: i32,
    #[prost(fixed64, tag = "7")]
    start: u64,
    #[prost(fixed64, tag = "8")]
    end: u64,
    #[prost(message, optional, tag = "15")]
    status: Option<Status>,
}

#[derive(prost::Message)]
struct Status {
    #[prost(int32, tag = "3")]
    code: i32,
}

pub(super) fn spans(
    export: &bytes::Bytes,
    mut visit: impl FnMut(RawSpan<'_>),
) -> Result<(), Malformed> {
    let export: Export =
        prost::Message::decode(export.clone()).map_err(|error| malformed(&error.to_string()))?;
    let scopes = export.resources.iter().flat_map(|resource| &resource.scopes);
    for span in scopes.flat_map(|scope| &scope.spans) {
        visit(RawSpan {
            name: &span.name,
            trace_state: &span.trace_state,
            kind: span.kind,
            start_unix_nanos: span.start,
            end_unix_nanos: span.end,
            failed: span.status.as_ref().is_some_and(|status| status.code == STATUS_ERROR),
        });
    }
    Ok(())
}
