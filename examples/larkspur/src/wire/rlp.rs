//! Reading and writing RLP lists item by item, without allocating.

use alloy_rlp::{BufMut, Decodable, Encodable, Header, length_of_length};

use super::{Malformed, require};

/// The items of a list that have not been read yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Items<'a>(pub &'a [u8]);

impl<'a> Items<'a> {
    /// The items of the one list that fills `bytes`.
    pub fn of(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut outer = Items(bytes);
        let items = outer.list()?;
        require(outer.is_empty(), "bytes after the end of a list")?;
        Ok(items)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn value<T: Decodable>(&mut self) -> Result<T, Malformed> {
        Ok(T::decode(&mut self.0)?)
    }

    pub fn string(&mut self) -> Result<&'a [u8], Malformed> {
        Ok(Header::decode_bytes(&mut self.0, false)?)
    }

    pub fn list(&mut self) -> Result<Items<'a>, Malformed> {
        Ok(Items(Header::decode_bytes(&mut self.0, true)?))
    }

    /// The next item of any type, still encoded.
    #[inline]
    pub fn raw(&mut self) -> Result<&'a [u8], Malformed> {
        // A list of 56 to 255 bytes, as nearly every record is.
        if let &[0xf8, length @ 56..=255, ..] = self.0 {
            return self.0.split_off(..2 + usize::from(length)).ok_or(alloy_rlp::Error::InputTooShort.into());
        }
        self.any_raw()
    }

    #[inline(never)]
    fn any_raw(&mut self) -> Result<&'a [u8], Malformed> {
        let whole = self.0;
        let header = Header::decode(&mut self.0)?;
        let (item, rest) = whole.split_at(whole.len() - self.0.len() + header.payload_length);
        self.0 = rest;
        Ok(item)
    }
}

/// Encodes as the list of these items.
impl Encodable for Items<'_> {
    fn encode(&self, out: &mut dyn BufMut) {
        Header { list: true, payload_length: self.0.len() }.encode(out);
        out.put_slice(self.0);
    }

    fn length(&self) -> usize {
        length_of_length(self.0.len()) + self.0.len()
    }
}

/// Appends the start of a list whose items take `len` bytes.
#[inline]
fn write_list_start(out: &mut Vec<u8>, len: usize) {
    match len {
        0..56 => out.push(0xc0 + len as u8),
        56..256 => out.extend_from_slice(&[0xf8, len as u8]),
        256..65536 => out.extend_from_slice(&[0xf9, (len >> 8) as u8, len as u8]),
        _ => Header { list: true, payload_length: len }.encode(out),
    }
}

/// Appends a list of `items`.
pub(super) fn write_list(out: &mut Vec<u8>, items: &[&dyn Encodable]) {
    alloy_rlp::encode_list::<_, dyn Encodable>(items, out);
}

/// Appends a list of a string, perhaps a number, and a list of `items` that are encoded already.
///
/// Nearly every message has this shape. The library would make a dynamic call for each field and each length.
#[inline(always)]
pub(super) fn write_nested<'a>(
    out: &mut Vec<u8>,
    string: &[u8],
    number: Option<u64>,
    items: impl Iterator<Item = &'a [u8]> + Clone,
) {
    let inner = items.clone().map(<[u8]>::len).sum();
    let number_len = number.map_or(0, |number| number.length());
    write_list_start(out, string.length() + number_len + length_of_length(inner) + inner);
    match <&[u8; 8]>::try_from(string) {
        Ok(usual) => {
            out.push(0x88);
            out.extend_from_slice(usual);
        }
        Err(_) => string.encode(out),
    }
    number.into_iter().for_each(|number| write_number(out, number));
    write_list_start(out, inner);
    items.for_each(|item| out.extend_from_slice(item));
}

/// Appends a number.
#[inline]
pub(super) fn write_number(out: &mut Vec<u8>, number: u64) {
    match number {
        1..128 => out.push(number as u8),
        128..256 => out.extend_from_slice(&[0x81, number as u8]),
        _ => number.encode(out),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nested_list_is_written_as_the_library_writes_it() {
        for len in (0..600).chain(65_500..65_550) {
            let (string, number, items) = (&[len as u8; 9][..len % 10], len as u64, vec![1; len]);
            let (mut ours, mut theirs) = (Vec::new(), Vec::new());
            write_nested(&mut ours, string, Some(number), items.chunks(100));
            write_nested(&mut ours, string, None, items.chunks(100));
            write_list(&mut theirs, &[&string, &number, &Items(&items)]);
            write_list(&mut theirs, &[&string, &Items(&items)]);
            assert_eq!(ours, theirs);
        }
    }
}
