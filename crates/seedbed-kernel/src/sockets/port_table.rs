//! Which sockets are bound to each port.

use std::collections::BTreeMap;

use seedbed_machine::dice::SplitMix64;
use seedbed_machine::prefetch::prefetch;

use crate::setup::Setup;
use crate::state::object_id::ObjectId;

/// What Linux remembers of the options that the holders of a TCP port have had.
#[derive(Clone, Copy, Default)]
pub(super) struct PortNote {
    /// Whether every socket had `SO_REUSEADDR` when it bound, and none has listened. Another that has it then needs no check.
    pub reuses_address: bool,
    /// Whether a holder has cleared `SO_REUSEPORT`. Linux may then still let others share, by a rule that is not known.
    pub has_stopped_sharing: bool,
}

/// The sockets that are bound.
pub(crate) struct Ports {
    /// In the order of their ports, and for one port in the order in which they were bound.
    pub(super) bound: Vec<(u16, ObjectId)>,
    /// For the TCP ports that have been bound. One counts only while its port has a holder.
    pub(super) notes: BTreeMap<u16, PortNote>,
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
            notes: BTreeMap::new(),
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
