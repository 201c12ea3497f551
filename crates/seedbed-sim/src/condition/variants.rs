//! The variants of enums that an event consists of, which say what sort of event it is.

use std::fmt::Error;

use serde::Serialize;
use serde::ser::{self, Serializer};

/// The event's own variant, and those in its fields. What options and collections hold is only data, and is left out.
pub(crate) fn variants_of(event: &(impl Serialize + ?Sized)) -> Vec<&'static str> {
    event.serialize(Variants(Vec::new())).unwrap_or_default()
}

struct Variants(Vec<&'static str>);

type Found = Result<Vec<&'static str>, Error>;

macro_rules! without_variants {
    ($($method:ident($($type:ty)?))*) => {$(
        fn $method(self $(, _: $type)?) -> Found {
            Ok(self.0)
        }
    )*};
}

impl Serializer for Variants {
    type Ok = Vec<&'static str>;
    type Error = Error;
    type SerializeSeq = ser::Impossible<Self::Ok, Error>;
    type SerializeMap = ser::Impossible<Self::Ok, Error>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    without_variants! {
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_f32(f32) serialize_f64(f64) serialize_bool(bool) serialize_char(char) serialize_str(&str)
        serialize_bytes(&[u8]) serialize_none() serialize_unit() serialize_unit_struct(&'static str)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, _: &T) -> Found {
        Ok(self.0)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self::SerializeSeq, Error> {
        Err(Error)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self::SerializeMap, Error> {
        Err(Error)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, inner: &T) -> Found {
        Ok(variants_of(inner))
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_unit_variant(self, _: &'static str, _: u32, variant: &'static str) -> Found {
        Ok(vec![variant])
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        _: u32,
        variant: &'static str,
        inner: &T,
    ) -> Found {
        Ok([vec![variant], variants_of(inner)].concat())
    }

    fn serialize_tuple_variant(
        self,
        _: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        Ok(Self(vec![variant]))
    }

    fn serialize_struct_variant(
        self,
        _: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        Ok(Self(vec![variant]))
    }
}

macro_rules! with_fields {
    ($($compound:ident::$method:ident($($name:ty)?))*) => {$(
        impl ser::$compound for Variants {
            type Ok = Vec<&'static str>;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? field: &T) -> Result<(), Error> {
                self.0.extend(variants_of(field));
                Ok(())
            }

            fn end(self) -> Found {
                Ok(self.0)
            }
        }
    )*};
}

with_fields! {
    SerializeTuple::serialize_element() SerializeTupleStruct::serialize_field() SerializeTupleVariant::serialize_field()
    SerializeStruct::serialize_field(&'static str) SerializeStructVariant::serialize_field(&'static str)
}

#[test]
fn nested_variants_count_and_data_does_not() {
    #[derive(Serialize)]
    enum Event {
        Failed { peers: Vec<Result<u8, u8>>, at: std::net::IpAddr, why: Result<(), String> },
    }
    let event = Event::Failed { peers: vec![Ok(1)], at: [1, 2, 3, 4].into(), why: Err("late".into()) };
    assert_eq!(variants_of(&event), ["Failed", "Err"]);
}
