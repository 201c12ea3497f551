//! Fetching what a datagram will need while the events before it are handled. It changes no result.
//!
//! With hundreds of nodes in a process, nearly every pointer that one follows is a wait for memory.

use std::net::SocketAddr;

use seedbed_node::discovery::Origin;
use seedbed_node::{Stage, prefetch};

use super::Larkspur;

impl Larkspur {
    pub(super) fn prefetch_for(&self, from: SocketAddr, stage: Stage) {
        let awaiting = || self.requests.iter().find(|request| request.peer.addr == from);
        match stage {
            Stage::First => {
                self.sessions.prefetch_slot(from);
                self.requests.iter().for_each(|request| prefetch(&request.peer.addr));
            }
            Stage::Second => {
                self.sessions.prefetch_session(from);
                self.table.prefetch_buckets();
                if let Some(request) = awaiting() {
                    prefetch(request);
                    prefetch(self.lookups.as_slice());
                }
            }
            Stage::Third => {
                let Some(request) = awaiting().filter(|request| request.prefetch_for_reply()) else { return };
                prefetch(self.requests.as_slice());
                self.table.prefetch_bucket_of(&request.peer.id);
                if let Some(lookup) =
                    self.lookups.iter().find(|lookup| request.origin == Origin::Lookup(lookup.id))
                {
                    lookup.prefetch();
                }
            }
        }
    }
}
