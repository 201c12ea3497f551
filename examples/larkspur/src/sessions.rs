//! All of a node's sessions: a list, and an index of it by address.
//!
//! It is no `HashMap` because a map of such large entries is half empty.

use std::hash::BuildHasher;
use std::net::{SocketAddr, SocketAddrV4, SocketAddrV6};

use foldhash::fast::RandomState;
use seedbed_node::VirtualTime;

use crate::id::Id;
use crate::session::{Peer, Session, address_bits};

/// Beyond this many sessions, the one that has been idle longest is forgotten.
const SESSIONS_MAX: usize = 4096;
/// Up to this many, the list grows fourfold. Nodes outgrow a size together, so nobody takes over the blocks they leave.
const QUICK_GROWTH_MAX: usize = 512;

/// Exactly two cache lines.
#[repr(align(64))]
struct Entry {
    id: Id,
    addr: Address,
    session: Session,
    used_at: VirtualTime,
}

const _: () = assert!(size_of::<Entry>() == 128);

/// A [`SocketAddr`] in half the room.
enum Address {
    V4(SocketAddrV4),
    V6(Box<SocketAddrV6>),
}

impl Entry {
    fn new(peer: Peer, now: VirtualTime) -> Self {
        let addr = match peer.addr {
            SocketAddr::V4(addr) => Address::V4(addr),
            SocketAddr::V6(addr) => Address::V6(addr.into()),
        };
        Entry { id: peer.id, addr, session: Session::default(), used_at: now }
    }

    #[inline]
    fn addr(&self) -> SocketAddr {
        match &self.addr {
            Address::V4(addr) => SocketAddr::V4(*addr),
            Address::V6(addr) => SocketAddr::V6(**addr),
        }
    }

    #[inline]
    fn is_with(&self, peer: &Peer) -> bool {
        match (&self.addr, &peer.addr) {
            (Address::V4(ours), SocketAddr::V4(theirs)) => ours == theirs && self.id == peer.id,
            (Address::V6(ours), SocketAddr::V6(theirs)) => **ours == *theirs && self.id == peer.id,
            _ => false,
        }
    }
}

/// The hash of an entry's address, and its position in the list.
#[derive(Clone, Copy, PartialEq)]
struct Slot(u16, u16);

const EMPTY: Slot = Slot(0, u16::MAX);

pub struct Sessions {
    entries: Vec<Entry>,
    /// A power of two of them, at most half in use. An entry has the first that was empty, from its hash on.
    slots: Vec<Slot>,
    hasher: RandomState,
}

impl Default for Sessions {
    fn default() -> Self {
        Sessions { entries: Vec::new(), slots: vec![EMPTY; 16], hasher: RandomState::default() }
    }
}

impl Sessions {
    /// The session with `peer`, if there is one.
    pub fn get(&mut self, peer: &Peer, now: VirtualTime) -> Option<&mut Session> {
        let position = self.position(peer)?;
        Some(self.touch(position, now))
    }

    /// The session with `peer`, begun without keys if there is none.
    pub fn get_or_begin(&mut self, peer: Peer, now: VirtualTime) -> &mut Session {
        let position = self.position(&peer).unwrap_or_else(|| self.begin(peer, now));
        self.touch(position, now)
    }

    fn touch(&mut self, position: usize, now: VirtualTime) -> &mut Session {
        self.entries[position].used_at = now;
        &mut self.entries[position].session
    }

    fn position(&self, peer: &Peer) -> Option<usize> {
        self.candidates(peer.addr).find(|&position| self.entries[position].is_with(peer))
    }

    /// The positions of the entries whose addresses hash as `addr` does.
    fn candidates(&self, addr: SocketAddr) -> impl Iterator<Item = usize> {
        let hash = self.hash(addr);
        let used = self.probe(hash).map(|index| self.slots[index]).take_while(|&slot| slot != EMPTY);
        used.filter(move |slot| slot.0 == hash).map(|slot| slot.1.into())
    }

    fn probe(&self, hash: u16) -> impl Iterator<Item = usize> + use<> {
        let mask = self.slots.len() - 1;
        (usize::from(hash)..).map(move |index| index & mask)
    }

    fn hash(&self, addr: SocketAddr) -> u16 {
        self.hasher.hash_one(address_bits(addr)) as u16
    }

    fn begin(&mut self, peer: Peer, now: VirtualTime) -> usize {
        if self.entries.len() == SESSIONS_MAX {
            let rank = |entry: &Entry| (entry.used_at, entry.id, entry.addr());
            let idlest = (0..SESSIONS_MAX).min_by_key(|&at| rank(&self.entries[at]));
            self.entries.swap_remove(idlest.expect("the list is full"));
            self.slots.fill(EMPTY);
            (0..self.entries.len()).for_each(|position| self.index(self.entries[position].addr(), position));
        } else if 2 * self.entries.len() == self.slots.len() {
            let larger = vec![EMPTY; 2 * self.slots.len()];
            let slots = std::mem::replace(&mut self.slots, larger);
            slots.into_iter().filter(|&slot| slot != EMPTY).for_each(|slot| self.place(slot));
        }
        if self.entries.len() == self.entries.capacity() && self.entries.len() < QUICK_GROWTH_MAX {
            self.entries.reserve_exact((3 * self.entries.len()).max(8));
        }
        self.entries.push(Entry::new(peer, now));
        self.index(peer.addr, self.entries.len() - 1);
        self.entries.len() - 1
    }

    fn index(&mut self, addr: SocketAddr, position: usize) {
        self.place(Slot(self.hash(addr), position as u16));
    }

    fn place(&mut self, slot: Slot) {
        let index = self.probe(slot.0).find(|&index| self.slots[index] == EMPTY).expect("half are empty");
        self.slots[index] = slot;
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv6Addr};

    use super::*;

    /// Four peers share each address.
    fn peer(number: u32) -> Peer {
        let ip: IpAddr = if number % 8 < 4 { [127, 0, 0, 1].into() } else { Ipv6Addr::LOCALHOST.into() };
        Peer { id: Id([number as u8; 32]), addr: (ip, (number / 8) as u16).into() }
    }

    #[test]
    fn each_peer_keeps_its_own_session_until_it_is_the_idlest_of_too_many() {
        let (mut sessions, count) = (Sessions::default(), SESSIONS_MAX as u32 + 10);
        for number in 0..count {
            sessions.get_or_begin(peer(number), VirtualTime(number.into())).handshakes = number;
            sessions.get(&peer(0), VirtualTime(number.into())).expect("it is in use");
        }
        for number in 0..count {
            let found = sessions.get(&peer(number), VirtualTime::NEVER).map(|session| session.handshakes);
            assert_eq!(found, (!(1..=10).contains(&number)).then_some(number));
        }
    }
}
