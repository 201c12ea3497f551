//! The challenges that this node has issued and that may still be answered: at most one for each peer.

use std::collections::VecDeque;
use std::time::Duration;

use seedbed_node::{VirtualTime, secs};

use crate::known::Known;
use crate::session::{Peer, address_bits};
use crate::wire::packet::ChallengeData;
use crate::{Defect, Defects};

/// How long after it was first sent a challenge can be answered. It outlasts a request's retries.
pub const CHALLENGE_LIFETIME: Duration = secs(2);
/// Anyone can draw a challenge, so their number is bounded.
const CHALLENGES_MAX: usize = 4096;

pub struct Challenge {
    pub peer: Peer,
    pub issued_at: VirtualTime,
    pub id_nonce: [u8; 16],
    pub data: ChallengeData,
    /// The record that the challenge claims to know. The table may lose it before the answer comes.
    pub known: Option<Known>,
}

/// A challenge, and copies of what spares most searches a look at it.
struct Listed {
    address_bits: u64,
    issued_at: VirtualTime,
    challenge: Box<Challenge>,
}

pub struct Challenges {
    /// Oldest first.
    queue: VecDeque<Listed>,
    defects: Defects,
}

impl Challenges {
    pub fn new(defects: Defects) -> Self {
        Challenges { queue: VecDeque::new(), defects }
    }

    /// The unexpired challenge to `peer`.
    pub fn get(&mut self, peer: &Peer, now: VirtualTime) -> Option<&Challenge> {
        let expired = self.queue.partition_point(|listed| now - listed.issued_at > CHALLENGE_LIFETIME);
        self.queue.drain(..expired);
        Some(&self.queue[self.position(peer)?].challenge)
    }

    /// Whether another challenge can be issued. Refusing a new one never spoils an answer on its way.
    pub fn has_room(&self) -> bool {
        self.queue.len() < CHALLENGES_MAX
    }

    /// Adds a challenge, in place of any other to its peer.
    pub fn insert(&mut self, challenge: Challenge) {
        self.remove(&challenge.peer);
        if self.defects.has(Defect::ChallengeKeyedByTime) {
            self.queue.retain(|other| other.issued_at != challenge.issued_at);
        }
        if self.defects.has(Defect::ChallengeKeyedById) {
            self.queue.retain(|other| other.challenge.peer.id != challenge.peer.id);
        }
        let (address_bits, issued_at) = (address_bits(challenge.peer.addr), challenge.issued_at);
        self.queue.push_back(Listed { address_bits, issued_at, challenge: challenge.into() });
    }

    /// Withdraws the challenge to `peer`.
    pub fn remove(&mut self, peer: &Peer) {
        let Some(position) = self.position(peer) else { return };
        match self.defects.has(Defect::ChallengeOrderLost) {
            true => self.queue.swap_remove_back(position),
            false => self.queue.remove(position),
        };
    }

    fn position(&self, peer: &Peer) -> Option<usize> {
        let bits = address_bits(peer.addr);
        self.queue.iter().position(|listed| listed.address_bits == bits && listed.challenge.peer == *peer)
    }
}
