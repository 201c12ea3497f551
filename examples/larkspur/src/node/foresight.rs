//! Fetching what a datagram will need while the events before it are handled. It changes no result.
//!
//! With hundreds of nodes in a process, nearly every pointer that one follows is a wait for memory.

use std::net::SocketAddr;

use seedbed_node::{Stage, prefetch};

use super::Larkspur;

impl Larkspur {
    pub(super) fn prefetch_for(&self, from: SocketAddr, stage: Stage) {
        let awaiting = || self.requests.near(from).next().map(|(_, request)| request);
        match stage {
            Stage::First => {
                self.sessions.prefetch_slot(from);
                if let Some(request) = awaiting() {
                    prefetch(request);
                    prefetch(self.lookups.as_slice());
                } else {
                    self.table.prefetch_middle();
                }
            }
            Stage::Second => {
                self.sessions.prefetch_session(from);
                if let Some(request) = awaiting().filter(|request| request.foresee_part()) {
                    self.table.prefetch_bucket_of(&request.peer.id);
                    self.lookup_of(request).into_iter().for_each(|index| self.lookups[index].prefetch());
                }
            }
            Stage::Third => {}
        }
    }
}
