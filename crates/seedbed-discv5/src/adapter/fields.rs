//! The fields that an application puts in its node's record.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use alloy_rlp::Encodable;
use seedbed::discovery::{self, Digest, Identity, PAYLOAD_LIMIT, PeerId};

use crate::curve::KeyPair;
use crate::record::{PAYLOAD_KEY, RECORD_MAX, Record};
use crate::rlp::Items;

/// The most that a record needs for its header, signature, sequence number, scheme and key, and its payload's name and header.
const OVERHEAD: usize = 3 + 66 + 4 + 6 + 44 + 3;

/// What a record says, apart from its key, its sequence number and the kit's payload. A [`Reporter`](crate::Reporter)
/// adds those, and signs it in the same way each time, which an implementation need not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fields(BTreeMap<Vec<u8>, Vec<u8>>);

impl Fields {
    /// The IP address and UDP port of each of these, of which there is at most one for each family.
    pub fn at(addresses: &[SocketAddr]) -> Fields {
        addresses.iter().fold(Fields::default(), |fields, &address| fields.with_address(address))
    }

    /// Those of a record that the application has built, such as an `Enr`.
    ///
    /// # Panics
    /// If it does not encode as a record.
    pub fn of(record: &impl Encodable) -> Fields {
        Fields::read(&Record::decode_trusted(&alloy_rlp::encode(record)).expect("it encodes as a record"))
    }

    pub(super) fn read(record: &Record) -> Fields {
        let mut items = Items(record.content());
        _ = items.raw();
        let fields = std::iter::from_fn(|| Some((items.string().ok()?, items.raw().ok()?)));
        let own = fields.filter(|(name, _)| !matches!(*name, b"id" | b"secp256k1" | PAYLOAD_KEY));
        Fields(own.map(|(name, value)| (name.to_vec(), value.to_vec())).collect())
    }

    /// Adds or replaces a field.
    pub fn with(mut self, name: impl AsRef<[u8]>, value: impl Encodable) -> Fields {
        self.0.insert(name.as_ref().to_vec(), alloy_rlp::encode(value));
        self
    }

    /// Takes out the IP addresses and keeps the ports, as a node does that waits for its peers' votes.
    pub fn without_ips(mut self) -> Fields {
        self.0.retain(|name, _| !is_ip(name));
        self
    }

    /// Whether they give an IP address.
    pub fn has_ip(&self) -> bool {
        self.0.keys().any(|name| is_ip(name))
    }

    fn with_address(self, address: SocketAddr) -> Fields {
        let (ip, port) = if address.is_ipv4() { ("ip", "udp") } else { ("ip6", "udp6") };
        self.with(ip, address.ip()).with(port, address.port())
    }

    /// The longest payload that fits beside these, once each family that has a port has an IP address too. With no
    /// port at all, it leaves room for both.
    pub fn payload_limit(&self) -> usize {
        let [has_v4, has_v6] = ["udp", "udp6"].map(|name| self.0.contains_key(name.as_bytes()));
        let v4 = (has_v4 || !has_v6).then_some((Ipv4Addr::UNSPECIFIED, u16::MAX).into());
        let v6 = (has_v6 || !has_v4).then_some((Ipv6Addr::UNSPECIFIED, u16::MAX).into());
        let longest = v4.into_iter().chain(v6).fold(self.clone(), Fields::with_address);
        let length: usize = longest.0.iter().map(|(name, value)| name[..].length() + value.len()).sum();
        RECORD_MAX.saturating_sub(OVERHEAD + length).min(PAYLOAD_LIMIT)
    }

    /// The record that a node with these fields publishes first. It has as much of the identity's payload as fits.
    pub fn first_record(&self, identity: &Identity) -> discovery::Record {
        self.sign(identity, 1, self.fitting(&identity.payload))
    }

    pub(super) fn fitting<'a>(&self, payload: &'a [u8]) -> &'a [u8] {
        &payload[..payload.len().min(self.payload_limit())]
    }

    pub(super) fn sign(&self, identity: &Identity, seq: u64, payload: &[u8]) -> discovery::Record {
        let key = KeyPair::new(identity.secret);
        let fields = self.clone().with("id", "v4").with("secp256k1", key.public());
        let fields = if payload.is_empty() { fields } else { fields.with(PAYLOAD_KEY, payload) };
        let mut content = alloy_rlp::encode(seq);
        for (name, value) in &fields.0 {
            name[..].encode(&mut content);
            content.extend(value);
        }
        let bytes =
            Record::sign_content(&key, content).expect("the payload is within `Fields::payload_limit`");
        let record = Record::verify_with(&bytes, |_| Some(key.id()));
        reportable(record.expect("the fields for addresses and ports are well formed"))
    }
}

/// An implementation may take the address out of its record, when it finds that nobody can reach it there.
pub(super) fn reportable(record: Record) -> discovery::Record {
    let (addr, content) =
        (record.addr.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into()), Digest::of(record.content()));
    discovery::Record { id: PeerId(record.id.0), seq: record.seq, addr, content, bytes: record.bytes }
}

fn is_ip(name: &[u8]) -> bool {
    matches!(name, b"ip" | b"ip6")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const V4: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(44, 1, 2, 3)), 9000);
    const V6: SocketAddr = SocketAddr::new(std::net::IpAddr::V6(Ipv6Addr::LOCALHOST), 9000);

    fn identity() -> Identity {
        Identity { secret: [7; 32], payload: vec![0; PAYLOAD_LIMIT] }
    }

    #[test]
    fn one_address_gives_the_record_that_the_codec_signs() {
        let plain = Record::sign(&KeyPair::new(identity().secret), 1, V4, &identity().payload).unwrap();
        assert_eq!(Fields::at(&[V4]).first_record(&identity()).bytes, plain.bytes);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn the_longest_payload_leaves_room_for_voted_addresses(extra in 0..110_usize, seq in 1..1_u64 << 24) {
            let voted = Fields::at(&[V4, V6]).with("eth2", &vec![9_u8; extra][..]);
            let payload = vec![1; voted.clone().without_ips().payload_limit()];
            let record = Record::verify(&voted.sign(&identity(), seq, &payload).bytes).unwrap();
            prop_assert_eq!((Fields::read(&record), record.payload()), (voted, &payload[..]));
        }
    }
}
