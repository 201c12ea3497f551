//! Telling whether a published value is read as the type that was published.
//!
//! Postcard's bytes do not describe themselves, so 17 as a `usize` reads as -9 in an `i32`. Comparing
//! the names of types would be wrong both ways: `&str` rightly reads as `String`, and two versions of
//! a crate can give one name to different types. So we compare *shapes*: what kinds of data a value
//! hands to serde, and under which fields and variants.

use serde::ser::{self, Serializer};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::message::Message;

/// The type of one published value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueType<'a> {
    /// The type's name in Rust. It serves only for messages.
    pub name: &'a str,
    /// A digest of the value's shape. The value has the same shape in every type that rightly reads it.
    pub shape: Option<u64>,
}

impl ValueType<'static> {
    /// Stands for the type of a value that was published as plain bytes. Any type that fits them reads it.
    pub const UNKNOWN: Self = Self { name: "bytes", shape: None };

    /// The type of this value.
    ///
    /// # Panics
    /// If the value's `Serialize` implementation fails.
    pub fn of<T: Serialize + ?Sized>(value: &T) -> Self {
        let shape = value.serialize(Place::default()).expect("a published value must be serializable");
        Self { name: std::any::type_name::<T>(), shape: Some(shape) }
    }
}

impl ValueType<'_> {
    /// Decodes a value that was published with this type, unless `T` would misread it.
    pub fn read<T: Message>(self, bytes: &[u8]) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes::<T>(bytes).ok()?;
        (rest.is_empty() && (self.shape.is_none() || self.shape == ValueType::of(&value).shape))
            .then_some(value)
    }
}

type Shape = Result<u64, std::fmt::Error>;

/// A place within a value, and the serializer that gives the shape of what is there.
///
/// A shape is the sum of the digests of its parts. A sum ignores the order of a collection's items,
/// so a `Vec` reads as a set.
#[derive(Clone, Copy, Default)]
struct Place {
    /// A digest of the steps that lead here from the whole value.
    path: u64,
    /// The sum of the parts so far.
    shape: u64,
    /// How many parts of a tuple there have been so far.
    parts: u64,
}

impl Place {
    /// The place that is one step further in. The step is itself part of the shape.
    fn enter(self, step: impl AsRef<[u8]>) -> Self {
        let path = XxHash3_64::oneshot_with_seed(self.path, step.as_ref());
        Self { path, shape: path, parts: 0 }
    }

    fn add<T: Serialize + ?Sized>(
        &mut self,
        step: impl AsRef<[u8]>,
        part: &T,
    ) -> Result<(), std::fmt::Error> {
        self.shape = self.shape.wrapping_add(part.serialize(self.enter(step))?);
        Ok(())
    }

    fn add_numbered<T: Serialize + ?Sized>(&mut self, part: &T) -> Result<(), std::fmt::Error> {
        self.parts += 1;
        self.add(self.parts.to_le_bytes(), part)
    }

    /// Postcard reads fields by their position, so a field's name counts only together with that.
    fn add_named<T: Serialize + ?Sized>(&mut self, field: &str, part: &T) -> Result<(), std::fmt::Error> {
        self.path = self.enter(field).path;
        self.add("field", part)
    }
}

macro_rules! primitives {
    ($($method:ident($type:ty)),*) => {$(
        fn $method(self, _: $type) -> Shape {
            Ok(self.enter(stringify!($type)).shape)
        }
    )*};
}

/// The names of structs and enums are left out, so that a test can read a private type through a copy of it.
impl Serializer for Place {
    type Ok = u64;
    type Error = std::fmt::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    primitives!(
        serialize_u8(u8),
        serialize_u16(u16),
        serialize_u32(u32),
        serialize_u64(u64),
        serialize_u128(u128)
    );
    primitives!(
        serialize_i8(i8),
        serialize_i16(i16),
        serialize_i32(i32),
        serialize_i64(i64),
        serialize_i128(i128)
    );
    primitives!(
        serialize_f32(f32),
        serialize_f64(f64),
        serialize_bool(bool),
        serialize_char(char),
        serialize_str(&str)
    );

    /// Postcard is not human-readable, and types such as addresses take another shape for that.
    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Shape {
        self.collect_seq(bytes)
    }

    fn serialize_none(self) -> Shape {
        Ok(self.enter("None").shape)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Shape {
        value.serialize(self.enter("Some"))
    }

    fn serialize_unit(self) -> Shape {
        Ok(self.enter("()").shape)
    }

    fn serialize_unit_struct(self, _: &str) -> Shape {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Shape {
        Ok(self.enter(variant).shape)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Shape {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Shape {
        value.serialize(self.enter(variant))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Self::Error> {
        Ok(self.enter("sequence"))
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Self::Error> {
        Ok(self.enter("tuple"))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Self, Self::Error> {
        self.serialize_tuple(length)
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, _: usize) -> Result<Self, Self::Error> {
        Ok(self.enter(variant))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self, Self::Error> {
        Ok(self.enter("map"))
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Self, Self::Error> {
        Ok(self.enter("struct"))
    }

    fn serialize_struct_variant(self, _: &str, _: u32, variant: &str, _: usize) -> Result<Self, Self::Error> {
        Ok(self.enter(variant))
    }
}

/// Implements one of serde's traits for a compound value, given how each of its methods adds a part.
macro_rules! compound {
    ($trait:ident: $($method:ident($place:ident, $part:ident $(named $field:ident)?) => $add:expr),*) => {
        impl ser::$trait for Place {
            type Ok = u64;
            type Error = std::fmt::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($field: &str,)? $part: &T) -> Result<(), Self::Error> {
                let $place = self;
                $add
            })*

            fn end(self) -> Shape {
                Ok(self.shape)
            }
        }
    };
}

compound!(SerializeSeq: serialize_element(place, item) => place.add("item", item));
compound!(SerializeTuple: serialize_element(place, part) => place.add_numbered(part));
compound!(SerializeTupleStruct: serialize_field(place, part) => place.add_numbered(part));
compound!(SerializeTupleVariant: serialize_field(place, part) => place.add_numbered(part));
compound!(SerializeStruct: serialize_field(place, part named field) => place.add_named(field, part));
compound!(SerializeStructVariant: serialize_field(place, part named field) => place.add_named(field, part));
compound!(SerializeMap:
    serialize_key(place, key) => place.add("key", key),
    serialize_value(place, value) => place.add("value", value)
);

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeMap, BTreeSet};

    fn shape<T: Serialize + ?Sized>(value: &T) -> u64 {
        ValueType::of(value).shape.unwrap()
    }

    #[derive(Serialize)]
    struct Range {
        low: u8,
        high: u8,
    }

    #[test]
    fn types_that_rightly_read_each_other_have_one_shape() {
        #[derive(Serialize)]
        struct CopyOfRange {
            low: u8,
            high: u8,
        }
        #[derive(Serialize)]
        struct Height(u64);

        assert_eq!(shape("text"), shape(&String::from("text")));
        assert_eq!(shape(&[1_u8, 2][..]), shape(&vec![1_u8, 2]));
        assert_eq!(shape(serde_bytes::Bytes::new(&[1, 2])), shape(&vec![1_u8, 2]));
        assert_eq!(shape(&vec![Some(1), None]), shape(&BTreeSet::from([None, Some(1)])));
        assert_eq!(shape(&17_usize), shape(&Height(17)));
        assert_eq!(shape(&Range { low: 1, high: 2 }), shape(&CopyOfRange { low: 1, high: 2 }));
    }

    #[test]
    fn types_that_only_share_their_bytes_have_different_shapes() {
        #[derive(Serialize)]
        struct Swapped {
            high: u8,
            low: u8,
        }
        #[derive(Serialize)]
        enum Role {
            Leader,
            Follower,
        }

        let shapes = [
            shape(&1_u8),
            shape(&1_u32),
            shape(&1_u64),
            shape(&1_i64),
            shape(&true),
            shape(&Some(1_u8)),
            shape(&Role::Leader),
            shape(&Role::Follower),
            shape("a"),
            shape(&vec![b'a']),
            shape(&vec![1_i8]),
            shape(&(1_u8, 1_i8)),
            shape(&(1_i8, 1_u8)),
            shape(&BTreeMap::from([(1_u8, 1_i8)])),
            shape(&BTreeMap::from([(1_i8, 1_u8)])),
            shape(&Range { low: 1, high: 2 }),
            shape(&Swapped { high: 1, low: 2 }),
        ];
        assert_eq!(BTreeSet::from(shapes).len(), shapes.len());
    }
}
