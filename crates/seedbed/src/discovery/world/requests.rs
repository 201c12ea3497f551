//! Open requests and lookups, with the evidence on which their ends are judged.

use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, LookupId, Origin, PeerTag, RecordTags, Reply, RequestId};
use smallvec::SmallVec;
use std::net::SocketAddr;

/// A request that has started and not ended.
pub(crate) struct Request {
    pub id: RequestId,
    pub origin: Origin,
    pub peer: PeerTag,
    pub to: SocketAddr,
    pub wire_id: Option<Digest>,
    pub started: VirtualTime,
    /// Whether the peer has since sent a reply of more parts than the asker reads.
    pub over_parts_limit: bool,
    /// What the peer said each time that a copy of this request reached it, in order.
    pub answers: SmallVec<[Answer; 1]>,
}

/// How many open requests a node usually has at most.
const OPEN_USUAL: usize = 8;

/// An open request, beside what it is searched by.
struct Listed {
    id: RequestId,
    /// The low bits of its peer's tag.
    peer: u32,
    request: Box<Request>,
}

/// One node's open requests, oldest first. A search reads only those that it finds.
#[derive(Default)]
pub(crate) struct Requests(SmallVec<[Listed; OPEN_USUAL]>);

impl Requests {
    pub(super) fn close(&mut self, id: RequestId) -> Option<Box<Request>> {
        let place = self.0.iter().position(|listed| listed.id == id)?;
        let closed = self.0.remove(place);
        if self.0.spilled() && self.0.len() <= OPEN_USUAL / 2 {
            self.0.shrink_to_fit();
        }
        Some(closed.request)
    }

    #[inline]
    pub(super) fn open(&mut self, request: Request) {
        self.0.push(Listed { id: request.id, peer: request.peer.bits() as u32, request: Box::new(request) });
    }

    pub(super) fn to(&mut self, peer: PeerTag) -> impl Iterator<Item = &mut Request> {
        let likely = self.0.iter_mut().filter(move |listed| listed.peer == peer.bits() as u32);
        likely.map(|listed| &mut *listed.request).filter(move |request| request.peer == peer)
    }
}

/// All the parts that a peer sent for one copy of a request.
pub(crate) struct Answer {
    pub at: VirtualTime,
    /// Which boot of the peer gave it.
    pub boot: u32,
    pub records: RecordTags,
}

/// How many peers a full reply names.
const REPLY_USUAL: usize = 16;
const NAMED_USUAL: usize = 24 * REPLY_USUAL;

/// A lookup that has started and not ended.
pub(crate) struct Lookup {
    pub id: LookupId,
    pub target: PeerTag,
    pub started: VirtualTime,
    /// Its deadline, on its node's unpaused clock.
    pub due: VirtualTime,
    /// Whether it began in the calm tail. Only then are the lists below kept.
    pub calm: bool,
    /// The peers that its replies named, with repeats.
    pub named: Vec<PeerTag>,
    /// The peers that it asked without getting a whole reply.
    pub unanswered: Vec<PeerTag>,
}

impl Lookup {
    pub(super) fn new(
        id: LookupId,
        target: PeerTag,
        started: VirtualTime,
        due: VirtualTime,
        calm: bool,
    ) -> Self {
        let named = Vec::with_capacity(if calm { NAMED_USUAL } else { 0 });
        Lookup { id, target, started, due, calm, named, unanswered: Vec::new() }
    }

    pub(super) fn hear(&mut self, peer: PeerTag, reply: &Reply) {
        match reply {
            _ if !self.calm => {}
            Reply::Complete(records) => self.named.extend(records.iter().map(|record| record.peer())),
            Reply::Partial(_) | Reply::Missing => self.unanswered.push(peer),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_sim::Dice;

    #[test]
    fn open_requests_are_found_as_in_a_plain_list() {
        for seed in 0..50 {
            let (mut dice, mut requests) = (Dice::new(seed, "requests"), Requests::default());
            let mut list: Vec<(RequestId, PeerTag, VirtualTime)> = Vec::new();
            for started in (0..500).map(VirtualTime) {
                // Ids repeat, and some tags differ only in their high bits.
                let id = RequestId(dice.below(2 + seed) as u32);
                let peer = PeerTag([dice.below(2) as u8, 0, 0, 0, 0, dice.below(2) as u8]);
                if dice.chance(if started.0 % 100 < 30 { 3 } else { 0 }, 4) {
                    let (origin, to, answers) = (Origin::Upkeep, ([127, 0, 0, 1], 1).into(), SmallVec::new());
                    requests.open(Request {
                        id,
                        origin,
                        peer,
                        to,
                        wire_id: None,
                        started,
                        over_parts_limit: false,
                        answers,
                    });
                    list.push((id, peer, started));
                } else {
                    let expected =
                        list.iter().position(|open| open.0 == id).map(|place| list.remove(place).2);
                    assert_eq!(requests.close(id).map(|request| request.started), expected);
                }
                let expected = list.iter().filter(|open| open.1 == peer).map(|open| open.2);
                assert!(requests.to(peer).map(|request| request.started).eq(expected));
            }
        }
    }
}
