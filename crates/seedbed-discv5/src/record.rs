//! Node records (EIP-778): a sequence number and sorted fields, signed with the node key.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use alloy_rlp::Encodable;
use seedbed_node::discovery::{self, PeerId, RecordTag};
use sha3::{Digest, Keccak256};

use crate::curve::{self, KeyPair, PublicKey};
use crate::id::Id;
use crate::malformed::{Malformed, require};
use crate::rlp::Items;

/// The longest record that discv5 allows.
pub const RECORD_MAX: usize = 300;

/// The field for application data. It sorts last, and is short to leave room for the data.
pub(crate) const PAYLOAD_KEY: &[u8] = b"x";

/// A record whose signature was checked, or has just been made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Whose record it is.
    pub id: Id,
    /// Rises with every change.
    pub seq: u64,
    /// Where the node listens, if it says. IPv4 is preferred.
    pub addr: Option<SocketAddr>,
    /// The encoded record.
    pub bytes: Vec<u8>,
    /// The node's public key.
    pub key: PublicKey,
}

impl Record {
    /// Makes a record, unless `payload` would make it too long.
    pub fn sign(key: &KeyPair, seq: u64, addr: SocketAddr, payload: &[u8]) -> Result<Self, Malformed> {
        let (ip_key, port_key) = if addr.is_ipv4() { ("ip", "udp") } else { ("ip6", "udp6") };
        let items: [&dyn Encodable; _] =
            [&seq, &"id", &"v4", &ip_key, &addr.ip(), &"secp256k1", &key.public(), &port_key, &addr.port()];
        let mut content = Vec::new();
        items.iter().for_each(|item| item.encode(&mut content));
        if !payload.is_empty() {
            PAYLOAD_KEY.encode(&mut content);
            payload.encode(&mut content);
        }
        let bytes = Self::sign_content(key, content)?;
        Ok(Record { id: key.id(), seq, addr: Some(addr), key: key.public(), bytes })
    }

    /// The encoded record that has this sequence number and these fields.
    pub(crate) fn sign_content(key: &KeyPair, content: Vec<u8>) -> Result<Vec<u8>, Malformed> {
        let signature = alloy_rlp::encode(key.sign(&digest(&content)));
        let bytes = alloy_rlp::encode(Items(&[signature, content].concat()));
        require(bytes.len() <= RECORD_MAX, "a record over 300 bytes")?;
        Ok(bytes)
    }

    /// Decodes a record and checks its signature.
    pub fn verify(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::verify_with(bytes, |check| check())
    }

    /// Decodes a record without checking its signature, for bytes that a node has already verified.
    pub fn decode_trusted(bytes: &[u8]) -> Result<Self, Malformed> {
        let key = Fields::read(split(bytes)?.1)?.key;
        Self::verify_with(bytes, |_| curve::id_of(&key?))
    }

    /// Like [`verify`](Self::verify), for a caller that caches the costly check of the signature.
    ///
    /// `cached` is given that check, which returns the signer's id if the signature is right. It must return what the
    /// check returns for these bytes.
    pub fn verify_with(
        bytes: &[u8],
        cached: impl FnOnce(&dyn Fn() -> Option<Id>) -> Option<Id>,
    ) -> Result<Self, Malformed> {
        require(bytes.len() <= RECORD_MAX, "a record over 300 bytes")?;
        let (signature, content) = split(bytes)?;
        let fields = Fields::read(content)?;
        require(fields.scheme == b"v4", "an unknown identity scheme")?;
        let key = fields.key.ok_or(Malformed("a record without a key"))?;
        let check = || curve::signer(&key, &digest(content.0), &signature);
        let id = cached(&check).ok_or(Malformed("a wrong signature"))?;
        let addr = fields.ip.zip(fields.udp).or(fields.ip6.zip(fields.udp6.or(fields.udp)));
        Ok(Record { id, seq: fields.seq, addr: addr.map(SocketAddr::from), key, bytes: bytes.to_vec() })
    }

    /// The signed part: the sequence number and the fields.
    pub fn content(&self) -> &[u8] {
        split(&self.bytes).expect("a record was valid when it was made").1.0
    }

    /// The application data.
    pub fn payload(&self) -> &[u8] {
        Fields::read(Items(self.content())).expect("a record was valid when it was made").payload
    }

    /// The short form by which events name this record.
    pub fn tag(&self) -> RecordTag {
        RecordTag::new(self.id.tag(), self.seq)
    }

    /// The record as the discovery kit describes it, or `None` if it gives no address.
    pub fn to_discovery(&self) -> Option<discovery::Record> {
        Some(discovery::Record {
            id: PeerId(self.id.0),
            seq: self.seq,
            addr: self.addr?,
            content: discovery::Digest::of(self.content()),
            bytes: self.bytes.clone(),
        })
    }
}

/// The IPv6 address in a record that also gives one of IPv4, for `DiscoveryConfig::second_address`.
pub fn second_address(record: &discovery::Record) -> Option<SocketAddr> {
    let fields = Fields::read(split(&record.bytes).ok()?.1).ok()?;
    fields.ip.and(fields.ip6.zip(fields.udp6.or(fields.udp))).map(SocketAddr::from)
}

/// Separates encoded records that lie end to end. It stops at the first bytes that are not RLP, and verifies nothing.
pub fn separate(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut items = Items(bytes);
    std::iter::from_fn(move || items.raw().ok())
}

/// The fields of a record that this crate understands.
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
