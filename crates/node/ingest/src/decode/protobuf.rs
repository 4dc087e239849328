//! OTLP's binary encoding, scanned in place.
//!
//! A generated decoder builds every span before any can be looked at, and a span can be two bytes
//! long, so one legal export could make it allocate a gigabyte.

use super::{Malformed, RawSpan, STATUS_ERROR, attributes::Key};

/// The field numbers that lead from an export through resources and scopes to its items. They are
/// the same for spans, metrics and log records.
pub(crate) const PATH_TO_ITEMS: [u64; 3] = [1, 2, 2];

/// Field numbers in OTLP's `Span` and `Status`.
pub(crate) mod number {
    pub const TRACE_ID: u64 = 1;
    pub const SPAN_ID: u64 = 2;
    pub const TRACE_STATE: u64 = 3;
    pub const PARENT_SPAN_ID: u64 = 4;
    pub const NAME: u64 = 5;
    pub const KIND: u64 = 6;
    pub const START_TIME: u64 = 7;
    pub const END_TIME: u64 = 8;
    pub const ATTRIBUTES: u64 = 9;
    pub const STATUS: u64 = 15;
    pub const FLAGS: u64 = 16;
    pub const STATUS_CODE: u64 = 3;
    /// In `KeyValue` and `AnyValue`.
    pub const KEY: u64 = 1;
    pub const VALUE: u64 = 2;
    pub const STRING: u64 = 1;
    pub const INTEGER: u64 = 3;
}

/// What follows a field's key.
#[derive(Clone, Copy)]
pub(crate) enum Value<'a> {
    Varint(u64),
    Fixed64(u64),
    Bytes(&'a [u8]),
    Fixed32(u32),
}

impl<'a> Value<'a> {
    pub fn bytes(self) -> Result<&'a [u8], Malformed> {
        if let Value::Bytes(bytes) = self { Ok(bytes) } else { Err(wrong_type()) }
    }

    fn enumeration(self) -> Result<i32, Malformed> {
        if let Value::Varint(value) = self { Ok(value as i32) } else { Err(wrong_type()) }
    }

    fn fixed64(self) -> Result<u64, Malformed> {
        if let Value::Fixed64(value) = self { Ok(value) } else { Err(wrong_type()) }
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

#[inline(always)]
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
// Left to itself the compiler makes this a call, which more than doubles the cost of a scan.
#[inline(always)]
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
        5 => {
            let bytes = take_bytes(input, 4)?.try_into().expect("4 bytes were taken");
            Value::Fixed32(u32::from_le_bytes(bytes))
        }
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

pub(super) fn spans(export: &[u8], mut visit: impl FnMut(RawSpan<'_>)) -> Result<(), Malformed> {
    items(export, |message| span(message).map(&mut visit))
}

/// Fields may come in any order, and the last of a repeated one wins.
fn span(mut message: &[u8]) -> Result<RawSpan<'_>, Malformed> {
    let mut span = RawSpan::default();
    while !message.is_empty() {
        let (field, value) = take_field(&mut message)?;
        match field {
            number::TRACE_STATE => span.trace_state = value.bytes()?,
            number::TRACE_ID => span.trace = id(value.bytes()?),
            number::SPAN_ID => span.id = id(value.bytes()?),
            number::PARENT_SPAN_ID => span.parent = id(value.bytes()?),
            number::FLAGS => span.flags = if let Value::Fixed32(flags) = value { flags } else { 0 },
            number::ATTRIBUTES => _ = attribute(value.bytes()?, &mut span),
            number::NAME => span.names.name = value.bytes()?,
            number::KIND => span.kind = value.enumeration()?,
            number::START_TIME => span.start_unix_nanos = value.fixed64()?,
            number::END_TIME => span.end_unix_nanos = value.fixed64()?,
            number::STATUS => {
                let mut status = value.bytes()?;
                while !status.is_empty() {
                    if let (number::STATUS_CODE, code) = take_field(&mut status)? {
                        span.failed = code.enumeration()? == STATUS_ERROR;
                    }
                }
            }
            _ => {}
        }
    }
    Ok(span)
}

/// The last 8 bytes of an identifier, or 0.
fn id(bytes: &[u8]) -> u64 {
    bytes.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// Reads an attribute, if it is one that matters and its key comes first, as every SDK writes it.
#[inline(always)]
fn attribute<'a>(mut pair: &'a [u8], span: &mut RawSpan<'a>) -> Option<()> {
    let (number::KEY, Value::Bytes(name)) = take_field(&mut pair).ok()? else { return None };
    let key = Key::of(name)?;
    let (number::VALUE, Value::Bytes(mut value)) = take_field(&mut pair).ok()? else { return None };
    match take_field(&mut value).ok()? {
        (number::STRING, Value::Bytes(text)) => key.set_text(span, text),
        (number::INTEGER, Value::Varint(number)) => key.set_number(span, number),
        _ => {}
    }
    Some(())
}
