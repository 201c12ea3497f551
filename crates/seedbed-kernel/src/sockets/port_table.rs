//! Which sockets are bound to each port.

use seedbed_sim::SplitMix64;
use seedbed_sim::prefetch::prefetch;

use crate::setup::Setup;
use crate::state::object_id::ObjectId;

/// The sockets that are bound.
pub(crate) struct Ports {
    /// In the order of their ports, and for one port in the order in which they were bound.
    pub(super) bound: Vec<(u16, ObjectId)>,
    /// Picks ephemeral ports. It is apart from the node's entropy, so that drawing random bytes moves no port.
    pub(super) generator: SplitMix64,
    /// The socket that took the latest datagram from the network. It may have been closed since.
    pub latest_receiver: Option<ObjectId>,
    pub(super) may_be_low: bool,
    /// Whether a socket has been bound or released since the world was last told.
    pub has_changed: bool,
}

impl Ports {
    pub fn new(setup: &Setup) -> Self {
        Self {
            bound: Vec::new(),
            generator: SplitMix64(setup.boot_key()),
            latest_receiver: None,
            may_be_low: false,
            has_changed: false,
        }
    }

    pub fn prefetch(&self) {
        prefetch(self.bound.as_slice());
    }

    pub(super) fn insert(&mut self, port: u16, id: ObjectId) {
        self.has_changed = true;
        self.bound.insert(self.bound.partition_point(|entry| entry.0 <= port), (port, id));
    }

    /// Makes a socket whose address has changed the newest on its port, if it has one.
    pub(super) fn renew(&mut self, id: ObjectId) {
        if let Some(place) = self.bound.iter().position(|entry| entry.1 == id) {
            let (port, _) = self.bound.remove(place);
            self.insert(port, id);
        }
    }

    /// Frees the socket's port, if it has one.
    pub fn release(&mut self, id: ObjectId) {
        self.has_changed = true;
        self.bound.retain(|(_, holder)| *holder != id);
    }
}
