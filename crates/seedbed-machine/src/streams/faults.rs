//! What the faults of TCP do to a machine's connections.

use super::connection::{Connection, Phase};
use super::segment::{Ends, Segment, SegmentKind, Wake};
use super::stack::Stack;
use std::collections::BTreeSet;

fn is_live(connection: &Connection) -> bool {
    !matches!(connection.phase, Phase::TimeWait | Phase::Closed)
}

/// Whether the numbers of a fault's reset are those of this connection. A dialler knows only its own.
fn is_meant_by(connection: &Connection, reset: &Segment) -> bool {
    let has_numbers = match connection.phase {
        Phase::SynSent => reset.acknowledged == Some(connection.sent),
        _ => connection.is_from_this_peer(reset),
    };
    has_numbers && is_live(connection) && !connection.ends.is_internal
}

impl Stack {
    /// Resets the connections with such ends, at both ends, and says how many there are.
    pub(crate) fn reset(&mut self, is_wanted: impl Fn(Ends) -> bool) -> usize {
        let ids = self.connections.ids_where(|connection| is_live(connection) && is_wanted(connection.ends));
        // A connection inside the machine is found at both its ends.
        let mut pairs = BTreeSet::new();
        for &id in &ids {
            self.change(id, |connection, out| {
                let Ends { local, remote, .. } = connection.ends;
                pairs.insert((local.min(remote), local.max(remote)));
                let reset = Segment::new(connection.ends, SegmentKind::Rst, connection.sent, None);
                connection.emit(Segment { is_forced: true, ..reset }, out);
                connection.take_reset(out);
            });
        }
        self.settle();
        pairs.len()
    }

    /// Ends the connection whose other end a fault has reset, and says whether there is one. It is known by its
    /// numbers, since a NAT may no longer lead to it.
    pub(crate) fn take_forced_reset(&mut self, reset: &Segment) -> bool {
        for listener in &mut self.listeners {
            listener.cookies.retain(|_, cookie| reset.acknowledged != Some(cookie.acknowledged));
        }
        let ids = self.connections.ids_where(|it| is_meant_by(it, reset));
        ids.first().map(|&id| self.change(id, Connection::take_reset)).is_some()
    }

    /// Whether it has the connection that such a reset from this address is meant for.
    pub(crate) fn is_reset_by(&self, reset: &Segment, from: std::net::IpAddr) -> bool {
        self.connections.iter().any(|(_, it)| it.ends.remote.ip() == from && is_meant_by(it, reset))
    }

    /// Gives the smallest buffers to the connection with these ends.
    pub(crate) fn shrink_buffers(&mut self, ends: Ends) {
        if let Some(id) = self.connections.between(ends, None) {
            self.change(id, |connection, _| connection.has_small_buffers = true);
        }
    }

    /// Undoes that for every connection, and tells its writers and its peer of the room.
    pub(crate) fn restore_buffers(&mut self) {
        for id in self.connections.ids_where(|connection| connection.has_small_buffers) {
            self.change(id, |connection, out| {
                let was_writable = connection.status().is_writable;
                connection.has_small_buffers = false;
                connection.free_room(0, out);
                if !was_writable {
                    connection.wake(Wake::Writers, out);
                }
            });
        }
        self.settle();
    }

    /// Notes that the machine no longer has the addresses that pass a test.
    pub fn lose_addresses(&mut self, is_lost: impl Fn(std::net::IpAddr) -> bool) {
        for id in self.connections.ids_where(|it| {
            is_lost(it.ends.local.ip()) || it.ends.is_internal && is_lost(it.ends.remote.ip())
        }) {
            self.change(id, |connection, _| _ = connection.sent_at_roam.get_or_insert(connection.sent));
        }
    }

    /// Takes the time for which the machine has slept out of every wait.
    pub(crate) fn wake_after(&mut self, slept: std::time::Duration) {
        for id in self.connections.ids_where(|_| true) {
            self.change(id, |connection, out| connection.put_off_timers(slept, out.now));
        }
        self.settle();
    }
}
