//! The items are standard CBOR, in their shortest form.

use proptest::prelude::*;

proptest! {
    #[test]
    fn scalars_have_the_bytes_that_minicbor_gives_them(
        (number, signed, shift) in (any::<u64>(), any::<i64>(), 0..64u32),
        rest in any::<(u8, u16, i32, bool, char, String, f32, f64)>(),
    ) {
        let value = (number >> shift, signed >> shift, rest);
        let bytes = tailbound_codec::encode(&value);
        prop_assert_eq!(&bytes, &minicbor::to_vec(&value).unwrap());
        prop_assert_eq!(value, tailbound_codec::decode(&bytes).unwrap());
        let narrowed = tailbound_codec::decode::<u16>(&tailbound_codec::encode(&(number >> shift)));
        prop_assert_eq!(narrowed.ok(), u16::try_from(number >> shift).ok());
    }
}
