//! The two encodings of everything that seedbed stores or sends.
//!
//! Records are [`tagged`], so that they can gain fields and variants. Schedules are [`compact`], because they are
//! long and their digests are stored. Each module also works as `#[serde(with = "…")]`, which embeds a field as
//! bytes in that encoding.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt::Display;

/// Why some bytes are not the value that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(Box<str>);

impl Malformed {
    #[cold]
    #[inline(never)]
    fn new(cause: impl Display) -> Self {
        Self(cause.to_string().into())
    }
}

impl serde::de::Error for Malformed {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}

impl serde::ser::Error for Malformed {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}

/// Returns `value` if decoding it left no bytes unread.
fn whole<T>(value: T, unread: &[u8]) -> Result<T, Malformed> {
    match unread.len() {
        0 => Ok(value),
        count => Err(Malformed::new(format_args!("{count} bytes follow the end of the value"))),
    }
}

/// MessagePack, with fields and variants stored by name, in the order in which they are declared.
///
/// Equal values have equal bytes. A missing field is an error unless it has `#[serde(default)]`, and an unknown
/// variant is always an error. An unknown field is skipped unless the type has `#[serde(deny_unknown_fields)]`.
pub mod tagged {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use serde_bytes::ByteBuf;

    use super::reader::Reader;
    use super::writer::Writer;
    use super::{Malformed, whole};

    /// The bytes of `value`.
    pub fn encode(value: &impl Serialize) -> Vec<u8> {
        let mut writer = Writer::default();
        value.serialize(&mut writer).expect("seedbed's own types can be encoded");
        writer.0.into_vec()
    }

    /// The value that takes up all of `bytes`.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
        let mut reader = Reader::new(bytes);
        whole(T::deserialize(&mut reader)?, reader.unread)
    }

    /// Writes a field as bytes in this encoding.
    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&encode(value))
    }

    /// Reads a field that [`serialize`] wrote.
    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        decode(&ByteBuf::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// Postcard, which stores fields and variants by position.
///
/// An enum can gain variants at its end. Any other change to a type changes the meaning of its stored bytes.
pub mod compact {
    use postcard::ser_flavors::Size;
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use serde_bytes::ByteBuf;

    use super::{Malformed, whole};

    /// The bytes of `value`.
    pub fn encode(value: &impl Serialize) -> Vec<u8> {
        // A list that doubles needs three times its memory for a moment, and a schedule can take 100 MB.
        let mut bytes = Vec::with_capacity(size(value));
        append(value, &mut bytes);
        bytes
    }

    /// Adds the bytes of `value` to the end of `bytes`.
    pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
        postcard::to_io(value, bytes).expect("seedbed's own types can be encoded");
    }

    /// How many bytes [`encode`] would return.
    pub fn size(value: &impl Serialize) -> usize {
        postcard::serialize_with_flavor(value, Size::default()).expect("seedbed's own types can be encoded")
    }

    /// The value that takes up all of `bytes`.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
        let (value, unread) = decode_prefix(bytes)?;
        whole(value, unread)
    }

    /// The value at the start of `bytes`, and the bytes that follow it.
    pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
        postcard::take_from_bytes(bytes).map_err(Malformed::new)
    }

    /// Writes a field as bytes in this encoding.
    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&encode(value))
    }

    /// Reads a field that [`serialize`] wrote.
    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        let unknown = |error| D::Error::custom(format!("{error}; it may hold a newer kind of decision"));
        decode(&ByteBuf::deserialize(from)?).map_err(unknown)
    }
}
