//! Turns the node's own types into the discovery kit's.

use seedbed_node::discovery::{self, Digest, Event, PeerId, PeerTag, RecordTag};

use crate::id::Id;
use crate::wire::record::Record;

impl Id {
    pub(crate) fn tag(&self) -> PeerTag {
        PeerId(self.0).tag()
    }
}

impl<Bytes> Record<Bytes> {
    pub(crate) fn tag(&self) -> RecordTag {
        RecordTag::new(self.id.tag(), self.seq)
    }
}

impl Record {
    pub(crate) fn stored(&self) -> Event {
        Event::Stored { peer: self.id.tag(), seq: self.seq, content: Digest::of(self.content()) }
    }

    /// Only for the node's own records, which always give an address.
    pub(crate) fn published(&self) -> discovery::Record {
        discovery::Record {
            id: PeerId(self.id.0),
            seq: self.seq,
            addr: self.addr.expect("a node's own record gives its address"),
            content: Digest::of(self.content()),
            bytes: self.bytes.to_vec(),
        }
    }
}
