//! Node records as bytes, the one form that every release and the kit agree on.

use alloy_rlp::{Header, PayloadView};
use enr::k256::ecdsa::VerifyingKey;
use seedbed::discovery::{Digest, Event, Identity, PeerId, Record, RecordTag};
use seedbed::{Link, TokioNode};
use seedbed_discv5::curve::KeyPair;
use seedbed_discv5::record::Record as Signed;

const FILE: &str = "record";

/// What the kit needs to know of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    id: PeerId,
    seq: u64,
    content: Digest,
}

impl Summary {
    /// Reads a record that a node has accepted. Checking its signature again would double the cost of a run.
    ///
    /// # Panics
    /// If it is not a record.
    pub fn of(record: &[u8]) -> Summary {
        let read = || {
            let PayloadView::List(items) = Header::decode_raw(&mut &*record).ok()? else { return None };
            let [_signature, seq, fields @ ..] = &items[..] else { return None };
            let [_, key] = fields.as_chunks().0.iter().find(|[name, _]| name[1..] == *b"secp256k1")?;
            Some(Summary {
                id: PeerId(enr::NodeId::from(VerifyingKey::from_sec1_bytes(&key[1..]).ok()?).raw()),
                seq: alloy_rlp::decode_exact(seq).ok()?,
                content: Digest::of(&items[1..].concat()),
            })
        };
        read().expect("nodes keep and send only valid records")
    }

    /// Its name in a reply.
    pub fn tag(self) -> RecordTag {
        RecordTag::new(self.id.tag(), self.seq)
    }

    /// The event for its entering a table.
    pub fn stored(self) -> Event {
        Event::Stored { peer: self.id.tag(), seq: self.seq, content: self.content }
    }
}

/// The node's record, with a new `payload` if one is given. It is durable and reported when this returns.
///
/// The crate leaves storing the record to its application. One that has lost its disk starts again from number 1.
pub async fn publish<T: TokioNode<Event = Event>>(
    link: Link<T>,
    identity: &Identity,
    payload: Option<&[u8]>,
) -> Vec<u8> {
    let (file, addr) = (link.read(FILE), link.address());
    let (seq, payload) =
        match file.as_deref().map(|bytes| Signed::verify(bytes).expect("it was stored whole")) {
            None => (1, identity.payload.clone()),
            Some(old) => {
                let changed = payload.is_some() || old.addr != Some(addr);
                (old.seq + u64::from(changed), payload.unwrap_or(old.payload()).to_vec())
            }
        };
    let signed = Signed::sign(&KeyPair::new(identity.secret), seq, addr, &payload);
    let bytes = signed.expect("the kit's payloads fit in a record").bytes.to_vec();
    if file.as_ref() != Some(&bytes) {
        link.write(FILE, &bytes);
        link.sync().await;
    }
    let Summary { id, content, .. } = Summary::of(&bytes);
    link.emit(&Event::Published(Record { id, seq, addr, content, bytes: bytes.clone() }));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed::discovery::DiscoveryConfig;

    #[test]
    fn a_summary_agrees_with_the_reference_node() {
        let identity = Identity { secret: [7; 32], payload: b"secp256k1".to_vec() };
        let Record { id, seq, content, bytes, .. } =
            crate::Config::first_record(&identity, ([127, 0, 0, 1], 9000).into());
        assert_eq!(Summary::of(&bytes), Summary { id, seq, content });
    }
}
