//! Node records (EIP-778): a sequence number and sorted fields, signed with the node key.
//!
//! A [`Record`] exists only if its signature was checked or just made.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use alloy_rlp::Encodable;
use arrayvec::ArrayVec;
use sha3::{Digest, Keccak256};

use super::rlp::Items;
use super::{Malformed, require};
use crate::curve::{self, KeyPair, PublicKey};
use crate::id::Id;

/// The longest record that discv5 allows.
pub const RECORD_MAX: usize = 300;

/// The field for application data. It sorts last, and is short to leave room for the data.
const PAYLOAD_KEY: &[u8] = b"x";

/// A valid record. One that arrives borrows its bytes from the message; one that is kept holds them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[repr(C)] // What is read of every relayed record comes first, and together.
pub struct Record<Bytes = ArrayVec<u8, RECORD_MAX>> {
    /// Whose record it is.
    pub id: Id,
    /// Rises with every change.
    pub seq: u64,
    /// Where the node listens, if it says. IPv4 is preferred.
    pub addr: Option<SocketAddr>,
    /// The record as it travels.
    pub bytes: Bytes,
    /// The node's public key.
    pub key: PublicKey,
}

impl Record {
    /// Makes a record, unless `payload` would make it too long.
    pub fn sign(key: &KeyPair, seq: u64, addr: SocketAddr, payload: &[u8]) -> Result<Self, Malformed> {
        Self::sign_with(key, seq, addr, payload, |digest| key.sign(digest))
    }

    /// [`sign`](Self::sign), with another way of making `key`'s signature of a digest.
    pub(crate) fn sign_with(
        key: &KeyPair,
        seq: u64,
        addr: SocketAddr,
        payload: &[u8],
        sign: impl FnOnce(&[u8; 32]) -> curve::Signature,
    ) -> Result<Self, Malformed> {
        let (ip_key, port_key) = if addr.is_ipv4() { ("ip", "udp") } else { ("ip6", "udp6") };
        let items: [&dyn Encodable; _] =
            [&seq, &"id", &"v4", &ip_key, &addr.ip(), &"secp256k1", &key.public(), &port_key, &addr.port()];
        let mut content = Vec::new();
        items.iter().for_each(|item| item.encode(&mut content));
        if !payload.is_empty() {
            PAYLOAD_KEY.encode(&mut content);
            payload.encode(&mut content);
        }
        let signature = alloy_rlp::encode(sign(&digest(&content)));
        let bytes = alloy_rlp::encode(Items(&[signature, content].concat()));
        let bytes = bytes[..].try_into().map_err(|_| Malformed("a record over 300 bytes"))?;
        Ok(Record { id: key.id(), seq, addr: Some(addr), key: key.public(), bytes })
    }

    /// The signed part: the sequence number and the fields.
    pub fn content(&self) -> &[u8] {
        split(&self.bytes).expect("a record was valid when it was made").1.0
    }

    /// The application data.
    pub fn payload(&self) -> &[u8] {
        Fields::read(Items(self.content())).expect("a record was valid when it was made").payload
    }

    /// The same record, borrowed.
    pub fn view(&self) -> Record<&[u8]> {
        self.with_bytes(&*self.bytes)
    }
}

impl<'a> Record<&'a [u8]> {
    /// Decodes a record and checks its signature.
    pub fn verify(bytes: &'a [u8]) -> Result<Self, Malformed> {
        require(bytes.len() <= RECORD_MAX, "a record over 300 bytes")?;
        let (signature, content) = split(bytes)?;
        let fields = Fields::read(content)?;
        require(fields.scheme == b"v4", "an unknown identity scheme")?;
        let key = fields.key.ok_or(Malformed("a record without a key"))?;
        let id = curve::signer(&key, &digest(content.0), &signature).ok_or(Malformed("a wrong signature"))?;
        let addr = fields.ip.zip(fields.udp).or(fields.ip6.zip(fields.udp6.or(fields.udp)));
        Ok(Record { id, seq: fields.seq, addr: addr.map(SocketAddr::from), key, bytes })
    }

    /// A copy that outlives the message.
    pub fn keep(&self) -> Record {
        self.with_bytes(self.bytes.try_into().expect("a valid record fits"))
    }
}

impl<Bytes> Record<Bytes> {
    fn with_bytes<Other>(&self, bytes: Other) -> Record<Other> {
        Record { id: self.id, seq: self.seq, addr: self.addr, key: self.key, bytes }
    }
}

/// Eight bytes of the signature in what may be a record. They tell valid records apart without reading them.
///
/// They are from `s`, which depends on the key and the content. `r` depends only on the signer's nonce.
#[inline]
pub(crate) fn fingerprint(bytes: &[u8]) -> u64 {
    bytes.first_chunk::<48>().map_or(0, |start| u64::from_le_bytes(start.as_chunks().0[5]))
}

#[derive(Default)]
struct Fields<'a> {
    seq: u64,
    scheme: &'a [u8],
    key: Option<PublicKey>,
    ip: Option<IpAddr>,
    ip6: Option<IpAddr>,
    udp: Option<u16>,
    udp6: Option<u16>,
    payload: &'a [u8],
}

impl<'a> Fields<'a> {
    fn read(mut content: Items<'a>) -> Result<Self, Malformed> {
        let mut fields = Fields { seq: content.value()?, ..Fields::default() };
        let mut previous = None;
        while !content.is_empty() {
            let name = content.string()?;
            require(previous.replace(name) < Some(name), "fields out of order, or repeated")?;
            let mut value = Items(content.raw()?);
            match name {
                b"id" => fields.scheme = value.string()?,
                b"ip" => fields.ip = Some(value.value::<Ipv4Addr>()?.into()),
                b"ip6" => fields.ip6 = Some(value.value::<Ipv6Addr>()?.into()),
                b"secp256k1" => fields.key = Some(value.value()?),
                b"udp" => fields.udp = Some(value.value()?),
                b"udp6" => fields.udp6 = Some(value.value()?),
                // Another implementation may use this name for something else.
                PAYLOAD_KEY => fields.payload = value.string().unwrap_or_default(),
                _ => {}
            }
        }
        Ok(fields)
    }
}

fn split(bytes: &[u8]) -> Result<(curve::Signature, Items<'_>), Malformed> {
    let mut items = Items::of(bytes)?;
    Ok((items.value()?, items))
}

fn digest(content: &[u8]) -> [u8; 32] {
    Keccak256::digest(alloy_rlp::encode(Items(content))).into()
}

#[cfg(test)]
mod tests {
    use k256::elliptic_curve::ops::Reduce;
    use k256::elliptic_curve::scalar::IsHigh;
    use k256::{FieldBytes, Scalar};

    use super::*;

    /// A record that is signed with the nonce 1, which makes `r` the generator's `x`.
    fn carelessly_signed(secret: [u8; 32]) -> Record {
        let scalar = |bytes: [u8; 32]| Scalar::reduce(&FieldBytes::from(bytes));
        let sign = |digest: &[u8; 32]| {
            let r = scalar(secp256k1::constants::GENERATOR_X);
            let s = scalar(*digest) + r * scalar(secret);
            let s = if s.is_high().into() { -s } else { s };
            bytemuck::cast([r, s].map(|half| <[u8; 32]>::from(half.to_bytes())))
        };
        Record::sign_with(&KeyPair::new(secret), 1, ([127, 0, 0, 1], 1).into(), b"", sign).unwrap()
    }

    #[test]
    fn valid_records_that_were_signed_with_one_nonce_have_different_fingerprints() {
        let [one, other] = [[1; 32], [2; 32]].map(carelessly_signed);
        assert!(Record::verify(&one.bytes).is_ok() && Record::verify(&other.bytes).is_ok());
        assert_ne!(fingerprint(&one.bytes), fingerprint(&other.bytes));
    }
}
