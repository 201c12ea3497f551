//! The list of a node's open requests.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use super::requests::Request;
use crate::session::{Peer, address_bits};

/// Three for each of a few lookups.
const OPEN_USUAL: usize = 8;

/// A request, and a summary of its peer's address that spares most searches a look at it.
struct Listed(u64, Box<Request>);

/// Oldest first. There are seldom more than a few for each lookup, so they are searched, not indexed.
#[derive(Default)]
pub struct OpenRequests(SmallVec<[Listed; OPEN_USUAL]>);

impl OpenRequests {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Request> {
        self.0.iter().map(|listed| &*listed.1)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Request> {
        self.0.iter_mut().map(|listed| &mut *listed.1)
    }

    /// The requests to this address, and perhaps a few others, with their positions. It reads none of them.
    #[inline]
    pub fn near(&self, addr: SocketAddr) -> impl Iterator<Item = (usize, &Request)> {
        let bits = address_bits(addr);
        let listed = self.0.iter().enumerate().filter(move |(_, listed)| listed.0 == bits);
        listed.map(|(index, listed)| (index, &*listed.1))
    }

    /// The position of the request to `peer` that has this id on the wire.
    #[inline]
    pub fn position(&self, peer: Peer, wire_id: &[u8]) -> Option<usize> {
        let found =
            self.near(peer.addr).find(|(_, request)| request.wire_id == wire_id && request.peer == peer);
        found.map(|(index, _)| index)
    }

    pub fn push(&mut self, request: Box<Request>) {
        self.0.push(Listed(address_bits(request.peer.addr), request));
    }

    pub fn remove(&mut self, index: usize) -> Box<Request> {
        self.0.remove(index).1
    }
}

impl Index<usize> for OpenRequests {
    type Output = Request;

    fn index(&self, index: usize) -> &Request {
        &self.0[index].1
    }
}

impl IndexMut<usize> for OpenRequests {
    fn index_mut(&mut self, index: usize) -> &mut Request {
        &mut self.0[index].1
    }
}
