//! The value of a field that was left out.

use std::iter::empty;

use serde::de::{
    self, DeserializeSeed, IntoDeserializer, Visitor,
    value::{MapDeserializer, SeqDeserializer},
};

use crate::{Error, Result};

pub struct Zero;

macro_rules! zeros {
    ($($($method:ident)+ => $visit:ident($($zero:expr)?),)*) => {$(
        zeros!(@each $($method)+ => $visit, ($($zero)?));
    )*};
    (@each $($method:ident)+ => $visit:ident, $arguments:tt) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit $arguments
        }
    )+};
}

impl<'de> de::Deserializer<'de> for Zero {
    type Error = Error;

    zeros! {
        deserialize_any => visit_u64(0),
        deserialize_bool => visit_bool(false),
        deserialize_char => visit_char('\0'),
        deserialize_str deserialize_string => visit_borrowed_str(""),
        deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(&[]),
        deserialize_option => visit_none(),
        deserialize_unit => visit_unit(),
        deserialize_seq => visit_seq(SeqDeserializer::new(empty::<()>())),
        deserialize_map => visit_map(MapDeserializer::new(empty::<((), ())>())),
    }

    serde::forward_to_deserialize_any!(u8 u16 u32 u64 u128 i8 i16 i32 i64 f32 f64 identifier ignored_any);

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// As many zeros as a struct or tuple asks for.
impl<'de> de::SeqAccess<'de> for Zero {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        seed.deserialize(Zero).map(Some)
    }
}

impl<'de> de::EnumAccess<'de> for Zero {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        seed.deserialize(0u32.into_deserializer()).map(|first| (first, self))
    }
}

impl<'de> de::VariantAccess<'de> for Zero {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }
}
