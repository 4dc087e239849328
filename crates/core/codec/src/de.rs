//! Reads what `ser` wrote.

use minicbor::{Decoder, data::Type};
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use crate::{
    Error, Result, SOME,
    ser::{ARRAY, MAP, UNSIGNED},
    zero::Zero,
};

pub struct Reader<'de> {
    pub input: Decoder<'de>,
    pub skips_unknown: bool,
}

#[cold]
fn malformed<T>(problem: &str) -> Result<T> {
    Err(Error::Malformed(problem.into()))
}

impl<'de> Reader<'de> {
    /// Each item takes a byte at least, so no more is ever allocated than the input can fill.
    #[inline]
    fn bounded(&self, length: Option<u64>) -> Result<usize> {
        let left = self.input.input().len() - self.input.position();
        match length {
            Some(length) if length <= left as u64 => Ok(length as usize),
            _ => malformed("a collection is missing or cut short"),
        }
    }

    /// The number or length of the next item, if that is of this `kind`. Nearly every item begins so,
    /// and minicbor's readers cannot be inlined.
    #[inline]
    fn head(&mut self, kind: u8) -> Option<u64> {
        let at = self.input.position();
        let (first, rest) = self.input.input().get(at..)?.split_first()?;
        let (number, length) = match first.wrapping_sub(kind) {
            small @ 0..24 => (small.into(), 0),
            24 => ((*rest.first()?).into(), 1),
            25 => (u16::from_be_bytes(*rest.first_chunk()?).into(), 2),
            26 => (u32::from_be_bytes(*rest.first_chunk()?).into(), 4),
            27 => (u64::from_be_bytes(*rest.first_chunk()?), 8),
            _ => return None,
        };
        self.input.set_position(at + 1 + length);
        Some(number)
    }

    #[inline]
    fn number(&mut self) -> Result<u32> {
        let at = self.input.position();
        let Some(&small @ 0..24) = self.input.input().get(at) else { return self.long_number() };
        self.input.set_position(at + 1);
        Ok(small.into())
    }

    #[cold]
    fn long_number(&mut self) -> Result<u32> {
        match self.head(UNSIGNED).map(u32::try_from) {
            Some(Ok(number)) => Ok(number),
            _ => malformed("a field or variant lacks its number"),
        }
    }

    #[inline]
    fn array(&mut self) -> Result<usize> {
        let length = self.head(ARRAY);
        self.bounded(length)
    }

    #[inline]
    fn map(&mut self) -> Result<usize> {
        let length = self.head(MAP);
        self.bounded(length)
    }

    fn fields<V: Visitor<'de>>(&mut self, kind: &'static str, visitor: V) -> Result<V::Value> {
        let mut fields = Fields { left: self.map()?, reader: self, wanted: 0, found: None };
        fields.advance()?;
        let value = visitor.visit_seq(&mut fields)?;
        fields.finish(kind).map(|()| value)
    }
}

/// The visitor checks that the number fits its type.
macro_rules! unsigned {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.head(UNSIGNED) {
                Some(number) => visitor.visit_u64(number),
                None => malformed("a number is missing or cut short"),
            }
        }
    )*};
}

macro_rules! scalars {
    ($($method:ident: $read:ident => $visit:ident,)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.input.$read()?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    unsigned!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);

    scalars! {
        deserialize_bool: bool => visit_bool,
        deserialize_i8: i8 => visit_i8,
        deserialize_i16: i16 => visit_i16,
        deserialize_i32: i32 => visit_i32,
        deserialize_i64: i64 => visit_i64,
        deserialize_f32: f32 => visit_f32,
        deserialize_f64: f64 => visit_f64,
        deserialize_char: char => visit_char,
        deserialize_str: str => visit_borrowed_str,
        deserialize_string: str => visit_borrowed_str,
        deserialize_bytes: bytes => visit_borrowed_bytes,
        deserialize_byte_buf: bytes => visit_borrowed_bytes,
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        malformed("the type does not say what it expects")
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.input.bytes()?.try_into() {
            Ok(bytes) => visitor.visit_u128(u128::from_be_bytes(bytes)),
            Err(_) => malformed("a u128 takes 16 bytes"),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.input.datatype()? {
            Type::Null => self.input.null().map(|()| visitor.visit_none())?,
            Type::Tag if self.input.tag()? != SOME => malformed("it has an unknown tag"),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.input.null()?;
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = Items { left: self.array()?, reader: self };
        let value = visitor.visit_seq(&mut items)?;
        if items.left == 0 { Ok(value) } else { malformed("a tuple is too long") }
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(Items { left: self.map()?, reader: self })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        kind: &'static str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.fields(kind, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        kind: &'static str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let has_contents = self.input.datatype()? == Type::Array;
        if has_contents && self.array()? != 2 {
            return malformed("a variant is not a pair");
        }
        visitor.visit_enum(Variant { number: self.number()?, has_contents, kind, reader: self })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

/// Gives a struct as many fields as it asks for, with zeros in the gaps.
struct Fields<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
    wanted: u32,
    /// The number of the field whose value comes next.
    found: Option<u32>,
}

impl Fields<'_, '_> {
    #[inline]
    fn advance(&mut self) -> Result<()> {
        self.found = if self.left > 0 { Some(self.reader.number()?) } else { None };
        self.left = self.left.saturating_sub(1);
        Ok(())
    }

    #[inline]
    fn finish(mut self, kind: &'static str) -> Result<()> {
        while let Some(number) = self.found {
            if number < self.wanted {
                return malformed("fields are out of order");
            }
            if !self.reader.skips_unknown {
                return Err(Error::Unknown { kind, number });
            }
            self.reader.input.skip()?;
            self.advance()?;
        }
        Ok(())
    }
}

impl<'de> de::SeqAccess<'de> for Fields<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.wanted += 1;
        if self.found != Some(self.wanted - 1) {
            return seed.deserialize(Zero).map(Some);
        }
        let value = seed.deserialize(&mut *self.reader)?;
        self.advance().map(|()| Some(value))
    }
}

struct Variant<'a, 'de> {
    reader: &'a mut Reader<'de>,
    kind: &'static str,
    number: u32,
    has_contents: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    #[inline]
    fn contents(self) -> Result<&'a mut Reader<'de>> {
        if self.has_contents { Ok(self.reader) } else { malformed("a variant lacks its contents") }
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        let Self { kind, number, .. } = self;
        let variant = seed.deserialize(number.into_deserializer());
        Ok((variant.map_err(|_: Error| Error::Unknown { kind, number })?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    /// With `#[serde(other)]`, it stands for any variant that is unknown.
    #[inline]
    fn unit_variant(self) -> Result<()> {
        match (self.has_contents, self.reader.skips_unknown) {
            (false, _) => Ok(()),
            (true, true) => Ok(self.reader.input.skip()?),
            (true, false) => Err(Error::Unknown { kind: self.kind, number: self.number }),
        }
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.contents()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_seq(self.contents()?, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        let kind = self.kind;
        self.contents()?.fields(kind, visitor)
    }
}

/// Visits an enum, and leaves the variant's contents unread.
pub struct NumberOnly;

impl<'de> Visitor<'de> for NumberOnly {
    type Value = u32;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a variant")
    }

    fn visit_enum<A: de::EnumAccess<'de>>(self, data: A) -> std::result::Result<u32, A::Error> {
        data.variant().map(|(number, _)| number)
    }
}
