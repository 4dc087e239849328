//! Writes serde's data model as CBOR.
//!
//! A struct is a map from its fields' numbers, in order. A variant is its number, or a pair of that
//! and its contents.
//!
//! It writes the bytes itself. Through minicbor's encoder, each number was a call that could not be inlined.

use serde::{Serialize, ser};

use crate::{Error, Result, SOME};

/// The first bytes of CBOR's items, with a number or length of 0, and of [`SOME`].
pub const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
pub const ARRAY: u8 = 0x80;
const FALSE: u8 = 0xf4;
const F32: u8 = 0xfa;
const F64: u8 = 0xfb;
const NULL: u8 = 0xf6;
const SOME_TAG: u8 = 0xc6;
pub const MAP: u8 = 0xa0;
/// The longest map whose length fits in its first byte.
const SHORT_MAP: usize = 23;

/// Each method answers whether the value that it wrote is zero.
pub struct Writer<'a>(pub &'a mut Vec<u8>, pub Filter<'a>);

/// See [`crate::encode_filtered`].
pub type Filter<'a> = Option<&'a dyn Fn(&'static str, &'static str) -> bool>;

/// Writes an item's kind, with its number or length in the fewest bytes.
#[inline(always)]
fn head(out: &mut Vec<u8>, kind: u8, number: u64) {
    if number < 24 { out.push(kind | number as u8) } else { long_head(out, kind, number) }
}

fn long_head(out: &mut Vec<u8>, kind: u8, number: u64) {
    let [.., a, b, c, d] = number.to_be_bytes();
    match number {
        0..0x100 => out.extend_from_slice(&[kind | 24, d]),
        0x100..0x1_0000 => out.extend_from_slice(&[kind | 25, c, d]),
        0x1_0000..0x1_0000_0000 => out.extend_from_slice(&[kind | 26, a, b, c, d]),
        _ => tagged(out, kind | 27, &number.to_be_bytes()),
    }
}

#[inline]
fn tagged(out: &mut Vec<u8>, first: u8, rest: &[u8]) {
    out.push(first);
    out.extend_from_slice(rest);
}

impl<'a> Writer<'a> {
    #[inline]
    fn string(self, kind: u8, bytes: &[u8]) -> Result<bool> {
        head(self.0, kind, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
        Ok(bytes.is_empty())
    }

    #[inline]
    fn note_variant(&self, kind: &'static str, name: &'static str) {
        self.1.inspect(|filter| _ = filter(kind, name));
    }

    #[inline]
    fn variant(self, kind: &'static str, number: u32, name: &'static str) -> Result<Self> {
        self.note_variant(kind, name);
        head(self.0, ARRAY, 2);
        head(self.0, UNSIGNED, number.into());
        Ok(self)
    }

    #[inline]
    fn items(self, length: usize, is_zero: bool) -> Result<Items<'a>> {
        head(self.0, ARRAY, length as u64);
        Ok(Items { out: self.0, filter: self.1, is_zero })
    }

    #[inline]
    fn fields(self, kind: &'static str, is_zero: bool) -> Fields<'a> {
        self.0.push(MAP);
        Fields {
            start: self.0.len() - 1,
            out: self.0,
            filter: self.1,
            kind,
            next: 0,
            written: 0,
            is_zero,
        }
    }
}

macro_rules! integers {
    ($($method:ident: $kind:ty,)*) => {$(
        #[inline]
        fn $method(self, value: $kind) -> Result<bool> {
            match value as i128 {
                number @ 0.. => head(self.0, UNSIGNED, number as u64),
                number => head(self.0, NEGATIVE, !number as u64),
            }
            Ok(value == <$kind>::default())
        }
    )*};
}

impl<'a> ser::Serializer for Writer<'a> {
    type Ok = bool;
    type Error = Error;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Fields<'a>;
    type SerializeStructVariant = Fields<'a>;

    integers! {
        serialize_u8: u8,
        serialize_u16: u16,
        serialize_u32: u32,
        serialize_u64: u64,
        serialize_i8: i8,
        serialize_i16: i16,
        serialize_i32: i32,
        serialize_i64: i64,
        serialize_char: char,
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Result<bool> {
        self.0.push(FALSE + u8::from(value));
        Ok(!value)
    }

    #[inline]
    fn serialize_str(self, value: &str) -> Result<bool> {
        self.string(TEXT, value.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, value: &[u8]) -> Result<bool> {
        self.string(BYTES, value)
    }

    #[inline]
    fn serialize_f32(self, value: f32) -> Result<bool> {
        tagged(self.0, F32, &value.to_be_bytes());
        Ok(value.to_bits() == 0)
    }

    #[inline]
    fn serialize_f64(self, value: f64) -> Result<bool> {
        tagged(self.0, F64, &value.to_be_bytes());
        Ok(value.to_bits() == 0)
    }

    #[inline]
    fn serialize_u128(self, value: u128) -> Result<bool> {
        self.serialize_bytes(&value.to_be_bytes()).map(|_| value == 0)
    }

    #[inline]
    fn serialize_none(self) -> Result<bool> {
        self.0.push(NULL);
        Ok(true)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<bool> {
        const _: () = assert!(SOME.as_u64() == SOME_TAG as u64 - 0xc0);
        let start = self.0.len();
        value.serialize(Writer(self.0, self.1))?;
        if matches!(self.0[start], NULL | SOME_TAG) {
            self.0.insert(start, SOME_TAG);
        }
        Ok(false)
    }

    #[inline]
    fn serialize_unit(self) -> Result<bool> {
        self.serialize_none()
    }

    #[inline]
    fn serialize_unit_struct(self, _: &str) -> Result<bool> {
        self.serialize_none()
    }

    #[inline]
    fn serialize_unit_variant(
        self,
        kind: &'static str,
        number: u32,
        name: &'static str,
    ) -> Result<bool> {
        self.note_variant(kind, name);
        self.serialize_u32(number)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<bool> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        kind: &'static str,
        number: u32,
        name: &'static str,
        value: &T,
    ) -> Result<bool> {
        Ok(value.serialize(self.variant(kind, number, name)?)? && number == 0)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Items<'a>> {
        let length = known(length)?;
        self.items(length, length == 0)
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Items<'a>> {
        self.items(length, true)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Items<'a>> {
        self.items(length, true)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        kind: &'static str,
        number: u32,
        name: &'static str,
        length: usize,
    ) -> Result<Items<'a>> {
        self.variant(kind, number, name)?.items(length, number == 0)
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Items<'a>> {
        let length = known(length)?;
        head(self.0, MAP, length as u64);
        Ok(Items { out: self.0, filter: self.1, is_zero: length == 0 })
    }

    #[inline]
    fn serialize_struct(self, kind: &'static str, _: usize) -> Result<Fields<'a>> {
        Ok(self.fields(kind, true))
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        kind: &'static str,
        number: u32,
        name: &'static str,
        _: usize,
    ) -> Result<Fields<'a>> {
        Ok(self.variant(kind, number, name)?.fields(name, number == 0))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

#[inline]
fn known(length: Option<usize>) -> Result<usize> {
    length.ok_or_else(|| Error::Malformed("a collection must know its length".into()))
}

pub struct Items<'a> {
    out: &'a mut Vec<u8>,
    filter: Filter<'a>,
    is_zero: bool,
}

macro_rules! items {
    ($($kind:ident: $($method:ident)+,)*) => {$(
        impl ser::$kind for Items<'_> {
            type Ok = bool;
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
                self.is_zero &= value.serialize(Writer(self.out, self.filter))?;
                Ok(())
            })+

            #[inline]
            fn end(self) -> Result<bool> {
                Ok(self.is_zero)
            }
        }
    )*};
}

items! {
    SerializeSeq: serialize_element,
    SerializeTuple: serialize_element,
    SerializeTupleStruct: serialize_field,
    SerializeTupleVariant: serialize_field,
    SerializeMap: serialize_key serialize_value,
}

pub struct Fields<'a> {
    out: &'a mut Vec<u8>,
    filter: Filter<'a>,
    kind: &'static str,
    /// Where the map's length goes, once it is known.
    start: usize,
    next: u32,
    written: usize,
    is_zero: bool,
}

impl Fields<'_> {
    #[inline]
    fn finish(self) -> Result<bool> {
        if self.written <= SHORT_MAP {
            self.out[self.start] += self.written as u8;
        } else {
            lengthen(self.out, self.start, self.written);
        }
        Ok(self.is_zero && self.written == 0)
    }
}

#[cold]
fn lengthen(out: &mut Vec<u8>, start: usize, fields: usize) {
    let mut longer = Vec::new();
    head(&mut longer, MAP, fields as u64);
    out.splice(start..=start, longer);
}

macro_rules! fields {
    ($($kind:ident)*) => {$(
        impl ser::$kind for Fields<'_> {
            type Ok = bool;
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<()> {
                let before = self.out.len();
                head(self.out, UNSIGNED, self.next.into());
                self.next += 1;
                let is_zero = value.serialize(Writer(self.out, self.filter))?;
                match is_zero || self.filter.is_some_and(|keeps| !keeps(self.kind, name)) {
                    true => self.out.truncate(before),
                    false => self.written += 1,
                }
                Ok(())
            }

            #[inline]
            fn skip_field(&mut self, _: &str) -> Result<()> {
                self.next += 1;
                Ok(())
            }

            #[inline]
            fn end(self) -> Result<bool> {
                self.finish()
            }
        }
    )*};
}

fields!(SerializeStruct SerializeStructVariant);
