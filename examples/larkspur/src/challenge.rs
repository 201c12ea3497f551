//! The challenges that this node has issued and that may still be answered: at most one for each peer.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use seedbed_discv5::packet::Packet;
use seedbed_discv5::record::Record;
use seedbed_node::{VirtualTime, secs};

use crate::session::Peer;
use crate::{Defect, Defects};

/// How long after it was first sent a challenge can be answered. It outlasts a request's retries.
pub const CHALLENGE_LIFETIME: Duration = secs(2);
/// Anyone can provoke a challenge, so their number is bounded.
const CHALLENGES_MAX: usize = 4096;
/// One address can claim any number of ids, and must not use up that room.
const CHALLENGES_PER_ADDRESS_MAX: usize = 32;

pub struct Challenge {
    pub peer: Peer,
    pub issued_at: VirtualTime,
    pub id_nonce: [u8; 16],
    pub packet: Packet,
    /// The record that the challenge claims to know. The table may lose it before the answer comes.
    pub known_record: Option<Record>,
}

/// What a search reads of a challenge, which is a fifth of it.
struct Entry {
    peer: Peer,
    issued_at: VirtualTime,
    challenge: Box<Challenge>,
}

pub struct Challenges {
    /// Oldest first.
    queue: VecDeque<Entry>,
    defects: Defects,
}

impl Challenges {
    pub fn new(defects: Defects) -> Self {
        Challenges { queue: VecDeque::new(), defects }
    }

    /// The unexpired challenge to `peer`.
    pub fn get(&mut self, peer: &Peer, now: VirtualTime) -> Option<&Challenge> {
        let expired = self.queue.partition_point(|entry| now - entry.issued_at > CHALLENGE_LIFETIME);
        self.queue.drain(..expired);
        Some(&self.queue.iter().rfind(|entry| entry.peer == *peer)?.challenge)
    }

    /// Whether another challenge can go to `addr`. When the queue is full, new challenges are refused, because
    /// dropping an old one could spoil a handshake that is under way.
    pub fn has_room(&self, addr: SocketAddr) -> bool {
        let counts_all = self.defects.has(Defect::ChallengeLimitShared);
        let to_address = self.queue.iter().filter(|entry| entry.peer.addr == addr || counts_all);
        self.queue.len() < CHALLENGES_MAX && to_address.count() < CHALLENGES_PER_ADDRESS_MAX
    }

    /// Adds a challenge, in place of any other to its peer.
    pub fn insert(&mut self, challenge: Challenge) {
        self.remove(&challenge.peer);
        if self.defects.has(Defect::ChallengeKeyedByTime) {
            self.queue.retain(|other| other.issued_at != challenge.issued_at);
        }
        if self.defects.has(Defect::ChallengeKeyedById) {
            self.queue.retain(|other| other.peer.id != challenge.peer.id);
        }
        let Challenge { peer, issued_at, .. } = challenge;
        self.queue.push_back(Entry { peer, issued_at, challenge: Box::new(challenge) });
    }

    /// Withdraws the challenge to `peer`.
    pub fn remove(&mut self, peer: &Peer) {
        let Some(position) = self.queue.iter().rposition(|entry| entry.peer == *peer) else { return };
        if self.defects.has(Defect::ChallengeOrderLost) {
            self.queue.swap_remove_back(position);
        } else {
            self.queue.remove(position);
        }
    }
}
