//! Encoding the values that cross a node's boundary, and refusing any that would be misread.

use postcard::ser_flavors::Flavor;
use seedbed_node::discovery::is_own_message;
use seedbed_node::{Message, check_round_trip};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_else(|error| {
        panic!("cannot encode `{}` with postcard: {error}", std::any::type_name::<T>())
    })
}

/// # Panics
/// If the command would not arrive intact.
#[track_caller]
pub fn encode_command(command: &impl Message) -> Vec<u8> {
    let bytes = encode(command);
    if let Err(problem) = check_round_trip(command, &bytes) {
        panic!("{problem}");
    }
    bytes
}

/// Reads a configuration, a command or an event that has crossed a node's boundary.
///
/// # Panics
/// If the bytes are not exactly those of a `T`.
pub fn decode<T: Serialize + DeserializeOwned + 'static>(bytes: &[u8]) -> T {
    let problem = match postcard::take_from_bytes::<T>(bytes) {
        Err(error) => error.to_string(),
        Ok((_, [_, ..])) => "they hold more than that".into(),
        Ok((message, _)) if !is_own_message::<T>() && !encodes_as(&message, bytes) => {
            "they read as another value than was written. If serde skips a variant, put that variant last, and remove any \
             `skip_serializing_if`"
                .into()
        }
        Ok((message, _)) => return message,
    };
    panic!("cannot read these bytes as `{}`: {problem}", std::any::type_name::<T>())
}

/// Whether `message` encodes to `bytes` again. It does not if serde skips an earlier variant, since serde counts that
/// variant when it writes and not when it reads. Only lengths and sums are compared, because a map's items may change their order.
fn encodes_as(message: &impl Serialize, bytes: &[u8]) -> bool {
    postcard::serialize_with_flavor(message, ByteSum(0, 0)) == Ok((bytes.len(), sum(bytes)))
}

#[inline]
fn sum(bytes: &[u8]) -> u64 {
    bytes.iter().copied().map(u64::from).fold(0, u64::wrapping_add)
}

/// An output for postcard that counts and adds up the bytes, and keeps none.
struct ByteSum(usize, u64);

impl Flavor for ByteSum {
    type Output = (usize, u64);

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        (self.0, self.1) = (self.0 + bytes.len(), self.1 + sum(bytes));
        Ok(())
    }

    fn finalize(self) -> postcard::Result<(usize, u64)> {
        Ok((self.0, self.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;
    use std::collections::HashMap;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Health {
        Starting,
        #[serde(skip)]
        _Internal,
        Broken,
        Sound,
    }

    #[test]
    #[should_panic(expected = "another value than was written")]
    fn a_variant_after_a_skipped_one_is_not_read_as_its_neighbour() {
        decode::<Vec<Health>>(&encode(&vec![Health::Starting, Health::Broken]));
    }

    #[test]
    #[should_panic(expected = "they hold more than that")]
    fn a_field_that_is_written_and_not_read_is_refused() {
        decode::<u8>(&encode(&(1u8, 2u8)));
    }

    #[test]
    #[should_panic(expected = "another value than was written")]
    fn the_fields_after_one_that_is_left_out_are_not_read_in_its_place() {
        #[derive(Serialize, Deserialize)]
        struct Vote {
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<u8>,
            votes: u8,
            leader: Option<u8>,
        }
        decode::<Vote>(&encode(&Vote { error: None, votes: 0, leader: Some(0) }));
    }

    #[test]
    fn a_map_may_change_its_order() {
        let map: HashMap<u32, Health> = (0..1000).map(|key| (key, Health::Starting)).collect();
        assert_eq!(decode::<HashMap<u32, Health>>(&encode(&map)), map);
    }
}
