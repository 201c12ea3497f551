//! Fetching what a datagram will need while the events before it are handled. It changes no result.
//!
//! With hundreds of nodes in a process, nearly every pointer that one follows is a wait for memory.

use std::net::SocketAddr;

use seedbed_node::discovery::Origin;
use seedbed_node::{Stage, prefetch};

use super::Larkspur;

impl Larkspur {
    pub(super) fn prefetch_for(&self, from: SocketAddr, stage: Stage) {
        match stage {
            Stage::First => {
                self.sessions.prefetch_slot(from);
                prefetch(self.requests.as_slice());
                prefetch(self.lookups.as_slice());
            }
            Stage::Second => {
                self.sessions.prefetch_session(from);
                self.requests.iter().for_each(|request| prefetch(&request.peer.addr));
            }
            Stage::Third => {
                let Some(request) = self.requests.iter().find(|request| request.peer.addr == from) else {
                    return;
                };
                prefetch(&**request);
                if !request.prefetch_for_reply() {
                    return;
                }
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
