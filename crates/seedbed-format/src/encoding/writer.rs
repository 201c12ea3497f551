//! Writes serde's types as MessagePack, with the very bytes of `rmp_serde::to_vec_named`.
//!
//! The functions that write are not generic and are never inlined, so a type costs a list of calls.

use rmp::encode::{self, ByteBuf};
use serde::ser::{self, Serialize};

use super::Malformed;

type Result<T = ()> = std::result::Result<T, Malformed>;

#[derive(Default)]
pub(super) struct Writer(pub ByteBuf);

/// Whether items make a list or a map.
#[derive(Clone, Copy)]
enum Shape {
    List,
    Map,
}

impl Writer {
    fn header(&mut self, shape: Shape, length: usize) -> Result {
        let length = u32::try_from(length).map_err(Malformed::new)?;
        match shape {
            Shape::List => encode::write_array_len(&mut self.0, length),
            Shape::Map => encode::write_map_len(&mut self.0, length),
        }
        .map(drop)
        .map_err(Malformed::new)
    }

    #[inline(never)]
    fn begin(&mut self, shape: Shape, length: Option<usize>) -> Result<Items<'_>> {
        length.map(|length| self.header(shape, length)).transpose()?;
        let missing_header = length.is_none().then_some((shape, self.0.as_slice().len()));
        Ok(Items { writer: self, count: 0, missing_header })
    }

    /// Begins a variant that has content.
    #[inline(never)]
    fn variant(&mut self, name: &str) -> Result<&mut Self> {
        self.header(Shape::Map, 1)?;
        ser::Serializer::serialize_str(&mut *self, name)?;
        Ok(self)
    }
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $write:ident),* $(,)?) => {$(
        #[inline(never)]
        fn $method(self, value: $type) -> Result {
            encode::$write(&mut self.0, value.into()).map(drop).map_err(Malformed::new)
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Malformed;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Items<'a>;
    type SerializeStructVariant = Items<'a>;

    fn is_human_readable(&self) -> bool {
        false
    }

    scalars! {
        serialize_bool(bool) => write_bool,
        serialize_u8(u8) => write_uint,
        serialize_u16(u16) => write_uint,
        serialize_u32(u32) => write_uint,
        serialize_u64(u64) => write_uint,
        serialize_i8(i8) => write_sint,
        serialize_i16(i16) => write_sint,
        serialize_i32(i32) => write_sint,
        serialize_i64(i64) => write_sint,
        serialize_f32(f32) => write_f32,
        serialize_f64(f64) => write_f64,
        serialize_str(&str) => write_str,
        serialize_bytes(&[u8]) => write_bin,
    }

    fn serialize_i128(self, value: i128) -> Result {
        self.serialize_bytes(&value.to_be_bytes())
    }

    fn serialize_u128(self, value: u128) -> Result {
        self.serialize_bytes(&value.to_be_bytes())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    #[inline(never)]
    fn serialize_unit(self) -> Result {
        encode::write_nil(&mut self.0).map_err(Malformed::new)
    }

    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_unit_struct(self, _: &'static str) -> Result {
        self.header(Shape::List, 0)
    }

    fn serialize_unit_variant(self, _: &'static str, _: u32, name: &'static str) -> Result {
        self.serialize_str(name)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        value: &T,
    ) -> Result {
        value.serialize(self.variant(name)?)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Items<'a>> {
        self.begin(Shape::List, length)
    }

    fn serialize_tuple(self, length: usize) -> Result<Items<'a>> {
        self.begin(Shape::List, Some(length))
    }

    fn serialize_tuple_struct(self, _: &'static str, length: usize) -> Result<Items<'a>> {
        self.begin(Shape::List, Some(length))
    }

    fn serialize_tuple_variant(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        length: usize,
    ) -> Result<Items<'a>> {
        self.variant(name)?.begin(Shape::List, Some(length))
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Items<'a>> {
        self.begin(Shape::Map, length)
    }

    fn serialize_struct(self, _: &'static str, length: usize) -> Result<Items<'a>> {
        self.begin(Shape::Map, Some(length))
    }

    fn serialize_struct_variant(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        length: usize,
    ) -> Result<Items<'a>> {
        self.variant(name)?.begin(Shape::Map, Some(length))
    }
}

/// A list or a map that is being written.
pub(super) struct Items<'a> {
    writer: &'a mut Writer,
    count: usize,
    /// Where its header belongs, if its length was not known in advance.
    missing_header: Option<(Shape, usize)>,
}

impl Items<'_> {
    fn next(&mut self) -> &mut Writer {
        self.count += 1;
        self.writer
    }

    #[inline(never)]
    fn finish(self) -> Result {
        let Some((shape, at)) = self.missing_header else { return Ok(()) };
        let end = self.writer.0.as_slice().len();
        self.writer.header(shape, self.count)?;
        self.writer.0.as_mut_vec()[at..].rotate_left(end - at);
        Ok(())
    }
}

macro_rules! items {
    ($($trait:ident::$method:ident($($name:ident)?)),* $(,)?) => {$(
        impl ser::$trait for Items<'_> {
            type Ok = ();
            type Error = Malformed;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Result {
                $(ser::Serializer::serialize_str(&mut *self.writer, $name)?;)?
                value.serialize(self.next())
            }

            fn end(self) -> Result {
                self.finish()
            }
        }
    )*};
}

items! {
    SerializeSeq::serialize_element(),
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name),
    SerializeStructVariant::serialize_field(name),
}

impl ser::SerializeMap for Items<'_> {
    type Ok = ();
    type Error = Malformed;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        key.serialize(&mut *self.writer)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(self.next())
    }

    fn end(self) -> Result {
        self.finish()
    }
}
