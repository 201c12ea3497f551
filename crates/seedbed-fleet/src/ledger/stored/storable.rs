//! How a value becomes the bytes of a row.

use std::time::Duration;

use bytes::Bytes;
use seedbed_format::Digest;
use seedbed_format::encoding::compact;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ledger::store_error::StoreError;

/// Begins every record since format 2. In format 1 each began with a number, and none was ever written like this.
pub(super) const TAGGED: &[u8] = &[0x80, 0x00];

/// A value that can be kept in a row or a log entry.
pub trait Storable: Serialize + DeserializeOwned {
    fn encode(&self) -> Bytes {
        compact::encode(self).into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        compact::decode(bytes).map_err(unreadable)
    }
}

/// Stores a type as a record. `$v1` reads the bytes that format 1 had for it, and converts into it.
macro_rules! record {
    ($type:ty, $v1:ty) => {
        impl Storable for $type {
            fn encode(&self) -> Bytes {
                [TAGGED, &tagged::encode(self)].concat().into()
            }

            fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
                let from_v1 = || compact::decode::<$v1>(bytes).map(Self::from);
                bytes.strip_prefix(TAGGED).map_or_else(from_v1, tagged::decode).map_err(unreadable)
            }
        }
    };
}
pub(super) use record;

impl Storable for () {}

impl Storable for u64 {}

impl Storable for String {}

impl Storable for Bytes {}

impl Storable for Digest {}

impl Storable for Vec<u8> {}

impl Storable for (Digest, Duration) {}

/// Bytes are decoded only after their checksum has matched, so this is not damage and must not cause a repair.
pub(super) fn unreadable(error: impl std::fmt::Display) -> StoreError {
    StoreError::Failed(format!("the data was written by another version of seedbed: {error}"))
}
