//! The constructors of a process that has no `main`: the scenario, or a plain node.
//!
//! Every process of a build runs every constructor, whichever node the library is for. So until they have ended, such a process
//! may do what a node with a `main` may, on a machine that has no network. Its syncs end at once, and make nothing durable.

use seedbed_format::VirtualTime;
use syscalls::Sysno;

use crate::calls::{self, Call, Host, Outcome, refuse};
use crate::descriptors::Object;
use crate::state::busy::Busy;
use crate::{Kernel, Role};

impl Kernel {
    /// Whether the caller can be suspended.
    #[inline]
    pub(crate) fn can_wait(&self, host: &dyn Host) -> bool {
        self.setup.role == Role::Main || self.is_early && !host.is_outside()
    }

    /// Refuses a call on a socket that such constructors have left behind, since no peer would hear it.
    #[inline]
    pub(crate) fn check_socket(&self, call: &Call<'_>) -> Outcome<()> {
        let is_on_socket = || {
            let id = self.descriptors.id(call.arguments[0]);
            (calls::takes_one_descriptor(call.number) || matches!(call.number, Sysno::bind | Sysno::listen))
                && id.is_ok_and(|id| matches!(self.descriptors[id].object, Object::Inet(_)))
        };
        if self.setup.role != Role::Main && !self.is_early && is_on_socket() {
            return Err(refuse("opened a real socket", "a constructor did, and it has now been used"));
        }
        Ok(())
    }

    /// Stops every other thread for good, and has the main one go on from wherever it was. A constructor has been cut short.
    pub fn abandon_constructor(&mut self) {
        self.abandon_other_threads();
        self.busy = Busy::default();
    }

    /// Says that they have ended. The time that they took is no part of the run, whose time the scenario's clocks show.
    pub fn end_constructors(&mut self) {
        self.busy = Busy::default();
        if self.setup.role == Role::Scenario {
            self.clocks.uptime.reading += std::mem::replace(&mut self.now, VirtualTime::ZERO).elapsed();
        }
    }
}
