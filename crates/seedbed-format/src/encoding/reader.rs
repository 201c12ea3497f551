//! Reads MessagePack into serde's types.
//!
//! A general reader offers every kind of value to every visitor, so each struct and each list of field names is compiled
//! for maps, lists, bytes and ten kinds of number. This one offers a visitor only the kind that [`writer`](super::writer)
//! writes for it, and parses in functions that are not generic. See `journal/compile-cost.md`.

use rmp::Marker;
use serde::de::{self, DeserializeSeed, Error, Unexpected, Visitor};

use super::Malformed;

type Result<T> = std::result::Result<T, Malformed>;

/// How deep lists, maps and variants may nest, so that no input overflows the stack.
const DEPTH_MAX: u16 = 256;

pub(super) struct Reader<'de> {
    pub unread: &'de [u8],
    depth: u16,
    /// How many of the next bytes are those of a byte string that is being read as a list of numbers.
    bare_bytes: usize,
}

/// A whole value, or the start of a list or a map with its length.
#[derive(Clone, Copy)]
enum Token<'de> {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    Float(f64),
    Text(&'de [u8]),
    Bytes(&'de [u8]),
    List(usize),
    Map(usize),
}

impl Token<'_> {
    #[cold]
    fn is_not(self, expected: &str) -> Malformed {
        let found = match self {
            Self::Nil => Unexpected::Unit,
            Self::Bool(value) => Unexpected::Bool(value),
            Self::Unsigned(value) => Unexpected::Unsigned(value),
            Self::Signed(value) => Unexpected::Signed(value),
            Self::Float(value) => Unexpected::Float(value),
            Self::Text(_) => Unexpected::Other("text"),
            Self::Bytes(bytes) => Unexpected::Bytes(bytes),
            Self::List(_) => Unexpected::Seq,
            Self::Map(_) => Unexpected::Map,
        };
        Malformed::invalid_type(found, &expected)
    }
}

impl<'de> Reader<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { unread: bytes, depth: 0, bare_bytes: 0 }
    }

    fn take(&mut self, length: usize) -> Result<&'de [u8]> {
        self.unread.split_off(..length).ok_or_else(|| Malformed::new("it ends in the middle of a value"))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("that many bytes were taken"))
    }

    /// Reads a length that takes `N` bytes.
    fn length<const N: usize>(&mut self) -> Result<usize> {
        Ok(self.array::<N>()?.into_iter().fold(0, |length, byte| length << 8 | usize::from(byte)))
    }

    fn counted<const N: usize>(&mut self) -> Result<&'de [u8]> {
        self.length::<N>().and_then(|length| self.take(length))
    }

    fn token(&mut self) -> Result<Token<'de>> {
        let [first] = self.array()?;
        if self.bare_bytes > 0 {
            self.bare_bytes -= 1;
            return Ok(Token::Unsigned(first.into()));
        }
        Ok(match Marker::from_u8(first) {
            Marker::Null => Token::Nil,
            Marker::True => Token::Bool(true),
            Marker::False => Token::Bool(false),
            Marker::FixPos(value) => Token::Unsigned(value.into()),
            Marker::U8 => Token::Unsigned(u8::from_be_bytes(self.array()?).into()),
            Marker::U16 => Token::Unsigned(u16::from_be_bytes(self.array()?).into()),
            Marker::U32 => Token::Unsigned(u32::from_be_bytes(self.array()?).into()),
            Marker::U64 => Token::Unsigned(u64::from_be_bytes(self.array()?)),
            Marker::FixNeg(value) => Token::Signed(value.into()),
            Marker::I8 => Token::Signed(i8::from_be_bytes(self.array()?).into()),
            Marker::I16 => Token::Signed(i16::from_be_bytes(self.array()?).into()),
            Marker::I32 => Token::Signed(i32::from_be_bytes(self.array()?).into()),
            Marker::I64 => Token::Signed(i64::from_be_bytes(self.array()?)),
            Marker::F32 => Token::Float(f32::from_be_bytes(self.array()?).into()),
            Marker::F64 => Token::Float(f64::from_be_bytes(self.array()?)),
            Marker::FixStr(length) => Token::Text(self.take(length.into())?),
            Marker::Str8 => Token::Text(self.counted::<1>()?),
            Marker::Str16 => Token::Text(self.counted::<2>()?),
            Marker::Str32 => Token::Text(self.counted::<4>()?),
            Marker::Bin8 => Token::Bytes(self.counted::<1>()?),
            Marker::Bin16 => Token::Bytes(self.counted::<2>()?),
            Marker::Bin32 => Token::Bytes(self.counted::<4>()?),
            Marker::FixArray(length) => Token::List(length.into()),
            Marker::Array16 => Token::List(self.length::<2>()?),
            Marker::Array32 => Token::List(self.length::<4>()?),
            Marker::FixMap(length) => Token::Map(length.into()),
            Marker::Map16 => Token::Map(self.length::<2>()?),
            Marker::Map32 => Token::Map(self.length::<4>()?),
            _ => return Err(Malformed::new(format_args!("no value begins with the byte {first:#x}"))),
        })
    }

    /// Reads the next value if it is nil, and says whether it was.
    fn nil(&mut self) -> bool {
        let is_nil = self.bare_bytes == 0 && self.unread.first() == Some(&Marker::Null.to_u8());
        self.unread = &self.unread[usize::from(is_nil)..];
        is_nil
    }

    #[inline(never)]
    fn integer<T: TryFrom<u64> + TryFrom<i64>>(&mut self) -> Result<T> {
        let token = self.token()?;
        let fitted = match token {
            Token::Unsigned(value) => value.try_into().ok(),
            Token::Signed(value) => value.try_into().ok(),
            _ => None,
        };
        fitted.ok_or_else(|| token.is_not(std::any::type_name::<T>()))
    }

    /// Reads a number of 128 bits, which MessagePack lacks. One that has been widened from 64 is still a number.
    fn wide_integer(&mut self) -> Result<i128> {
        match self.token()? {
            Token::Unsigned(value) => Ok(value.into()),
            Token::Signed(value) => Ok(value.into()),
            Token::Bytes(bytes) => bytes.try_into().map(i128::from_be_bytes).map_err(Malformed::new),
            other => Err(other.is_not("a number")),
        }
    }

    fn text(&mut self) -> Result<&'de str> {
        match self.token()? {
            Token::Text(bytes) => str::from_utf8(bytes).map_err(Malformed::new),
            other => Err(other.is_not("text")),
        }
    }

    fn enter(&mut self, left: usize) -> Result<Items<'_, 'de>> {
        if self.depth == DEPTH_MAX {
            return Err(Malformed::new("its values are nested too deeply"));
        }
        self.depth += 1;
        Ok(Items { reader: self, left })
    }

    fn list(&mut self) -> Result<Items<'_, 'de>> {
        let start = self.unread;
        match self.token()? {
            Token::List(length) => self.enter(length),
            Token::Bytes(bytes) => {
                self.unread = &start[start.len() - self.unread.len() - bytes.len()..];
                self.bare_bytes = bytes.len();
                self.enter(bytes.len())
            }
            other => Err(other.is_not("a list")),
        }
    }

    fn map(&mut self) -> Result<Items<'_, 'de>> {
        match self.token()? {
            Token::Map(length) => self.enter(length),
            other => Err(other.is_not("a map")),
        }
    }

    /// A variant is its name, or else a map from its name to its content. The one item left is that content.
    fn variant(&mut self) -> Result<Items<'_, 'de>> {
        let start = self.unread;
        match self.token()? {
            Token::Map(1) => self.enter(1),
            Token::Text(_) => {
                self.unread = start;
                self.enter(0)
            }
            other => Err(other.is_not("a variant")),
        }
    }

    fn skip(&mut self) -> Result<()> {
        let mut left = 1_usize;
        while left > 0 {
            left = (left - 1).saturating_add(match self.token()? {
                Token::List(length) => length,
                Token::Map(length) => length.saturating_mul(2),
                _ => 0,
            });
        }
        Ok(())
    }
}

macro_rules! integers {
    ($($method:ident => $visit:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.integer()?)
        }
    )*};
}

macro_rules! forward {
    ($($method:ident($($unused:ty),*) => $target:ident),* $(,)?) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $unused,)* visitor: V) -> Result<V::Value> {
            self.$target(visitor)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Malformed;

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let start = self.unread;
        match self.token()? {
            Token::Nil => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            Token::Float(value) => visitor.visit_f64(value),
            Token::Text(bytes) => visitor.visit_borrowed_str(str::from_utf8(bytes).map_err(Malformed::new)?),
            Token::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Token::List(_) => {
                self.unread = start;
                self.deserialize_seq(visitor)
            }
            Token::Map(_) => {
                self.unread = start;
                self.deserialize_map(visitor)
            }
        }
    }

    integers!(deserialize_u8 => visit_u8, deserialize_u16 => visit_u16, deserialize_u32 => visit_u32, deserialize_u64 => visit_u64);
    integers!(deserialize_i8 => visit_i8, deserialize_i16 => visit_i16, deserialize_i32 => visit_i32, deserialize_i64 => visit_i64);

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_i128(self.wide_integer()?)
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_u128(self.wide_integer()?.cast_unsigned())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.text()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.nil() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.token()? {
            Token::Nil | Token::List(0) => visitor.visit_unit(),
            other => Err(other.is_not("nothing")),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = self.list()?;
        let value = visitor.visit_seq(&mut items);
        items.leave(value.is_ok()).and(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = self.map()?;
        let value = visitor.visit_map(&mut items);
        items.leave(value.is_ok()).and(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let mut items = self.variant()?;
        let value = visitor.visit_enum(&mut items);
        items.leave(value.is_ok()).and(value)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.skip()?;
        visitor.visit_unit()
    }

    forward! {
        deserialize_bool() => deserialize_any,
        deserialize_f32() => deserialize_any,
        deserialize_f64() => deserialize_any,
        deserialize_bytes() => deserialize_any,
        deserialize_byte_buf() => deserialize_any,
        deserialize_char() => deserialize_str,
        deserialize_string() => deserialize_str,
        deserialize_identifier() => deserialize_str,
        deserialize_unit_struct(&'static str) => deserialize_unit,
        deserialize_tuple(usize) => deserialize_seq,
        deserialize_tuple_struct(&'static str, usize) => deserialize_seq,
        deserialize_struct(&'static str, &'static [&'static str]) => deserialize_map,
    }
}

/// The rest of a list, a map or a variant.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
}

impl<'de> Items<'_, 'de> {
    fn next(&mut self) -> Option<&mut Reader<'de>> {
        self.left = self.left.checked_sub(1)?;
        Some(self.reader)
    }

    fn content(&mut self) -> Result<&mut Reader<'de>> {
        self.next().ok_or_else(|| Malformed::new("a variant lacks its content"))
    }

    /// Items that are left over are an error, unless another one has ended the reading.
    fn leave(self, is_read: bool) -> Result<()> {
        self.reader.depth -= 1;
        match self.left {
            1.. if is_read => Err(Malformed::new(format_args!("a value has {} items too many", self.left))),
            _ => Ok(()),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Malformed;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(reader) = self.next() else { return Ok(None) };
        Ok(Some(seed.deserialize(reader)?))
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.reader.unread.len()))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Malformed;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Items<'_, 'de> {
    type Error = Malformed;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        Ok((seed.deserialize(&mut *self.reader)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Items<'_, 'de> {
    type Error = Malformed;

    fn unit_variant(self) -> Result<()> {
        self.next().map_or(Ok(()), serde::Deserialize::deserialize)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_seq(self.content()?, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &'static [&'static str], visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_map(self.content()?, visitor)
    }
}
