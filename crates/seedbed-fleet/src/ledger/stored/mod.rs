//! The bytes of what the ledger stores.
//!
//! A record is stored with its fields' names, so it can gain variants, and fields that have
//! `#[serde(default)]`. Data format 1 stored records by position. Those bytes are never rewritten: they are read
//! through the frozen types in `v1` whenever they are met, so an upgrade has no step that a crash could cut short.
//! Numbers, bytes and Raft's own types are still stored by position.
//!
//! Coordinators apply one log entry at different times, and so perhaps with different releases. A stored command
//! must therefore keep its meaning for good. New behaviour needs a new command or a new field.

mod v1;

use std::time::Duration;

use bytes::Bytes;
use seedbed_format::Digest;
use seedbed_format::encoding::{Malformed, compact};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::StoreError;

/// Begins every record since format 2. In format 1 each began with a number, and none was ever written like this.
const TAGGED: &[u8] = &[0x80, 0x00];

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
use record;

impl Storable for () {}
impl Storable for u64 {}
impl Storable for String {}
impl Storable for Bytes {}
impl Storable for Vec<u8> {}
impl Storable for (Digest, Duration) {}

/// Bytes are decoded only after their checksum has matched, so this is not damage and must not cause a repair.
fn unreadable(error: Malformed) -> StoreError {
    StoreError::Failed(format!("the data was written by another version of seedbed: {error}"))
}

#[test]
fn a_record_gains_fields_and_variants_and_a_bad_one_is_an_error() {
    use seedbed_format::encoding::tagged;

    use super::{Command, SweepId};

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    enum Later {
        Postpone,
        Cancel(SweepId),
    }
    let later = |command| [TAGGED, &tagged::encode(&[command])].concat();

    let known = Vec::<Command>::decode(&later(Later::Cancel(SweepId(7)))).unwrap();
    assert!(matches!(known[..], [Command::Cancel(SweepId(7))]));
    let unknown = Vec::<Command>::decode(&later(Later::Postpone)).unwrap_err();
    assert!(unknown.to_string().contains("Postpone"), "{unknown}");

    let fields = std::collections::BTreeMap::from([("added_later", 1), ("holders", 2), ("bytes", 3)]);
    let file = super::machine::schema::FileRow::decode(&[TAGGED, &tagged::encode(&fields)].concat()).unwrap();
    assert_eq!((file.holders, file.bytes), (2, 3));
}
