//! What a narrow uplink does to a UDP socket's calls.
//!
//! The simulator keeps the queue. The kernel follows it during a turn, to know when each datagram leaves its socket's buffer.

use seedbed_format::VirtualTime;
use seedbed_machine::port::Uplink;
use seedbed_machine::wire;
use syscalls::Errno;

use super::datagram::{Datagram, memory_for};
use crate::calls::Outcome;
use crate::kernel::Kernel;
use crate::state::object_id::ObjectId;

impl Kernel {
    /// Tells it of its uplink, as a turn begins or carries on.
    #[inline]
    pub fn set_uplink(&mut self, uplink: Option<Uplink>) {
        // Apart from the run, nobody else keeps the queue.
        let own = self.uplink.filter(|_| self.has_left_run()).map_or(VirtualTime::ZERO, |it| it.free_at);
        self.uplink = uplink.map(|it| Uplink { free_at: it.free_at.max(own), ..it });
    }

    /// Has a send with these flags wait or fail, if its socket's buffer is full.
    #[inline]
    pub(super) fn await_send_buffer(&mut self, id: ObjectId, flags: i32) -> Outcome<()> {
        let socket = self.inet(id);
        if socket.send_buffer.used(self.now) < socket.options.send_buffer {
            return Ok(());
        }
        let timeout = socket.options.send_timeout;
        Err(self.wait_for(id, flags, timeout))
    }

    /// Charges a socket for a datagram that is about to leave the machine. If the queue is full, Linux tells only a socket
    /// that has asked for errors.
    #[cold]
    pub(super) fn enqueue(
        &mut self,
        id: ObjectId,
        datagram: &Datagram,
        mut uplink: Uplink,
    ) -> Result<(), Errno> {
        let (now, length, to) = (self.now, datagram.payload.len(), datagram.to.unmapped());
        let part_max = if datagram.segment == 0 { length.max(1) } else { datagram.segment.into() };
        let socket = self.inet_mut(id);
        for start in (0..length.max(1)).step_by(part_max) {
            let part = part_max.min(length - start);
            match uplink.bottleneck.admit(wire::udp_size(part as u32, to), now, uplink.free_at) {
                Some(wait) => {
                    uplink.free_at = now + wait.time;
                    socket.send_buffer.add(memory_for(part), uplink.free_at, now);
                }
                None if start == 0 && socket.keeps_errors(datagram.to.ip) => return Err(Errno::ENOBUFS),
                None => {}
            }
        }
        self.uplink = Some(uplink);
        self.expect_room(id);
        Ok(())
    }

    /// When the socket becomes writable again, which is once half of its buffer is free.
    pub(super) fn writable_at(&self, id: ObjectId) -> Option<VirtualTime> {
        let socket = self.inet(id);
        socket.send_buffer.time_below(socket.options.send_buffer / 2).map(|due| due.max(self.now))
    }

    /// Has the socket's writers woken then.
    pub(super) fn expect_room(&mut self, id: ObjectId) {
        let due = self.writable_at(id);
        self.alarms.cancel(id);
        self.alarms.0.extend(due.map(|due| (due, id)));
    }
}
