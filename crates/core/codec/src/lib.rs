//! The encoding of everything that Tailbound stores, or sends between its nodes.
//!
//! It is CBOR (RFC 8949) with the rules of Protocol Buffers, for any type that derives serde's traits.
//! Each field and variant goes by its number, which is its place in its type's declaration. A field
//! that holds its type's *zero* is left out, and a field that is missing is read as zero. Zero is 0,
//! `false`, `None`, an empty text or collection, and a struct, tuple or first variant that holds
//! only zeros. `Default` and `#[serde(default)]` play no part.
//!
//! - **A new field** goes last, and its zero must mean "as before". Older data then has the zero.
//!   An older peer sees no difference until the field is set, and then skips it.
//! - **A new variant** goes last. An older peer cannot decode a value that holds it.
//! - **A released field** keeps its place and its type. Names are not stored, and can change.
//!
//! A `Vec<u8>` is half the size with `#[serde(with = "tailbound_codec::bytes")]`.

mod de;
mod ser;
mod zero;

use std::fmt::Display;

use serde::{Deserialize, Serialize};
pub use serde_bytes as bytes;

/// Goes before the contents of a `Some` that would otherwise read as `None`.
const SOME: minicbor::data::Tag = minicbor::data::Tag::new(6);

const ENCODABLE: &str = "every stored and wire type can be encoded";

/// Why a value cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It has a field or variant that this release does not know.
    #[error("{kind} has a part numbered {number}, which is from a later release")]
    Unknown {
        /// The name of the struct or enum.
        kind: &'static str,
        /// The number of the field or variant.
        number: u32,
    },
    /// It is not a value of its type.
    #[error("{0}")]
    Malformed(String),
}

impl From<minicbor::decode::Error> for Error {
    fn from(error: minicbor::decode::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<minicbor::encode::Error<std::convert::Infallible>> for Error {
    fn from(error: minicbor::encode::Error<std::convert::Infallible>) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

impl serde::de::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self::Malformed(message.to_string())
    }
}

impl serde::ser::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self::Malformed(message.to_string())
    }
}

/// The result of decoding.
pub type Result<T> = std::result::Result<T, Error>;

/// Encodes `value`.
pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    append(value, Vec::new())
}

/// Encodes `value` after what `bytes` holds.
///
/// # Panics
///
/// If its `Serialize` fails, as that of a `Path` does if it is not UTF-8. See [`try_append`].
pub fn append(value: &(impl Serialize + ?Sized), mut bytes: Vec<u8>) -> Vec<u8> {
    try_append(value, &mut bytes).expect(ENCODABLE);
    bytes
}

/// As [`append`], for a value whose `Serialize` may fail. Part of it may then have been written.
pub fn try_append(value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) -> Result<()> {
    value.serialize(ser::Writer(bytes, None)).map(drop)
}

/// Encodes `value`, and calls `keeps` with the names of the type and of each variant and non-zero field
/// in it. A field for which that answers `false` is left out.
pub fn encode_filtered(
    value: &(impl Serialize + ?Sized),
    keeps: &dyn Fn(&'static str, &'static str) -> bool,
) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.serialize(ser::Writer(&mut bytes, Some(keeps))).expect(ENCODABLE);
    bytes
}

/// Decodes the value at the start of `bytes`, and skips any field that this release does not know.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    take(bytes).map(|(value, _)| value)
}

/// As [`decode`], and also returns what follows the value.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    let mut reader = de::Reader { input: minicbor::Decoder::new(bytes), skips_unknown: true };
    let value = T::deserialize(&mut reader)?;
    Ok((value, &bytes[reader.input.position()..]))
}

/// As [`decode`], but an unknown field is an error. A replica that skipped part of a log entry or a
/// snapshot would no longer agree with the others.
pub fn decode_whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    T::deserialize(&mut de::Reader { input: minicbor::Decoder::new(bytes), skips_unknown: false })
}

/// The number of a variant of any enum. Decoding it reads no further, so it must come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VariantNumber(pub u32);

impl<'de> Deserialize<'de> for VariantNumber {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> std::result::Result<Self, D::Error> {
        from.deserialize_enum("", &[], de::NumberOnly).map(Self)
    }
}

/// Leads a value that is stored where releases 0.1 to 0.3 stored one with no mark of its format. It is
/// an overlong varint, which none of theirs begins with.
pub const MARK: &[u8] = &[0x84, 0];
