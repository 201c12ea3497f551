//! What the kernel does alike for UDP and TCP sockets.

use super::inet_socket::InetSocket;
use crate::Kernel;
use crate::descriptors::Object;
use crate::state::object_id::ObjectId;

impl Kernel {
    pub(crate) fn inet(&self, id: ObjectId) -> &InetSocket {
        let Object::Inet(socket) = &self.descriptors[id].object else { unreachable!("it is an IP socket") };
        socket
    }

    pub(super) fn inet_mut(&mut self, id: ObjectId) -> &mut InetSocket {
        let Object::Inet(socket) = &mut self.descriptors[id].object else {
            unreachable!("it is an IP socket")
        };
        socket
    }
}
